#include <nlohmann/json.hpp>

#include "base/size_format.h"
#include "base/try.h"
#include "cli/fleet_output.h"
#include "orchestrator/tenant_requests.h"

namespace fhv {
namespace {

std::string describe_quota(const TenantSummary& summary) {
  if (!summary.total_quota || !summary.bucket_quota) return "unknown";
  if (*summary.total_quota != 0) return format_size(*summary.total_quota);
  return *summary.bucket_quota != 0 ? format_size(*summary.bucket_quota) + " (buckets)" : "none";
}

Task<Status> run_report(const Arguments& arguments, Transport& transport) {
  const std::string tenant = arguments.values.contains("TENANT") ? arguments.get_text("TENANT") : "";
  FHV_TRY_VALUE(co_return, report, co_await report_tenants(transport, tenant));
  if (arguments.is_json) {
    print_json(tenant.empty() ? format_tenants(report) : format_tenant(report));
    co_return Status();
  }
  std::vector<TableRow> rows;
  for (const auto& [name, summary] : report.tenants) {
    const auto [disk_count, tree_count, bucket_count] = summary.volume_counts;
    rows.push_back({name, summary.is_suspended ? "suspended" : "active", describe_quota(summary),
                    std::to_string(disk_count), std::to_string(tree_count), std::to_string(bucket_count),
                    format_size(summary.provisioned_bytes),
                    format_size(summary.allocated_bytes) + (summary.is_complete ? "" : " (incomplete)"),
                    format_size(summary.snapshot_bytes), std::to_string(summary.usage.request_count),
                    format_size(summary.usage.sent_bytes), format_size(summary.usage.received_bytes)});
  }
  print_table({"TENANT", "STATE", "QUOTA", "DISKS", "TREES", "BUCKETS", "PROVISIONED", "ALLOCATED", "IN SNAPSHOTS",
               "REQUESTS", "SENT", "RECEIVED"},
              rows);
  if (!report.unreachable_names.empty()) print_line("Unreachable: " + join_names(report.unreachable_names));
  co_return Status();
}

template <bool kIsSuspended>
Task<Status> run_suspension(const Arguments& arguments, Transport& transport) {
  const std::string tenant = arguments.get_text("TENANT");
  FHV_TRY(co_return, co_await suspend_tenant(transport, tenant, kIsSuspended, get_initiator()));
  print_result(arguments.is_json, {{"tenant", tenant}, {"suspended", kIsSuspended}},
               fmt::format("{} tenant {}", kIsSuspended ? "Suspended" : "Resumed", tenant));
  co_return Status();
}

Task<Status> run_quota(const Arguments& arguments, Transport& transport) {
  const std::string tenant = arguments.get_text("TENANT");
  const QuotaChange change{arguments.find_number("--size"), arguments.find_number("--total-size")};
  FHV_TRY_VALUE(co_return, document, co_await change_tenant_quota(transport, tenant, change, get_initiator()));
  const std::uint64_t quota = document.at("quota");
  print_result(arguments.is_json, document,
               fmt::format("Tenant {} uses {} in {}; its quota is {}", tenant, format_size(document.at("used_bytes")),
                           document.contains("provisioned_bytes") ? "total" : "buckets",
                           quota == 0 ? "unlimited" : format_size(quota)));
  co_return Status();
}

const Parameter kTenantParameter{.name = "TENANT", .help = "The tenant", .is_required = true};

const CommandRegistration kList({
    .name = "tenant list",
    .summary = "List the tenants with their quotas, space and usage",
    .run = run_with_transport<run_report>,
});

const CommandRegistration kShow({
    .name = "tenant show",
    .summary = "Show one tenant's quota, space and usage",
    .parameters = {kTenantParameter},
    .run = run_with_transport<run_report>,
});

const CommandRegistration kUsage({
    .name = "tenant usage",
    .summary = "Show the stored bytes, requests and traffic of a tenant, or of all",
    .parameters = {{.name = "TENANT", .help = "The tenant"}},
    .run = run_with_transport<run_report>,
});

const CommandRegistration kSuspend({
    .name = "tenant suspend",
    .summary = "Refuse all I/O and creations of a tenant, and keep its data",
    .parameters = {kTenantParameter},
    .run = run_with_transport<run_suspension<true>>,
});

const CommandRegistration kResume({
    .name = "tenant resume",
    .summary = "End the suspension of a tenant",
    .parameters = {kTenantParameter},
    .run = run_with_transport<run_suspension<false>>,
});

const CommandRegistration kQuota({
    .name = "tenant quota",
    .summary = "Show or replace the quota of a tenant",
    .parameters = {kTenantParameter,
                   {.name = "--total-size",
                    .help = "A quota over its disks, file trees and buckets; 0 is unlimited",
                    .type = ValueType::size},
                   {.name = "--size",
                    .help = "A quota over its buckets alone; 0 is unlimited",
                    .type = ValueType::size}},
    .run = run_with_transport<run_quota>,
});

}  // namespace
}  // namespace fhv
