// The routes under /api/v1/volumes.

#include "base/try.h"
#include "fleet/move.h"
#include "orchestrator/api.h"
#include "orchestrator/volume_requests.h"

namespace fhv {

ApiHandler::Response ApiHandler::post_volume(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, creation, parse_create_request(request.body));
  const VolumeSpec& spec = creation.spec.volume;
  const std::vector<Status> results =
      co_await create_user_volumes(transport_, std::vector{creation}, request.initiator);
  FHV_TRY(co_return, results.front());
  const Result<LocatedVolume> created = co_await inspect_volume(transport_, spec.properties.name);
  // Any other code would tell the caller that nothing was created.
  if (!created) {
    co_return make_error(ErrorCode::unknown, "volume '{}' was created, but the query for it failed: {}",
                         spec.properties.name, created.error().message);
  }
  co_return ApiReply{dump_json(format_volume(created->view, created->get_volume())), 201};
}

ApiHandler::Response ApiHandler::get_volume(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, volume, co_await inspect_volume(transport_, request.parameters[0]));
  co_return ApiReply{dump_json(format_volume(volume.view, volume.get_volume()))};
}

ApiHandler::Response ApiHandler::patch_volume(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const PropertyChange change{.size_bytes = body.read_size("size"),
                              .iops_limit = body.read_integer("iops_limit"),
                              .bandwidth_limit = body.read_size("bandwidth_limit"),
                              .shard_size = body.read_size("shard_size")};
  FHV_TRY(co_return, body.finish());
  if (!change.size_bytes && !change.iops_limit && !change.bandwidth_limit) {
    co_return make_error(ErrorCode::invalid_argument,
                         "one of the keys size, iops_limit and bandwidth_limit is required");
  }
  FHV_TRY_VALUE(co_return, status,
                co_await update_volume(transport_, request.parameters[0], change, request.initiator));
  co_return ApiReply{dump_json(format_record(status))};
}

ApiHandler::Response ApiHandler::delete_volume(ApiRequest& request) {
  const bool is_forced = request.query.read_flag("force").value_or(false);
  FHV_TRY(co_return, request.query.finish());
  FHV_TRY(co_return, co_await delete_user_volume(transport_, request.parameters[0], is_forced, request.initiator));
  co_return ApiReply{dump_json({{"deleted", request.parameters}})};
}

ApiHandler::Response ApiHandler::post_attachment_reset(ApiRequest& request) {
  FHV_TRY(co_return, FieldReader::from_body(request.body).finish());
  FHV_TRY(co_return, co_await reset_disk_clients(transport_, request.parameters[0]));
  co_return ApiReply{dump_json({{"reset", request.parameters[0]}})};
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
