#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace fhv {

// AES-128-GCM under one key, in one direction. Not thread-safe.
class AesGcm {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;
  static constexpr std::size_t kTagSize = 16;

  virtual ~AesGcm() = default;

  // Each stores input.size() bytes at `output`, which is input.data() or does not overlap it. `tag` has kTagSize bytes.
  virtual void encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input, char* output,
                       char* tag) = 0;
  // Returns false if `tag` does not match. The bytes at `output` must then not be used.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
                                     char* output, const char* tag) = 0;
};

// OpenSSL's implementation, for any CPU.
std::unique_ptr<AesGcm> create_portable_aes_gcm(const AesGcm::Key& key);
// The fastest implementation for this CPU. With AVX-512 and VAES it takes a quarter of the time of OpenSSL 3.0.
std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key);

}  // namespace fhv
