#pragma once

// The named settings of a bucket (volume/bucket/settings_commands.h), as a gateway uses them.

#include <map>

#include "gateway/s3/cors.h"
#include "gateway/s3/policy.h"
#include "gateway/s3/website_rules.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::s3 {

// The first six are stored as the document that their Get operation returns, under the name of its query parameter.
inline constexpr std::string_view kCorsSetting = "cors";
inline constexpr std::string_view kOwnershipSetting = "ownershipControls";
using bucket::kPolicySetting;
inline constexpr std::string_view kPublicAccessSetting = "publicAccessBlock";
inline constexpr std::string_view kTaggingSetting = "tagging";
inline constexpr std::string_view kWebsiteSetting = "website";
inline constexpr std::string_view kAclSetting = "acl";  // The name of a canned ACL other than `private`.
// Set before an object first gets such an ACL. Without it, a stranger's get is refused without a read of the object.
inline constexpr std::string_view kObjectAclsSetting = "objectAcls";

struct PublicAccessBlock {
  bool blocks_acls = false;
  bool ignores_acls = false;
  bool blocks_policy = false;
  bool restricts_policy = false;
};

struct BucketSettings {
  bucket::SettingsEpoch epoch;
  std::map<std::string, Bytes, std::less<>> documents;
  std::optional<BucketPolicy> policy;
  bucket::CannedAcl acl = bucket::CannedAcl::owner_only;
  bool has_object_acls = false;
  bool are_acls_disabled = false;
  bool are_grants_suspended = false;
  bool is_lifecycle_paused = false;
  PublicAccessBlock public_access_block;
  std::vector<CorsRule> cors_rules;
  std::optional<WebsiteRules> website;
  bucket::VersioningRules versioning;
  bucket::LifecycleRules lifecycle;
};

// Fails unless parse_settings can apply `value`, the stored form of the setting `name`.
S3Status check_setting(std::string_view name, const Bytes& value, std::string_view bucket);
S3Result<BucketSettings> parse_settings(bucket::GetSettings::Reply reply, std::string_view bucket);

// Each also sets `document`, unless it is null, to the form in which the setting is stored and returned.
S3Result<PublicAccessBlock> parse_public_access_block(std::string_view text, Bytes* document = nullptr);
// Returns true if the OwnershipControls disable ACLs.
S3Result<bool> parse_ownership_controls(std::string_view text, Bytes* document = nullptr);
Bytes format_ownership_controls(std::string_view ownership);

}  // namespace fhv::s3
