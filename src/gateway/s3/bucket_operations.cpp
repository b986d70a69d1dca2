#include "fleet/initial_content.h"
#include "fleet/names.h"
#include "fleet/volumes.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/bucket_admission.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/text.h"
#include "protocol/claim_messages.h"
#include "store/packed_changes.h"
#include "volume/bucket/initial_settings.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxBucketPageSize = 10'000;
constexpr Duration kTotalsTimeout = 2s;  // HeadBucket then omits them.
// After this code, Terraform's AWS provider creates the bucket without its tags, and then calls PutBucketTagging.
constexpr ErrorKind kUnsupportedArgument{"UnsupportedArgument", 400};

bool is_tenant_key(const Context& context) { return context.authentication.key.scope == AccessKey::Scope::tenant; }
std::string get_initiator(const Context& context) { return "s3 " + format_access_key(context.authentication.key); }

// S3's rules for a new name. A bucket that `fhv volume create` made is reachable under any volume name.
S3Status validate_bucket_name(std::string_view name) {
  const bool is_ip_address =
      std::ranges::count(name, '.') == 3 && name.find_first_not_of("0123456789.") == std::string_view::npos;
  if (name.size() >= 3 && name.size() <= 63 && !name.contains("..") && !is_ip_address &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") == std::string_view::npos &&
      std::isalnum(name.front()) != 0 && std::isalnum(name.back()) != 0) {
    return {};
  }
  return make_s3_error(
      kInvalidBucketName,
      "The bucket name '{}' must be 3 to 63 lower-case letters, digits, hyphens and single dots, start "
      "and end with a letter or digit, and not be an IP address.",
      name);
}

// There is one location, whatever the request calls it, so only other settings are refused.
Task<S3Status> check_bucket_configuration(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  if (text.empty()) co_return S3Status();
  FHV_TRY_VALUE(co_return, document, parse_xml(text, "CreateBucketConfiguration"));
  for (const pugi::xml_node& setting : document.first_child().children()) {
    const std::string_view name = setting.name();
    if (setting.type() != pugi::node_element || name == "LocationConstraint") continue;
    if (name == "Tags")
      co_return make_s3_error(kUnsupportedArgument, "CreateBucket takes no Tags; set them with PutBucketTagging.");
    co_return make_s3_error(kNotImplemented, "The bucket setting '{}' is not supported.", name);
  }
  co_return S3Status();
}

S3Result<std::vector<bucket::Setting>> parse_initial_settings(const S3Request& request) {
  std::vector<bucket::Setting> settings;
  FHV_TRY_VALUE(return, acl, parse_canned_acl(request.find_value("x-amz-acl").value_or("private")));
  if (acl != CannedAcl::owner_only) settings.push_back({std::string(kAclSetting), Bytes::copy_from(get_acl_name(acl))});
  if (const auto ownership = request.find_value("x-amz-object-ownership")) {
    Bytes document = format_ownership_controls(*ownership);
    FHV_TRY_VALUE(return, disables_acls, parse_ownership_controls(document.view()));
    if (disables_acls && acl != CannedAcl::owner_only)
      return make_s3_error(kInvalidBucketAcl, "BucketOwnerEnforced rules out the ACL '{}'.", get_acl_name(acl));
    settings.push_back({std::string(kOwnershipSetting), std::move(document)});
  }
  if (convert_to_lower_case(request.find_header("x-amz-bucket-object-lock-enabled").value_or("")) == "true") {
    const bucket::VersioningRules rules{bucket::VersioningStatus::enabled, bucket::LockRules{}};
    settings.push_back({std::string(bucket::kVersioningSetting), encode(rules)});
  }
  return settings;
}

// Gives a new bucket its settings, so that it never exists without them, and cancels it if its client has closed the
// connection (R11). The claim already holds the name, so a creation that begins after a later close either finds this
// bucket or cancels its claim.
class NewBucket final : public InitialContent {
 public:
  NewBucket(const Context& context, std::vector<bucket::Setting> settings)
      : context_(context), settings_(std::move(settings)) {}

  Task<std::vector<Status>> fill_claims(const std::vector<VolumeClaims>& volumes) override {
    Status status = co_await context_.confirm_connection();
    if (status && !settings_.empty()) status = co_await write_settings(volumes.front().front());
    co_return std::vector(volumes.size(), status);
  }

 private:
  Task<Status> write_settings(const Configuration& claim) {
    const WriteClaimRequest request{get_owner_target(claim), bucket::kInitialSequence,
                                    pack_changes(bucket::make_initial_records(settings_)), /*is_last=*/true};
    const Result<EmptyReply> reply = co_await context_.gateway.transport.call(claim.owner.name, request);
    co_return reply ? Status() : make_error(ErrorCode::busy, "cannot store the settings: {}", reply.error().message);
  }

  const Context& context_;
  std::vector<bucket::Setting> settings_;
};

// Erases the volume of a bucket if it is empty or already closed.
Task<S3Status> close_and_erase(Context& context) {
  FHV_TRY(co_return, co_await context.bucket.close_bucket());
  const Configuration& closed = context.bucket.get_volume()->get_configuration();
  const Status erased =
      co_await delete_volume(context.gateway.transport, closed.properties.name, get_initiator(context), closed.volume);
  if (erased || erased.error().code == ErrorCode::not_found) co_return S3Status();
  co_return make_s3_error(kInternalError, "The bucket is closed, but its volume is not yet erased: {}",
                          erased.error().message);
}

