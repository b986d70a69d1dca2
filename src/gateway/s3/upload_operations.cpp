#include "gateway/s3/headers.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kMinimumPartSize = 5 * kMiB;  // Except for the last part.
constexpr std::uint64_t kMaxUploadSize = 5 * kTiB;
constexpr std::size_t kPartMemorySize = 256;  // Of a bucket::Part with its digests.

// Returns the checksum in a Part element. One that cannot be compared is an error, since ignoring it would confirm it.
S3Result<Checksum> parse_part_checksum(const pugi::xml_node& part, std::uint64_t number) {
  Checksum result;
  for (const pugi::xml_node& element : part.children()) {
    const std::string_view name = element.name();
    const std::string value = get_element_text(element);
    if (!name.starts_with("Checksum") || value.empty()) continue;
    const auto* names = std::ranges::find(kChecksums, name, &ChecksumNames::element);
    if (names == std::end(kChecksums) || result.algorithm != ChecksumAlgorithm::none) {
      return make_s3_error(kInvalidPart, "Part {} was not uploaded with the {} '{}'.", number, name, value);
    }
    FHV_TRY_VALUE(return, checksum, parse_checksum(*names, value));
    result = std::move(checksum);
  }
  return result;
}

// Returns the parts that the request names, with their numbers, ETags and optional checksums.
S3Result<std::vector<bucket::Part>> parse_part_list(std::string_view text) {
  FHV_TRY_VALUE(return, document, parse_xml(text, "CompleteMultipartUpload"));
  std::vector<bucket::Part> parts;
  for (const pugi::xml_node& element : document.first_child().children("Part")) {
    const std::string number_text = get_element_text(element.child("PartNumber"));
    const std::uint64_t number = parse_unsigned(trim_spaces(number_text)).value_or(0);
    if (number == 0 || number > bucket::kMaxPartCount) {
      return make_s3_error(kInvalidPart, "PartNumber '{}' is not between 1 and {}.", number_text,
                           bucket::kMaxPartCount);
    }
    if (!parts.empty() && number <= parts.back().number) {
      return make_s3_error(kInvalidPartOrder, "Part {} is listed after part {}.", number, parts.back().number);
    }
    bucket::Part& part = parts.emplace_back(bucket::Part{.number = static_cast<std::uint32_t>(number)});
    part.etag = strip_quotes(trim_spaces(get_element_text(element.child("ETag"))));
    FHV_TRY_VALUE(return, checksum, parse_part_checksum(element, number));
    part.checksum = std::move(checksum);
  }
  if (parts.empty()) return make_s3_error(kMalformedXml, "CompleteMultipartUpload lists no parts.");
  return parts;
}

std::string compute_upload_etag(std::span<const bucket::Part> parts) {
  Hasher md5 = Hasher::create_md5();
  for (const bucket::Part& part : parts) md5.update(decode_hex(part.etag).value_or(""));
  return fmt::format("{}-{}", encode_hex(md5.finish()), parts.size());
}

// The revision is that of the first page, so CompleteUpload fails if any page was read after a change.
Task<S3Result<bucket::PartsReply>> fetch_all_parts(Context& context) {
  FHV_TRY_VALUE(co_return, upload, co_await fetch_parts(context, 0, bucket::kMaxPageSize));
  while (upload.is_truncated) {
    FHV_TRY_VALUE(co_return, page, co_await fetch_parts(context, upload.parts.back().number, bucket::kMaxPageSize));
    std::ranges::move(page.parts, std::back_inserter(upload.parts));
    upload.is_truncated = page.is_truncated;
  }
  co_return std::move(upload);
}

// Replaces each of the requested `parts` with the stored one that it matches, and returns their total size.
S3Result<std::uint64_t> resolve_parts(std::vector<bucket::Part>& parts, const std::vector<bucket::Part>& stored_parts) {
  std::uint64_t size = 0;
  for (bucket::Part& part : parts) {
    const auto stored = std::ranges::lower_bound(stored_parts, part.number, {}, &bucket::Part::number);
    if (stored == stored_parts.end() || stored->number != part.number || stored->etag != part.etag ||
        (!part.checksum.digest.empty() && part.checksum != stored->checksum)) {
      return make_s3_error(kInvalidPart, "No part {} with the ETag '{}' and the stated checksum was uploaded.",
                           part.number, part.etag);
    }
    if (&part != &parts.back() && stored->segment.length < kMinimumPartSize) {
      return make_s3_error(kEntityTooSmall, "Part {} has {} bytes; every part but the last needs {}.", part.number,
                           stored->segment.length, kMinimumPartSize);
    }
    part = *stored;
    size += part.segment.length;
  }
  if (size > kMaxUploadSize)
    return make_s3_error(kEntityTooLarge, "The object has {} bytes; the limit is {}.", size, kMaxUploadSize);
  return size;
}

