// Stores an object or a part, from the request body or from another object.

#include "gateway/s3/headers.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/text.h"
#include "gateway/s3/transfer.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

using ObjectResult = bucket::ClientResult<bucket::ObjectReply>;

constexpr int kMaxCopyAttempts = 3;

struct Content {
  ContentSource& source;
  std::uint64_t size = 0;
  ChecksumAlgorithm algorithm = ChecksumAlgorithm::none;
  const BodyReader* body = nullptr;  // Set if `source` is the request body.
};

struct Stored {
  std::string etag;
  Checksum checksum;
  std::uint64_t modified_unix_ms = 0;
};

Task<S3Result<Stored>> write_and_verify(ContentWriter& writer, const Content& content, bucket::StageBlob stage) {
  FHV_TRY_VALUE(co_return, digests, co_await writer.write_content(content.source, std::move(stage), content.algorithm));
  if (content.body != nullptr) {
    FHV_TRY(co_return, content.body->verify_digests(digests));
  }
  co_return Stored{encode_hex(digests.md5), std::move(digests.checksum)};
}

template <typename Operation>
Task<S3Result<Stored>> publish_content(Context& context, ContentWriter& writer, Operation operation, Stored stored) {
  FHV_TRY_VALUE(co_return, result, co_await context.bucket.execute(std::move(operation), writer.get_unstaged_data()));
  writer.mark_published();
  stored.modified_unix_ms = result.reply.modified_unix_ms;
  co_return stored;
}

// With `expected_object`, the content replaces only that object.
Task<S3Result<Stored>> store_object(Context& context, Content content, std::vector<bucket::Header> headers,
                                    const bucket::ObjectInfo* expected_object = nullptr) {
  const std::string& key = context.request.key;
  FHV_TRY_VALUE(co_return, condition, parse_write_condition(context.request));
  if (expected_object != nullptr) {
    condition.if_unchanged = *expected_object;
    if (condition.if_match.value_or("*") == "*") condition.if_match = expected_object->attributes.etag;
  }
  FHV_TRY(co_return, co_await context.bucket.open_volume());  // Before "100 Continue".
  ContentWriter writer(context.bucket);
  FHV_TRY_VALUE(co_return, stored, co_await write_and_verify(writer, content, {key, content.size, 0, condition}));
  bucket::PutObject command{key, {stored.etag, std::move(headers), stored.checksum}, condition, writer.get_blob()};
  command.elapsed_ms = (get_time() - context.start_time) / 1ms;
  command.start_unix_ms = get_unix_milliseconds() - command.elapsed_ms;
  co_return co_await publish_content(context, writer, std::move(command), std::move(stored));
}

Task<S3Result<Stored>> store_part(Context& context, Content content) {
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
  FHV_TRY_VALUE(co_return, stored, co_await write_and_verify(writer, content, {key, content.size, upload_id}));
  bucket::PutPart command{key, upload_id, writer.get_blob(), number, stored.etag, stored.checksum};
  co_return co_await publish_content(context, writer, std::move(command), std::move(stored));
}

// Stores the body as a part, or with `object_headers` as an object.
Task<S3Status> receive_body(Context& context, std::optional<std::vector<bucket::Header>> object_headers) {
  FHV_TRY_VALUE(co_return, format, parse_body_format(context.request, context.authentication.payload_hash));
  if (!format.size) co_return make_s3_error(kMissingContentLength, "The header Content-Length is required.");
  if (context.request.find_header("content-range")) {
    co_return make_s3_error(kNotImplemented, "A put with Content-Range is not supported.");
  }
  BodyReader body(context.exchange, format, context.authentication.signer);
  const Content content{body, *format.size, format.checksum.algorithm, &body};
  FHV_TRY_VALUE(co_return, stored,
                co_await (object_headers ? store_object(context, content, std::move(*object_headers))
                                         : store_part(context, content)));
  HttpResponse response = context.create_response();
  response.headers.push_back({"ETag", format_etag(stored.etag)});
  add_checksum_header(response, stored.checksum);
  co_return co_await context.send_response(std::move(response));
}

