#include "backup/claim_writes.h"

#include "fleet/scan.h"
#include "io/task_pool.h"
#include "ownership/shards.h"
#include "protocol/claim_messages.h"
#include "store/packed_changes.h"
#include "volume/snapshot/initial_keys.h"

namespace fhv::backup {
namespace {

constexpr CallOptions kWriteCall{Channel::bulk, 120s};

class WrittenContent final : public InitialContent {
 public:
  explicit WrittenContent(std::function<Task<Status>(const VolumeClaims&)> fill_volume)
      : fill_volume_(std::move(fill_volume)) {}

  Task<std::vector<Status>> fill_claims(const std::vector<VolumeClaims>& volumes) override {
    if (std::exchange(has_started_, true)) {
      co_return std::vector<Status>{make_error(ErrorCode::unreachable, "a node failed before volume '{}' was activated",
                                               volumes.front().front().properties.name)};
    }
    Status status = co_await fill_volume_(volumes.front());
    // `busy` would ask for other claims, and the outcome is known: these are never activated.
    if (!status && (status.error().code == ErrorCode::busy || is_outcome_unknown(status.error().code)))
      status.error().code = ErrorCode::unreachable;
    co_return std::vector{std::move(status)};
  }

 private:
  const std::function<Task<Status>(const VolumeClaims&)> fill_volume_;
  bool has_started_ = false;
};

}  // namespace

Task<Status> ClaimWriter::write_operations(std::uint32_t shard, std::vector<Operation> operations, ByteChain payload) {
  allocated_bytes_[shard] += get_total_size(payload);
  PackedChanges changes{.payload = std::move(payload)};
  changes.payload_checksum = compute_payload_checksum(changes.payload);
  for (Operation& operation : operations) {
    allocated_bytes_[shard] += operation.key.size() + operation.data.size();
    changes.batch.changes.push_back({sequence_, std::move(operation)});
  }
  return write_claim(claims_[shard], std::move(changes), /*is_last=*/false);
}

Task<Status> ClaimWriter::complete_claims(std::optional<snapshot::SnapshotInfo> snapshot) {
  if (snapshot) snapshot->shard_count = count_cut_shards(claims_.front().properties);
  std::vector<Task<Status>> completions;
  for (std::size_t shard = 0; shard < claims_.size(); ++shard) {
    ChangeBatch keys;
    if (snapshot)
      keys = snapshot::make_initial_keys(*snapshot, sequence_, claims_[shard].properties, allocated_bytes_[shard]);
    completions.push_back(write_claim(claims_[shard], pack_changes(std::move(keys)), /*is_last=*/true));
  }
  return await_first_failure(std::move(completions), kMaxConcurrentShardCount);
}

Task<Status> ClaimWriter::write_claim(const Configuration& claim, PackedChanges changes, bool is_last) {
  const WriteClaimRequest request{get_owner_target(claim), sequence_, std::move(changes), is_last};
  const Result<EmptyReply> reply = co_await transport_.call(claim.owner.name, request, kWriteCall);
  if (reply) co_return Status();
  co_return make_error(reply.error().code == ErrorCode::no_space ? ErrorCode::no_space : ErrorCode::unreachable,
                       "nodes {} and {} cannot store volume '{}': {}", claim.owner.name, claim.mirror.name,
                       get_display_name(claim.properties), reply.error().message);
}

Task<Status> create_written_volume(Transport& transport, VolumeSpec spec,
                                   std::function<Task<Status>(const VolumeClaims&)> fill_claims,
                                   std::string initiator) {
  WrittenContent content(std::move(fill_claims));
  std::vector<VolumeSpec> specs = {std::move(spec)};
  co_return (co_await create_filled_volumes(transport, std::move(specs), content, std::move(initiator))).front();
}

}  // namespace fhv::backup
