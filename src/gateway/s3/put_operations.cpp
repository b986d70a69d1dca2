// Stores an object or a part, from the request body or from another object.

#include "gateway/s3/headers.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/text.h"
#include "gateway/s3/transfer.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

using HeaderState = Context::EarlyHeaders::State;

using ObjectResult = bucket::ClientResult<bucket::ObjectReply>;

constexpr int kMaxCopyAttempts = 3;

// Returns what is known of the object or part before its publication.
S3Result<bucket::ObjectInfo> verify_content(const Content& content, S3Result<ContentDigests> digests) {
  if (!digests) return std::unexpected(std::move(digests.error()));
  FHV_TRY(return, content.source.verify_digests(*digests));
  return bucket::ObjectInfo{{encode_hex(digests->md5), {}, std::move(digests->checksum)}, digests->size};
}

// Completes `stored` with the result of its publication.
S3Status finish_publication(ContentWriter& writer, S3Result<bucket::ClientResult<bucket::StoredReply>> result,
                            bucket::ObjectInfo& stored) {
  if (!result) return std::unexpected(std::move(result.error()));
  writer.mark_published();
  stored.modified_unix_ms = result->reply.modified_unix_ms;
  stored.published_unix_ms = get_unix_milliseconds();
  stored.version = result->reply.version;
  return {};
}

Task<S3Result<bucket::ObjectInfo>> store_part(Context& context, Content content) {
  const std::string& key = context.request.key;
  FHV_TRY_VALUE(co_return, number, parse_part_number(context.request));
  FHV_TRY_VALUE(co_return, upload, co_await fetch_parts(context, 0, 0));
  if (const ChecksumAlgorithm algorithm = upload.attributes.checksum.algorithm; algorithm != ChecksumAlgorithm::none) {
    if (content.algorithm != ChecksumAlgorithm::none && content.algorithm != algorithm) {
      co_return make_s3_error(kInvalidRequest, "The part's checksum is {}, but the upload's is {}.",
                              get_checksum_names(content.algorithm).name, get_checksum_names(algorithm).name);
    }
    content.algorithm = algorithm;
  }
  const bucket::BlobId upload_id = get_request_upload(context);
  ContentWriter writer(context.bucket);
  S3Result<bucket::ObjectInfo> stored = verify_content(
      content, co_await writer.write_content(content.source, {key, content.size, upload_id}, content.algorithm));
  if (!stored) co_return stored;
  bucket::PutPart command{
      key, upload_id, writer.get_blob(), number, stored->attributes.etag, stored->attributes.checksum};
  FHV_TRY(co_return,
          finish_publication(writer, co_await context.bucket.execute(std::move(command), writer.get_unstaged_data()),
                             *stored));
  co_return stored;
}

HttpResponse describe_content(const Context& context, const bucket::ObjectInfo& info, int status) {
  HttpResponse response = context.create_response(status);
  response.headers.push_back({"ETag", format_etag(info.attributes.etag)});
  add_checksum_header(response, info.attributes.checksum);
  return response;
}

// Stores the body as a part or as an object.
Task<S3Status> receive_body(Context& context, bool is_part) {
  S3Result<bucket::Attributes> attributes = is_part ? bucket::Attributes() : parse_object_attributes(context.request);
  if (!attributes) co_return std::unexpected(std::move(attributes.error()));
  FHV_TRY_VALUE(co_return, format, parse_body_format(context.request, context.authentication.payload_hash));
  if (!format.size) co_return make_s3_error(kMissingContentLength, "The header Content-Length is required.");
  if (context.request.find_header("content-range")) {
    co_return make_s3_error(kNotImplemented, "A put with Content-Range is not supported.");
  }
  BodyReader body(context.exchange, format, context.authentication.signer);
  const Content content{body, *format.size, format.checksum.algorithm};
  FHV_TRY_VALUE(
      co_return, stored,
      co_await (is_part ? store_part(context, content) : store_object(context, content, std::move(*attributes))));
  co_return co_await context.send_response(is_part ? describe_content(context, stored, 200)
                                                   : describe_stored_object(context, stored));
}

