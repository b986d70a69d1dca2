#include "rpc/hmac.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <memory>

#include "base/log.h"

namespace fhv {
namespace {

EVP_MAC_CTX* create_prototype() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm(EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                                    EVP_MAC_free);
  FHV_CHECK(algorithm != nullptr);
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(algorithm.get());
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  constexpr Block256 kKey{};
  FHV_CHECK(context != nullptr && EVP_MAC_init(context, kKey.data(), kKey.size(), parameters.data()) == 1);
  return context;
}

}  // namespace

// HMAC() looks both algorithms up by name, which takes longer than the computation. Freeing the copy erases the key.
Block256 compute_hmac(const Block256& key, std::initializer_list<std::string_view> parts) {
  static const EVP_MAC_CTX* const kPrototype = create_prototype();
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context(EVP_MAC_CTX_dup(kPrototype),
                                                                          EVP_MAC_CTX_free);
  FHV_CHECK(context && EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1);
  for (const std::string_view part : parts)
    FHV_CHECK(EVP_MAC_update(context.get(), reinterpret_cast<const unsigned char*>(part.begin()), part.size()) == 1);
  Block256 mac{};
  FHV_CHECK(EVP_MAC_final(context.get(), mac.data(), nullptr, mac.size()) == 1);
  return mac;
}

}  // namespace fhv
