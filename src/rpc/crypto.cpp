#include "rpc/crypto.h"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <sys/random.h>

#include "base/log.h"
#include "rpc/hmac.h"

namespace fhv {

Block256 draw_secret() {
  Block256 secret{};
  FHV_CHECK(::getrandom(secret.data(), secret.size(), 0) == sizeof secret);
  return secret;
}

Block256 compute_digest(std::string_view message) {
  // EVP_sha256() would be looked up by name at each call.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Block256 digest{};
  FHV_CHECK(EVP_Digest(message.data(), message.size(), digest.data(), nullptr, kAlgorithm, nullptr) == 1);
  return digest;
}

Block256 compute_mac(const Block256& key, std::string_view label, std::string_view message) {
  return compute_hmac(key, {label, std::string_view("\0", 1), message});
}

bool is_same_secret(const Block256& left, const Block256& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string format_secret(const Block256& secret) { return fmt::format("{:02x}", fmt::join(secret, "")); }

std::optional<Block256> parse_secret(const std::string& text) {
  Block256 secret{};
  std::size_t length = 0;
  const bool is_valid = OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &length, text.c_str(), '\0') == 1;
  return is_valid && length == secret.size() ? std::optional(secret) : std::nullopt;
}

}  // namespace fhv
