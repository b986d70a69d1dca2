// The routes under /api/v1/volumes/NAME/snapshots.

#include "base/try.h"
#include "fleet/snapshots.h"
#include "orchestrator/api.h"
#include "orchestrator/snapshot_json.h"

namespace fhv {

ApiHandler::Response ApiHandler::get_snapshots(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, catalog, co_await snapshot::list_snapshots(transport_, request.parameters[0]));
  co_return ApiReply{dump_json(format_catalog(request.parameters[0], catalog))};
}

ApiHandler::Response ApiHandler::post_snapshot(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const snapshot::SnapshotPath path{request.parameters[0], body.read_text("name")};
  FHV_TRY(co_return, body.finish());
  FHV_TRY_VALUE(co_return, created, co_await snapshot::create_snapshot(transport_, path));
  co_return ApiReply{dump_json(format_snapshot(created)), 201};
}

ApiHandler::Response ApiHandler::delete_snapshot(ApiRequest& request) {
  const bool is_forced = request.query.read_flag("force").value_or(false);
  FHV_TRY(co_return, request.query.finish());
  const snapshot::SnapshotPath path{request.parameters[0], request.parameters[1]};
  FHV_TRY(co_return, co_await snapshot::delete_snapshot(transport_, path, is_forced));
  co_return ApiReply{dump_json({{"deleted", Json::array({format_snapshot_path(path)})}})};
}

ApiHandler::Response ApiHandler::post_restore(ApiRequest& request) {
  FHV_TRY(co_return, FieldReader::from_body(request.body).finish());
  const snapshot::SnapshotPath path{request.parameters[0], request.parameters[1]};
  FHV_TRY(co_return, co_await snapshot::begin_restore(transport_, path));
  co_return ApiReply{dump_json({{"restoring", format_snapshot_path(path)}}), 202};
}

}  // namespace fhv
