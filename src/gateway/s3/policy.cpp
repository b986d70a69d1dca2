#include "gateway/s3/policy.h"

#include <algorithm>

#include "gateway/s3/json.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

using Json = nlohmann::json;
using Patterns = BucketPolicy::Patterns;

constexpr std::size_t kMaxPolicySize = 20 * kKiB;
constexpr std::string_view kResourcePrefix = "arn:aws:s3:::";
constexpr std::string_view kPrincipalPrefix = "arn:aws:iam::";

// Includes the common actions of operations that are not implemented, which no policy makes available.
constexpr std::string_view kActions =
    "AbortMultipartUpload BypassGovernanceRetention CreateBucket DeleteBucket DeleteBucketPolicy DeleteBucketWebsite "
    "DeleteObject DeleteObjectTagging DeleteObjectVersion DeleteObjectVersionTagging GetAccelerateConfiguration "
    "GetAnalyticsConfiguration GetBucketAcl GetBucketCORS GetBucketLocation GetBucketLogging GetBucketNotification "
    "GetBucketObjectLockConfiguration GetBucketOwnershipControls GetBucketPolicy GetBucketPolicyStatus "
    "GetBucketPublicAccessBlock GetBucketRequestPayment GetBucketTagging GetBucketVersioning GetBucketWebsite "
    "GetEncryptionConfiguration GetIntelligentTieringConfiguration GetInventoryConfiguration GetLifecycleConfiguration "
    "GetMetricsConfiguration GetObject GetObjectAcl GetObjectAttributes GetObjectLegalHold GetObjectRetention "
    "GetObjectTagging GetObjectTorrent GetObjectVersion GetObjectVersionAcl GetObjectVersionAttributes "
    "GetObjectVersionForReplication GetObjectVersionTagging GetReplicationConfiguration ListBucket "
    "ListBucketMultipartUploads ListBucketVersions ListMultipartUploadParts PutAccelerateConfiguration "
    "PutAnalyticsConfiguration PutBucketAcl PutBucketCORS PutBucketLogging PutBucketNotification "
    "PutBucketObjectLockConfiguration PutBucketOwnershipControls PutBucketPolicy PutBucketPublicAccessBlock "
    "PutBucketRequestPayment PutBucketTagging PutBucketVersioning PutBucketWebsite PutEncryptionConfiguration "
    "PutIntelligentTieringConfiguration PutInventoryConfiguration PutLifecycleConfiguration PutMetricsConfiguration "
    "PutObject PutObjectAcl PutObjectLegalHold PutObjectRetention PutObjectTagging PutObjectVersionAcl "
    "PutObjectVersionTagging PutReplicationConfiguration ReplicateDelete ReplicateObject ReplicateTags RestoreObject";

S3Status check_names(const Json& object, std::initializer_list<std::string_view> names) {
  if (!object.is_object()) return make_s3_error(kMalformedPolicy, "{} is not a JSON object.", object.dump());
  for (const auto& item : object.items()) {
    if (std::ranges::count(names, item.key()) == 0)
      return make_s3_error(kMalformedPolicy, "The policy element '{}' is not supported.", item.key());
  }
  return {};
}

// One value stands for a list of it.
S3Result<std::vector<std::string>> parse_values(const Json& element, std::string_view name) {
  std::vector<std::string> values;
  for (const Json& value : element.is_array() ? element : Json::array({element})) {
    if (!value.is_primitive() || value.is_null())
      return make_s3_error(kMalformedPolicy, "{} cannot have the value {}.", name, value.dump());
    if (values.emplace_back(value.is_string() ? value.get<std::string>() : value.dump()).contains("${"))
      return make_s3_error(kMalformedPolicy, "The policy variable in '{}' is not supported.", values.back());
  }
  if (values.empty()) return make_s3_error(kMalformedPolicy, "{} has no value.", name);
  return values;
}

S3Result<std::string> parse_principal(const std::string& text) {
  std::string_view user = text;
  if (!user.starts_with(kPrincipalPrefix)) {
    if (text == "*") return text;
    if (!text.empty() && text.find_first_of(":*?/") == std::string::npos && !parse_access_key(text))
      return fmt::format("{}{}:root", kPrincipalPrefix, text);
  } else {
    user.remove_prefix(kPrincipalPrefix.size());
    const std::string_view tenant = take_token(user, ':');
    if (user == "root" && !tenant.empty() && !tenant.contains('*')) return text;
    const std::optional<AccessKey> key = parse_access_key(user.substr(user.find('/') + 1));
    if (key && format_principal_arn(*key) == text) return text;
  }
  return make_s3_error(
      kMalformedPolicy,
      "The principal '{0}' is not '*', {1}TENANT:root, {1}TENANT:user/TENANT_KEY or {1}:user/BUCKET_KEY.", text,
      kPrincipalPrefix);
}

const std::vector<std::string>& list_lower_case_actions() {
  static const std::vector<std::string> kLowerCaseActions = [] {
    std::vector<std::string> actions;
    for (std::string_view names = kActions; !names.empty();)
      actions.push_back(convert_to_lower_case(take_token(names, ' ')));
    return actions;
  }();
  return kLowerCaseActions;
}

