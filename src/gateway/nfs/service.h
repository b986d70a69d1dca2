#pragma once

// The NFS version 3 and MOUNT version 3 programs, independent of the socket.

#include <set>

#include "client/client.h"
#include "gateway/nfs/file_handle.h"
#include "gateway/nfs/resend_detector.h"
#include "gateway/nfs/session_expiry.h"

namespace fhv::file {

inline constexpr std::uint32_t kMaxNfsTransferSize = kMiB;

// The state of one TCP connection.
struct NfsPeer {
  std::string address;  // In the form of ExportRule::address.
  CallerConnection* connection = nullptr;
  ResendDetector resends;
  std::set<std::uint64_t> pending_calls;
};

struct NfsService {
  Client& client;
  FileHandleCodec handles;
  std::unique_ptr<SessionExpiry> session_expiry = std::make_unique<SessionExpiry>(client);
};

// Yields the reply to one RPC record, without the record mark, or nothing for a duplicate of a call in progress. Fails
// if the connection must be closed: for a record that is not a call, and to make the client resend a call whose outcome
// is unknown.
Task<Result<ByteChain>> execute_rpc_call(const NfsService& service, NfsPeer& peer, Bytes record);

}  // namespace fhv::file
