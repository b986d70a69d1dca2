#include "gateway/s3/headers.h"
#include "gateway/s3/multi_range_commands.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxBatchDeleteCount = 1000;
constexpr std::size_t kVersionMarkupSize = 256;

struct Deletion {
  std::string key;
  std::optional<std::string> version_text;
  std::optional<bucket::VersionId> version;
  bucket::Condition condition;
  S3Status status;
  bucket::DeleteObjects::Result result;
};

S3Status parse_deletion(const pugi::xml_node& object, Deletion& deletion) {
  deletion.key = get_element_text(object.child("Key"));
  FHV_TRY(return, validate_object_key(deletion.key));
  if (const pugi::xml_node etag = object.child("ETag"))
    deletion.condition.if_match = strip_quotes(get_element_text(etag));
  if (const pugi::xml_node version = object.child("VersionId")) {
    const std::string text = get_element_text(version);
    FHV_TRY_VALUE(return, id, parse_version_id(text));
    deletion.version_text = text;
    deletion.version = id;
  }
  if (object.child("LastModifiedTime") || object.child("Size"))
    return make_s3_error(kNotImplemented, "Conditions on LastModifiedTime and Size are not supported.");
  return {};
}

struct DeletionBatch {
  std::vector<Deletion> deletions;
  bool is_quiet = false;
};

// The result takes over the body's memory. That of the response is added before anything is deleted.
Task<S3Result<DeletionBatch>> read_deletions(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, document, parse_xml(text, "Delete"));
  const auto objects = document.first_child().children("Object");
  const std::size_t object_count = std::distance(objects.begin(), objects.end());
  if (object_count == 0 || object_count > kMaxBatchDeleteCount) {
    co_return make_s3_error(kMalformedXml, "Delete has {} objects; it must have 1 to {}.", object_count,
                            kMaxBatchDeleteCount);
  }
  DeletionBatch batch{.is_quiet = document.first_child().child("Quiet").text().as_bool()};
  std::size_t size = 0;
  for (const pugi::xml_node& object : objects) {
    Deletion& deletion = batch.deletions.emplace_back();
    deletion.status = parse_deletion(object, deletion);
    size += sizeof deletion + get_max_escaped_size(deletion.key) + kVersionMarkupSize;
    if (!deletion.status) size += get_max_escaped_size(deletion.status.error().message);
  }
  FHV_TRY(co_return, context.memory.add_bytes(size));
  co_return batch;
}

std::vector<Permission> list_permissions(const S3Request& request, const Deletion& deletion) {
  std::vector<Permission> permissions{
      {deletion.version ? "DeleteObjectVersion" : "DeleteObject", deletion.key, deletion.version_text}};
  if (deletion.version && bypasses_governance(request))
    permissions.push_back({"BypassGovernanceRetention", deletion.key, deletion.version_text});
  return permissions;
}

bool is_refused(const Context& context, const Deletion& deletion) {
  const auto is_permitted = std::bind_front(&BucketAccess::is_permitted, &context.bucket.get_access());
  return deletion.status && !std::ranges::all_of(list_permissions(context.request, deletion), is_permitted);
}

// By the settings that the handle has.
void refuse_unpermitted(const Context& context, std::span<Deletion> deletions) {
  for (Deletion& deletion : deletions) {
    if (is_refused(context, deletion)) deletion.status = make_s3_error(kAccessDenied, "Access denied.");
  }
}

// Cached settings may permit a deletion, since its command confirms them. A refusal needs the current ones.
Task<S3Status> authorize_deletions(Context& context, std::span<Deletion> deletions) {
  std::vector<Deletion*> refused;
  for (Deletion& deletion : deletions) {
    if (is_refused(context, deletion)) refused.push_back(&deletion);
  }
  const auto is_valid = [](const Deletion& deletion) { return deletion.status.has_value(); };
  if (refused.empty() && std::ranges::any_of(deletions, is_valid)) co_return S3Status();
  const bucket::SettingsEpoch epoch = context.bucket.get_access().get_epoch();
  // This read also checks the access key of a request that deletes nothing.
  FHV_TRY(co_return, co_await context.bucket.execute(bucket::GetBucket{}));
  if (context.bucket.get_access().get_epoch() != epoch) {
    refuse_unpermitted(context, deletions);
  } else {
    // A further evaluation would use up the policy's budget.
    for (Deletion* deletion : refused) deletion->status = make_s3_error(kAccessDenied, "Access denied.");
  }
  co_return S3Status();
}

// Each conditional deletion is a command of its own. Adjacent others form one group.
std::vector<std::vector<Deletion*>> group_deletions(std::span<Deletion> deletions) {
  std::vector<std::vector<Deletion*>> groups;
  for (Deletion& deletion : deletions) {
    if (!deletion.status) continue;
    const bool is_shareable =
        !groups.empty() && !groups.back().front()->condition.if_match && !deletion.condition.if_match;
    if (!is_shareable) groups.emplace_back();
    groups.back().push_back(&deletion);
  }
  return groups;
}

