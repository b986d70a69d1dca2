#include "gateway/s3/settings.h"

#include "base/codec.h"
#include "base/log.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/configuration_xml.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

template <typename Value>
S3Status assign_result(auto& field, S3Result<Value> result) {
  if (!result) return std::unexpected(std::move(result.error()));
  field = std::move(*result);
  return {};
}

template <typename Value>
S3Status decode_setting(Value& field, const Bytes& value) {
  Result<Value> decoded = decode<Value>(value);
  if (!decoded) return make_s3_error(kInternalError, "{}", decoded.error().message);
  field = std::move(*decoded);
  return {};
}

S3Status parse_setting(BucketSettings& settings, std::string_view name, const Bytes& value, std::string_view bucket) {
  const std::string_view text = value.view();
  if (name == kPolicySetting) return assign_result(settings.policy, BucketPolicy::parse(text, bucket));
  if (name == kAclSetting) return assign_result(settings.acl, parse_canned_acl(text));
  if (name == kOwnershipSetting) return assign_result(settings.are_acls_disabled, parse_ownership_controls(text));
  if (name == kPublicAccessSetting) return assign_result(settings.public_access_block, parse_public_access_block(text));
  if (name == kCorsSetting) return assign_result(settings.cors_rules, parse_cors_rules(text));
  if (name == kWebsiteSetting) return assign_result(settings.website, parse_website_rules(text));
  if (name == bucket::kVersioningSetting) return decode_setting(settings.versioning, value);
  if (name == bucket::kLifecycleSetting) return decode_setting(settings.lifecycle, value);
  settings.is_lifecycle_paused |= name == bucket::kLifecyclePauseSetting;
  settings.has_object_acls |= name == kObjectAclsSetting;
  return {};
}

// An earlier release or an import can have stored such a setting. It then grants nothing, and its owner can replace it.
// Returns false for a setting without which the bucket's data would be at risk.
bool replace_unreadable_setting(BucketSettings& settings, std::string_view name) {
  if (name == kPolicySetting) settings.policy = BucketPolicy::make_full_denial();
  if (name == kOwnershipSetting) settings.are_acls_disabled = true;
  if (name == kPublicAccessSetting) settings.public_access_block = {true, true, true, true};
  return name != bucket::kVersioningSetting && name != bucket::kLifecycleSetting;
}

}  // namespace

S3Status check_setting(std::string_view name, const Bytes& value, std::string_view bucket) {
  BucketSettings settings;
  return value.empty() ? S3Status() : parse_setting(settings, name, value, bucket);
}

S3Result<BucketSettings> parse_settings(bucket::GetSettings::Reply reply, std::string_view bucket) {
  BucketSettings settings{.epoch = reply.epoch, .are_grants_suspended = reply.are_grants_suspended};
  for (auto& [name, stored_value] : reply.settings) {
    Bytes value = Bytes::copy_from(stored_value.view());  // The reply can be a slice of a larger buffer.
    if (const S3Status parsed = parse_setting(settings, name, value, bucket); !parsed) {
      const auto error =
          make_s3_error(kInternalError, "This gateway cannot apply the setting '{}' of the bucket '{}': {}", name,
                        bucket, parsed.error().message);
      if (!replace_unreadable_setting(settings, name)) return error;
      log_message(LogLevel::warning, "{}", error.error().message);
      value = Bytes::copy_from(remove_invalid_utf8(value.view()));
    }
    settings.documents[name] = name == bucket::kLifecycleSetting ? settings.lifecycle.document : std::move(value);
  }
  return settings;
}

S3Result<PublicAccessBlock> parse_public_access_block(std::string_view text, Bytes* document) {
  constexpr std::string_view kSchema[] = {"BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy",
                                          "RestrictPublicBuckets"};
  FHV_TRY_VALUE(return, parsed, parse_configuration(text, "PublicAccessBlockConfiguration", kSchema));
  PublicAccessBlock block;
  XmlWriter writer("PublicAccessBlockConfiguration");
  const std::string_view* name = kSchema;
  for (bool* flag : {&block.blocks_acls, &block.ignores_acls, &block.blocks_policy, &block.restricts_policy}) {
    FHV_TRY(return, assign_result(*flag, parse_child_flag(parsed.first_child(), std::string(*name).c_str())));
    writer.add_boolean(*name++, *flag);
  }
  if (document != nullptr) *document = writer.finish();
  return block;
}

S3Result<bool> parse_ownership_controls(std::string_view text, Bytes* document) {
  constexpr std::string_view kSchema[] = {"Rule!", "Rule/ObjectOwnership!"};
  FHV_TRY_VALUE(return, parsed, parse_configuration(text, "OwnershipControls", kSchema));
  const pugi::xml_node rule = parsed.first_child().child("Rule");
  if (find_child_text(rule, "ObjectOwnership") == "ObjectWriter")
    return make_s3_error(kNotImplemented, "ObjectWriter is not supported: a bucket's owner owns all its objects.");
  if (document != nullptr) *document = format_configuration(parsed);
  return parse_child_flag(rule, "ObjectOwnership", "BucketOwnerEnforced", "BucketOwnerPreferred");
}

Bytes format_ownership_controls(std::string_view ownership) {
  return XmlWriter("OwnershipControls").open_element("Rule").add_text("ObjectOwnership", ownership).finish();
}

}  // namespace fhv::s3
