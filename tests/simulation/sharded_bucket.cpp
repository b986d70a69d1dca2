#include "simulation/sharded_bucket.h"

#include "fleet/key_ranges.h"
#include "fleet/volumes.h"
#include "gateway/s3/multi_range_commands.h"
#include "gateway/s3/shard_sweep.h"
#include "gateway/s3/transfer.h"
#include "volume/bucket/records.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;
using BlobSet = std::set<std::pair<std::uint32_t, bucket::ShardBlobId>>;

constexpr std::size_t kLargeObjectSize = bucket::kMaxRootOnlySize + kShardSizeUnit;
constexpr std::size_t kUploadPartCount = 2;
constexpr std::uint32_t kMaxRequestedShardCount = 5;
constexpr Duration kReclamationTimeout = 3h;
constexpr Duration kSettlingTime = 1min;

// Most objects fit one chunk of a data shard. Some stay in the root, and a few have two chunks. In a bucket that
// splits, most are small.
std::size_t get_object_size(const s3::BucketHandle& handle, std::uint64_t value) {
  if (may_split(handle.get_volume()->get_configuration().properties) && value % 5 != 0)
    return value % 5 == 1 ? bucket::kMaxInlineSize : 6 * kKiB;
  if (value % 8 == 0) return kShardSizeUnit;
  return value % 32 == 1 ? bucket::kChunkSize + kShardSizeUnit : kLargeObjectSize;
}

class BytesSource final : public s3::ContentSource {
 public:
  explicit BytesSource(Bytes content) : unread_(std::move(content)) {}
  Task<s3::S3Result<Bytes>> read_chunk(std::size_t max_length) override {
    const std::size_t length = std::min(max_length, unread_.size());
    co_return std::exchange(unread_, unread_.slice(length)).slice(0, length);
  }

 private:
  Bytes unread_;
};

Task<s3::S3Result<std::uint64_t>> get_object(s3::BucketHandle& handle, std::string key, std::size_t cell) {
  auto object = co_await handle.execute(bucket::GetObject{key});
  if (!object && object.error().has_kind(s3::kNoSuchKey)) co_return 0;
  if (!object) co_return std::unexpected(object.error());
  s3::ObjectReader reader(handle, key, *object);
  ByteChain chunks;
  do {
    FHV_TRY_VALUE(co_return, chunk, co_await reader.read_chunk(bucket::kChunkSize));
    chunks.push_back(std::move(chunk));
  } while (!chunks.back().empty());
  const std::uint64_t value = std::stoull(object->reply.info.attributes.etag);
  co_return Bytes::concatenate(chunks) == encode_cell(value, cell, get_object_size(handle, value)) ? value
                                                                                                   : kMalformedValue;
}

// A listing in pages of two entries must be sorted, and reads each object as a get does.
Task<s3::S3Result<std::uint64_t>> list_object(s3::BucketHandle& handle, std::string key) {
  std::uint64_t value = 0;
  for (bucket::ListEntries command{.max_count = 2};;) {
    FHV_TRY_VALUE(co_return, page, co_await s3::list_entries(handle, command));
    for (const bucket::ListEntry& entry : page.entries) {
      if (std::exchange(command.after, entry.name) >= entry.name) co_return kMalformedValue;
      if (entry.name == key) value = std::stoull(entry.etag);
    }
    if (!page.is_truncated) co_return value;
  }
}

Task<s3::S3Status> upload_parts(s3::BucketHandle& handle, bucket::CompleteUpload& completion, Bytes content,
                                const CellRequest& request) {
  const std::array<Bytes, kUploadPartCount> parts{content.slice(0, kSectorSize), content.slice(kSectorSize)};
  for (std::uint32_t index = 0; index < parts.size(); ++index) {
    s3::ContentWriter writer(handle);
    BytesSource source(parts[index]);
    FHV_TRY(co_return, co_await writer.write_content(source, {completion.key, parts[index].size(), completion.upload},
                                                     bucket::ChecksumAlgorithm::none));
    FHV_TRY(co_return,
            co_await handle.execute(bucket::PutPart{completion.key, completion.upload, writer.get_blob(), index + 1}));
    writer.mark_published();
  }
  FHV_TRY_VALUE(co_return, listed, co_await handle.execute(bucket::ListParts{completion.key, completion.upload}));
  // The gateway refuses such a completion. Without a restore, the missing part yields a malformed object.
  if (listed.reply.parts.size() < parts.size() && request.overlaps_restore && request.overlaps_restore())
    co_return s3::make_s3_error(s3::kInvalidPart, "A restore has removed a part of the upload.");
  completion.revision = listed.reply.revision;
  for (const bucket::Part& part : listed.reply.parts) completion.segments.push_back(part.segment);
  co_return s3::S3Status();
}

