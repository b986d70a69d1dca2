#include "rpc/tls_handshake.h"

#include <openssl/crypto.h>

#include "base/try.h"
#include "rpc/hmac.h"

namespace fhv {
namespace {

using tls::MessageType;

// OpenSSL's ClientHello, which is the largest message, has under 1 KiB.
constexpr std::size_t kMaxMessageSize = 16 * kKiB;
// The content of the record that a peer in middlebox compatibility mode sends once (appendix D.4).
constexpr std::string_view kChangeCipherSpec = "\x01";

template <typename... Arguments>
std::unexpected<Error> make_handshake_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::io_error, "TLS handshake: {}",
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

Block256 derive_secret(const Block256& secret, std::string_view label, const Block256& transcript_digest) {
  return tls::expand_secret(secret, label, view_as_bytes(transcript_digest));
}

// The content of a Finished message, and a binder.
Block256 compute_verify_data(const Block256& secret, std::string_view transcript) {
  return compute_hmac(tls::expand_secret(secret, "finished"), {view_as_bytes(compute_digest(transcript))});
}

bool is_same_mac(std::string_view received, const Block256& expected) {
  return received.size() == expected.size() && CRYPTO_memcmp(received.begin(), expected.data(), expected.size()) == 0;
}

Bytes make_plaintext_record(std::uint8_t type, std::string_view content) {
  const std::string header{static_cast<char>(type), 3, 3, static_cast<char>(content.size() >> 8),
                           static_cast<char>(content.size())};
  return Bytes::copy_from(header + std::string(content));
}

}  // namespace

TlsHandshake::TlsHandshake(Stream& stream, const Block256& shared_key)
    : stream_(stream), secrets_{.stage = compute_hmac({}, {view_as_bytes(shared_key)})} {}

TlsHandshake::~TlsHandshake() { OPENSSL_cleanse(&secrets_, sizeof secrets_); }

Task<Status> TlsHandshake::send_client_hello() {
  is_client_ = true;
  transcript_ = tls::encode_binder_prefix(key_pair_.emplace().get_public_key());
  transcript_ += tls::encode_binder(compute_binder(transcript_));
  return stream_.write_all({make_plaintext_record(tls::kHandshakeType, transcript_)});
}

Task<Status> TlsHandshake::complete_as_client() {
  FHV_TRY_VALUE(co_return, hello, co_await receive_message(MessageType::server_hello));
  FHV_TRY_VALUE(co_return, public_key, tls::parse_server_hello(hello));
  FHV_TRY(co_return, start_encryption(public_key));
  FHV_TRY(co_return, co_await receive_message(MessageType::encrypted_extensions));
  FHV_TRY(co_return, co_await receive_finished());
  const Block256 transcript_digest = compute_digest(transcript_);
  const Bytes finished = seal_messages(make_finished());
  advance_secrets({}, "ap", transcript_digest);
  co_return co_await stream_.write_all({finished});
}

Task<Status> TlsHandshake::complete_as_server() {
  std::string message;
  FHV_TRY_VALUE(co_return, client_hello, co_await receive_client_hello(message));
  ByteChain records;
  auto add_hello = [&, needs_change_cipher_spec = !client_hello.session_id.empty()](const std::string& hello) mutable {
    transcript_ += hello;
    records.push_back(make_plaintext_record(tls::kHandshakeType, hello));
    if (std::exchange(needs_change_cipher_spec, false))
      records.push_back(make_plaintext_record(tls::kChangeCipherSpecType, kChangeCipherSpec));
  };
  if (client_hello.public_key.empty()) {
    transcript_ = tls::encode_message(MessageType::message_hash, view_as_bytes(compute_digest(transcript_)));
    add_hello(tls::encode_retry_request(client_hello.session_id));
    FHV_TRY(co_return, co_await stream_.write_all(std::exchange(records, {})));
    FHV_TRY_VALUE(co_return, second_hello, co_await receive_client_hello(message));
    client_hello = second_hello;
  }
  add_hello(tls::encode_server_hello(key_pair_.emplace().get_public_key(), client_hello.session_id));
  FHV_TRY(co_return, start_encryption(client_hello.public_key));
  const std::string extensions = tls::encode_message(MessageType::encrypted_extensions, {"\0\0", 2});
  transcript_ += extensions;
  records.push_back(seal_messages(extensions + make_finished()));
  const Block256 transcript_digest = compute_digest(transcript_);
  FHV_TRY(co_return, co_await stream_.write_all(std::move(records)));
  FHV_TRY(co_return, co_await receive_finished());
  advance_secrets({}, "ap", transcript_digest);
  co_return Status{};
}

std::unique_ptr<TlsRecordLayer> TlsHandshake::create_record_layer(std::uint64_t records_per_key) {
  return std::make_unique<TlsRecordLayer>(stream_, secrets_.send, secrets_.receive, reader_.take_all_buffered(),
                                          records_per_key);
}

// The result refers to `message`, and its binder is valid.
Task<Result<tls::ClientHello>> TlsHandshake::receive_client_hello(std::string& message) {
  FHV_TRY_VALUE(co_return, received, co_await receive_message(MessageType::client_hello));
  message = std::move(received);
  FHV_TRY_VALUE(co_return, hello, tls::parse_client_hello(message));
  const std::string_view prefix(transcript_.data(), transcript_.size() - hello.binders_size);
  if (!is_same_mac(hello.binder, compute_binder(prefix)))
    co_return make_handshake_error("the binder does not match the shared key");
  co_return hello;
}

Block256 TlsHandshake::compute_binder(std::string_view binder_prefix) const {
  return compute_verify_data(derive_secret(secrets_.stage, "ext binder", compute_digest("")), binder_prefix);
}

// One step of the key schedule, with the labels of the handshake's ("hs") or the application's ("ap") traffic.
void TlsHandshake::advance_secrets(const Block256& input, std::string_view stage_label,
                                   const Block256& transcript_digest) {
  secrets_.stage = compute_hmac(derive_secret(secrets_.stage, "derived", compute_digest("")), {view_as_bytes(input)});
  const auto derive_traffic_secret = [&](bool is_of_client) {
    return derive_secret(secrets_.stage, fmt::format("{} {} traffic", is_of_client ? 'c' : 's', stage_label),
                         transcript_digest);
  };
  secrets_.send = derive_traffic_secret(is_client_);
  secrets_.receive = derive_traffic_secret(!is_client_);
}

// Precondition: the transcript consists of both hellos.
Status TlsHandshake::start_encryption(std::string_view peer_public_key) {
  if (!input_.empty()) return make_handshake_error("{} unencrypted bytes follow the hello", input_.size());
  std::optional<Block256> secret = std::exchange(key_pair_, {})->derive_secret(peer_public_key);
  if (!secret) return make_handshake_error("the peer's X25519 key of {} bytes is invalid", peer_public_key.size());
  advance_secrets(*secret, "hs", compute_digest(transcript_));
  OPENSSL_cleanse(secret->data(), secret->size());
  send_key_.emplace(secrets_.send);
  receive_key_.emplace(secrets_.receive);
  return {};
}

// Also adds it to the transcript.
std::string TlsHandshake::make_finished() {
  std::string message =
      tls::encode_message(MessageType::finished, view_as_bytes(compute_verify_data(secrets_.send, transcript_)));
  transcript_ += message;
  return message;
}

Bytes TlsHandshake::seal_messages(std::string_view messages) {
  Bytes record = Bytes::allocate(messages.size() + tls::kRecordOverhead);
  messages.copy(record.mutable_data() + tls::kHeaderSize, messages.size());
  send_key_->seal_record(record.mutable_data(), messages.size(), tls::kHandshakeType);
  return record;
}

Task<Status> TlsHandshake::receive_finished() {
  const Block256 expected = compute_verify_data(secrets_.receive, transcript_);
  FHV_TRY_VALUE(co_return, message, co_await receive_message(MessageType::finished));
  if (!is_same_mac(std::string_view(message).substr(tls::kMessageHeaderSize), expected))
    co_return make_handshake_error("the peer's Finished does not match the transcript");
  if (!input_.empty()) co_return make_handshake_error("{} bytes follow the peer's Finished", input_.size());
  co_return Status{};
}

// Also adds it to the transcript.
Task<Result<std::string>> TlsHandshake::receive_message(MessageType type) {
  while (input_.size() < tls::kMessageHeaderSize) FHV_TRY(co_return, co_await receive_record());
  const auto received_type = static_cast<std::uint8_t>(input_.front());
  const std::size_t size = tls::get_message_size(input_);
  if (received_type != std::to_underlying(type) || size > kMaxMessageSize) {
    co_return make_handshake_error("expected a message of type {} and at most {} bytes, not of type {} and {} bytes",
                                   std::to_underlying(type), kMaxMessageSize, received_type, size);
  }
  while (input_.size() < size) FHV_TRY(co_return, co_await receive_record());
  std::string message = input_.substr(0, size);
  input_.erase(0, size);
  transcript_ += message;
  co_return message;
}

// Appends the content of one record to input_.
Task<Status> TlsHandshake::receive_record() {
  FHV_TRY_VALUE(co_return, header, co_await reader_.read_exactly(tls::kHeaderSize));
  const std::size_t size = tls::get_record_size(header.view());
  if (size == tls::kHeaderSize || size > tls::kMaxRecordSize)
    co_return make_handshake_error("invalid header of a record of {} bytes", size);
  FHV_TRY_VALUE(co_return, body, co_await reader_.read_exactly(size - tls::kHeaderSize));
  tls::RecordContent content{static_cast<std::uint8_t>(header.view().front()), body.view()};
  if (content.type == tls::kChangeCipherSpecType && content.bytes == kChangeCipherSpec && !transcript_.empty() &&
      !std::exchange(has_skipped_record_, true))
    co_return Status{};
  std::string decrypted;
  if (receive_key_) {
    decrypted.resize(size - std::min(size, tls::kHeaderSize + AesGcm::kTagSize));
    if (content.type != tls::kApplicationDataType || decrypted.empty() ||
        !receive_key_->open_record(std::string(header.view()).append(body.view()), decrypted.data()))
      co_return make_handshake_error("a record of type {} failed authentication", content.type);
    content = tls::parse_inner_plaintext(decrypted);
  }
  if (content.type == tls::kAlertType && content.bytes.size() == 2)
    co_return make_handshake_error("the peer sent alert {}", static_cast<std::uint8_t>(content.bytes[1]));
  if (content.type != tls::kHandshakeType || content.bytes.empty())
    co_return make_handshake_error("unexpected record of type {} and {} bytes", content.type, content.bytes.size());
  input_ += content.bytes;
  co_return Status{};
}

}  // namespace fhv
