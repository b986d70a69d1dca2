#include "orchestrator/volume_requests.h"

#include <nlohmann/json.hpp>

#include "backup/new_bucket.h"
#include "base/json_input.h"
#include "base/log.h"
#include "base/quantity.h"
#include "base/try.h"
#include "client/block_client.h"
#include "client/snapshot_client.h"
#include "fleet/names.h"
#include "fleet/reserved_names.h"
#include "fleet/scan.h"
#include "fleet/snapshots.h"
#include "fleet/tenant_scope.h"
#include "fleet/usage.h"
#include "io/task_pool.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/json.h"
#include "orchestrator/tenant_account.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxConcurrentTenantCount = 64;
constexpr Duration kClientTimeout = 10s;
constexpr std::array kSpecKeys = {"name", "kind", "size", "owner", "mirror", "tenant", "shard_size", "from_snapshot"};

Result<VolumeKind> parse_kind(std::string_view text) {
  for (const VolumeKind kind : {VolumeKind::block, VolumeKind::file, VolumeKind::bucket}) {
    if (get_kind_name(kind) == text) return kind;
  }
  if (text.empty()) return make_error(ErrorCode::invalid_argument, "the kind is required: block, file or bucket");
  return make_error(ErrorCode::invalid_argument, "kind {:?} is not block, file or bucket", text);
}

Result<std::vector<RequestedNodes>> parse_shard_nodes(const Json& list) {
  const auto error = make_error(ErrorCode::invalid_argument,
                                "shard_nodes {} is not an array of objects with the string keys owner and mirror",
                                list.dump().substr(0, 80));
  if (!list.is_array()) return error;
  std::vector<RequestedNodes> shard_nodes;
  for (const Json& element : list) {
    if (!element.is_object()) return error;
    for (const auto& [key, value] : element.items()) {
      if ((key != "owner" && key != "mirror") || !value.is_string()) return error;
    }
    shard_nodes.push_back({element.value("owner", ""), element.value("mirror", "")});
  }
  return shard_nodes;
}

Task<std::vector<Status>> create_admitted_volumes(Transport& transport, std::vector<CreateRequest> requests,
                                                  std::string initiator, CloneObserver observer) {
  if (requests.empty()) co_return {};
  std::set<std::string> node_names;
  for (const CreateRequest& request : requests)
    node_names.insert({request.spec.volume.owner_name, request.spec.volume.mirror_name});
  if (const Status status = co_await enable_requested_nodes(transport, std::move(node_names)); !status)
    co_return std::vector(requests.size(), status);
  std::map<std::string, std::vector<std::size_t>> indexes_by_source;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const std::optional<snapshot::SnapshotPath>& source = requests[index].source;
    indexes_by_source[source ? format_snapshot_path(*source) : ""].push_back(index);
  }
  std::vector<Status> results(requests.size());
  for (const auto& [text, indexes] : indexes_by_source) {
    std::vector<Status> created;
    if (const std::optional<snapshot::SnapshotPath>& source = requests[indexes.front()].source) {
      std::vector<CloneSpec> specs;
      for (const std::size_t index : indexes) specs.push_back(std::move(requests[index].spec));
      created = co_await backup::clone_snapshot(transport, *source, std::move(specs), initiator, observer);
    } else {
      std::vector<VolumeSpec> specs;
      for (const std::size_t index : indexes) specs.push_back(std::move(requests[index].spec.volume));
      created = co_await create_volumes(transport, std::move(specs), initiator);
    }
    for (std::size_t position = 0; position < indexes.size(); ++position)
      results[indexes[position]] = std::move(created[position]);
  }
  co_return results;
}

struct TenantCreation {
  std::vector<std::size_t> indexes;        // Of the tenant's requests.
  bool has_clone = false;                  // The hold of a clone can exceed what it counts.
  std::vector<std::string> bucket_names;   // Of the clones, if the tenant has a quota.
  std::unique_ptr<TenantAccount> account;  // Set once they are admitted.
};

