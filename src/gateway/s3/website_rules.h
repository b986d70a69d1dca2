#pragma once

#include "gateway/s3/request.h"

namespace fhv::s3 {

struct RoutingRule {
  std::string key_prefix;
  int error_status = 0;  // Unless 0, the rule applies only to a response with this status.
  // Without these two, the redirect has the request's.
  std::optional<std::string> protocol;
  std::optional<std::string> host;
  std::optional<std::string> new_prefix;
  std::optional<std::string> new_key;
  int status = 301;
};

// RedirectAllRequestsTo is one rule without a condition.
struct WebsiteRules {
  std::string index_suffix;
  std::string error_key;
  std::vector<RoutingRule> routing_rules;

  // Returns the redirect of the first rule for `request` and `error_status`, which is 0 before the object is read.
  std::optional<HttpResponse> find_redirect(const S3Request& request, int error_status) const;
};

// Also sets `document`, unless it is null, to the form in which the rules are stored and returned.
S3Result<WebsiteRules> parse_website_rules(std::string_view text, Bytes* document = nullptr);

}  // namespace fhv::s3
