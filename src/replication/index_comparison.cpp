#include "replication/index_comparison.h"

#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "replication/change_checksum.h"
#include "replication/data_digest.h"
#include "replication/intact_changes.h"
#include "replication/key_comparison.h"
#include "store/cached_reads.h"

namespace fhv {
namespace {

constexpr std::size_t kChunkBytes = 256 * kKiB;
constexpr std::size_t kDataChunkBytes = 2 * kMiB;
// A slower source, such as the failing disk that is being drained, yields to one that may be twice as fast.
constexpr Duration kSlowComparisonTime = 20ms;
constexpr std::size_t kMaxConcurrentChunkCount = 8;
// Beyond it, a disk is saturated, and further chunks would only take memory.
constexpr Duration kMaxConcurrentComparisonTime = 100ms;
constexpr CallOptions kCompareOptions{Channel::background, 5s};
// The source's read waits behind its other transfers.
constexpr CallOptions kCompareDataOptions{Channel::background, 15s};
constexpr std::array kEvidencePasses{RepairedData::uncontradicted, RepairedData::verified};

// Joins the adjacent parts of an extent, which each copy splits differently.
void append_change(std::vector<Change>& changes, Change change) {
  if (!changes.empty() && change.operation.type != Operation::Type::put_key) {
    Operation& last = changes.back().operation;
    if (last.type == change.operation.type && last.key == change.operation.key &&
        changes.back().sequence == change.sequence && last.object == change.operation.object &&
        last.offset + last.length == change.operation.offset) {
      last.length += change.operation.length;
      return;
    }
  }
  changes.push_back(std::move(change));
}

// Hashes the live part of `listed` that lies outside `excluded`.
std::uint64_t compute_index_digest(const std::vector<Change>& listed, const std::vector<AddressRange>& excluded) {
  std::vector<Change> included;
  for (Change& part : select_live_parts(listed, excluded)) append_change(included, std::move(part));
  return compute_checksum(included);
}

ChangeRange select_extents(ChangeRange range, Sequence after) {
  range.after = after;
  range.start = std::max(range.start, {.space = Address::Space::extents});
  return range;
}

// A comparison is repeated as a thorough one if its fast attempt meets damage or a difference. That reads all data of
// both copies at once, and finds the lost extents.
enum class Attempt : std::uint8_t { fast, thorough };

Task<Result<StreamedChanges>> read_extent_data(Store& store, VolumeId volume, ChangeRange range, Attempt attempt,
                                               ExtentFilter filter = {}) {
  if (attempt == Attempt::fast) {
    const auto start_read = [&] {
      return store.read_streamed_changes(volume, range, 2 * kDataChunkBytes, IoClass::drain, filter);
    };
    Task<Result<StreamedChanges>> read = co_await run_cached_read(store, start_read);
    co_return co_await read;
  }
  FHV_TRY_VALUE(co_return, batch, co_await read_intact_changes(store, volume, range, 2 * kDataChunkBytes));
  co_return stream_changes(std::move(batch));
}

// `ranges` is sorted by its start addresses.
bool covers_range(const std::vector<AddressRange>& ranges, AddressRange uncovered) {
  for (const AddressRange& range : ranges) {
    if (range.start <= uncovered.start) uncovered.start = std::max(uncovered.start, range.end);
  }
  return uncovered.start >= uncovered.end;
}

enum class Verdict : std::uint8_t {
  equal,
  different_index,
  different_data,
  unreadable_local_data,
  altered_data,  // Both copies have the same bytes, but not those that the source's checksums describe.
};

struct Comparison {
  Address next;
  Verdict verdict = Verdict::different_index;
  bool is_equal() const { return verdict == Verdict::equal; }
};

// Only a failure of the local copy is `corrupt` or `wrong_state`.
Task<Result<Comparison>> attempt_comparison(RepairSource& source, AddressRange addresses, Sequence data_after,
                                            Attempt attempt) {
  const VolumeId volume = source.target.volume;
  CompareIndexRequest request{source.target, {.start = addresses.start, .end = addresses.end}};
  std::vector<AddressRange> tail_ranges;
  const auto list_local_changes = [&]() -> Result<ChangeBatch> {
    const CopyState& copy = source.store->get_copy(volume);
    if (std::ranges::any_of(copy.gaps, [&](const Gap& gap) { return gap.cursor < addresses.end; }))
      return make_error(ErrorCode::wrong_state, "the copy has {} gaps", copy.gaps.size());
    request.range.through = copy.applied;
    tail_ranges = describe_tail(copy, addresses, copy.applied).changed;
    request.range.end = addresses.end;
    if (addresses.start.space == Address::Space::extents) {
      const auto chunks =
          source.store->split_changes(volume, select_extents(request.range, data_after), kDataChunkBytes, 1);
      if (chunks) request.range.end = chunks->front().end;
    }
    return list_intact_changes(*source.store, volume, request.range, kChunkBytes);
  };
  FHV_TRY_VALUE(co_return, local, co_await run_cached_read(*source.store, list_local_changes));
  request.range.end = local.next;
  StreamedChanges local_data;
  const auto needs_read = [&](const Change& change) {
    return change.operation.type == Operation::Type::write_extent && change.sequence > data_after;
  };
  if (std::ranges::any_of(local.changes, needs_read)) {
    // It ends before the request is sent, so the source lists as changed whatever is overwritten meanwhile.
    const ChangeRange extents = select_extents(request.range, data_after);
    Result<StreamedChanges> read = co_await read_extent_data(*source.store, volume, extents, attempt);
    if (!read && attempt == Attempt::fast) co_return Comparison{local.next, Verdict::unreadable_local_data};
    if (!read) co_return std::unexpected(std::move(read.error()));
    local_data = std::move(*read);
    request.range.end = local_data.batch.next;
    request.data_after = data_after;
    request.accepts_stored_checksums = attempt == Attempt::fast;
  }
  const CallOptions options = request.data_after ? kCompareDataOptions : kCompareOptions;
  const Instant start_time = get_time();
  Result<CompareIndexReply> remote = co_await source.transport->call(source.node_name, request, options);
  if (request.data_after) source.comparison_time = remote ? get_time() - start_time : options.timeout;
  if (!remote) {
    co_return make_error(ErrorCode::unreachable, "node {} did not compare its copy: {}", source.node_name,
                         remote.error().message);
  }
  if (has_deleted_snapshot(local.snapshots, *remote, request.range.through))
    co_return make_error(ErrorCode::unreachable, "node {} has deleted a snapshot since sequence {}", source.node_name,
                         request.range.through);
  remote->changed.push_back({remote->next, {.space = Address::Space::end}});
  if (compute_index_digest(local.changes, remote->changed) == remote->digest) {
    std::optional<bool> is_equal = true;
    if (remote->data_digest) is_equal = co_await match_data_digest(*source.store, local_data, *remote);
    if (is_equal.value_or(false)) co_return Comparison{remote->next, Verdict::equal};
    const bool is_readable = is_equal && std::ranges::none_of(local_data.batch.changes, is_lost_extent);
    co_return Comparison{remote->next, is_readable ? Verdict::different_data : Verdict::unreadable_local_data};
  }
  // The local tail can replace omitted data too, and a new owner can still lack that tail.
  for (AddressRange& range : tail_ranges) {
    range.start = std::max(range.start, addresses.start);
    if (covers_range(remote->changed, range)) continue;
    co_return make_error(ErrorCode::unreachable, "node {} lacks mutations after sequence {}", source.node_name,
                         request.range.through);
  }
  co_return Comparison{remote->next, Verdict::different_index};
}

Task<Result<Comparison>> compare_with_source(RepairSource& source, AddressRange addresses, Sequence data_after) {
  FHV_TRY_VALUE(co_return, fast, co_await attempt_comparison(source, addresses, data_after, Attempt::fast));
  if (fast.is_equal() || fast.verdict == Verdict::different_index) co_return fast;
  FHV_TRY_VALUE(co_return, thorough,
                co_await attempt_comparison(source, std::move(addresses), data_after, Attempt::thorough));
  if (thorough.is_equal() && fast.verdict == Verdict::different_data) thorough.verdict = Verdict::altered_data;
  co_return thorough;
}

// Compares several chunks at once if `source` answers quickly, so that the comparison keeps up with a fast transfer.
// Yields the equal prefix, or else the result of the first chunk.
Task<Result<Comparison>> compare_chunks(RepairSource& source, AddressRange range, Sequence data_after) {
  if (std::optional<Address> equal_end = co_await match_key_prefix(source, range))
    co_return Comparison{std::move(*equal_end), Verdict::equal};
  if (range.start.space != Address::Space::extents || source.comparison_time == Duration() ||
      source.comparison_time > kMaxConcurrentComparisonTime) {
    co_return co_await compare_with_source(source, std::move(range), data_after);
  }
  const ChangeRange extents{.after = data_after, .start = range.start, .end = range.end};
  const auto split = [&] {
    return source.store->split_changes(source.target.volume, extents, kDataChunkBytes, kMaxConcurrentChunkCount);
  };
  const Result<std::vector<ChangeChunk>> planned = co_await run_cached_read(*source.store, split);
  const std::vector<ChangeChunk> chunks = planned.value_or(std::vector<ChangeChunk>{{range.end}});
  std::vector<Task<Result<Comparison>>> tasks;
  tasks.reserve(chunks.size());
  for (const ChangeChunk& chunk : chunks)
    tasks.push_back(compare_with_source(source, {std::exchange(range.start, chunk.end), chunk.end}, data_after));
  std::vector<Result<Comparison>> results = co_await await_all(std::move(tasks));
  const auto is_equal = [&](std::size_t index) {
    return index < results.size() && results[index] && results[index]->is_equal();
  };
  std::size_t last = 0;
  while (is_equal(last) && results[last]->next == chunks[last].end && is_equal(last + 1)) ++last;
  co_return std::move(results[last]);
}

void count_difference() {
  ++get_metric(MetricType::counter, "fhv_transfer_differences_total",
               "Ranges in which a new copy differed from its source.");
}

void report_difference(const RepairSource& source, const Address& start) {
  log_message(LogLevel::error, "volume {:016x}: the copy differs from that on {} after {}; fetching the range again",
              source.target.volume.value, source.node_name, describe_address(start));
  count_difference();
}

std::unexpected<Error> make_difference_error(const RepairSource& source, const Address& start) {
  return make_error(ErrorCode::corrupt, "the copy differs from that on {} after {}", source.node_name,
                    describe_address(start));
}

// Yields the end of a prefix of the repaired `range` that equals some source. A source cannot state the right checksum
// of an altered part, so if each has one, no source equals the whole range.
Task<Result<Address>> confirm_repair(std::vector<RepairSource>& sources, AddressRange range, DataComparison data) {
  for (std::size_t chunk_bytes = kDataChunkBytes / 2;; chunk_bytes /= 2) {
    Error error = make_difference_error(sources.front(), range.start).error();
    bool differs_only_in_data = sources.size() > 1;
    for (RepairSource& source : sources) {
      Result<Comparison> comparison = co_await compare_with_source(source, range, data.after);
      if (comparison && (comparison->is_equal() || comparison->verdict == Verdict::altered_data))
        co_return std::move(comparison->next);
      // The other current copy can have salvaged further sectors since the repair.
      if (comparison && comparison->verdict == Verdict::unreadable_local_data && !data.may_repair)
        co_return make_error(ErrorCode::busy, "the repair after {} is incomplete", describe_address(range.start));
      differs_only_in_data &= comparison && comparison->verdict == Verdict::different_data;
      if (!comparison && &source == &sources.front()) error = std::move(comparison.error());
    }
    if (!differs_only_in_data || chunk_bytes < kSectorSize) co_return std::unexpected(std::move(error));
    const RepairSource& first = sources.front();
    const ChangeRange selection{.start = range.start, .end = range.end};
    FHV_TRY_VALUE(co_return, chunks, first.store->split_changes(first.target.volume, selection, chunk_bytes, 1));
    range.end = std::move(chunks.front().end);
  }
}

Task<Result<Address>> repair_difference(std::vector<RepairSource>& sources, AddressRange range, DataComparison data) {
  bool is_repaired = false;
  // If the sources differ, the data of the first one remains, since a move deletes that copy. The later passes make an
  // exception for each extent whose checksum shows that its bytes were not written, or that they were.
  for (const RepairSource& source : sources | std::views::reverse)
    is_repaired |= (co_await repair_range(source, range)).has_value();
  if (!is_repaired) co_return make_error(ErrorCode::unreachable, "no node supplied {}", describe_address(range.start));
  for (const RepairedData selection : kEvidencePasses) {
    for (const RepairSource& source : sources | std::views::reverse)
      std::ignore = co_await repair_range(source, range, selection);
  }
  co_return co_await confirm_repair(sources, std::move(range), data);
}

// The first source has passed on bytes that changed after their write, unless its checksums are wrong. If no source has
// bytes that match them, nothing shows that any copy is better, and the first source's remain.
Task<Result<Address>> replace_altered_data(std::vector<RepairSource>& sources, AddressRange range,
                                           DataComparison data) {
  log_message(LogLevel::error, "volume {:016x}: the data on {} after {} differs from the checksums of its writes",
              sources.front().target.volume.value, sources.front().node_name, describe_address(range.start));
  count_difference();
  if (sources.size() == 1 || !data.may_repair) co_return std::move(range.end);
  co_return co_await repair_difference(sources, std::move(range), data);
}

}  // namespace

Result<CompareIndexReply> serve_index_comparison(Store& store, const CompareIndexRequest& request) {
  const Sequence through = request.range.through;
  const CopyState& copy = store.get_copy(request.target.volume);
  FHV_TRY(return, check_comparable(copy, through));
  const ChangeRange range{.start = request.range.start, .end = request.range.end};
  FHV_TRY_VALUE(return, batch, list_intact_changes(store, request.target.volume, range, kChunkBytes));
  CompareIndexReply reply = describe_tail(copy, {range.start, batch.next}, through);
  for (const Change& change : batch.changes) {
    if (change.sequence > through) reply.changed.push_back(get_address_range(change.operation));
  }
  std::ranges::sort(reply.changed, {}, &AddressRange::start);
  reply.digest = compute_index_digest(batch.changes, reply.changed);
  return reply;
}

Task<Result<CompareIndexReply>> serve_comparison(Store& store, CompareIndexRequest request,
                                                 std::function<Status()> prepare) {
  const auto serve_index = [&]() -> Result<CompareIndexReply> {
    FHV_TRY(return, prepare());
    return serve_index_comparison(store, request);
  };
  // A receiver that has listed extents with the keys expects one reply for both.
  if (request.range.end <= Address{Address::Space::extents}) {
    FHV_TRY(co_return, prepare());
    if (std::optional<CompareIndexReply> reply = co_await serve_key_comparison(store, request))
      co_return std::move(*reply);
  }
  for (Attempt attempt = Attempt::fast;; attempt = Attempt::thorough) {
    FHV_TRY_VALUE(co_return, reply, co_await run_cached_read(store, serve_index));
    request.range.end = reply.next;
    const ChangeRange extents = select_extents(request.range, request.data_after.value_or(0));
    if (!request.data_after || extents.start >= extents.end) co_return reply;
    const std::uint64_t modification_count = store.get_modification_count();
    const bool is_filtered = request.accepts_stored_checksums && attempt == Attempt::fast;
    const ExtentFilter filter = is_filtered ? lacks_checksum : ExtentFilter();
    const Result<StreamedChanges> data =
        co_await read_extent_data(store, request.target.volume, extents, attempt, filter);
    if (!data && attempt == Attempt::fast) continue;
    if (!data) co_return std::unexpected(data.error());
    if (data->batch.next != reply.next || store.get_modification_count() != modification_count) {
      // The second listing includes what has changed during the read.
      request.range.end = data->batch.next;
      FHV_TRY_VALUE(co_return, listed, co_await run_cached_read(store, serve_index));
      reply = std::move(listed);
    }
    reply.lost = list_lost_ranges(data->batch.changes);
    if (co_await add_data_digest(store, *data, is_filtered, reply)) co_return reply;
    FHV_CHECK(attempt == Attempt::fast);
  }
}

Task<std::optional<Address>> match_index_prefix(RepairSource& source, AddressRange range, DataComparison data) {
  range.end = std::min(range.end, data.end);
  Result<Comparison> comparison = co_await compare_chunks(source, std::move(range), data.after);
  if (!comparison || !comparison->is_equal()) co_return std::nullopt;
  co_return std::move(comparison->next);
}

Task<Result<Address>> compare_index_chunk(std::vector<RepairSource>& sources, Address start, DataComparison data) {
  FHV_CHECK(!sources.empty());
  if (sources.front().comparison_time > std::max(kSlowComparisonTime, 2 * sources.back().comparison_time))
    std::swap(sources.front(), sources.back());
  const AddressRange range{std::move(start), data.end};
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    Result<Comparison> comparison = co_await compare_chunks(sources.front(), range, data.after);
    if (comparison && comparison->is_equal()) co_return std::move(comparison->next);
    if (comparison) {
      const AddressRange different{range.start, comparison->next};
      if (comparison->verdict == Verdict::altered_data)
        co_return co_await replace_altered_data(sources, different, data);
      if (comparison->verdict == Verdict::different_data && !data.may_repair)
        co_return make_difference_error(sources.front(), range.start);
      if (comparison->verdict != Verdict::unreadable_local_data) report_difference(sources.front(), range.start);
      co_return co_await repair_difference(sources, different, data);
    }
    if (comparison.error().code != ErrorCode::unreachable || attempt_count == sources.size())
      co_return std::unexpected(std::move(comparison.error()));
    std::ranges::rotate(sources, sources.begin() + 1);
  }
}

}  // namespace fhv
