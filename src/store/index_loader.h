#pragma once

#include "store/catalog.h"
#include "store/worker.h"

namespace fhv::store {

// Keeps index reads from blocking the event loop. A read is first tried in ReadMode::cached; workers then repeat its
// misses, which brings the blocks into memory, and it is tried again. The loads return no data, so none is outdated.
class IndexLoader {
 public:
  IndexLoader(const Database& database, ContentIndex& index, Catalog& catalog, Worker& worker);

  // Yields once `probe` has run without a miss, without suspending if its first call has none. `probe` may only read
  // the index. Its errors are left for the operation that follows to meet again.
  Task<> load_entries(std::function<void()> probe);
  // The same for what merging `changes` into `volume` replaces. `changes` must outlive the task.
  Task<> load_merged_entries(VolumeId volume, std::span<const Change> changes);

  // These implement the methods of Store with the same names.
  Future<Done> prefetch_tail(VolumeId volume);
  void begin_cached_reads() { is_restricted_ = true; }
  std::optional<Future<Done>> end_cached_reads();
  bool is_restricted() const { return is_restricted_; }
  // Returns the result of `read`, which may only read the index, in the mode that Store's caller has chosen.
  template <typename Read>
  auto run_read(Read&& read) {
    index_.set_read_mode(is_restricted_ ? ReadMode::cached : ReadMode::counted);
    auto result = read();
    index_.set_read_mode(ReadMode::counted);
    return result;
  }
  // Catalog::complete_punches, in that mode.
  Result<ChangeRange> complete_punches(VolumeId volume, const ChangeRange& range);

 private:
  // Returns the misses of `probe`.
  std::vector<Table::Miss> run_probe(const auto& probe);
  Task<Done> load_misses(std::vector<Table::Miss> misses);
  // Advances a cursor from `miss` in bounded steps, so that the table remembers the gaps that a retry will meet.
  Task<Done> cross_deletions(Table::Miss miss);
  void probe_tail(VolumeId volume, Sequence after, Sequence through);
  Task<Done> load_tail(VolumeId volume, Sequence after, Sequence through, std::vector<Table::Miss> misses,
                       Future<Done> previous);

  const Database& database_;
  ContentIndex& index_;
  Catalog& catalog_;
  Worker& worker_;
  bool is_restricted_ = false;
  const Future<Done> ready_ = Future<Done>::make_ready({});
  TaskScope scope_;
};

}  // namespace fhv::store
