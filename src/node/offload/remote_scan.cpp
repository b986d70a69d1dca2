#include "node/offload/remote_scan.h"

#include "base/try.h"
#include "store/cached_reads.h"
#include "store/remote_extent.h"

namespace fhv {

Task<Result<Duration>> scan_remote_extents(Store& store, VolumeId volume,
                                           std::function<void(const RemoteExtent&)> visit) {
  Duration duration{};
  for (ChangeRange range{.start = {Address::Space::extents}}; range.start < range.end; co_await sleep_for(0s)) {
    Instant start_time;
    const auto list_page = [&] {
      start_time = get_time();
      return store.list_changes(volume, range, kMaxValueSize);
    };
    FHV_TRY_VALUE(co_return, batch, co_await run_cached_read(store, list_page));
    for (const auto& [stamp, operation] : batch.changes) {
      if (is_remote_extent(operation)) visit(get_remote_extent(operation));
    }
    range.start = std::move(batch.next);
    duration += get_time() - start_time;
  }
  co_return duration;
}

}  // namespace fhv
