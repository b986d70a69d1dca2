#include "gateway/s3/policy_condition.h"

#include <algorithm>

#include "gateway/s3/acl.h"
#include "gateway/s3/lock_formats.h"
#include "gateway/s3/text.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

using Test = PolicyCondition::Test;
using Values = std::vector<std::string>;

// The keys that only some actions supply, with the patterns of those. An action that accompanies a put has its values.
constexpr std::pair<std::string_view, std::string_view> kActionsByKey[] = {
    {"s3:prefix", "listbucket*"},
    {"s3:delimiter", "listbucket*"},
    {"s3:max-keys", "listbucket listbucketversions"},
    {"s3:versionid", "*objectversion* *objectretention *objectlegalhold bypassgovernanceretention"},
    {"s3:existingobjecttag/", "getobject* putobject*tagging deleteobject*tagging putobject*acl"},
    {"s3:requestobjecttag*", "putobject*"},
    {"s3:x-amz-acl", "putobject* putbucketacl createbucket"},
    {"s3:x-amz-copy-source", "putobject* getobject*"},
    {"s3:x-amz-metadata-directive", "putobject* getobject*"},
    {"s3:x-amz-server-side-encryption", "putobject*"},
    {"s3:x-amz-storage-class", "putobject*"},
    {"s3:x-amz-website-redirect-location", "putobject*"},
    {"s3:if-match", "putobject* getobject* deleteobject*"},
    {"s3:if-none-match", "putobject* getobject* deleteobject*"},
    {"s3:object-lock-*", "putobject* bypassgovernanceretention"},
};

struct Operator {
  std::string_view name;
  Test test;
  bool is_negated = false;
  std::string_view orders;
};

constexpr Operator kOperators[] = {
    {"StringEquals", Test::equal},
    {"StringNotEquals", Test::equal, true},
    {"StringEqualsIgnoreCase", Test::equal_ignoring_case},
    {"StringNotEqualsIgnoreCase", Test::equal_ignoring_case, true},
    {"StringLike", Test::like},
    {"StringNotLike", Test::like, true},
    {"ArnEquals", Test::like},
    {"ArnLike", Test::like},
    {"ArnNotEquals", Test::like, true},
    {"ArnNotLike", Test::like, true},
    {"NumericEquals", Test::number, false, "="},
    {"NumericNotEquals", Test::number, true, "="},
    {"NumericLessThan", Test::number, false, "<"},
    {"NumericLessThanEquals", Test::number, false, "<="},
    {"NumericGreaterThan", Test::number, false, ">"},
    {"NumericGreaterThanEquals", Test::number, false, ">="},
    {"DateEquals", Test::date, false, "="},
    {"DateNotEquals", Test::date, true, "="},
    {"DateLessThan", Test::date, false, "<"},
    {"DateLessThanEquals", Test::date, false, "<="},
    {"DateGreaterThan", Test::date, false, ">"},
    {"DateGreaterThanEquals", Test::date, false, ">="},
    {"Bool", Test::equal_ignoring_case},
    {"IpAddress", Test::address},
    {"NotIpAddress", Test::address, true},
    {"Null", Test::null},
};

Values make_values(std::optional<std::string_view> value) { return value ? Values{std::string(*value)} : Values(); }

Values read_header(const RequestFacts& facts, std::string_view name) {
  return make_values(facts.request.find_value(name));
}

Values read_tag(const bucket::Attributes* attributes, const std::string& key) {
  if (attributes == nullptr) return {};
  const auto tag = std::ranges::find(attributes->tags, key, &bucket::Header::name);
  return tag == attributes->tags.end() ? Values() : Values{tag->value};
}

Values read_copy_source(const RequestFacts& facts) {
  if (!facts.request.is_copy) return {};
  const S3Result<ObjectAddress> source = parse_copy_source(facts.request.find_header("x-amz-copy-source").value_or(""));
  return source ? Values{fmt::format("{}/{}", get_original_name(source->bucket), source->key)} : Values();
}

std::optional<Values> read_lock_values(const RequestFacts& facts, std::string_view key) {
  const bucket::ObjectLock lock = facts.written.lock.value_or(bucket::ObjectLock{});
  const auto [mode, until_unix_ms] = lock.retention;
  const auto if_retained = [&](std::string value) {
    return lock.retention.mode == bucket::RetentionMode::none ? Values() : Values{std::move(value)};
  };
  const std::uint64_t remaining_ms = until_unix_ms - std::min<std::uint64_t>(until_unix_ms, get_unix_milliseconds());
  if (key == "mode") return if_retained(std::string(get_mode_name(mode)));
  if (key == "retain-until-date") return if_retained(format_exact_iso_date(until_unix_ms));
  if (key == "remaining-retention-days")
    return if_retained(std::to_string((remaining_ms + bucket::kDayMs - 1) / bucket::kDayMs));
  if (key != "legal-hold") return std::nullopt;
  return lock.has_legal_hold ? make_values(get_legal_hold_name(*lock.has_legal_hold)) : Values();
}

