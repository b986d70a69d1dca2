#include "fleet/tenant_scan.h"

#include <fmt/ranges.h>

#include "base/try.h"
#include "fleet/scan.h"

namespace fhv {

Task<Result<FleetView>> scan_tenant(Transport& transport, std::string tenant) {
  FleetView view = co_await scan_fleet(transport, {.tenant = tenant});
  FHV_TRY(co_return, view.nodes.require_any_answer());
  // The index does not know the tenant of a disk or a tree, so it is compared with all records.
  if (!tenant.empty() && view.nodes.can_hide_all_members()) view = co_await scan_fleet(transport);
  co_return view;
}

Task<Result<FleetView>> scan_whole_tenant(Transport& transport, std::string tenant) {
  FHV_TRY_VALUE(co_return, view, co_await scan_tenant(transport, tenant));
  if (!view.nodes.can_hide_all_members()) co_return std::move(view);
  co_return make_error(ErrorCode::unreachable, "volumes of tenant '{}' may exist on the unreachable nodes {}", tenant,
                       fmt::join(view.nodes.list_unreachable(), ", "));
}

}  // namespace fhv