// `declared` is what CreateMultipartUpload chose.
S3Result<Checksum> compute_upload_checksum(const S3Request& request, Checksum declared,
                                           std::span<const bucket::Part> parts) {
  FHV_TRY_VALUE(return, stated, parse_checksum_header(request, parts.size()));
  if (declared.algorithm == ChecksumAlgorithm::none) {
    declared = {stated.algorithm, {}, stated.is_composite || !is_crc(stated.algorithm)};
  }
  if (declared.algorithm == ChecksumAlgorithm::none) return Checksum();
  for (const bucket::Part& part : parts) {
    if (part.checksum.algorithm != declared.algorithm) {
      return make_s3_error(kInvalidRequest, "Part {} was uploaded without a {} checksum.", part.number,
                           get_checksum_names(declared.algorithm).name);
    }
  }
  return combine_checksums(declared.algorithm, declared.is_composite, parts);
}

// Compares what the headers of a completion state about the object with `info`.
S3Status check_stated_object(const S3Request& request, const bucket::ObjectInfo& info) {
  if (const auto size = request.find_header("x-amz-mp-object-size"); size && parse_unsigned(*size) != info.size) {
    return make_s3_error(kInvalidRequest, "The object has {} bytes, but x-amz-mp-object-size is '{}'.", info.size,
                         *size);
  }
  const Checksum& checksum = info.attributes.checksum;
  if (const auto type = request.find_header("x-amz-checksum-type");
      type && !checksum.digest.empty() &&
      convert_to_lower_case(*type) != convert_to_lower_case(get_checksum_type(checksum))) {
    return make_s3_error(kInvalidRequest, "The upload's checksum type is {}.", get_checksum_type(checksum));
  }
  FHV_TRY_VALUE(return, stated, parse_checksum_header(request, info.part_count));
  // The suffix of a composite checksum is optional.
  if (stated.digest.empty() || (stated.algorithm == checksum.algorithm && stated.digest == checksum.digest &&
                                (checksum.is_composite || !stated.is_composite))) {
    return {};
  }
  return make_s3_error(kBadDigest, "The object's checksum is '{}', but the request states the {} '{}'.",
                       format_checksum(checksum, info.part_count), get_checksum_names(stated.algorithm).name,
                       format_checksum(stated, info.part_count));
}

// Covers all that the request says about `parts`, whose records do not outlive the upload.
std::string compute_part_list_digest(std::span<const bucket::Part> parts) {
  Hasher md5 = Hasher::create_md5();
  for (const bucket::Part& part : parts) {
    md5.update(fmt::format("{} {} {} {}\n", part.number, encode_hex(part.etag),
                           std::to_underlying(part.checksum.algorithm), encode_hex(part.checksum.digest)));
  }
  return md5.finish();
}

Task<S3Result<bucket::ObjectInfo>> publish_upload(Context& context, std::vector<bucket::Part> parts) {
  const S3Request& request = context.request;
  FHV_TRY_VALUE(co_return, condition, parse_write_condition(request));
  FHV_TRY_VALUE(co_return, upload, co_await fetch_all_parts(context));
  FHV_TRY(co_return, co_await context.bucket.authorize_condition(condition, request.key));
  const std::string part_list_digest = compute_part_list_digest(parts);
  FHV_TRY_VALUE(co_return, size, resolve_parts(parts, upload.parts));
  FHV_TRY_VALUE(co_return, checksum, compute_upload_checksum(request, upload.attributes.checksum, parts));
  bucket::ObjectInfo info{
      .attributes = std::move(upload.attributes), .size = size, .part_count = static_cast<std::uint32_t>(parts.size())};
  info.attributes.etag = compute_upload_etag(parts);
  info.attributes.checksum = checksum;
  info.attributes.part_list_digest = part_list_digest;
  FHV_TRY(co_return, check_stated_object(request, info));
  bucket::CompleteUpload command{request.key, get_request_upload(context), upload.revision, {}, info.attributes,
                                 condition};
  std::string part_digests;
  for (const bucket::Part& part : parts) {
    command.segments.push_back(part.segment);
    if (checksum.algorithm != ChecksumAlgorithm::none) part_digests += part.checksum.digest;
  }
  command.part_digests = Bytes::copy_from(part_digests);
  command.sender_unix_ms = info.published_unix_ms = get_unix_milliseconds();
  FHV_TRY_VALUE(co_return, result, co_await context.bucket.execute(std::move(command)));
  info.version = result.reply.version;
  co_return info;
}

