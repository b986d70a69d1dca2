#pragma once

// Requests that a tenant credential may send, for its own volumes.

#include "protocol/methods.h"
#include "protocol/status.h"

namespace fhv {

inline constexpr std::size_t kMaxIoSize = 32 * kMiB;
inline constexpr std::uint32_t kMaxSlotCount = 4096;

// Identifies a mutating request across retries (R10). The volume replicates the last request number and result of each
// slot, so a client uses a slot for one request at a time. A repeat gets the stored result. Slots expire after a day.
struct RequestId {
  struct UnusedAlias {};
  ClientId client;
  std::uint32_t slot = 0;  // Below kMaxSlotCount.
  std::uint64_t number = 0;
  // If set, numbers increase within a slot and a lower one is refused as `fenced`. Otherwise they are only compared for
  // equality, which suits ids derived from another protocol's, such as NFS transaction ids.
  bool is_ordered = true;
  // A derived id recurs when its sender restarts. The stored result of an equal number is then another request's, and
  // is ignored if it was stored at or before `first_use_bound`.
  HistoryPosition first_use_bound;
  // Release 0.4 sends these fields.
  std::uint32_t unused_max_age_seconds = 0;
  std::optional<UnusedAlias> unused_alias;
};

using ConnectionId = StrongId<struct ConnectionIdTag>;

// Lets the owner refuse, as `conflict`, a mutation that could overwrite a write which began after its caller had closed
// the connection to the gateway (R11). Every such write lies beyond `position`.
struct WriteBase {
  ConnectionId connection;
  HistoryPosition position;  // The gateway knew it before it last saw the connection open.
  std::uint32_t refusal_count = 0;
  Sequence first_sequence =
      0;  // After a refusal in this generation, the sequence that the first attempt would have got.
  // A gateway numbers the writes that it sends to a volume. Those up to `known_number` had begun when it last saw the
  // connection open, so they are no conflict even while they are in progress.
  ClientId gateway;
  std::uint64_t number = 0;
  std::uint64_t known_number = 0;
};

// An owner's proof that a volume has reached a HistoryPosition. Nodes ignore a client's position without it (R20).
using PositionMac = StrongId<struct PositionMacTag>;

struct IoReply {
  Bytes result;                 // Encoded by the volume kind.
  std::vector<Bytes> data;      // One element per Transaction::attach_extent call.
  std::string next_owner_name;  // During a move that replaces the owner, so that the client can connect in advance.
  Sequence committed = 0;       // Under the request's generation. It covers what the request wrote or read.
  bool checks_bases = false;    // False from a node of release 0.2 or earlier, which ignores IoRequest::base.
  Sequence next_base = 0;       // If not 0, a valid base for the request's connection, even if that is closed.
  PositionMac committed_mac;    // Set if `committed` is beyond IoRequest::observed.
  bool is_repeat = false;       // The mutation had run before, or had no effect.
};

// Sent to the owner on Channel::data, or as a RequestClass::renewal on Channel::control. Refused at once with
// `wrong_state` while the volume is not attached (P5).
struct IoRequest {
  static constexpr Method kMethod = Method::io;
  using Reply = IoReply;
  Target target;
  ClientId client;
  // The owner refuses, as `fenced`, an epoch below the highest that it has seen from `client` (R11). A client raises
  // its epoch when it abandons a request whose outcome is unknown.
  std::uint64_t client_epoch = 0;
  std::optional<RequestId> request_id;  // Absent for a read-only request.
  Bytes command;                        // Encoded by the volume kind.
  Bytes data;                           // Bulk payload, kept apart from `command` so that it is never copied.
  HistoryPosition observed;  // The latest IoReply::committed. An owner whose history lacks it stops the volume (R20).
  std::optional<WriteBase> base;
  // A snapshot::Command. `command` is then empty, so an owner of an earlier version refuses the request.
  Bytes snapshot_command;
  PositionMac observed_mac;
  bool is_background = false;  // It waits while tenants use the owner's node. A tenant's credential cannot set it.
  // Each node sets it for a caller with a tenant's credential, so that an owner knows the role behind a relay.
  bool is_from_tenant = false;
};

// Looks up `volume`, or else the record with `name`, preferring one that is not deleted. Fails with `not_found`.
struct LocateRequest {
  static constexpr Method kMethod = Method::locate;
  using Reply = VolumeStatus;
  std::string name;
  VolumeId volume;
  // With wait_ms, the reply is delayed until the node serves as owner of `generation` or later, or knows such a
  // generation with another owner. At the timeout it reports the current status.
  Generation generation = 0;
  std::uint32_t wait_ms = 0;
  bool includes_history = false;
  HistoryPosition observed;  // As in IoRequest. A witness stores it, as it does the owner's reports.
  PositionMac observed_mac;

  bool is_query() const { return wait_ms == 0; }
};

// For a client that cannot reach the owner. The receiver passes the request on to the owner in its own record of the
// volume, and returns the answer.
struct RelayIoRequest {
  static constexpr Method kMethod = Method::relay_io;
  using Reply = IoReply;
  IoRequest request;
};

struct RelayLocateRequest {
  static constexpr Method kMethod = Method::relay_locate;
  using Reply = VolumeStatus;
  LocateRequest request;  // With `volume`.
};

// Asks a copy to probe the other copy, and to fail over if that is unresponsive. Replies at once. A wrong report is
// harmless.
struct ReportUnresponsiveRequest {
  static constexpr Method kMethod = Method::report_unresponsive;
  using Reply = VolumeStatus;
  static bool is_query() { return true; }
  Target target;
  bool is_from_planner = false;  // No request waits for the failover. Version 0.5 does not tell.
};

}  // namespace fhv
