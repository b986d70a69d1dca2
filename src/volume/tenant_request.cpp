#include "volume/tenant_request.h"

#include <algorithm>

#include "base/codec.h"
#include "ownership/shards.h"
#include "volume/block/commands.h"
#include "volume/bucket/commands.h"
#include "volume/file/commands.h"
#include "volume/request_class.h"
#include "volume/snapshot/commands.h"

namespace fhv {
namespace {

using Measure = std::optional<UsageCounters>;

template <typename... Alternatives>
bool holds_any(const auto& variant) {
  return (std::holds_alternative<Alternatives>(variant) || ...);
}

Measure accept_result(const IoReply&) { return UsageCounters{}; }

// A client resends a modification whose epoch was rejected.
Measure measure_modification(const IoReply& reply) {
  return block::is_rejection(reply.result) ? Measure() : UsageCounters{};
}

// A tenant's credential can set `is_continued` too, so it holds only where a client must divide a request.
TenantRequest inspect_block_command(const VolumeProperties& properties, const block::Command& command,
                                    std::uint64_t data_bytes) {
  const auto count_request = [&](const auto& part, std::uint64_t length) -> std::uint64_t {
    const bool is_at_limit = part.offset + length == get_local_size(properties) || length == block::kMaxZeroLength;
    return part.is_continued && is_at_limit ? 0 : 1;
  };
  if (const auto* read = std::get_if<block::Read>(&command))
    return {true, accept_result, {count_request(*read, read->length)}};
  if (const auto* write = std::get_if<block::Write>(&command))
    return {true, measure_modification, {count_request(*write, data_bytes), 0, data_bytes}};
  if (const auto* zero = std::get_if<block::Zero>(&command))
    return {true, measure_modification, {count_request(*zero, zero->length)}};
  if (holds_any<block::FindTag>(command)) return {.is_refused_if_suspended = true};
  return holds_any<block::MapExtents>(command) ? TenantRequest{true, accept_result, {1}} : TenantRequest{};
}

// Like S3's 404, the absence of a name, an attribute or further data is an answer.
bool is_billed_error(std::uint32_t error_number) {
  return error_number == 0 || error_number == ENOENT || error_number == ENODATA || error_number == ENXIO;
}

Measure measure_file_result(const IoReply& reply) {
  struct ResponsePrefix {
    std::uint32_t error_number = 0;
  };
  const Result<ResponsePrefix> response = decode<ResponsePrefix>(reply.result);
  return response && is_billed_error(response->error_number) ? UsageCounters{} : Measure();
}

// A mount repeats the command for as long as its caller waits for the lock.
Measure measure_lock_result(const IoReply& reply) {
  const auto response = decode<file::FileResponse<file::LockReply>>(reply.result);
  return response && response->reply && !response->reply->conflict ? UsageCounters{} : Measure();
}

// The attached data of a layout can overlap its remote ranges, which the data shards count.
Measure measure_read_result(const IoReply& reply) {
  const auto response = decode<file::FileResponse<file::Read::Reply>>(reply.result);
  if (!response || !response->reply) return std::nullopt;
  UsageCounters usage{.sent_bytes = response->reply->data.size()};
  if (const std::optional<file::ReadLayout>& layout = response->reply->layout) {
    usage.sent_bytes = layout->length;
    for (const file::RemoteRange& range : layout->remote_ranges) usage.sent_bytes -= range.length;
    usage.sent_bytes -= get_total_size(reply.data);  // Modulo 2^64: measure_usage adds it again.
  }
  return usage;
}

TenantRequest inspect_file_command(const file::Command& command, std::uint64_t data_bytes) {
  using namespace file;
  if (holds_any<GetExportRules, RecordExport, RecountExtents>(command)) return {};
  if (holds_any<AcquireCapability>(command)) return {true};
  if (holds_any<Read>(command)) return {true, measure_read_result, {1}};
  if (holds_any<SetLock>(command)) return {true, measure_lock_result, {1}};
  return {true, measure_file_result, {1, 0, data_bytes}};
}

Measure measure_reply(const bucket::ObjectReply& object) {
  if (object.verdict == bucket::ReadVerdict::failed) return std::nullopt;
  if (object.verdict == bucket::ReadVerdict::met && !object.is_satisfiable) return std::nullopt;
  return UsageCounters{.sent_bytes = object.is_cached ? object.selection.length : object.inline_data.size()};
}

Measure measure_reply(const bucket::CheckVersions::Reply& check) {
  return UsageCounters{static_cast<std::uint64_t>(std::ranges::count(check.is_current, 1)), check.current_bytes};
}

Measure measure_reply(const bucket::ListReply& page) {
  UsageCounters usage;
  for (const bucket::ListEntry& entry : page.entries) usage.sent_bytes += entry.name.size() + entry.etag.size();
  return usage;
}

Measure measure_reply(const bucket::PartsReply& page) {
  UsageCounters usage;
  for (const bucket::Part& part : page.parts) usage.sent_bytes += part.etag.size();
  return usage;
}

Measure measure_reply(const bucket::DeleteObjects::Reply& deletion) {
  const bool is_refused = deletion.results.size() == 1 && deletion.results.front().is_locked;
  return is_refused ? Measure() : UsageCounters{};
}

Measure measure_reply(const bucket::WriteChunk::Reply& chunk) { return chunk.redirect ? Measure() : UsageCounters{}; }

Measure measure_reply(const auto&) { return UsageCounters{}; }

template <typename Reply>
Measure measure_bucket_result(const IoReply& reply) {
  const auto result = decode<bucket::CommandResult<Reply>>(reply.result);
  return result && is_billed_outcome(result->outcome) ? measure_reply(result->reply) : Measure();
}

template <typename Operation>
TenantRequest inspect_operation(const bucket::Command& command, const Operation& operation, std::uint64_t data_bytes) {
  using namespace bucket;
  if constexpr (std::is_same_v<Operation, GetObject>) {
    if (operation.is_access_check && !operation.includes_data) return {true};
  }
  if constexpr (kCountsAsRequest<Operation> ||
                kIsOneOf<Operation, CheckVersions, WriteChunk, ReadChunk, WriteShardChunk, ReadShardChunk>) {
    const auto [omits_request, omits_bytes, staged_bytes] = command.billing;
    const UsageCounters usage{.request_count = kCountsAsRequest<Operation> && !omits_request ? 1U : 0U,
                              .received_bytes = omits_bytes ? 0 : data_bytes + staged_bytes};
    return {true, measure_bucket_result<typename Operation::Reply>, usage, omits_bytes};
  }
  // A gateway states an epoch for every request, also for an anonymous one.
  return {((command.key || command.settings_epoch) && !kIsOneOf<Operation, DiscardBlob, RenewBlob, ReclaimSpace>) ||
          kIsOneOf<Operation, StageBlob, AdmitCreation, ApplyLifecycle>};
}

TenantRequest inspect_command(const VolumeProperties& properties, const Bytes& encoded, std::uint64_t data_bytes,
                              bool is_operator) {
  if (properties.kind == VolumeKind::block) {
    const Result<block::Command> command = decode<block::Command>(encoded);
    return command ? inspect_block_command(properties, *command, data_bytes) : TenantRequest{true};
  }
  if (properties.kind == VolumeKind::file) {
    const Result<file::FileRequest> request = decode<file::FileRequest>(encoded);
    return request ? inspect_file_command(request->command, data_bytes) : TenantRequest{true};
  }
  Result<bucket::Command> command = decode<bucket::Command>(encoded);
  if (!command) return {};
  if (!is_operator) command->billing = {};
  return std::visit([&](const auto& operation) { return inspect_operation(*command, operation, data_bytes); },
                    command->operation);
}

TenantRequest inspect_snapshot_read(const VolumeProperties& properties, const Bytes& encoded, bool is_operator) {
  const Result<snapshot::Command> command = snapshot::decode_command(encoded);
  // The root has counted the request whose remote data ReadBlobRanges reads. An operator's other commands only list
  // changes, as each backup pass does on both sites.
  const bool is_counted = !is_operator && !(command && holds_any<file::ReadBlobRanges>(*command));
  TenantRequest request{false, accept_result, {is_counted ? 1U : 0U}};
  if (const auto* read = command ? std::get_if<snapshot::ReadAt>(&*command) : nullptr)
    request = inspect_command(properties, read->command, 0, is_operator);
  request.is_refused_if_suspended = !is_operator;
  return request;
}

}  // namespace

TenantRequest inspect_tenant_request(const VolumeProperties& properties, const IoRequest& request, bool is_operator) {
  const bool is_bucket_command = properties.kind == VolumeKind::bucket && request.snapshot_command.empty();
  if (!is_bucket_command && classify_request(properties.kind, request) != RequestClass::data) return {};
  if (!request.snapshot_command.empty())
    return inspect_snapshot_read(properties, request.snapshot_command, is_operator);
  return inspect_command(properties, request.command, request.data.size(), is_operator);
}

UsageCounters measure_usage(const TenantRequest& request, const IoReply& reply) {
  Measure usage = request.measure_result != nullptr ? request.measure_result(reply) : std::nullopt;
  if (!usage) return {};
  usage->sent_bytes = request.omits_sent_bytes ? 0 : usage->sent_bytes + get_total_size(reply.data);
  return *usage += request.usage;
}

}  // namespace fhv
