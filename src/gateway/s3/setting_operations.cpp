// Reads and changes the settings of a bucket.

#include "base/codec.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/configuration_xml.h"
#include "gateway/s3/lifecycle_document.h"
#include "gateway/s3/lock_formats.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/tags.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

// A setting that is a document. Encryption and replication can only be absent.
struct StoredSetting {
  std::string_view name;
  std::string_view absence_code;
};

constexpr StoredSetting kStoredSettings[] = {
    {kCorsSetting, "NoSuchCORSConfiguration"},
    {bucket::kLifecycleSetting, "NoSuchLifecycleConfiguration"},
    {kOwnershipSetting, "OwnershipControlsNotFoundError"},
    {kPolicySetting, "NoSuchBucketPolicy"},
    {kPublicAccessSetting, "NoSuchPublicAccessBlockConfiguration"},
    {kTaggingSetting, "NoSuchTagSet"},
    {kWebsiteSetting, kNoSuchWebsite.code},
    {"encryption", "ServerSideEncryptionConfigurationNotFoundError"},
    {"replication", "ReplicationConfigurationNotFoundError"},
};

// A setting that is at its default, and that no supported request can change.
struct FixedSetting {
  std::string_view name;
  std::string_view root_name;
  std::string_view child_name;
  std::string_view child_text;
};

constexpr FixedSetting kFixedSettings[] = {
    {"location", "LocationConstraint"},
    {"accelerate", "AccelerateConfiguration"},
    {"logging", "BucketLoggingStatus"},
    {"notification", "NotificationConfiguration"},
    {"requestPayment", "RequestPaymentConfiguration", "Payer", "BucketOwner"},
    {"analytics", "ListBucketAnalyticsConfigurationResult", "IsTruncated", "false"},
    {"intelligent-tiering", "ListBucketIntelligentTieringConfigurationsOutput", "IsTruncated", "false"},
    {"inventory", "ListInventoryConfigurationsResult", "IsTruncated", "false"},
    {"metrics", "ListMetricsConfigurationsResult", "IsTruncated", "false"},
};

// The route admits exactly one of the names.
const auto& find_named_setting(const auto& settings, const S3Request& request) {
  return *std::ranges::find_if(settings,
                               [&](const auto& setting) { return request.find_parameter(setting.name).has_value(); });
}

// The command checks the access key, and that the settings are current.
Task<S3Result<const BucketSettings*>> read_settings(Context& context) {
  FHV_TRY(co_return, co_await context.bucket.execute(bucket::GetBucket{}));
  co_return &context.bucket.get_settings();
}

// Returns the value to store for the document `text`.
S3Result<Bytes> convert_document(Context& context, std::string_view name, std::string_view text) {
  Bytes value;
  if (name == kCorsSetting) {
    FHV_TRY(return, parse_cors_rules(text, &value));
  } else if (name == kWebsiteSetting) {
    FHV_TRY(return, parse_website_rules(text, &value));
  } else if (name == kPublicAccessSetting) {
    FHV_TRY(return, parse_public_access_block(text, &value));
  } else if (name == kOwnershipSetting) {
    FHV_TRY_VALUE(return, disables_acls, parse_ownership_controls(text, &value));
    if (const CannedAcl acl = context.bucket.get_settings().acl; disables_acls && acl != CannedAcl::owner_only)
      return make_s3_error(kInvalidBucketAcl, "BucketOwnerEnforced rules out the bucket's ACL '{}'.",
                           get_acl_name(acl));
  } else if (name == kTaggingSetting) {
    FHV_TRY_VALUE(return, tags, parse_tag_document(text, kMaxBucketTagCount));
    if (!tags.empty()) value = format_tag_document(tags);
  } else if (name == kPolicySetting) {
    FHV_TRY_VALUE(return, policy, BucketPolicy::parse(text, get_original_name(context.request.bucket)));
    FHV_TRY(return, policy.check_applicability());
    context.bucket.edit_access().sets_public_policy = policy.is_public();
    value = Bytes::copy_from(text);
  } else {
    FHV_TRY_VALUE(return, rules, parse_lifecycle_rules(text));
    rules.day_ms = context.gateway.options.lifecycle_day_ms;
    value = encode(rules);
  }
  FHV_TRY(return, check_setting(name, value, get_original_name(context.request.bucket)));
  return value;
}

// A range that this misses is left to run_expiry_scans.
Task<S3Status> change_versioning(Context& context, bucket::SetVersioning command) {
  FHV_TRY(co_return, co_await context.bucket.execute(command));
  FHV_TRY(co_return, co_await context.publish_settings());
  co_return co_await context.send_response(context.create_response());
}

}  // namespace

Task<S3Status> get_setting(Context& context) {
  const auto [name, absence_code] = find_named_setting(kStoredSettings, context.request);
  FHV_TRY_VALUE(co_return, settings, co_await read_settings(context));
  const auto stored = settings->documents.find(name);
  if (stored == settings->documents.end())
    co_return make_s3_error({absence_code, 404}, "The bucket '{}' has no {} configuration.", context.request.bucket,
                            name);
  HttpResponse response = context.create_response();
  response.headers.push_back({"Content-Type", name == kPolicySetting ? "application/json" : "application/xml"});
  // Terraform waits until it reads this back.
  if (name == bucket::kLifecycleSetting)
    response.headers.push_back({"x-amz-transition-default-minimum-object-size", "all_storage_classes_128K"});
  co_return co_await context.send_response(std::move(response), stored->second);
}

