#pragma once

// Authenticated UDP datagrams that show whether a node is reachable and not hung. TCP cannot show that on a
// congested link: a few losses in a row stall a connection for seconds, whereas each datagram is a separate attempt.
// With the kernel's timestamps, they also measure the network's queues apart from the processes' delays.

#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <variant>

#include "io/event_loop.h"
#include "io/loop_watch.h"
#include "io/socket_address.h"
#include "rpc/cluster_files.h"
#include "rpc/echo_pacer.h"
#include "rpc/transport.h"

namespace fhv {

// A reply has the size of its request, so a forged source address gains nothing.
struct EchoDatagram {
  enum class Kind : std::uint8_t { request, reply, saturation_notice };
  enum class Version : std::uint8_t { untimed = 1, timed };
  std::array<char, 4> magic{'F', 'H', 'V', 'E'};
  Version version = Version::untimed;
  Kind kind = Kind::request;
  std::array<std::uint8_t, 2> reserved{};
  std::uint64_t nonce = 0;  // In a saturation notice, the sender's NodeId.
  KeyReference reference;
  Block256 proof{};  // Covers the other fields.
  // Only a timed datagram has these. Each is on the monotonic clock of the host that writes it.
  Instant request_arrival_time;
  Instant departure_time;

  std::string_view get_encoding() const;
};

// A UDP socket that passes on the datagrams whose proof is valid under the current credential, and drops the others.
class EchoSocket {
 public:
  using Handler = std::function<void(const EchoDatagram&, const SocketAddress& sender, Instant arrival_time)>;
  using CredentialSource = std::function<std::shared_ptr<const Credential>()>;
  EchoSocket(UniqueDescriptor socket, CredentialSource get_credential, Handler handle_datagram);

  // Sets the proof. A failure counts as a lost datagram.
  void send_datagram(EchoDatagram datagram, const SocketAddress& receiver) const;

 private:
  std::optional<Block256> compute_proof(EchoDatagram datagram) const;
  Task<> receive_datagrams();

  WatchedDescriptor socket_;
  CredentialSource get_credential_;
  Handler handle_datagram_;
  TaskScope scope_;
};

// Answers requests on the UDP port of `address`, which is numeric, until it is destroyed. `files` must outlive it.
//
// It has a thread of its own, so it also answers while the current event loop waits for a CPU, but not if that is hung.
class EchoServer {
 public:
  using NoticeHandler = std::function<void(NodeId sender)>;
  // `handle_notice` runs on the current event loop.
  EchoServer(const std::string& address, const ClusterFiles& files, NoticeHandler handle_notice);
  ~EchoServer();

 private:
  // These run on the server's thread.
  Task<> serve_requests(UniqueDescriptor descriptor);
  std::shared_ptr<const Credential> get_credential();
  void post_notice(const EchoDatagram& notice);

  EventLoop& loop_ = EventLoop::get_current();
  const std::shared_ptr<NoticeHandler> handle_notice_;
  std::mutex mutex_;
  std::shared_ptr<const Credential> credential_;  // Each heartbeat of the event loop updates it.
  Instant next_heartbeat_time_;
  LoopWatch loop_watch_;
  UniqueDescriptor stop_event_;
  std::jthread thread_;
};

// `files` must outlive it.
class EchoClient {
 public:
  // Gets the time that a request and its reply spent in the network, also if the reply is too late for its answer. For
  // an untimed request that is an upper bound, which is reported only up to `max_untimed_round_trip`.
  using RoundTripObserver = std::function<void(const std::string& address, Duration round_trip)>;
  EchoClient(const ClusterFiles& files, RoundTripObserver observe_round_trip, Duration max_untimed_round_trip)
      : files_(files),
        observe_round_trip_(std::move(observe_round_trip)),
        max_untimed_round_trip_(max_untimed_round_trip) {}
  using Answer = std::variant<Future<Done>, Future<TransitTimes>>;
  // Completes `answer` if the reply arrives.
  void send_request(std::string address, Answer answer);
  void send_saturation_notice(std::string address, NodeId sender);

 private:
  struct PendingRequest {
    std::uint64_t nonce = 0;
    Instant departure_time;
    std::string address;
    Answer answer;
  };

  Task<> run_request(std::string address, EchoDatagram request);
  void handle_reply(const EchoDatagram& reply, Instant arrival_time);

  const ClusterFiles& files_;
  RoundTripObserver observe_round_trip_;
  Duration max_untimed_round_trip_;
  EchoPacer pacer_;
  std::deque<PendingRequest> pending_;  // Oldest first.
  std::map<sa_family_t, EchoSocket> sockets_;
  TaskScope scope_;
};

}  // namespace fhv
