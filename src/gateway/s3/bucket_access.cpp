#include "gateway/s3/bucket_access.h"

#include <algorithm>

#include "gateway/s3/acl.h"
#include "gateway/s3/settings.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

bool is_one_of(std::string_view action, std::initializer_list<std::string_view> actions) {
  return std::ranges::count(actions, action) != 0;
}

// True if the operation reads the object before it has any effect.
bool reads_object(const Permission& permission) {
  return !permission.accompanies_put &&
         (permission.action.starts_with("GetObject") ||
          is_one_of(permission.action, {"PutObjectTagging", "PutObjectVersionTagging", "DeleteObjectTagging",
                                        "DeleteObjectVersionTagging", "PutObjectAcl", "PutObjectVersionAcl"}));
}

bool grants_read(CannedAcl acl, const AccessKey& key) {
  return acl != CannedAcl::owner_only && (acl != CannedAcl::authenticated_read || !key.is_anonymous());
}

}  // namespace

void BucketAccess::set_settings(std::shared_ptr<const BucketSettings> settings) {
  settings_ = std::move(settings);
  const bucket::SettingsEpoch epoch = settings_ ? settings_->epoch : bucket::SettingsEpoch();
  if (std::exchange(epoch_, epoch) != epoch) step_budget_ = kPolicyStepBudget;
  decision_ = Decision::refused;
}

const BucketSettings& BucketAccess::get_settings() const {
  static const BucketSettings kNoSettings;
  return settings_ ? *settings_ : kNoSettings;
}

std::string BucketAccess::get_owner_name(const VolumeProperties& properties) const {
  if (is_owner_) return key_.name;
  return properties.tenant.empty() ? std::string(get_original_name(properties.name)) : properties.tenant;
}

S3Status BucketAccess::authorize(const VolumeProperties& properties) {
  const bool is_tenant_key = key_.scope == AccessKey::Scope::tenant;
  is_owner_ =
      !key_.is_anonymous() && (is_tenant_key ? key_.name == properties.tenant
                                             : get_original_name(key_.name) == get_original_name(properties.name));
  is_administrator_ = is_owner_ && (is_tenant_key || properties.tenant.empty());
  decision_ = Decision::refused;
  if (request_.required_epoch.value_or(epoch_) != epoch_)
    return translate_outcome(bucket::Outcome::settings_differ, get_original_name(properties.name));
  const auto owner = request_.request ? request_.request->find_value(request_.owner_header) : std::nullopt;
  if (owner && owner != get_owner_name(properties) && owner != properties.tenant)
    return make_s3_error(kAccessDenied, "The bucket does not belong to the expected owner '{}'.", *owner);
  return decide_request();
}

S3Status BucketAccess::authorize_object(const bucket::ObjectInfo* object) {
  if (is_owner_ && !get_settings().policy) return {};
  object_.emplace();
  if (object != nullptr) object_ = {.tags = object->attributes.tags, .acl = object->attributes.acl};
  if (object != nullptr || is_owner_) return decide_request();
  if (!request_.permissions.empty() && may_see_absence(request_.permissions.front())) return {};
  return make_s3_error(kAccessDenied, "Access denied.");
}

bool BucketAccess::may_read_object(const bucket::ObjectInfo& object) const {
  return !needs_object() || BucketAccess(*this).authorize_object(&object).has_value();
}

