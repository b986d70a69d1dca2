#include "node/ranges/lifecycle_epoch.h"

#include "client/bucket_client.h"
#include "client/routed_volume.h"

namespace fhv::bucket {
namespace {

// Above the size of a step, and below that of an object's put, which is therefore not decoded twice.
constexpr std::size_t kMaxStepSize = 48;

}  // namespace

bool is_lifecycle_step_without_epoch(const VolumeProperties& properties, const IoRequest& request) {
  if (!is_range_shard(properties) || !request.request_id || request.command.size() > kMaxStepSize) return false;
  const Result<Command> command = decode<Command>(request.command);
  return command && std::holds_alternative<ApplyLifecycle>(command->operation) && !command->settings_epoch;
}

Task<Result<Bytes>> add_settings_epoch(Transport& transport, Configuration shard, Bytes command) {
  FHV_TRY_VALUE(co_return, step, decode<Command>(command));
  const VolumeId root_id = get_root_id(shard);
  RoutingContext context{transport};
  RoutedVolume range(context, {}, std::move(shard));
  FHV_TRY_VALUE(co_return, root, co_await range.open_shard(root_id));
  FHV_TRY_VALUE(co_return, settings, co_await run_operation(*root, GetSettings{}));
  if (const VolumeProperties& properties = root->get_configuration().properties; properties.is_suspended)
    co_return make_error(ErrorCode::permission_denied, "the tenant of bucket '{}' is suspended", properties.name);
  step.settings_epoch = settings.epoch;
  co_return encode(step);
}

}  // namespace fhv::bucket
