// A full stream is written into the claims of a new volume, which is activated only after the stream's end.

#include "backup/claim_writes.h"
#include "backup/import.h"
#include "backup/new_bucket.h"
#include "base/log.h"
#include "base/try.h"
#include "base/visible_text.h"
#include "ownership/bucket_names.h"
#include "volume/file/snapshot_support.h"

namespace fhv::backup {
namespace {

constexpr Sequence kImportSequence = 1;
constexpr std::size_t kWindowBytes = 24 * kMiB;

Task<Status> fill_with_extents(Transport& transport, StreamInput& input, const StreamHeader& header,
                               const VolumeClaims& claims) {
  ClaimWriter writer(transport, claims, kImportSequence);
  const auto write_batch = [&](ShardBatch batch) {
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
  co_return co_await writer.complete_claims(make_snapshot_info(header));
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

}  // namespace

Task<Status> import_new_volume(Transport& transport, StreamInput& input, const StreamHeader& header, VolumeSpec spec,
                               std::string initiator) {
  FHV_TRY(co_return, snapshot::validate_snapshot_name(header.snapshot.name));
  spec.properties.kind = header.kind;
  spec.properties.size_bytes = header.size_bytes;
  spec.properties.iops_limit = header.iops_limit;
  spec.properties.bandwidth_limit = header.bandwidth_limit;
  if (spec.properties.tenant.empty()) spec.properties.tenant = header.tenant;
  FHV_TRY(co_return, validate_visible_text("tenant", spec.properties.tenant));
  if (spec.properties.shard_size == 0 && !spec.properties.is_kept_whole) spec.properties.shard_size = header.shard_size;
  if (header.kind == VolumeKind::bucket) {
    NewBucketContent content{[&] { return input.read_bucket_items(); }, header.bucket_settings,
                             header.large_object_bytes, make_snapshot_info(header)};
    co_return co_await create_filled_bucket(transport, std::move(spec), std::move(content), std::move(initiator));
  }
  const auto fill_claims = [&](const VolumeClaims& claims) {
    return fill_with_extents(transport, input, header, claims);
  };
  co_return co_await create_written_volume(transport, std::move(spec), fill_claims, std::move(initiator));
}

Task<Result<StreamHeader>> import_stream(Transport& transport, StreamInput& input, VolumeSpec spec,
                                         ImportOptions options) {
  FHV_TRY_VALUE(co_return, header, co_await input.read_header());
  remove_foreign_policy(header, spec.properties.name);
  if (header.base) {
    FHV_TRY(co_return, co_await import_increment(transport, input, header, spec.properties.name, options));
  } else {
    FHV_TRY(co_return, co_await import_new_volume(transport, input, header, spec, options.initiator));
  }
  co_return header;
}

}  // namespace fhv::backup
