#include "store/index_loader.h"

#include "base/metrics.h"
#include "base/try.h"
#include "store/file.h"

namespace fhv::store {
namespace {

// After this many loads, the operation that follows a probe waits for the disk itself.
constexpr int kMaxLoadCount = 16;
// The misses of one probe are divided among this many workers.
constexpr std::size_t kMaxJobCount = 8;
// More than a page of a listing or a directory.
constexpr std::size_t kReadAheadKeyCount = 1100;

}  // namespace

IndexLoader::IndexLoader(const Database& database, ContentIndex& index, Catalog& catalog, Worker& worker)
    : database_(database), index_(index), catalog_(catalog), worker_(worker) {
  index_.set_read_mode(ReadMode::counted);
}

std::vector<Table::Miss> IndexLoader::run_probe(const auto& probe) {
  index_.set_read_mode(ReadMode::cached);
  probe();
  index_.set_read_mode(ReadMode::counted);
  std::ignore = index_.take_status();
  return index_.take_misses();
}

Task<Done> IndexLoader::load_misses(std::vector<Table::Miss> misses) {
  static Metric& load_count = get_metric(MetricType::counter, "fhv_store_index_loads_total",
                                         "Index lookups that a worker repeated because they needed the disk.");
  std::vector<Task<Done>> jobs;
  for (const Table::Miss& miss : misses) {
    if (miss.is_at_deletions) jobs.push_back(cross_deletions(miss));
  }
  std::erase_if(misses, std::mem_fn(&Table::Miss::is_at_deletions));
  load_count += misses.size();
  const std::size_t job_size = std::max<std::size_t>(round_up(misses.size(), kMaxJobCount) / kMaxJobCount, 1);
  split_range({0, misses.size()}, job_size, [&](StreamRange part) {
    const auto first = std::make_move_iterator(misses.begin() + part.position);
    jobs.push_back(worker_.run([&database = database_, own = std::vector(first, first + part.length)] {
      for (const Table::Miss& miss : own) Table::load_miss(database, miss);
      return Done{};
    }));
  });
  co_await await_all(std::move(jobs));
  co_return Done{};
}

Task<Done> IndexLoader::cross_deletions(Table::Miss miss) {
  std::size_t key_count = 0;
  const auto advance_cursor = [&] {
    Table::Cursor cursor(index_.get_key_table(), miss.start, *miss.end);
    while (cursor.is_valid() && ++key_count < kReadAheadKeyCount) cursor.advance();
  };
  for (int load_count = 0; load_count < kMaxLoadCount;) {
    co_await sleep_for(0s);
    const std::size_t earlier_key_count = key_count;
    std::vector<Table::Miss> misses = run_probe(advance_cursor);
    if (misses.empty()) break;
    if (misses.front().is_at_deletions) {
      miss = std::move(misses.front());
      load_count = 0;
    } else {
      key_count = earlier_key_count;
      ++load_count;
      co_await load_misses(std::move(misses));
    }
  }
  co_return Done{};
}

Task<> IndexLoader::load_entries(std::function<void()> probe) {
  for (int count = 0; count < kMaxLoadCount; ++count) {
    std::vector<Table::Miss> misses = run_probe(probe);
    if (misses.empty()) break;
    co_await load_misses(std::move(misses));
  }
}

Task<> IndexLoader::load_merged_entries(VolumeId volume, std::span<const Change> changes) {
  return load_entries([this, volume, changes] {
    const Copy& copy = catalog_.get_copy(volume);
    index_.prefetch_changes(copy.content, copy.layers, changes);
  });
}

Future<Done> IndexLoader::prefetch_tail(VolumeId volume) {
  const auto found = catalog_.get_copies().find(volume);
  if (found == catalog_.get_copies().end()) return ready_;
  Copy& copy = found->second;
  const Sequence through = copy.state.get_last_sequence(), after = std::exchange(copy.prefetched_sequence, through);
  if (auto misses = run_probe([&] { probe_tail(volume, after, through); }); !misses.empty()) {
    copy.tail_load =
        start_task(scope_, load_tail(volume, after, through, std::move(misses), copy.tail_load.value_or(ready_)));
  }
  return copy.tail_load.value_or(ready_);
}

void IndexLoader::probe_tail(VolumeId volume, Sequence after, Sequence through) {
  const Copy& copy = catalog_.get_copy(volume);
  const CopyState& state = copy.state;
  for (Sequence sequence = std::max(after, state.applied); sequence < std::min(through, state.get_last_sequence());
       ++sequence) {
    for (const Operation& operation : state.tail[sequence - state.applied].operations)
      index_.prefetch_operation(copy.content, copy.layers, operation, sequence + 1);
  }
}

Task<Done> IndexLoader::load_tail(VolumeId volume, Sequence after, Sequence through, std::vector<Table::Miss> misses,
                                  Future<Done> previous) {
  co_await load_misses(std::move(misses));
  co_await load_entries([=, this] { probe_tail(volume, after, through); });
  co_return co_await previous;
}

std::optional<Future<Done>> IndexLoader::end_cached_reads() {
  is_restricted_ = false;
  std::vector<Table::Miss> misses = index_.take_misses();
  if (misses.empty()) return std::nullopt;
  return start_task(scope_, load_misses(std::move(misses)));
}

Result<ChangeRange> IndexLoader::complete_punches(VolumeId volume, const ChangeRange& range) {
  const Copy& copy = catalog_.get_copy(volume);
  if (!copy.state.is_punching) return range;
  const Status status = run_read([&] {
    copy.punches.prefetch_prefix(index_.get_extent_index(), copy.content.id, copy.layers, range);
    return index_.take_status();
  });
  FHV_TRY(return, status);
  return require_success(catalog_.complete_punches(volume, range));
}

}  // namespace fhv::store
