#include "rpc/tls_hello.h"

#include <map>
#include <utility>

namespace fhv::tls {
namespace {

using namespace std::string_view_literals;

enum class Extension : std::uint16_t {
  supported_groups = 10,
  pre_shared_key = 41,
  supported_versions = 43,
  psk_key_exchange_modes = 45,
  key_share = 51,
};

constexpr std::string_view kLegacyVersion = "\x03\x03", kVersion = "\x03\x04";
constexpr std::string_view kCipherSuite = "\x13\x01";
constexpr std::string_view kNullCompression = "\0"sv;
constexpr std::string_view kX25519Group = "\0\x1d"sv;
constexpr std::string_view kDiffieHellmanMode = "\x01";  // psk_dhe_ke, which has forward secrecy.
constexpr std::string_view kIdentity = "fhv", kTicketAge = "\0\0\0\0"sv, kFirstIdentityIndex = "\0\0"sv;
constexpr std::size_t kRandomSize = 32, kMaxSessionIdSize = 32;

std::string encode_number(std::size_t size, std::size_t number) {
  std::string bytes(size, '\0');
  for (; size > 0; number >>= 8) bytes[--size] = static_cast<char>(number);
  return bytes;
}

// `content` after its length in `length_size` bytes.
std::string encode_vector(std::size_t length_size, std::string_view content) {
  return encode_number(length_size, content.size()).append(content);
}

std::string encode_extension(Extension type, std::string_view content) {
  return encode_number(2, std::to_underlying(type)) + encode_vector(2, content);
}

std::string encode_key_share(const Block256& public_key) {
  return std::string(kX25519Group) + encode_vector(2, view_as_bytes(public_key));
}

std::string encode_hello_start(const Block256& random, std::string_view session_id) {
  return std::string(kLegacyVersion).append(view_as_bytes(random)) + encode_vector(1, session_id);
}

std::string encode_server_message(const Block256& random, std::string_view session_id, const std::string& extensions) {
  return encode_message(MessageType::server_hello,
                        encode_hello_start(random, session_id).append(kCipherSuite).append(kNullCompression) +
                            encode_vector(2, encode_extension(Extension::supported_versions, kVersion) + extensions));
}

// Consumes fields. One that exceeds the input is empty, and so are all later ones.
class FieldReader {
 public:
  explicit FieldReader(std::string_view input) : input_(input) {}

  std::string_view take_bytes(std::size_t size) {
    is_truncated_ |= size > input_.size();
    if (is_truncated_) return input_ = {};
    return std::exchange(input_, input_.substr(size)).substr(0, size);
  }
  std::size_t take_number(std::size_t size) {
    std::size_t number = 0;
    for (const char byte : take_bytes(size)) number = number << 8 | static_cast<std::uint8_t>(byte);
    return number;
  }
  std::string_view take_vector(std::size_t length_size) { return take_bytes(take_number(length_size)); }
  // Returns no bytes unless the vector ends the input.
  std::string_view take_last_vector(std::size_t length_size) {
    const std::string_view content = take_vector(length_size);
    return input_.empty() ? content : std::string_view();
  }

  std::size_t get_remaining_size() const { return input_.size(); }
  bool is_truncated() const { return is_truncated_; }

