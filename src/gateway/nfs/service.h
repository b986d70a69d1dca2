#pragma once

// The NFS version 3 and MOUNT version 3 programs, independent of the socket.

#include <set>

#include "client/client.h"
#include "gateway/nfs/file_handle.h"
#include "gateway/nfs/memory_budget.h"
#include "gateway/nfs/resend_detector.h"
#include "gateway/nfs/session_expiry.h"
#include "gateway/nfs/shared_aliases.h"
#include "gateway/nfs/tree_calls.h"

namespace fhv::file {

inline constexpr std::uint32_t kMaxNfsTransferSize = kMiB;

// The state of one TCP connection.
struct NfsPeer {
  std::string address;  // In the form of ExportRule::address.
  CallerConnection* connection = nullptr;
  ResendDetector resends;
  TreeCalls tree_calls;
  std::set<std::uint64_t> pending_calls;
};

struct NfsService {
  Client& client;
  FileHandleCodec handles;
  std::unique_ptr<MemoryBudget> memory = std::make_unique<MemoryBudget>();
  std::unique_ptr<SessionExpiry> session_expiry = std::make_unique<SessionExpiry>(client);
  std::unique_ptr<SharedAliases> aliases = std::make_unique<SharedAliases>();
};

// Returns the same bytes, which then keep `owner` alive too, such as until a reply has been sent.
Bytes attach_owner(const Bytes& bytes, std::shared_ptr<void> owner);

// Returns the tree of the file handle with which a call's arguments start, or 0. `record_start` may be a prefix.
VolumeId find_call_tree(const NfsService& service, std::string_view record_start);

// Yields the reply to one RPC record, without the record mark, or nothing for a duplicate of a call in progress or a
// discarded call. Fails if the connection must be closed: for a record that is not a call, and to make the client
// resend a call whose outcome is unknown. With `exceeds_budget`, the call is refused unless it may be the resend of a
// mutation.
Task<Result<ByteChain>> execute_rpc_call(const NfsService& service, NfsPeer& peer, Bytes record,
                                         bool exceeds_budget = false);

}  // namespace fhv::file
