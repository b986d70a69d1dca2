#pragma once

// AWS Signature Version 4, in the Authorization header or in a presigned URL.

#include <unordered_map>

#include "gateway/s3/access_key.h"
#include "gateway/s3/digest.h"
#include "gateway/s3/request.h"
#include "rpc/cluster_secret.h"

namespace fhv::s3 {

inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// What a request states about its signature. The views point into the request.
struct SignatureFields {
  std::string_view credential;  // ACCESS_KEY/DATE/REGION/s3/aws4_request
  std::string_view signed_headers;
  std::string_view signature;
  std::string timestamp;
  std::string_view payload_hash;
  std::optional<std::uint64_t> expiry_seconds;  // Present in a presigned URL.

  std::string_view get_access_key() const { return credential.substr(0, credential.find('/')); }
  std::string_view get_scope() const { return credential.substr(credential.find('/') + 1); }
};

// Checks the syntax, and that Host and every x-amz-* header are among the signed headers.
S3Result<SignatureFields> parse_signature_fields(const S3Request& request);

// Signs a request, and then each chunk of its body, which depends on the previous signature.
struct Signer {
  Hmac key;
  std::string timestamp;
  std::string scope;
  std::string previous_signature;

  std::string_view get_region() const { return std::string_view(scope).substr(9, scope.find('/', 9) - 9); }

  // Each returns the signature in hexadecimal.
  std::string sign_request(const S3Request& request, const SignatureFields& fields, std::string_view encoded_path);
  std::string sign_chunk(std::string_view chunk_sha256);
  std::string sign_trailer(std::string_view canonical_trailers);
};

Hmac derive_signing_key(std::string_view secret_key, std::string_view scope);

struct Authentication {
  AccessKey key;
  std::string_view payload_hash;  // Signed, but not yet compared with the body.
  Signer signer;
};

Authentication make_anonymous_authentication(std::string_view payload_hash = kUnsignedPayload);

// Verifies signatures. It says who signed, not whether the key is still valid. Not thread-safe.
class Authenticator {
 public:
  explicit Authenticator(ClusterSecretFile cluster_secret) : cluster_secret_(std::move(cluster_secret)) {}
  // The key of a request without a signature is anonymous.
  S3Result<Authentication> authenticate_request(const S3Request& request, std::int64_t unix_seconds);
  // Verifies the `signature` of a POST form's `policy`. `credential` is as in SignatureFields, or an access key alone
  // for Signature Version 2, in which most libraries still sign forms by default.
  S3Result<AccessKey> authenticate_form(std::string_view credential, std::string_view policy,
                                        std::string_view signature);

 private:
  struct Credential {
    AccessKey key;
    Hmac signing_key;
  };

  ClusterSecretFile cluster_secret_;
  std::unordered_map<std::string, Credential> verified_credentials_;  // By SignatureFields::credential.
};

}  // namespace fhv::s3
