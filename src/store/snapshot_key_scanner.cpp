#include "store/snapshot_key_scanner.h"

#include "base/try.h"
#include "store/cached_reads.h"

namespace fhv::store {
namespace {

constexpr int kMaxInlineStepCount = 4;
// A request that needs a further long scan then still finds the result of its first.
constexpr Duration kResultLifetime = 5s;

}  // namespace

Result<std::vector<KeyValue>> SnapshotKeyScanner::scan_keys(CopyId copy, ContentView view, std::string_view start,
                                                            std::string_view end, std::size_t max_count) {
  FHV_TRY(return, check_snapshot(store_.get_copy(view.volume), view.snapshot));
  Arguments arguments(copy, view.snapshot, start, end, max_count);
  auto entry = jobs_.find(arguments);
  if (entry == jobs_.end()) {
    SnapshotKeyScan scan(view, start, end, max_count);
    for (int count = 0; count < kMaxInlineStepCount && !scan.is_finished(); ++count)
      FHV_TRY(return, scan.run_step(store_));
    if (scan.is_finished()) return std::move(scan.get_rows());
    entry = jobs_.emplace(std::move(arguments), Job{std::move(scan)}).first;
    scope_.spawn(run_job(entry));
  }
  Job& job = entry->second;
  FHV_TRY(return, job.status);
  if (job.scan.is_finished()) return job.scan.get_rows();
  awaited_scan_ = job.finished;
  return make_error(ErrorCode::busy, "a scan of snapshot {} is in progress", view.snapshot);
}

Task<> SnapshotKeyScanner::run_job(Jobs::iterator entry) {
  Job& job = entry->second;
  while (job.status && !job.scan.is_finished()) {
    const Future<Done> step, previous = std::exchange(last_step_, step);
    co_await previous;
    co_await sleep_for(0s);
    job.status = co_await run_cached_read(store_, [&] { return job.scan.run_step(store_); });
    step.set_value({});
  }
  job.finished.set_value({});
  // Only the waiting requests get a failure, since a repair can end it.
  co_await sleep_for(job.status ? kResultLifetime : Duration());
  jobs_.erase(entry);
}

}  // namespace fhv::store
