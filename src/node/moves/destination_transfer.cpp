// How a move's destination pulls the old data, and compares its seed with a source.

#include <ranges>

#include "base/log.h"
#include "node/moves/destination.h"
#include "replication/quarantine.h"

namespace fhv {
namespace {

constexpr Duration kComparisonInterval = 50ms;
constexpr std::uint64_t kComparisonStepBytes = 16 * kMiB;

}  // namespace

void Destination::start_transfer() {
  if (transfer_scope_.is_empty()) transfer_scope_.spawn(run_transfer());
}

Task<> Destination::run_transfer() {
  const Configuration& configuration = volume_.get_configuration();
  const MovePlan plan = get_plan();
  job_.volume = configuration.volume;
  job_.generation = configuration.generation;
  if (job_.rate_limit == 0) job_.rate_limit = plan.rate_limit;
  // The copy that stays comes first, because the one that leaves may be on a failing host.
  const bool replaces_owner = plan.source == configuration.owner.id;
  job_.sources = {{replaces_owner ? configuration.mirror : configuration.owner, JobSource::Kind::staying},
                  {replaces_owner ? configuration.owner : configuration.mirror, JobSource::Kind::leaving}};
  timeline_.end_step(MoveTimeline::Step::subscription);
  co_await fill_gaps(plan);
  timeline_.end_transfer(std::exchange(job_.queued_time, {}));
  errors_.clear_error();
  job_.is_catching_up = true;
  if (machine_.get_stream_state() == StreamState::live) co_await compare_with_sources();
  timeline_.end_step(MoveTimeline::Step::comparison);
  if (machine_.get_stream_state() == StreamState::suspended && machine_.is_syncing()) co_await node_.store.sync();
  if (machine_.get_stream_state() != StreamState::live) {
    machine_.request_restart(volume_.get_copy());
    changed_.notify_all();
    co_return;
  }
  // A stream that restarts during the sync can add a gap.
  sync_latency_ = co_await node_.health.run_timed_sync();
  timeline_.end_step(MoveTimeline::Step::sync);
  if (!is_ready()) co_return co_await run_transfer();
  machine_.finish_seed();
  node_.observe_step("seed");
  changed_.notify_all();
}

Task<> Destination::fill_gaps(const MovePlan& plan) {
  if (volume_.get_copy().gaps.empty()) co_return;
  TaskScope background;
  background.spawn(compare_behind_cursor());
  if (!plan.is_repair) {
    if (!job_.is_catching_up) co_await limits_.fetch_limits(/*claims_share=*/true);
    timeline_.end_step(MoveTimeline::Step::subscription);
    background.spawn(limits_.run_updates());
  }
  for (Backoff backoff(20ms, 2s);; co_await sleep_for(backoff.draw_delay())) {
    const Status filled = co_await node_.transfers.fill_gaps(job_);
    if (filled) break;
    errors_.record_transfer_failure(filled.error(), job_, volume_.get_copy(), get_time());
    role_return_.record_transfer_failure(filled.error(), errors_.get_idle_time(job_, volume_.get_copy(), get_time()));
  }
}

// Overlaps most of the comparison with the transfer. Whatever fails here is left to compare_with_sources.
Task<> Destination::compare_behind_cursor() {
  RepairSource source =
      make_repair_source(node_.store, node_.transport, volume_.get_configuration(), job_.sources.back().member);
  for (std::uint64_t compared_bytes = 0;;) {
    co_await sleep_for(kComparisonInterval);
    const CopyState& copy = volume_.get_copy();
    if (machine_.get_stream_state() != StreamState::live || copy.gaps.size() != 1) continue;
    if (copy.allocated_bytes < compared_bytes + std::min(job_.total_bytes / 4, kComparisonStepBytes)) continue;
    compared_bytes = copy.allocated_bytes;
    for (const Address end = copy.gaps.front().cursor; machine_.get_compared_end() < end;) {
      const AddressRange range{machine_.get_compared_end(), end};
      std::optional<Address> next = co_await match_index_prefix(source, range, machine_.select_compared_data());
      if (!next || machine_.get_compared_end() != range.start) co_return;
      machine_.advance_comparison(std::move(*next));
    }
  }
}

// Compares the seed with the copy that it replaces, or else with the other one. Returns early if a gap appears.
Task<> Destination::compare_with_sources() {
  const Configuration& configuration = volume_.get_configuration();
  std::vector<RepairSource> sources;
  for (const JobSource& source : job_.sources | std::views::reverse)
    sources.push_back(make_repair_source(node_.store, node_.transport, configuration, source.member));
  if (job_.sources.back().state == JobSource::State::failed) std::ranges::reverse(sources);
  for (Backoff backoff(20ms, 2s); !machine_.is_compared() && volume_.get_copy().gaps.empty();) {
    Result<Address> next =
        co_await compare_index_chunk(sources, machine_.get_compared_end(), machine_.select_compared_data());
    if (next) {
      machine_.advance_comparison(std::move(*next));
      job_.last_progress = get_time();
      errors_.clear_error();
      continue;
    }
    errors_.record_error(next.error(), get_time());
    if (next.error().code == ErrorCode::corrupt && machine_.handle_difference()) {
      log_message(LogLevel::error, "volume '{}': {}; the seed restarts", volume_.get_name(), next.error().message);
      quarantine_copy(node_.store, configuration.volume);
      volume_.restart_quarantine_release();
      co_return;
    }
    co_await sleep_for(backoff.draw_delay());
  }
}

}  // namespace fhv
