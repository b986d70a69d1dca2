#pragma once

// Cross-origin resource sharing.

#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

struct CorsRule {
  std::vector<std::string> origins;  // Each has at most one '*', as does each of `headers`.
  std::vector<std::string> methods;
  std::vector<std::string> headers;  // In lower case.
  std::vector<std::string> exposed_headers;
  std::optional<std::uint64_t> max_age_seconds;
};

// Also sets `document`, unless it is null, to the form in which the rules are stored and returned.
S3Result<std::vector<CorsRule>> parse_cors_rules(std::string_view text, Bytes* document = nullptr);

// Adds the headers of the first rule that matches `request`, and returns whether there is one.
bool add_cors_headers(const std::vector<CorsRule>& rules, const HttpRequest& request, std::vector<HttpHeader>& headers);

}  // namespace fhv::s3
