#include "volume/snapshot/executor.h"

#include "ownership/shards.h"
#include "volume/bucket/snapshot_support.h"

namespace fhv::snapshot {
namespace {

constexpr std::size_t kMaxFailureLength = 200;

template <typename Request>
Result<Bytes> execute_request(Transaction& transaction, const Request& command, const Bytes& data,
                              CommandExecutor execute_content_command) {
  if (file::kIsDataShardCommand<Request> && !file::is_data_shard(transaction.get_properties())) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' is no data shard of a file tree",
                      get_display_name(transaction.get_properties()));
  }
  if (std::is_same_v<Request, DescribeCut> && file::is_data_shard(transaction.get_properties())) {
    return make_error(ErrorCode::unsupported, "a clone of file tree '{}' needs a creator of version 0.5",
                      transaction.get_properties().name);
  }
  if constexpr (std::is_same_v<Request, ReadAt>) {
    FHV_TRY_VALUE(return, sequence, load_cut_sequence(transaction, command.cut));
    transaction.select_snapshot(sequence);
    return execute_content_command(transaction, command.command, data);
  } else if constexpr (std::is_same_v<Request, WriteDifference> || std::is_same_v<Request, WriteImport> ||
                       std::is_same_v<Request, WriteBucketImport> || std::is_same_v<Request, file::AppendBlob>) {
    FHV_TRY_VALUE(return, reply, run_command(transaction, command, data));
    return encode(reply);
  } else {
    FHV_TRY_VALUE(return, reply, run_command(transaction, command));
    return encode(reply);
  }
}

}  // namespace

Bytes encode_command(const Command& command) { return encode(command); }

Result<Command> decode_command(const Bytes& encoded) {
  Result<Command> command = decode<Command>(encoded);
  if (!command)
    return make_error(ErrorCode::invalid_argument, "malformed snapshot command of {} bytes", encoded.size());
  return command;
}

Failure make_stored_failure(const Error& error) { return {error.code, error.message.substr(0, kMaxFailureLength)}; }

Result<Bytes> execute_snapshot_command(Transaction& transaction, const Configuration& configuration,
                                       const Bytes& command, const Bytes& data,
                                       CommandExecutor execute_content_command) {
  FHV_TRY_VALUE(return, decoded, decode_command(command));
  if (const bool is_mutation = get_access(decoded) == Access::administrator_write;
      is_mutation == transaction.is_read_only()) {
    return make_error(ErrorCode::invalid_argument, "the snapshot command {} a request id",
                      is_mutation ? "requires" : "must not have");
  }
  if (!file::is_data_shard(transaction.get_properties())) {
    FHV_TRY(return, recover_from_accepted_loss(transaction, configuration));
  }
  return std::visit(
      [&](const auto& request) { return execute_request(transaction, request, data, execute_content_command); },
      decoded);
}

Status check_not_restoring(Transaction& transaction, const Bytes& command) {
  if (!transaction.get_value(make_key(KeyType::restore))) return {};
  if (transaction.get_properties().kind == VolumeKind::block && block::is_allowed_during_restore(command)) return {};
  if (transaction.get_properties().kind == VolumeKind::bucket &&
      bucket::is_allowed_during_restore(transaction, command))
    return {};
  return make_error(ErrorCode::busy, "volume '{}' is being restored from a snapshot or a backup",
                    transaction.get_properties().name);
}

}  // namespace fhv::snapshot
