#include "rpc/handshake.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <cstring>

#include "base/try.h"
#include "io/timeouts.h"
#include "rpc/frame.h"

namespace fhv {
namespace {

// The last packet of a message is resent only by timeout, which is 200 ms at least by default and doubles up to 2 min.
constexpr int kMinRetransmissionTimeoutUs = 20'000;
constexpr int kMaxRetransmissionTimeoutMs = 4000;
// TCP_RTO_MAX_MS and TCP_RTO_MIN_US. Kernels before Linux 6.15 refuse them and keep their defaults. With an
// upper limit of 1 s, the retransmissions of 15,000 connections keep a host saturated for good
// (journal/decisions/saturated-hosts.md).
constexpr int kMaxRetransmissionTimeoutOption = 44, kMinRetransmissionTimeoutOption = 45;

// The start of an authenticate frame. The encoded Grant follows.
struct AuthenticationPrefix {
  KeyReference reference;
  Block256 proof{};
};

// Reads no byte beyond the hello, since TLS records may follow it.
template <typename Hello>
Task<Result<Hello>> read_hello(Stream& socket) {
  Hello hello;
  std::span<char> unfilled(reinterpret_cast<char*>(&hello), sizeof hello);
  while (!unfilled.empty()) {
    const Result<std::size_t> count = co_await socket.read_some(unfilled);
    if (!count) co_return std::unexpected(count.error());
    if (*count == 0) co_return make_error(ErrorCode::io_error, "connection closed during the handshake");
    if (hello.magic != Hello{}.magic)
      co_return make_error(ErrorCode::corrupt, "the peer does not speak the fhv protocol");
    unfilled = unfilled.subspan(*count);
  }
  co_return hello;
}

template <typename Hello>
Task<Status> write_hello(Stream& socket, const Hello& hello) {
  return socket.write_all({Bytes::copy_from(view_as_bytes(hello))});
}

Block256 compute_transcript(const ClientHello& client_hello, ServerHello server_hello) {
  server_hello.proof = {};
  return compute_digest(fmt::format("{}{}", view_as_bytes(client_hello), view_as_bytes(server_hello)));
}

Block256 compute_server_proof(const Block256& key, const Session& session) {
  return compute_mac(key, "fhv server proof", view_as_bytes(session.transcript));
}

Block256 compute_client_proof(const Block256& key, const Session& session) {
  return compute_mac(key, "fhv client proof", view_as_bytes(session.transcript));
}

std::unique_ptr<TlsStream> create_tls_stream(Stream& socket, TlsRole role, const Block256& key,
                                             const ClientHello& hello) {
  return create_shared_key_tls_stream(socket, role, compute_mac(key, "fhv tls key", view_as_bytes(hello)));
}

Status check_outcome(const ClientHello& client_hello, const ServerHello& server_hello) {
  switch (server_hello.outcome) {
    case ServerHello::Outcome::accepted:
      return {};
    case ServerHello::Outcome::unknown_key:
      return make_error(ErrorCode::permission_denied,
                        "the credential is of another cluster, or its root key is retired");
    case ServerHello::Outcome::encryption_required:
      return make_error(ErrorCode::permission_denied,
                        "the node requires TLS; set encrypt and encrypt_loopback in cluster.toml as on the node");
    default:
      return make_error(ErrorCode::unsupported, "the client speaks wire version {} and the node version {}",
                        client_hello.version, server_hello.version);
  }
}

std::unexpected<Error> refuse_outdated_program(std::string_view program) {
  return make_error(ErrorCode::permission_denied,
                    "{} is older than fhv 0.5, and cannot run beside 0.6: upgrade every program to 0.5 first, or stop "
                    "them all and start 0.6",
                    program);
}

}  // namespace

Task<Result<Session>> start_client_session(Stream& socket, const Credential& credential, bool is_encrypted,
                                           FeatureLevel min_node_level) {
  const ClientHello hello{.is_encrypted = is_encrypted, .reference = credential.reference, .nonce = draw_secret()};
  Session session{&socket};
  // A failed write shows in the read below, after any refusal that the server sent before it closed the connection.
  std::ignore = co_await write_hello(socket, hello);
  if (is_encrypted) {
    session.tls_stream = create_tls_stream(socket, TlsRole::client, credential.key, hello);
    std::ignore = co_await session.tls_stream->start_handshake();
  }
  const Result<ServerHello> answer = co_await read_hello<ServerHello>(socket);
  if (!answer) co_return std::unexpected(answer.error());
  if (Status status = check_outcome(hello, *answer); !status) co_return std::unexpected(status.error());
  session.transcript = compute_transcript(hello, *answer);
  if (!is_same_secret(answer->proof, compute_server_proof(credential.key, session))) {
    co_return make_error(ErrorCode::permission_denied,
                         "the keys differ: the credential was edited, or the peer is not a node of this cluster");
  }
  if (is_encrypted) {
    if (Status status = co_await session.tls_stream->complete_handshake(); !status) {
      co_return std::unexpected(status.error());
    }
  }
  if (answer->feature_level < kMinFeatureLevel) co_return refuse_outdated_program("the node");
  FHV_TRY(co_return, check_node_level(answer->feature_level, min_node_level));
  co_return session;
}

Task<Result<ClientHello>> read_client_hello(Stream& socket) {
  Result<ClientHello> hello = co_await read_hello<ClientHello>(socket);
  if (pollfd entry{.fd = socket.get_descriptor(), .events = POLLRDHUP}; hello && ::poll(&entry, 1, 0) > 0)
    co_return make_error(ErrorCode::io_error, "connection closed during the handshake");
  co_return hello;
}

Task<Result<Session>> start_server_session(Stream& socket, ClientHello hello, ClusterFiles& files) {
  files.refresh_files();
  const std::optional<Block256> key = files.get_credential()->derive_key(hello.reference);
  ServerHello answer{.nonce = draw_secret()};
  if (hello.version < kWireVersion) {
    answer.outcome = ServerHello::Outcome::unsupported_version;
  } else if (!key) {
    answer.outcome = ServerHello::Outcome::unknown_key;
  } else if (hello.is_encrypted == 0 && files.requires_encryption(is_peer_local(socket))) {
    answer.outcome = ServerHello::Outcome::encryption_required;
  }
  Session session{
      .socket = &socket, .transcript = compute_transcript(hello, answer), .client_feature_level = hello.feature_level};
  Status status = check_outcome(hello, answer);
  if (status) answer.proof = compute_server_proof(*key, session);
  if (Status written = co_await write_hello(socket, answer); status) status = std::move(written);
  if (status && hello.is_encrypted != 0) {
    session.tls_stream = create_tls_stream(socket, TlsRole::server, *key, hello);
    status = co_await session.tls_stream->complete_handshake();
  }
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return session;
}

ByteChain make_authentication_frame(const Session& session, const Credential& credential) {
  const AuthenticationPrefix prefix{credential.reference, compute_client_proof(credential.key, session)};
  return make_frame({.kind = FrameKind::authenticate},
                    {Bytes::copy_from(view_as_bytes(prefix)), encode(credential.grant)});
}

Result<Authentication> verify_authentication(const Session& session, const Credential& server_credential, Bytes body) {
  AuthenticationPrefix prefix;
  const auto make_rejection = [] { return make_error(ErrorCode::permission_denied, "the client's proof is invalid"); };
  if (body.size() < sizeof prefix) return make_rejection();
  std::memcpy(&prefix, body.data(), sizeof prefix);
  body = body.slice(sizeof prefix);
  const std::optional<Block256> key = server_credential.derive_key(prefix.reference);
  if (!key || !is_same_secret(prefix.proof, compute_client_proof(*key, session)) ||
      compute_digest(body.view()) != prefix.reference.grant_digest) {
    return make_rejection();
  }
  const Result<Grant> grant = decode<Grant>(body);
  if (!grant) return std::unexpected(grant.error());
  Authentication authentication{prefix.reference, grant->get_identity()};
  authentication.identity.feature_level = session.client_feature_level;
  return authentication;
}

Status check_validity(const Authentication& authentication, const Credential& server_credential,
                      const std::set<std::string>* further_revoked_names) {
  const Identity& identity = authentication.identity;
  if (identity.feature_level < kMinFeatureLevel) return refuse_outdated_program("this program");
  const std::vector<std::string>& revoked = server_credential.revoked_names;
  const bool is_issued = authentication.reference.grant_digest != server_credential.reference.grant_digest;
  const bool is_revoked = std::ranges::count(revoked, identity.name) > 0 ||
                          (further_revoked_names != nullptr && further_revoked_names->contains(identity.name));
  if (is_issued && is_revoked) {
    return make_error(ErrorCode::permission_denied, "credential '{}' is revoked", identity.name);
  }
  if (server_credential.derive_key(authentication.reference)) return {};
  return make_error(ErrorCode::permission_denied, "the root key of credential '{}' is retired", identity.name);
}

void set_tcp_timeouts(const Stream& socket, CallSide side) {
  const auto set_option = [&socket](int level, int option, int value) {
    ::setsockopt(socket.get_descriptor(), level, option, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_KEEPIDLE,
             static_cast<int>((side == CallSide::client ? kClientKeepAliveIdleTime : kServerKeepAliveIdleTime) / 1s));
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveInterval / 1s);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedDataTimeout / 1ms);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, kMinRetransmissionTimeoutOption, kMinRetransmissionTimeoutUs);
  set_option(IPPROTO_TCP, kMaxRetransmissionTimeoutOption, kMaxRetransmissionTimeoutMs);
}

}  // namespace fhv
