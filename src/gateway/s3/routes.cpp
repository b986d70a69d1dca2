#include "gateway/s3/routes.h"

#include <algorithm>

#include "base/metrics.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr Resource kBucket = Resource::bucket;
constexpr Resource kObject = Resource::object;

constexpr std::string_view kGetParameters =
    "partNumber versionId response-cache-control response-content-disposition response-content-encoding "
    "response-content-language response-content-type response-expires";

// The first match is taken. PostObject has no handler, since its form precedes its authentication.
constexpr Route kRoutes[] = {
    {"ListParts", "GET", kObject, "uploadId", "max-parts part-number-marker", list_parts, "ListMultipartUploadParts"},
    {"GetObjectAcl", "GET", kObject, "acl", "versionId", get_object_acl, "GetObjectAcl", "GetObjectVersionAcl"},
    {"GetObjectTagging", "GET", kObject, "tagging", "versionId", get_object_tagging, "GetObjectTagging",
     "GetObjectVersionTagging"},
    {"GetObjectAttributes", "GET", kObject, "attributes", "versionId", get_object_attributes, "GetObject",
     "GetObjectVersion"},
    {"GetObjectRetention", "GET", kObject, "retention", "versionId", get_object_retention, "GetObjectRetention"},
    {"GetObjectLegalHold", "GET", kObject, "legal-hold", "versionId", get_legal_hold, "GetObjectLegalHold"},
    {"GetObject", "GET", kObject, "", kGetParameters, get_object, "GetObject", "GetObjectVersion"},
    {"HeadObject", "HEAD", kObject, "", kGetParameters, get_object, "GetObject", "GetObjectVersion"},
    {"UploadPart", "PUT", kObject, "uploadId", "partNumber", upload_part, "PutObject"},
    {"PutObjectAcl", "PUT", kObject, "acl", "versionId", put_object_acl, "PutObjectAcl", "PutObjectVersionAcl"},
    {"PutObjectTagging", "PUT", kObject, "tagging", "versionId", put_object_tagging, "PutObjectTagging",
     "PutObjectVersionTagging"},
    {"PutObjectRetention", "PUT", kObject, "retention", "versionId", put_object_retention, "PutObjectRetention"},
    {"PutObjectLegalHold", "PUT", kObject, "legal-hold", "versionId", put_legal_hold, "PutObjectLegalHold"},
    {"PutObject", "PUT", kObject, "", "", put_object, "PutObject"},
    {"UploadPartCopy", "PUT", Resource::copy, "uploadId", "partNumber", copy_part, "PutObject"},
    {"CopyObject", "PUT", Resource::copy, "", "", copy_object, "PutObject"},
    {"CreateMultipartUpload", "POST", kObject, "uploads", "", create_upload, "PutObject"},
    {"CompleteMultipartUpload", "POST", kObject, "uploadId", "", complete_upload, "PutObject"},
    {"AbortMultipartUpload", "DELETE", kObject, "uploadId", "", abort_upload, "AbortMultipartUpload"},
    {"DeleteObjectTagging", "DELETE", kObject, "tagging", "versionId", delete_object_tagging, "DeleteObjectTagging",
     "DeleteObjectVersionTagging"},
    {"DeleteObject", "DELETE", kObject, "", "versionId", delete_object, "DeleteObject", "DeleteObjectVersion"},
    {"ListObjectsV2", "GET", kBucket, "list-type",
     "prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner", list_objects_v2,
     "ListBucket"},
    {"ListMultipartUploads", "GET", kBucket, "uploads",
     "prefix delimiter encoding-type max-uploads key-marker upload-id-marker", list_uploads,
     "ListBucketMultipartUploads"},
    {"ListObjectVersions", "GET", kBucket, "versions",
     "prefix delimiter encoding-type max-keys key-marker version-id-marker", list_object_versions,
     "ListBucketVersions"},
    {"GetBucketAcl", "GET", kBucket, "acl", "", get_bucket_acl, "GetBucketAcl"},
    {"PutBucketAcl", "PUT", kBucket, "acl", "", put_bucket_acl, "PutBucketAcl"},
    {"GetBucketVersioning", "GET", kBucket, "versioning", "", get_versioning, "GetBucketVersioning"},
    {"PutBucketVersioning", "PUT", kBucket, "versioning", "", put_versioning, "PutBucketVersioning"},
    {"GetObjectLockConfiguration", "GET", kBucket, "object-lock", "", get_lock_configuration,
     "GetBucketObjectLockConfiguration"},
    {"PutObjectLockConfiguration", "PUT", kBucket, "object-lock", "", put_lock_configuration,
     "PutBucketObjectLockConfiguration"},
    {"GetBucketPolicyStatus", "GET", kBucket, "policyStatus", "", get_policy_status, "GetBucketPolicyStatus"},
    {"GetBucketCors", "GET", kBucket, "cors", "", get_setting, "GetBucketCORS"},
    {"PutBucketCors", "PUT", kBucket, "cors", "", put_setting, "PutBucketCORS"},
    {"DeleteBucketCors", "DELETE", kBucket, "cors", "", delete_setting, "PutBucketCORS"},
    {"GetBucketLifecycle", "GET", kBucket, "lifecycle", "", get_setting, "GetLifecycleConfiguration"},
    {"PutBucketLifecycle", "PUT", kBucket, "lifecycle", "", put_setting, "PutLifecycleConfiguration"},
    {"DeleteBucketLifecycle", "DELETE", kBucket, "lifecycle", "", delete_setting, "PutLifecycleConfiguration"},
    {"GetBucketOwnershipControls", "GET", kBucket, "ownershipControls", "", get_setting, "GetBucketOwnershipControls"},
    {"PutBucketOwnershipControls", "PUT", kBucket, "ownershipControls", "", put_setting, "PutBucketOwnershipControls"},
    {"DeleteBucketOwnershipControls", "DELETE", kBucket, "ownershipControls", "", delete_setting,
     "PutBucketOwnershipControls"},
    {"GetBucketPolicy", "GET", kBucket, "policy", "", get_setting, "GetBucketPolicy"},
    {"PutBucketPolicy", "PUT", kBucket, "policy", "", put_setting, "PutBucketPolicy"},
    {"DeleteBucketPolicy", "DELETE", kBucket, "policy", "", delete_setting, "DeleteBucketPolicy"},
    {"GetPublicAccessBlock", "GET", kBucket, "publicAccessBlock", "", get_setting, "GetBucketPublicAccessBlock"},
    {"PutPublicAccessBlock", "PUT", kBucket, "publicAccessBlock", "", put_setting, "PutBucketPublicAccessBlock"},
    {"DeletePublicAccessBlock", "DELETE", kBucket, "publicAccessBlock", "", delete_setting,
     "PutBucketPublicAccessBlock"},
    {"GetBucketTagging", "GET", kBucket, "tagging", "", get_setting, "GetBucketTagging"},
    {"PutBucketTagging", "PUT", kBucket, "tagging", "", put_setting, "PutBucketTagging"},
    {"DeleteBucketTagging", "DELETE", kBucket, "tagging", "", delete_setting, "PutBucketTagging"},
    {"GetBucketWebsite", "GET", kBucket, "website", "", get_setting, "GetBucketWebsite"},
    {"PutBucketWebsite", "PUT", kBucket, "website", "", put_setting, "PutBucketWebsite"},
    {"DeleteBucketWebsite", "DELETE", kBucket, "website", "", delete_setting, "DeleteBucketWebsite"},
    {"GetBucketEncryption", "GET", kBucket, "encryption", "", get_setting, "GetEncryptionConfiguration"},
    {"DeleteBucketEncryption", "DELETE", kBucket, "encryption", "", delete_setting, "PutEncryptionConfiguration"},
    {"GetBucketReplication", "GET", kBucket, "replication", "", get_setting, "GetReplicationConfiguration"},
    {"DeleteBucketReplication", "DELETE", kBucket, "replication", "", delete_setting, "PutReplicationConfiguration"},
    {"GetBucketLocation", "GET", kBucket, "location", "", get_fixed_setting, "GetBucketLocation"},
    {"GetBucketAccelerate", "GET", kBucket, "accelerate", "", get_fixed_setting, "GetAccelerateConfiguration"},
    {"GetBucketLogging", "GET", kBucket, "logging", "", get_fixed_setting, "GetBucketLogging"},
    {"GetBucketNotification", "GET", kBucket, "notification", "", get_fixed_setting, "GetBucketNotification"},
    {"GetBucketRequestPayment", "GET", kBucket, "requestPayment", "", get_fixed_setting, "GetBucketRequestPayment"},
    {"GetBucketAnalytics", "GET", kBucket, "analytics", "id continuation-token", get_fixed_setting,
     "GetAnalyticsConfiguration"},
    {"GetBucketIntelligentTiering", "GET", kBucket, "intelligent-tiering", "id continuation-token", get_fixed_setting,
     "GetIntelligentTieringConfiguration"},
    {"GetBucketInventory", "GET", kBucket, "inventory", "id continuation-token", get_fixed_setting,
     "GetInventoryConfiguration"},
    {"GetBucketMetrics", "GET", kBucket, "metrics", "id continuation-token", get_fixed_setting,
     "GetMetricsConfiguration"},
    {"ListObjects", "GET", kBucket, "", "prefix delimiter encoding-type max-keys marker", list_objects, "ListBucket"},
    {"HeadBucket", "HEAD", kBucket, "", "", head_bucket, "ListBucket"},
    {"CreateBucket", "PUT", kBucket, "", "", create_bucket},
    {"DeleteObjects", "POST", kBucket, "delete", "", delete_objects, kAnyDeletion},
    {"PostObject", "POST", kBucket, "", "", nullptr},
    {"DeleteBucket", "DELETE", kBucket, "", "", delete_bucket, "DeleteBucket"},
    {"ListBuckets", "GET", Resource::service, "", "prefix max-buckets continuation-token", list_buckets},
};

