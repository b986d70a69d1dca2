#include "gateway/s3/headers.h"
#include "gateway/s3/multi_range_commands.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

// Upper bounds on memory: of a fetched entry, of its XML without the key and the owner, and of the rest of a document.
constexpr std::size_t kMaxEntrySize = bucket::kMaxObjectKeySize + 256;
constexpr std::size_t kMaxEntryMarkupSize = 448;
constexpr std::size_t kMaxPageMarkupSize = 32 * kKiB;

// One page of any of the four listings.
struct Page {
  bucket::ListEntries arguments;
  bool is_url_encoded = false;
  bucket::ListReply reply;

  void add_key(XmlWriter& writer, std::string_view name, std::string_view key) const {
    writer.add_text(name, is_url_encoded ? encode_percent(key, true) : key);
  }
};

S3Result<Page> parse_arguments(const S3Request& request, std::string_view count_name, bucket::ListEntries arguments) {
  const auto encoding = request.find_parameter("encoding-type");
  if (encoding.value_or("url") != "url") {
    return make_s3_error(kInvalidArgument, "encoding-type must be 'url', but is '{}'.", *encoding);
  }
  FHV_TRY_VALUE(return, max_count, request.find_number(count_name));
  arguments.prefix = request.find_parameter("prefix").value_or("");
  arguments.delimiter = request.find_parameter("delimiter").value_or("");
  arguments.max_count = std::min<std::uint64_t>(max_count.value_or(bucket::kMaxPageSize), bucket::kMaxPageSize);
  for (const std::string* text : {&arguments.prefix, &arguments.delimiter, &arguments.after}) {
    if (text->empty()) continue;
    FHV_TRY(return, validate_object_key(*text));
  }
  return Page{std::move(arguments), encoding.has_value()};
}

// Clients follow a truncated page, so a lack of memory shortens it instead of failing the request.
void fit_into_memory(Context& context, Page& page) {
  std::vector<bucket::ListEntry>& entries = page.reply.entries;
  while (true) {
    std::size_t size =
        kMaxPageMarkupSize + entries.size() * (kMaxEntryMarkupSize + 4 * context.get_owner_name().size());
    for (const bucket::ListEntry& entry : entries)
      size += page.is_url_encoded ? 3 * entry.name.size() : get_max_escaped_size(entry.name);
    if (context.memory.try_resize(size)) return;
    entries.resize(entries.size() / 2);
    page.reply.is_truncated = true;
  }
}

Task<S3Result<Page>> fetch_page(Context& context, std::string_view count_name, bucket::ListEntries arguments) {
  FHV_TRY_VALUE(co_return, page, parse_arguments(context.request, count_name, std::move(arguments)));
  bucket::ListEntries command = page.arguments;
  if (!context.memory.try_resize(command.max_count * kMaxEntrySize))
    command.max_count = kSmallDocumentSize / kMaxEntrySize;
  if (command.max_count == 0) {
    FHV_TRY(co_return, co_await context.bucket.execute(bucket::GetBucket{}));
  } else {
    FHV_TRY_VALUE(co_return, reply, co_await list_entries(context.bucket, command));
    page.reply = std::move(reply);
  }
  fit_into_memory(context, page);
  co_return std::move(page);
}

std::string get_parameter(const Context& context, std::string_view name) {
  return std::string(context.request.find_parameter(name).value_or(""));
}

XmlWriter start_document(const Context& context, const Page& page, std::string_view root_name) {
  const bool lists_uploads = page.arguments.lists_uploads;
  XmlWriter writer(root_name);
  writer.add_text(lists_uploads ? "Bucket" : "Name", context.request.bucket);
  page.add_key(writer, "Prefix", page.arguments.prefix);
  if (!page.arguments.delimiter.empty()) page.add_key(writer, "Delimiter", page.arguments.delimiter);
  writer.add_number(lists_uploads ? "MaxUploads" : "MaxKeys", page.arguments.max_count);
  if (page.is_url_encoded) writer.add_text("EncodingType", "url");
  writer.add_boolean("IsTruncated", page.reply.is_truncated);
  return writer;
}

Task<S3Status> send_entries(Context& context, XmlWriter& writer, Page& page, std::string_view entry_name,
                            bool includes_owner = true) {
  for (const bucket::ListEntry& entry : page.reply.entries) {
    if (entry.is_prefix) continue;
    page.add_key(writer.open_element(entry.is_delete_marker ? "DeleteMarker" : entry_name), "Key", entry.name);
    if (page.arguments.lists_uploads) {
      writer.add_text("UploadId", format_upload_id(context.bucket, entry.upload));
      writer.add_text("Initiated", format_iso_date(entry.modified_unix_ms));
      context.add_owner(writer, "Initiator");
    } else {
      writer.add_text("LastModified", format_iso_date(entry.modified_unix_ms));
      if (!entry.is_delete_marker) writer.add_text("ETag", format_etag(entry.etag)).add_number("Size", entry.size);
    }
    if (page.arguments.lists_versions) {
      writer.add_text("VersionId", format_version_id(entry.version.value_or(bucket::VersionId())));
      writer.add_boolean("IsLatest", !entry.is_noncurrent);
    }
    if (includes_owner) context.add_owner(writer, "Owner");
    if (!entry.is_delete_marker) writer.add_text("StorageClass", "STANDARD");
    writer.close_element();
  }
  for (const bucket::ListEntry& entry : page.reply.entries) {
    if (!entry.is_prefix) continue;
    page.add_key(writer.open_element("CommonPrefixes"), "Prefix", entry.name);
    writer.close_element();
  }
  page.reply = {};
  return context.send_xml(writer);
}

}  // namespace

