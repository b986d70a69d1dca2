// OpenSSL 3.0's EVP interface allocates, and updates reference counts shared by all threads, for every digest. A
// request computes at least three, so this file calls the digest functions directly.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "gateway/s3/digest.h"

#include <openssl/crypto.h>

#include "gateway/s3/crc.h"
#include "gateway/s3/text.h"
#include "volume/bucket/records.h"

namespace fhv::s3 {
namespace {

// Precondition: is_crc(algorithm).
const Crc& get_crc(ChecksumAlgorithm algorithm) {
  static const Crc kCrcs[] = {{0xedb88320, 32}, {0x82f63b78, 32}, {0x9a6c9329ac4bc9b5, 64}};
  return kCrcs[std::to_underlying(algorithm) - std::to_underlying(ChecksumAlgorithm::crc32)];
}

std::string format_crc(const Crc& crc, std::uint64_t value) {
  return bucket::format_number(value).substr(sizeof value - crc.get_byte_count());
}

template <typename Context>
std::string finish_digest(int (*finish)(unsigned char*, Context*), Context& context, std::size_t size) {
  std::string digest(size, '\0');
  finish(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

}  // namespace

bool is_crc(ChecksumAlgorithm algorithm) {
  return algorithm >= ChecksumAlgorithm::crc32 && algorithm <= ChecksumAlgorithm::crc64nvme;
}

Hasher::Hasher(ChecksumAlgorithm algorithm) {
  if (is_crc(algorithm)) state_ = CrcState{&get_crc(algorithm)};
  if (algorithm == ChecksumAlgorithm::sha1) SHA1_Init(&state_.emplace<SHA_CTX>());
  if (algorithm == ChecksumAlgorithm::sha256) SHA256_Init(&state_.emplace<SHA256_CTX>());
}

Hasher Hasher::create_md5() {
  Hasher hasher(ChecksumAlgorithm::none);
  MD5_Init(&hasher.state_.emplace<MD5_CTX>());
  return hasher;
}

Hasher& Hasher::update(std::string_view data) {
  if (auto* state = std::get_if<CrcState>(&state_)) state->value = state->crc->extend(state->value, data);
  if (auto* context = std::get_if<MD5_CTX>(&state_)) MD5_Update(context, data.data(), data.size());
  if (auto* context = std::get_if<SHA_CTX>(&state_)) SHA1_Update(context, data.data(), data.size());
  if (auto* context = std::get_if<SHA256_CTX>(&state_)) SHA256_Update(context, data.data(), data.size());
  return *this;
}

std::string Hasher::finish() {
  if (auto* state = std::get_if<CrcState>(&state_)) return format_crc(*state->crc, state->value);
  if (auto* context = std::get_if<MD5_CTX>(&state_)) return finish_digest(MD5_Final, *context, MD5_DIGEST_LENGTH);
  if (auto* context = std::get_if<SHA_CTX>(&state_)) return finish_digest(SHA1_Final, *context, SHA_DIGEST_LENGTH);
  if (auto* context = std::get_if<SHA256_CTX>(&state_))
    return finish_digest(SHA256_Final, *context, SHA256_DIGEST_LENGTH);
  return {};
}

std::string compute_sha256(std::string_view data) { return Hasher(ChecksumAlgorithm::sha256).update(data).finish(); }

// RFC 2104.
Hmac::Hmac(std::string_view key, ChecksumAlgorithm algorithm) : inner_(algorithm), outer_(algorithm) {
  std::string block = key.size() > SHA256_CBLOCK ? Hasher(algorithm).update(key).finish() : std::string(key);
  block.resize(SHA256_CBLOCK);
  for (char& byte : block) byte ^= 0x36;
  inner_.update(block);
  for (char& byte : block) byte ^= 0x36 ^ 0x5c;
  outer_.update(block);
}

std::string Hmac::sign(std::string_view message) const {
  return Hasher(outer_).update(Hasher(inner_).update(message).finish()).finish();
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Checksum combine_checksums(ChecksumAlgorithm algorithm, bool is_composite, std::span<const bucket::Part> parts) {
  if (is_composite) {
    Hasher hasher(algorithm);
    for (const bucket::Part& part : parts) hasher.update(part.checksum.digest);
    return {algorithm, hasher.finish(), true};
  }
  const Crc& crc = get_crc(algorithm);
  std::uint64_t value = 0;
  for (const bucket::Part& part : parts) {
    value = crc.combine(value, bucket::parse_number(part.checksum.digest), part.segment.length);
  }
  return {algorithm, format_crc(crc, value), false};
}

std::string format_checksum(const Checksum& checksum, std::uint32_t part_count) {
  return encode_base64(checksum.digest) + (checksum.is_composite ? "-" + std::to_string(part_count) : "");
}

}  // namespace fhv::s3
