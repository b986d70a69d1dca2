#include "node/leases/lease_session_table.h"

namespace fhv {

Result<std::vector<ClientId>> LeaseSessionTable::update_session(const UpdateLeasesRequest& request,
                                                                const Identity& identity) {
  erase_expired_sessions();
  auto entry = sessions_.find({identity.name, request.session});
  const std::uint64_t last_number = entry == sessions_.end() ? 0 : entry->second->update_number;
  if (request.number <= last_number || (request.base_number != 0 && request.base_number != last_number)) {
    return make_error(ErrorCode::wrong_state, "lease update {} with base {} does not follow update {}", request.number,
                      request.base_number, last_number);
  }
  std::size_t& lease_count = lease_counts_[identity.name];
  if (entry == sessions_.end()) {
    if (lease_count >= kMaxLeaseCountPerCredential)
      return make_error(ErrorCode::busy, "credential '{}' has the limit of {} leases", identity.name, lease_count);
    ++lease_count;
    entry = sessions_.try_emplace({identity.name, request.session}, std::make_shared<Session>()).first;
    entry->second->user_name = identity.name;
  }
  Session& session = *entry->second;
  session.update_number = request.number;
  if (session.expiry_time) set_expiry_time(session, std::nullopt);
  session.connection_watch.cancel();
  session.connection_watch.spawn(watch_connection(session, identity.connection_closed));

  if (request.base_number == 0) erase_leases(session);
  std::vector<ClientId> rejected_ids;
  for (const Lease& lease : request.leases) {
    erase_lease(session, lease.id);
    if (lease.state >= LeaseState::ended) {
      report_lease(session, lease, get_time());  // The node may have restarted since it had the lease.
      continue;
    }
    if (lease_count >= kMaxLeaseCountPerCredential ||
        !sessions_by_lease_.try_emplace({lease.volume, lease.id, identity.name}, &session).second) {
      rejected_ids.push_back(lease.id);
      continue;
    }
    ++lease_count;
    report_lease(session, lease, Instant::max());
    session.leases[lease.id] = {lease, lease.state == LeaseState::open ? Instant::max() : get_time() + kLeaseDuration};
  }
  if (session.leases.empty()) session.changed.notify_all();
  return rejected_ids;
}

Task<Result<std::set<VolumeId>>> LeaseSessionTable::wait_for_changes(ClientId session_id, std::string user_name) {
  if (const auto entry = sessions_.find({std::move(user_name), session_id}); entry != sessions_.end()) {
    const std::shared_ptr<Session> session = entry->second;
    const std::uint64_t watch_number = ++session->watch_number;
    session->changed.notify_all();
    while (!session->expiry_time && !session->leases.empty()) {
      if (session->watch_number != watch_number) co_return std::set<VolumeId>();
      if (!session->changed_volumes.empty()) co_return std::exchange(session->changed_volumes, {});
      co_await session->changed.wait();
    }
  }
  co_return make_error(ErrorCode::not_found, "lease session {:016x} has no lease or no connection", session_id.value);
}

void LeaseSessionTable::record_change(VolumeId volume) {
  for (auto entry = sessions_by_lease_.lower_bound({volume, {}, {}});
       entry != sessions_by_lease_.end() && std::get<VolumeId>(entry->first) == volume; ++entry) {
    entry->second->changed_volumes.insert(volume);
    entry->second->changed.notify_all();
  }
}

LeaseSessionTable::Usage LeaseSessionTable::get_usage(VolumeId volume, LeaseScope scope) const {
  Usage usage;
  for (auto entry = sessions_by_lease_.lower_bound({volume, {}, {}});
       entry != sessions_by_lease_.end() && std::get<VolumeId>(entry->first) == volume; ++entry) {
    const Session& session = *entry->second;
    const StoredLease& stored = session.leases.at(std::get<ClientId>(entry->first));
    const Instant expiry_time = std::min(stored.expiry_time, session.expiry_time.value_or(Instant::max()));
    if (stored.lease.scope != scope || get_time() >= expiry_time) continue;
    usage.has_lease = true;
    if (expiry_time == Instant::max()) usage.user_name = session.user_name;
  }
  return usage;
}

Task<> LeaseSessionTable::watch_connection(Session& session, Future<Done> closed) {
  co_await closed;
  set_expiry_time(session, get_time() + kLeaseDuration);
  session.changed.notify_all();
}

void LeaseSessionTable::report_lease(const Session& session, const Lease& lease, Instant end_time) const {
  if (lease.is_reader && reader_observer_)
    reader_observer_(lease, session.user_name, lease.state == LeaseState::open ? end_time : get_time());
}

void LeaseSessionTable::set_expiry_time(Session& session, std::optional<Instant> expiry_time) const {
  session.expiry_time = expiry_time;
  for (const auto& [id, stored] : session.leases)
    report_lease(session, stored.lease, expiry_time.value_or(Instant::max()));
}

void LeaseSessionTable::erase_lease(Session& session, ClientId id) {
  const auto erased = session.leases.extract(id);
  if (!erased) return;
  report_lease(session, erased.mapped().lease, get_time());
  sessions_by_lease_.erase({erased.mapped().lease.volume, id, session.user_name});
  --lease_counts_.at(session.user_name);
}

void LeaseSessionTable::erase_leases(Session& session) {
  while (!session.leases.empty()) erase_lease(session, session.leases.begin()->first);
}

void LeaseSessionTable::erase_expired_sessions() {
  const Instant now = get_time();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kLeaseDuration;
  std::erase_if(sessions_, [&](const auto& entry) {
    Session& session = *entry.second;
    if (now < session.expiry_time.value_or(Instant::max())) return false;
    erase_leases(session);
    --lease_counts_.at(session.user_name);
    return true;
  });
  std::erase_if(lease_counts_, [](const auto& entry) { return entry.second == 0; });
}

}  // namespace fhv