// A client that lost the response repeats the request, which succeeds while the upload's object is the current one.
Task<S3Result<bucket::ObjectInfo>> find_completed_upload(Context& context, std::span<const bucket::Part> parts) {
  const bucket::GetObject command{context.request.key, false};
  auto object = co_await context.bucket.execute(command, {}, Step::boundary, bucket::kUnbilled);
  if (!object && !object.error().has_kind(kNoSuchKey)) co_return std::unexpected(std::move(object.error()));
  if (!object || object->reply.info.attributes.etag != compute_upload_etag(parts) ||
      context.request.find_parameter("uploadId") != format_upload_id(context.bucket, object->reply.info.blob)) {
    co_return translate_outcome(bucket::Outcome::no_such_upload, context.request.bucket);
  }
  bucket::ObjectInfo& info = object->reply.info;
  if (const std::string& digest = info.attributes.part_list_digest;
      !digest.empty() && digest != compute_part_list_digest(parts)) {
    co_return make_s3_error(kInvalidPart, "The upload was completed with other part numbers or checksums.");
  }
  FHV_TRY(co_return, check_stated_object(context.request, info));
  co_return std::move(info);
}

XmlWriter start_document(const Context& context, std::string_view root_name) {
  XmlWriter writer(root_name);
  writer.add_text("Bucket", context.request.bucket).add_text("Key", context.request.key);
  return writer;
}

}  // namespace

std::string format_upload_id(const BucketHandle& bucket, bucket::BlobId upload) {
  return fmt::format("{:016x}{:016x}", bucket.get_volume()->get_configuration().volume.value, upload);
}

bucket::BlobId parse_upload_id(std::string_view upload_id) {
  return upload_id.size() == 32 ? parse_unsigned(upload_id.substr(16), 16).value_or(0) : 0;
}

Task<S3Result<bucket::PartsReply>> fetch_parts(Context& context, std::uint32_t after, std::uint32_t max_count,
                                               bucket::Billing billing) {
  const bucket::BlobId upload = get_request_upload(context);
  const bucket::ListParts command{context.request.key, upload, after, max_count};
  FHV_TRY_VALUE(co_return, result, co_await context.bucket.execute(command, {}, Step::boundary, billing));
  if (context.request.find_parameter("uploadId") != format_upload_id(context.bucket, upload)) {
    co_return translate_outcome(bucket::Outcome::no_such_upload, context.request.bucket);
  }
  FHV_TRY(co_return, context.memory.add_bytes(result.reply.parts.size() * kPartMemorySize));
  co_return std::move(result.reply);
}

void add_checksum_element(XmlWriter& writer, const Checksum& checksum, std::uint32_t part_count) {
  if (checksum.algorithm == ChecksumAlgorithm::none) return;
  writer.add_text(get_checksum_names(checksum.algorithm).element, format_checksum(checksum, part_count));
}

Task<S3Status> create_upload(Context& context) {
  FHV_TRY_VALUE(co_return, attributes, parse_object_attributes(context.request));
  FHV_TRY_VALUE(co_return, algorithm, parse_checksum_algorithm(context.request, "x-amz-checksum-algorithm"));
  const bool can_be_composite = algorithm != ChecksumAlgorithm::none && algorithm != ChecksumAlgorithm::crc64nvme;
  const auto type = context.request.find_header("x-amz-checksum-type");
  const Checksum checksum{algorithm, {}, type ? convert_to_lower_case(*type) == "composite" : can_be_composite};
  if (type && !(checksum.is_composite ? can_be_composite : is_crc(algorithm))) {
    co_return make_s3_error(kInvalidRequest, "The checksum type {} cannot be used with the algorithm '{}'.", *type,
                            context.request.find_header("x-amz-checksum-algorithm").value_or(""));
  }
  attributes.checksum = checksum;
  FHV_TRY(co_return, co_await context.admit_attributes(attributes));
  const bucket::CreateUpload command{context.request.key, std::move(attributes), get_unix_milliseconds()};
  FHV_TRY_VALUE(co_return, result, co_await context.bucket.execute(command));
  HttpResponse response = context.create_response();
  if (algorithm != ChecksumAlgorithm::none) {
    response.headers.push_back({"x-amz-checksum-algorithm", std::string(get_checksum_names(algorithm).name)});
    response.headers.push_back({"x-amz-checksum-type", std::string(get_checksum_type(checksum))});
  }
  XmlWriter writer = start_document(context, "InitiateMultipartUploadResult");
  writer.add_text("UploadId", format_upload_id(context.bucket, result.reply.blob));
  co_return co_await context.send_xml(writer, std::move(response));
}

