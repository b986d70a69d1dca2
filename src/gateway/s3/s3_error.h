#pragma once

#include <vector>

#include "base/error.h"
#include "base/try.h"
#include "http/server.h"
#include "volume/bucket/commands.h"

namespace fhv::s3 {

struct ErrorKind {
  std::string_view code;
  int status = 0;
};

inline constexpr ErrorKind kAccessDenied{"AccessDenied", 403};
inline constexpr ErrorKind kAccountProblem{"AccountProblem", 403};
inline constexpr ErrorKind kAccessForbidden{"AccessForbidden", 403};
inline constexpr ErrorKind kAclNotSupported{"AccessControlListNotSupported", 400};
inline constexpr ErrorKind kAuthorizationHeaderMalformed{"AuthorizationHeaderMalformed", 400};
inline constexpr ErrorKind kAuthorizationQueryParametersError{"AuthorizationQueryParametersError", 400};
inline constexpr ErrorKind kBadDigest{"BadDigest", 400};
inline constexpr ErrorKind kBadRequest{"BadRequest", 400};
inline constexpr ErrorKind kBucketAlreadyExists{"BucketAlreadyExists", 409};
inline constexpr ErrorKind kBucketAlreadyOwnedByYou{"BucketAlreadyOwnedByYou", 409};
inline constexpr ErrorKind kBucketNotEmpty{"BucketNotEmpty", 409};
inline constexpr ErrorKind kConditionalRequestConflict{"ConditionalRequestConflict", 409};
inline constexpr ErrorKind kContentSha256Mismatch{"XAmzContentSHA256Mismatch", 400};
inline constexpr ErrorKind kEntityTooLarge{"EntityTooLarge", 400};
inline constexpr ErrorKind kEntityTooSmall{"EntityTooSmall", 400};
inline constexpr ErrorKind kIncompleteBody{"IncompleteBody", 400};
inline constexpr ErrorKind kInsufficientStorage{"InsufficientStorage", 507};
inline constexpr ErrorKind kInternalError{"InternalError", 500};
inline constexpr ErrorKind kInvalidAccessKeyId{"InvalidAccessKeyId", 403};
inline constexpr ErrorKind kInvalidArgument{"InvalidArgument", 400};
inline constexpr ErrorKind kInvalidBucketAcl{"InvalidBucketAclWithObjectOwnership", 400};
inline constexpr ErrorKind kInvalidBucketName{"InvalidBucketName", 400};
inline constexpr ErrorKind kInvalidBucketState{"InvalidBucketState", 409};
inline constexpr ErrorKind kInvalidDigest{"InvalidDigest", 400};
inline constexpr ErrorKind kInvalidPartNumber{"InvalidPartNumber", 416};
inline constexpr ErrorKind kInvalidPartOrder{"InvalidPartOrder", 400};
inline constexpr ErrorKind kInvalidPart{"InvalidPart", 400};
inline constexpr ErrorKind kInvalidPolicyDocument{"InvalidPolicyDocument", 400};
inline constexpr ErrorKind kInvalidRange{"InvalidRange", 416};
inline constexpr ErrorKind kInvalidRequest{"InvalidRequest", 400};
inline constexpr ErrorKind kInvalidRetentionPeriod{"InvalidRetentionPeriod", 400};
inline constexpr ErrorKind kInvalidTag{"InvalidTag", 400};
inline constexpr ErrorKind kInvalidUri{"InvalidURI", 400};
inline constexpr ErrorKind kKeyTooLong{"KeyTooLongError", 400};
inline constexpr ErrorKind kMalformedPolicy{"MalformedPolicy", 400};
inline constexpr ErrorKind kMalformedPostRequest{"MalformedPOSTRequest", 400};
inline constexpr ErrorKind kMalformedTrailer{"MalformedTrailerError", 400};
inline constexpr ErrorKind kMalformedXml{"MalformedXML", 400};
inline constexpr ErrorKind kMaxMessageLengthExceeded{"MaxMessageLengthExceeded", 400};
inline constexpr ErrorKind kMetadataTooLarge{"MetadataTooLarge", 400};
inline constexpr ErrorKind kMethodNotAllowed{"MethodNotAllowed", 405};
inline constexpr ErrorKind kMissingContentLength{"MissingContentLength", 411};
inline constexpr ErrorKind kNoLockConfiguration{"ObjectLockConfigurationNotFoundError", 404};
inline constexpr ErrorKind kNoSuchBucket{"NoSuchBucket", 404};
inline constexpr ErrorKind kNoSuchConfiguration{"NoSuchConfiguration", 404};
inline constexpr ErrorKind kNoSuchKey{"NoSuchKey", 404};
inline constexpr ErrorKind kNoSuchLock{"NoSuchObjectLockConfiguration", 404};
inline constexpr ErrorKind kNoSuchUpload{"NoSuchUpload", 404};
inline constexpr ErrorKind kNoSuchVersion{"NoSuchVersion", 404};
inline constexpr ErrorKind kNoSuchWebsite{"NoSuchWebsiteConfiguration", 404};
inline constexpr ErrorKind kNotImplemented{"NotImplemented", 501};
inline constexpr ErrorKind kPreconditionFailed{"PreconditionFailed", 412};
inline constexpr ErrorKind kQuotaExceeded{"QuotaExceeded", 403};
inline constexpr ErrorKind kRequestHeaderSectionTooLarge{"RequestHeaderSectionTooLarge", 400};
inline constexpr ErrorKind kRequestTimeout{"RequestTimeout", 400};
inline constexpr ErrorKind kRequestTimeTooSkewed{"RequestTimeTooSkewed", 403};
inline constexpr ErrorKind kSignatureDoesNotMatch{"SignatureDoesNotMatch", 403};
inline constexpr ErrorKind kSlowDown{"SlowDown", 503};
inline constexpr ErrorKind kTooManyBuckets{"TooManyBuckets", 400};

struct S3Error {
  ErrorKind kind;
  std::string message;
  std::vector<HttpHeader> headers;
  bool is_version_outdated = false;  // The cause is that outcome of a PutObject.

  bool has_kind(const ErrorKind& other) const { return kind.code == other.code; }
};

template <typename T>
using S3Result = std::expected<T, S3Error>;
using S3Status = S3Result<void>;

// Returns the start and the end of a long `message`, which may quote megabytes of a request.
std::string shorten_message(std::string message);

template <typename... Arguments>
std::unexpected<S3Error> make_s3_error(ErrorKind kind, fmt::format_string<Arguments...> format,
                                       Arguments&&... arguments) {
  return std::unexpected(
      S3Error{kind, shorten_message(fmt::format(format, std::forward<Arguments>(arguments)...)), {}});
}

std::unexpected<S3Error> make_suspension_error();
// SlowDown is only for a request that never takes effect; a mutation with an unknown outcome is InternalError (R10).
std::unexpected<S3Error> translate_error(const Error& error, std::string_view bucket_name, bool is_mutation);
// Precondition: outcome != Outcome::ok.
std::unexpected<S3Error> translate_outcome(bucket::Outcome outcome, std::string_view bucket_name);

}  // namespace fhv::s3
