#include "client/lease_sessions.h"

namespace fhv {
namespace {

// A restarted node waits kLeaseDuration for its leases.
constexpr Duration kMinBackoff = 100ms, kMaxBackoff = kLeaseDuration / 2;
constexpr Duration kMinWatchInterval = 10ms;  // Lets the generations of one failover share a reply.

}  // namespace

LeaseSessions::~LeaseSessions() {
  for (const auto& [node_name, session] : sessions_) {
    if (!session.is_connected) continue;
    std::ignore = transport_.start_request(node_name, UpdateLeasesRequest{id_, ++last_update_number_},
                                           {.timeout = Duration::max()});
  }
}

void LeaseSessions::update_lease(const std::string& node_name, Holder& holder) {
  if (!id_) id_ = draw_id<ClientId>();
  const auto [entry, is_new] = sessions_.try_emplace(node_name);
  const Lease lease = holder.describe_lease();
  entry->second.holders[lease.id] = &holder;
  entry->second.unsent_leases[lease.id] = lease;
  entry->second.changed.notify_all();
  if (is_new) scope_.spawn(run_session(node_name));
}

void LeaseSessions::end_lease(const std::string& node_name, const Holder& holder) {
  Session& session = sessions_.at(node_name);
  Lease lease = holder.describe_lease();
  lease.state = LeaseState::ended;
  session.holders.erase(lease.id);
  session.unsent_leases[lease.id] = lease;
  session.changed.notify_all();
}

Task<> LeaseSessions::run_session(std::string node_name) {
  Session& session = sessions_.at(node_name);
  TaskScope watch;
  std::uint64_t base_number = 0;
  Duration backoff{};
  Instant retry_time = Instant::max();
  while (true) {
    co_await wait_for_update(session, retry_time);
    const UpdateLeasesRequest request = take_update(session, base_number);
    base_number = request.number;
    if (request.base_number == 0) retry_time = Instant::max();
    session.is_connected = true;
    const Result<LeaseSessionReply> reply = co_await transport_.call(node_name, request);
    report_outcomes(node_name, session, request.leases, reply);

    if (reply) {
      backoff = {};
      if (session.holders.empty() && session.unsent_leases.empty()) break;
      if (!reply->rejected_ids.empty()) retry_time = std::min(retry_time, get_time() + kLeaseRenewalInterval);
      if (!session.is_watching && reply->rejected_ids.size() < session.holders.size())
        watch.spawn(run_watch(node_name, session));
      continue;
    }
    // Otherwise the node ends the session by itself.
    const ErrorCode code = reply.error().code;
    session.is_connected =
        code != ErrorCode::unreachable && code != ErrorCode::unknown && code != ErrorCode::permission_denied;
    if (session.holders.empty() && !session.is_connected) break;
    session.needs_replacement = true;
    backoff = std::clamp(2 * backoff, kMinBackoff, kMaxBackoff);
    co_await sleep_for(draw_jitter(backoff));
  }
  watch.cancel();
  sessions_.erase(node_name);
}

Task<> LeaseSessions::wait_for_update(Session& session, Instant retry_time) {
  while (session.unsent_leases.empty() && !session.needs_replacement && get_time() < retry_time)
    co_await session.changed.wait_until(retry_time);
  session.needs_replacement |= get_time() >= retry_time;
}

UpdateLeasesRequest LeaseSessions::take_update(Session& session, std::uint64_t base_number) {
  UpdateLeasesRequest request{id_, ++last_update_number_, base_number};
  if (std::exchange(session.needs_replacement, false)) {
    request.base_number = 0;
    for (const auto& [id, holder] : session.holders) session.unsent_leases[id] = holder->describe_lease();
  }
  for (const auto& [id, lease] : std::exchange(session.unsent_leases, {})) request.leases.push_back(lease);
  return request;
}

Task<> LeaseSessions::run_watch(std::string node_name, Session& session) {
  session.is_watching = true;
  for (Result<LeaseSessionReply> reply; reply;) {
    const Instant start_time = get_time();
    reply = co_await transport_.call(node_name, WatchLeasesRequest{id_}, {.timeout = Duration::max()});
    if (reply) report_statuses(session, reply->statuses);
    co_await sleep_until(start_time + (reply ? kMinWatchInterval : kMinBackoff));
  }
  session.is_watching = false;
  session.needs_replacement = true;
  session.changed.notify_all();
}

void LeaseSessions::report_outcomes(const std::string& node_name, const Session& session,
                                    const std::vector<Lease>& leases, const Result<LeaseSessionReply>& reply) {
  std::set<ClientId> rejected_ids;
  if (reply) rejected_ids.insert(reply->rejected_ids.begin(), reply->rejected_ids.end());
  for (const Lease& lease : leases) {
    const auto holder = session.holders.find(lease.id);
    if (holder != session.holders.end() && lease.state != LeaseState::ended)
      holder->second->handle_outcome(node_name, reply && !rejected_ids.contains(lease.id));
  }
  if (reply) report_statuses(session, reply->statuses);
}

void LeaseSessions::report_statuses(const Session& session, const std::vector<VolumeStatus>& statuses) {
  if (statuses.empty()) return;
  std::map<VolumeId, const VolumeStatus*> statuses_by_volume;
  for (const VolumeStatus& status : statuses) statuses_by_volume[status.configuration.volume] = &status;
  for (const auto& [id, holder] : session.holders) {
    const auto found = statuses_by_volume.find(holder->describe_lease().volume);
    if (found != statuses_by_volume.end()) holder->handle_status(*found->second);
  }
}

}  // namespace fhv
