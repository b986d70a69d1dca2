#pragma once

#include "client/client.h"
#include "ownership/shards.h"
#include "volume/bucket/commands.h"

namespace fhv::bucket {

template <typename Reply>
struct ClientResult : CommandResult<Reply> {
  Bytes data;  // The bytes that GetObject or ReadChunk returned.
};

// Runs `operation` on the bucket `volume`, which must outlive the task, on behalf of `key` or else of an administrator.
// Errors are those of VolumeClient::execute; the bucket's own answer is the result's `outcome`. `connection` is as
// in IoCall.
template <typename Operation>
Task<Result<ClientResult<typename Operation::Reply>>> execute_operation(VolumeClient& volume, Operation operation,
                                                                        Bytes data = {},
                                                                        std::optional<KeyId> key = std::nullopt,
                                                                        CallerConnection* connection = nullptr) {
  using Reply = typename Operation::Reply;
  Result<IoReply> reply = co_await volume.execute({.command = encode(Command{key, std::move(operation)}),
                                                   .data = std::move(data),
                                                   .is_mutation = Operation::kIsMutation,
                                                   .connection = connection});
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  Result<CommandResult<Reply>> decoded = decode<CommandResult<Reply>>(reply->result);
  if (!decoded) co_return make_error(ErrorCode::unknown, "malformed bucket reply of {} bytes", reply->result.size());
  ClientResult<Reply> result{std::move(*decoded), reply->data.empty() ? Bytes() : std::move(reply->data.front())};
  if constexpr (std::is_same_v<Reply, ObjectReply>) {
    if (result.data.empty()) result.data = std::move(result.reply.inline_data);
  }
  co_return result;
}

// Yields the handle of data shard `index`. A reply of `root` that names the shard has made its map current.
inline Task<Result<std::shared_ptr<VolumeClient>>> open_data_shard(VolumeClient& root, std::uint32_t index) {
  const Configuration& configuration = root.get_configuration();
  if (index == 0 || index >= count_shards(configuration.properties)) {
    co_return make_error(ErrorCode::corrupt, "bucket '{}' has no data shard {}", configuration.properties.name, index);
  }
  co_return co_await root.open_shard(get_shard_id(configuration.volume, configuration.properties, index));
}

}  // namespace fhv::bucket
