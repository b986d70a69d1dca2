#include "simulation/restored_bucket.h"

#include "base/log.h"
#include "client/bucket_snapshot.h"
#include "support/bucket_snapshot_reader.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;

constexpr const char* kBucketName = "restored";
constexpr std::size_t kMaxSnapshotCount = 3;
// Workload::check_availability writes the first cells of every volume.
constexpr std::size_t kCellOffset = 100;

CellRequest make_request(Type type, std::size_t cell, std::uint64_t value = 0) {
  return {.operation = {.type = type, .value = value}, .first_cell = kCellOffset + cell};
}

}  // namespace

VolumeProperties RestoredBucket::get_properties() const {
  return {.name = kBucketName, .kind = VolumeKind::bucket, .size_bytes = kGiB, .shard_size = kSplittingShardSize};
}

RestoredBucket::RestoredBucket(SimulatedCluster& cluster, const Scenario& scenario, Report& report)
    : ModelledVolume(cluster, scenario, report) {
  const ProcessContext context(caller_->get_process());
  writer_.emplace(caller_->get_transport());
  second_client_.emplace(caller_->get_transport());
}

RestoredBucket::~RestoredBucket() {
  const ProcessContext context(caller_->get_process());
  caller_->cancel_tasks();
  writer_.reset();
  second_client_.reset();
}

Task<> RestoredBucket::run_clients() {
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*writer_->client, kBucketName);
  TaskScope second_client;
  second_client.spawn(run_second_client());
  while (!is_stopping_) {
    if (random_.draw_chance(0.3)) co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 100));
    const std::uint64_t choice = random_.draw_below(100);
    if (choice < 10 && snapshots_.size() < kMaxSnapshotCount) {
      co_await create_snapshot(*root);
    } else if (choice >= 22 || snapshots_.empty()) {
      co_await change_object(*root);
    } else if (choice < 15) {
      co_await delete_snapshot(*root);
    } else {
      co_await restore_snapshot(*root);
    }
  }
  co_await second_client.join();
}

Task<> RestoredBucket::run_second_client() {
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*second_client_->client, kBucketName);
  while (!is_stopping_) {
    co_await sleep_for(draw_jitter(scenario_.fault_phase_duration / 300));
    const std::size_t cell = random_.draw_below(kCellCount + kUnmodelledCellCount);
    if (cell >= kCellCount && random_.draw_chance(0.7)) {
      CellRequest request = make_request(Type::write, cell, ++last_value_);
      request.overlaps_restore = watch_restores();
      std::ignore = co_await second_client_->process.access_object(*root, request);
      continue;
    }
    const std::size_t first_version = acknowledged_version_;
    const auto values = co_await second_client_->process.access_object(*root, make_request(Type::read, cell));
    if (!values) continue;
    bool is_expected = cell >= kCellCount && values->front() != kMalformedValue;
    for (std::size_t version = first_version; cell < kCellCount && version < versions_.size(); ++version)
      is_expected |= versions_[version][cell] == values->front();
    if (!is_expected)
      report_.record_violation("wrong read of the restored bucket: {} in cell {}", values->front(), cell);
    report_.increment_counter("bucket_snapshots.reads");
  }
}

Task<> RestoredBucket::change_object(VolumeClient& root) {
  const std::size_t cell = random_.draw_below(kCellCount);
  const std::uint64_t value = random_.draw_chance(0.25) ? 0 : ++last_value_;
  versions_.emplace_back(Content(versions_.back()))[cell] = value;
  log_message(LogLevel::debug, "the restored bucket gets {} in cell {}", value, cell);
  while (!co_await writer_->process.access_object(root, make_request(Type::write, cell, value)))
    co_await sleep_for(kRetryDelay);
  ++acknowledged_version_;
}

// The writer continues during the creation, so the snapshot must equal one of the versions meanwhile.
Task<> RestoredBucket::create_snapshot(VolumeClient& root) {
  const auto id = draw_id<snapshot::SnapshotId>();
  const snapshot::Create command{fmt::format("s{:x}", id.value), id};
  const auto first_version = static_cast<std::ptrdiff_t>(acknowledged_version_);
  TaskScope creation;
  creation.spawn(change_catalog(root, command, ErrorCode::exists));
  for (std::uint64_t count = random_.draw_below(5); count > 0; --count) co_await change_object(root);
  co_await creation.join();
  const snapshot::Catalog catalog = co_await wait_for_settled_catalog(root);
  const auto created = std::ranges::find(catalog.snapshots, id, &snapshot::SnapshotInfo::id);
  if (created == catalog.snapshots.end()) co_return;
  log_message(LogLevel::debug, "the restored bucket has the snapshot {}", created->name);
  const Content content = co_await read_snapshot_until_success(root, *created);
  if (std::find(versions_.begin() + first_version, versions_.end(), content) == versions_.end())
    report_.record_violation("wrong snapshot of a bucket: cut {} is no state since version {}", created->cut,
                             first_version);
  snapshots_.push_back({*created, content});
  report_.increment_counter("bucket_snapshots.created");
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor count_slice = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    const auto view = snapshot::make_snapshot_view({std::shared_ptr<void>(), &range}, created->cut);
    FHV_TRY_VALUE(co_return, status, co_await bucket::run_operation(*view, bucket::DescribeRange{}));
    if (!status.state.outgoing.is_empty()) report_.increment_counter("bucket_snapshots.slices_in_transit");
    if (status.needs_evacuation && status.state.bounds.is_empty())
      report_.increment_counter("bucket_snapshots.evacuated_ranges");
    co_return Status();
  };
  std::ignore = co_await bucket::visit_ranges(root, count_slice);
}

