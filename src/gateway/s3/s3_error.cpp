#include "gateway/s3/s3_error.h"

#include "client/client.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {

std::string shorten_message(std::string message) {
  constexpr std::size_t kPartSize = 768;
  if (message.size() <= 2 * kPartSize) return message;
  return remove_invalid_utf8(
      fmt::format("{} ... {}", message.substr(0, kPartSize), message.substr(message.size() - kPartSize)));
}

std::unexpected<S3Error> make_suspension_error() {
  return make_s3_error(kAccountProblem, "The owner of the bucket or of the key is suspended.");
}

std::unexpected<S3Error> translate_error(const Error& error, std::string_view bucket_name, bool is_mutation) {
  if (error.code == ErrorCode::not_found) return translate_outcome(bucket::Outcome::bucket_closed, bucket_name);
  if (is_mutation && is_outcome_unknown(error.code)) {
    return make_s3_error(kInternalError, "The request may or may not have taken effect: {}", error.message);
  }
  if (is_suspension(error)) return make_suspension_error();
  const ErrorKind kind = error.code == ErrorCode::no_space           ? kInsufficientStorage
                         : error.code == ErrorCode::invalid_argument ? kInvalidArgument
                         : is_retryable(error)                       ? kSlowDown
                                                                     : kInternalError;
  return make_s3_error(kind, "{}", error.message);
}

std::unexpected<S3Error> translate_outcome(bucket::Outcome outcome, std::string_view bucket_name) {
  using enum bucket::Outcome;
  switch (outcome) {
    case bucket_closed:
      return make_s3_error(kNoSuchBucket, "The bucket '{}' does not exist.", bucket_name);
    case bucket_not_empty:
      return make_s3_error(kBucketNotEmpty, "The bucket '{}' still holds objects.", bucket_name);
    case has_snapshots:
      return make_s3_error(kBucketNotEmpty, "The bucket '{}' has snapshots, which only an operator can delete.",
                           bucket_name);
    case key_unknown:
      return make_s3_error(kAccessDenied, "The access key does not cover the bucket '{}'.", bucket_name);
    case key_revoked:
      return make_s3_error(kInvalidAccessKeyId, "The access key has been revoked.");
    case no_such_object:
      return make_s3_error(kNoSuchKey, "The key does not exist in the bucket '{}'.", bucket_name);
    case no_such_upload:
      return make_s3_error(kNoSuchUpload, "The upload does not exist, or was completed, aborted or abandoned.");
    case no_such_part:
      return make_s3_error(kInvalidPartNumber, "The object has fewer parts than partNumber.");
    case precondition_failed:
      return make_s3_error(kPreconditionFailed, "The object does not meet a precondition of the request.");
    case quota_exceeded:
      return make_s3_error(kQuotaExceeded, "The request would exceed the quota of the bucket '{}'.", bucket_name);
    case blob_expired:
      return make_s3_error(kSlowDown, "The transfer was interrupted for longer than its lease.");
    case upload_changed:
      return make_s3_error(kSlowDown, "A part was uploaded while the upload was being completed.");
    case allowance_exhausted:
      return make_s3_error(kQuotaExceeded, "The request would exceed the quota of the tenant of the bucket '{}'.",
                           bucket_name);
    case overhead_exceeded:
      return make_s3_error(kSlowDown,
                           "Replaced objects that gets still read, and recently deleted keys, exceed the quota of the "
                           "bucket '{}' or of its tenant. End those gets, or retry later.",
                           bucket_name);
    case shards_full:
      return make_s3_error(kInsufficientStorage, "Every shard of the bucket '{}' is full.", bucket_name);
    case wrong_range:
    case range_full:
      return make_s3_error(kSlowDown, "The bucket '{}' is splitting.", bucket_name);
    case bucket_closing:
      return make_s3_error(kSlowDown, "Another request is deleting the bucket '{}'.", bucket_name);
    case no_such_version:
      return make_s3_error(kNoSuchVersion, "The version does not exist in the bucket '{}'.", bucket_name);
    case object_locked:
      return make_s3_error(kAccessDenied, "Access denied, because the version is protected by object lock.");
    case lock_disabled:
      return make_s3_error(kInvalidRequest, "The bucket '{}' has no object lock configuration.", bucket_name);
    case invalid_versioning:
      return make_s3_error(kInvalidBucketState, "With object lock, the versioning of the bucket '{}' must be enabled.",
                           bucket_name);
    case version_outdated: {
      auto error =
          make_s3_error(kSlowDown, "Another write to the key, or a change of the versioning, has ended first.");
      error.error().is_version_outdated = true;
      return error;
    }
    case settings_changed:
    case settings_differ:
    case restored:
      return make_s3_error(kSlowDown, "The bucket '{}' changed during the request.", bucket_name);
    case ok:
      break;
  }
  return make_s3_error(kInternalError, "Unexpected bucket outcome {}.", std::to_underlying(outcome));
}

}  // namespace fhv::s3
