#include "gateway/s3/headers.h"

#include <algorithm>

#include "gateway/s3/acl.h"
#include "gateway/s3/lock_formats.h"
#include "gateway/s3/tags.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::string_view kMetadataPrefix = "x-amz-meta-";
constexpr std::string_view kOverridePrefix = "response-";
constexpr std::size_t kMaxMetadataSize = 2 * kKiB;
constexpr std::size_t kMaxStoredHeaderSize = 8 * kKiB;

constexpr std::string_view kContentHeaders[] = {"cache-control",    "content-disposition", "content-encoding",
                                                "content-language", "content-type",        "expires"};

// Without the prefix "x-amz-". An entry with a value admits only that value, which describes what a bucket does anyway.
constexpr std::pair<std::string_view, std::string_view> kSupportedHeaders[] = {
    {"date", ""},
    {"content-sha256", ""},
    {"acl", ""},
    {"api-version", "2006-03-01"},
    {"bucket-namespace", "global"},
    {"bucket-object-lock-enabled", "false"},
    {"bucket-object-lock-enabled", "true"},
    {"bypass-governance-retention", "false"},
    {"bypass-governance-retention", "true"},
    {"checksum-algorithm", ""},
    {"checksum-mode", "enabled"},
    {"checksum-type", "composite"},
    {"checksum-type", "full_object"},
    {"confirm-remove-self-bucket-access", "false"},
    {"copy-source", ""},
    {"copy-source-if-match", ""},
    {"copy-source-if-modified-since", ""},
    {"copy-source-if-none-match", ""},
    {"copy-source-if-unmodified-since", ""},
    {"copy-source-range", ""},
    {"decoded-content-length", ""},
    {"expected-bucket-owner", ""},
    {"expiration", ""},  // Of a response. s3cmd sends it back with a copy, as it does tagging-count.
    {"max-parts", ""},
    {"metadata-directive", ""},
    {"mp-object-size", ""},
    {"object-annotation-directive", "copy"},
    {"object-annotation-directive", "exclude"},
    {"object-attributes", ""},
    {"object-lock-legal-hold", ""},
    {"object-lock-mode", ""},
    {"object-lock-retain-until-date", ""},
    {"object-ownership", ""},
    {"part-number-marker", ""},
    {"sdk-checksum-algorithm", ""},
    {"source-expected-bucket-owner", ""},
    {"storage-class", "standard"},
    {"tagging", ""},
    {"tagging-count", ""},
    {"tagging-directive", "copy"},
    {"tagging-directive", "replace"},
    {"te", "append-md5"},  // An offer, which a server may decline.
    {"trailer", ""},
    {"transition-default-minimum-object-size", ""},  // There are no transitions.
    {"user-agent", ""},
    {"website-redirect-location", ""},
};

bool is_header_supported(const HttpHeader& header) {
  constexpr std::string_view kPrefix = "x-amz-";
  if (!header.name.starts_with(kPrefix) || header.name.starts_with(kMetadataPrefix)) return true;
  const std::string_view name = std::string_view(header.name).substr(kPrefix.size());
  for (const auto& [supported_name, value] : kSupportedHeaders) {
    if (name == supported_name && (value.empty() || value == convert_to_lower_case(header.value))) return true;
  }
  return header.value.empty() || std::ranges::count(kChecksums, header.name, &ChecksumNames::header) != 0;
}

// aws-chunked describes the request, not the object.
std::string remove_chunked_coding(std::string_view codings) {
  std::string result;
  while (!codings.empty()) {
    const std::string_view coding = take_token(codings, ',');
    if (trim_spaces(coding) != "aws-chunked") result.append(result.empty() ? "" : ",").append(coding);
  }
  return std::string(trim_spaces(result));
}

// A name from a presigned query has not passed the HTTP parser, and is later sent as a header.
bool is_token(std::string_view name) {
  return name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.!#$%&'*+^`|~") == std::string_view::npos;
}

bucket::EtagList parse_etag_list(std::string_view candidates, bool accepts_weak) {
  bucket::EtagList list;
  while (!candidates.empty()) {
    std::string_view candidate = trim_spaces(take_token(candidates, ','));
    if (accepts_weak && candidate.starts_with("W/")) candidate.remove_prefix(2);
    list.matches_any |= candidate == "*";
    if (!candidate.empty()) list.etags.emplace_back(strip_quotes(candidate));
  }
  return list;
}

void set_header(HttpResponse& response, std::string_view name, std::string_view value) {
  std::erase_if(response.headers, [&](const HttpHeader& header) { return header.name == name; });
  response.headers.push_back({std::string(name), std::string(value)});
}