S3Status BucketAccess::decide_request() {
  const BucketSettings& settings = get_settings();
  decision_ = Decision::refused;
  // The message does not differ by cause, since that would show a stranger which objects exist.
  if (!is_owner_ && request_.permissions.empty()) return make_s3_error(kAccessDenied, "Access denied.");
  Decision decision = Decision::allowed;
  for (const Permission& permission : request_.permissions) {
    Decision next = decide_permission(permission);
    if (next == Decision::refused && !is_owner_ && !object_ && reads_object(permission) && may_see_absence(permission))
      next = Decision::needs_object;
    if (next == Decision::refused && is_owner_)
      return make_s3_error(kAccessDenied, "The bucket's policy denies s3:{}.", permission.action);
    if (next == Decision::refused) return make_s3_error(kAccessDenied, "Access denied.");
    decision = std::max(decision, next);
  }
  if (const CannedAcl acl = request_.written.acl; acl != CannedAcl::owner_only) {
    if (settings.are_acls_disabled)
      return make_s3_error(kAclNotSupported, "BucketOwnerEnforced rules out the ACL '{}'.", get_acl_name(acl));
    if (settings.public_access_block.blocks_acls)
      return make_s3_error(kAccessDenied, "BlockPublicAcls rules out the ACL '{}'.", get_acl_name(acl));
  }
  if (request_.sets_public_policy && settings.public_access_block.blocks_policy)
    return make_s3_error(kAccessDenied, "BlockPublicPolicy rules out a public policy.");
  decision_ = decision;
  return {};
}

BucketAccess::Decision BucketAccess::decide_permission(const Permission& permission,
                                                       std::optional<std::string_view> prefix) const {
  const BucketSettings& settings = get_settings();
  if (is_owner_ && !settings.policy) return Decision::allowed;
  const std::string_view action = permission.action;
  const bool manages_policy = is_one_of(action, {"GetBucketPolicy", "PutBucketPolicy", "DeleteBucketPolicy"});
  if (manages_policy && is_administrator_) return Decision::allowed;
  if (!is_owner_ && (manages_policy || action == "DeleteBucket" || settings.are_grants_suspended))
    return Decision::refused;
  if (!settings.policy) return decide_by_acl(permission);
  // A stranger is not admitted until one of its deletions is.
  if (action == kAnyDeletion) return is_owner_ ? Decision::allowed : Decision::needs_object;
  const bool has_existing_tags = reads_object(permission) && settings.policy->reads_existing_tags();
  if (has_existing_tags && !object_) return Decision::needs_object;
  const S3Request& request = *request_.request;
  const RequestFacts facts{request,
                           key_,
                           request_.written,
                           has_existing_tags ? &*object_ : nullptr,
                           prefix ? prefix : request.find_parameter("prefix"),
                           permission.version_id};
  const BucketPolicy::Effect effect = settings.policy->evaluate(action, permission.object_key, facts, step_budget_);
  if (effect == BucketPolicy::Effect::deny) return Decision::refused;
  const bool is_restricted = settings.public_access_block.restricts_policy && settings.policy->is_public();
  if (is_owner_ || (effect == BucketPolicy::Effect::allow && !is_restricted)) return Decision::allowed;
  return decide_by_acl(permission);
}

BucketAccess::Decision BucketAccess::decide_by_acl(const Permission& permission) const {
  const BucketSettings& settings = get_settings();
  const std::string_view action = permission.action;
  bool is_granted = false;
  if (settings.are_acls_disabled || settings.public_access_block.ignores_acls) return Decision::refused;
  if (is_one_of(action, {"ListBucket", "ListBucketVersions", "ListBucketMultipartUploads"})) {
    is_granted = grants_read(settings.acl, key_);
  } else if (is_one_of(action,
                       {"GetObject", "GetObjectVersion", "GetObjectAttributes", "GetObjectVersionAttributes"})) {
    if (settings.has_object_acls && !object_) return Decision::needs_object;
    is_granted = object_ && grants_read(object_->acl, key_);
  } else if (settings.acl == CannedAcl::public_read_write) {
    is_granted = is_one_of(action, {"PutObject", "DeleteObject", "AbortMultipartUpload", kAnyDeletion}) ||
                 (permission.accompanies_put && is_one_of(action, {"PutObjectAcl", "PutObjectTagging"}));
  }
  return is_granted ? Decision::allowed : Decision::refused;
}

bool BucketAccess::may_see_absence(const Permission& permission) const {
  return decide_permission({"ListBucket"}, permission.object_key) == Decision::allowed;
}

}  // namespace fhv::s3
