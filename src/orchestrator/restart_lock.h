#pragma once

#include <set>

#include "protocol/restart_lock_messages.h"
#include "rpc/transport.h"

namespace fhv {

// A holder ends its work this long after its last renewal, which leaves the rest of kRestartLockLifetime to kill its
// commands.
inline constexpr Duration kRestartLockRenewalTimeout = kRestartLockLifetime / 2;

// Admits one rolling restart at a time (journal/decisions/rolling-restart.md). It is a lease on a few nodes that are
// spread over the racks, so it outlasts the restart of any one rack.
class RestartLock {
 public:
  // `transport` must outlive the lock.
  RestartLock(Transport& transport, std::string holder_name);

  // Succeeds if a node answers and none has another holder, and fails with `busy` or `unreachable`. From the first
  // success on, the lock is renewed in the background.
  Task<Status> acquire_lock();
  Task<> release_lock();
  // Fails once another process may have acquired the lock. Precondition: acquire_lock has succeeded.
  Status check_ownership() const;
  // The lock does not expire while all the nodes that last granted it are among `node_names`.
  void set_restarting_nodes(std::set<std::string> node_names) { restarting_names_ = std::move(node_names); }

 private:
  struct Round {
    std::set<std::string> granting_names;
    bool was_held = false;
    std::string other_holder_name;  // Empty if no node has refused.
  };

  Task<Round> send_requests(bool is_release);
  Task<> run_renewals();

  Transport& transport_;
  const std::uint64_t holder_id_ = draw_random() | 1;
  const std::string holder_name_;
  const std::vector<NodeEntry> nodes_;
  std::set<std::string> granting_names_;  // Of the last renewal; empty before the first acquisition.
  std::set<std::string> restarting_names_;
  Instant renewal_time_;
  std::string successor_name_;
  std::optional<TaskScope> renewals_;
};

}  // namespace fhv