// Returns the command that reads the source. `address` must outlive `source_bucket`.
S3Result<bucket::GetObject> prepare_source(const Context& context, const ObjectAddress& address,
                                           BucketHandle& source_bucket) {
  FHV_TRY_VALUE(return, version, parse_version_id(address.version_id));
  source_bucket.edit_access() = {
      .request = &context.request,
      .permissions = {{version ? "GetObjectVersion" : "GetObject", address.key, address.version_id}},
      .owner_header = "x-amz-source-expected-bucket-owner"};
  return bucket::GetObject{.key = address.key,
                           .version = version,
                           .conditions = parse_read_conditions(context.request, "x-amz-copy-source-")};
}

// `source_bucket` has the request's own key, so a copy reads nothing that a get could not.
Task<S3Result<ObjectResult>> open_copy_source(Context& context, BucketHandle& source_bucket,
                                              bucket::GetObject command) {
  const bucket::RecordCopy record{command.key};
  auto recorded = co_await source_bucket.execute(record);
  // That is a write, which a stranger may make only once its read is permitted.
  if (!recorded && source_bucket.needs_access_check() && co_await source_bucket.authorize_stranger(command))
    recorded = co_await source_bucket.execute(record);
  // A source must stay readable on a full node.
  if (!recorded && recorded.error().has_kind(kSlowDown)) co_return std::unexpected(std::move(recorded.error()));
  // The target counts the request. A stranger's is also one of the source's tenant.
  source_bucket.edit_bill().is_request_counted |= source_bucket.get_access().is_owner();
  S3Result<ObjectResult> opened = co_await open_object(source_bucket, command);
  if (!opened) {
    // The headers of a delete marker would describe the target.
    const ErrorKind kind = opened.error().has_kind(kMethodNotAllowed) ? kInvalidRequest : opened.error().kind;
    co_return make_s3_error(kind, "{}", opened.error().message);
  }
  ObjectResult& source = *opened;
  if (get_read_verdict(command, source.reply) != bucket::ReadVerdict::met) {
    co_return translate_outcome(bucket::Outcome::precondition_failed, "");
  }
  if (source.reply.selection.length > bucket::kMaxBlobSize) {
    co_return make_s3_error(kInvalidRequest, "The copy source has {} bytes; one request can copy at most {}.",
                            source.reply.selection.length, bucket::kMaxBlobSize);
  }
  if (context.has_started_document && context.source_version != source.reply.info.version)
    co_return make_s3_error(kSlowDown, "The source was replaced after the response had named its version.");
  context.source_version = source.reply.info.version;
  co_return std::move(source);
}

// A redirect belongs to its key, so only the request can give the copy one.
std::vector<bucket::Header> copy_headers(const S3Request& request, std::vector<bucket::Header> headers) {
  std::erase_if(headers, [](const bucket::Header& header) { return header.name == kRedirectHeader; });
  if (const auto location = request.find_value(kRedirectHeader))
    headers.push_back({std::string(kRedirectHeader), std::string(*location)});
  return headers;
}

Task<S3Status> send_copy_result(Context& context, bool is_part, const bucket::ObjectInfo& stored) {
  XmlWriter writer(is_part ? "CopyPartResult" : "CopyObjectResult");
  writer.add_text("LastModified", format_iso_date(stored.modified_unix_ms));
  add_checksum_element(writer.add_text("ETag", format_etag(stored.attributes.etag)), stored.attributes.checksum);
  HttpResponse response = context.create_response();
  if (!is_part) context.add_version_headers(response, stored, true);
  context.add_source_version_header(response);
  return context.send_xml(writer, std::move(response));
}

}  // namespace

