// A full stream is written into the claims of a new volume, which is activated only after the stream's end.

#include "backup/import.h"
#include "base/try.h"
#include "base/visible_text.h"
#include "fleet/initial_content.h"
#include "fleet/scan.h"
#include "io/task_pool.h"
#include "ownership/shards.h"
#include "protocol/claim_messages.h"
#include "store/packed_changes.h"
#include "volume/file/snapshot_support.h"
#include "volume/snapshot/initial_keys.h"

namespace fhv::backup {
namespace {

constexpr Sequence kImportSequence = 1;
constexpr std::size_t kWindowBytes = 24 * kMiB;
constexpr CallOptions kWriteCall{Channel::bulk, 120s};

class StreamContent final : public InitialContent {
 public:
  StreamContent(Transport& transport, StreamInput& input, const StreamHeader& header)
      : transport_(transport), input_(input), snapshot_(make_snapshot_info(header)), id_bound_(header.id_bound) {}

  Task<std::vector<Status>> fill_claims(const std::vector<VolumeClaims>& volumes) override {
    if (std::exchange(has_read_input_, true)) {
      co_return std::vector<Status>{make_error(ErrorCode::unreachable, "a node failed before volume '{}' was activated",
                                               volumes.front().front().properties.name)};
    }
    co_return std::vector{co_await fill_volume(volumes.front())};
  }

 private:
  Task<Status> fill_volume(const VolumeClaims& claims) {
    std::map<VolumeId, std::uint64_t> allocated_bytes;
    const auto write_batch = [&](ShardBatch batch) {
      allocated_bytes[claims[batch.shard_index].volume] += get_total_size(batch.payload) + batch.record_bytes;
      PackedChanges changes{.payload = std::move(batch.payload)};
      changes.payload_checksum = compute_payload_checksum(changes.payload);
      for (Operation& operation : batch.operations) {
        if (operation.type != Operation::Type::punch_extent)
          changes.batch.changes.push_back({kImportSequence, std::move(operation)});
      }
      return write_claim(claims[batch.shard_index], std::move(changes), /*is_last=*/false);
    };
    FHV_TRY(co_return, co_await input_.copy_extents(claims.front().properties, kWindowBytes, write_batch));
    if (claims.front().properties.kind == VolumeKind::file) {
      KeyValue record = file::make_initial_id_record(claims.front().volume, id_bound_);
      ShardBatch batch{.operations = {{.key = std::move(record.key), .data = std::move(record.value)}}};
      FHV_TRY(co_return, co_await write_batch(std::move(batch)));
    }
    snapshot_.shard_count = static_cast<std::uint32_t>(claims.size());
    std::vector<Task<Status>> completions;
    for (const Configuration& claim : claims) {
      ChangeBatch keys = snapshot::make_initial_keys(snapshot_, kImportSequence, !has_parent(claim.properties),
                                                     allocated_bytes[claim.volume]);
      completions.push_back(write_claim(claim, pack_changes(std::move(keys)), /*is_last=*/true));
    }
    co_return co_await await_first_failure(std::move(completions), kMaxConcurrentShardCount);
  }

  Task<Status> write_claim(const Configuration& claim, PackedChanges changes, bool is_last) {
    const WriteClaimRequest request{get_owner_target(claim), kImportSequence, std::move(changes), is_last};
    const Result<EmptyReply> reply = co_await transport_.call(claim.owner.name, request, kWriteCall);
    if (reply) co_return Status();
    // The input cannot be read again for other nodes, and the outcome is known: the claim is never activated.
    co_return make_error(reply.error().code == ErrorCode::no_space ? ErrorCode::no_space : ErrorCode::unreachable,
                         "nodes {} and {} cannot store volume '{}': {}", claim.owner.name, claim.mirror.name,
                         get_display_name(claim.properties), reply.error().message);
  }

  Transport& transport_;
  StreamInput& input_;
  snapshot::SnapshotInfo snapshot_;
  const std::uint64_t id_bound_;
  bool has_read_input_ = false;
};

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
  StreamContent content(transport, input, header);
  std::vector<VolumeSpec> specs = {std::move(spec)};
  co_return (co_await create_filled_volumes(transport, std::move(specs), content, std::move(initiator))).front();
}

Task<Result<StreamHeader>> import_stream(Transport& transport, StreamInput& input, VolumeSpec spec,
                                         std::string initiator) {
  FHV_TRY_VALUE(co_return, header, co_await input.read_header());
  if (header.base) {
    FHV_TRY(co_return, co_await import_increment(transport, input, header, spec.properties.name, initiator));
  } else {
    FHV_TRY(co_return, co_await import_new_volume(transport, input, header, spec, initiator));
  }
  co_return header;
}

}  // namespace fhv::backup
