#pragma once

// The Condition element of a bucket policy.

#include "gateway/s3/access_key.h"
#include "gateway/s3/request.h"
#include "volume/file/export_rules.h"

namespace fhv::s3 {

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

  bool is_met(const RequestFacts& facts) const;
  bool reads_existing_tags() const { return key_ == "s3:existingobjecttag/"; }
  // True if only named principals or networks can meet it, so that its statement is not public.
  bool restricts_principals() const;

  enum class Test : std::uint8_t { equal, equal_ignoring_case, like, number, date, address, null };

 private:
  enum class Quantifier : std::uint8_t { none, any_value, all_values };

  S3Status add_value(std::string value);
  bool matches_value(const std::string& value) const;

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
