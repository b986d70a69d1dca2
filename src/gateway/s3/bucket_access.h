#pragma once

#include "gateway/s3/access_key.h"
#include "gateway/s3/policy_condition.h"
#include "gateway/s3/request.h"

namespace fhv::s3 {

struct BucketSettings;

struct Permission {
  std::string_view action;  // As in a policy, without "s3:".
  std::string_view object_key;
  std::optional<std::string_view> version_id;
  bool accompanies_put = false;
};

// Stands for the deletions of a batch that has yet to be read.
inline constexpr std::string_view kAnyDeletion = "AnyDeletion";

// What a request needs in a bucket. Without permissions, it is for the owner alone, and no policy applies.
struct AccessRequest {
  const S3Request* request = nullptr;
  std::vector<Permission> permissions;
  bucket::Attributes written;  // The tags, ACL and lock that it sets.
  bool sets_public_policy = false;
  std::optional<bucket::SettingsEpoch>
      required_epoch;  // Of the settings from which the caller has derived the request.
  std::string_view owner_header = "x-amz-expected-bucket-owner";
};

// Decides on one request by a bucket's policy, ACLs and public access block. Whether its key is valid is a separate
// check. `key` and the views in the AccessRequest must outlive it.
class BucketAccess {
 public:
  explicit BucketAccess(const AccessKey& key) : key_(key) {}

  // Each of these three requires another call of authorize.
  AccessRequest& edit_request() {
    decision_ = Decision::refused;
    return request_;
  }
  void set_settings(std::shared_ptr<const BucketSettings> settings);
  void forget_object() {
    decision_ = Decision::refused;
    object_.reset();
  }

  const BucketSettings& get_settings() const;
  bucket::SettingsEpoch get_epoch() const { return epoch_; }

  // A success can still leave the decision to authorize_object.
  S3Status authorize(const VolumeProperties& properties);
  // Completes the decision with the object that the request has found, or null. It is kept for changes of the settings.
  S3Status authorize_object(const bucket::ObjectInfo* object);

  // The following describe the latest call of authorize.
  bool is_authorized() const { return decision_ != Decision::refused; }
  bool needs_object() const { return decision_ == Decision::needs_object; }
  bool is_owner() const { return is_owner_; }
  // The same as authorize_object would decide, but it is not kept.
  bool may_read_object(const bucket::ObjectInfo& object) const;
  // The tenant's name, or else the bucket's.
  std::string get_owner_name(const VolumeProperties& properties) const;
  // For a part of the request that can be left out.
  bool is_permitted(const Permission& permission) const { return decide_permission(permission) == Decision::allowed; }

 private:
  enum class Decision : std::uint8_t { allowed, needs_object, refused };

  S3Status decide_request();
  Decision decide_permission(const Permission& permission, std::optional<std::string_view> prefix = {}) const;
  Decision decide_by_acl(const Permission& permission) const;
  // True if the requester may learn that the object of `permission` does not exist.
  bool may_see_absence(const Permission& permission) const;

  const AccessKey& key_;
  AccessRequest request_;
  std::shared_ptr<const BucketSettings> settings_;
  bucket::SettingsEpoch epoch_;
  std::optional<bucket::Attributes> object_;  // Only its tags and its ACL.
  Decision decision_ = Decision::refused;
  mutable std::int64_t step_budget_ = kPolicyStepBudget;
  bool is_owner_ = false;
  bool is_administrator_ = false;  // An owner's key that no policy can keep from changing the policy.
};

}  // namespace fhv::s3
