#include "gateway/s3/cors.h"

#include <algorithm>

#include "gateway/s3/configuration_xml.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxRuleCount = 100;
constexpr std::size_t kMaxDocumentSize = 64 * kKiB;
constexpr std::size_t kMaxRequestedHeaderCount = 100;
constexpr std::string_view kMethods[] = {"GET", "PUT", "POST", "DELETE", "HEAD"};

bool matches_any_pattern(const std::vector<std::string>& patterns, std::string_view text) {
  return std::ranges::any_of(patterns, [&](std::string_view suffix) {
    if (!suffix.contains('*')) return text == suffix;
    const std::string_view prefix = take_token(suffix, '*');
    return text.starts_with(prefix) && text.substr(prefix.size()).ends_with(suffix);
  });
}

S3Result<CorsRule> parse_rule(const pugi::xml_node& element) {
  FHV_TRY_VALUE(return, max_age_seconds, find_child_number(element, "MaxAgeSeconds", 0, INT32_MAX));
  CorsRule rule{list_child_texts(element, "AllowedOrigin"), list_child_texts(element, "AllowedMethod"),
                list_child_texts(element, "AllowedHeader"), list_child_texts(element, "ExposeHeader"), max_age_seconds};
  for (std::string& header : rule.headers) header = convert_to_lower_case(header);
  for (const std::string& method : rule.methods) {
    if (std::ranges::count(kMethods, method) == 0)
      return make_s3_error(kInvalidRequest, "AllowedMethod '{}' is not one of {}.", method, fmt::join(kMethods, ", "));
  }
  for (const std::vector<std::string>* patterns : {&rule.origins, &rule.headers}) {
    for (const std::string& pattern : *patterns) {
      if (std::ranges::count(pattern, '*') > 1)
        return make_s3_error(kInvalidRequest, "The CORS pattern '{}' has more than one wildcard.", pattern);
    }
  }
  for (const std::string& header : rule.exposed_headers) {
    if (header.contains('*')) return make_s3_error(kInvalidRequest, "ExposeHeader '{}' has a wildcard.", header);
  }
  return rule;
}

}  // namespace

S3Result<std::vector<CorsRule>> parse_cors_rules(std::string_view text, Bytes* document) {
  constexpr std::string_view kSchema[] = {"CORSRule+",
                                          "CORSRule/ID",
                                          "CORSRule/AllowedOrigin+",
                                          "CORSRule/AllowedMethod+",
                                          "CORSRule/AllowedHeader*",
                                          "CORSRule/ExposeHeader*",
                                          "CORSRule/MaxAgeSeconds"};
  FHV_TRY_VALUE(return, parsed, parse_configuration(text, "CORSConfiguration", kSchema));
  std::vector<CorsRule> rules;
  for (const pugi::xml_node& element : parsed.first_child().children("CORSRule")) {
    FHV_TRY_VALUE(return, rule, parse_rule(element));
    rules.push_back(std::move(rule));
  }
  if (document == nullptr) return rules;
  if (rules.size() > kMaxRuleCount || text.size() > kMaxDocumentSize) {
    return make_s3_error(kInvalidRequest, "The CORS configuration has {} rules and {} bytes; the limits are {} and {}.",
                         rules.size(), text.size(), kMaxRuleCount, kMaxDocumentSize);
  }
  *document = format_configuration(parsed);
  return rules;
}

bool add_cors_headers(const std::vector<CorsRule>& rules, const HttpRequest& request,
                      std::vector<HttpHeader>& headers) {
  if (rules.empty()) return false;
  // Also without an Origin, or a cache would give that response to a request with one.
  headers.push_back({"Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method"});
  const std::optional<std::string_view> origin = request.find_header("origin");
  if (!origin) return false;
  const std::string_view method = request.find_header("access-control-request-method").value_or(request.method);
  std::vector<std::string> requested_headers;
  for (std::string_view names = request.find_header("access-control-request-headers").value_or(""); !names.empty();) {
    if (const std::string_view name = trim_spaces(take_token(names, ',')); !name.empty())
      requested_headers.push_back(convert_to_lower_case(name));
  }
  if (requested_headers.size() > kMaxRequestedHeaderCount) return false;
  const auto rule = std::ranges::find_if(rules, [&](const CorsRule& candidate) {
    const auto is_allowed = [&](const std::string& name) { return matches_any_pattern(candidate.headers, name); };
    return std::ranges::count(candidate.methods, method) != 0 && matches_any_pattern(candidate.origins, *origin) &&
           std::ranges::all_of(requested_headers, is_allowed);
  });
  if (rule == rules.end()) return false;
  const bool allows_any_origin = std::ranges::count(rule->origins, "*") != 0;
  headers.push_back({"Access-Control-Allow-Origin", std::string(allows_any_origin ? "*" : *origin)});
  if (!allows_any_origin) headers.push_back({"Access-Control-Allow-Credentials", "true"});
  const auto add_list = [&](const char* name, const std::vector<std::string>& values) {
    if (!values.empty()) headers.push_back({name, fmt::to_string(fmt::join(values, ", "))});
  };
  add_list("Access-Control-Allow-Methods", rule->methods);
  add_list("Access-Control-Allow-Headers", requested_headers);
  add_list("Access-Control-Expose-Headers", rule->exposed_headers);
  if (rule->max_age_seconds) headers.push_back({"Access-Control-Max-Age", std::to_string(*rule->max_age_seconds)});
  return true;
}

}  // namespace fhv::s3
