#include "gateway/s3/signature.h"

#include <algorithm>

#include "gateway/s3/key_secrets.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::string_view kEmptySha256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
constexpr std::int64_t kMaxClockSkewSeconds = 15 * 60;
constexpr std::uint64_t kMaxExpirySeconds = 7 * 86'400;
constexpr std::size_t kMaxCachedCredentialCount = 4096;
constexpr std::size_t kMaxCredentialSize = 256;
constexpr std::size_t kMaxHeaderCount = 512;  // Matching headers against SignedHeaders is quadratic.

std::unexpected<S3Error> reject_mechanism() {
  return make_s3_error(kInvalidRequest,
                       "The authorization mechanism you have provided is not supported. Please use {}.", kAlgorithm);
}

std::string find_header_timestamp(const HttpRequest& http) {
  if (const auto timestamp = http.find_header("x-amz-date")) return std::string(*timestamp);
  const auto seconds = parse_http_date(http.find_header("date").value_or(""));
  if (!seconds || *seconds < 0) return {};
  std::string timestamp = format_iso_date(*seconds * 1000).substr(0, 19) + 'Z';
  std::erase_if(timestamp, [](char character) { return character == '-' || character == ':'; });
  return timestamp;
}

S3Result<SignatureFields> parse_header_fields(const HttpRequest& http, std::string_view authorization) {
  if (take_token(authorization, ' ') != kAlgorithm) return reject_mechanism();
  SignatureFields fields{.timestamp = find_header_timestamp(http)};
  while (!authorization.empty()) {
    std::string_view value = trim_spaces(take_token(authorization, ','));
    const std::string_view name = take_token(value, '=');
    if (name == "Credential") fields.credential = value;
    if (name == "SignedHeaders") fields.signed_headers = value;
    if (name == "Signature") fields.signature = value;
  }
  fields.payload_hash = http.find_header("x-amz-content-sha256").value_or("");
  if (fields.payload_hash.empty())
    return make_s3_error(kInvalidRequest, "The header x-amz-content-sha256 is required.");
  return fields;
}

S3Result<SignatureFields> parse_query_fields(const S3Request& request) {
  const auto get_parameter = [&](std::string_view name) { return request.find_parameter(name).value_or(""); };
  if (get_parameter("X-Amz-Algorithm") != kAlgorithm) return reject_mechanism();
  const auto expiry_seconds = parse_unsigned(get_parameter("X-Amz-Expires"));
  if (!expiry_seconds || *expiry_seconds > kMaxExpirySeconds) {
    return make_s3_error(kAuthorizationQueryParametersError, "X-Amz-Expires must be at most {} seconds, but is '{}'.",
                         kMaxExpirySeconds, get_parameter("X-Amz-Expires"));
  }
  return SignatureFields{get_parameter("X-Amz-Credential"),
                         get_parameter("X-Amz-SignedHeaders"),
                         get_parameter("X-Amz-Signature"),
                         std::string(get_parameter("X-Amz-Date")),
                         request.find_header("x-amz-content-sha256").value_or(kUnsignedPayload),
                         expiry_seconds};
}

bool is_header_signed(std::string_view signed_headers, std::string_view name) {
  while (!signed_headers.empty()) {
    if (take_token(signed_headers, ';') == name) return true;
  }
  return false;
}

S3Status check_signed_headers(const HttpRequest& http, std::string_view signed_headers) {
  if (std::max<std::size_t>(http.headers.size(), std::ranges::count(signed_headers, ';')) > kMaxHeaderCount) {
    return make_s3_error(kRequestHeaderSectionTooLarge, "The request has more than {} headers.", kMaxHeaderCount);
  }
  // A repeated name would multiply the size of the canonical request.
  std::string_view previous_name;
  for (std::string_view names = signed_headers; !names.empty();) {
    const std::string_view name = take_token(names, ';');
    if (std::exchange(previous_name, name) >= name) {
      return make_s3_error(kAuthorizationHeaderMalformed, "SignedHeaders '{}' is not sorted.", signed_headers);
    }
  }
  for (const HttpHeader& header : http.headers) {
    const bool must_be_signed =
        header.name == "host" || (header.name.starts_with("x-amz-") && header.name != "x-amz-content-sha256");
    if (must_be_signed && !is_header_signed(signed_headers, header.name)) {
      return make_s3_error(kAccessDenied, "The header {} is present but not signed.", header.name);
    }
  }
  return {};
}

