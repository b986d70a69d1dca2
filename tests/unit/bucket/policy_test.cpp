// The documents that configure a bucket: what is refused, and what a policy decides.

#include "gateway/s3/policy.h"

#include <gtest/gtest.h>

#include "gateway/s3/lifecycle_document.h"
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
  for (const auto& [condition, is_met, is_public] : test_cases) {
    SCOPED_TRACE(condition);
    const BucketPolicy policy = parse_condition(condition).value();
    EXPECT_EQ(policy.evaluate("GetObject", "püb/a", facts) == BucketPolicy::Effect::allow, is_met);
    EXPECT_EQ(policy.evaluate("GetObject", "puub/a", facts), BucketPolicy::Effect::none);
    EXPECT_EQ(policy.evaluate("PutObject", "pub/a", facts), BucketPolicy::Effect::none);
    EXPECT_EQ(policy.is_public(), is_public);
  }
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