// Returns nullopt if `key` is not implemented, and no value if the request lacks it.
std::optional<Values> read_values(const RequestFacts& facts, std::string_view key, const std::string& tag_key) {
  constexpr std::string_view kLockPrefix = "s3:object-lock-";
  constexpr std::string_view kHeaderKeys[] = {"s3:x-amz-server-side-encryption", "s3:x-amz-website-redirect-location",
                                              "s3:if-match", "s3:if-none-match"};
  const S3Request& request = facts.request;
  if (key == "aws:sourceip") return make_values(request.client_host);
  if (key == "aws:securetransport") return Values{request.is_secure ? "true" : "false"};
  if (key == "aws:referer") return read_header(facts, "referer");
  if (key == "aws:useragent") return read_header(facts, "user-agent");
  if (key == "aws:currenttime") return Values{format_exact_iso_date(get_unix_milliseconds())};
  if (key == "aws:epochtime") return Values{std::to_string(get_unix_milliseconds() / 1000)};
  if (key == "aws:principalarn") return facts.key.is_anonymous() ? Values() : Values{format_principal_arn(facts.key)};
  if (key == "aws:principalaccount")
    return facts.key.scope == AccessKey::Scope::tenant ? Values{facts.key.name} : Values();
  if (key == "s3:prefix") return make_values(facts.prefix);
  if (key == "s3:delimiter" || key == "s3:max-keys") return make_values(request.find_parameter(key.substr(3)));
  if (key == "s3:versionid") return make_values(facts.version_id);
  if (key == "s3:x-amz-copy-source") return read_copy_source(facts);
  if (key == "s3:x-amz-content-sha256")
    return request.payload_hash.empty() ? Values() : make_values(request.payload_hash);
  if (key == "s3:x-amz-metadata-directive") return request.is_copy ? read_header(facts, key.substr(3)) : Values();
  // The gateway admits only this class, in any letter case.
  if (key == "s3:x-amz-storage-class") return request.find_value(key.substr(3)) ? Values{"STANDARD"} : Values();
  if (key == "s3:x-amz-acl") {
    const CannedAcl acl = facts.written.acl;
    return acl == CannedAcl::owner_only ? read_header(facts, "x-amz-acl") : make_values(get_acl_name(acl));
  }
  if (key == "s3:existingobjecttag/") return read_tag(facts.existing, tag_key);
  if (key == "s3:requestobjecttag/") return read_tag(&facts.written, tag_key);
  if (key == "s3:requestobjecttagkeys") {
    Values keys;
    for (const bucket::Header& tag : facts.written.tags) keys.push_back(tag.name);
    return keys;
  }
  if (key.starts_with(kLockPrefix)) return read_lock_values(facts, key.substr(kLockPrefix.size()));
  if (std::ranges::count(kHeaderKeys, key) != 0) return read_header(facts, key.substr(3));
  return std::nullopt;
}

bool is_key_implemented(std::string_view key) {
  const HttpRequest http;
  return read_values({.request = {.http = &http}, .key = {}, .written = {}, .existing = nullptr}, key, "").has_value();
}

std::optional<std::uint64_t> parse_operand(Test test, std::string_view text) {
  const std::optional<std::uint64_t> number = parse_unsigned(text);
  if (test == Test::number) return number;
  return number ? std::optional(std::min<std::uint64_t>(*number, UINT64_MAX / 1000) * 1000) : parse_iso_date(text);
}

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

}  // namespace

std::string format_principal_arn(const AccessKey& key) {
  return fmt::format("arn:aws:iam::{}:user/{}", key.scope == AccessKey::Scope::tenant ? key.name : "",
                     format_access_key(key));
}

S3Result<PolicyCondition> PolicyCondition::parse(std::string_view operator_name, std::string_view key, Values values) {
  constexpr std::string_view kSuffix = "IfExists";
  PolicyCondition condition;
  std::string_view name = operator_name;
  if (remove_prefix(name, "ForAnyValue:")) {
    condition.quantifier_ = Quantifier::any_value;
  } else if (remove_prefix(name, "ForAllValues:")) {
    condition.quantifier_ = Quantifier::all_values;
  }
  condition.allows_absence_ = name.ends_with(kSuffix);
  if (condition.allows_absence_) name.remove_suffix(kSuffix.size());
  const auto* found = std::ranges::find(kOperators, name, &Operator::name);
  if (found == std::end(kOperators) || (found->test == Test::null && name != operator_name))
    return make_s3_error(kMalformedPolicy, "The condition operator '{}' is not supported.", operator_name);
  condition.test_ = found->test;
  condition.is_negated_ = found->is_negated;
  condition.orders_ = found->orders;
  const std::size_t name_size = key.contains('/') ? key.find('/') + 1 : key.size();
  condition.key_ = convert_to_lower_case(key.substr(0, name_size));
  condition.tag_key_ = key.substr(name_size);
  if (!is_key_implemented(condition.key_) || key.ends_with('/'))
    return make_s3_error(kMalformedPolicy, "The condition key '{}' is not supported.", key);
  for (std::string& value : values) {
    const bool is_boolean = convert_to_lower_case(value) == "true" || convert_to_lower_case(value) == "false";
    if ((name == "Bool" || name == "Null") && !is_boolean)
      return make_s3_error(kMalformedPolicy, "{} needs true or false, not '{}'.", name, value);
    FHV_TRY(return, condition.add_value(std::move(value)));
  }
  return condition;
}