// Sets the result of each deletion, and the status of those that a lock, a quota or authorize_condition refuses.
Task<S3Status> delete_group(Context& context, std::vector<Deletion*> group, bool& has_deleted) {
  Deletion& first = *group.front();
  S3Status authorized = co_await context.bucket.authorize_condition(first.condition, first.key, first.version_text);
  if (!authorized) {
    if (!authorized.error().has_kind(kAccessDenied)) co_return authorized;
    first.status = std::move(authorized);
    co_return S3Status();
  }
  // The deletions of one key keep their order, which is that of their addresses.
  std::ranges::sort(group, {},
                    [](const Deletion* deletion) { return std::pair(std::string_view(deletion->key), deletion); });
  bucket::DeleteObjects command{.authority = {get_unix_milliseconds(), bypasses_governance(context.request)}};
  context.bucket.edit_access().permissions.clear();
  for (const Deletion* deletion : group) {
    command.keys.push_back(deletion->key);
    command.versions.push_back(deletion->version);
    command.condition = deletion->condition;
    for (const Permission& permission : list_permissions(context.request, *deletion))
      context.require_permission(permission);
  }
  FHV_TRY_VALUE(co_return, results, co_await delete_keys(context.bucket, std::move(command), has_deleted));
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (!results[index]) {
      group[index]->status = std::unexpected(std::move(results[index].error()));
      continue;
    }
    group[index]->result = *results[index];
    if (results[index]->is_locked) group[index]->status = translate_outcome(bucket::Outcome::object_locked, "");
  }
  co_return S3Status();
}

// Sets the status of each deletion. A failure that concerns the whole bucket fails the request, so that clients retry.
// `judged_epoch` is that of the settings by which the statuses were set.
Task<S3Status> execute_deletions(Context& context, std::span<Deletion> deletions, bucket::SettingsEpoch judged_epoch) {
  bool has_deleted = false;
  std::vector<std::vector<Deletion*>> groups = group_deletions(deletions);
  const BucketAccess& access = context.bucket.get_access();
  for (std::size_t index = 0; index < groups.size(); ++index) {
    std::vector<Deletion*>& group = groups[index];
    std::erase_if(group, [](const Deletion* deletion) { return !deletion->status; });
    if (group.empty()) continue;
    bool has_effect = false;
    S3Status result = co_await delete_group(context, group, has_effect);
    has_deleted |= has_effect;
    if (result) continue;
    const bool is_denied = result.error().has_kind(kAccessDenied);
    if (result.error().has_kind(kPreconditionFailed) || result.error().has_kind(kNoSuchKey)) {
      group.front()->status = std::unexpected(std::move(result.error()));
    } else if (is_denied && !has_effect && std::exchange(judged_epoch, access.get_epoch()) != access.get_epoch()) {
      // The settings were outdated. The group is repeated without the deletions that the current ones refuse.
      refuse_unpermitted(context, deletions.subspan(group.front() - deletions.data()));
      --index;
    } else if (has_deleted) {
      // Any other code would say that nothing was deleted.
      co_return make_s3_error(kInternalError, "The request has failed after some of its deletions: {}",
                              result.error().message);
    } else {
      co_return std::unexpected(std::move(result.error()));
    }
  }
  co_return S3Status();
}

void add_deletion(XmlWriter& writer, const Deletion& deletion) {
  writer.open_element(deletion.status ? "Deleted" : "Error").add_text("Key", deletion.key);
  if (deletion.version_text) writer.add_text("VersionId", *deletion.version_text);
  if (!deletion.status) {
    writer.add_text("Code", deletion.status.error().kind.code).add_text("Message", deletion.status.error().message);
  } else if (deletion.result.is_delete_marker) {
    writer.add_boolean("DeleteMarker", true);
    writer.add_text("DeleteMarkerVersionId", format_version_id(deletion.result.version.value_or(bucket::VersionId())));
  }
  writer.close_element();
}

}  // namespace

Task<S3Status> delete_object(Context& context) {
  const std::optional<std::string_view> version_text = context.request.find_parameter("versionId");
  FHV_TRY_VALUE(co_return, condition, parse_write_condition(context.request));
  FHV_TRY_VALUE(co_return, version, parse_version_id(version_text));
  Deletion deletion{context.request.key, std::optional<std::string>(version_text), version, std::move(condition)};
  bool has_deleted = false;
  FHV_TRY(co_return, co_await delete_group(context, std::vector(1, &deletion), has_deleted));
  FHV_TRY(co_return, deletion.status);
  HttpResponse response = context.create_response(204);
  if (deletion.result.version)
    response.headers.push_back({"x-amz-version-id", format_version_id(*deletion.result.version)});
  if (deletion.result.is_delete_marker) response.headers.push_back({"x-amz-delete-marker", "true"});
  co_return co_await context.send_response(std::move(response));
}

Task<S3Status> delete_objects(Context& context) {
  // A policy would take the header for a condition of each deletion.
  if (context.request.find_header("if-match"))
    co_return make_s3_error(kInvalidRequest, "DeleteObjects takes an ETag for each object, not the header If-Match.");
  FHV_TRY(co_return, co_await context.bucket.open_volume());
  FHV_TRY_VALUE(co_return, batch, co_await read_deletions(context));
  FHV_TRY(co_return, co_await authorize_deletions(context, batch.deletions));
  const bucket::SettingsEpoch judged_epoch = context.bucket.get_access().get_epoch();
  std::vector<std::string> keys;
  for (const Deletion& deletion : batch.deletions) {
    if (deletion.status) keys.push_back(deletion.key);
  }
  FHV_TRY_VALUE(co_return, needs_proof,
                co_await offer_range_bases(context.bucket, context.connection, std::move(keys)));
  if (needs_proof) {
    if (const Status confirmed = co_await context.confirm_connection(); !confirmed)
      co_return translate_error(confirmed.error(), context.request.bucket, false);
  }
  FHV_TRY(co_return, co_await execute_deletions(context, batch.deletions, judged_epoch));

  XmlWriter writer("DeleteResult");
  for (const Deletion& deletion : batch.deletions) {
    if (!deletion.status || !batch.is_quiet) add_deletion(writer, deletion);
  }
  co_return co_await context.send_xml(writer);
}

}  // namespace fhv::s3
