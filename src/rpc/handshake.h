#pragma once

// Connection set-up, in one round trip with or without TLS:
//
//   client   ClientHello [, TLS ClientHello]
//   server   ServerHello, which proves that it holds the client's key [, TLS ServerHello and Finished]
//   client   [TLS Finished,] an authenticate frame with its own proof and its grant, then requests

#include "rpc/call_metrics.h"
#include "rpc/cluster_files.h"
#include "rpc/tls_stream.h"

namespace fhv {

inline constexpr std::uint16_t kWireVersion = 1;

// The layout of both hellos is the same in every version.
struct ClientHello {
  std::array<char, 4> magic{'F', 'H', 'V', 'C'};
  std::uint16_t version = kWireVersion;  // The highest that the client speaks.
  std::uint8_t is_encrypted = 0;
  FeatureLevel feature_level = kFeatureLevel;
  KeyReference reference;
  Block256 nonce{};
};

struct ServerHello {
  enum class Outcome : std::uint8_t { accepted, unsupported_version, unknown_key, encryption_required };
  std::array<char, 4> magic{'F', 'H', 'V', 'S'};
  std::uint16_t version = kWireVersion;  // The version of the connection, at most the client's.
  Outcome outcome = Outcome::accepted;
  FeatureLevel feature_level = kFeatureLevel;  // `base` up to version 0.4.
  Block256 nonce{};
  Block256 proof{};
};

struct Session {
  Stream& get_stream() const { return tls_stream ? *tls_stream : *socket; }

  Stream* socket = nullptr;
  std::unique_ptr<TlsStream> tls_stream;
  Block256 transcript{};  // The digest of both hellos, which ties each proof to this connection.
  FeatureLevel client_feature_level = kFeatureLevel;
};

// Fails with `permission_denied` if the server refuses the credential or cannot prove that it belongs to the cluster,
// or if it is below kMinFeatureLevel or `min_node_level`.
Task<Result<Session>> start_client_session(Stream& socket, const Credential& credential, bool is_encrypted,
                                           FeatureLevel min_node_level = kMinFeatureLevel);
// Fails with `io_error` if the client has closed the connection, so that it costs no key exchange.
Task<Result<ClientHello>> read_client_hello(Stream& socket);
// The peer is not authenticated until verify_authentication accepts its first frame.
Task<Result<Session>> start_server_session(Stream& socket, ClientHello hello, ClusterFiles& files);

inline constexpr std::size_t kMaxAuthenticationSize = sizeof(KeyReference) + sizeof(Block256) + kMaxGrantSize;

struct Authentication {
  KeyReference reference;
  Identity identity;
};

ByteChain make_authentication_frame(const Session& session, const Credential& credential);
Result<Authentication> verify_authentication(const Session& session, const Credential& server_credential, Bytes body);
// Fails if the root key of `authentication` has been retired or its name revoked, or if the program is below
// kMinFeatureLevel. Every version shows the message of such a rejection to its user, which a hello cannot carry.
Status check_validity(const Authentication& authentication, const Credential& server_credential,
                      const std::set<std::string>* further_revoked_names = nullptr);

// Makes the kernel resend lost packets soon, and end the connection when the peer's machine stops responding.
void set_tcp_timeouts(const Stream& socket, CallSide side);

}  // namespace fhv