Task<S3Result<bucket::ObjectInfo>> store_object(Context& context, Content content, bucket::Attributes attributes,
                                                InPlaceSource source) {
  const std::string& key = context.request.key;
  FHV_TRY_VALUE(co_return, condition, parse_write_condition(context.request));
  FHV_TRY(co_return, co_await context.bucket.authorize_condition(condition, key));
  if (source.info != nullptr && source.must_be_current) {
    condition.if_unchanged = *source.info;
    if (condition.if_match.value_or("*") == "*") condition.if_match = source.info->attributes.etag;
  } else if (source.info != nullptr) {
    condition.if_version_unchanged = *source.info;
  }
  if (!attributes.tags.empty() || attributes.acl != bucket::CannedAcl::owner_only || attributes.lock)
    FHV_TRY(co_return, co_await context.admit_attributes(attributes));
  FHV_TRY(co_return, co_await context.bucket.open_volume());  // Before "100 Continue".
  std::optional<Context::EarlyHeaders>& early_headers = context.early_headers;
  ContentWriter writer(context.bucket);
  if (early_headers && !context.has_started_document) {
    writer.observe_reservation = [&](std::optional<bucket::VersionId> version) {
      if (!context.has_started_document) early_headers = {HeaderState::known, version};
    };
  }
  S3Result<bucket::ObjectInfo> stored = verify_content(
      content, co_await writer.write_content(content.source, {key, content.size, 0, condition}, content.algorithm));
  if (!stored) co_return stored;
  attributes.etag = stored->attributes.etag;
  attributes.checksum = stored->attributes.checksum;
  stored->attributes.tags = attributes.tags;
  bucket::PutObject command{key, std::move(attributes), std::move(condition), writer.get_blob()};
  command.elapsed_ms = (get_time() - context.start_time) / 1ms;
  command.start_unix_ms = get_unix_milliseconds() - command.elapsed_ms;
  if (stored->size != content.size) command.size = stored->size;
  if (early_headers && early_headers->version) {
    // A reserved ordinal would outdate those of the long copies in progress. The response can still start meanwhile.
    if (!context.has_started_document) early_headers->version->ordinal = get_unix_milliseconds();
    command.version = early_headers->version;
  }
  auto published = co_await context.bucket.execute(command, writer.get_unstaged_data());
  if (!published && published.error().is_version_outdated && !context.has_started_document) {
    early_headers = {HeaderState::owner_chooses};
    command.version.reset();
    published = co_await context.bucket.execute(command, writer.get_unstaged_data());
  }
  FHV_TRY(co_return, finish_publication(writer, std::move(published), *stored));
  if (context.has_started_document && command.version && stored->version != command.version)
    co_return make_s3_error(kInternalError, "An owner of release 0.5 has stored the copy with another version id.");
  co_return stored;
}

HttpResponse describe_stored_object(const Context& context, const bucket::ObjectInfo& info, int status) {
  HttpResponse response = describe_content(context, info, status);
  context.add_version_headers(response, info, true);
  return response;
}

Task<S3Status> put_object(Context& context) { return receive_body(context, /*is_part=*/false); }

Task<S3Status> upload_part(Context& context) { return receive_body(context, /*is_part=*/true); }

