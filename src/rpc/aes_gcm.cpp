#include "rpc/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/log.h"

#ifdef __x86_64__
#include <gcrypt.h>
#include <intel-ipsec-mb.h>

// The library's header declares these functions only for older CPUs. Its dispatcher would link every algorithm for
// every CPU, 12 MB in all.
extern "C" {
decltype(aes_gcm_precomp_128_avx_gen4) aes_gcm_precomp_128_vaes_avx512;
decltype(aes_gcm_enc_128_avx_gen4) aes_gcm_enc_128_vaes_avx512;
decltype(aes_gcm_dec_128_avx_gen4) aes_gcm_dec_128_vaes_avx512;
void aes_keyexp_128_enc_avx512(const void* key, void* expanded_keys);
}
#endif

namespace fhv {
namespace {

const std::uint8_t* as_octets(std::string_view bytes) { return reinterpret_cast<const std::uint8_t*>(bytes.begin()); }
std::uint8_t* as_octets(char* data) { return reinterpret_cast<std::uint8_t*>(data); }

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    FHV_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1);
  }

  void encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input, char* output,
               char* tag) override {
    transform_input(true, nonce, associated_data, input, output);
    FHV_CHECK(finish_message() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
  }

  bool decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input, char* output,
               const char* tag) override {
    transform_input(false, nonce, associated_data, input, output);
    FHV_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, const_cast<char*>(tag)) == 1);
    return finish_message();
  }

 private:
  void transform_input(bool is_encryption, const Nonce& nonce, std::string_view associated_data, std::string_view input,
                       char* output) {
    const auto add_input = [this](std::string_view bytes, char* destination) {
      int count = 0;
      return EVP_CipherUpdate(context_.get(), as_octets(destination), &count, as_octets(bytes),
                              static_cast<int>(bytes.size())) == 1;
    };
    FHV_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), is_encryption) == 1);
    FHV_CHECK(add_input(associated_data, nullptr) && add_input(input, output));
  }

  bool finish_message() {
    std::array<std::uint8_t, EVP_MAX_BLOCK_LENGTH> unused{};
    int count = 0;
    return EVP_CipherFinal_ex(context_.get(), unused.data(), &count) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__
// From Intel's Multi-Buffer Crypto library.
class VectorAesGcm final : public AesGcm {
 public:
  static bool is_supported() {
    return __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq") && __builtin_cpu_supports("aes") &&
           __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("avx512f") &&
           __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
           __builtin_cpu_supports("avx512dq");
  }

  explicit VectorAesGcm(const Key& key) {
    aes_keyexp_128_enc_avx512(key.data(), keys_.expanded_keys);
    aes_gcm_precomp_128_vaes_avx512(&keys_);
  }
  ~VectorAesGcm() override { OPENSSL_cleanse(&keys_, sizeof keys_); }

  void encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input, char* output,
               char* tag) override {
    gcm_context_data context;
    aes_gcm_enc_128_vaes_avx512(&keys_, &context, as_octets(output), as_octets(input), input.size(), nonce.data(),
                                as_octets(associated_data), associated_data.size(), as_octets(tag), kTagSize);
  }

  bool decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input, char* output,
               const char* tag) override {
    gcm_context_data context;
    std::array<std::uint8_t, kTagSize> computed_tag{};
    aes_gcm_dec_128_vaes_avx512(&keys_, &context, as_octets(output), as_octets(input), input.size(), nonce.data(),
                                as_octets(associated_data), associated_data.size(), computed_tag.data(), kTagSize);
    return CRYPTO_memcmp(computed_tag.data(), tag, kTagSize) == 0;
  }

 private:
  alignas(64) gcm_key_data keys_{};
};

// Libgcrypt uses VAES without AVX-512 too, unlike the other two libraries.
class GcryptAesGcm final : public AesGcm {
 public:
  static bool is_fastest() { return __builtin_cpu_supports("vaes") && __builtin_cpu_supports("avx2"); }
  // Under a kernel in FIPS mode, the library refuses to encrypt with the caller's nonce.
  static bool is_supported() {
    static const bool kIsSupported = gcry_check_version(GCRYPT_VERSION) != nullptr && !gcry_fips_mode_active() &&
                                     gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
    return kIsSupported;
  }

  explicit GcryptAesGcm(const Key& key) {
    FHV_CHECK(gcry_cipher_open(&handle_, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0) == 0);
    FHV_CHECK(gcry_cipher_setkey(handle_, key.data(), key.size()) == 0);
  }
  ~GcryptAesGcm() override { gcry_cipher_close(handle_); }

  void encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input, char* output,
               char* tag) override {
    start_message(nonce, associated_data);
    FHV_CHECK(gcry_cipher_encrypt(handle_, output, input.size(), input.data(), input.size()) == 0);
    FHV_CHECK(gcry_cipher_gettag(handle_, tag, kTagSize) == 0);
  }

  bool decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input, char* output,
               const char* tag) override {
    start_message(nonce, associated_data);
    FHV_CHECK(gcry_cipher_decrypt(handle_, output, input.size(), input.data(), input.size()) == 0);
    return gcry_cipher_checktag(handle_, tag, kTagSize) == 0;
  }

 private:
  void start_message(const Nonce& nonce, std::string_view associated_data) {
    FHV_CHECK(gcry_cipher_setiv(handle_, nonce.data(), nonce.size()) == 0);
    FHV_CHECK(gcry_cipher_authenticate(handle_, associated_data.data(), associated_data.size()) == 0);
  }

  gcry_cipher_hd_t handle_ = nullptr;
};
#endif

}  // namespace

std::vector<std::unique_ptr<AesGcm>> create_all_aes_gcms(const AesGcm::Key& key) {
  std::vector<std::unique_ptr<AesGcm>> ciphers;
  ciphers.push_back(std::make_unique<OpenSslAesGcm>(key));
#ifdef __x86_64__
  if (GcryptAesGcm::is_supported()) ciphers.push_back(std::make_unique<GcryptAesGcm>(key));
  if (VectorAesGcm::is_supported()) ciphers.push_back(std::make_unique<VectorAesGcm>(key));
#endif
  return ciphers;
}

std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key) {
#ifdef __x86_64__
  if (VectorAesGcm::is_supported()) return std::make_unique<VectorAesGcm>(key);
  if (GcryptAesGcm::is_fastest() && GcryptAesGcm::is_supported()) return std::make_unique<GcryptAesGcm>(key);
#endif
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace fhv
