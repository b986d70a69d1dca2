#include "gateway/s3/website_rules.h"

#include "gateway/s3/configuration_xml.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxRuleCount = 50;

constexpr std::string_view kSchema[] = {"IndexDocument",
                                        "IndexDocument/Suffix!",
                                        "ErrorDocument",
                                        "ErrorDocument/Key!",
                                        "RedirectAllRequestsTo",
                                        "RedirectAllRequestsTo/HostName!",
                                        "RedirectAllRequestsTo/Protocol",
                                        "RoutingRules",
                                        "RoutingRules/RoutingRule+",
                                        "RoutingRules/RoutingRule/Condition",
                                        "RoutingRules/RoutingRule/Condition/KeyPrefixEquals",
                                        "RoutingRules/RoutingRule/Condition/HttpErrorCodeReturnedEquals",
                                        "RoutingRules/RoutingRule/Redirect!",
                                        "RoutingRules/RoutingRule/Redirect/Protocol",
                                        "RoutingRules/RoutingRule/Redirect/HostName",
                                        "RoutingRules/RoutingRule/Redirect/ReplaceKeyPrefixWith",
                                        "RoutingRules/RoutingRule/Redirect/ReplaceKeyWith",
                                        "RoutingRules/RoutingRule/Redirect/HttpRedirectCode"};

S3Result<RoutingRule> parse_rule(const pugi::xml_node& condition, const pugi::xml_node& redirect) {
  FHV_TRY_VALUE(return, error_status, find_child_number(condition, "HttpErrorCodeReturnedEquals", 400, 599));
  FHV_TRY_VALUE(return, status, find_child_number(redirect, "HttpRedirectCode", 301, 308));
  RoutingRule rule{.key_prefix = find_child_text(condition, "KeyPrefixEquals").value_or(""),
                   .error_status = static_cast<int>(error_status.value_or(0)),
                   .protocol = find_child_text(redirect, "Protocol"),
                   .host = find_child_text(redirect, "HostName"),
                   .new_prefix = find_child_text(redirect, "ReplaceKeyPrefixWith"),
                   .new_key = find_child_text(redirect, "ReplaceKeyWith"),
                   .status = static_cast<int>(status.value_or(301))};
  if (rule.protocol && rule.protocol != "http" && rule.protocol != "https")
    return make_s3_error(kInvalidRequest, "Protocol must be http or https, but is '{}'.", *rule.protocol);
  if (rule.host == "") return make_s3_error(kInvalidRequest, "HostName is empty.");
  if (rule.new_prefix && rule.new_key)
    return make_s3_error(kInvalidRequest, "A redirect cannot have both ReplaceKeyPrefixWith and ReplaceKeyWith.");
  return rule;
}

}  // namespace

std::optional<HttpResponse> WebsiteRules::find_redirect(const S3Request& request, int error_status) const {
  for (const RoutingRule& rule : routing_rules) {
    if (rule.error_status != error_status || !request.key.starts_with(rule.key_prefix)) continue;
    // The rule's text is part of a URL, so it can have a query or a fragment.
    const std::string path = rule.new_key.value_or(rule.new_prefix.value_or(encode_percent(rule.key_prefix, true)) +
                                                   encode_percent(request.key.substr(rule.key_prefix.size()), true));
    const std::string_view query = path.contains('?') || path.contains('#') ? "" : request.http->get_query();
    const std::string location = fmt::format(
        "{}://{}/{}{}{}", rule.protocol.value_or(request.is_secure ? "https" : "http"),
        rule.host ? *rule.host : request.http->find_header("host").value_or(""), path, query.empty() ? "" : "?", query);
    return HttpResponse{rule.status, {{"Location", location}}};
  }
  return std::nullopt;
}

S3Result<WebsiteRules> parse_website_rules(std::string_view text, Bytes* document) {
  FHV_TRY_VALUE(return, parsed, parse_configuration(text, "WebsiteConfiguration", kSchema));
  const pugi::xml_node root = parsed.first_child();
  WebsiteRules rules{get_element_text(root.child("IndexDocument").child("Suffix")),
                     get_element_text(root.child("ErrorDocument").child("Key"))};
  if (const pugi::xml_node redirect = root.child("RedirectAllRequestsTo")) {
    if (root.child("IndexDocument") || root.child("ErrorDocument") || root.child("RoutingRules"))
      return make_s3_error(kInvalidArgument, "RedirectAllRequestsTo excludes every other element.");
    FHV_TRY_VALUE(return, rule, parse_rule({}, redirect));
    rules.routing_rules.push_back(std::move(rule));
  } else if (!validate_object_key(rules.index_suffix) || rules.index_suffix.contains('/')) {
    return make_s3_error(kInvalidArgument, "IndexDocument needs a Suffix without a slash, but has '{}'.",
                         rules.index_suffix);
  }
  if (root.child("ErrorDocument")) FHV_TRY(return, validate_object_key(rules.error_key));
  for (const pugi::xml_node& element : root.child("RoutingRules").children("RoutingRule")) {
    if (rules.routing_rules.size() == kMaxRuleCount)
      return make_s3_error(kInvalidRequest, "A website has at most {} routing rules.", kMaxRuleCount);
    FHV_TRY_VALUE(return, rule, parse_rule(element.child("Condition"), element.child("Redirect")));
    rules.routing_rules.push_back(std::move(rule));
  }
  if (document != nullptr) *document = format_configuration(parsed);
  return rules;
}

}  // namespace fhv::s3
