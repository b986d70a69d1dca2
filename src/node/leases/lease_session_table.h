#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/lease_messages.h"
#include "rpc/transport.h"

namespace fhv {

inline constexpr std::size_t kMaxLeaseCountPerCredential = 262'144;

// The lease sessions that clients have at this node.
class LeaseSessionTable {
 public:
  struct Usage {
    std::optional<std::string> user_name;  // Of an open lease that has a connection.
    bool has_lease = false;                // Also true for one that is closing, or whose client may reconnect.
  };

  // Receives each change of a lease with Lease::is_reader. `end_time` is the maximum while it is open and connected.
  using ReaderObserver = std::function<void(const Lease&, const std::string& user_name, Instant end_time)>;

  void set_reader_observer(ReaderObserver observer) { reader_observer_ = std::move(observer); }
  // The caller has checked that `identity` covers the volumes. Returns the leases that exceed the limit.
  Result<std::vector<ClientId>> update_session(const UpdateLeasesRequest& request, const Identity& identity);
  // Yields the volumes that record_change has named since the last call. A later call ends this one.
  Task<Result<std::set<VolumeId>>> wait_for_changes(ClientId session_id, std::string user_name);
  void record_change(VolumeId volume);
  Usage get_usage(VolumeId volume, LeaseScope scope) const;

 private:
  struct StoredLease {
    Lease lease;
    Instant expiry_time;
  };
  struct Session {
    std::string user_name;
    std::uint64_t update_number = 0;
    std::uint64_t watch_number = 0;
    std::map<ClientId, StoredLease> leases;
    std::set<VolumeId> changed_volumes;
    std::optional<Instant> expiry_time;  // Set once the connection has closed.
    Signal changed;
    TaskScope connection_watch;
  };

  Task<> watch_connection(Session& session, Future<Done> closed);
  void report_lease(const Session& session, const Lease& lease, Instant end_time) const;
  void set_expiry_time(Session& session, std::optional<Instant> expiry_time) const;
  void erase_lease(Session& session, ClientId id);
  void erase_leases(Session& session);
  void erase_expired_sessions();

  ReaderObserver reader_observer_;
  std::map<std::pair<std::string, ClientId>, std::shared_ptr<Session>> sessions_;
  std::map<std::tuple<VolumeId, ClientId, std::string>, Session*> sessions_by_lease_;
  std::map<std::string, std::size_t> lease_counts_;  // By credential. A session counts as one too.
  Instant next_sweep_time_;
};

}  // namespace fhv