Task<s3::S3Result<std::uint64_t>> upload_object(s3::BucketHandle& handle, bucket::PutObject put, Bytes content,
                                                const CellRequest& request, bool& may_take_effect) {
  FHV_TRY_VALUE(co_return, created, co_await handle.execute(bucket::CreateUpload{put.key}));
  bucket::CompleteUpload completion{
      .key = put.key, .upload = created.reply.blob, .attributes = put.attributes, .condition = put.condition};
  FHV_TRY(co_return, co_await upload_parts(handle, completion, content, request));
  may_take_effect = true;
  FHV_TRY(co_return, co_await handle.execute(completion));
  co_return 1;
}

// Sets `may_take_effect` before the command that publishes the object.
Task<s3::S3Result<std::uint64_t>> put_object(s3::BucketHandle& handle, std::string key, CellRequest request,
                                             bool& may_take_effect) {
  const RegisterOperation& operation = request.operation;
  bucket::PutObject put = make_put(key, operation);
  FHV_TRY(co_return, co_await handle.open_volume());
  const std::size_t size = get_object_size(handle, operation.value);
  if (may_split(handle.get_volume()->get_configuration().properties) && operation.value % 3 == 0)
    co_return co_await upload_object(handle, put, encode_cell(operation.value, request.first_cell, size), request,
                                     may_take_effect);
  s3::ContentWriter writer(handle);
  BytesSource source(encode_cell(operation.value, request.first_cell, size));
  FHV_TRY(co_return,
          co_await writer.write_content(source, {key, size, 0, put.condition}, bucket::ChecksumAlgorithm::none));
  put.blob = writer.get_blob();
  may_take_effect = true;
  FHV_TRY(co_return, co_await handle.execute(std::move(put), writer.get_unstaged_data()));
  writer.mark_published();
  co_return 1;
}

Task<s3::S3Result<std::uint64_t>> run_operation(s3::BucketHandle& handle, CellRequest request, bool uses_listing,
                                                bool& may_take_effect) {
  const std::string key = get_object_key(request.first_cell);
  if (request.operation.type == Type::read && uses_listing) co_return co_await list_object(handle, key);
  if (request.operation.type == Type::read) co_return co_await get_object(handle, key, request.first_cell);
  if (request.operation.value != 0) co_return co_await put_object(handle, key, request, may_take_effect);
  may_take_effect = true;
  FHV_TRY(co_return, co_await handle.execute(bucket::DeleteObjects{{key}}));
  co_return 0;
}

Task<Status> add_blobs(VolumeClient& volume, bool lists_pinned, BlobSet& blobs) {
  FHV_TRY_VALUE(co_return, page,
                co_await bucket::execute_operation(volume, bucket::ListShardBlobs{.lists_pinned = lists_pinned}));
  FHV_CHECK(page.reply.next_cursor.empty());
  for (const bucket::ShardBlob& blob : page.reply.blobs) blobs.emplace(blob.shard, blob.id);
  co_return Status();
}

Task<Result<BlobSet>> list_stored_blobs(VolumeClient& root) {
  BlobSet blobs;
  for (std::uint32_t index = 0; index < count_shards(root.get_configuration().properties); ++index) {
    FHV_TRY_VALUE(co_return, shard, co_await bucket::open_bucket_shard(root, index));
    FHV_TRY(co_return, co_await add_blobs(*shard, /*lists_pinned=*/true, blobs));
  }
  co_return blobs;
}

// Yields the objects or uploads of one range.
Task<Result<std::vector<bucket::ListEntry>>> list_range(VolumeClient& range, bool lists_uploads) {
  FHV_TRY_VALUE(co_return, status, co_await bucket::run_operation(range, bucket::DescribeRange{}));
  if (status.state.bounds.is_empty()) co_return std::vector<bucket::ListEntry>();
  FHV_TRY_VALUE(co_return, page,
                co_await bucket::run_operation(
                    range, bucket::ListEntries{.lists_uploads = lists_uploads, .from = status.state.bounds.start}));
  co_return page.entries;
}

