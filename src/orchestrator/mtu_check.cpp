#include "orchestrator/mtu_check.h"

#include "protocol/peer_messages.h"

namespace fhv {
namespace {

constexpr Duration kMinIdleTime = 10s;
constexpr Duration kProbeTimeout = 30s;
constexpr Duration kResultLifetime = 10s;
constexpr std::size_t kPaddingSize = 9216;  // The largest common jumbo frame.

// A refusal is an answer too. The time limit is counted in ticks, so that a freeze of this process costs only one.
Task<bool> answers_padded_probe(Transport& transport, std::string node_name) {
  const ProbeRequest request{.padding = std::string(kPaddingSize, '\0')};
  // A dropped packet blocks its connection, and the scans use Channel::control.
  const CallOptions options{Channel::bulk, kProbeTimeout};
  Future<Result<Bytes>> call = transport.start_request(node_name, request, options);
  for (int tick_count = 0; tick_count < kProbeTimeout / 1s; ++tick_count) {
    co_await sleep_for(1s);
    if (!call.is_ready()) continue;
    const Result<Bytes>& reply = call.get_value();
    if (reply || (!is_outcome_unknown(reply.error().code) && reply.error().code != ErrorCode::unreachable))
      co_return true;
    call = transport.start_request(node_name, request, options);
  }
  co_return false;
}

}  // namespace

std::optional<Instant> MtuCheck::check_move(const MoveStatus& move, const std::string& owner_name) {
  const std::chrono::milliseconds idle_time(move.idle_ms);
  if (move.phase >= MovePhase::ready || idle_time < kMinIdleTime) return std::nullopt;
  const std::string& name = move.plan.destination_name;
  if (const auto entry = failure_start_times_.find(name); entry != failure_start_times_.end())
    return entry->second && idle_time > get_time() - *entry->second ? entry->second : std::nullopt;
  if (move.phase == MovePhase::seeding || !move.last_error.empty()) {
    failure_start_times_.try_emplace(name);
    scope_.spawn(run_check(name, owner_name));
  }
  return std::nullopt;
}

std::vector<std::string> MtuCheck::list_failed_nodes() const {
  std::vector<std::string> names;
  for (const auto& [name, start_time] : failure_start_times_) {
    if (start_time) names.push_back(name);
  }
  return names;
}

Task<> MtuCheck::run_check(std::string destination_name, std::string owner_name) {
  const Instant start_time = get_time();
  // The owner's answers before and after rule out a fault of this process's own link.
  bool has_failed = co_await answers_padded_probe(transport_, owner_name);
  if (has_failed) has_failed = !co_await answers_padded_probe(transport_, destination_name);
  if (has_failed) has_failed = co_await answers_padded_probe(transport_, owner_name);
  if (has_failed) failure_start_times_[destination_name] = start_time;
  co_await sleep_for(kResultLifetime);
  failure_start_times_.erase(destination_name);
}

}  // namespace fhv