Resource get_resource(const S3Request& request) {
  if (request.bucket.empty()) return Resource::service;
  if (request.key.empty()) return Resource::bucket;
  return request.http->method == "PUT" && request.find_header("x-amz-copy-source") ? Resource::copy : Resource::object;
}

// GetObject and HeadObject ignore a parameter such as "v=3", which is meant for a cache or for a page's script.
bool is_parameter_ignored(const Route& route, std::string_view name) {
  // Operations that have no route, and the parameters that a policy's conditions read.
  constexpr std::string_view kReservedNames[] = {"annotation", "torrent", "delimiter", "max-keys", "prefix"};
  if (route.handler != get_object || name.starts_with("response-") || std::ranges::count(kReservedNames, name) != 0)
    return false;
  return std::ranges::none_of(kRoutes, [&](const Route& other) {
    return other.resource == kObject && !other.selector.empty() && other.selector == name;
  });
}

// Parameters that start with "x-" are signature fields, headers, or the client's own annotations, such as x-id.
bool is_parameter_supported(const Route& route, std::string_view name) {
  if (name == route.selector || name.starts_with("x-") || name.starts_with("X-")) return true;
  for (std::string_view names = route.parameters; !names.empty();) {
    if (take_token(names, ' ') == name) return true;
  }
  return false;
}

}  // namespace