// Aborts the abandoned uploads, until no range has had one or has changed for kSettlingTime.
Task<Status> settle_ranges(VolumeClient& root) {
  std::map<std::uint32_t, bucket::RangeState> states;
  bool has_changed = true;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor abort_uploads = [&](std::uint32_t index, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, status, co_await bucket::run_operation(range, bucket::DescribeRange{}));
    const auto uploads = co_await list_range(range, /*lists_uploads=*/true);
    has_changed |= std::exchange(states[index], status.state) != status.state || !status.is_idle() || !uploads ||
                   !uploads->empty();
    for (const bucket::ListEntry& entry : uploads.value_or(std::vector<bucket::ListEntry>()))
      FHV_TRY(co_return, co_await bucket::execute_operation(range, bucket::AbortUpload{entry.name, entry.upload}));
    co_return Status();
  };
  for (; std::exchange(has_changed, false); co_await sleep_for(kSettlingTime))
    FHV_TRY(co_return, co_await bucket::visit_ranges(root, abort_uploads));
  co_return Status();
}

Task<Status> check_ranges(Transport& transport, VolumeClient& root, bool has_versions, Report& report) {
  FHV_TRY_VALUE(co_return, violation, co_await find_bounds_violation(transport, root.get_configuration()));
  if (!violation.empty()) co_return make_error(ErrorCode::corrupt, "{}", violation);
  bucket::BucketInfo expected;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor add_objects = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, objects, co_await list_range(range, /*lists_uploads=*/false));
    expected.object_count += objects.size();
    for (const bucket::ListEntry& entry : objects) expected.used_bytes += std::max(entry.size, bucket::kMinimumCharge);
    FHV_TRY_VALUE(co_return, status, co_await bucket::run_operation(range, bucket::DescribeRange{}));
    if (status.state.version.count != 0)
      report.increment_counter(status.state.bounds.is_empty() ? "ranges.merged" : "ranges.split");
    if (status.state.version.epoch != HistoryPosition()) report.increment_counter("ranges.repaired");
    co_return Status();
  };
  FHV_TRY(co_return, co_await bucket::visit_ranges(root, add_objects));
  if (has_versions) co_return Status();
  FHV_TRY_VALUE(co_return, own, co_await bucket::run_operation(root, bucket::GetBucket{}));
  FHV_TRY_VALUE(co_return, totals, co_await bucket::add_range_totals(root, own));
  if (totals.object_count == expected.object_count && totals.used_bytes == expected.used_bytes) co_return Status();
  co_return make_error(ErrorCode::corrupt, "the totals are {} objects and {} bytes, but the listing has {} and {}",
                       totals.object_count, totals.used_bytes, expected.object_count, expected.used_bytes);
}

// Yields the number of blobs that the listed objects can have in other shards: one per part, or else per object.
Task<Result<std::size_t>> count_parts(VolumeClient& root) {
  std::size_t part_count = 0;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor add_parts = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, objects, co_await list_range(range, /*lists_uploads=*/false));
    for (const bucket::ListEntry& entry : objects) {
      const bucket::GetObject command{.key = entry.name, .includes_data = false};
      FHV_TRY_VALUE(co_return, object, co_await bucket::run_operation(range, command));
      if (bucket::has_blob_record(object.info)) part_count += std::max(object.info.part_count, 1U);
    }
    co_return Status();
  };
  FHV_TRY(co_return, co_await bucket::visit_ranges(root, add_parts));
  co_return part_count;
}

// Reads the owner's store, since no command shows whether a range's reclaim_delay_ms is that of an existing blob.
bool has_expiring_blob(SimulatedCluster& cluster, const Configuration& range) {
  const auto& entries = cluster.get_host(range.owner.name).get_image().get_copy(range.volume).content.get_entries();
  const std::string table = bucket::make_key(bucket::Table::expirations);
  return std::any_of(entries.lower_bound(make_key_address(table)),
                     entries.lower_bound(make_key_address(bucket::get_prefix_end(table))),
                     [](const auto& entry) { return !is_tombstone(entry.second.change.operation); });
}