S3Status check_time(const SignatureFields& fields, std::int64_t unix_seconds) {
  const std::int64_t age_seconds = unix_seconds - *parse_signature_date(fields.timestamp);
  if (fields.expiry_seconds && age_seconds > static_cast<std::int64_t>(*fields.expiry_seconds)) {
    return make_s3_error(kAccessDenied, "Request has expired: it was signed at {} for {} seconds.", fields.timestamp,
                         *fields.expiry_seconds);
  }
  if (age_seconds < -kMaxClockSkewSeconds || (!fields.expiry_seconds && age_seconds > kMaxClockSkewSeconds)) {
    return make_s3_error(kRequestTimeTooSkewed,
                         "The request time {} differs from the server time {} by over {} seconds.", fields.timestamp,
                         format_iso_date(unix_seconds * 1000), kMaxClockSkewSeconds);
  }
  return {};
}

void append_canonical_query(std::string& output, const S3Request& request) {
  std::vector<std::pair<std::string, std::string>> parameters;
  for (const auto& [name, value] : request.query) {
    if (name != "X-Amz-Signature") parameters.emplace_back(encode_percent(name, false), encode_percent(value, false));
  }
  std::ranges::sort(parameters);
  for (const auto& [name, value] : parameters) ((output.append(name) += '=').append(value)) += '&';
  if (!parameters.empty()) output.pop_back();
}

// Joins repeated headers with commas, and reduces each run of white space to one space.
void append_canonical_header(std::string& output, const HttpRequest& http, std::string_view name) {
  output.append(name) += ':';
  bool is_first = true;
  for (const HttpHeader& header : http.headers) {
    if (header.name != name) continue;
    if (!std::exchange(is_first, false)) output += ',';
    for (const char character : header.value) {
      const bool is_space = character == ' ' || character == '\t';
      if (!is_space || output.back() != ' ') output += is_space ? ' ' : character;
    }
  }
  output += '\n';
}

std::string sign_text(Signer& signer, std::string_view algorithm_suffix, std::string_view text) {
  std::string message;
  message.reserve(384);
  (message.append(kAlgorithm).append(algorithm_suffix) += '\n').append(signer.timestamp) += '\n';
  (message.append(signer.scope) += '\n').append(text);
  return signer.previous_signature = encode_hex(signer.key.sign(message));
}

// Returns the signer of the request's chunks, or nullopt if `signing_key` did not sign the request.
std::optional<Signer> verify_signature(const S3Request& request, const SignatureFields& fields,
                                       const Hmac& signing_key) {
  Signer signer{signing_key, fields.timestamp, std::string(fields.get_scope())};
  const auto matches_path = [&](std::string_view encoded_path) {
    return are_secrets_equal(signer.sign_request(request, fields, encoded_path), fields.signature);
  };
  // Clients sign either the path as they send it or its canonical encoding. Both name the same key.
  if (!matches_path(request.http->get_path()) && !matches_path(encode_percent(request.path, true))) return std::nullopt;
  return signer;
}

bool is_presigned_request(const S3Request& request) {
  return request.find_parameter("X-Amz-Algorithm") || request.find_parameter("AWSAccessKeyId");
}

}  // namespace

S3Result<SignatureFields> parse_signature_fields(const S3Request& request) {
  const auto authorization = request.http->find_header("authorization");
  const bool is_presigned = is_presigned_request(request);
  if (!authorization && !is_presigned) return make_s3_error(kAccessDenied, "The request has no signature.");
  if (authorization && is_presigned) {
    return make_s3_error(kInvalidArgument, "The request is signed both in its Authorization header and in its query.");
  }
  FHV_TRY_VALUE(return, fields,
                      authorization ? parse_header_fields(*request.http, *authorization) : parse_query_fields(request));
  const ErrorKind kind = authorization ? kAuthorizationHeaderMalformed : kAuthorizationQueryParametersError;
  if (fields.signed_headers.empty() || fields.signature.empty()) {
    return make_s3_error(kind, "SignedHeaders and Signature are required.");
  }
  if (!parse_signature_date(fields.timestamp)) {
    return make_s3_error(kAccessDenied, "The request time must be YYYYMMDDTHHMMSSZ, but is '{}'.", fields.timestamp);
  }
  const std::string_view date = std::string_view(fields.timestamp).substr(0, 8);
  std::string_view scope = fields.get_scope();
  if (fields.credential.size() > kMaxCredentialSize || take_token(scope, '/') != date ||
      scope.substr(scope.find('/') + 1) != "s3/aws4_request") {
    return make_s3_error(kind, "The credential must be ACCESS_KEY/{}/REGION/s3/aws4_request, but is '{}'.", date,
                         fields.credential);
  }
  FHV_TRY(return, check_signed_headers(*request.http, fields.signed_headers));
  return std::move(fields);
}

