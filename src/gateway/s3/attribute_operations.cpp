// Reads and changes the tags, the ACL and the lock of a stored object.

#include "gateway/s3/acl.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/lock_formats.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/tags.h"
#include "gateway/s3/text.h"
#include "gateway/s3/transfer.h"

namespace fhv::s3 {
namespace {

constexpr int kMaxUpdateAttempts = 16;

Task<S3Result<bucket::ObjectReply>> read_object(Context& context, bucket::GetObject command = {},
                                                bucket::Billing billing = {}) {
  FHV_TRY_VALUE(co_return, version, parse_version_id(context.request.find_parameter("versionId")));
  command.key = context.request.key;
  command.includes_data = false;
  command.version = version;
  FHV_TRY_VALUE(co_return, result, co_await context.bucket.execute(std::move(command), {}, Step::boundary, billing));
  co_return std::move(result.reply);
}

HttpResponse describe_version(const Context& context, const bucket::ObjectInfo& info, int status = 200) {
  HttpResponse response = context.create_response(status);
  context.add_version_headers(response, info, /*is_current=*/false);
  return response;
}

Task<S3Result<bucket::ObjectLock>> read_lock(Context& context) {
  FHV_TRY_VALUE(co_return, object, co_await read_object(context));
  if (!context.bucket.get_settings().versioning.lock)
    co_return translate_outcome(bucket::Outcome::lock_disabled, context.request.bucket);
  co_return object.info.attributes.lock.value_or(bucket::ObjectLock{});
}

// A policy can test the object's tags, so the command applies only to the object that was read.
Task<S3Status> update_object(Context& context, bucket::UpdateObject command, int status = 200) {
  command.key = context.request.key;
  for (int attempt = 0; attempt < kMaxUpdateAttempts; ++attempt) {
    FHV_TRY_VALUE(co_return, object, co_await read_object(context, {}, bucket::kUnbilled));
    // An update without a change is sent too, so that one from a closed connection conflicts with it (R11).
    if (command.acl.value_or(CannedAcl::owner_only) != CannedAcl::owner_only)
      FHV_TRY(co_return, co_await context.enable_object_acls());
    if (context.request.find_parameter("versionId")) command.version = object.info.get_version_id();
    command.expected_info = object.info;
    command.authority.sender_unix_ms = get_unix_milliseconds();
    auto updated = co_await context.bucket.execute(command);
    if (updated) co_return co_await context.send_response(describe_version(context, object.info, status));
    if (!updated.error().has_kind(kPreconditionFailed)) co_return std::unexpected(std::move(updated.error()));
    co_await sleep_for(draw_jitter(attempt * 2ms + 1ms));
  }
  co_return make_s3_error(kSlowDown, "The object changed during each of {} attempts to update it.", kMaxUpdateAttempts);
}

S3Result<std::uint32_t> parse_part_header(const S3Request& request, std::string_view name,
                                          std::uint32_t default_value) {
  const std::optional<std::string_view> text = request.find_value(name);
  if (!text) return default_value;
  if (const auto number = parse_unsigned(*text)) return std::min<std::uint64_t>(*number, bucket::kMaxPartCount);
  return make_s3_error(kInvalidArgument, "{} must be a non-negative integer, but is '{}'.", name, *text);
}

S3Result<std::set<std::string_view>> parse_attribute_names(const S3Request& request) {
  constexpr std::string_view kNames[] = {"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"};
  std::set<std::string_view> names;
  request.visit_headers([&](const HttpHeader& header) {
    for (std::string_view rest = header.value; header.name == "x-amz-object-attributes" && !rest.empty();)
      names.insert(trim_spaces(take_token(rest, ',')));
  });
  if (!names.empty() && std::ranges::all_of(names, [&](auto name) { return std::ranges::count(kNames, name) != 0; }))
    return names;
  return make_s3_error(kInvalidArgument, "x-amz-object-attributes must list some of {}, but has '{}'.",
                       fmt::join(kNames, ", "), fmt::join(names, ", "));
}

void add_parts(XmlWriter& writer, const bucket::GetObject& command, const bucket::ObjectReply& object) {
  std::uint32_t number = command.skipped_part_count;
  writer.open_element("ObjectParts").add_number("PartsCount", object.info.part_count);
  writer.add_number("PartNumberMarker", number).add_number("NextPartNumberMarker", number + object.parts.size());
  writer.add_number("MaxParts", command.max_part_count);
  writer.add_boolean("IsTruncated", !object.parts.empty() && number + object.parts.size() < object.info.part_count);
  for (const auto& [size, digest] : object.parts) {
    writer.open_element("Part").add_number("PartNumber", ++number).add_number("Size", size);
    if (!digest.empty()) add_checksum_element(writer, {object.info.attributes.checksum.algorithm, digest});
    writer.close_element();
  }
  writer.close_element();
}

}  // namespace

Task<S3Status> get_object_acl(Context& context) {
  FHV_TRY_VALUE(co_return, object, co_await read_object(context));
  const CannedAcl acl =
      context.bucket.get_settings().are_acls_disabled ? CannedAcl::owner_only : object.info.attributes.acl;
  co_return co_await context.send_document(format_acl_document(acl, context.get_owner_name()),
                                           describe_version(context, object.info));
}

Task<S3Status> put_object_acl(Context& context) {
  FHV_TRY_VALUE(co_return, acl, co_await read_acl(context));
  context.bucket.edit_access().written.acl = acl;
  co_return co_await update_object(context, {.acl = acl});
}

Task<S3Status> get_object_tagging(Context& context) {
  FHV_TRY_VALUE(co_return, object, co_await read_object(context));
  co_return co_await context.send_document(format_tag_document(object.info.attributes.tags),
                                           describe_version(context, object.info));
}

Task<S3Status> put_object_tagging(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, tags, parse_tag_document(text, kMaxObjectTagCount));
  context.bucket.edit_access().written.tags = tags;
  bucket::UpdateObject command{.tags = std::move(tags)};
  co_return co_await update_object(context, std::move(command));
}