// `source_bucket` has the request's own key, so a copy reads nothing that a get could not.
Task<S3Result<ObjectResult>> open_copy_source(Context& context, BucketHandle& source_bucket,
                                              bucket::GetObject command) {
  // A source must stay readable on a full node.
  const bucket::RecordCopy record{command.key};
  if (auto recorded = co_await source_bucket.execute(record); !recorded && recorded.error().has_kind(kSlowDown))
    co_return std::unexpected(std::move(recorded.error()));
  FHV_TRY_VALUE(co_return, source, co_await open_object(source_bucket, std::move(command)));
  if (evaluate_read_condition(context.request, "x-amz-copy-source-", source.reply.info) != ReadCondition::met) {
    co_return translate_outcome(bucket::Outcome::precondition_failed, "");
  }
  if (source.reply.selection.length > bucket::kMaxBlobSize) {
    co_return make_s3_error(kInvalidRequest, "The copy source has {} bytes; one request can copy at most {}.",
                            source.reply.selection.length, bucket::kMaxBlobSize);
  }
  co_return std::move(source);
}

Task<S3Status> send_copy_result(Context& context, std::string_view root_name, const Stored& stored) {
  XmlWriter writer(root_name);
  writer.add_text("LastModified", format_iso_date(stored.modified_unix_ms)).add_text("ETag", format_etag(stored.etag));
  add_checksum_element(writer, stored.checksum);
  return context.send_xml(writer);
}

}  // namespace

Task<S3Status> put_object(Context& context) {
  FHV_TRY_VALUE(co_return, headers, parse_object_headers(context.request));
  co_return co_await receive_body(context, std::move(headers));
}

Task<S3Status> upload_part(Context& context) { return receive_body(context, std::nullopt); }

Task<S3Status> copy_object(Context& context) {
  const S3Request& request = context.request;
  FHV_TRY_VALUE(co_return, address, parse_copy_source(*request.find_header("x-amz-copy-source")));
  FHV_TRY_VALUE(co_return, headers, parse_object_headers(request));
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
  const bool is_in_place =
      get_original_name(address.bucket) == get_original_name(request.bucket) && address.key == request.key;
  if (is_in_place && directive == "COPY" && algorithm == ChecksumAlgorithm::none) {
    co_return make_s3_error(kInvalidRequest, "A copy of an object to itself must replace its metadata or checksum.");
  }
  BucketHandle source_bucket(context.gateway, context.authentication.key, address.bucket);
  // A copy in place would erase a write that lands between its read and its publication, so it starts again after one.
  std::optional<bucket::ObjectInfo> previous_source;
  TaskScope keepalive_scope;
  for (int attempt = 0; attempt < kMaxCopyAttempts; ++attempt) {
    FHV_TRY_VALUE(co_return, source, co_await open_copy_source(context, source_bucket, {address.key}));
    const bucket::ObjectInfo& info = source.reply.info;
    // With an unchanged source, it was the request's own condition that failed.
    if (previous_source == info) co_return translate_outcome(bucket::Outcome::precondition_failed, "");
    if (info.size > bucket::kChunkSize && keepalive_scope.is_empty()) keepalive_scope.spawn(context.send_keepalives());
    ObjectReader reader(source_bucket, address.key, source);
    const Content content{reader, info.size,
                          algorithm == ChecksumAlgorithm::none ? info.attributes.checksum.algorithm : algorithm};
    auto stored = co_await store_object(context, content, directive == "COPY" ? info.attributes.headers : headers,
                                        is_in_place ? &info : nullptr);
    if (stored) {
      keepalive_scope.cancel();
      co_return co_await send_copy_result(context, "CopyObjectResult", *stored);
    }
    if (!is_in_place || !stored.error().has_kind(kPreconditionFailed))
      co_return std::unexpected(std::move(stored.error()));
    previous_source = info;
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
  FHV_TRY_VALUE(co_return, source, co_await open_copy_source(context, source_bucket, {address.key, true, range}));
  if (range && *range->last >= source.reply.info.size) {
    co_return make_s3_error(kInvalidArgument, "The range '{}' is outside the source's {} bytes.", *range_text,
                            source.reply.info.size);
  }
  TaskScope keepalive_scope;
  if (source.reply.selection.length > bucket::kChunkSize) keepalive_scope.spawn(context.send_keepalives());
  ObjectReader reader(source_bucket, address.key, source);
  FHV_TRY_VALUE(co_return, stored, co_await store_part(context, {reader, source.reply.selection.length}));
  keepalive_scope.cancel();
  co_return co_await send_copy_result(context, "CopyPartResult", stored);
}

}  // namespace fhv::s3
