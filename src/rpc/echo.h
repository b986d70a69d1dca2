#pragma once

// Authenticated UDP datagrams that show whether a node's event loop runs and is reachable. TCP cannot show that on a
// congested link: a few losses in a row stall a connection for seconds, whereas each datagram is a separate attempt.

#include <deque>
#include <map>

#include "io/event_loop.h"
#include "io/socket_address.h"
#include "rpc/cluster_files.h"

namespace fhv {

// A reply has the size of its request, so a forged source address gains nothing.
struct EchoDatagram {
  enum class Kind : std::uint8_t { request, reply };
  std::array<char, 4> magic{'F', 'H', 'V', 'E'};
  std::uint8_t version = 1;
  Kind kind = Kind::request;
  std::array<std::uint8_t, 2> reserved{};
  std::uint64_t nonce = 0;
  KeyReference reference;
  Block256 proof{};  // Covers the other fields.
};

// A UDP socket that passes on the datagrams whose proof is valid under the credential in `files`, and drops the others.
class EchoSocket {
 public:
  using Handler = std::function<void(const EchoDatagram&, const SocketAddress& sender)>;
  EchoSocket(UniqueDescriptor socket, const ClusterFiles& files, Handler handle_datagram);

  // Sets the proof. A failure counts as a lost datagram.
  void send_datagram(EchoDatagram datagram, const SocketAddress& receiver) const;

 private:
  std::optional<Block256> compute_proof(EchoDatagram datagram) const;
  Task<> receive_datagrams();

  WatchedDescriptor socket_;
  const ClusterFiles& files_;
  Handler handle_datagram_;
  TaskScope scope_;
};

// Answers requests on the UDP port of `address`, which is numeric, until it is destroyed. `files` must outlive it.
class EchoServer {
 public:
  EchoServer(const std::string& address, const ClusterFiles& files);

 private:
  std::optional<EchoSocket> socket_;
};

// Needs the administrator credential. `files` must outlive it.
class EchoClient {
 public:
  explicit EchoClient(const ClusterFiles& files) : files_(files) {}
  // Completes `answered` if the reply arrives.
  void send_request(std::string address, Future<Done> answered);

 private:
  struct PendingRequest {
    std::uint64_t nonce = 0;
    Instant expiry_time;
    Future<Done> answered;
  };

  Task<> run_request(std::string address, std::uint64_t nonce);
  void handle_reply(const EchoDatagram& reply);

  const ClusterFiles& files_;
  std::deque<PendingRequest> pending_;  // Oldest first.
  std::map<sa_family_t, EchoSocket> sockets_;
  TaskScope scope_;
};

}  // namespace fhv