Task<S3Status> list_objects(Context& context) {
  FHV_TRY_VALUE(co_return, page, co_await fetch_page(context, "max-keys", {.after = get_parameter(context, "marker")}));
  XmlWriter writer = start_document(context, page, "ListBucketResult");
  page.add_key(writer, "Marker", page.arguments.after);
  if (page.reply.is_truncated) page.add_key(writer, "NextMarker", page.reply.entries.back().name);
  co_return co_await send_entries(context, writer, page, "Contents");
}

Task<S3Status> list_objects_v2(Context& context) {
  if (const std::string list_type = get_parameter(context, "list-type"); list_type != "2") {
    co_return make_s3_error(kInvalidArgument, "list-type must be 2, but is '{}'.", list_type);
  }
  const std::string start_after = get_parameter(context, "start-after");
  const std::string token = get_parameter(context, "continuation-token");
  const auto after = token.empty() ? start_after : decode_hex(token);
  if (!after) co_return make_s3_error(kInvalidArgument, "The continuation token '{}' is malformed.", token);
  FHV_TRY_VALUE(co_return, page, co_await fetch_page(context, "max-keys", {.after = *after}));
  XmlWriter writer = start_document(context, page, "ListBucketResult");
  writer.add_number("KeyCount", page.reply.entries.size());
  if (!start_after.empty()) page.add_key(writer, "StartAfter", start_after);
  if (context.request.find_parameter("continuation-token")) writer.add_text("ContinuationToken", token);
  if (page.reply.is_truncated) writer.add_text("NextContinuationToken", encode_hex(page.reply.entries.back().name));
  const bool includes_owner = convert_to_lower_case(get_parameter(context, "fetch-owner")) == "true";
  co_return co_await send_entries(context, writer, page, "Contents", includes_owner);
}

Task<S3Status> list_object_versions(Context& context) {
  const std::string version_marker = get_parameter(context, "version-id-marker");
  bucket::ListEntries arguments{.after = get_parameter(context, "key-marker"), .lists_versions = true};
  if (!version_marker.empty()) {
    if (arguments.after.empty()) co_return make_s3_error(kInvalidArgument, "version-id-marker needs a key-marker.");
    FHV_TRY_VALUE(co_return, version, parse_version_id(version_marker, /*is_marker=*/true));
    arguments.after_version = version;
  }
  FHV_TRY_VALUE(co_return, page, co_await fetch_page(context, "max-keys", arguments));
  XmlWriter writer = start_document(context, page, "ListVersionsResult");
  page.add_key(writer, "KeyMarker", page.arguments.after);
  writer.add_text("VersionIdMarker", version_marker);
  if (page.reply.is_truncated) {
    const bucket::ListEntry& last = page.reply.entries.back();
    page.add_key(writer, "NextKeyMarker", last.name);
    writer.add_text("NextVersionIdMarker",
                    format_version_id(last.version.value_or(bucket::VersionId()), /*is_marker=*/true));
  }
  co_return co_await send_entries(context, writer, page, "Version");
}

Task<S3Status> list_uploads(Context& context) {
  const std::string upload_marker = get_parameter(context, "upload-id-marker");
  const bucket::ListEntries arguments{.after = get_parameter(context, "key-marker"),
                                      .lists_uploads = true,
                                      .after_upload = parse_upload_id(upload_marker)};
  if (!upload_marker.empty() && arguments.after_upload == 0) {
    co_return make_s3_error(kInvalidArgument, "upload-id-marker '{}' is not an upload id.", upload_marker);
  }
  FHV_TRY_VALUE(co_return, page, co_await fetch_page(context, "max-uploads", arguments));
  XmlWriter writer = start_document(context, page, "ListMultipartUploadsResult");
  page.add_key(writer, "KeyMarker", page.arguments.after);
  writer.add_text("UploadIdMarker", upload_marker);
  if (page.reply.is_truncated) {
    const bucket::ListEntry& last = page.reply.entries.back();
    page.add_key(writer, "NextKeyMarker", last.name);
    writer.add_text("NextUploadIdMarker", last.is_prefix ? "" : format_upload_id(context.bucket, last.upload));
  }
  co_return co_await send_entries(context, writer, page, "Upload");
}

}  // namespace fhv::s3