S3Result<std::string> parse_action(const std::string& text) {
  if (text == "*") return text;
  const std::string action = convert_to_lower_case(text);
  const auto is_match = [&](const std::string& name) { return matches_wildcards(action.substr(3), name); };
  if (action.starts_with("s3:") && std::ranges::any_of(list_lower_case_actions(), is_match)) return action.substr(3);
  return make_s3_error(kMalformedPolicy, "The action '{}' is unknown.", text);
}

S3Result<std::string> parse_resource(std::string_view bucket, const std::string& text) {
  if (text == "*") return text;
  std::string pattern = text.starts_with(kResourcePrefix) ? text.substr(kResourcePrefix.size()) : "";
  if (matches_wildcards(pattern.substr(0, pattern.find('/')), bucket)) return pattern;
  return make_s3_error(kMalformedPolicy, "The resource '{}' is not {}{} or its objects.", text, kResourcePrefix,
                       bucket);
}

S3Result<Patterns> parse_patterns(const Json& statement, const std::string& name, const auto& parse_value) {
  Patterns patterns{.is_negated = statement.contains("Not" + name)};
  if (patterns.is_negated == statement.contains(name))
    return make_s3_error(kMalformedPolicy, "A statement needs either {0} or Not{0}.", name);
  const Json* element = &statement[patterns.is_negated ? "Not" + name : name];
  if (name == "Principal" && *element != "*") {
    FHV_TRY(return, check_names(*element, {"AWS"}));
    if (!element->empty()) element = &(*element)["AWS"];
  }
  FHV_TRY_VALUE(return, texts, parse_values(*element, name));
  for (const std::string& text : texts) {
    FHV_TRY_VALUE(return, value, parse_value(text));
    patterns.values.push_back(std::move(value));
  }
  return patterns;
}

S3Result<std::vector<PolicyCondition>> parse_conditions(const Json& element) {
  if (!element.is_object()) return make_s3_error(kMalformedPolicy, "The Condition {} is no object.", element.dump());
  std::vector<PolicyCondition> conditions;
  for (const auto& group : element.items()) {
    if (!group.value().is_object() || group.value().empty())
      return make_s3_error(kMalformedPolicy, "The condition operator '{}' needs an object with keys.", group.key());
    for (const auto& item : group.value().items()) {
      FHV_TRY_VALUE(return, values, parse_values(item.value(), item.key()));
      FHV_TRY_VALUE(return, condition, PolicyCondition::parse(group.key(), item.key(), std::move(values)));
      conditions.push_back(std::move(condition));
    }
  }
  return conditions;
}

S3Result<BucketPolicy::Statement> parse_statement(const Json& element, std::string_view bucket) {
  FHV_TRY(return, check_names(element, {"Sid", "Effect", "Principal", "NotPrincipal", "Action", "NotAction", "Resource",
                                        "NotResource", "Condition"}));
  const Json effect = element.value("Effect", Json());
  if (effect != "Allow" && effect != "Deny")
    return make_s3_error(kMalformedPolicy, "Effect must be Allow or Deny, but is {}.", effect.dump());
  FHV_TRY_VALUE(return, principals, parse_patterns(element, "Principal", parse_principal));
  if (principals.is_negated && effect == "Allow")
    return make_s3_error(kMalformedPolicy, "NotPrincipal needs the effect Deny.");
  FHV_TRY_VALUE(return, actions, parse_patterns(element, "Action", parse_action));
  FHV_TRY_VALUE(return, resources, parse_patterns(element, "Resource", std::bind_front(parse_resource, bucket)));
  FHV_TRY_VALUE(return, conditions, parse_conditions(element.value("Condition", Json::object())));
  return BucketPolicy::Statement{effect == "Allow" ? BucketPolicy::Effect::allow : BucketPolicy::Effect::deny,
                                 std::move(principals), std::move(actions), std::move(resources),
                                 std::move(conditions)};
}

bool matches_patterns(const Patterns& patterns, std::string_view text, std::int64_t& step_budget) {
  const auto is_match = [&](const std::string& pattern) { return matches_wildcards(pattern, text, step_budget); };
  return std::ranges::any_of(patterns.values, is_match) != patterns.is_negated;
}

std::vector<std::string_view> list_matched_actions(const Patterns& patterns) {
  std::vector<std::string_view> actions;
  for (const std::string& action : list_lower_case_actions()) {
    std::int64_t step_budget = INT64_MAX;
    if (matches_patterns(patterns, action, step_budget)) actions.emplace_back(action);
  }
  return actions;
}

bool is_object_action(std::string_view action) {
  return (action.contains("object") && !action.contains("bucket")) || action.starts_with("replicate") ||
         action == "abortmultipartupload" || action == "listmultipartuploadparts" ||
         action == "bypassgovernanceretention";
}

bool has_resource_for(const Patterns& resources, std::string_view action, std::string_view bucket) {
  return resources.is_negated || std::ranges::any_of(resources.values, [&](const std::string& pattern) {
           return is_object_action(action) ? pattern.find_first_of("/*") != std::string::npos
                                           : matches_wildcards(pattern, bucket);
         });
}

