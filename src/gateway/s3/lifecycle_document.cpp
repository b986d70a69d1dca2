#include "gateway/s3/lifecycle_document.h"

#include <set>

#include "gateway/s3/configuration_xml.h"
#include "gateway/s3/request.h"
#include "gateway/s3/tags.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxRuleCount = 1000;
constexpr std::size_t kMaxIdLength = 255;

constexpr std::string_view kSchema[] = {"Rule+",
                                        "Rule/ID",
                                        "Rule/Status!",
                                        "Rule/Prefix",
                                        "Rule/Filter",
                                        "Rule/Filter/Prefix",
                                        "Rule/Filter/Tag",
                                        "Rule/Filter/Tag/Key!",
                                        "Rule/Filter/Tag/Value!",
                                        "Rule/Filter/ObjectSizeGreaterThan",
                                        "Rule/Filter/ObjectSizeLessThan",
                                        "Rule/Filter/And",
                                        "Rule/Filter/And/Prefix",
                                        "Rule/Filter/And/Tag*",
                                        "Rule/Filter/And/Tag/Key!",
                                        "Rule/Filter/And/Tag/Value!",
                                        "Rule/Filter/And/ObjectSizeGreaterThan",
                                        "Rule/Filter/And/ObjectSizeLessThan",
                                        "Rule/Expiration",
                                        "Rule/Expiration/Days",
                                        "Rule/Expiration/Date",
                                        "Rule/Expiration/ExpiredObjectDeleteMarker",
                                        "Rule/NoncurrentVersionExpiration",
                                        "Rule/NoncurrentVersionExpiration/NoncurrentDays!",
                                        "Rule/NoncurrentVersionExpiration/NewerNoncurrentVersions",
                                        "Rule/AbortIncompleteMultipartUpload",
                                        "Rule/AbortIncompleteMultipartUpload/DaysAfterInitiation!",
                                        "Rule/Transition-",
                                        "Rule/NoncurrentVersionTransition-"};

std::size_t count_elements(const pugi::xml_node& parent) {
  return std::ranges::count(parent.begin(), parent.end(), pugi::node_element, &pugi::xml_node::type);
}

S3Status parse_filter(const pugi::xml_node& element, bucket::LifecycleRule& rule) {
  pugi::xml_node filter = element.child("Filter");
  if ((filter && element.child("Prefix")) || (filter.child("And") && count_elements(filter) > 1)) {
    return make_s3_error(kMalformedXml, "The rule '{}' has a condition outside its Filter or its And.", rule.id);
  }
  if (filter.child("And")) filter = filter.child("And");
  rule.prefix = get_element_text((filter ? filter : element).child("Prefix"));
  if (!rule.prefix.empty()) FHV_TRY(return, validate_object_key(rule.prefix));
  FHV_TRY_VALUE(return, tags, parse_tag_elements(filter, kMaxObjectTagCount));
  FHV_TRY_VALUE(return, lower_size, find_child_number(filter, "ObjectSizeGreaterThan", 0, INT64_MAX));
  rule.tags = std::move(tags);
  rule.min_size = lower_size ? *lower_size + 1 : 0;
  FHV_TRY_VALUE(
      return, size_limit,
            find_child_number(filter, "ObjectSizeLessThan", std::max<std::uint64_t>(rule.min_size, 1), INT64_MAX));
  rule.size_limit = size_limit;
  return {};
}

S3Status parse_expiration(const pugi::xml_node& expiration, bucket::LifecycleRule& rule) {
  FHV_TRY_VALUE(return, day_count, find_child_number(expiration, "Days", 1, INT32_MAX));
  FHV_TRY_VALUE(return, removes_markers, parse_child_flag(expiration, "ExpiredObjectDeleteMarker"));
  rule.expiration_day_count = day_count.value_or(0);
  rule.removes_sole_markers = removes_markers;
  if (const std::optional<std::string> date = find_child_text(expiration, "Date")) {
    rule.expiration_unix_ms = parse_iso_date(*date);
    if (rule.expiration_unix_ms.value_or(1) % bucket::kDayMs != 0)
      return make_s3_error(kInvalidArgument, "Date must be a midnight in UTC, but is '{}'.", *date);
  }
  if (expiration &&
      (count_elements(expiration) == 0 ||
       int{day_count.has_value()} + int{rule.expiration_unix_ms.has_value()} + int{removes_markers} > 1)) {
    return make_s3_error(kMalformedXml,
                         "The Expiration of the rule '{}' needs one of Days, Date and ExpiredObjectDeleteMarker.",
                         rule.id);
  }
  return {};
}

S3Result<bucket::LifecycleRule> parse_rule(const pugi::xml_node& element) {
  bucket::LifecycleRule rule{get_element_text(element.child("ID"))};
  if (count_characters(rule.id) > kMaxIdLength)
    return make_s3_error(kInvalidArgument, "The ID '{}' has more than {} characters.", rule.id, kMaxIdLength);
  FHV_TRY(return, parse_filter(element, rule));
  FHV_TRY(return, parse_expiration(element.child("Expiration"), rule));
  const pugi::xml_node noncurrent = element.child("NoncurrentVersionExpiration");
  const pugi::xml_node upload = element.child("AbortIncompleteMultipartUpload");
  if (!element.child("Expiration") && !noncurrent && !upload)
    return make_s3_error(kInvalidRequest, "The rule '{}' has no action.", rule.id);
  FHV_TRY_VALUE(return, noncurrent_day_count, find_child_number(noncurrent, "NoncurrentDays", 1, INT32_MAX));
  FHV_TRY_VALUE(return, kept_count,
                      find_child_number(noncurrent, "NewerNoncurrentVersions", 0, bucket::kMaxKeptVersionCount));
  FHV_TRY_VALUE(return, upload_day_count, find_child_number(upload, "DaysAfterInitiation", 1, INT32_MAX));
  rule.noncurrent_day_count = noncurrent_day_count.value_or(0);
  rule.kept_version_count = kept_count.value_or(0);
  rule.upload_day_count = upload_day_count.value_or(0);
  if ((upload || rule.removes_sole_markers) && (!rule.tags.empty() || rule.min_size != 0 || rule.size_limit)) {
    return make_s3_error(kInvalidRequest, "The rule '{}' cannot select uploads or delete markers by tag or size.",
                         rule.id);
  }
  return rule;
}

}  // namespace

S3Result<bucket::LifecycleRules> parse_lifecycle_rules(std::string_view text) {
  FHV_TRY_VALUE(return, document, parse_configuration(text, "LifecycleConfiguration", kSchema));
  bucket::LifecycleRules rules;
  std::set<std::string> ids;
  for (pugi::xml_node element : document.first_child().children("Rule")) {
    if (ids.size() == kMaxRuleCount)
      return make_s3_error(kInvalidRequest, "A bucket has at most {} lifecycle rules.", kMaxRuleCount);
    if (get_element_text(element.child("ID")).empty()) {
      element.remove_child("ID");
      element.prepend_child("ID").text().set(fmt::format("{:016x}", draw_random()).c_str());
    }
    FHV_TRY_VALUE(return, is_enabled, parse_child_flag(element, "Status", "Enabled", "Disabled"));
    FHV_TRY_VALUE(return, rule, parse_rule(element));
    if (!ids.insert(rule.id).second) return make_s3_error(kInvalidArgument, "Two rules have the ID '{}'.", rule.id);
    if (is_enabled) rules.rules.push_back(std::move(rule));
  }
  rules.document = format_configuration(document);
  return rules;
}

}  // namespace fhv::s3
