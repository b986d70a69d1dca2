#pragma once

#include "gateway/s3/policy_condition.h"

namespace fhv::s3 {

class BucketPolicy {
 public:
  enum class Effect : std::uint8_t { none, allow, deny };

  // Fails with MalformedPolicy for anything that evaluate would not enforce.
  static S3Result<BucketPolicy> parse(std::string_view text, std::string_view bucket);

  // `action` lacks "s3:". `object_key` is empty for the bucket.
  Effect evaluate(std::string_view action, std::string_view object_key, const RequestFacts& facts) const;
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