Task<S3Status> delete_object_tagging(Context& context) { return update_object(context, {.tags = Tags()}, 204); }

Task<S3Status> get_object_retention(Context& context) {
  FHV_TRY_VALUE(co_return, lock, co_await read_lock(context));
  if (lock.retention.mode == bucket::RetentionMode::none)
    co_return make_s3_error(kNoSuchLock, "The version has no retention.");
  co_return co_await context.send_document(format_retention_document(lock.retention), context.create_response());
}

Task<S3Status> put_object_retention(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, retention, parse_retention_document(text));
  context.bucket.edit_access().written.lock = {.retention = retention};
  const bucket::UpdateObject command{.retention = retention,
                                     .authority = {.bypasses_governance = bypasses_governance(context.request)}};
  if (command.authority.bypasses_governance)
    context.require_permission(
        {"BypassGovernanceRetention", context.request.key, context.request.find_parameter("versionId")});
  co_return co_await update_object(context, command);
}

Task<S3Status> get_legal_hold(Context& context) {
  FHV_TRY_VALUE(co_return, lock, co_await read_lock(context));
  if (!lock.has_legal_hold) co_return make_s3_error(kNoSuchLock, "The version never had a legal hold.");
  XmlWriter writer("LegalHold");
  co_return co_await context.send_xml(writer.add_text("Status", get_legal_hold_name(*lock.has_legal_hold)));
}

Task<S3Status> put_legal_hold(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, is_on, parse_legal_hold_document(text));
  context.bucket.edit_access().written.lock = {.has_legal_hold = is_on};
  co_return co_await update_object(context, {.has_legal_hold = is_on});
}

Task<S3Status> get_object_attributes(Context& context) {
  const S3Request& request = context.request;
  const std::optional<std::string_view> version_id = request.find_parameter("versionId");
  context.require_permission(
      {version_id ? "GetObjectVersionAttributes" : "GetObjectAttributes", request.key, version_id});
  FHV_TRY_VALUE(co_return, names, parse_attribute_names(request));
  FHV_TRY_VALUE(co_return, marker, parse_part_header(request, "x-amz-part-number-marker", 0));
  FHV_TRY_VALUE(co_return, max_count, parse_part_header(request, "x-amz-max-parts", bucket::kMaxPageSize));
  const bucket::GetObject command{
      .skipped_part_count = marker,
      .max_part_count = names.contains("ObjectParts") ? std::min(max_count, bucket::kMaxPageSize) : 0,
      .conditions = parse_read_conditions(request)};
  FHV_TRY_VALUE(co_return, object, co_await read_object(context, command));
  const bucket::ObjectInfo& info = object.info;
  if (get_read_verdict(command, object) == bucket::ReadVerdict::failed)
    co_return translate_outcome(bucket::Outcome::precondition_failed, "");
  XmlWriter writer("GetObjectAttributesResponse");
  if (names.contains("ETag")) writer.add_text("ETag", info.attributes.etag);
  if (const Checksum& checksum = info.attributes.checksum; names.contains("Checksum") && !checksum.digest.empty()) {
    // Unlike the headers, this omits the part count.
    add_checksum_element(writer.open_element("Checksum"), {checksum.algorithm, checksum.digest});
    writer.add_text("ChecksumType", get_checksum_type(checksum)).close_element();
  }
  if (names.contains("ObjectParts") && info.part_count != 0) add_parts(writer, command, object);
  if (names.contains("StorageClass")) writer.add_text("StorageClass", "STANDARD");
  if (names.contains("ObjectSize")) writer.add_number("ObjectSize", info.size);
  HttpResponse response = describe_version(context, info);
  response.headers.push_back({"Last-Modified", format_http_date(info.modified_unix_ms)});
  co_return co_await context.send_xml(writer, std::move(response));
}

}  // namespace fhv::s3
