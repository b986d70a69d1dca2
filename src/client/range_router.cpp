#include "client/range_router.h"

#include <ranges>

namespace fhv::bucket {
namespace {

constexpr Duration kMinPollInterval = 200us;
constexpr Duration kMaxPollInterval = 100ms;
constexpr int kPollIntervalDivisor = 8;  // Of the time for which a request has waited.
// The directory and the ranges' latest recipients lead to a key unless several transfers are unpublished.
constexpr int kDirectoryAttemptCount = 2;
// An unavailable range must not delay the keys of the others, whose answers count at once.
constexpr Duration kSurveyWait = 100ms;
constexpr std::size_t kMaxNewRangeCount = 16;
// Requests also stall under load, which the queries for them must not increase.
constexpr Duration kStallRefreshInterval = 1s;
constexpr Duration kStallSurveyInterval = 10s;

template <typename Key, typename T>
Future<T> join_or_start(std::map<Key, Future<T>>& queries, Key key, TaskScope& scope, Task<T> query) {
  const auto found = queries.find(key);
  if (found != queries.end() && !found->second.is_ready()) return found->second;
  return queries.insert_or_assign(key, start_task(scope, std::move(query))).first->second;
}

}  // namespace

Task<Status> RangeRouter::locate_key(std::string key, std::uint32_t index, Instant deadline) {
  const Instant start_time = get_time();
  for (int miss_count = 0; get_time() < deadline;) {
    FHV_TRY_VALUE(co_return, status, co_await describe_range(index));
    if (status.serves_key(key)) co_return Status();
    const bool is_outgoing = status.state.outgoing.contains(key);
    if (is_outgoing || status.state.is_splitting || (!status.state.is_published && status.state.version.count != 0)) {
      const Result<RangeStatus> recipient = co_await describe_range(status.state.recipient);
      if (recipient && recipient->serves_key(key)) co_return Status();
    }
    if (!is_outgoing && !status.state.bounds.contains(key)) {
      FHV_TRY(co_return, co_await refresh_ranges(++miss_count > kDirectoryAttemptCount));
      if (std::exchange(index, find_range(key)) != find_range(key) && miss_count == 1) continue;
    }
    co_await sleep_for(
        std::clamp((get_time() - start_time) / kPollIntervalDivisor, kMinPollInterval, kMaxPollInterval));
  }
  co_return make_error(ErrorCode::busy, "the key is moving between shards of bucket '{}'",
                       root_->get_configuration().properties.name);
}

bool RangeRouter::follow_hint(std::string_view key, std::uint32_t index, const SliceHint& hint) {
  if (!has_read_directory_) return false;
  const auto next = ranges_.upper_bound(key);
  const auto [start, guessed_index] = *std::prev(next);
  if (guessed_index != index) return true;
  assign_bounds({start, next == ranges_.end() ? hint.start : std::min(hint.start, next->first)}, hint.recipient);
  return true;
}

void RangeRouter::start_refresh() { std::ignore = join_or_start(refreshes_, false, scope_, query_directory()); }

bool RangeRouter::has_key_left(std::string_view key, std::uint32_t index) {
  if (const std::uint32_t other_index = find_range(key); other_index != index) {
    // The directory lags during a split, so it alone would draw requests away from a recipient that is only slow.
    const auto description = descriptions_.find(other_index);
    if (description != descriptions_.end() && description->second.is_ready()) {
      const Result<RangeStatus>& status = description->second.get_value();
      if (status && status->serves_key(key)) return true;
    }
    std::ignore = join_or_start(descriptions_, other_index, scope_, query_range(other_index));
    return false;
  }
  if (get_time() < next_stall_refresh_time_) return false;
  next_stall_refresh_time_ = get_time() + kStallRefreshInterval;
  const auto refresh = refreshes_.find(false);
  const bool is_root_silent =
      refresh != refreshes_.end() && (!refresh->second.is_ready() || !refresh->second.get_value());
  start_refresh();
  if (is_root_silent && get_time() >= next_stall_survey_time_) {
    next_stall_survey_time_ = get_time() + kStallSurveyInterval;
    std::ignore = join_or_start(refreshes_, true, scope_, query_all_ranges());
  }
  return false;
}

void RangeRouter::connect_new_ranges() {
  const VolumeProperties& properties = root_->get_configuration().properties;
  const std::uint32_t first_index = std::exchange(connected_shard_count_, count_shards(properties));
  if (first_index == connected_shard_count_) return;
  if (!has_read_directory_) start_refresh();
  const std::vector<std::uint32_t> indexes = list_shard_indexes(properties, ShardType::range);
  for (const std::uint32_t index : indexes | std::views::reverse | std::views::take(kMaxNewRangeCount)) {
    if (index >= first_index) std::ignore = join_or_start(descriptions_, index, scope_, query_range(index));
  }
}

void RangeRouter::assign_bounds(const KeyBounds& bounds, std::uint32_t index) {
  if (bounds.is_empty()) return;
  const auto end = ranges_.try_emplace(bounds.end, find_range(bounds.end)).first;
  ranges_.erase(ranges_.lower_bound(bounds.start), end);
  ranges_.emplace(bounds.start, index);
}

Task<Result<RangeStatus>> RangeRouter::describe_range(std::uint32_t index) {
  const Future<Result<RangeStatus>> query = join_or_start(descriptions_, index, scope_, query_range(index));
  co_await query.wait_until(Instant::max());
  co_return query.get_value();
}

Task<Status> RangeRouter::refresh_ranges(bool asks_every_range) {
  const Future<Status> query =
      join_or_start(refreshes_, asks_every_range, scope_, asks_every_range ? query_all_ranges() : query_directory());
  co_await query.wait_until(asks_every_range ? get_time() + kSurveyWait : Instant::max());
  co_return asks_every_range ? Status() : query.get_value();
}

Task<Result<RangeStatus>> RangeRouter::query_range(std::uint32_t index) {
  FHV_TRY_VALUE(co_return, range, co_await open_bucket_shard(*root_, index));
  FHV_TRY_VALUE(co_return, status, co_await run_operation(*range, DescribeRange{}));
  assign_bounds(join_bounds(status.state.bounds, status.state.outgoing), index);
  co_return std::move(status);
}

Task<Status> RangeRouter::query_directory() {
  FHV_TRY_VALUE(co_return, entries, co_await read_range_directory(*root_));
  std::ranges::sort(entries, {}, &RangeEntry::version);
  for (const RangeEntry& entry : entries) assign_bounds(entry.bounds, entry.shard);
  has_read_directory_ = true;
  co_return Status();
}

Task<Status> RangeRouter::query_all_ranges() {
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor describe_visited = [this](std::uint32_t index, VolumeClient&) -> Task<Status> {
    FHV_TRY(co_return, co_await describe_range(index));
    co_return Status();
  };
  // The root can be down.
  std::ignore = join_or_start(descriptions_, 0U, scope_, query_range(0));
  co_return co_await visit_range_shards(*root_, describe_visited);
}

}  // namespace fhv::bucket
