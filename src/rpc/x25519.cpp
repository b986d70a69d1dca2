// OpenSSL searches its table of algorithm names for each new context or key, so a thread reuses those that hold no
// secret.

#include "rpc/x25519.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include "base/log.h"

namespace fhv {
namespace {

using KeyContext = std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)>;

KeyContext create_generator() {
  KeyContext context(EVP_PKEY_CTX_new_from_name(nullptr, "X25519", nullptr), EVP_PKEY_CTX_free);
  FHV_CHECK(context && EVP_PKEY_keygen_init(context.get()) == 1);
  return context;
}

}  // namespace

X25519Key::X25519Key() {
  thread_local const KeyContext generator = create_generator();
  EVP_PKEY* key = nullptr;
  FHV_CHECK(EVP_PKEY_keygen(generator.get(), &key) == 1);
  key_.reset(key, EVP_PKEY_free);
  std::size_t size = public_key_.size();
  FHV_CHECK(EVP_PKEY_get_raw_public_key(key, public_key_.data(), &size) == 1);
}

std::optional<Block256> X25519Key::derive_secret(std::string_view peer_public_key) const {
  Block256 secret{};
  std::size_t size = secret.size();
  if (peer_public_key.size() != size) return std::nullopt;
  thread_local const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> peer(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, public_key_.data(), size), EVP_PKEY_free);
  const auto* const peer_bytes = reinterpret_cast<const unsigned char*>(peer_public_key.begin());
  FHV_CHECK(peer && EVP_PKEY_set1_encoded_public_key(peer.get(), peer_bytes, size) == 1);
  const KeyContext context(EVP_PKEY_CTX_new_from_pkey(nullptr, key_.get(), nullptr), EVP_PKEY_CTX_free);
  // Any 32 bytes are a public key. The derivation itself refuses a secret of zeros.
  FHV_CHECK(context && EVP_PKEY_derive_init(context.get()) == 1 &&
            EVP_PKEY_derive_set_peer_ex(context.get(), peer.get(), /*validate_peer=*/0) == 1);
  if (EVP_PKEY_derive(context.get(), secret.data(), &size) == 1) return secret;
  ERR_clear_error();
  return std::nullopt;
}

}  // namespace fhv