Task<> RestoredBucket::delete_snapshot(VolumeClient& root) {
  const auto deleted = snapshots_.begin() + static_cast<std::ptrdiff_t>(random_.draw_below(snapshots_.size()));
  const snapshot::Delete command{deleted->info.name, deleted->info.id};
  snapshots_.erase(deleted);
  co_await change_catalog(root, command, ErrorCode::not_found);
}

Task<> RestoredBucket::restore_snapshot(VolumeClient& root) {
  const Snapshot source = random_.draw_element(snapshots_);
  versions_.push_back(source.content);
  log_message(LogLevel::debug, "the restored bucket returns to the snapshot {}", source.info.name);
  co_await run_restore(root, source.info);
  ++acknowledged_version_;
  report_.increment_counter("bucket_snapshots.restores");
  if (random_.draw_chance(0.5)) co_await compare_objects(*writer_, root);
}

Task<Result<RestoredBucket::Content>> RestoredBucket::read_snapshot(VolumeClient& root, snapshot::SnapshotInfo info) {
  std::vector<std::string> keys(kCellCount + kUnmodelledCellCount);
  for (std::size_t cell = 0; cell < keys.size(); ++cell) keys[cell] = get_object_key(kCellOffset + cell);
  FHV_TRY_VALUE(co_return, objects, co_await bucket::read_snapshot_objects(root, info, keys));
  Content content{};
  for (std::size_t cell = 0; cell < keys.size(); ++cell) {
    const auto found = objects.find(keys[cell]);
    if (found == objects.end()) continue;
    const auto& [etag, data] = found->second;
    const std::uint64_t value = std::stoull(etag);
    if (encode_cell(value, kCellOffset + cell, data.size()).view() != data)
      report_.record_violation("wrong snapshot of a bucket: cell {} of cut {} is malformed", cell, info.cut);
    if (cell < kCellCount) content[cell] = value;
  }
  co_return content;
}

Task<RestoredBucket::Content> RestoredBucket::read_snapshot_until_success(VolumeClient& root,
                                                                          snapshot::SnapshotInfo info) {
  for (;; co_await sleep_for(kRetryDelay)) {
    const Result<Content> content = co_await read_snapshot(root, info);
    if (content) co_return *content;
    if (content.error().code == ErrorCode::corrupt && !report_.counters.contains("disk_loss.corruption"))
      report_.record_violation("wrong snapshot of a bucket: {}", content.error().message);
  }
}

Task<> RestoredBucket::compare_objects(Gateway& gateway, VolumeClient& root) {
  for (std::size_t cell = 0; cell < kCellCount + kUnmodelledCellCount; ++cell) {
    Result<std::vector<std::uint64_t>> values;
    while (!(values = co_await gateway.process.access_object(root, make_request(Type::read, cell))))
      co_await sleep_for(kRetryDelay);
    if (cell < kCellCount ? values->front() != versions_.back()[cell] : values->front() == kMalformedValue)
      report_.record_violation("wrong content of the restored bucket: {} in cell {}", values->front(), cell);
  }
}

Task<> RestoredBucket::compare_content() {
  Gateway gateway(caller_->get_transport());
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*gateway.client, kBucketName);
  for (const Snapshot& snapshot : snapshots_) {
    if (co_await read_snapshot_until_success(*root, snapshot.info) != snapshot.content)
      report_.record_violation("snapshot changed: cut {} of the restored bucket", snapshot.info.cut);
  }
  co_await compare_objects(gateway, *root);
}

Task<> RestoredBucket::compare_remaining_snapshots() {
  const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {1s});
  const std::shared_ptr<VolumeClient> root = co_await open_until_success(*client, kBucketName);
  for (const Snapshot& snapshot : snapshots_) {
    if (const Result<Content> content = co_await read_snapshot(*root, snapshot.info);
        content && content != snapshot.content)
      report_.record_violation("snapshot changed: cut {} of the restored bucket, by a loss", snapshot.info.cut);
  }
}

void RestoredBucket::check_remaining_content() {
  run_check(compare_remaining_snapshots(), "the comparison after an accepted loss");
}

}  // namespace fhv::simulation