// Returns what the volume of `request` counts towards the quota of `account`.
Task<Result<QuotaDemand>> measure_creation(Transport& transport, const TenantAccount& account, CreateRequest& request) {
  VolumeProperties properties = request.spec.volume.properties;
  if (account.get_limit() == 0) co_return QuotaDemand{};
  if (request.source) {
    const std::unique_ptr<Client> client = create_client(transport, {kClientTimeout});
    FHV_TRY_VALUE(co_return, source, co_await client->open_volume(request.source->volume_name));
    FHV_TRY(co_return, check_volume_id(*request.source, source->get_configuration().volume));
    FHV_TRY_VALUE(co_return, info, co_await snapshot::find_snapshot(*source, request.source->snapshot_name));
    // A replaced snapshot then cannot make the clone larger.
    request.source->volume_id = source->get_configuration().volume;
    request.spec.expected_cut = info.cut;
    properties.kind = source->get_configuration().properties.kind;
    if (properties.size_bytes == 0) request.spec.volume.properties.size_bytes = properties.size_bytes = info.size_bytes;
    if (properties.kind == VolumeKind::bucket) {
      FHV_TRY_VALUE(co_return, used_bytes, co_await measure_bucket_cut(*source, info.cut, info.shard_count));
      co_return QuotaDemand{.object_bytes = used_bytes};
    }
  }
  FHV_TRY(co_return, account.check_bounded(properties));
  if (request.source && properties.kind == VolumeKind::file) {
    FHV_TRY_VALUE(co_return, source, co_await find_volume(transport, request.source->volume_name));
    co_return QuotaDemand{get_counted_bytes(source.view, source.get_volume(), properties.size_bytes)};
  }
  co_return QuotaDemand{properties.kind == VolumeKind::bucket ? 0 : properties.size_bytes};
}

// Stores a refusal in `results` for each request of `creation` that is not admitted.
Task<Status> admit_creation(Transport& transport, std::string tenant, TenantCreation& creation,
                            std::vector<CreateRequest>& requests, std::vector<Status>& results) {
  Result<std::unique_ptr<TenantAccount>> account = co_await TenantAccount::open_account(transport, std::move(tenant));
  Status status = account ? (*account)->check_not_suspended() : std::unexpected(account.error());
  QuotaDemand total;
  for (const std::size_t index : creation.indexes) {
    if (!status) break;
    const Result<QuotaDemand> demand = co_await measure_creation(transport, **account, requests[index]);
    if (!demand) {
      results[index] = std::unexpected(demand.error());
      continue;
    }
    total.sized_bytes += demand->sized_bytes;
    total.object_bytes += demand->object_bytes;
    if (demand->sized_bytes != 0 && (*account)->get_quota().total_quota != 0)
      total.volumes.push_back({requests[index].spec.volume.properties.name, demand->sized_bytes});
    creation.has_clone |= requests[index].source.has_value();
    if (demand->object_bytes != 0) creation.bucket_names.push_back(requests[index].spec.volume.properties.name);
  }
  if (status) status = co_await (*account)->hold_bytes(total);
  if (status) creation.account = std::move(*account);
  for (const std::size_t index : creation.indexes) {
    if (results[index]) results[index] = status;
  }
  co_return status;
}

Task<Status> complete_creation(TenantCreation& creation, const std::vector<Status>& results, std::string initiator) {
  const bool is_fully_used = !creation.has_clone && std::ranges::all_of(creation.indexes, [&](std::size_t index) {
    return results[index].has_value();
  });
  co_await creation.account->complete_growth(is_fully_used, creation.bucket_names, std::move(initiator));
  co_return Status();
}

