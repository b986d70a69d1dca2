#include "volume/tenant_request.h"

#include <algorithm>

#include "base/codec.h"
#include "volume/bucket/commands.h"
#include "volume/file/commands.h"
#include "volume/request_class.h"
#include "volume/snapshot/commands.h"

namespace fhv {
namespace {

using ReplyType = TenantRequest::ReplyType;

template <typename... Alternatives>
bool holds_any(const auto& variant) {
  return (std::holds_alternative<Alternatives>(variant) || ...);
}

// A put or a get is one request, however many commands carry its data.
TenantRequest inspect_bucket_command(const bucket::Command& command, std::uint64_t data_bytes) {
  using namespace bucket;
  const auto& operation = command.operation;
  if (holds_any<CheckVersions>(operation)) return {true, ReplyType::version_check};
  if (const auto* get = std::get_if<GetObject>(&operation)) {
    if (get->is_access_check && !get->includes_data) return {true, ReplyType::unbilled};
    return {true, ReplyType::object, {.request_count = 1}};
  }
  if (holds_any<ListEntries, ListParts>(operation)) return {true, ReplyType::data_and_result, {.request_count = 1}};
  if (holds_any<PutObject, DeleteObjects, CreateUpload, PutPart, CompleteUpload, AbortUpload, UpdateObject>(operation))
    return {true, ReplyType::data, {.request_count = 1, .received_bytes = data_bytes}};
  if (holds_any<WriteChunk, ReadChunk, WriteShardChunk, ReadShardChunk>(operation))
    return {true, ReplyType::data, {.received_bytes = data_bytes}};
  const bool releases_space = holds_any<DiscardBlob, RenewBlob, ReclaimSpace>(operation);
  // A gateway states an epoch for every request, also for an anonymous one.
  return {((command.key || command.settings_epoch) && !releases_space) ||
          holds_any<StageBlob, AdmitCreation, ApplyLifecycle>(operation)};
}

bool is_tree_maintenance(const IoRequest& request) {
  using namespace file;
  if (!request.data.empty()) return false;
  const Result<FileRequest> decoded = decode<FileRequest>(request.command);
  return decoded && holds_any<GetExportRules, RecordExport, RecountExtents>(decoded->command);
}

// A gateway repeats a command after other outcomes, such as an unknown key or an exhausted allowance.
bool is_billed_outcome(const IoReply& reply) {
  struct ResultPrefix {
    bucket::Outcome outcome = bucket::Outcome::ok;
  };
  const Result<ResultPrefix> result = decode<ResultPrefix>(reply.result);
  return result && (result->outcome == bucket::Outcome::ok || result->outcome == bucket::Outcome::no_such_object ||
                    result->outcome == bucket::Outcome::no_such_version);
}

template <typename Reply>
Reply decode_bucket_reply(const IoReply& reply) {
  return decode<bucket::CommandResult<Reply>>(reply.result).value_or(bucket::CommandResult<Reply>{}).reply;
}

}  // namespace

TenantRequest inspect_tenant_request(VolumeKind kind, const IoRequest& request, bool is_operator) {
  const UsageCounters usage{.request_count = 1, .received_bytes = request.data.size()};
  if (kind == VolumeKind::bucket && request.snapshot_command.empty()) {
    const Result<bucket::Command> command = decode<bucket::Command>(request.command);
    TenantRequest inspected = command ? inspect_bucket_command(*command, request.data.size()) : TenantRequest{};
    inspected.has_bucket_outcome = true;
    return inspected;
  }
  if (classify_request(kind, request) != RequestClass::data) return {};
  if (!request.snapshot_command.empty()) {
    // The root has counted the request whose remote data this reads.
    const Result<snapshot::Command> command = snapshot::decode_command(request.snapshot_command);
    const bool is_continuation = command && holds_any<file::ReadBlobRanges>(*command);
    return {!is_operator, ReplyType::data, is_continuation ? UsageCounters{} : usage};
  }
  if (kind == VolumeKind::file && is_tree_maintenance(request)) return {};
  return {true, ReplyType::data, usage};
}

UsageCounters measure_usage(const TenantRequest& request, const IoReply& reply) {
  if (request.reply_type == ReplyType::unbilled || reply.is_repeat) return {};
  if (request.has_bucket_outcome && !is_billed_outcome(reply)) return {};
  UsageCounters usage = request.usage;
  for (const Bytes& data : reply.data) usage.sent_bytes += data.size();
  if (request.reply_type == ReplyType::data_and_result) usage.sent_bytes += reply.result.size();
  if (request.reply_type == ReplyType::object) {
    const auto object = decode_bucket_reply<bucket::ObjectReply>(reply);
    usage.sent_bytes += object.is_cached ? object.selection.length : object.inline_data.size();
  }
  if (request.reply_type == ReplyType::version_check) {
    const auto check = decode_bucket_reply<bucket::CheckVersions::Reply>(reply);
    usage += {.request_count = static_cast<std::uint64_t>(std::ranges::count(check.is_current, 1)),
              .sent_bytes = check.current_bytes};
  }
  return usage;
}

}  // namespace fhv
