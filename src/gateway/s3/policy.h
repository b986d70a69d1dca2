#pragma once

#include "gateway/s3/policy_condition.h"

namespace fhv::s3 {

class BucketPolicy {
 public:
  enum class Effect : std::uint8_t { none, allow, deny };

  // Fails with MalformedPolicy for anything that evaluate would not enforce.
  static S3Result<BucketPolicy> parse(std::string_view text, std::string_view bucket);

  // Denies everything. It stands for a stored policy that cannot be parsed.
  static BucketPolicy make_full_denial();
  // Fails with MalformedPolicy if a statement names something that it can never apply to. Only a new policy must pass.
  S3Status check_applicability() const;

  // `action` lacks "s3:". `object_key` is empty for the bucket. The evaluations of one request share `step_budget`,
  // which starts at kPolicyStepBudget. A condition that cannot be evaluated is met in a Deny, and not in an Allow.
  Effect evaluate(std::string_view action, std::string_view object_key, const RequestFacts& facts,
                  std::int64_t& step_budget) const;
  // True if it allows something to principals that it does not name.
  bool is_public() const { return is_public_; }
  bool reads_existing_tags() const { return reads_existing_tags_; }

  // An element such as Action, or its negation NotAction.
  struct Patterns {
    std::vector<std::string> values;
    bool is_negated = false;
  };
  struct Statement {
    Effect effect = Effect::none;
    Patterns principals;  // "*" or ARNs.
    Patterns actions;     // In lower case, without "s3:".
    Patterns resources;   // Without "arn:aws:s3:::".
    std::vector<PolicyCondition> conditions;
  };

 private:
  std::string bucket_;
  std::vector<Statement> statements_;
  bool is_public_ = false;
  bool reads_existing_tags_ = false;
};

}  // namespace fhv::s3