// Returns what the volume `located` adds to another tenant, if it has `size_bytes`.
Task<Result<QuotaDemand>> measure_transfer(Transport& transport, const LocatedVolume& located,
                                           std::uint64_t size_bytes) {
  const std::uint64_t charged_bytes = co_await fetch_charged_bytes(transport, located.view, located.get_volume());
  QuotaDemand demand{get_counted_bytes(located.view, located.get_volume(), size_bytes, charged_bytes)};
  if (located.get_configuration().properties.kind != VolumeKind::bucket) co_return demand;
  const std::unique_ptr<Client> client = create_client(transport, {kClientTimeout});
  FHV_TRY_VALUE(co_return, root, co_await client->open_volume_by_id(located.id));
  FHV_TRY_VALUE(co_return, used_bytes, co_await measure_bucket(*root));
  demand.object_bytes = used_bytes;
  co_return demand;
}

// Gives the buckets of `tenant` what its disks and trees no longer take.
Task<> release_quota(Transport& transport, std::string tenant) {
  if (const auto account = co_await TenantAccount::open_account(transport, std::move(tenant)))
    co_await (*account)->end_hold(/*is_fully_used=*/false);
}

Status check_tenant_change(const VolumeProperties& current, const std::string& tenant) {
  FHV_TRY(return, check_unreserved_name(current.name));
  if (!tenant.empty()) FHV_TRY(return, validate_tenant_name(tenant));
  if (current.kind != VolumeKind::bucket || current.tenant.empty() || current.tenant == tenant) return {};
  return make_error(ErrorCode::unsupported,
                    "bucket '{}' has learned the keys of tenant '{}', so it cannot change its tenant; copy its "
                    "objects to a new bucket",
                    current.name, current.tenant);
}

Task<Status> check_snapshots_unused(Transport& transport, LocatedVolume located) {
  const std::string name = located.get_configuration().properties.name;
  FHV_TRY_VALUE(co_return, catalog, co_await snapshot::list_snapshots(transport, name, located.id));
  for (const snapshot::SnapshotInfo& info : catalog.snapshots) {
    if (!is_complete(info)) continue;
    FHV_TRY(co_return, co_await check_snapshot_unused(transport, located, info.cut, name + "@" + info.name));
  }
  co_return Status();
}

}  // namespace

Result<CreateRequest> make_create_request(SpecFields fields, std::vector<RequestedNodes> shard_nodes) {
  for (const char* key : kSpecKeys) fields.try_emplace(key);
  CreateRequest request;
  if (!fields.at("from_snapshot").empty()) {
    FHV_TRY_VALUE(return, path, snapshot::parse_snapshot_path(fields.at("from_snapshot")));
    request.source = std::move(path);
  }
  std::optional<VolumeKind>& kind = request.spec.expected_kind;
  if (!request.source || !fields.at("kind").empty()) {
    FHV_TRY_VALUE(return, parsed_kind, parse_kind(fields.at("kind")));
    kind = parsed_kind;
  }
  if (!request.source && kind == VolumeKind::block && fields.at("size").empty()) {
    return make_error(ErrorCode::invalid_argument, "block volume {:?} needs a size", fields.at("name"));
  }
  const Result<std::uint64_t> size = fields.at("size").empty() ? 0 : parse_size(fields.at("size"));
  if (!size) return std::unexpected(size.error());
  if (!fields.at("tenant").empty()) FHV_TRY(return, validate_tenant_name(fields.at("tenant")));
  VolumeSpec& spec = request.spec.volume;
  spec = {{fields.at("name"), kind.value_or(VolumeKind::block), *size, fields.at("tenant")},
          fields.at("owner"),
          fields.at("mirror"),
          std::move(shard_nodes)};
  if (!fields.at("shard_size").empty()) {
    FHV_TRY_VALUE(return, shard_size, parse_size(fields.at("shard_size")));
    spec.properties.shard_size = shard_size;
    spec.properties.is_kept_whole = shard_size == 0;
  }
  // The rest of a clone is validated once its source is known.
  FHV_TRY(return, validate_spec(request.source ? VolumeSpec{{.name = spec.properties.name, .size_bytes = kSectorSize}}
                                               : spec));
  if (const Status status = check_unreserved_name(spec.properties.name); !status)
    return std::unexpected(status.error());
  return request;
}