// Fails unless the name is free, after finishing a deletion that was interrupted.
Task<S3Status> check_name_free(Context& context) {
  const std::string& name = context.request.bucket;
  auto existing = co_await context.bucket.execute(bucket::GetBucket{});
  if (existing) co_return make_s3_error(kBucketAlreadyOwnedByYou, "You already own the bucket '{}'.", name);
  const S3Error& error = existing.error();
  if (!is_tenant_key(context)) {
    co_return error.has_kind(kNoSuchBucket) ? make_s3_error(kAccessDenied, "Only a tenant's key can create a bucket.")
                                            : std::unexpected(error);
  }
  if (error.has_kind(kAccessDenied)) co_return make_s3_error(kBucketAlreadyExists, "The name '{}' is in use.", name);
  if (!error.has_kind(kNoSuchBucket)) co_return std::unexpected(error);
  if (!context.bucket.is_closed()) co_return S3Status();
  S3Status erased = co_await close_and_erase(context);
  co_return erased || erased.error().has_kind(kNoSuchBucket) ? S3Status() : std::move(erased);
}

Task<S3Result<std::vector<NameEntry>>> find_own_buckets(Context& context) {
  const AccessKey& key = context.authentication.key;
  if (!is_tenant_key(context)) {
    BucketHandle bucket(context.gateway, key, key.name);
    FHV_TRY(co_return, co_await bucket.execute(bucket::GetBucket{}));
    NameEntry entry = make_name_entry(bucket.get_volume()->get_configuration(), NameState::active);
    entry.name = key.name;
    co_return std::vector(1, entry);
  }
  FHV_TRY(co_return, co_await check_tenant_key(context.gateway, key));
  auto buckets = co_await list_created_buckets(context.gateway.transport, key.name);
  if (!buckets) co_return translate_error(buckets.error(), "", false);
  co_return std::move(*buckets);
}

}  // namespace

Task<S3Status> list_buckets(Context& context) {
  const std::string_view prefix = context.request.find_parameter("prefix").value_or("");
  const std::string_view after = context.request.find_parameter("continuation-token").value_or("");
  FHV_TRY_VALUE(co_return, requested_count, context.request.find_number("max-buckets"));
  FHV_TRY_VALUE(co_return, buckets, co_await find_own_buckets(context));
  std::erase_if(buckets, [&](const auto& bucket) { return bucket.name <= after || !bucket.name.starts_with(prefix); });
  const std::size_t max_count =
      requested_count ? std::clamp<std::size_t>(*requested_count, 1, kMaxBucketPageSize) : buckets.size();

  XmlWriter writer("ListAllMyBucketsResult");
  context.add_owner(writer, "Owner");
  writer.open_element("Buckets");
  for (const NameEntry& bucket : std::span(buckets).first(std::min(max_count, buckets.size()))) {
    writer.open_element("Bucket").add_text("Name", bucket.name);
    writer.add_text("CreationDate", format_iso_date(bucket.created_unix_ms)).close_element();
  }
  writer.close_element();
  if (buckets.size() > max_count) writer.add_text("ContinuationToken", buckets[max_count - 1].name);
  co_return co_await context.send_xml(writer);
}

Task<S3Status> create_bucket(Context& context) {
  const std::string& name = context.request.bucket;
  FHV_TRY(co_return, co_await check_bucket_configuration(context));
  FHV_TRY_VALUE(co_return, settings, parse_initial_settings(context.request));
  FHV_TRY_VALUE(co_return, lock, co_await lock_bucket_name(context.authentication.key, name));
  FHV_TRY(co_return, co_await check_name_free(context));
  FHV_TRY(co_return, validate_bucket_name(name));
  FHV_TRY(co_return, co_await check_tenant_key(context.gateway, context.authentication.key));
  FHV_TRY(co_return, co_await admit_creation(context.gateway, context.authentication.key));
  const VolumeSpec spec{
      {name, VolumeKind::bucket, context.gateway.options.default_quota, context.authentication.key.name}};
  NewBucket content(context, std::move(settings));
  const Status created =
      (co_await create_filled_volumes(context.gateway.transport, std::vector(1, spec), content, get_initiator(context)))
          .front();
  if (!created && created.error().code == ErrorCode::exists) {
    co_return make_s3_error(kSlowDown, "Another request is creating the bucket '{}'.", name);
  }
  if (!created) co_return translate_error(created.error(), name, true);
  HttpResponse response = context.create_response();
  response.headers.push_back({"Location", "/" + name});
  co_return co_await context.send_response(std::move(response));
}

Task<S3Status> head_bucket(Context& context) {
  FHV_TRY_VALUE(co_return, result, co_await context.bucket.execute(bucket::GetBucket{}));
  HttpResponse response = context.create_response();
  response.headers.push_back({"x-amz-bucket-region", std::string(context.authentication.signer.get_region())});
  if (!context.bucket.get_access().is_owner()) co_return co_await context.send_response(std::move(response));
  const std::optional<Result<bucket::BucketInfo>> totals =
      co_await await_with_timeout(bucket::add_range_totals(*context.bucket.get_volume(), result.reply), kTotalsTimeout);
  if (totals && *totals && !(*totals)->may_include_lost_writes) {
    response.headers.push_back({"x-fhv-object-count", std::to_string((*totals)->object_count)});
    response.headers.push_back({"x-fhv-used-bytes", std::to_string((*totals)->used_bytes)});
  }
  co_return co_await context.send_response(std::move(response));
}

Task<S3Status> delete_bucket(Context& context) {
  FHV_TRY_VALUE(co_return, lock, co_await lock_bucket_name(context.authentication.key, context.request.bucket));
  if (const Status open = co_await context.confirm_connection(); !open)
    co_return translate_error(open.error(), context.request.bucket, false);
  FHV_TRY(co_return, co_await close_and_erase(context));
  co_return co_await context.send_response(context.create_response(204));
}

}  // namespace fhv::s3
