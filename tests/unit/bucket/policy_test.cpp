// The documents that configure a bucket: what is refused, and what a policy decides.

#include "gateway/s3/policy.h"

#include <gtest/gtest.h>

#include "gateway/s3/lifecycle_document.h"
#include "gateway/s3/settings.h"
#include "support/manual_scheduler.h"

namespace fhv::s3 {
namespace {

constexpr std::string_view kPublicRead =
    R"("Effect": "Allow", "Principal": "*", "Action": "s3:Get*", "Resource": "arn:aws:s3:::b/p?b/*")";

S3Result<BucketPolicy> parse_statement(std::string_view elements) {
  return BucketPolicy::parse(fmt::format(R"({{"Statement": {{{}}}}})", elements), "b");
}

S3Result<BucketPolicy> parse_condition(std::string_view condition) {
  return parse_statement(fmt::format(R"({}, "Condition": {{{}}})", kPublicRead, condition));
}

TEST(BucketPolicy, RefusesWhatItWouldNotEnforce) {
  const ManualScheduler scheduler;
  for (const char* elements : {
           R"("Effect": "Deny", "Principal": "*", "Action": "s3:GetObjects", "Resource": "*")",
           R"("Effect": "Deny", "Principal": "*", "Action": "*", "Resource": "arn:aws:s3:::other/*")",
           R"("Effect": "Deny", "Principal": "*", "Action": "*", "Resource": "arn:aws:s3:::b/${aws:username}")",
           R"("Effect": "Deny", "Principal": {"Service": "s3"}, "Action": "*", "Resource": "*")",
           R"("Effect": "Deny", "Principal": {"AWS": "arn:aws:iam::t:role/r"}, "Action": "*", "Resource": "*")",
           R"("Effect": "Deny", "Principal": {}, "Action": "*", "Resource": "*")",
           R"("Effect": "Allow", "NotPrincipal": "*", "Action": "*", "Resource": "*")",
           R"("Effect": "Deny", "Effect": "Allow", "Principal": "*", "Action": "*", "Resource": "*")",
           R"("Effect": "Allow", "Principal": "*", "Action": "*", "Resource": "*", "Conditions": {})",
       })
    EXPECT_FALSE(parse_statement(elements)) << elements;
  for (const char* condition :
       {R"("StringEquals": {"aws:SourceVpc": "a"})", R"("BinaryEquals": {"aws:Referer": "a"})", R"("Bool": {})",
        R"("IpAddress": {"aws:SourceIp": "10.0.0.0/33"})", R"("Bool": {"aws:SecureTransport": "yes"})",
        R"("DateLessThan": {"aws:CurrentTime": "tomorrow"})"})
    EXPECT_FALSE(parse_condition(condition)) << condition;
}

TEST(BucketPolicy, EvaluatesConditions) {
  struct TestCase {
    const char* condition;
    bool is_met;
    bool is_public = true;
  };
  const TestCase test_cases[] = {
      {R"("IpAddress": {"aws:sourceip": ["::1", "10.1.0.0/16"]})", true, false},
      {R"("IpAddress": {"aws:SourceIp": "0.0.0.0/1"})", true},
      {R"("NotIpAddress": {"aws:SourceIp": "10.0.0.0/8"})", false},
      {R"("StringLike": {"aws:Referer": "https://*.test/*"})", true},
      {R"("StringEquals": {"aws:UserAgent": "a"})", false},
      {R"("StringNotEquals": {"aws:UserAgent": "a"})", true},
      {R"("StringEqualsIfExists": {"aws:PrincipalAccount": "a"})", true},
      {R"("StringEquals": {"aws:PrincipalAccount": "a"})", false, false},
      {R"("Null": {"s3:x-amz-acl": true}, "Bool": {"aws:SecureTransport": false})", true},
      {R"("DateLessThan": {"aws:CurrentTime": "1970-01-01T02:30:00.5+02:00"})", false},
      {R"("NumericGreaterThanEquals": {"aws:EpochTime": 3600})", true},
      {R"("ForAllValues:StringEquals": {"s3:RequestObjectTagKeys": "a"})", false},
      {R"("ForAnyValue:StringEquals": {"s3:RequestObjectTagKeys": "a"})", true},
  };
  const ManualScheduler scheduler;
  const HttpRequest http{.headers = {{"referer", "https://www.test/page"}}};
  const S3Request request{.http = &http, .client_host = "10.1.2.3"};
  const AccessKey key;
  const bucket::Attributes written{.tags = {{"a", "1"}, {"b", "2"}}};
  const RequestFacts facts{request, key, written, nullptr};
  std::int64_t step_budget = kPolicyStepBudget;
  for (const auto& [condition, is_met, is_public] : test_cases) {
    SCOPED_TRACE(condition);
    const BucketPolicy policy = parse_condition(condition).value();
    EXPECT_EQ(policy.evaluate("GetObject", "püb/a", facts, step_budget) == BucketPolicy::Effect::allow, is_met);
    EXPECT_EQ(policy.evaluate("GetObject", "puub/a", facts, step_budget), BucketPolicy::Effect::none);
    EXPECT_EQ(policy.evaluate("PutObject", "pub/a", facts, step_budget), BucketPolicy::Effect::none);
    EXPECT_EQ(policy.is_public(), is_public);
  }
}

TEST(BucketPolicy, NewStatementMustApplyToItsActions) {
  struct TestCase {
    const char* effect;
    const char* actions;
    const char* key;
    bool is_accepted;
    const char* resource = "*";
  };
  const TestCase test_cases[] = {
      {"Deny", R"("s3:GetObject")", "s3:ExistingObjectTag/a", true},
      {"Deny", R"("s3:Get*")", "s3:ExistingObjectTag/a", true},
      {"Deny", R"(["s3:GetObject", "s3:DeleteObject"])", "s3:ExistingObjectTag/a", false},
      {"Deny", R"("s3:*")", "s3:ExistingObjectTag/a", false},
      {"Allow", R"("s3:*")", "s3:ExistingObjectTag/a", true},
      {"Allow", R"("s3:DeleteObject")", "s3:ExistingObjectTag/a", false},
      {"Deny", R"("s3:*")", "s3:x-amz-acl", true},
      {"Allow", R"(["s3:ListBucket", "s3:GetBucketLocation"])", "s3:prefix", true},
      {"Deny", R"("s3:GetObject")", "s3:prefix", false},
      {"Deny", R"("s3:DeleteObject")", "aws:Referer", true, "arn:aws:s3:::b/*"},
      {"Deny", R"("s3:DeleteObject")", "aws:Referer", false, "arn:aws:s3:::b"},
      {"Deny", R"("s3:DeleteBucket")", "aws:Referer", false, "arn:aws:s3:::b/*"},
  };
  const ManualScheduler scheduler;
  for (const auto& [effect, actions, key, is_accepted, resource] : test_cases) {
    const std::string statement = fmt::format(
        R"("Effect": "{}", "Principal": "*", "Action": {}, "Resource": "{}", "Condition": {{"StringEquals": {{"{}": "a"}}}})",
        effect, actions, resource, key);
    EXPECT_EQ(parse_statement(statement).value().check_applicability().has_value(), is_accepted) << statement;
  }
}

class PolicyBudget : public testing::Test {
 protected:
  // Returns the number of 2,000 evaluations, as a batch of deletions makes, that allow the request.
  int count_allowed(const std::string& resources, const std::string& condition, const std::string& object_key) {
    const BucketPolicy policy =
        parse_statement(
            fmt::format(R"("Effect": "Allow", "Principal": "*", "Action": "*", "Resource": [{}], "Condition": {{{}}})",
                        resources, condition))
            .value();
    const HttpRequest http{.headers = {{"referer", std::string(2048, 'a')}}};
    int allowed_count = 0;
    for (int index = 0; index < 2000; ++index) {
      const S3Request request{.http = &http};
      const auto effect = policy.evaluate("DeleteObject", object_key, {request, key_, written_, nullptr}, step_budget_);
      allowed_count += effect == BucketPolicy::Effect::allow ? 1 : 0;
    }
    return allowed_count;
  }

  const ManualScheduler scheduler_;
  const AccessKey key_;
  const bucket::Attributes written_;
  std::int64_t step_budget_ = kPolicyStepBudget;
};

TEST_F(PolicyBudget, EndsTheEvaluationsOfACostlyPattern) {
  const std::string condition = fmt::format(R"("StringNotLike": {{"aws:Referer": "*{}b"}})", std::string(1000, 'a'));
  EXPECT_LT(count_allowed(R"("*")", condition, "key"), 40);
  EXPECT_GT(step_budget_, -10'000);
}

TEST_F(PolicyBudget, SufficesForAFullPolicyOfPrefixesAndSuffixes) {
  std::string resources;
  for (int index = 0; index < 500; ++index) resources += fmt::format(R"("arn:aws:s3:::b/users/{}/*", )", index);
  for (int index = 0; index < 50; ++index) resources += fmt::format(R"("arn:aws:s3:::b/*.x{}", )", index);
  EXPECT_EQ(count_allowed(resources + R"("arn:aws:s3:::b/*.jpg")", "", "users/" + std::string(200, 'k') + ".jpg"),
            2000);
}

TEST(BucketSettings, UnreadableSettingGrantsNothingAndLeavesTheBucketUsable) {
  const ManualScheduler scheduler;
  const auto parse_stored = [](std::string_view name, std::string_view text) {
    return parse_settings({.settings = {{std::string(name), Bytes::copy_from(text)}}}, "b").value();
  };
  const BucketSettings settings =
      parse_stored(kCorsSetting,
                   "<CORSConfiguration><CORSRule><ID>\xed\xa0\xbd</ID><AllowedOrigin>*</AllowedOrigin>"
                   "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>");
  EXPECT_TRUE(settings.cors_rules.empty());
  EXPECT_TRUE(parse_cors_rules(settings.documents.at("cors").view()));
  EXPECT_TRUE(parse_stored(kPublicAccessSetting, "<").public_access_block.restricts_policy);
  const HttpRequest http;
  const S3Request request{.http = &http};
  std::int64_t step_budget = kPolicyStepBudget;
  EXPECT_EQ(
      parse_stored(kPolicySetting, "{").policy->evaluate("GetObject", "a", {request, {}, {}, nullptr}, step_budget),
      BucketPolicy::Effect::deny);
}

TEST(LifecycleDocument, RefusesAFilterThatWouldSelectEverything) {
  const ManualScheduler scheduler;
  const auto parse_filter = [](std::string_view filter) {
    return parse_lifecycle_rules(
        fmt::format("<LifecycleConfiguration><Rule><Status>Enabled</Status>{}"
                    "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>",
                    filter));
  };
  EXPECT_EQ(parse_filter("\r\n <Filter> <Prefix>a/</Prefix> </Filter>").value().rules.at(0).prefix, "a/");
  for (const char* filter :
       {"<Filter>a/</Filter>", "<Filter><prefix>a/</prefix></Filter>", "<Prefix><Value>a/</Value></Prefix>",
        "<Filter/><Prefix>a/</Prefix>", "<Filter/><Filter><Prefix>a/</Prefix></Filter>",
        "<Filter><And/><Prefix>a/</Prefix></Filter>", "<Transition/>"})
    EXPECT_FALSE(parse_filter(filter)) << filter;
}

}  // namespace
}  // namespace fhv::s3