Result<CreateRequest> parse_create_request(std::string_view text, SpecFields fields) {
  FHV_TRY_VALUE(return, object, parse_json_object<Json>(fmt::format("{:?}", text.substr(0, 80)), text));
  for (const auto& [key, value] : object.items()) {
    if (key == "shard_nodes") continue;
    if (std::ranges::count(kSpecKeys, key) == 0) {
      return make_error(
          ErrorCode::invalid_argument,
          "key {:?} is not name, kind, size, owner, mirror, tenant, shard_size, shard_nodes or from_snapshot", key);
    }
    if (value.is_string()) {
      fields[key] = value.get<std::string>();
    } else if (key.ends_with("size") && value.is_number()) {
      fields[key] = value.dump();
    } else if (!value.is_null()) {
      return make_error(ErrorCode::invalid_argument, "key '{}' has a value of type {}", key, value.type_name());
    }
  }
  FHV_TRY_VALUE(return, shard_nodes, parse_shard_nodes(object.value("shard_nodes", Json::array())));
  return make_create_request(std::move(fields), std::move(shard_nodes));
}

Task<std::vector<Status>> create_user_volumes(Transport& transport, std::vector<CreateRequest> requests,
                                              std::string initiator, CloneObserver observer) {
  std::map<std::string, TenantCreation> creations;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (const std::string& tenant = requests[index].spec.volume.properties.tenant; !tenant.empty())
      creations[tenant].indexes.push_back(index);
  }
  std::vector<Status> results(requests.size());
  std::vector<Task<Status>> admissions;
  admissions.reserve(creations.size());
  for (auto& [tenant, creation] : creations)
    admissions.push_back(admit_creation(transport, tenant, creation, requests, results));
  std::ignore = co_await await_first_failure(std::move(admissions), kMaxConcurrentTenantCount);

  std::vector<CreateRequest> admitted_requests;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (results[index]) admitted_requests.push_back(std::move(requests[index]));
  }
  std::vector<Status> created =
      co_await create_admitted_volumes(transport, std::move(admitted_requests), initiator, std::move(observer));
  for (auto next = created.begin(); Status & result : results) {
    if (result) result = std::move(*next++);
  }

  std::vector<Task<Status>> completions;
  for (auto& [tenant, creation] : creations) {
    if (creation.account) completions.push_back(complete_creation(creation, results, initiator));
  }
  std::ignore = co_await await_first_failure(std::move(completions), kMaxConcurrentTenantCount);
  co_return results;
}

