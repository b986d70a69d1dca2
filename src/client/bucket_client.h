#pragma once

#include <functional>
#include <map>

#include "base/try.h"
#include "client/client.h"
#include "ownership/shards.h"
#include "volume/bucket/commands.h"

namespace fhv::bucket {

template <typename Reply>
struct ClientResult : CommandResult<Reply> {
  Bytes data;  // The bytes that GetObject, ReadChunk or ReadSlice returned.
};

// Runs `operation` on the bucket `volume`, which must outlive the task, on behalf of `key` or else of an administrator.
// Errors are those of VolumeClient::execute; the bucket's own answer is the result's `outcome`. `connection` and
// `may_take_effect` are as in IoCall, and `settings_epoch` and `billing` as in Command.
template <typename Operation>
Task<Result<ClientResult<typename Operation::Reply>>> execute_operation(
    VolumeClient& volume, Operation operation, Bytes data = {}, std::optional<KeyId> key = std::nullopt,
    CallerConnection* connection = nullptr, std::optional<SettingsEpoch> settings_epoch = std::nullopt,
    Billing billing = {}, bool* may_take_effect = nullptr) {
  using Reply = typename Operation::Reply;
  Result<IoReply> reply = co_await volume.execute(
      {.command = encode(Command{
           .key = key, .operation = std::move(operation), .settings_epoch = settings_epoch, .billing = billing}),
       .data = std::move(data),
       .is_mutation = Operation::kIsMutation,
       .connection = connection,
       .may_take_effect = may_take_effect});
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  Result<CommandResult<Reply>> decoded = decode<CommandResult<Reply>>(reply->result);
  if (!decoded) co_return make_error(ErrorCode::unknown, "malformed bucket reply of {} bytes", reply->result.size());
  ClientResult<Reply> result{
      std::move(*decoded), reply->data.size() == 1 ? std::move(reply->data.front()) : Bytes::concatenate(reply->data)};
  if constexpr (std::is_same_v<Reply, ObjectReply>) {
    if (result.data.empty()) result.data = std::move(result.reply.inline_data);
  }
  co_return result;
}

inline std::unexpected<Error> make_outcome_error(const VolumeClient& volume, Outcome outcome) {
  const std::string name = get_display_name(volume.get_configuration().properties);
  if (outcome == Outcome::bucket_closed) return make_error(ErrorCode::not_found, "bucket '{}' is closed", name);
  return make_error(ErrorCode::busy, "bucket '{}' refused a command with outcome {}", name,
                    std::to_underlying(outcome));
}

// For an administrator's command that has no expected outcome but `ok`.
template <typename Operation>
Task<Result<typename Operation::Reply>> run_operation(VolumeClient& volume, Operation operation) {
  FHV_TRY_VALUE(co_return, result, co_await execute_operation(volume, std::move(operation)));
  if (result.outcome != Outcome::ok) co_return make_outcome_error(volume, result.outcome);
  co_return std::move(result.reply);
}

// In the following, the references must outlive the task.

// Yields the handle of shard `index`. That of shard 0 does not own `root`.
Task<Result<std::shared_ptr<VolumeClient>>> open_bucket_shard(VolumeClient& root, std::uint32_t index);

using RangeVisitor = std::function<Task<Status>(std::uint32_t index, VolumeClient& range)>;
// Visits the range shards in the map that `root` has last seen, concurrently and also after a failure.
Task<Status> visit_range_shards(VolumeClient& root, const RangeVisitor& visit_range);
// Visits `root` first.
Task<Status> visit_ranges(VolumeClient& root, const RangeVisitor& visit_range);

// By shard index.
Task<Result<std::map<std::uint32_t, RangeStatus>>> describe_ranges(VolumeClient& root);
Task<Result<std::vector<RangeEntry>>> read_range_directory(VolumeClient& root);
// Adds the range shards to `totals`, which is the root's reply to GetBucket.
Task<Result<BucketInfo>> add_range_totals(VolumeClient& root, BucketInfo totals);

// Frees the expired data of `volume` now, up to a bounded amount.
Task<> reclaim_expired_data(VolumeClient& volume);

}  // namespace fhv::bucket