bool is_stored_header(std::string_view name) {
  return name.starts_with(kMetadataPrefix) || name == kRedirectHeader || std::ranges::count(kContentHeaders, name) != 0;
}

S3Result<std::vector<bucket::Header>> parse_object_headers(const S3Request& request) {
  std::vector<bucket::Header> headers;
  request.visit_headers([&](const HttpHeader& header) {
    const bool is_metadata = header.name.starts_with(kMetadataPrefix);
    if (!is_stored_header(header.name)) return;
    std::string value = header.name == "content-encoding" ? remove_chunked_coding(header.value) : header.value;
    if (!is_metadata && value.empty()) return;
    const auto previous = std::ranges::find(headers, header.name, &bucket::Header::name);
    if (previous == headers.end()) {
      headers.push_back({header.name, std::move(value)});
    } else if (header.name != kRedirectHeader) {
      (previous->value += ',') += value;
    }
  });
  std::size_t metadata_size = 0;
  std::size_t total_size = 0;
  for (const auto& [name, value] : headers) {
    if (!is_token(name)) return make_s3_error(kInvalidArgument, "The metadata name '{}' is not an HTTP token.", name);
    total_size += name.size() + value.size();
    if (name.starts_with(kMetadataPrefix)) metadata_size += name.size() - kMetadataPrefix.size() + value.size();
  }
  if (metadata_size > kMaxMetadataSize) {
    return make_s3_error(kMetadataTooLarge, "The metadata has {} bytes; the limit is {}.", metadata_size,
                         kMaxMetadataSize);
  }
  if (total_size > kMaxStoredHeaderSize) {
    return make_s3_error(kRequestHeaderSectionTooLarge, "The object's headers have {} bytes; the limit is {}.",
                         total_size, kMaxStoredHeaderSize);
  }
  return headers;
}

}  // namespace

S3Status check_supported_headers(const S3Request& request) {
  S3Status status = check_unambiguous_headers(request);
  request.visit_headers([&](const HttpHeader& header) {
    if (is_header_supported(header)) return;
    const bool is_secret = header.name.ends_with("-key") || header.name.ends_with("-token");
    status = make_s3_error(kNotImplemented, "The header '{}: {}' is not supported.", header.name,
                           is_secret ? "..." : header.value);
  });
  return status;
}

S3Result<bucket::Attributes> parse_object_attributes(const S3Request& request) {
  FHV_TRY_VALUE(return, headers, parse_object_headers(request));
  FHV_TRY_VALUE(return, tags, parse_tag_header(request.find_header("x-amz-tagging").value_or("")));
  FHV_TRY_VALUE(return, acl, parse_canned_acl(request.find_value("x-amz-acl").value_or("private")));
  FHV_TRY_VALUE(return, lock, parse_lock_headers(request));
  const std::string_view location = request.find_value(kRedirectHeader).value_or("/");
  if (!location.starts_with('/') && !location.starts_with("http://") && !location.starts_with("https://"))
    return make_s3_error(kInvalidArgument, "{} must start with /, http:// or https://, but is '{}'.", kRedirectHeader,
                         location);
  return bucket::Attributes{.headers = std::move(headers), .tags = std::move(tags), .acl = acl, .lock = lock};
}

bool bypasses_governance(const S3Request& request) {
  return convert_to_lower_case(request.find_header("x-amz-bypass-governance-retention").value_or("")) == "true";
}

S3Result<bucket::Condition> parse_write_condition(const S3Request& request) {
  const auto if_none_match = request.find_header("if-none-match");
  const auto if_match = request.find_header("if-match");
  if (if_none_match.value_or("*") != "*" || if_match.value_or("").contains(',') ||
      request.find_header("if-unmodified-since")) {
    return make_s3_error(kNotImplemented, "A write supports only 'If-None-Match: *' and If-Match with one ETag.");
  }
  bucket::Condition condition{.requires_absence = if_none_match.has_value()};
  if (if_match) condition.if_match = strip_quotes(*if_match);
  return condition;
}

bucket::ReadConditions parse_read_conditions(const S3Request& request, std::string_view header_prefix) {
  bucket::ReadConditions conditions;
  request.visit_headers([&](const HttpHeader& header) {
    if (!header.name.starts_with(header_prefix)) return;
    const std::string_view name = std::string_view(header.name).substr(header_prefix.size());
    if (name == "if-match") conditions.if_match = parse_etag_list(header.value, /*accepts_weak=*/false);
    if (name == "if-none-match") conditions.if_none_match = parse_etag_list(header.value, /*accepts_weak=*/true);
    if (name == "if-modified-since") conditions.modified_since = parse_http_date(header.value);
    if (name == "if-unmodified-since") conditions.unmodified_since = parse_http_date(header.value);
    if (name == "if-range" && header_prefix.empty()) conditions.range_etag = strip_quotes(header.value);
  });
  return conditions;
}