Task<Status> compare_blobs(SimulatedCluster& cluster, Transport& transport, VolumeId root_id,
                           std::size_t max_blob_count, bool has_lost_writes, Report& report) {
  const std::unique_ptr<Client> client = create_client(transport, {60s});
  S3Process process(transport, *client);
  FHV_TRY_VALUE(co_return, root, co_await client->open_volume_by_id(root_id));
  FHV_TRY(co_return, co_await bucket::execute_operation(*root, bucket::GetBucket{}));
  if (may_split(root->get_configuration().properties)) FHV_TRY(co_return, co_await settle_ranges(*root));
  FHV_TRY_VALUE(co_return, initially_stored, co_await list_stored_blobs(*root));
  if (has_lost_writes) {
    FHV_TRY_VALUE(co_return, freed_count, co_await s3::sweep_data_shards(*root, /*batch_size=*/3));
    if (freed_count > 0) report.increment_counter("sweeps.after_loss", freed_count);
  }
  co_await process.reclaim_space(cluster, root);
  BlobSet expected;
  const bucket::RangeVisitor add_locations = [&](std::uint32_t, VolumeClient& range) {
    return add_blobs(range, /*lists_pinned=*/false, expected);
  };
  FHV_TRY(co_return, co_await bucket::visit_ranges(*root, add_locations));
  // The listings omit noncurrent versions.
  FHV_TRY_VALUE(co_return, named, co_await bucket::run_operation(*root, bucket::GetSettings{}));
  const bool has_versions = std::ranges::count(named.settings, bucket::kVersioningSetting, &bucket::Setting::name) != 0;
  if (has_range_shards(root->get_configuration().properties))
    FHV_TRY(co_return, co_await check_ranges(transport, *root, has_versions, report));
  FHV_TRY_VALUE(co_return, stored, co_await list_stored_blobs(*root));
  // A postponed split can have pinned further blobs meanwhile.
  const auto is_lost = [&](const auto& blob) { return !initially_stored.contains(blob) && !stored.contains(blob); };
  if (has_lost_writes) std::erase_if(expected, is_lost);
  if (!stored.empty()) report.increment_counter("compared_shard_blobs", stored.size());
  FHV_TRY_VALUE(co_return, part_count, co_await count_parts(*root));
  if (stored == expected && (has_lost_writes || has_versions || stored.size() <= std::min(part_count, max_blob_count)))
    co_return Status();
  for (const auto& [shard, id] : stored) {
    log_message(LogLevel::info, "shard {} holds the {} blob {:x}/{}", shard,
                expected.contains({shard, id}) ? "referenced" : "unreferenced", id.generation, id.sequence);
  }
  co_return make_error(ErrorCode::corrupt,
                       "the shards hold {} blobs, and the root refers to {} for {} of at most {} parts", stored.size(),
                       expected.size(), part_count, max_blob_count);
}

Task<> store_status(Task<Status> task, std::optional<Status>& status) { status = co_await task; }

}  // namespace

void scale_links_to_large_objects(Scenario& scenario) {
  for (NetworkOptions* network : {&scenario.cluster.network, &scenario.faulty_network})
    network->link_rate = network->link_rate / (scenario.cell_size + 2 * kKiB) * kLargeObjectSize;
}

void add_sharded_buckets(Scenario& scenario, std::uint64_t seed) {
  const bool splits = seed % 10 == 9;
  if (seed % 10 != 7 && !splits) return;
  scenario.cell_count = splits ? 8 : std::min<std::size_t>(4 * scenario.cell_count, 8);
  scenario.volumes.resize(std::min<std::size_t>(scenario.volumes.size(), 2));
  for (VolumeProperties* properties : {&scenario.volumes.front(), &scenario.temporary_volumes.front()})
    *properties = {.name = properties->name,
                   .kind = VolumeKind::bucket,
                   .shard_size = splits ? kSplittingShardSize : 2 * kLargeObjectSize};
  // The objects never reach it, but every range then needs an allowance.
  if (splits && seed % 3 == 0) scenario.volumes.front().size_bytes = kGiB;
  scale_links_to_large_objects(scenario);
  // A sweep would hide a leak, so only half of these runs have any.
  scenario.sweeps_buckets = seed % 20 < 10;
  for (const OperatorAction action : {OperatorAction::update, OperatorAction::verify})
    scenario.action_weights[std::to_underlying(action)] += 2;
}

struct S3Process::State {
  s3::Gateway gateway;
};

S3Process::S3Process(Transport& transport, Client& client) : state_(new State{{transport, client, {}}}) {}

S3Process::~S3Process() = default;

