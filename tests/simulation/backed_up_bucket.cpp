#include "simulation/backed_up_bucket.h"

#include "client/bucket_settings.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;

// Returns 0 if `key` has no current object.
std::uint64_t find_current_value(const StreamContent& content, const std::string& key) {
  for (const auto& [position, stored] : content.versions) {
    const bucket::ObjectVersion& version = stored.change.version;
    if (version.key == key && version.noncurrent_unix_ms == 0 && !version.is_delete_marker)
      return std::stoull(version.attributes.etag);
  }
  return 0;
}

}  // namespace

BackedUpBucket::BackedUpBucket(SimulatedCluster& cluster, const Scenario& scenario, Report& report)
    : BackedUpVolume(cluster, scenario, report, kCounterPrefix) {
  const ProcessContext context(caller_->get_process());
  gateway_client_ = create_client(caller_->get_transport(), {1s});
  gateway_.emplace(caller_->get_transport(), *gateway_client_);
}

BackedUpBucket::~BackedUpBucket() {
  const ProcessContext context(caller_->get_process());
  caller_->cancel_tasks();
  gateway_.reset();
  gateway_client_.reset();
}

VolumeProperties BackedUpBucket::get_properties() const {
  return {.name = "modelled-bucket", .kind = VolumeKind::bucket, .size_bytes = kGiB, .shard_size = kSplittingShardSize};
}

Task<> BackedUpBucket::change_content(std::shared_ptr<VolumeClient> root) {
  const std::uint64_t choice = has_versions_ ? random_.draw_below(100) : 100;
  if (choice < 8) {
    const bucket::SetVersioning command{choice < 5 ? bucket::VersioningStatus::enabled
                                                   : bucket::VersioningStatus::suspended};
    if (co_await bucket::run_operation(*root, command)) std::ignore = co_await bucket::publish_settings(*root);
  } else if (choice < 35) {
    co_await delete_version(*root);
  } else {
    const CellRequest request{
        .operation = {.type = Type::write, .value = random_.draw_chance(0.25) ? 0 : ++last_value_},
        .first_cell = random_.draw_below(kModelledObjectCount),
        .overlaps_restore = watch_restores()};
    std::ignore = co_await gateway_->access_object(*root, request);
  }
}

// Every range but one refuses the command.
Task<> BackedUpBucket::delete_version(VolumeClient& root) {
  if (!base_ || base_->content.versions.empty()) co_return;
  const auto& versions = base_->content.versions;
  const auto index = static_cast<std::ptrdiff_t>(random_.draw_below(versions.size()));
  const bucket::ObjectVersion& version = std::next(versions.begin(), index)->second.change.version;
  if (version.noncurrent_unix_ms != 0) increment_counter("deleted_noncurrent_versions");
  const bucket::DeleteObjects command{.keys = {version.key}, .versions = {version.id.value_or(bucket::VersionId())}};
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor send_command = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    FHV_TRY(co_return, co_await bucket::execute_operation(range, command));
    co_return Status();
  };
  std::ignore = co_await bucket::visit_ranges(root, send_command);
}

Task<> BackedUpBucket::compare_standby(VolumeClient& standby, const StreamContent& expected) {
  for (std::size_t cell = 0; cell < kModelledObjectCount; ++cell) {
    const CellRequest request{.operation = {.type = Type::read}, .first_cell = cell};
    Result<std::vector<std::uint64_t>> values;
    while (!(values = co_await gateway_->access_object(standby, request))) co_await sleep_for(kRetryDelay);
    if (values->front() != find_current_value(expected, get_object_key(cell)))
      report_.record_violation("wrong content of a standby: {} in object {}", values->front(), cell);
  }
}

}  // namespace fhv::simulation
