#pragma once

// Open leases tell a deletion or a restore whether a client has the volume open. Nodes keep them in memory, and I/O
// ignores them. A client holds a lease at all members, since any can relay its I/O. Its leases at one node form a
// session, which lasts as long as its connection and then for kLeaseDuration.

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

enum class LeaseState : std::uint8_t {
  open,
  closing,  // A check waits for its end, for up to kLeaseDuration.
  ended,
};

struct Lease {
  ClientId id;
  VolumeId volume;
  LeaseScope scope;
  LeaseState state = LeaseState::open;
  Generation generation = 0;  // The latest that the client knows.
  bool is_reader = false;  // The client stores no record in the volume, so the owner does (volume/snapshot/readers.h).
};

struct LeaseSessionReply {
  std::vector<VolumeStatus> statuses;  // Of the leased volumes that have a generation which the client may lack.
  std::vector<ClientId> rejected_ids;  // The node has no record that the credential covers, or too many of its leases.
};

// Binds the session to this request's connection, and changes its leases.
struct UpdateLeasesRequest {
  static constexpr Method kMethod = Method::update_leases;
  using Reply = LeaseSessionReply;
  ClientId session;
  // The request fails with `wrong_state` unless `number` exceeds that of the session's last update, and `base_number`
  // is that number or 0. With 0, `leases` replaces all of the session's leases.
  std::uint64_t number = 0;
  std::uint64_t base_number = 0;
  std::vector<Lease> leases;
};

// Answered once a leased volume has a new generation, and sometimes without one. It has no timeout, so it keeps the
// connection open, and fails with it. Fails with `not_found` if the session has no lease or no connection.
struct WatchLeasesRequest {
  static constexpr Method kMethod = Method::watch_leases;
  using Reply = LeaseSessionReply;
  ClientId session;
};

// A lease without a session, for kLeaseDuration. Stateless protocols use it.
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

// Answered once a lease is renewed, one has stayed open for kLeaseRenewalInterval, or none is left, so that a client
// which has just ended or crashed does not count. Fails with `busy` while clients may not know of the host's reboot.
struct CheckOpenLeasesRequest {
  static constexpr Method kMethod = Method::check_open_leases;
  using Reply = OpenLeaseReply;
  VolumeId volume;
  LeaseScope scope;
  // Without a lease, the request then fails unless the node is the attached or detached owner. For the default scope,
  // it also fails with `busy` if a block::Writer has not closed the disk, a mount's session has not expired, the tree
  // is exported over NFS, or a key reaches the bucket's objects. For any scope, it does so if a snapshot::Reader is
  // recorded.
  bool is_for_owner = false;
  bool includes_nfs_mounts = true;     // Only an owner of release 0.4 reads it.
  bool unused_is_name_reused = false;  // Release 0.4 sends it.
};

}  // namespace fhv
