// The routes under /api/v1/volumes/NAME/snapshots.

#include "backup/snapshot_names.h"
#include "base/try.h"
#include "orchestrator/api.h"
#include "orchestrator/snapshot_json.h"
#include "orchestrator/snapshot_requests.h"

namespace fhv {
namespace {

Task<Status> start_restore(Transport& transport, snapshot::SnapshotPath path) {
  FHV_TRY(co_return, co_await snapshot::begin_restore(transport, std::move(path)));
  co_return Status();
}

// A tenant's token is valid on the standby too. There, a pass would count its snapshot among the backups that it keeps.
Status check_unreserved_snapshot(const ApiCaller& caller, const std::string& name) {
  if (caller.tenant.empty() || !backup::is_backup_snapshot_name(name)) return {};
  return make_tenant_refusal(caller, fmt::format("the creation or deletion of the backup {:?}", name));
}

}  // namespace

ApiHandler::Response ApiHandler::get_snapshots(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, catalog,
                co_await snapshot::list_snapshots(transport_, request.parameters[0], request.volume_id));
  co_return ApiReply{dump_json(format_catalog(request.parameters[0], catalog))};
}

ApiHandler::Response ApiHandler::post_snapshot(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const snapshot::SnapshotPath path{request.parameters[0], body.read_text("name"), request.volume_id};
  FHV_TRY(co_return, body.finish());
  FHV_TRY(co_return, check_unreserved_snapshot(request.caller, path.snapshot_name));
  const CreationTag tag = request.compute_creation_tag();
  const snapshot::SnapshotId id = apply_creation_tag(draw_id<snapshot::SnapshotId>(), tag);
  Task<Result<snapshot::SnapshotInfo>> creation = request.caller.tenant.empty()
                                                      ? snapshot::create_snapshot(transport_, path, id)
                                                      : create_tenant_snapshot(transport_, path, id);
  const Result<snapshot::SnapshotInfo> created = co_await creation;
  if (created) co_return ApiReply{dump_json(format_snapshot(*created)), 201};
  if (tag == 0 || is_outcome_unknown(created.error().code)) co_return std::unexpected(created.error());
  FHV_TRY_VALUE(co_return, catalog, co_await snapshot::list_snapshots(transport_, path.volume_name, path.volume_id));
  const auto earlier = std::ranges::find(catalog.snapshots, path.snapshot_name, &snapshot::SnapshotInfo::name);
  if (earlier == catalog.snapshots.end() || !has_creation_tag(earlier->id, tag))
    co_return std::unexpected(created.error());
  if (!is_complete(*earlier)) {
    co_return make_error(ErrorCode::busy, "an earlier attempt is creating snapshot '{}': repeat the request",
                         format_snapshot_path(path));
  }
  co_return ApiReply{dump_json(format_snapshot(*earlier)), 201};
}

ApiHandler::Response ApiHandler::delete_snapshot(ApiRequest& request) {
  const bool is_forced = request.query.read_flag("force").value_or(false);
  FHV_TRY(co_return, request.query.finish());
  const snapshot::SnapshotPath path{request.parameters[0], request.parameters[1], request.volume_id};
  FHV_TRY(co_return, check_unreserved_snapshot(request.caller, path.snapshot_name));
  FHV_TRY(co_return, co_await snapshot::delete_snapshot(transport_, path, is_forced));
  co_return ApiReply{dump_json({{"deleted", Json::array({format_snapshot_path(path)})}})};
}

ApiHandler::Response ApiHandler::post_restore(ApiRequest& request) {
  FHV_TRY(co_return, FieldReader::from_body(request.body).finish());
  const snapshot::SnapshotPath path{request.parameters[0], request.parameters[1], request.volume_id};
  FHV_TRY(co_return, co_await run_admitted_restore(transport_, path, start_restore(transport_, path)));
  co_return ApiReply{dump_json({{"restoring", format_snapshot_path(path)}}), 202};
}

}  // namespace fhv
