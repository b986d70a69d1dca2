#pragma once

// The hello messages of TLS 1.3 (RFC 8446, section 4.1), for the only parameters that fhv uses: an external pre-shared
// key, X25519 and TLS_AES_128_GCM_SHA256. A message includes its type and its length.

#include "base/error.h"
#include "rpc/crypto.h"

namespace fhv::tls {

enum class MessageType : std::uint8_t {
  client_hello = 1,
  server_hello = 2,
  encrypted_extensions = 8,
  finished = 20,
  message_hash = 254,
};
inline constexpr std::size_t kMessageHeaderSize = 4;

// These refer to the parsed message.
struct ClientHello {
  std::string_view session_id;
  std::string_view public_key;   // Empty if the client supports X25519, but has sent only keys of other groups.
  std::string_view binder;       // Of the first offered key.
  std::size_t binders_size = 0;  // Of the end of the message, which no binder authenticates.
};

std::string encode_message(MessageType type, std::string_view body);
// Returns the size of the message that starts with `header`, of at least kMessageHeaderSize bytes.
std::size_t get_message_size(std::string_view header);

// A ClientHello is this prefix, followed by the encoding of its binder.
std::string encode_binder_prefix(const Block256& public_key);
std::string encode_binder(const Block256& binder);
std::string encode_server_hello(const Block256& public_key, std::string_view session_id);
// Asks for a ClientHello with an X25519 key.
std::string encode_retry_request(std::string_view session_id);

// These fail for a malformed message, and for one without fhv's parameters. Neither authenticates it.
Result<ClientHello> parse_client_hello(std::string_view message);
// Returns the public key.
Result<std::string_view> parse_server_hello(std::string_view message);

}  // namespace fhv::tls
