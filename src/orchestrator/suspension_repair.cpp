#include "orchestrator/suspension_repair.h"

#include "base/log.h"
#include "fleet/suspension.h"

namespace fhv {
namespace {

constexpr Duration kPollInterval = 1s;
// A command that is still running usually ends within this time.
constexpr Duration kRepairDelay = 3s;

}  // namespace

Task<> run_suspension_repairs(Transport& transport, const Reconciler& reconciler) {
  for (std::optional<Instant> scan_time;; co_await sleep_for(kPollInterval)) {
    if (std::exchange(scan_time, reconciler.get_scan_time()) == reconciler.get_scan_time()) continue;
    const std::set<std::string> tenants = list_partial_suspensions(reconciler.get_view());
    if (!tenants.empty()) co_await sleep_for(kRepairDelay);
    for (const std::string& tenant : tenants) {
      const Status status = co_await complete_suspension(transport, tenant, "orchestrator");
      if (!status)
        log_message(LogLevel::warning, "the suspension of tenant '{}' is partial: {}", tenant, status.error().message);
    }
  }
}

}  // namespace fhv