S3Status PolicyCondition::add_value(std::string value) {
  if (test_ == Test::address) {
    Result<file::ExportRule> network = file::parse_network(value);
    if (!network) return make_s3_error(kMalformedPolicy, "{}", network.error().message);
    networks_.push_back(std::move(*network));
  } else if (test_ == Test::number || test_ == Test::date) {
    const std::optional<std::uint64_t> number = parse_operand(test_, value);
    if (!number)
      return make_s3_error(kMalformedPolicy, "'{}' is not {}.", value,
                           test_ == Test::date ? "a date" : "a non-negative integer");
    numbers_.push_back(*number);
  } else {
    const bool keeps_case = test_ == Test::equal || test_ == Test::like;
    texts_.push_back(keeps_case ? std::move(value) : convert_to_lower_case(value));
  }
  return {};
}

std::optional<bool> PolicyCondition::match_value(const std::string& value, std::int64_t& step_budget) const {
  if (test_ == Test::address) {
    const Result<std::string> address = file::parse_export_address(value);
    if (!address) return std::nullopt;
    return std::ranges::any_of(networks_,
                               [&](const auto& network) { return file::matches_address(network, *address); });
  }
  if (test_ == Test::number || test_ == Test::date) {
    const std::optional<std::uint64_t> number = parse_operand(test_, value);
    if (!number) return std::nullopt;
    return std::ranges::any_of(numbers_, [&](std::uint64_t operand) {
      return orders_.contains(*number < operand ? '<' : *number == operand ? '=' : '>');
    });
  }
  if (test_ == Test::like) {
    return std::ranges::any_of(
        texts_, [&](const std::string& pattern) { return matches_wildcards(pattern, value, step_budget); });
  }
  return std::ranges::count(texts_, test_ == Test::equal ? value : convert_to_lower_case(value)) != 0;
}

std::optional<bool> PolicyCondition::evaluate(const RequestFacts& facts, std::int64_t& step_budget) const {
  if (step_budget < 0) return std::nullopt;
  const Values values = read_values(facts, key_, tag_key_).value_or(Values());
  for (const std::string& value : values) step_budget -= std::ssize(value);
  if (test_ == Test::null) return std::ranges::count(texts_, values.empty() ? "true" : "false") != 0;
  if (values.empty() && allows_absence_) return true;
  std::size_t passed_count = 0;
  for (const std::string& value : values) {
    const std::optional<bool> is_match = match_value(value, step_budget);
    if (!is_match || step_budget < 0) return std::nullopt;
    passed_count += *is_match != is_negated_ ? 1 : 0;
  }
  const bool needs_all = quantifier_ == Quantifier::none ? is_negated_ : quantifier_ == Quantifier::all_values;
  return needs_all ? passed_count == values.size() : passed_count > 0;
}

bool PolicyCondition::is_supplied_by(std::string_view action) const {
  const auto* entry = std::ranges::find_if(
      kActionsByKey, [&](const auto& candidate) { return matches_wildcards(candidate.first, key_); });
  if (entry == std::end(kActionsByKey)) return true;
  for (std::string_view patterns = entry->second; !patterns.empty();) {
    if (matches_wildcards(take_token(patterns, ' '), action)) return true;
  }
  return false;
}

bool PolicyCondition::restricts_principals() const {
  if (is_negated_ || allows_absence_ || quantifier_ == Quantifier::all_values) return false;
  // As in Amazon S3, a network above /8 in IPv4, or above /32 in IPv6, is public.
  const auto is_narrow = [](const file::ExportRule& network) {
    static const std::string kIpv4Address = *file::parse_export_address("0.0.0.0");
    const bool has_ipv4 =
        network.address.compare(0, 12, kIpv4Address, 0, 12) == 0 || file::matches_address(network, kIpv4Address);
    return network.prefix_length >= (has_ipv4 ? 96 + 8 : 32);
  };
  if (key_ == "aws:sourceip") return test_ == Test::address && std::ranges::all_of(networks_, is_narrow);
  const auto is_fixed = [](const std::string& text) { return !text.contains('*') && !text.contains('?'); };
  return (key_ == "aws:principalarn" || key_ == "aws:principalaccount") && test_ != Test::null &&
         std::ranges::all_of(texts_, is_fixed);
}

}  // namespace fhv::s3
