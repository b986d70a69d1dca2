#include "gateway/s3/request.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxParameterCount = 256;

constexpr std::string_view kSignatureParameters[] = {"X-Amz-Algorithm", "X-Amz-Credential",    "X-Amz-Date",
                                                     "X-Amz-Expires",   "X-Amz-SignedHeaders", "X-Amz-Signature"};

std::string find_host_bucket(const HttpRequest& http, std::span<const std::string> domains, bool is_website) {
  std::string_view authority = http.find_header("host").value_or("");
  const std::string host = convert_to_lower_case(take_token(authority, ':'));
  std::size_t domain_size = 0;
  for (const std::string& domain : domains) {
    if (host == domain) return {};
    const bool is_subdomain = host.ends_with(domain) && host[host.size() - domain.size() - 1] == '.';
    if (is_subdomain) domain_size = std::max(domain_size, domain.size());
  }
  if (domain_size != 0) return host.substr(0, host.size() - domain_size - 1);
  const bool is_address = host.starts_with('[') || host.find_first_not_of("0123456789.") == std::string::npos;
  return is_website && !is_address ? host : std::string();
}

S3Status parse_query(std::string_view query, S3Request& request) {
  while (!query.empty()) {
    std::string_view pair = take_token(query, '&');
    if (pair.empty()) continue;
    auto name = decode_percent(take_token(pair, '='), true);
    auto value = decode_percent(pair, true);
    if (!name || !value) return make_s3_error(kInvalidUri, "The query has a malformed percent-encoding.");
    if (request.query.size() == kMaxParameterCount) {
      return make_s3_error(kInvalidUri, "The query has more than {} parameters.", kMaxParameterCount);
    }
    if (std::ranges::count(kSignatureParameters, *name) == 0) {
      std::string header_name = convert_to_lower_case(*name);
      if (header_name.starts_with("x-amz-")) request.query_headers.push_back({std::move(header_name), *value});
    }
    request.query.push_back({std::move(*name), std::move(*value)});
  }
  return {};
}

}  // namespace

std::optional<std::string_view> S3Request::find_parameter(std::string_view name) const {
  const auto parameter = std::ranges::find(query, name, &QueryParameter::name);
  return parameter == query.end() ? std::nullopt : std::optional<std::string_view>(parameter->value);
}

std::optional<std::string_view> S3Request::find_header(std::string_view lower_case_name) const {
  const auto header = std::ranges::find(query_headers, lower_case_name, &HttpHeader::name);
  return header == query_headers.end() ? http->find_header(lower_case_name) : header->value;
}

std::optional<std::string_view> S3Request::find_value(std::string_view lower_case_name) const {
  const std::optional<std::string_view> value = find_header(lower_case_name);
  return value == "" ? std::nullopt : value;
}

S3Result<std::optional<std::uint64_t>> S3Request::find_number(std::string_view name) const {
  const auto text = find_parameter(name);
  if (!text) return std::nullopt;
  if (const auto number = parse_unsigned(*text)) return number;
  return make_s3_error(kInvalidArgument, "{} must be a non-negative integer, but is '{}'.", name, *text);
}

S3Result<S3Request> parse_request(const HttpRequest& http, std::span<const std::string> domains, bool is_website) {
  auto path = decode_percent(http.get_path(), false);
  if (!path || !path->starts_with('/')) {
    return make_s3_error(kInvalidUri, "The path '{}' is not absolute and percent-encoded.", http.get_path());
  }
  S3Request request{.http = &http, .path = std::move(*path), .bucket = find_host_bucket(http, domains, is_website)};
  request.client_host = http.peer_host.empty() ? std::string_view("127.0.0.1") : http.peer_host;  // A Unix socket.
  request.is_secure = http.is_secure;
  std::string_view rest = std::string_view(request.path).substr(1);
  // Sites under one host name would share their origin.
  if (is_website && request.bucket.empty() && !rest.starts_with("-/"))
    return make_s3_error(kNoSuchBucket, "The host '{}' names no bucket.", http.find_header("host").value_or(""));
  if (request.bucket.empty()) request.bucket = take_token(rest, '/');
  request.key = rest;
  if (request.bucket.empty() && !rest.empty()) return make_s3_error(kInvalidBucketName, "The bucket name is empty.");
  if (!rest.empty()) {
    FHV_TRY(return, validate_object_key(rest));
  }
  FHV_TRY(return, parse_query(http.get_query(), request));
  return request;
}

S3Status check_unambiguous_headers(const S3Request& request) {
  // These are lists, have no effect, or are read only by the signature.
  constexpr std::string_view kRepeatableNames[] = {"x-amz-object-attributes", "x-amz-user-agent",
                                                   "x-amz-content-sha256", "x-amz-date"};
  boost::container::small_vector<const HttpHeader*, 8> headers;
  request.visit_headers([&](const HttpHeader& header) {
    if (header.name.starts_with("x-amz-") && !header.name.starts_with("x-amz-meta-") &&
        std::ranges::count(kRepeatableNames, header.name) == 0)
      headers.push_back(&header);
  });
  std::ranges::sort(headers, {}, &HttpHeader::name);
  const auto conflict = std::ranges::adjacent_find(headers, [](const HttpHeader* first, const HttpHeader* second) {
    return first->name == second->name && first->value != second->value;
  });
  if (conflict == headers.end()) return {};
  return make_s3_error(kInvalidArgument, "The request has different values of {}.", (*conflict)->name);
}

S3Status validate_object_key(std::string_view key) {
  if (key.size() > bucket::kMaxObjectKeySize) {
    return make_s3_error(kKeyTooLong, "The key has {} bytes; the limit is {}.", key.size(), bucket::kMaxObjectKeySize);
  }
  if (key.empty() || key.contains('\0') || !is_valid_utf8(key)) {
    return make_s3_error(kInvalidArgument, "The key '{}' is empty, has a NUL or is not UTF-8.",
                         encode_percent(key, true));
  }
  return {};
}

S3Result<ObjectAddress> parse_copy_source(std::string_view text) {
  std::string_view query = text;
  const std::string path = decode_percent(take_token(query, '?'), true).value_or("");
  std::string_view key = std::string_view(path).substr(path.starts_with('/') ? 1 : 0);
  const std::string_view bucket = take_token(key, '/');
  if (bucket.empty() || key.empty() || (!query.empty() && !query.starts_with("versionId="))) {
    return make_s3_error(kInvalidArgument, "x-amz-copy-source must be a percent-encoded BUCKET/KEY, but is '{}'.",
                         text);
  }
  FHV_TRY(return, validate_object_key(key));
  ObjectAddress address{std::string(bucket), std::string(key)};
  if (!query.empty()) address.version_id = query.substr(query.find('=') + 1);
  return address;
}

std::string format_version_id(const bucket::VersionId& id, bool is_marker) {
  if (id.is_null() && (!is_marker || id.ordinal == 0)) return "null";
  return fmt::format("{:016x}{:016x}", id.ordinal, id.nonce);
}

S3Result<std::optional<bucket::VersionId>> parse_version_id(std::optional<std::string_view> text, bool is_marker) {
  if (!text) return std::nullopt;
  bucket::VersionId id;
  if (text->size() == 32)
    id = {parse_unsigned(text->substr(0, 16), 16).value_or(0), parse_unsigned(text->substr(16), 16).value_or(0)};
  if (format_version_id(id, is_marker) == *text) return id;
  return make_s3_error(kInvalidArgument, "'{}' is not a version id.", *text);
}

}  // namespace fhv::s3
