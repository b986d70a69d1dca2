#include "orchestrator/shared_scan.h"

#include "base/try.h"
#include "fleet/scan.h"

namespace fhv {

Task<Result<std::shared_ptr<const FleetView>>> SharedScan::fetch_view() {
  if (!next_view_) next_view_.emplace();
  const auto view = *next_view_;
  if (scope_.is_empty()) scope_.spawn(run_scans());
  co_await view.wait_until(Instant::max());
  FHV_TRY(co_return, view.get_value()->nodes.require_any_answer());
  co_return view.get_value();
}

Task<> SharedScan::run_scans() {
  while (const auto view = std::exchange(next_view_, std::nullopt)) {
    view->set_value(std::make_shared<const FleetView>(
        co_await scan_fleet(transport_, {.confirms_authority = true, .proves_absence = true})));
  }
}

}  // namespace fhv