Task<S3Status> copy_object(Context& context) {
  const S3Request& request = context.request;
  FHV_TRY_VALUE(co_return, address, parse_copy_source(*request.find_header("x-amz-copy-source")));
  FHV_TRY_VALUE(co_return, attributes, parse_object_attributes(request));
  FHV_TRY_VALUE(co_return, algorithm, parse_checksum_algorithm(request, "x-amz-checksum-algorithm"));
  const std::string_view directive = request.find_header("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    co_return make_s3_error(kInvalidArgument, "x-amz-metadata-directive must be COPY or REPLACE, but is '{}'.",
                            directive);
  }
  if (request.find_header("x-amz-copy-source-range")) {
    co_return make_s3_error(kInvalidRequest, "x-amz-copy-source-range applies only to the copy of a part.");
  }
  // A displaced bucket opens under both of its names, and no other bucket has either (R25).
  const bool is_same_key =
      get_original_name(address.bucket) == get_original_name(request.bucket) && address.key == request.key;
  const bool copies_tags =
      convert_to_lower_case(request.find_header("x-amz-tagging-directive").value_or("")) != "replace";
  if (is_same_key && !address.version_id && directive == "COPY" && algorithm == ChecksumAlgorithm::none &&
      !request.find_value(kRedirectHeader)) {
    co_return make_s3_error(kInvalidRequest, "A copy of an object to itself must replace its metadata or checksum.");
  }
  BucketHandle source_bucket(context.gateway, context.authentication.key, address.bucket);
  FHV_TRY_VALUE(co_return, source_command, prepare_source(context, address, source_bucket));
  // A copy in place would erase a write that lands between its read and its publication, so it starts again after one.
  std::optional<bucket::ObjectInfo> previous_source;
  context.early_headers = Context::EarlyHeaders{};
  TaskScope keepalive_scope;
  for (int attempt = 0; attempt < kMaxCopyAttempts; ++attempt) {
    FHV_TRY_VALUE(co_return, source, co_await open_copy_source(context, source_bucket, source_command));
    const bucket::ObjectInfo& info = source.reply.info;
    // A named version is restored over whatever is current. A write can still replace it, if it is the null version.
    const bool must_be_current = !address.version_id || source_bucket.get_settings().versioning.status ==
                                                            bucket::VersioningStatus::never_enabled;
    // With an unchanged source, it was the request's own condition that failed.
    if (previous_source == info) co_return translate_outcome(bucket::Outcome::precondition_failed, "");
    const Permission tag_permission{address.version_id ? "GetObjectVersionTagging" : "GetObjectTagging", address.key,
                                    address.version_id};
    if (copies_tags && !info.attributes.tags.empty() && !source_bucket.get_access().is_permitted(tag_permission))
      co_return make_s3_error(kAccessDenied, "A copy of the source's tags needs s3:{}.", tag_permission.action);
    if (copies_tags) attributes.tags = info.attributes.tags;
    if (directive == "COPY") attributes.headers = copy_headers(request, info.attributes.headers);
    if (info.size > bucket::kChunkSize && keepalive_scope.is_empty()) keepalive_scope.spawn(context.send_keepalives());
    ObjectReader reader(source_bucket, address.key, source);
    const Content content{reader, info.size,
                          algorithm == ChecksumAlgorithm::none ? info.attributes.checksum.algorithm : algorithm};
    auto stored = co_await store_object(context, content, attributes, {is_same_key ? &info : nullptr, must_be_current});
    if (stored) {
      keepalive_scope.cancel();
      co_return co_await send_copy_result(context, /*is_part=*/false, *stored);
    }
    if (!is_same_key || !stored.error().has_kind(kPreconditionFailed))
      co_return std::unexpected(std::move(stored.error()));
    previous_source = info;
    if (!context.has_started_document) context.early_headers = Context::EarlyHeaders{};
  }
  co_return make_s3_error(kConditionalRequestConflict, "The object was replaced during each of {} attempts to copy it.",
                          kMaxCopyAttempts);
}

Task<S3Status> copy_part(Context& context) {
  FHV_TRY_VALUE(co_return, address, parse_copy_source(*context.request.find_header("x-amz-copy-source")));
  const auto range_text = context.request.find_header("x-amz-copy-source-range");
  const auto range = range_text ? parse_range(*range_text) : std::nullopt;
  if (range_text && (!range || !range->first || !range->last)) {
    co_return make_s3_error(kInvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST, but is '{}'.",
                            *range_text);
  }
  BucketHandle source_bucket(context.gateway, context.authentication.key, address.bucket);
  FHV_TRY_VALUE(co_return, source_command, prepare_source(context, address, source_bucket));
  source_command.range = range;
  FHV_TRY_VALUE(co_return, source, co_await open_copy_source(context, source_bucket, source_command));
  if (range && *range->last >= source.reply.info.size) {
    co_return make_s3_error(kInvalidArgument, "The range '{}' is outside the source's {} bytes.", *range_text,
                            source.reply.info.size);
  }
  TaskScope keepalive_scope;
  if (source.reply.selection.length > bucket::kChunkSize) keepalive_scope.spawn(context.send_keepalives());
  ObjectReader reader(source_bucket, address.key, source);
  FHV_TRY_VALUE(co_return, stored, co_await store_part(context, {reader, source.reply.selection.length}));
  keepalive_scope.cancel();
  co_return co_await send_copy_result(context, /*is_part=*/true, stored);
}

}  // namespace fhv::s3
