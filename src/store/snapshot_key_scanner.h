#pragma once

#include "store/index_schema.h"
#include "store/snapshots.h"

namespace fhv::store {

// Implements Store::scan_keys for a snapshot during cached reads. A long scan fails with `busy` and continues in the
// background, with one step of one scan per pass of the event loop. Its result stays valid, since a snapshot is
// constant.
class SnapshotKeyScanner {
 public:
  explicit SnapshotKeyScanner(Store& store) : store_(store) {}

  Result<std::vector<KeyValue>> scan_keys(CopyId copy, ContentView view, std::string_view start, std::string_view end,
                                          std::size_t max_count);
  // Returns the end of the scan for which scan_keys has failed since the previous call, if any.
  std::optional<Future<Done>> take_awaited_scan() { return std::exchange(awaited_scan_, std::nullopt); }

 private:
  using Arguments = std::tuple<CopyId, Sequence, std::string, std::string, std::size_t>;
  struct Job {
    SnapshotKeyScan scan;
    Status status;
    Future<Done> finished;
  };
  using Jobs = std::map<Arguments, Job>;

  Task<> run_job(Jobs::iterator entry);

  Store& store_;
  Jobs jobs_;
  std::optional<Future<Done>> awaited_scan_;
  Future<Done> last_step_ = Future<Done>::make_ready({});
  TaskScope scope_;
};

}  // namespace fhv::store
