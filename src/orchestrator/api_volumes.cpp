// The routes under /api/v1/volumes.

#include "backup/snapshot_names.h"
#include "base/try.h"
#include "fleet/move.h"
#include "fleet/scan.h"
#include "fleet/snapshots.h"
#include "fleet/tenant_scan.h"
#include "fleet/tenant_scope.h"
#include "orchestrator/api.h"
#include "orchestrator/tenant_account.h"
#include "orchestrator/volume_requests.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxTenantVolumeCount = 1000;

// Without a quota of the tenant, that of a bucket is all that bounds it, such as a gateway's --default-quota.
Task<Status> check_tenant_resize(Transport& transport, const ApiCaller& caller, std::string name,
                                 PropertyChange& change) {
  FHV_TRY_VALUE(co_return, located, co_await find_volume_members(transport, name));
  const VolumeProperties current = located.get_configuration().properties;
  if (current.kind != VolumeKind::bucket || current.size_bytes == 0) co_return Status();
  if (*change.size_bytes != 0 && *change.size_bytes <= current.size_bytes) {
    change.max_growth_bytes = 0;
    co_return Status();
  }
  FHV_TRY_VALUE(co_return, account, co_await TenantAccount::open_account(transport, caller.tenant));
  if (account->get_limit() != 0) co_return Status();
  co_return make_tenant_refusal(
      caller,
      fmt::format("a higher quota of bucket '{}' than {} bytes, while the tenant has none", name, current.size_bytes));
}

// A tenant chooses neither its nodes nor its number of shards, and takes no name from another tenant's bucket.
Task<Status> confine_creation(Transport& transport, const ApiCaller& caller, CreateRequest& creation) {
  VolumeSpec& spec = creation.spec.volume;
  VolumeProperties& properties = spec.properties;
  if (!properties.tenant.empty() && properties.tenant != caller.tenant)
    co_return make_tenant_refusal(caller, "a volume of another tenant");
  if (!spec.owner_name.empty() || !spec.mirror_name.empty() || !spec.shard_nodes.empty() ||
      properties.shard_size != 0 || properties.is_kept_whole)
    co_return make_tenant_refusal(caller, "the choice of nodes or of a shard size");
  FHV_TRY_VALUE(co_return, view, co_await scan_tenant(transport, caller.tenant));
  if (list_tenant_volumes(view, caller.tenant).size() >= kMaxTenantVolumeCount) {
    co_return make_error(ErrorCode::no_space, "tenant '{}' has {} volumes, so only an operator can create more",
                         caller.tenant, kMaxTenantVolumeCount);
  }
  properties.tenant = caller.tenant;
  spec.displaces_bucket = false;
  if (!creation.source) co_return Status();
  FHV_TRY_VALUE(co_return, source, co_await find_tenant_volume(transport, caller.tenant, creation.source->volume_name));
  creation.source->volume_id = source.id;
  co_return Status();
}

// A tenant's token is valid on the standby too. The source's base is no backup, and is deleted with its volume.
Task<Status> check_no_backup(Transport& transport, const ApiRequest& request) {
  const auto catalog = co_await snapshot::list_snapshots(transport, request.parameters[0], request.volume_id);
  if (!catalog) {
    const Error& error = catalog.error();
    co_return make_error(is_outcome_unknown(error.code) ? ErrorCode::unreachable : error.code,
                         "cannot check whether the volume holds a backup: {}", error.message);
  }
  for (const snapshot::SnapshotInfo& info : catalog->snapshots) {
    if (backup::is_backup_snapshot_name(info.name) && !info.is_backup_base)
      co_return make_tenant_refusal(request.caller, fmt::format("the deletion of the backup {:?}", info.name));
  }
  co_return Status();
}

// True if `volume` is the result of a request with the idempotency key and the body of `request`.
bool is_created_by(const Result<LocatedVolume>& volume, const ApiRequest& request) {
  if (!volume || !has_creation_tag(volume->id, request.compute_creation_tag())) return false;
  return request.caller.tenant.empty() || volume->get_configuration().properties.tenant == request.caller.tenant;
}

// True if a claim or a volume with the name and the tag of `spec` exists. It counts against the quota of a repetition.
Task<bool> has_earlier_attempt(Transport& transport, const VolumeSpec& spec) {
  const ScanOptions options{.names = {spec.properties.name}, .waits_for_all = true};
  const FleetView view = co_await scan_fleet(transport, options);
  co_return std::ranges::any_of(view.volumes, [&](const auto& entry) {
    const Configuration& configuration = entry.second.configuration;
    return has_creation_tag(entry.first, spec.creation_tag) && !configuration.is_deleted &&
           configuration.properties.name == spec.properties.name;
  });
}

}  // namespace

ApiHandler::Response ApiHandler::get_volumes(ApiRequest& request) {
  std::string tenant = request.query.read_text("tenant");
  FHV_TRY(co_return, request.query.finish());
  if (tenant.empty()) tenant = request.caller.tenant;
  if (!request.caller.tenant.empty() && tenant != request.caller.tenant)
    co_return make_tenant_refusal(request.caller, "the list of another tenant");
  FHV_TRY_VALUE(co_return, view, co_await shared_scan_.fetch_view());
  co_return ApiReply{dump_scan(*view, tenant)};
}

