#include "fleet/tenant_sizes.h"

#include "client/bucket_snapshot.h"
#include "client/snapshot_client.h"
#include "fleet/shards.h"
#include "fleet/tenant_scan.h"
#include "fleet/volumes.h"
#include "io/task_pool.h"

namespace fhv {
namespace {

constexpr CallOptions kCatalogCall{.channel = Channel::data, .timeout = 2s};
constexpr Duration kRetryTimeout = 5s;  // Outlasts a failover.
constexpr std::size_t kMaxCatalogCallCount = 256;

// It asks the owner that the scan has found first, since a client would locate each volume again.
Task<Result<snapshot::Catalog>> read_catalog(Transport& transport, const VolumeView& root) {
  const Configuration& configuration = root.configuration;
  if (root.state == VolumeState::unknown || root.complete_copies.empty())
    co_return make_error(ErrorCode::unreachable, "volume '{}' is unavailable", configuration.properties.name);
  const IoRequest request{.target = get_owner_target(configuration),
                          .snapshot_command = snapshot::encode_command(snapshot::List{})};
  if (const Result<IoReply> reply = co_await transport.call(configuration.owner.name, request, kCatalogCall))
    co_return decode<snapshot::Catalog>(reply->result);
  const std::unique_ptr<Client> client = create_client(transport, {kRetryTimeout});
  FHV_TRY_VALUE(co_return, volume, co_await client->open_volume_by_id(configuration.volume));
  co_return co_await snapshot::fetch_catalog(*volume);
}

// Leaves `byte_count` empty if `root` is unavailable.
Task<Status> read_charged_bytes(Transport& transport, const VolumeView& root,
                                std::optional<std::uint64_t>& byte_count) {
  Result<snapshot::Catalog> catalog;
  if (root.configuration.generation != 0) catalog = co_await read_catalog(transport, root);
  if (!catalog) co_return Status();
  const bool is_bucket = root.configuration.properties.kind == VolumeKind::bucket;
  byte_count = 0;
  for (const snapshot::SnapshotInfo& info : catalog->snapshots) {
    // The volume can have grown between the request and the cut.
    if (info.charged_bytes != 0) *byte_count += std::max(info.charged_bytes, is_bucket ? 0 : info.size_bytes);
  }
  co_return Status();
}

std::uint64_t take_bytes(auto& bytes_by_key, const auto& key) {
  const auto entry = bytes_by_key.extract(key);
  return entry ? entry.mapped() : 0;
}

Task<Status> add_range_bytes(VolumeClient& root, std::uint64_t cut, std::uint32_t index, std::uint64_t& total_bytes) {
  FHV_TRY_VALUE(co_return, range, co_await bucket::open_snapshot_shard(root, cut, index));
  FHV_TRY_VALUE(co_return, info, co_await bucket::run_operation(*range, bucket::GetBucket{}));
  total_bytes += info.used_bytes;
  co_return Status();
}

}  // namespace

std::uint64_t get_counted_bytes(const FleetView& view, const VolumeView& root, std::uint64_t size_bytes,
                                std::uint64_t charged_bytes) {
  const VolumeKind kind = root.configuration.properties.kind;
  if (kind == VolumeKind::bucket) return charged_bytes;
  if (kind == VolumeKind::block) return size_bytes + charged_bytes;
  return std::max(size_bytes + charged_bytes, ShardSet(view, root).merge_shards().allocated_bytes);
}

Task<std::uint64_t> fetch_charged_bytes(Transport& transport, const FleetView& view, const VolumeView& root) {
  std::optional<std::uint64_t> byte_count;
  std::ignore = co_await read_charged_bytes(transport, root, byte_count);
  co_return byte_count ? *byte_count : ShardSet(view, root).merge_shards().snapshot_bytes;
}

std::vector<const VolumeView*> list_counted_volumes(const FleetView& view, const std::string& tenant) {
  std::vector<const VolumeView*> volumes;
  for (const auto& [id, volume] : view.volumes) {
    const VolumeProperties& properties = volume.configuration.properties;
    if (properties.tenant == tenant && !has_parent(properties) && !volume.configuration.is_deleted)
      volumes.push_back(&volume);
  }
  return volumes;
}

Task<Result<bucket::TenantQuota>> read_recount_base(VolumeClient& key_volume) {
  FHV_TRY_VALUE(co_return, result, co_await bucket::execute_operation(key_volume, bucket::GetTenantQuota{true}));
  co_return std::move(result.reply);
}

Task<TenantSizes> count_tenant_sizes(Transport& transport, const FleetView& view, const std::string& tenant,
                                     const bucket::TenantQuota& base) {
  const std::vector<const VolumeView*> roots = list_counted_volumes(view, tenant);
  std::vector<std::optional<std::uint64_t>> charges(roots.size());
  std::vector<Task<Status>> reads;
  reads.reserve(roots.size());
  for (std::size_t index = 0; index < roots.size(); ++index)
    reads.push_back(read_charged_bytes(transport, *roots[index], charges[index]));
  std::ignore = co_await await_first_failure(std::move(reads), kMaxCatalogCallCount);

  std::map<std::string, std::uint64_t> held_bytes;
  for (const bucket::HeldVolume& held : base.held_volumes) held_bytes[held.name] += held.byte_count;
  std::map<VolumeId, std::uint64_t> stored_charges;
  for (const bucket::SnapshotCharge& stored : base.snapshot_charges) stored_charges[stored.volume] = stored.byte_count;
  TenantSizes sizes{.recount = {.added_bytes = base.added_bytes}};
  std::vector<bucket::ChargeChange>& changes = sizes.recount.charge_changes;
  for (std::size_t index = 0; index < roots.size(); ++index) {
    const Configuration& root = roots[index]->configuration;
    const std::uint64_t stored_bytes = take_bytes(stored_charges, root.volume);
    const std::uint64_t charged_bytes =
        charges[index] ? *charges[index]
                       : std::max(stored_bytes, ShardSet(view, *roots[index]).merge_shards().snapshot_bytes);
    if (charges[index] && charged_bytes != stored_bytes)
      changes.push_back({{root.volume, charged_bytes}, stored_bytes});
    const std::uint64_t byte_count = get_counted_bytes(view, *roots[index], root.properties.size_bytes, charged_bytes);
    sizes.byte_count += byte_count;
    // A bucket gives its name to a new disk or tree, and stays (R25).
    const bool is_bucket = root.properties.kind == VolumeKind::bucket;
    const std::uint64_t held_byte_count = is_bucket ? 0 : take_bytes(held_bytes, root.properties.name);
    sizes.recount.provisioned_bytes += byte_count - std::min(byte_count, held_byte_count);
  }
  for (const auto& [volume, stored_bytes] : stored_charges) changes.push_back({{volume, 0}, stored_bytes});
  changes.resize(std::min(changes.size(), bucket::kMaxChargeChangeCount));  // Later recounts make the rest.
  co_return sizes;
}

Task<Result<std::uint64_t>> recount_tenant_sizes(Transport& transport, VolumeClient& key_volume, std::string tenant,
                                                 bucket::TenantQuota& quota) {
  FHV_TRY_VALUE(co_return, base, co_await read_recount_base(key_volume));
  FHV_TRY_VALUE(co_return, view, co_await scan_whole_tenant(transport, tenant));
  const TenantSizes sizes = co_await count_tenant_sizes(transport, view, tenant, base);
  const bucket::UpdateTenantQuota command{.recount = sizes.recount};
  FHV_TRY_VALUE(co_return, result, co_await bucket::execute_operation(key_volume, command));
  quota = result.reply;
  co_return sizes.byte_count;
}

Task<Result<std::uint64_t>> measure_bucket_cut(VolumeClient& root, std::uint64_t cut, std::uint32_t shard_count) {
  std::uint64_t byte_count = 0;
  // The root's reply also makes its map current.
  FHV_TRY(co_return, co_await add_range_bytes(root, cut, 0, byte_count));
  std::vector<Task<Status>> additions;
  for (const std::uint32_t index : list_shard_indexes(root.get_configuration().properties, ShardType::range)) {
    if (index < shard_count) additions.push_back(add_range_bytes(root, cut, index, byte_count));
  }
  FHV_TRY(co_return, co_await await_first_failure(std::move(additions), kMaxConcurrentShardCount));
  co_return std::max<std::int64_t>(static_cast<std::int64_t>(byte_count), 0);
}

Task<Result<std::uint64_t>> measure_bucket(VolumeClient& root) {
  FHV_TRY_VALUE(co_return, info, co_await bucket::run_operation(root, bucket::GetBucket{}));
  FHV_TRY_VALUE(co_return, totals, co_await bucket::add_range_totals(root, info));
  co_return totals.used_bytes;
}

bucket::HoldId make_restore_hold_id(VolumeId root_id, snapshot::SnapshotId snapshot_id) {
  return bucket::HoldId{root_id.value ^ snapshot_id.value};
}

Task<bool> may_have_tenant_quota(VolumeClient& root) {
  const Result<bucket::SettingsPage> page = co_await bucket::run_operation(root, bucket::ReadSettings{});
  co_return !page || page->is_metered;
}

}  // namespace fhv
