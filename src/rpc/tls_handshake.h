#pragma once

#include "rpc/tls_hello.h"
#include "rpc/tls_records.h"
#include "rpc/x25519.h"

namespace fhv {

// The handshake of TLS 1.3 by an external pre-shared key and X25519 (RFC 8446, sections 2.2, 4 and 7.1). Any other
// message fails it, without an alert. OpenSSL's takes several times as long (journal/decisions/cpu-cost-0.6.md).
class TlsHandshake {
 public:
  // `stream` must outlive it.
  TlsHandshake(Stream& stream, const Block256& shared_key);
  ~TlsHandshake();

  // A client calls these two in order, and a server only the third.
  Task<Status> send_client_hello();
  Task<Status> complete_as_client();
  Task<Status> complete_as_server();

  // Precondition: the handshake has succeeded.
  std::unique_ptr<TlsRecordLayer> create_record_layer(std::uint64_t records_per_key);

 private:
  struct Secrets {
    Block256 stage{};  // The early secret, then the handshake secret, and then the master secret.
    // The traffic secrets of that stage.
    Block256 send{};
    Block256 receive{};
  };

  Task<Result<tls::ClientHello>> receive_client_hello(std::string& message);
  Block256 compute_binder(std::string_view binder_prefix) const;
  void advance_secrets(const Block256& input, std::string_view stage_label, const Block256& transcript_digest);
  Status start_encryption(std::string_view peer_public_key);
  std::string make_finished();
  Bytes seal_messages(std::string_view messages);
  Task<Status> receive_finished();
  Task<Result<std::string>> receive_message(tls::MessageType type);
  Task<Status> receive_record();

  Stream& stream_;
  BufferedReader reader_{stream_};
  Secrets secrets_;
  bool is_client_ = false;
  std::optional<X25519Key> key_pair_;
  std::optional<TlsTrafficKey> send_key_;
  std::optional<TlsTrafficKey> receive_key_;
  std::string transcript_;  // All messages so far.
  std::string input_;       // Received, and not yet in the transcript.
  bool has_skipped_record_ = false;
};

}  // namespace fhv
