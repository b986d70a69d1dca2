#include "rpc/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "base/log.h"

namespace fhv {
namespace {

constexpr std::size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t kRecordsPerWrite = 16;

std::unexpected<Error> make_tls_error(ErrorCode code, std::string_view operation) {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return make_system_error(ERR_GET_REASON(error), operation);
  const char* reason = ERR_reason_error_string(error);
  return make_error(code, "{}: {}", operation, reason != nullptr ? reason : "TLS failure");
}

// OpenSSL reads from input_ and writes to output_ through a BIO, and the coroutines here exchange those with the
// stream.
class OpenSslStream final : public TlsStream {
 public:
  OpenSslStream(Stream& stream, SSL_CTX* context, TlsRole role, std::optional<Block256> shared_key)
      : stream_(stream), shared_key_(shared_key), session_(SSL_new(context), SSL_free) {
    BIO* bio = BIO_new(get_bio_method());
    FHV_CHECK(session_ && bio != nullptr);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(session_.get(), bio, bio);
    SSL_set_app_data(session_.get(), this);
    SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
    (role == TlsRole::client ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  }

  static unsigned copy_shared_key(SSL* session, unsigned char* output, unsigned capacity) {
    const Block256& key = *static_cast<OpenSslStream*>(SSL_get_app_data(session))->shared_key_;
    FHV_CHECK(capacity >= key.size());
    std::ranges::copy(key, output);
    return key.size();
  }

  // OpenSSL discloses the traffic secrets only as lines of a key log: a label, the client's random value, the secret.
  static void record_secret(const SSL* session, const char* line) {
    auto& stream = *static_cast<OpenSslStream*>(SSL_get_app_data(session));
    const std::string_view text = line;
    const bool is_of_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!is_of_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    const bool is_own = is_of_client != (SSL_is_server(session) == 1);
    (is_own ? stream.send_secret_ : stream.receive_secret_) = parse_secret(line + text.rfind(' ') + 1);
  }

  // Precondition: a handshake by shared key is complete, and nothing has been read or written since.
  std::unique_ptr<TlsRecordLayer> create_record_layer(std::uint64_t records_per_key) {
    FHV_CHECK(send_secret_ && receive_secret_ && SSL_has_pending(session_.get()) == 0);
    return std::make_unique<TlsRecordLayer>(stream_, *send_secret_, *receive_secret_, std::move(input_),
                                            records_per_key);
  }

  Task<Status> start_handshake() override {
    ERR_clear_error();
    const int result = SSL_do_handshake(session_.get());
    Status status;
    if (result != 1 && !needs_input(result)) status = make_tls_error(ErrorCode::io_error, "TLS handshake");
    const Status written = co_await stream_.write_all(std::exchange(output_, {}));
    co_return status ? written : status;
  }

  Task<Status> complete_handshake() override {
    while (true) {
      if (Status status = co_await start_handshake(); !status) co_return status;
      if (SSL_is_init_finished(session_.get())) break;
      if (Status status = co_await receive_input(); !status) co_return status;
      if (input_.empty()) co_return make_error(ErrorCode::io_error, "connection closed during the TLS handshake");
    }
    if (!shared_key_ || SSL_session_reused(session_.get())) co_return Status{};
    co_return make_error(ErrorCode::permission_denied, "the TLS handshake did not use the shared key");
  }

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override {
    while (true) {
      ERR_clear_error();
      std::size_t total = 0;
      int result = 1;
      while (result == 1 && total < buffer.size() && (!input_.empty() || SSL_has_pending(session_.get()))) {
        std::size_t count = 0;
        result = SSL_read_ex(session_.get(), buffer.data() + total, buffer.size() - total, &count);
        total += count;
      }
      const bool is_closed = (SSL_get_shutdown(session_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
      if (result != 1 && !is_closed && !needs_input(result)) co_return make_tls_error(ErrorCode::io_error, "TLS read");
      if (total > 0 || is_closed) co_return total;
      if (Status status = co_await receive_input(); !status) co_return std::unexpected(std::move(status.error()));
      if (input_.empty()) co_return 0;
    }
  }

  Task<Status> write_all(ByteChain chain) override {
    std::span<Bytes> remaining = chain;
    while (!remaining.empty()) {
      ERR_clear_error();
      for (std::size_t count = 0; count < kRecordsPerWrite && !remaining.empty(); ++count) {
        if (!encrypt_record(remaining)) co_return make_tls_error(ErrorCode::io_error, "TLS write");
      }
      if (Status status = co_await stream_.write_all(std::exchange(output_, {})); !status) co_return status;
    }
    co_return Status{};
  }

  void shut_down() override { stream_.shut_down(); }
  std::string get_peer_host() const override { return stream_.get_peer_host(); }
  int get_descriptor() const override { return stream_.get_descriptor(); }
  std::uint64_t get_transferred_size() const override { return stream_.get_transferred_size(); }

 private:
  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const kMethod = [] {
      BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "fhv stream");
      BIO_meth_set_read_ex(method, read_input);
      BIO_meth_set_write_ex(method, write_output);
      BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
      return method;
    }();
    return kMethod;
  }

  static int read_input(BIO* bio, char* data, std::size_t capacity, std::size_t* count) {
    Bytes& input = static_cast<OpenSslStream*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    *count = std::min(capacity, input.size());
    std::copy_n(input.data(), *count, data);
    input = input.slice(*count);
    if (*count == 0) BIO_set_retry_read(bio);
    return *count > 0;
  }

  static int write_output(BIO* bio, const char* data, std::size_t size, std::size_t* count) {
    static_cast<OpenSslStream*>(BIO_get_data(bio))->output_.push_back(Bytes::copy_from({data, size}));
    *count = size;
    return 1;
  }

  bool needs_input(int result) const { return SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ; }

  // Leaves input_ empty at the end of the stream.
  Task<Status> receive_input() {
    Result<Bytes> input = co_await reader_.read_available(SIZE_MAX);
    if (!input) co_return std::unexpected(std::move(input.error()));
    input_ = std::move(*input);
    co_return Status{};
  }

  // Encrypts up to kRecordSize bytes from the front of `chain`. Small elements share a record.
  bool encrypt_record(std::span<Bytes>& chain) {
    std::array<char, kRecordSize> gathered;
    std::string_view plaintext;
    Bytes whole_record;
    while (!chain.empty() && plaintext.size() < kRecordSize) {
      const std::size_t count = std::min(chain.front().size(), kRecordSize - plaintext.size());
      if (count == kRecordSize) {
        whole_record = chain.front().slice(0, count);
        plaintext = whole_record.view();
      } else {
        std::copy_n(chain.front().data(), count, gathered.data() + plaintext.size());
        plaintext = {gathered.data(), plaintext.size() + count};
      }
      chain.front() = chain.front().slice(count);
      if (chain.front().empty()) chain = chain.subspan(1);
    }
    if (++record_count_ % kTlsRecordsPerKey == 0 && SSL_version(session_.get()) == TLS1_3_VERSION) {
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    std::size_t count = 0;
    return plaintext.empty() || SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &count) == 1;
  }

  Stream& stream_;
  BufferedReader reader_{stream_};
  Bytes input_;
  ByteChain output_;
  std::uint64_t record_count_ = 0;
  std::optional<Block256> shared_key_;
  std::optional<Block256> send_secret_;
  std::optional<Block256> receive_secret_;
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
};

// OpenSSL performs the handshake, and is then replaced with a TlsRecordLayer.
class SharedKeyStream final : public TlsStream {
 public:
  SharedKeyStream(Stream& stream, std::unique_ptr<OpenSslStream> handshake, std::uint64_t records_per_key)
      : stream_(stream), handshake_(std::move(handshake)), records_per_key_(records_per_key) {}