ApiHandler::Response ApiHandler::post_volume(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, creation, parse_create_request(request.body));
  VolumeSpec& spec = creation.spec.volume;
  spec.creation_tag = request.compute_creation_tag();
  Status status =
      request.caller.tenant.empty() ? Status() : co_await confine_creation(transport_, request.caller, creation);
  if (status) status = (co_await create_user_volumes(transport_, std::vector{creation}, request.initiator)).front();
  if (!status && spec.creation_tag == 0) co_return std::unexpected(std::move(status.error()));
  // A repetition can fail for other causes than the name, such as a deleted source.
  Result<LocatedVolume> created = co_await inspect_volume(transport_, spec.properties.name);
  if (!status && !is_created_by(created, request)) {
    if (created || is_outcome_unknown(status.error().code) ||
        (status.error().code != ErrorCode::exists && !co_await has_earlier_attempt(transport_, spec)))
      co_return std::unexpected(std::move(status.error()));
    co_return make_error(ErrorCode::busy, "{}, possibly because of an earlier attempt: repeat the request",
                         status.error().message);
  }
  if (created && !request.caller.tenant.empty() &&
      created->get_configuration().properties.tenant != request.caller.tenant)
    created = make_error(ErrorCode::not_found, "it was deleted");
  // Any other code would tell the caller that nothing was created.
  if (!created) {
    co_return make_error(ErrorCode::unknown, "volume '{}' was created, but the query for it failed: {}",
                         spec.properties.name, created.error().message);
  }
  co_return ApiReply{dump_json(format_volume(created->view, created->get_volume())), 201};
}

ApiHandler::Response ApiHandler::get_volume(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, volume, co_await inspect_volume(transport_, request.parameters[0]));
  if (request.volume_id && volume.id != request.volume_id)
    co_return make_error(ErrorCode::not_found, "volume '{}' was deleted", request.parameters[0]);
  co_return ApiReply{dump_json(format_volume(volume.view, volume.get_volume()))};
}

ApiHandler::Response ApiHandler::patch_volume(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  PropertyChange change{.size_bytes = body.read_size("size"),
                        .iops_limit = body.read_integer("iops_limit"),
                        .bandwidth_limit = body.read_size("bandwidth_limit"),
                        .shard_size = body.read_size("shard_size"),
                        .expected_id = request.volume_id};
  if (std::string tenant = body.read_text("tenant"); !tenant.empty()) change.tenant = std::move(tenant);
  FHV_TRY(co_return, body.finish());
  if (!request.caller.tenant.empty() &&
      (change.iops_limit || change.bandwidth_limit || change.shard_size || change.tenant))
    co_return make_tenant_refusal(request.caller, "a change of the limits, the shard size or the tenant");
  if (!change.size_bytes && !change.iops_limit && !change.bandwidth_limit && !change.tenant) {
    co_return make_error(ErrorCode::invalid_argument,
                         "one of the keys size, iops_limit, bandwidth_limit and tenant is required");
  }
  if (!request.caller.tenant.empty())
    FHV_TRY(co_return, co_await check_tenant_resize(transport_, request.caller, request.parameters[0], change));
  FHV_TRY_VALUE(co_return, status,
                co_await update_user_volume(transport_, request.parameters[0], change, request.initiator));
  co_return ApiReply{dump_json(format_record(status))};
}

ApiHandler::Response ApiHandler::delete_volume(ApiRequest& request) {
  DeletionMode mode = request.query.read_flag("force").value_or(false) ? DeletionMode::forced : DeletionMode::plain;
  if (request.query.read_flag("ignore_compliance_locks").value_or(false)) mode = DeletionMode::unconditional;
  FHV_TRY(co_return, request.query.finish());
  if (!request.caller.tenant.empty() && mode != DeletionMode::plain)
    FHV_TRY(co_return, co_await check_no_backup(transport_, request));
  FHV_TRY(co_return,
          co_await delete_user_volume(transport_, request.parameters[0], mode, request.initiator, request.volume_id));
  co_return ApiReply{dump_json({{"deleted", request.parameters}})};
}

ApiHandler::Response ApiHandler::get_history(ApiRequest& request) {
  const std::uint64_t shard_index = request.query.read_integer("shard").value_or(0);
  FHV_TRY(co_return, request.query.finish());
  FHV_TRY_VALUE(co_return, located, co_await find_shard(transport_, request.parameters[0], shard_index));
  FHV_TRY_VALUE(co_return, configuration, co_await fetch_history(transport_, located.get_volume()));
  co_return ApiReply{dump_json(format_history(configuration))};
}

ApiHandler::Response ApiHandler::post_verb(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const std::optional<Generation> generation = body.read_integer("generation");
  const RawVerb verb{.verb = request.parameters[1],
                     .volume_name = request.parameters[0],
                     .node_name = body.read_text("node"),
                     .generation = generation.value_or(0),
                     .destination_name = body.read_text("to"),
                     .source_name = body.read_text("from"),
                     .move_id = body.read_text("move_id"),
                     .initiator = request.initiator,
                     .shard_index = body.read_integer("shard").value_or(0)};
  FHV_TRY(co_return, body.finish());
  if (verb.node_name.empty() || !generation) {
    co_return make_error(ErrorCode::invalid_argument, "the keys node and generation are required");
  }
  FHV_TRY_VALUE(co_return, status, co_await send_raw_verb(transport_, verb));
  co_return ApiReply{dump_json(format_record(status))};
}

}  // namespace fhv
