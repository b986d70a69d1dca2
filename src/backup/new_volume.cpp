// A full stream is written into the claims of a new volume, which is activated only after the stream's end.

#include "backup/claim_writes.h"
#include "backup/import.h"
#include "backup/new_bucket.h"
#include "base/log.h"
#include "base/try.h"
#include "base/visible_text.h"
#include "fleet/scan.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"
#include "volume/bucket/bucket.h"
#include "volume/file/snapshot_support.h"

namespace fhv::backup {
namespace {

constexpr Sequence kImportSequence = 1;
constexpr std::size_t kWindowBytes = 24 * kMiB;
// A header makes an import create more shards than this only if they have at least kMinNumerousShardSize.
constexpr std::uint64_t kMaxSmallShardCount = 256;
constexpr std::uint64_t kMinNumerousShardSize = kGiB;

Task<Status> fill_with_extents(Transport& transport, StreamInput& input, const StreamHeader& header,
                               const VolumeClaims& claims, const ImportOptions& options) {
  if (options.admission != nullptr) co_await options.admission->confirm_size();
  FHV_TRY(co_return, co_await options.confirm_lock());
  ClaimWriter writer(transport, claims, kImportSequence);
  std::uint64_t data_bytes = 0;
  const auto write_batch = [&](ShardBatch batch) {
    data_bytes += get_total_size(batch.payload);
    std::erase_if(batch.operations,
                  [](const Operation& operation) { return operation.type == Operation::Type::punch_extent; });
    return writer.write_operations(batch.shard_index, std::move(batch.operations), std::move(batch.payload));
  };
  FHV_TRY(co_return, co_await input.copy_extents(claims.front().properties, kWindowBytes, write_batch));
  if (header.kind == VolumeKind::file) {
    KeyValue record = file::make_initial_id_record(claims.front().volume, header.id_bound);
    ShardBatch batch{.operations = {{.key = std::move(record.key), .data = std::move(record.value)}}};
    FHV_TRY(co_return, co_await write_batch(std::move(batch)));
  }
  FHV_TRY(co_return, co_await options.admit_content(data_bytes));
  co_return co_await writer.complete_claims(make_snapshot_info(header));
}

// The end of the stream is passed on only if the bucket's `used_bytes` are admitted.
Task<Result<std::vector<BucketItem>>> read_admitted_items(StreamInput& input, const ImportOptions& options,
                                                          std::uint64_t& used_bytes) {
  FHV_TRY_VALUE(co_return, items, co_await input.read_bucket_items());
  for (const BucketItem& item : items) {
    if (const auto* change = std::get_if<bucket::VersionChange>(&item))
      used_bytes += bucket::get_charge(change->version.size, change->version.key, change->version.attributes);
  }
  if (items.empty()) FHV_TRY(co_return, co_await options.admit_content(used_bytes));
  co_return std::move(items);
}

// A gateway would refuse every request to a bucket whose policy names another. The policy can have limited the grants
// of the ACLs, so those are suspended.
void remove_foreign_policy(StreamHeader& header, std::string_view name) {
  const auto is_policy = [](const bucket::Setting& setting) { return setting.name == bucket::kPolicySetting; };
  if (get_original_name(header.volume_name) == get_original_name(name) ||
      std::erase_if(header.bucket_settings.settings, is_policy) == 0)
    return;
  header.bucket_settings.are_grants_suspended = true;
  log_message(LogLevel::warning, "the policy of bucket '{}' is not imported, since the bucket's name is now '{}'",
              header.volume_name, name);
}

// An import creates its shards before any content confirms the header.
Task<> limit_shard_count(Transport& transport, StreamHeader& header) {
  if (header.large_object_bytes > kMinNumerousShardSize) {
    std::uint64_t capacity_bytes = 0;
    for (const NodeView& node : co_await query_nodes(transport, transport.list_nodes()))
      capacity_bytes += node.status ? node.status->capacity_bytes : 0;
    header.large_object_bytes = std::min(header.large_object_bytes, capacity_bytes);
  }
  const std::uint64_t byte_count = header.kind == VolumeKind::block ? header.size_bytes : header.large_object_bytes;
  while (header.shard_size != 0 && header.shard_size < kMinNumerousShardSize &&
         byte_count / header.shard_size > kMaxSmallShardCount)
    header.shard_size *= 2;
}

}  // namespace

Task<Status> import_new_volume(Transport& transport, StreamInput& input, const StreamHeader& header, VolumeSpec spec,
                               ImportOptions options) {
  FHV_TRY(co_return, snapshot::validate_snapshot_name(header.snapshot.name));
  spec.properties.kind = header.kind;
  spec.properties.size_bytes = header.size_bytes;
  spec.properties.iops_limit = header.iops_limit;
  spec.properties.bandwidth_limit = header.bandwidth_limit;
  if (spec.properties.tenant.empty()) spec.properties.tenant = header.tenant;
  FHV_TRY(co_return, validate_visible_text("tenant", spec.properties.tenant));
  if (spec.properties.shard_size == 0 && !spec.properties.is_kept_whole) {
    spec.properties.shard_size = header.shard_size;
    spec.properties.is_kept_whole = header.is_kept_whole;
  }
  if (options.admission != nullptr)
    FHV_TRY(co_return, co_await options.admission->admit_volume(spec.properties, std::nullopt));
  if (header.kind == VolumeKind::bucket) {
    std::uint64_t used_bytes = 0;
    NewBucketContent content{[&] { return read_admitted_items(input, options, used_bytes); }, header.bucket_settings,
                             header.large_object_bytes, make_snapshot_info(header), options.lock_observer};
    co_return co_await create_filled_bucket(transport, std::move(spec), std::move(content), options.initiator);
  }
  const auto fill_claims = [&](const VolumeClaims& claims) {
    return fill_with_extents(transport, input, header, claims, options);
  };
  co_return co_await create_written_volume(transport, std::move(spec), fill_claims, options.initiator);
}

Task<Result<StreamHeader>> import_stream(Transport& transport, StreamInput& input, VolumeSpec spec,
                                         ImportOptions options) {
  FHV_TRY_VALUE(co_return, header, co_await input.read_header());
  remove_foreign_policy(header, spec.properties.name);
  co_await limit_shard_count(transport, header);
  if (options.admission != nullptr) FHV_TRY(co_return, co_await options.admission->admit_header(header, spec));
  if (header.base) {
    FHV_TRY(co_return, co_await import_increment(transport, input, header, spec.properties.name, options));
  } else {
    FHV_TRY(co_return, co_await import_new_volume(transport, input, header, spec, options));
  }
  co_return header;
}

}  // namespace fhv::backup
