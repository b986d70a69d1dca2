#include "orchestrator/tenant_requests.h"

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "fleet/entries.h"
#include "fleet/suspension.h"
#include "fleet/tenant_scan.h"
#include "fleet/tenant_scope.h"
#include "gateway/s3/key_management.h"
#include "io/partial_effect.h"
#include "io/task_pool.h"
#include "orchestrator/tenant_account.h"

namespace fhv {
namespace {

constexpr ClientOptions kClientOptions{.retry_timeout = 10s};
constexpr CallOptions kQuotaCall{.channel = Channel::data, .timeout = 2s};
constexpr std::size_t kMaxQuotaCallCount = 1024;

// One attempt at the owner that the scan has found, since a client would locate thousands of key volumes again.
Task<Status> read_quota(Transport& transport, const VolumeView& key_volume, TenantSummary& summary) {
  summary.total_quota = summary.bucket_quota = std::nullopt;
  const Configuration& configuration = key_volume.configuration;
  const IoRequest request{.target = get_owner_target(configuration),
                          .command = encode(bucket::Command{.operation = bucket::GetTenantQuota{}})};
  FHV_TRY_VALUE(co_return, reply, co_await transport.call(configuration.owner.name, request, kQuotaCall));
  FHV_TRY_VALUE(co_return, result, decode<bucket::CommandResult<bucket::TenantQuota>>(reply.result));
  summary.total_quota = result.reply.total_quota;
  summary.bucket_quota = result.reply.total_quota == 0 ? result.reply.bucket_quota : 0;
  co_return Status();
}

void add_volume(TenantSummary& summary, const ShardSet& set) {
  const VolumeProperties& properties = set.get_root().configuration.properties;
  ++summary.volume_counts.at(std::to_underlying(properties.kind));
  if (properties.kind != VolumeKind::bucket) summary.provisioned_bytes += properties.size_bytes;
  for (const VolumeView* shard : set.get_shards()) {
    summary.allocated_bytes += shard->allocated_bytes;
    summary.snapshot_bytes += shard->snapshot_bytes;
    summary.is_complete &= shard->state != VolumeState::unknown && !shard->complete_copies.empty();
  }
}

std::unexpected<Error> make_absence(const std::string& tenant) {
  return make_error(ErrorCode::not_found, "tenant {:?} has no volume, key, quota or usage", tenant);
}

Json format_summary(const std::string& tenant, const TenantSummary& summary) {
  const auto format_nullable = [](const std::optional<std::uint64_t>& value) { return value ? Json(*value) : Json(); };
  Json counts = Json::object();
  for (const VolumeKind kind : {VolumeKind::block, VolumeKind::file, VolumeKind::bucket})
    counts[get_kind_name(kind)] = summary.volume_counts.at(std::to_underlying(kind));
  return {{"tenant", tenant},
          {"suspended", summary.is_suspended},
          {"total_quota", format_nullable(summary.total_quota)},
          {"bucket_quota", format_nullable(summary.bucket_quota)},
          {"volume_counts", std::move(counts)},
          {"provisioned_bytes", summary.provisioned_bytes},
          {"allocated_bytes", summary.allocated_bytes},
          {"snapshot_bytes", summary.snapshot_bytes},
          {"request_count", summary.usage.request_count},
          {"sent_bytes", summary.usage.sent_bytes},
          {"received_bytes", summary.usage.received_bytes},
          {"complete", summary.is_complete}};
}

Task<Result<Json>> describe_quota(Transport& transport, Client& client, std::string tenant) {
  FHV_TRY_VALUE(co_return, bucket_bytes, co_await s3::fetch_tenant_usage(transport, client, tenant));
  FHV_TRY_VALUE(co_return, account, co_await TenantAccount::open_account(transport, tenant));
  FHV_TRY_VALUE(co_return, provisioned_bytes, co_await account->recount_sizes());
  const std::uint64_t total_quota = account->get_quota().total_quota;
  Json document{{"tenant", tenant}, {"quota", account->get_limit()}, {"used_bytes", provisioned_bytes + bucket_bytes}};
  if (total_quota != 0) document["provisioned_bytes"] = provisioned_bytes;
  co_return document;
}

}  // namespace

Task<Result<TenantReport>> report_tenants(Transport& transport, std::string tenant) {
  TaskScope scope;
  const auto pending_entries = start_task(scope, read_fleet_entries(transport, make_usage_query(tenant)));
  FHV_TRY_VALUE(co_return, view, co_await scan_tenant(transport, tenant));
  FHV_TRY_VALUE(co_return, usage, co_await pending_entries);
  TenantReport report;
  std::vector<Task<Status>> quota_reads;
  std::set<std::string> serving_tenants;
  for (const ShardSet& set : list_shard_sets(view)) {
    const VolumeProperties& properties = set.get_root().configuration.properties;
    if (!tenant.empty() && !belongs_to_tenant(properties, tenant)) continue;
    const bool is_key_volume = properties.name.starts_with(kKeyVolumePrefix);
    const std::string name = is_key_volume ? properties.name.substr(kKeyVolumePrefix.size()) : properties.tenant;
    if (name.empty()) continue;
    TenantSummary& summary = report.tenants[name];
    for (const VolumeView* shard : set.get_shards()) {
      if (!shard->configuration.properties.is_suspended) serving_tenants.insert(name);
    }
    summary.is_suspended = !serving_tenants.contains(name);
    if (is_key_volume) {
      quota_reads.push_back(read_quota(transport, set.get_root(), summary));
    } else {
      add_volume(summary, set);
    }
  }
  std::ignore = co_await await_first_failure(std::move(quota_reads), kMaxQuotaCallCount);
  for (const auto& [key, entry] : usage.entries) {
    FHV_TRY_VALUE(co_return, counters, decode<UsageCounters>(entry.value));
    report.tenants[get_usage_tenant(key)].usage += counters;
  }
  const bool can_hide_volume = view.nodes.can_hide_all_members();
  if (!tenant.empty() && report.tenants.empty() && !can_hide_volume) co_return make_absence(tenant);
  if (!tenant.empty()) report.tenants.try_emplace(tenant);
  for (auto& [name, summary] : report.tenants) summary.is_complete &= !can_hide_volume && usage.is_complete;
  std::set<std::string> unreachable_names(usage.unreachable_names.begin(), usage.unreachable_names.end());
  for (std::string& name : view.nodes.list_unreachable()) unreachable_names.insert(std::move(name));
  report.unreachable_names.assign(unreachable_names.begin(), unreachable_names.end());
  co_return report;
}

Json format_tenants(const TenantReport& report) {
  Json tenants = Json::array();
  for (const auto& [tenant, summary] : report.tenants) tenants.push_back(format_summary(tenant, summary));
  return {{"tenants", std::move(tenants)}, {"unreachable", report.unreachable_names}};
}

Json format_tenant(const TenantReport& report) {
  Json document = format_summary(report.tenants.begin()->first, report.tenants.begin()->second);
  document["unreachable"] = report.unreachable_names;
  return document;
}

Task<Status> suspend_tenant(Transport& transport, std::string tenant, bool is_suspended, std::string initiator) {
  // Earlier releases accepted names that no key volume can have. Such a tenant gets no further volume or key anyway.
  const Status name_check = validate_tenant_name(tenant);
  if (tenant.empty()) co_return name_check;
  FHV_TRY_VALUE(co_return, view, co_await scan_tenant(transport, tenant));
  const bool has_volume = std::ranges::any_of(list_live_volumes(view), [&](const VolumeView* volume) {
    return belongs_to_tenant(volume->configuration.properties, tenant);
  });
  if (!has_volume && !view.nodes.can_hide_all_members()) co_return name_check ? make_absence(tenant) : name_check;
  Status key_volume_status;
  if (is_suspended) {
    const bool has_key_volume = std::ranges::any_of(list_live_volumes(view), [&](const VolumeView* volume) {
      const Configuration& configuration = volume->configuration;
      return configuration.properties.name == get_key_volume_name(tenant) && configuration.generation != 0;
    });
    if (name_check && !has_key_volume) {
      const auto account = co_await TenantAccount::create_account(transport, tenant, initiator);
      if (!account) key_volume_status = std::unexpected(account.error());
    }
  }
  // The other volumes change also without the key volume.
  FHV_TRY(co_return, co_await set_suspension(transport, std::move(tenant), is_suspended, std::move(initiator)));
  if (key_volume_status) co_return Status();
  co_return make_partial_failure(key_volume_status.error(), "the key volume is not suspended, so repeat the command");
}

Task<Status> check_tenant_exists(Transport& transport, std::string tenant) {
  FHV_TRY(co_return, co_await report_tenants(transport, std::move(tenant)));
  co_return Status();
}

Task<Result<Json>> change_tenant_quota(Transport& transport, std::string tenant, QuotaChange change,
                                       std::string initiator) {
  FHV_TRY(co_return, validate_tenant_name(tenant));
  if (change.bucket_quota && change.total_quota)
    co_return make_error(ErrorCode::invalid_argument,
                         "a tenant has one quota, so give either its size or its total size");
  const std::unique_ptr<Client> client = create_client(transport, kClientOptions);
  FHV_TRY_VALUE(co_return, current, co_await TenantAccount::open_account(transport, tenant));
  if (!current->has_key_volume() && !change.total_quota)
    FHV_TRY(co_return, co_await check_tenant_exists(transport, tenant));
  if (change.bucket_quota) {
    FHV_TRY(co_return, co_await TenantAccount::create_account(transport, tenant, initiator));
    FHV_TRY(co_return, co_await s3::set_tenant_quota(transport, *client, tenant, *change.bucket_quota));
  }
  if (change.total_quota) {
    FHV_TRY_VALUE(co_return, account, co_await TenantAccount::create_account(transport, tenant, std::move(initiator)));
    FHV_TRY(co_return, co_await account->set_total_quota(*change.total_quota));
  }
  Result<Json> document = co_await describe_quota(transport, *client, tenant);
  if (document || (!change.bucket_quota && !change.total_quota)) co_return document;
  co_return make_partial_failure(document.error(), "the quota is set, but the query for the used bytes failed");
}

}  // namespace fhv