Task<S3Status> put_setting(Context& context) {
  const std::string_view name = find_named_setting(kStoredSettings, context.request).name;
  FHV_TRY(co_return, co_await read_settings(context));
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, value, convert_document(context, name, text));
  bucket::PutSetting command{{std::string(name), std::move(value)}, name == kPolicySetting};
  FHV_TRY(co_return, co_await context.store_setting(std::move(command)));
  if (name == bucket::kLifecycleSetting) co_await context.gateway.lifecycle.start_passes(context.bucket.get_volume());
  co_return co_await context.send_response(
      context.create_response(name == kPolicySetting || name == kTaggingSetting ? 204 : 200));
}

Task<S3Status> delete_setting(Context& context) {
  const std::string_view name = find_named_setting(kStoredSettings, context.request).name;
  bucket::PutSetting command{{std::string(name)}, name == kPolicySetting};
  FHV_TRY(co_return, co_await context.store_setting(std::move(command)));
  co_return co_await context.send_response(context.create_response(204));
}

Task<S3Status> get_fixed_setting(Context& context) {
  const FixedSetting& setting = find_named_setting(kFixedSettings, context.request);
  FHV_TRY(co_return, co_await read_settings(context));
  if (const auto id = context.request.find_parameter("id"))
    co_return make_s3_error(kNoSuchConfiguration, "The bucket has no {} configuration '{}'.", setting.name, *id);
  XmlWriter writer(setting.root_name);
  if (!setting.child_name.empty()) writer.add_text(setting.child_name, setting.child_text);
  co_return co_await context.send_xml(writer);
}

Task<S3Result<CannedAcl>> read_acl(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  const std::optional<std::string_view> name = context.request.find_value("x-amz-acl");
  if (name.has_value() != text.empty())
    co_return make_s3_error(kInvalidRequest, "The request needs either x-amz-acl or an AccessControlPolicy.");
  if (name) co_return parse_canned_acl(*name);
  FHV_TRY(co_return, co_await context.bucket.open_volume());
  co_return parse_acl_document(text, context.get_owner_name());
}

Task<S3Status> get_bucket_acl(Context& context) {
  FHV_TRY_VALUE(co_return, settings, co_await read_settings(context));
  co_return co_await context.send_document(format_acl_document(settings->acl, context.get_owner_name()),
                                           context.create_response());
}

Task<S3Status> put_bucket_acl(Context& context) {
  FHV_TRY_VALUE(co_return, acl, co_await read_acl(context));
  context.bucket.edit_access().written.acl = acl;
  bucket::PutSetting command{{std::string(kAclSetting)}, /*resumes_grants=*/true};
  if (acl != CannedAcl::owner_only) command.setting.value = Bytes::copy_from(get_acl_name(acl));
  FHV_TRY(co_return, co_await context.store_setting(std::move(command)));
  co_return co_await context.send_response(context.create_response());
}

Task<S3Status> get_policy_status(Context& context) {
  FHV_TRY_VALUE(co_return, settings, co_await read_settings(context));
  XmlWriter writer("PolicyStatus");
  writer.add_boolean("IsPublic",
                     settings->acl != CannedAcl::owner_only || (settings->policy && settings->policy->is_public()));
  co_return co_await context.send_xml(writer);
}

Task<S3Status> get_versioning(Context& context) {
  FHV_TRY_VALUE(co_return, settings, co_await read_settings(context));
  XmlWriter writer("VersioningConfiguration");
  if (const bucket::VersioningStatus status = settings->versioning.status;
      status != bucket::VersioningStatus::never_enabled)
    writer.add_text("Status", status == bucket::VersioningStatus::enabled ? "Enabled" : "Suspended");
  co_return co_await context.send_xml(writer);
}

Task<S3Status> put_versioning(Context& context) {
  constexpr std::string_view kSchema[] = {"Status!", "MfaDelete", "MFADelete"};
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, document, parse_configuration(text, "VersioningConfiguration", kSchema));
  FHV_TRY_VALUE(co_return, is_enabled, parse_child_flag(document.first_child(), "Status", "Enabled", "Suspended"));
  for (const char* name : {"MfaDelete", "MFADelete"}) {
    FHV_TRY_VALUE(co_return, needs_mfa, parse_child_flag(document.first_child(), name, "Enabled", "Disabled"));
    if (needs_mfa) co_return make_s3_error(kNotImplemented, "MfaDelete is not supported. Use object lock.");
  }
  const bucket::SetVersioning command{is_enabled ? bucket::VersioningStatus::enabled
                                                 : bucket::VersioningStatus::suspended};
  co_return co_await change_versioning(context, command);
}

Task<S3Status> get_lock_configuration(Context& context) {
  FHV_TRY_VALUE(co_return, settings, co_await read_settings(context));
  if (!settings->versioning.lock)
    co_return make_s3_error(kNoLockConfiguration, "The bucket '{}' has no object lock.", context.request.bucket);
  co_return co_await context.send_document(format_lock_configuration(*settings->versioning.lock),
                                           context.create_response());
}

Task<S3Status> put_lock_configuration(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, rules, parse_lock_configuration(text));
  co_return co_await change_versioning(context, {.lock = rules});
}

}  // namespace fhv::s3
