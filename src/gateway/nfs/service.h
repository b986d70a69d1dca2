#pragma once

// The NFS version 3 and MOUNT version 3 programs, independent of the socket.

#include <deque>
#include <map>
#include <set>

#include "client/client.h"
#include "gateway/nfs/file_handle.h"

namespace fhv::file {

inline constexpr std::uint32_t kMaxNfsTransferSize = kMiB;

// The state of one TCP connection.
struct NfsPeer {
  std::string address;  // In the form of ExportRule::address.
  CallerConnection* connection = nullptr;
  // A client resends its unanswered calls right after it reconnects, and before it mounts anything. They may have run
  // already, on this gateway or another. Every later call is new, even if an earlier connection carried the same bytes.
  bool may_carry_resends = true;
  std::set<std::uint64_t> possible_resends;  // The calls that arrived while `may_carry_resends` was set.
  // For each tree, a position before the connection's first new mutation.
  std::map<VolumeId, HistoryPosition> first_use_bounds;
  std::set<std::uint64_t> pending_calls;
  Attributes last_changed_file;  // From the latest reply to a WRITE or a SETATTR. It may be out of date.
  // The latest redundant SETATTR calls, which were answered with a read and so left no record in the tree.
  std::deque<std::uint64_t> unrecorded_calls;
};

struct NfsService {
  Client& client;
  FileHandleCodec handles;
};

// Yields the reply to one RPC record, without the record mark, or nothing for a duplicate of a call in progress. Fails
// if the connection must be closed: for a record that is not a call, and to make the client resend a call whose outcome
// is unknown.
Task<Result<ByteChain>> execute_rpc_call(const NfsService& service, NfsPeer& peer, Bytes record);

}  // namespace fhv::file
