#include <nlohmann/json.hpp>

#include "base/size_format.h"
#include "base/try.h"
#include "cli/command.h"
#include "cli/output.h"
#include "gateway/s3/key_management.h"

namespace fhv {
namespace {

Task<Status> run_quota(const Arguments& arguments, Transport& transport) {
  const std::string tenant = arguments.get_text("TENANT");
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = 10s});
  if (arguments.has_value("--size")) {
    FHV_TRY(co_return, co_await s3::set_tenant_quota(transport, *client, tenant, arguments.get_number("--size")));
  }
  FHV_TRY_VALUE(co_return, usage, co_await s3::fetch_tenant_usage(transport, *client, tenant));
  print_result(arguments.is_json, {{"tenant", tenant}, {"quota", usage.quota}, {"used_bytes", usage.used_bytes}},
               fmt::format("Tenant {} uses {}; its quota is {}", tenant, format_size(usage.used_bytes),
                           usage.quota == 0 ? "unlimited" : format_size(usage.quota)));
  co_return Status();
}

const CommandRegistration kTenantQuota({
    .name = "tenant quota",
    .summary = "Show or set the quota of all buckets of a tenant",
    .parameters = {{.name = "TENANT", .help = "The tenant", .is_required = true},
                   {.name = "--size", .help = "The new quota; 0 is unlimited", .type = ValueType::size}},
    .run = run_with_transport<run_quota>,
});

}  // namespace
}  // namespace fhv
