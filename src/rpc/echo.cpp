#include "rpc/echo.h"

#include "base/log.h"

namespace fhv {
namespace {

// A later reply says too little about the present.
constexpr Duration kRequestLifetime = 5s;
constexpr int kMaxReceivesWithoutSuspension = 64;

UniqueDescriptor create_datagram_socket(sa_family_t family) {
  return UniqueDescriptor(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

EchoSocket::EchoSocket(UniqueDescriptor socket, const ClusterFiles& files, Handler handle_datagram)
    : socket_(std::move(socket)), files_(files), handle_datagram_(std::move(handle_datagram)) {
  scope_.spawn(receive_datagrams());
}

std::optional<Block256> EchoSocket::compute_proof(EchoDatagram datagram) const {
  datagram.proof = {};
  return files_.get_credential()->derive_key(datagram.reference).transform([&](const Block256& key) {
    return compute_mac(key, "fhv echo proof", view_as_bytes(datagram));
  });
}

void EchoSocket::send_datagram(EchoDatagram datagram, const SocketAddress& receiver) const {
  const std::optional<Block256> proof = compute_proof(datagram);
  if (!proof) return;
  datagram.proof = *proof;
  ::sendto(socket_.get(), &datagram, sizeof datagram, 0, receiver.get_pointer(), receiver.length);
}

Task<> EchoSocket::receive_datagrams() {
  for (int receive_count = 1;; ++receive_count) {
    EchoDatagram datagram;
    SocketAddress sender;
    // With MSG_TRUNC, the result is the size of the whole datagram.
    const ssize_t size =
        ::recvfrom(socket_.get(), &datagram, sizeof datagram, MSG_TRUNC, sender.get_pointer(), &sender.length);
    if (size == sizeof datagram && datagram.magic == EchoDatagram{}.magic) {
      const std::optional<Block256> proof = compute_proof(datagram);
      if (proof && is_same_secret(*proof, datagram.proof)) handle_datagram_(datagram, sender);
    }
    if (size < 0 && errno == EAGAIN) {
      co_await socket_.get_readiness().readable.wait();
      receive_count = 0;
    } else if (receive_count == kMaxReceivesWithoutSuspension) {
      co_await sleep_for(0s);
      receive_count = 0;
    }
  }
}

EchoServer::EchoServer(const std::string& address, const ClusterFiles& files) {
  const SocketAddress local = resolve_address(address, false).value().front();
  if (local.is_unix()) return;
  UniqueDescriptor socket = create_datagram_socket(local.storage.ss_family);
  if (!socket || ::bind(socket.get(), local.get_pointer(), local.length) != 0) {
    const int error = errno;
    log_message(LogLevel::warning, "{}; peers may take a congested link for a failure of this node",
                make_system_error(error, "bind UDP address " + address).error().message);
    return;
  }
  socket_.emplace(std::move(socket), files, [this](EchoDatagram datagram, const SocketAddress& sender) {
    if (std::exchange(datagram.kind, EchoDatagram::Kind::reply) == EchoDatagram::Kind::request) {
      socket_->send_datagram(datagram, sender);
    }
  });
}

void EchoClient::send_request(std::string address, Future<Done> answered) {
  while (!pending_.empty() && pending_.front().expiry_time <= get_time()) pending_.pop_front();
  pending_.push_back({draw_random(), get_time() + kRequestLifetime, std::move(answered)});
  scope_.spawn(run_request(std::move(address), pending_.back().nonce));
}

Task<> EchoClient::run_request(std::string address, std::uint64_t nonce) {
  const Result<std::vector<SocketAddress>> receivers = co_await look_up_address(std::move(address));
  if (!receivers) co_return;
  for (const SocketAddress& receiver : *receivers) {
    if (receiver.is_unix()) continue;
    const sa_family_t family = receiver.storage.ss_family;
    if (!sockets_.contains(family)) {
      UniqueDescriptor socket = create_datagram_socket(family);
      if (!socket) continue;
      sockets_.try_emplace(family, std::move(socket), files_,
                           [this](const EchoDatagram& reply, const SocketAddress&) { handle_reply(reply); });
    }
    sockets_.at(family).send_datagram({.nonce = nonce, .reference = files_.get_credential()->reference}, receiver);
  }
}

void EchoClient::handle_reply(const EchoDatagram& reply) {
  // A tenant's key proves nothing about a node.
  if (reply.kind != EchoDatagram::Kind::reply || reply.reference != files_.get_credential()->reference) return;
  const auto request = std::ranges::find(pending_, reply.nonce, &PendingRequest::nonce);
  if (request != pending_.end() && get_time() < request->expiry_time) request->answered.set_value({});
}

}  // namespace fhv