Task<S3Status> list_parts(Context& context) {
  FHV_TRY_VALUE(co_return, marker, context.request.find_number("part-number-marker"));
  FHV_TRY_VALUE(co_return, requested_count, context.request.find_number("max-parts"));
  const auto after = std::min<std::uint64_t>(marker.value_or(0), bucket::kMaxPartCount);
  const auto max_count = std::min<std::uint64_t>(requested_count.value_or(bucket::kMaxPageSize), bucket::kMaxPageSize);
  FHV_TRY_VALUE(co_return, upload, co_await fetch_parts(context, after, max_count, {}));
  XmlWriter writer = start_document(context, "ListPartsResult");
  writer.add_text("UploadId", *context.request.find_parameter("uploadId")).add_text("StorageClass", "STANDARD");
  context.add_owner(writer, "Initiator");
  context.add_owner(writer, "Owner");
  if (const Checksum& checksum = upload.attributes.checksum; checksum.algorithm != ChecksumAlgorithm::none) {
    writer.add_text("ChecksumAlgorithm", get_checksum_names(checksum.algorithm).name);
    writer.add_text("ChecksumType", get_checksum_type(checksum));
  }
  writer.add_number("PartNumberMarker", after).add_number("MaxParts", max_count);
  writer.add_number("NextPartNumberMarker", upload.parts.empty() ? after : upload.parts.back().number);
  writer.add_boolean("IsTruncated", upload.is_truncated);
  for (const bucket::Part& part : upload.parts) {
    writer.open_element("Part").add_number("PartNumber", part.number);
    writer.add_text("LastModified", format_iso_date(part.modified_unix_ms)).add_text("ETag", format_etag(part.etag));
    add_checksum_element(writer.add_number("Size", part.segment.length), part.checksum);
    writer.close_element();
  }
  co_return co_await context.send_xml(writer);
}

Task<S3Status> complete_upload(Context& context) {
  FHV_TRY(co_return, co_await context.bucket.open_volume());
  FHV_TRY_VALUE(co_return, text, co_await context.read_document(true));
  FHV_TRY_VALUE(co_return, parts, parse_part_list(text));
  FHV_TRY(co_return, context.memory.add_bytes(2 * (text.size() + parts.size() * sizeof(bucket::Part))));
  auto info = co_await publish_upload(context, parts);
  if (!info && info.error().has_kind(kNoSuchUpload)) info = co_await find_completed_upload(context, parts);
  if (!info) co_return std::unexpected(std::move(info.error()));
  const bucket::Attributes* const attributes = &info->attributes;
  const HttpRequest& http = *context.request.http;
  XmlWriter writer = start_document(context, "CompleteMultipartUploadResult");
  writer.add_text("Location", fmt::format("{}://{}{}", context.request.is_secure ? "https" : "http",
                                          http.find_header("host").value_or(""), http.get_path()));
  add_checksum_element(writer.add_text("ETag", format_etag(attributes->etag)), attributes->checksum, parts.size());
  if (!attributes->checksum.digest.empty()) writer.add_text("ChecksumType", get_checksum_type(attributes->checksum));
  HttpResponse response = context.create_response();
  context.add_version_headers(response, *info, true);
  co_return co_await context.send_xml(writer, std::move(response));
}

Task<S3Status> abort_upload(Context& context) {
  FHV_TRY(co_return, co_await fetch_parts(context, 0, 0));
  if (const Status open = co_await context.confirm_connection(); !open)
    co_return translate_error(open.error(), context.request.bucket, false);
  FHV_TRY(co_return,
          co_await context.bucket.execute(bucket::AbortUpload{context.request.key, get_request_upload(context)}));
  co_return co_await context.send_response(context.create_response(204));
}

}  // namespace fhv::s3
