#pragma once

// The NFS version 3 and MOUNT version 3 programs, independent of the socket.
//
// After NFS3ERR_JUKEBOX a client retries under a new transaction id, which cannot be deduplicated. So only reads get
// that status. A mutation that is refused, or whose outcome is unknown, is discarded without a reply. The connection is
// closed once its tree serves again, which makes the client resend it under the same id (R10).

#include <functional>
#include <set>

#include "client/client.h"
#include "gateway/nfs/export_list.h"
#include "gateway/nfs/file_handle.h"
#include "gateway/nfs/memory_budget.h"
#include "gateway/nfs/resend_detector.h"
#include "gateway/nfs/session_expiry.h"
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
  std::optional<Instant> first_call_time;
  // Called once per tree. The connection must be closed after wait_until_resendable.
  std::function<void(VolumeId tree)> on_discarded_mutation = [](VolumeId) {};
};

struct NfsService {
  Client& client;
  FileHandleCodec handles;
  ExportList& exports;
  std::uint16_t port = 0;  // For the portmapper's replies.
  std::unique_ptr<MemoryBudget> memory = std::make_unique<MemoryBudget>();
  std::unique_ptr<SessionExpiry> session_expiry = std::make_unique<SessionExpiry>(client);
};

// Returns the same bytes, which then keep `owner` alive too, such as until a reply has been sent.
Bytes attach_owner(const Bytes& bytes, std::shared_ptr<void> owner);

// Returns the tree of the file handle with which a call's arguments start, or 0. `record_start` may be a prefix.
VolumeId find_call_tree(const NfsService& service, std::string_view record_start);

// Yields the reply to one RPC record, without the record mark, or nothing for a duplicate of a call in progress or a
// discarded mutation. Fails if the connection must be closed, as for a record that is not a call. With
// `exceeds_budget`, the call is refused.
Task<Result<ByteChain>> execute_rpc_call(const NfsService& service, NfsPeer& peer, Bytes record,
                                         bool exceeds_budget = false);

// Yields once a resend of the mutations that were discarded for `tree` would get an answer.
Task<> wait_until_resendable(const NfsService& service, NfsPeer& peer, VolumeId tree);

}  // namespace fhv::file