S3Result<const Route*> find_route(const S3Request& request) {
  const std::string& method = request.http->method;
  const Resource resource = get_resource(request);
  const auto* route = std::ranges::find_if(kRoutes, [&](const Route& candidate) {
    return candidate.resource == resource && candidate.method == method &&
           (candidate.selector.empty() || request.find_parameter(candidate.selector));
  });
  if (route == std::end(kRoutes)) {
    return make_s3_error(method == "POST" ? kNotImplemented : kMethodNotAllowed, "{} {} is not supported.", method,
                         request.http->get_path());
  }
  // An unknown parameter can select another operation: PUT ?tagging must not replace the object with its body.
  for (const auto& [name, value] : request.query) {
    if (!is_parameter_supported(*route, name) && !is_parameter_ignored(*route, name)) {
      return make_s3_error(kNotImplemented, "The query parameter '{}' is not supported with {}.", name, method);
    }
  }
  return route;
}

void count_request(const Route& route) {
  static const auto counters = [] {
    std::vector<Metric*> metrics;
    for (const Route& counted : kRoutes) {
      metrics.push_back(&get_metric(MetricType::counter, "fhv_s3_requests_total",
                                    "S3 requests that are anonymous or authenticated",
                                    format_metric_label("operation", counted.name)));
    }
    return metrics;
  }();
  counters[&route - std::begin(kRoutes)]->fetch_add(1, std::memory_order_relaxed);
}

}  // namespace fhv::s3
