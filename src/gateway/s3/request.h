#pragma once

#include <span>

#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

struct QueryParameter {
  std::string name;
  std::string value;
};

// The decoded target of an HTTP request, which must outlive it.
struct S3Request {
  const HttpRequest* http = nullptr;
  std::string path;  // Percent-decoded. Never normalized, because "//" and ".." are ordinary parts of a key.
  std::string bucket;
  std::string key;
  std::vector<QueryParameter> query;
  // The query's x-amz-* parameters other than those of the signature. Presigners move such headers there.
  std::vector<HttpHeader> query_headers;
  // As a trusted proxy states them, or else as the connection has them.
  std::string_view client_host;
  bool is_secure = false;
  // What the router has made of the request. A policy tests these instead of the headers that they come from.
  std::string_view payload_hash;
  bool is_copy = false;

  std::optional<std::string_view> find_parameter(std::string_view name) const;
  std::optional<std::string_view> find_header(std::string_view lower_case_name) const;
  // Takes an empty header for absent.
  std::optional<std::string_view> find_value(std::string_view lower_case_name) const;
  // Fails unless the parameter is absent or a decimal number.
  S3Result<std::optional<std::uint64_t>> find_number(std::string_view name) const;

  // Calls `visit(const HttpHeader&)` for the headers and the query_headers.
  template <typename Visitor>
  void visit_headers(Visitor visit) const {
    for (const HttpHeader& header : http->headers) visit(header);
    for (const HttpHeader& header : query_headers) visit(header);
  }
};

// A Host of the form BUCKET.DOMAIN, for one of the lower-case `domains`, names the bucket. Otherwise the path does,
// or for a website any Host that is neither an IP address nor one of `domains`.
S3Result<S3Request> parse_request(const HttpRequest& http, std::span<const std::string> domains,
                                  bool is_website = false);

// Fails if `request` has different values of an x-amz-* header that takes one value, in its headers or its query.
S3Status check_unambiguous_headers(const S3Request& request);

// An object key is 1 to 1,024 bytes of UTF-8 without NUL.
S3Status validate_object_key(std::string_view key);

struct ObjectAddress {
  std::string bucket;
  std::string key;
  std::optional<std::string> version_id;
};

// Parses x-amz-copy-source: [/]BUCKET/KEY[?versionId=ID], percent-encoded.
S3Result<ObjectAddress> parse_copy_source(std::string_view text);

// "null", or 32 hexadecimal digits. A listing's marker has those also for a null version, to keep its position.
std::string format_version_id(const bucket::VersionId& id, bool is_marker = false);
S3Result<std::optional<bucket::VersionId>> parse_version_id(std::optional<std::string_view> text,
                                                            bool is_marker = false);

}  // namespace fhv::s3
