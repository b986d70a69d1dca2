#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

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

// Every implementation that this CPU can run, starting with OpenSSL's.
std::vector<std::unique_ptr<AesGcm>> create_all_aes_gcms(const AesGcm::Key& key);
// The fastest one. With VAES it takes two thirds of the time of OpenSSL 3.0, and with AVX-512 too, a quarter.
std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key);

}  // namespace fhv
