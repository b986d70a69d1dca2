#include "gateway/s3/access_key.h"

#include <fmt/format.h>

#include "gateway/s3/digest.h"
#include "gateway/s3/text.h"
#include "ownership/configuration.h"

namespace fhv::s3 {

std::string format_access_key(const AccessKey& key) {
  const std::string letter(1, std::to_underlying(key.scope));
  return fmt::format("FHV{}{:016X}-{}", key.is_read_only ? convert_to_lower_case(letter) : letter, key.id.value,
                     key.name);
}

std::optional<AccessKey> parse_access_key(std::string_view text) {
  constexpr std::size_t kNameOffset = 21;
  if (text.size() <= kNameOffset || !std::string_view("BTbt").contains(text[3])) return std::nullopt;
  AccessKey key{text[3] == 'B' || text[3] == 'b' ? AccessKey::Scope::bucket : AccessKey::Scope::tenant,
                {parse_unsigned(text.substr(4, 16), 16).value_or(0)},
                std::string(text.substr(kNameOffset)),
                text[3] == 'b' || text[3] == 't'};
  const bool is_valid = key.id && format_access_key(key) == text &&
                        validate_properties({.name = get_home_volume(key), .kind = VolumeKind::bucket});
  return is_valid ? std::optional(std::move(key)) : std::nullopt;
}

std::string derive_secret_key(std::string_view cluster_secret, std::string_view access_key) {
  constexpr std::size_t kSecretLength = 40;  // As in S3; 160 bits.
  return encode_hex(Hmac(cluster_secret).sign(fmt::format("s3 secret key 1\n{}", access_key))).substr(0, kSecretLength);
}

}  // namespace fhv::s3
