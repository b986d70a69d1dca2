#include "simulation/sharded_bucket.h"

#include "fleet/volumes.h"
#include "gateway/s3/shard_sweep.h"
#include "gateway/s3/transfer.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;
using BlobSet = std::set<std::pair<std::uint32_t, bucket::ShardBlobId>>;

constexpr std::size_t kLargeObjectSize = bucket::kMaxRootOnlySize + kShardSizeUnit;
constexpr std::uint32_t kMaxRequestedShardCount = 5;
constexpr Duration kReclamationTimeout = 3h;

// Most objects fit one chunk of a data shard. Some stay in the root, and a few have two chunks.
std::size_t get_object_size(std::uint64_t value) {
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
  co_return Bytes::concatenate(chunks) == encode_cell(value, cell, get_object_size(value)) ? value : kMalformedValue;
}

// Sets `may_take_effect` before the command that publishes the object.
Task<s3::S3Result<std::uint64_t>> put_object(s3::BucketHandle& handle, std::string key, CellRequest request,
                                             bool& may_take_effect) {
  const RegisterOperation& operation = request.operation;
  bucket::PutObject put = make_put(key, operation);
  const std::size_t size = get_object_size(operation.value);
  FHV_TRY(co_return, co_await handle.open_volume());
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

Task<s3::S3Result<std::uint64_t>> run_operation(s3::BucketHandle& handle, CellRequest request, bool& may_take_effect) {
  const std::string key = get_object_key(request.first_cell);
  if (request.operation.type == Type::read) co_return co_await get_object(handle, key, request.first_cell);
  if (request.operation.value != 0) co_return co_await put_object(handle, key, request, may_take_effect);
  may_take_effect = true;
  FHV_TRY(co_return, co_await handle.execute(bucket::DeleteObjects{{key}}));
  co_return 0;
}

Task<Status> add_blobs(VolumeClient& volume, BlobSet& blobs) {
  FHV_TRY_VALUE(co_return, page, co_await bucket::execute_operation(volume, bucket::ListShardBlobs{}));
  FHV_CHECK(page.reply.next_cursor.empty());
  for (const bucket::ShardBlob& blob : page.reply.blobs) blobs.emplace(blob.shard, blob.id);
  co_return Status();
}

Task<Result<BlobSet>> list_stored_blobs(VolumeClient& root) {
  BlobSet blobs;
  for (std::uint32_t index = 1; index < count_shards(root.get_configuration().properties); ++index) {
    FHV_TRY_VALUE(co_return, shard, co_await bucket::open_data_shard(root, index));
    FHV_TRY(co_return, co_await add_blobs(*shard, blobs));
  }
  co_return blobs;
}

Task<Status> compare_blobs(Transport& transport, VolumeId root_id, std::size_t object_count, bool has_lost_writes,
                           Report& report) {
  const std::unique_ptr<Client> client = create_client(transport, {60s});
  S3Process process(transport, *client);
  FHV_TRY_VALUE(co_return, root, co_await client->open_volume_by_id(root_id));
  FHV_TRY(co_return, co_await bucket::execute_operation(*root, bucket::GetBucket{}));
  FHV_TRY_VALUE(co_return, initially_stored, co_await list_stored_blobs(*root));
  if (has_lost_writes) {
    FHV_TRY_VALUE(co_return, freed_count, co_await s3::sweep_data_shards(*root, /*batch_size=*/3));
    if (freed_count > 0) report.increment_counter("sweeps.after_loss", freed_count);
  }
  co_await process.reclaim_space(root);
  BlobSet expected;
  FHV_TRY(co_return, co_await add_blobs(*root, expected));
  if (has_lost_writes) std::erase_if(expected, [&](const auto& blob) { return !initially_stored.contains(blob); });
  FHV_TRY_VALUE(co_return, stored, co_await list_stored_blobs(*root));
  if (!stored.empty()) report.increment_counter("compared_shard_blobs", stored.size());
  if (stored == expected && (has_lost_writes || stored.size() <= object_count)) co_return Status();
  co_return make_error(ErrorCode::corrupt, "the shards hold {} blobs, and the root refers to {} for {} objects",
                       stored.size(), expected.size(), object_count);
}

Task<> store_status(Task<Status> task, std::optional<Status>& status) { status = co_await task; }

}  // namespace

void add_sharded_buckets(Scenario& scenario, std::uint64_t seed) {
  if (seed % 10 != 7) return;
  scenario.cell_count = std::min<std::size_t>(4 * scenario.cell_count, 8);
  scenario.volumes.resize(std::min<std::size_t>(scenario.volumes.size(), 2));
  for (VolumeProperties* properties : {&scenario.volumes.front(), &scenario.temporary_volumes.front()})
    *properties = {.name = properties->name, .kind = VolumeKind::bucket, .shard_size = 2 * kLargeObjectSize};
  for (NetworkOptions* network : {&scenario.cluster.network, &scenario.faulty_network})
    network->link_rate = network->link_rate / (scenario.cell_size + 2 * kKiB) * kLargeObjectSize;
  // A sweep would hide a leak, so only half of these runs have any.
  scenario.sweeps_buckets = seed % 20 == 7;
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
    const s3::S3Result<std::uint64_t> result = co_await run_operation(handle, request, may_take_effect);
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

Task<> S3Process::reclaim_space(std::shared_ptr<VolumeClient> root) {
  for (;; co_await sleep_for(10s)) {
    const auto state = co_await bucket::execute_operation(*root, bucket::GetBucket{});
    if (state && !state->reclaim_delay_ms && !state->has_releases) co_return;
    if (state) state_->gateway.reclaimer.observe_result(root, *state);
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
  caller->spawn(store_status(
      compare_blobs(caller->get_transport(), root.volume, scenario.cell_count, has_lost_writes, report), status));
  cluster.simulator.run_until([&] { return status.has_value(); }, kReclamationTimeout);
  if (status && *status) return;
  report.record_violation("shard blobs differ from the root's: {}: {}", format_configuration(root),
                          status ? status->error().message : "the reclamation does not end");
}

}  // namespace fhv::simulation
