#pragma once

// Open leases tell a deletion or a restore whether a client has the volume open. Nodes keep them in memory, and I/O
// ignores them.

#include "io/scheduler.h"
#include "protocol/methods.h"
#include "protocol/status.h"

namespace fhv {

inline constexpr Duration kLeaseRenewalInterval = 2s;
inline constexpr Duration kLeaseDuration = 3 * kLeaseRenewalInterval;

// What a lease covers. The default is the volume's current content.
struct LeaseScope {
  std::uint64_t cut = 0;      // If not 0, the snapshot with this snapshot::CutNumber.
  bool is_stateless = false;  // Renewed only by requests, since an NFS or S3 client opens nothing.
  auto operator<=>(const LeaseScope&) const = default;
};

// Sent to all members, since any can relay the client's I/O, and to their predecessors, so that a move or a failover
// leaves a node that knows of the lease.
struct RenewOpenLeaseRequest {
  static constexpr Method kMethod = Method::renew_open_lease;
  using Reply = VolumeStatus;
  VolumeId volume;
  ClientId client;
  bool is_open = true;  // False ends the lease.
  LeaseScope scope;
  bool records_writers = false;  // False from a program before version 0.4, which sends no block::RecordWriter.
};

struct OpenLeaseReply {
  std::optional<std::string> user_name;  // The credential of a client that has the volume open.
};

// Answered once a lease is renewed or none is left, so that a client which has just ended or crashed does not count.
struct CheckOpenLeasesRequest {
  static constexpr Method kMethod = Method::check_open_leases;
  using Reply = OpenLeaseReply;
  VolumeId volume;
  LeaseScope scope;
  // Without a lease, the request then fails unless the node is the attached or detached owner. For the default scope,
  // it also fails with `busy` if a block::Writer has not closed the disk, or a mount's session has not expired.
  bool is_for_owner = false;
  // With is_for_owner and the default scope, it also fails with `busy` if the tree is exported over NFS.
  bool includes_nfs_mounts = false;
  bool unused_is_name_reused = false;  // Release 0.4 sends it.
};

}  // namespace fhv