// The owner relies on a Deny for each action that it names, so all of those must supply the key.
S3Status check_condition(const BucketPolicy::Statement& statement, std::span<const std::string_view> actions,
                         const PolicyCondition& condition) {
  const auto is_supplied = [&](std::string_view action) { return condition.is_supplied_by(action); };
  const auto is_unenforced = [&](std::string_view action) {
    // The object has its tags also when a request does not supply them.
    const bool destroys_object = action == "putobject" || action == "deleteobject" || action == "deleteobjectversion";
    const bool is_named = !statement.actions.is_negated && std::ranges::count(statement.actions.values, action) != 0;
    return statement.effect == BucketPolicy::Effect::deny && !is_supplied(action) &&
           (is_named || (destroys_object && condition.reads_existing_tags()));
  };
  auto action = std::ranges::find_if(actions, is_unenforced);
  if (std::ranges::none_of(actions, is_supplied)) action = actions.begin();
  if (action == actions.end()) return {};
  return make_s3_error(kMalformedPolicy, "The condition key '{}' does not apply to the action 's3:{}'.",
                       condition.get_key(), *action);
}

bool matches_principal(const Patterns& patterns, const AccessKey& key) {
  const auto is_match = [&](const std::string& principal) {
    if (principal == "*" || key.is_anonymous()) return principal == "*";
    if (!principal.ends_with(":root")) return principal == format_principal_arn(key);
    return key.scope == AccessKey::Scope::tenant && principal == fmt::format("{}{}:root", kPrincipalPrefix, key.name);
  };
  return std::ranges::any_of(patterns.values, is_match) != patterns.is_negated;
}

}  // namespace

S3Result<BucketPolicy> BucketPolicy::parse(std::string_view text, std::string_view bucket) {
  if (text.size() > kMaxPolicySize)
    return make_s3_error(kMalformedPolicy, "The policy has {} bytes; the limit is {}.", text.size(), kMaxPolicySize);
  FHV_TRY_VALUE(return, document, parse_json_object(text, kMalformedPolicy));
  FHV_TRY(return, check_names(document, {"Version", "Id", "Statement"}));
  if (const Json version = document.value("Version", Json("2012-10-17"));
      version != "2012-10-17" && version != "2008-10-17")
    return make_s3_error(kMalformedPolicy, "Version must be 2012-10-17, but is {}.", version.dump());
  const Json& statements = document["Statement"];
  if (statements.empty()) return make_s3_error(kMalformedPolicy, "The policy has no Statement.");
  BucketPolicy policy;
  policy.bucket_ = bucket;
  for (const Json& element : statements.is_array() ? statements : Json::array({statements})) {
    FHV_TRY_VALUE(return, statement, parse_statement(element, bucket));
    policy.is_public_ |= statement.effect == Effect::allow &&
                         std::ranges::count(statement.principals.values, "*") != 0 &&
                         std::ranges::none_of(statement.conditions, &PolicyCondition::restricts_principals);
    policy.reads_existing_tags_ |= std::ranges::any_of(statement.conditions, &PolicyCondition::reads_existing_tags);
    policy.statements_.push_back(std::move(statement));
  }
  return policy;
}

BucketPolicy BucketPolicy::make_full_denial() {
  BucketPolicy policy;
  policy.statements_.push_back({Effect::deny, {{"*"}}, {{"*"}}, {{"*"}}});
  return policy;
}

S3Status BucketPolicy::check_applicability() const {
  for (const Statement& statement : statements_) {
    const std::vector<std::string_view> actions = list_matched_actions(statement.actions);
    const auto has_resource = [&](std::string_view action) {
      return has_resource_for(statement.resources, action, bucket_);
    };
    if (statement.effect == Effect::deny && !actions.empty() && std::ranges::none_of(actions, has_resource)) {
      return make_s3_error(kMalformedPolicy,
                           "The action 's3:{}' applies to no resource of its statement, such as '{}{}'.",
                           actions.front(), kResourcePrefix, statement.resources.values.front());
    }
    for (const PolicyCondition& condition : statement.conditions)
      FHV_TRY(return, check_condition(statement, actions, condition));
  }
  return {};
}

BucketPolicy::Effect BucketPolicy::evaluate(std::string_view action, std::string_view object_key,
                                            const RequestFacts& facts, std::int64_t& step_budget) const {
  const std::string lower_case_action = convert_to_lower_case(action);
  const std::string resource = object_key.empty() ? bucket_ : (bucket_ + '/').append(object_key);
  Effect effect = Effect::none;
  for (const Statement& statement : statements_) {
    const auto is_met = [&](const PolicyCondition& condition) {
      return condition.evaluate(facts, step_budget).value_or(statement.effect == Effect::deny);
    };
    if (statement.effect > effect && matches_patterns(statement.actions, lower_case_action, step_budget) &&
        matches_patterns(statement.resources, resource, step_budget) &&
        matches_principal(statement.principals, facts.key) && std::ranges::all_of(statement.conditions, is_met))
      effect = statement.effect;
    if (step_budget < 0) return Effect::deny;
  }
  return effect;
}

}  // namespace fhv::s3