 private:
  std::string_view input_;
  bool is_truncated_ = false;
};

// Returns no extension if they are malformed, or if one is repeated.
std::map<Extension, std::string_view> parse_extensions(std::string_view bytes) {
  std::map<Extension, std::string_view> extensions;
  for (FieldReader reader(bytes); reader.get_remaining_size() > 0;) {
    const auto type = static_cast<Extension>(reader.take_number(2));
    if (!extensions.emplace(type, reader.take_vector(2)).second || reader.is_truncated()) return {};
  }
  return extensions;
}

// `list` consists of elements of the size of `element`.
bool contains_element(std::string_view list, std::string_view element) {
  for (FieldReader reader(list); reader.get_remaining_size() > 0;) {
    if (reader.take_bytes(element.size()) == element) return true;
  }
  return false;
}

// Returns no bytes if `key_shares` has no X25519 key.
std::string_view find_public_key(std::string_view key_shares) {
  for (FieldReader reader(key_shares); reader.get_remaining_size() > 0;) {
    const bool is_x25519 = reader.take_bytes(kX25519Group.size()) == kX25519Group;
    if (const std::string_view key = reader.take_vector(2); is_x25519) return key;
  }
  return {};
}

std::unexpected<Error> refuse_field(std::string_view message_name, std::string_view field_name) {
  return make_error(ErrorCode::io_error, "TLS handshake: the {} has a missing, malformed or unsupported {}",
                    message_name, field_name);
}

}  // namespace

std::string encode_message(MessageType type, std::string_view body) {
  return encode_number(1, std::to_underlying(type)) + encode_vector(kMessageHeaderSize - 1, body);
}

std::size_t get_message_size(std::string_view header) {
  return kMessageHeaderSize + FieldReader(header.substr(1)).take_number(kMessageHeaderSize - 1);
}

std::string encode_binder(const Block256& binder) { return encode_vector(2, encode_vector(1, view_as_bytes(binder))); }

// The lengths in the prefix include the binder.
std::string encode_binder_prefix(const Block256& public_key) {
  const std::string placeholder = encode_binder({});
  const std::string identities = encode_vector(2, encode_vector(2, kIdentity).append(kTicketAge));
  const std::string extensions =
      encode_extension(Extension::supported_versions, encode_vector(1, kVersion)) +
      encode_extension(Extension::supported_groups, encode_vector(2, kX25519Group)) +
      encode_extension(Extension::key_share, encode_vector(2, encode_key_share(public_key))) +
      encode_extension(Extension::psk_key_exchange_modes, encode_vector(1, kDiffieHellmanMode)) +
      encode_extension(Extension::pre_shared_key, identities + placeholder);
  std::string message =
      encode_message(MessageType::client_hello, encode_hello_start(draw_secret(), {}) + encode_vector(2, kCipherSuite) +
                                                    encode_vector(1, kNullCompression) + encode_vector(2, extensions));
  message.resize(message.size() - placeholder.size());
  return message;
}

std::string encode_server_hello(const Block256& public_key, std::string_view session_id) {
  return encode_server_message(draw_secret(), session_id,
                               encode_extension(Extension::key_share, encode_key_share(public_key)) +
                                   encode_extension(Extension::pre_shared_key, kFirstIdentityIndex));
}

std::string encode_retry_request(std::string_view session_id) {
  return encode_server_message(compute_digest("HelloRetryRequest"), session_id,
                               encode_extension(Extension::key_share, kX25519Group));
}

Result<ClientHello> parse_client_hello(std::string_view message) {
  const auto refuse = [](std::string_view field_name) { return refuse_field("ClientHello", field_name); };
  FieldReader reader(message);
  reader.take_bytes(kMessageHeaderSize + kLegacyVersion.size() + kRandomSize);
  ClientHello hello{.session_id = reader.take_vector(1)};
  if (hello.session_id.size() > kMaxSessionIdSize) return refuse("legacy_session_id");
  if (!contains_element(reader.take_vector(2), kCipherSuite)) return refuse("cipher_suites");
  if (reader.take_vector(1) != kNullCompression) return refuse("legacy_compression_methods");
  std::map<Extension, std::string_view> extensions = parse_extensions(reader.take_last_vector(2));
  if (!contains_element(FieldReader(extensions[Extension::supported_versions]).take_last_vector(1), kVersion))
    return refuse("supported_versions");
  const std::string_view modes = FieldReader(extensions[Extension::psk_key_exchange_modes]).take_last_vector(1);
  if (!contains_element(modes, kDiffieHellmanMode)) return refuse("psk_key_exchange_modes");
  hello.public_key = find_public_key(FieldReader(extensions[Extension::key_share]).take_last_vector(2));
  if (!contains_element(FieldReader(extensions[Extension::supported_groups]).take_last_vector(2), kX25519Group))
    return refuse("supported_groups");

  // The key is known from fhv's own hello, so the identities are ignored. This extension must be the last.
  const std::string_view offer = extensions[Extension::pre_shared_key];
  FieldReader offer_reader(offer);
  const bool has_identity = !offer_reader.take_vector(2).empty();
  hello.binders_size = offer_reader.get_remaining_size();
  hello.binder = FieldReader(offer_reader.take_last_vector(2)).take_vector(1);
  if (!has_identity || hello.binder.empty() || offer.end() != message.end()) return refuse("pre_shared_key");
  return hello;
}

Result<std::string_view> parse_server_hello(std::string_view message) {
  const auto refuse = [](std::string_view field_name) { return refuse_field("ServerHello", field_name); };
  FieldReader reader(message);
  reader.take_bytes(kMessageHeaderSize + kLegacyVersion.size() + kRandomSize);
  if (!reader.take_vector(1).empty()) return refuse("legacy_session_id_echo");
  if (reader.take_bytes(kCipherSuite.size()) != kCipherSuite) return refuse("cipher_suite");
  if (reader.take_bytes(kNullCompression.size()) != kNullCompression) return refuse("legacy_compression_method");
  std::map<Extension, std::string_view> extensions = parse_extensions(reader.take_last_vector(2));
  if (extensions.size() != 3) return refuse("list of extensions");
  if (extensions[Extension::supported_versions] != kVersion) return refuse("supported_versions");
  if (extensions[Extension::pre_shared_key] != kFirstIdentityIndex) return refuse("pre_shared_key");
  FieldReader key_share(extensions[Extension::key_share]);
  if (key_share.take_bytes(kX25519Group.size()) != kX25519Group) return refuse("key_share");
  return key_share.take_last_vector(2);
}

}  // namespace fhv::tls