std::string Signer::sign_request(const S3Request& request, const SignatureFields& fields,
                                 std::string_view encoded_path) {
  std::string canonical;
  canonical.reserve(512);
  (canonical.append(request.http->method) += '\n').append(encoded_path) += '\n';
  append_canonical_query(canonical, request);
  canonical += '\n';
  for (std::string_view names = fields.signed_headers; !names.empty();) {
    append_canonical_header(canonical, *request.http, take_token(names, ';'));
  }
  ((canonical += '\n').append(fields.signed_headers) += '\n').append(fields.payload_hash);
  return sign_text(*this, "", encode_hex(compute_sha256(canonical)));
}

std::string Signer::sign_chunk(std::string_view chunk_sha256) {
  return sign_text(*this, "-PAYLOAD",
                   fmt::format("{}\n{}\n{}", previous_signature, kEmptySha256, encode_hex(chunk_sha256)));
}

std::string Signer::sign_trailer(std::string_view canonical_trailers) {
  return sign_text(*this, "-TRAILER", previous_signature + '\n' + encode_hex(compute_sha256(canonical_trailers)));
}

Hmac derive_signing_key(std::string_view secret_key, std::string_view scope) {
  Hmac key(fmt::format("AWS4{}", secret_key));
  while (!scope.empty()) key = Hmac(key.sign(take_token(scope, '/')));
  return key;
}

Authentication make_anonymous_authentication(std::string_view payload_hash) {
  static const Signer kSigner{Hmac(""), "", "19700101/us-east-1/s3/aws4_request"};
  return {{}, payload_hash, kSigner};
}

S3Result<Authentication> Authenticator::authenticate_request(const S3Request& request, std::int64_t unix_seconds) {
  if (!request.http->find_header("authorization") && !is_presigned_request(request))
    return make_anonymous_authentication(request.find_header("x-amz-content-sha256").value_or(kUnsignedPayload));
  FHV_TRY_VALUE(return, fields, parse_signature_fields(request));
  FHV_TRY(return, check_time(fields, unix_seconds));
  if (cluster_secret_.refresh_if_due()) verified_credentials_.clear();
  std::string cache_key(fields.credential);
  if (const auto cached = verified_credentials_.find(cache_key); cached != verified_credentials_.end()) {
    if (auto signer = verify_signature(request, fields, cached->second.signing_key)) {
      return Authentication{cached->second.key, fields.payload_hash, std::move(*signer)};
    }
  }
  const std::string_view access_key = fields.get_access_key();
  auto found = find_key_secrets(cluster_secret_.get_secret(), access_key);
  if (!found) return make_s3_error(kInvalidAccessKeyId, "The access key '{}' does not exist.", access_key);
  for (const std::string& secret_key : found->secret_keys) {
    auto signer = verify_signature(request, fields, derive_signing_key(secret_key, fields.get_scope()));
    if (!signer) continue;
    if (verified_credentials_.size() == kMaxCachedCredentialCount) verified_credentials_.clear();
    verified_credentials_.insert_or_assign(std::move(cache_key), Credential{found->key, signer->key});
    return Authentication{std::move(found->key), fields.payload_hash, std::move(*signer)};
  }
  return make_s3_error(kSignatureDoesNotMatch, "The signature does not match the request and the secret key of '{}'.",
                       access_key);
}

S3Result<AccessKey> Authenticator::authenticate_form(std::string_view credential, std::string_view policy,
                                                     std::string_view signature) {
  const bool is_version_4 = credential.contains('/');
  std::string_view scope = credential;
  const std::string_view access_key = take_token(scope, '/');
  if (is_version_4 && (credential.size() > kMaxCredentialSize || !scope.ends_with("/s3/aws4_request")))
    return make_s3_error(kInvalidArgument,
                         "The credential must be ACCESS_KEY/DATE/REGION/s3/aws4_request, but is '{}'.", credential);
  if (cluster_secret_.refresh_if_due()) verified_credentials_.clear();
  auto found = find_key_secrets(cluster_secret_.get_secret(), access_key);
  if (!found) return make_s3_error(kInvalidAccessKeyId, "The access key '{}' does not exist.", access_key);
  for (const std::string& secret_key : found->secret_keys) {
    const std::string expected = is_version_4 ? encode_hex(derive_signing_key(secret_key, scope).sign(policy))
                                              : encode_base64(Hmac(secret_key, ChecksumAlgorithm::sha1).sign(policy));
    if (are_secrets_equal(expected, signature)) return std::move(found->key);
  }
  return make_s3_error(kSignatureDoesNotMatch, "The signature does not match the policy and the secret key of '{}'.",
                       access_key);
}

}  // namespace fhv::s3