Task<Result<std::vector<std::uint64_t>>> S3Process::access_object(VolumeClient& root, CellRequest request) {
  const std::string name = root.get_configuration().properties.name;
  // A later bucket with the same name does not accept the key.
  const s3::AccessKey key{.id = bucket::KeyId{root.get_configuration().volume.value}, .name = name};
  for (bool has_added_key = false;; has_added_key = true) {
    s3::BucketHandle handle(state_->gateway, key, name, request.connection);
    bool may_take_effect = false;
    const bool uses_listing = may_split(root.get_configuration().properties) && draw_random() % 4 == 0;
    const s3::S3Result<std::uint64_t> result = co_await run_operation(handle, request, uses_listing, may_take_effect);
    if (result) co_return std::vector{*result};
    const s3::S3Error& error = result.error();
    if (error.has_kind(s3::kPreconditionFailed) || error.has_kind(s3::kNoSuchKey)) co_return std::vector{0UL};
    if (error.has_kind(s3::kAccessDenied) && !has_added_key &&
        co_await bucket::execute_operation(root, bucket::PutKey{key.id, s3::format_access_key(key)}))
      continue;
    // Without a lost write, a shard has every blob that the root names.
    if (request.operation.type == Type::read && error.message.contains("does not hold the data"))
      co_return std::vector{kMalformedValue};
    ErrorCode code = may_take_effect && error.has_kind(s3::kInternalError) ? ErrorCode::unknown : ErrorCode::busy;
    if (error.has_kind(s3::kNoSuchBucket)) code = ErrorCode::not_found;
    co_return make_error(code, "{}: {}", error.kind.code, error.message);
  }
}

Task<> S3Process::reclaim_space(SimulatedCluster& cluster, std::shared_ptr<VolumeClient> root) {
  bool has_work = true;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor check_range = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, state, co_await bucket::execute_operation(range, bucket::GetBucket{}));
    // Only a bucket that splits gets uploads. The delay of one that has ended remains, and exceeds the timeout.
    const bool is_delay_outdated = may_split(root->get_configuration().properties) &&
                                   state.reclaim_delay_ms > bucket::kUploadIdleMs / 2 &&
                                   !has_expiring_blob(cluster, range.get_configuration());
    if ((!state.reclaim_delay_ms || is_delay_outdated) && !state.has_releases) co_return Status();
    has_work = true;
    state_->gateway.reclaimer.observe_result({root, &range}, state);
    co_return Status();
  };
  for (;; co_await sleep_for(10s)) {
    has_work = false;
    if (co_await bucket::visit_ranges(*root, check_range) && !has_work) co_return;
  }
}

Task<> grow_bucket(Transport& transport, Configuration root, Report& report) {
  const std::uint32_t shard_count = count_shards(root.properties) + 1;
  if (has_parent(root.properties) || shard_count > kMaxRequestedShardCount) co_return;
  const Result<VolumeStatus> status = co_await update_volume(
      transport, root.properties.name, {.min_shard_count = shard_count, .expected_id = root.volume}, "operator");
  if (status && count_shards(status->configuration.properties) < shard_count)
    report.record_violation("growth lost: {}", format_configuration(status->configuration));
}

Task<> sweep_bucket(Transport& transport, VolumeId root_id, Report& report) {
  const std::unique_ptr<Client> client = create_client(transport, {1s});
  const Result<std::shared_ptr<VolumeClient>> root = co_await client->open_volume_by_id(root_id);
  if (root && co_await s3::sweep_data_shards(**root, /*batch_size=*/3))
    report.increment_counter("sweeps.during_faults");
}

void check_shard_blobs(SimulatedCluster& cluster, const Scenario& scenario, const Configuration& root,
                       bool has_lost_writes, Report& report) {
  if (!is_sharded_bucket(root.properties) || has_parent(root.properties) || root.is_deleted) return;
  log_message(LogLevel::info, "PHASE reclamation in {}", format_configuration(root));
  const std::unique_ptr<SimulatedCaller> caller = cluster.create_caller("op");
  std::optional<Status> status;
  const std::size_t object_count =
      scenario.cell_count + (scenario.modelled_kind == ModelledKind::none ? 0 : kModelledObjectCount);
  const std::size_t max_blob_count = object_count * (may_split(root.properties) ? kUploadPartCount : 1);
  caller->spawn(store_status(
      compare_blobs(cluster, caller->get_transport(), root.volume, max_blob_count, has_lost_writes, report), status));
  cluster.simulator.run_until([&] { return status.has_value(); }, kReclamationTimeout);
  if (status && *status) return;
  report.record_violation("shard blobs differ from the root's: {}: {}", format_configuration(root),
                          status ? status->error().message : "the reclamation does not end");
}

}  // namespace fhv::simulation