std::optional<bucket::ByteRange> parse_range(std::string_view text) {
  if (take_token(text, '=') != "bytes" || !text.contains('-')) return std::nullopt;
  const std::string_view first = take_token(text, '-');
  const bucket::ByteRange range{parse_unsigned(first), parse_unsigned(text)};
  if ((!first.empty() && !range.first) || (!text.empty() && !range.last)) return std::nullopt;
  const bool is_valid = range.first ? range.last.value_or(*range.first) >= *range.first : range.last.has_value();
  return is_valid ? std::optional(range) : std::nullopt;
}

S3Result<std::uint32_t> parse_part_number(const S3Request& request) {
  const std::string_view text = request.find_parameter("partNumber").value_or("");
  const std::uint64_t number = parse_unsigned(text).value_or(0);
  if (number >= 1 && number <= bucket::kMaxPartCount) return number;
  return make_s3_error(kInvalidArgument, "partNumber must be between 1 and {}, but is '{}'.", bucket::kMaxPartCount,
                       text);
}

S3Result<ChecksumAlgorithm> parse_checksum_algorithm(const S3Request& request, std::string_view name) {
  const auto value = request.find_header(name);
  if (!value) return ChecksumAlgorithm::none;
  for (const ChecksumNames& names : kChecksums) {
    if (convert_to_lower_case(names.name) == convert_to_lower_case(*value)) return names.algorithm;
  }
  return make_s3_error(kNotImplemented, "The checksum algorithm '{}' is not supported.", *value);
}

S3Result<Checksum> parse_checksum(const ChecksumNames& names, std::string_view value) {
  auto digest = decode_base64(value);
  if (digest && digest->size() == names.digest_size) return Checksum{names.algorithm, std::move(*digest)};
  return make_s3_error(kInvalidRequest, "{} must be {} bytes in base64, but is '{}'.", names.header, names.digest_size,
                       value);
}

S3Result<Checksum> parse_checksum_header(const S3Request& request, std::size_t part_count) {
  Checksum result;
  for (const ChecksumNames& names : kChecksums) {
    auto value = request.find_header(names.header);
    if (!value) continue;
    if (result.algorithm != ChecksumAlgorithm::none) {
      return make_s3_error(kInvalidRequest, "The request has both {} and {}; only one checksum is allowed.",
                           get_checksum_names(result.algorithm).header, names.header);
    }
    const bool is_composite = part_count != 0 && value->contains('-');
    FHV_TRY_VALUE(return, checksum, parse_checksum(names, is_composite ? take_token(*value, '-') : *value));
    if (is_composite && parse_unsigned(*value) != part_count) {
      return make_s3_error(kBadDigest, "{} has the suffix '-{}', but the object has {} parts.", names.header, *value,
                           part_count);
    }
    result = {checksum.algorithm, std::move(checksum.digest), is_composite};
  }
  return result;
}

void add_checksum_header(HttpResponse& response, const Checksum& checksum, std::uint32_t part_count) {
  if (checksum.algorithm == ChecksumAlgorithm::none) return;
  response.headers.push_back(
      {std::string(get_checksum_names(checksum.algorithm).header), format_checksum(checksum, part_count)});
}

void add_object_headers(HttpResponse& response, const S3Request& request, const bucket::ObjectInfo& info) {
  response.headers.push_back({"ETag", format_etag(info.attributes.etag)});
  response.headers.push_back({"Last-Modified", format_http_date(info.modified_unix_ms)});
  // An import can have stored any name, also one that changes the framing of the response.
  for (const auto& [name, value] : info.attributes.headers) {
    if (is_stored_header(name) && is_token(name)) response.headers.push_back({name, value});
  }
  if (std::ranges::count(info.attributes.headers, "content-type", &bucket::Header::name) == 0) {
    response.headers.push_back({"content-type", "binary/octet-stream"});
  }
  // The router admits only the overrides of kContentHeaders.
  for (const auto& [name, value] : request.query) {
    if (name.starts_with(kOverridePrefix)) set_header(response, name.substr(kOverridePrefix.size()), value);
  }
}

}  // namespace fhv::s3