  Task<Status> start_handshake() override { return handshake_->start_handshake(); }

  Task<Status> complete_handshake() override {
    const Status status = co_await handshake_->complete_handshake();
    if (status) records_ = std::exchange(handshake_, nullptr)->create_record_layer(records_per_key_);
    co_return status;
  }

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override { return records_->read_some(buffer); }
  Task<Status> write_all(ByteChain chain) override { return records_->write_all(std::move(chain)); }
  void expect_input(std::size_t byte_count) override { records_->expect_input(byte_count); }
  void shut_down() override { stream_.shut_down(); }
  std::string get_peer_host() const override { return stream_.get_peer_host(); }
  int get_descriptor() const override { return stream_.get_descriptor(); }
  std::uint64_t get_transferred_size() const override { return stream_.get_transferred_size(); }

 private:
  Stream& stream_;
  std::unique_ptr<OpenSslStream> handshake_;
  std::uint64_t records_per_key_;
  std::unique_ptr<TlsRecordLayer> records_;
};

SSL_CTX* create_shared_key_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  FHV_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  FHV_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  FHV_CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_keylog_callback(context, OpenSslStream::record_secret);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_psk_client_callback(context, [](SSL* session, const char*, char* identity, unsigned identity_capacity,
                                              unsigned char* key, unsigned key_capacity) {
    OPENSSL_strlcpy(identity, "fhv", identity_capacity);
    return OpenSslStream::copy_shared_key(session, key, key_capacity);
  });
  SSL_CTX_set_psk_server_callback(context, [](SSL* session, const char*, unsigned char* key, unsigned key_capacity) {
    return OpenSslStream::copy_shared_key(session, key, key_capacity);
  });
  return context;
}

}  // namespace

std::unique_ptr<TlsStream> create_shared_key_tls_stream(Stream& stream, TlsRole role, const Block256& shared_key,
                                                        std::uint64_t records_per_key) {
  static SSL_CTX* const kContext = create_shared_key_context();
  return std::make_unique<SharedKeyStream>(stream, std::make_unique<OpenSslStream>(stream, kContext, role, shared_key),
                                           records_per_key);
}

Result<TlsContext> load_tls_server_context(const std::filesystem::path& certificate_file,
                                           const std::filesystem::path& key_file) {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  FHV_CHECK(context && SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) == 1);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  ERR_clear_error();
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1) {
    return make_tls_error(ErrorCode::invalid_argument, fmt::format("PEM certificate '{}'", certificate_file.string()));
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_tls_error(ErrorCode::invalid_argument, fmt::format("PEM private key '{}'", key_file.string()));
  }
  return context;
}

std::unique_ptr<TlsStream> create_tls_server_stream(Stream& stream, const TlsContext& context) {
  return std::make_unique<OpenSslStream>(stream, context.get(), TlsRole::server, std::nullopt);
}

}  // namespace fhv
