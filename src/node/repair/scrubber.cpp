#include "node/repair/scrubber.h"

#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "node/moves/evacuation.h"
#include "node/roles/owner_role.h"
#include "replication/intact_changes.h"
#include "replication/verify.h"

namespace fhv {
namespace {

// Keeps the scrub's cost small even with a period that is too short for the data.
constexpr Duration kMinimumChunkDelay = 1ms;
constexpr Duration kMinimumRetryDelay = 100ms;
constexpr Duration kMaximumRetryDelay = 30s;
// After a restart, a copy usually needs a new generation or its role back before the scrub can continue in it.
constexpr Duration kMaximumRecoveryWait = 1min;
// A restart repeats about this fraction of a period.
constexpr int kSavesPerPeriod = 256;
constexpr Duration kMinimumSaveInterval = 100ms;
// The further lost ranges of a volume are stored as one range, which is scrubbed again after a restart.
constexpr std::size_t kMaxStoredRangeCount = 64;
constexpr std::size_t kMaxNamedRangeCount = 3;

bool can_scrub(const Volume& volume) { return volume.is_active_copy() && volume.is_complete(); }

// True for a copy that lacks only its recovery, or the role that a failover or a maintenance has displaced it from.
bool is_awaiting_role(const Volume& volume) {
  const auto& displacement = volume.get_configuration().displacement;
  return is_copy(volume.get_role()) || (displacement && displacement->node == volume.get_node().self.id);
}

void count_scrubbed_bytes(std::uint64_t byte_count) {
  get_metric(MetricType::counter, "fhv_scrubbed_bytes_total", "Bytes verified by the scrub.") += byte_count;
}

// Gives up the copy if it stays damaged although the other one supplied the range. Precondition: can_scrub(volume).
Task<ScrubResult> scrub_next_chunk(Volume& volume, AddressRange range) {
  const Generation generation = volume.get_configuration().generation;
  ScrubResult result = co_await scrub_chunk(make_repair_source(volume, volume.get_other_copy()), std::move(range));
  if (result.status && result.lost_ranges.empty()) {
    count_scrubbed_bytes(result.byte_count);
    co_return result;
  }
  ++get_metric(MetricType::counter, "fhv_scrub_failures_total", "Damaged ranges that the scrub could not repair.");
  if (result.status) co_return result;
  const Error& error = result.status.error();
  log_message(LogLevel::warning, "volume '{}': the scrub failed: {}", volume.get_name(), error.message);
  const bool is_unchanged = volume.get_configuration().generation == generation;
  if (error.code == ErrorCode::corrupt && is_unchanged) volume.spawn(evacuate_copy(volume, false));
  co_return result;
}

std::string describe_lost_ranges(const std::vector<AddressRange>& ranges) {
  std::string text = "LOST on both copies until overwritten: ";
  for (std::size_t index = 0; index < std::min(ranges.size(), kMaxNamedRangeCount); ++index) {
    const auto& [start, end] = ranges[index];
    text += fmt::format("{}{} bytes at {}", index > 0 ? ", " : "", end.offset - start.offset, describe_address(start));
  }
  if (ranges.size() > kMaxNamedRangeCount)
    text += fmt::format(", and {} more ranges", ranges.size() - kMaxNamedRangeCount);
  return text;
}

}  // namespace

RepairSource make_repair_source(const Volume& volume, const Member& member) {
  return make_repair_source(volume.get_node().store, volume.get_node().transport, volume.get_configuration(), member);
}

Scrubber::Scrubber(NodeContext& node, VolumeTable& volumes) : node_(node), volumes_(volumes) {
  node_.store.set_damage_observer(
      [this](VolumeId volume, ExtentRange range) { queue_range(volume, make_address_range(range)); });
  node_.transfers.set_loss_observer([this](VolumeId volume, const std::vector<AddressRange>& ranges) {
    for (const AddressRange& range : ranges) {
      if (PendingRange* pending = queue_range(volume, range)) pending->is_lost = true;
    }
    publish_findings(volume);
    save_state();  // The description names only the first ranges, so it may be unchanged.
  });
  scope_.spawn(restore_state());
}

Scrubber::~Scrubber() {
  node_.store.set_damage_observer({});
  node_.transfers.set_loss_observer({});
}

Task<> Scrubber::restore_state() {
  const ScrubState state = load_scrub_state(node_.store);
  position_ = state.position;
  co_await defer_until_idle();  // The node adds its volumes after it has constructed the scrubber.
  for (const ScrubFindings& findings : state.findings) {
    for (const AddressRange& range : findings.lost_ranges) {
      if (PendingRange* pending = queue_range(findings.volume, range)) pending->is_lost = true;
    }
    if (findings.unverified_range) queue_range(findings.volume, *findings.unverified_range);
    if (findings.difference) differences_[findings.volume] = *findings.difference;
  }
  for (const ScrubFindings& findings : state.findings) publish_findings(findings.volume);
  if (node_.options.scrub_period > 0s) co_await run_periodic_scrub();
}

void Scrubber::save_state() {
  std::map<VolumeId, ScrubFindings> findings;
  for (const auto& [id, pending_ranges] : reported_ranges_) {
    std::vector<AddressRange> ranges = list_lost_ranges(pending_ranges);
    if (ranges.size() > kMaxStoredRangeCount) {
      findings[id].unverified_range = AddressRange{ranges[kMaxStoredRangeCount].start, ranges.back().end};
      ranges.resize(kMaxStoredRangeCount);
    }
    if (!ranges.empty()) findings[id].lost_ranges = std::move(ranges);
  }
  for (const auto& [id, address] : differences_) findings[id].difference = address;
  ScrubState state{position_};
  for (auto& [id, entry] : findings) {
    entry.volume = id;
    state.findings.push_back(std::move(entry));
  }
  save_scrub_state(node_.store, state);
  node_.disk_check.exempt_modification();
  std::ignore = node_.store.sync();
  next_save_time_ = get_time() + std::max(node_.options.scrub_period / kSavesPerPeriod, kMinimumSaveInterval);
}

// Stores the findings if they have changed, and shows them in the volume's status.
void Scrubber::publish_findings(VolumeId id) {
  Volume* volume = volumes_.find_volume(id);
  if (volume == nullptr) return;
  const auto pending_ranges = reported_ranges_.find(id);
  std::vector<AddressRange> lost_ranges;
  if (pending_ranges != reported_ranges_.end()) lost_ranges = list_lost_ranges(pending_ranges->second);
  std::string damage;
  if (const auto difference = differences_.find(id); difference != differences_.end())
    damage = fmt::format("the copies differ after {}; see `fhv verify`", describe_address(difference->second));
  if (!lost_ranges.empty()) damage += (damage.empty() ? "" : "; ") + describe_lost_ranges(lost_ranges);
  if (damage == volume->get_damage()) return;
  if (!damage.empty()) log_message(LogLevel::error, "volume '{}': {}", volume->get_name(), damage);
  volume->set_damage(std::move(damage));
  save_state();
}

std::vector<AddressRange> Scrubber::list_lost_ranges(const Ranges& pending_ranges) {
  std::vector<AddressRange> ranges;
  for (const auto& [end, pending] : pending_ranges) {
    if (!pending.is_lost) continue;
    AddressRange range{pending.start, end};
    for (; !ranges.empty() && ranges.back().end >= range.start; ranges.pop_back())
      range.start = std::min(range.start, ranges.back().start);
    ranges.push_back(std::move(range));
  }
  return ranges;
}

Scrubber::PendingRange& Scrubber::add_range(Ranges& ranges, const AddressRange& range) {
  PendingRange& pending = ranges.try_emplace(range.end, PendingRange{range.start}).first->second;
  if (range.start < pending.start) pending = {range.start};
  return pending;
}

// Returns nullptr if the node has no data of the volume.
Scrubber::PendingRange* Scrubber::queue_range(VolumeId id, const AddressRange& range) {
  if (volumes_.find_volume(id) == nullptr || node_.store.get_copy(id).allocated_bytes == 0) return nullptr;
  const auto [entry, is_new] = reported_ranges_.try_emplace(id);
  PendingRange& pending = add_range(entry->second, range);
  if (is_new) scope_.spawn(repair_reported_ranges(id, entry->second));
  return &pending;
}

void Scrubber::report_damage(VolumeId volume, const Address& start, const Address& end) {
  queue_range(volume, {start, end});
}

Task<> Scrubber::repair_reported_ranges(VolumeId id, Ranges& ranges) {
  Backoff backoff(kMinimumRetryDelay, kMaximumRetryDelay);
  // The ranges take turns, so that neither a long one nor one that the other copy lacks too delays the others.
  for (Address end; !ranges.empty() && node_.store.get_copy(id).allocated_bytes > 0;) {
    co_await sleep_for(kMinimumChunkDelay);
    const VolumeTable::Pin pin = volumes_.get_pin();
    Volume& volume = *volumes_.find_volume(id);
    const auto is_due = [](const auto& entry) { return entry.second.retry_time <= get_time(); };
    auto range = std::find_if(ranges.upper_bound(end), ranges.end(), is_due);
    if (range == ranges.end()) range = std::ranges::find_if(ranges, is_due);
    if (range == ranges.end()) {
      const Instant retry_time =
          std::ranges::min(ranges | std::views::values, {}, &PendingRange::retry_time).retry_time;
      if (!co_await volume.get_change_signal().wait_until(retry_time)) continue;
      for (auto& [range_end, pending] : ranges) pending.retry_time = {};
      continue;
    }
    end = range->first;
    co_await repair_next_chunk(volume, ranges, end, backoff);
    publish_findings(id);
  }
  reported_ranges_.erase(id);
  publish_findings(id);
}

Task<> Scrubber::repair_next_chunk(Volume& volume, Ranges& ranges, Address end, Backoff& backoff) {
  const AddressRange range{ranges.at(end).start, end};
  ScrubResult result{.next = end, .status = make_error(ErrorCode::wrong_state, "the copy is inactive or incomplete")};
  if (can_scrub(volume)) result = co_await scrub_next_chunk(volume, range);
  PendingRange& pending = ranges.at(end);
  const bool was_lost = pending.is_lost;
  // A report can have extended the range meanwhile.
  if (pending.start == range.start) pending.start = result.next;
  if (pending.start >= end) ranges.erase(end);
  if (result.status && result.lost_ranges.empty()) co_return;
  const Instant retry_time = get_time() + backoff.draw_delay();
  if (!result.status) result.lost_ranges = {{range.start, result.next}};
  for (const AddressRange& damaged : result.lost_ranges) {
    PendingRange& retried = add_range(ranges, damaged);
    if (retried.start == damaged.start) retried = {damaged.start, retry_time, result.status || was_lost};
  }
}

// Yields nullopt unless this is an owner whose copy and mirror are both readable in the chunk.
Task<std::optional<ScrubResult>> Scrubber::compare_next_chunk(Volume& volume) {
  const OwnerRole* owner = volume.get_owner();
  if (owner == nullptr || !owner->is_active() || !owner->get_pipeline()->is_mirror_complete()) co_return std::nullopt;
  const std::shared_ptr<OwnerPipeline> pipeline = owner->get_pipeline();
  const VolumeId id = volume.get_configuration().volume;
  const Result<ChunkComparison> comparison =
      co_await compare_chunk(node_.store, node_.transport, volume.get_configuration(), position_.cursor, true);
  if (!comparison || !comparison->damaged_node_name.empty() || !pipeline->is_active()) co_return std::nullopt;
  if (!comparison->is_equal) {
    ++get_metric(MetricType::counter, "fhv_scrub_differences_total",
                 "Chunks in which the scrub found the copies different.");
    if (!std::exchange(position_.has_difference, true)) differences_[id] = position_.cursor;
    publish_findings(id);
  }
  count_scrubbed_bytes(comparison->byte_count);
  co_return ScrubResult{comparison->next, comparison->byte_count};
}

Task<> Scrubber::scrub_volume(std::uint64_t total_bytes) {
  const VolumeId id = position_.volume;
  const Duration period = node_.options.scrub_period;
  for (Instant deadline = get_time() + kMaximumRecoveryWait; position_.cursor.space != Address::Space::end;) {
    VolumeTable::Pin pin = volumes_.get_pin();
    Volume* volume = volumes_.find_volume(id);
    if (volume == nullptr || !can_scrub(*volume)) {
      const bool may_resume = volume != nullptr && volume->get_copy().allocated_bytes > 0 &&
                              (position_.cursor != Address{} || is_awaiting_role(*volume));
      if (node_.store.get_copy(id).get_last_sequence() == 0 && differences_.erase(id) > 0) publish_findings(id);
      if (node_.intent.is_in_maintenance) deadline = get_time() + kMaximumRecoveryWait;
      if (!may_resume || get_time() >= deadline) co_return;
      pin.reset();
      co_await sleep_for(kMinimumRetryDelay);
      continue;
    }
    std::optional<ScrubResult> result = co_await compare_next_chunk(*volume);
    if (!result && !can_scrub(*volume)) continue;
    if (!result) {
      const AddressRange remainder{position_.cursor, {.space = Address::Space::end}};
      result = co_await scrub_next_chunk(*volume, remainder);
      if (!result->status || !result->lost_ranges.empty()) report_damage(id, position_.cursor, result->next);
    }
    position_.cursor = std::move(result->next);
    if (get_time() >= next_save_time_) save_state();
    const double fraction = std::min(1.0, static_cast<double>(result->byte_count) / static_cast<double>(total_bytes));
    pin.reset();
    co_await sleep_for(std::max(std::chrono::duration_cast<Duration>(period * fraction * 0.9), kMinimumChunkDelay));
    deadline = get_time() + kMaximumRecoveryWait;
  }
  if (!position_.has_difference && differences_.erase(id) > 0) publish_findings(id);
}

// A pass visits the volumes in the order of their ids, after a pause that keeps the nodes from scrubbing in step.
// It then returns once to each volume that it could not finish.
Task<> Scrubber::run_periodic_scrub() {
  const auto max_pause_ms = static_cast<std::uint64_t>(node_.options.scrub_period / 10 / 1ms);
  while (true) {
    if (position_.pass_start_ms == 0) {
      position_ = {.pass_start_ms = get_unix_milliseconds() +
                                    static_cast<std::uint64_t>(draw_jitter(node_.options.scrub_period / 10) / 1ms)};
      save_state();
    }
    const std::uint64_t pause_ms = position_.pass_start_ms - std::min(position_.pass_start_ms, get_unix_milliseconds());
    co_await sleep_for(std::max<Duration>(1ms * std::min(pause_ms, max_pause_ms), kMinimumChunkDelay));
    std::vector<VolumeId> order;
    for (const auto& [id, volume] : volumes_.get_volumes()) {
      if (id >= position_.volume && (volume->get_copy().get_last_sequence() > 0 || differences_.contains(id)))
        order.push_back(id);
    }
    std::ranges::sort(order);
    const std::uint64_t total_bytes = volumes_.get_node_status().allocated_bytes + 1;
    std::vector<ScrubPosition> skipped_positions;
    for (const VolumeId id : order) {
      if (id != position_.volume) position_ = {.pass_start_ms = position_.pass_start_ms, .volume = id};
      co_await scrub_volume(total_bytes);
      if (position_.cursor.space != Address::Space::end) skipped_positions.push_back(position_);
    }
    for (ScrubPosition& position : skipped_positions) {
      position_ = std::move(position);
      co_await scrub_volume(total_bytes);
    }
    position_.pass_start_ms = 0;
  }
}

}  // namespace fhv
