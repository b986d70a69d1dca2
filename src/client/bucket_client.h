#pragma once

#include "client/client.h"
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

}  // namespace fhv::bucket
