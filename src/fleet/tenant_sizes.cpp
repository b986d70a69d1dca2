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

Task<Status> add_counted_bytes(Transport& transport, const FleetView& view, const VolumeView& root,
                               std::uint64_t& total_bytes) {
  const std::uint64_t charged_bytes = co_await fetch_charged_bytes(transport, view, root);
  total_bytes += get_counted_bytes(view, root, root.configuration.properties.size_bytes, charged_bytes);
  co_return Status();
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
  if (root.configuration.generation == 0) co_return 0;
  const Result<snapshot::Catalog> catalog = co_await read_catalog(transport, root);
  if (!catalog) co_return ShardSet(view, root).merge_shards().snapshot_bytes;
  const bool is_bucket = root.configuration.properties.kind == VolumeKind::bucket;
  std::uint64_t byte_count = 0;
  for (const snapshot::SnapshotInfo& info : catalog->snapshots) {
    // The volume can have grown between the request and the cut.
    if (info.charged_bytes != 0) byte_count += std::max(info.charged_bytes, is_bucket ? 0 : info.size_bytes);
  }
  co_return byte_count;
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

Task<std::uint64_t> count_tenant_sizes(Transport& transport, const FleetView& view, const std::string& tenant) {
  std::uint64_t byte_count = 0;
  std::vector<Task<Status>> additions;
  for (const VolumeView* root : list_counted_volumes(view, tenant))
    additions.push_back(add_counted_bytes(transport, view, *root, byte_count));
  std::ignore = co_await await_first_failure(std::move(additions), kMaxCatalogCallCount);
  co_return byte_count;
}

Task<Result<std::uint64_t>> recount_tenant_sizes(Transport& transport, VolumeClient& key_volume, std::string tenant,
                                                 bucket::TenantQuota& quota) {
  const std::uint64_t added_bytes = quota.added_bytes;
  FHV_TRY_VALUE(co_return, view, co_await scan_whole_tenant(transport, tenant));
  const std::uint64_t byte_count = co_await count_tenant_sizes(transport, view, tenant);
  const bucket::UpdateTenantQuota command{.recount = {{byte_count, added_bytes}}};
  FHV_TRY_VALUE(co_return, result, co_await bucket::execute_operation(key_volume, command));
  quota = result.reply;
  co_return byte_count;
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

Task<bool> may_have_tenant_quota(VolumeClient& root) {
  const Result<bucket::SettingsPage> page = co_await bucket::run_operation(root, bucket::ReadSettings{});
  co_return !page || page->is_metered;
}

}  // namespace fhv
