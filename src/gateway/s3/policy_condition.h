#pragma once

// The Condition element of a bucket policy.

#include "gateway/s3/access_key.h"
#include "gateway/s3/request.h"
#include "volume/file/export_rules.h"

namespace fhv::s3 {

// The steps that all evaluations of one request may take, besides those that the size of the policy bounds. It is about
// 0.1 s, and suffices for 1,000 keys of 1 KiB against 15 patterns that each scan a whole key.
inline constexpr std::int64_t kPolicyStepBudget = 32 << 20;

// What a condition can test.
struct RequestFacts {
  const S3Request& request;
  const AccessKey& key;
  const bucket::Attributes& written;   // The tags, ACL and lock that the request sets.
  const bucket::Attributes* existing;  // Of the object, if the action reads it.
  std::optional<std::string_view> prefix;
  std::optional<std::string_view> version_id;
};

// "arn:aws:iam::TENANT:user/ACCESS_KEY", where a bucket's key has no tenant.
std::string format_principal_arn(const AccessKey& key);

// One operator, one key and its values.
class PolicyCondition {
 public:
  // Fails with MalformedPolicy for an operator or a key that is not implemented.
  static S3Result<PolicyCondition> parse(std::string_view operator_name, std::string_view key,
                                         std::vector<std::string> values);

  // Subtracts its work from `step_budget`. Returns nullopt if that is used up, or if the request has a value that the
  // operator cannot read.
  std::optional<bool> evaluate(const RequestFacts& facts, std::int64_t& step_budget) const;
  // False if no request for `action`, which is in lower case and lacks "s3:", has a value for the key.
  bool is_supplied_by(std::string_view action) const;
  const std::string& get_key() const { return key_; }
  bool reads_existing_tags() const { return key_ == "s3:existingobjecttag/"; }
  // True if only named principals or networks can meet it, so that its statement is not public.
  bool restricts_principals() const;

  enum class Test : std::uint8_t { equal, equal_ignoring_case, like, number, date, address, null };

 private:
  enum class Quantifier : std::uint8_t { none, any_value, all_values };

  S3Status add_value(std::string value);
  std::optional<bool> match_value(const std::string& value, std::int64_t& step_budget) const;

  std::string key_;  // In lower case, without tag_key_.
  std::string tag_key_;
  Test test_ = Test::equal;
  std::string_view orders_;  // Of a number or a date: those of "<=>" that match.
  bool is_negated_ = false;
  bool allows_absence_ = false;
  Quantifier quantifier_ = Quantifier::none;
  std::vector<std::string> texts_;
  std::vector<std::uint64_t> numbers_;
  std::vector<file::ExportRule> networks_;
};

}  // namespace fhv::s3