Task<Result<VolumeStatus>> update_user_volume(Transport& transport, std::string name, PropertyChange change,
                                              std::string initiator) {
  if (!change.size_bytes && !change.tenant) co_return co_await update_volume(transport, name, change, initiator);
  FHV_TRY_VALUE(co_return, located, co_await find_volume_members(transport, name));
  if (!change.expected_id) change.expected_id = located.id;
  if (located.id != change.expected_id) co_return make_error(ErrorCode::not_found, "volume '{}' was deleted", name);
  const VolumeProperties current = located.get_configuration().properties;
  const bool is_bucket = current.kind == VolumeKind::bucket;
  if (is_bucket && !change.tenant) co_return co_await update_volume(transport, name, change, initiator);
  VolumeProperties next = current;
  next.size_bytes = change.size_bytes.value_or(current.size_bytes);
  next.tenant = change.tenant.value_or(current.tenant);
  if (change.tenant) FHV_TRY(co_return, check_tenant_change(current, next.tenant));
  FHV_TRY_VALUE(co_return, account, co_await TenantAccount::open_account(transport, next.tenant));
  FHV_TRY(co_return, account->check_bounded(next));
  if (change.tenant) change.is_suspended = account->is_suspended();
  const std::uint64_t size_growth = next.size_bytes - std::min(next.size_bytes, current.size_bytes);
  Result<QuotaDemand> demand = QuotaDemand{is_bucket ? 0 : size_growth};
  if (next.tenant != current.tenant && account->get_limit() != 0)
    demand = co_await measure_transfer(transport, located, next.size_bytes);
  FHV_TRY(co_return, demand);
  FHV_TRY(co_return, co_await account->hold_bytes(*demand));
  if (account->get_quota().total_quota != 0) change.max_growth_bytes = size_growth;
  if (is_bucket) {
    // A revocation or a quota must find the bucket once the tenant's keys open it.
    Configuration adopted = located.get_configuration();
    adopted.properties.tenant = next.tenant;
    FHV_TRY(co_return, co_await activate_name_entry(transport, adopted));
  }
  Result<VolumeStatus> status = co_await update_volume(transport, name, change, initiator);
  // After an unknown outcome the hold expires instead, since the update can still follow a recount.
  if (status && change.tenant) {
    std::vector<std::string> bucket_names(is_bucket ? 1 : 0, name);
    co_await account->complete_growth(/*is_fully_used=*/false, std::move(bucket_names), initiator);
  } else if (status || !is_outcome_unknown(status.error().code)) {
    co_await account->end_hold(status && size_growth > 0);
  }
  if (!is_bucket && next.tenant != current.tenant) co_await release_quota(transport, current.tenant);
  if (status && !current.tenant.empty() && next.tenant != current.tenant) {
    log_message(LogLevel::warning,
                "the credentials and NFS export rules of volume '{}' still admit the clients of tenant '{}': see 'fhv "
                "credential revoke' and 'fhv export set'",
                name, current.tenant);
  }
  co_return status;
}

Task<Status> delete_user_volume(Transport& transport, std::string name, DeletionMode mode, std::string initiator,
                                VolumeId id) {
  const Status name_check = check_unreserved_name(name);
  Result<LocatedVolume> located = co_await find_unique_volume(transport, name, id);
  if (!located && located.error().code == ErrorCode::not_found && !id)
    co_return co_await delete_unreported_volume(transport, name, initiator, mode,
                                                name_check ? located.error() : name_check.error());
  if (!located) co_return std::unexpected(std::move(located.error()));
  if (!is_lost(*located)) FHV_TRY(co_return, name_check);
  if (mode < DeletionMode::forced) FHV_TRY(co_return, co_await check_volume_unused(transport, *located));
  if (mode == DeletionMode::with_snapshots) FHV_TRY(co_return, co_await check_snapshots_unused(transport, *located));
  FHV_TRY(co_return, co_await delete_volume(transport, std::move(name), std::move(initiator), located->id, mode));
  if (const VolumeProperties& properties = located->get_configuration().properties;
      properties.kind != VolumeKind::bucket)
    co_await release_quota(transport, properties.tenant);
  co_return Status();
}

Task<Result<std::optional<block::Attachment>>> reset_disk_clients(Transport& transport, std::string name,
                                                                  std::string tenant) {
  constexpr Duration kRetryTimeout = 5s;
  const std::unique_ptr<Client> client = create_tenant_client(transport, tenant, {.retry_timeout = kRetryTimeout});
  const auto disk = co_await block::DiskClient::open_disk(*client, name, {}, kRetryTimeout);
  if (disk) {
    FHV_TRY(co_return, co_await (*disk)->reset_writers());
    co_return (*disk)->get_description().attachment;
  }
  // `invalid_argument`: a volume of another kind can have a reserved name.
  if (tenant.empty() &&
      (disk.error().code == ErrorCode::not_found || disk.error().code == ErrorCode::invalid_argument)) {
    FHV_TRY_VALUE(co_return, is_released, co_await release_reserved_name(transport, name));
    if (is_released) co_return std::nullopt;
  }
  co_return std::unexpected(disk.error());
}

}  // namespace fhv
