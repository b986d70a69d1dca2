#include "rpc/echo.h"

#include <sys/eventfd.h>

#include <cstring>
#include <ranges>

#include "base/log.h"
#include "io/background.h"

namespace fhv {
namespace {

// A later reply says too little about the present.
constexpr Duration kRequestLifetime = 5s;
// For this long, a reply still shows the length of a queue.
constexpr Duration kRequestRetention = 2min;
constexpr Duration kHeartbeatInterval = 100ms;  // While datagrams arrive.
constexpr int kMaxReceivesWithoutSuspension = 64;

UniqueDescriptor create_datagram_socket(sa_family_t family) {
  UniqueDescriptor socket(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  constexpr int kEnabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &kEnabled, sizeof kEnabled);
  return socket;
}

// The kernel's timestamp is on the real-time clock, which can step, so only its age is used.
Instant get_arrival_time(const msghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return get_time();
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(control), sizeof timestamp);
  const Duration age =
      std::chrono::system_clock::now().time_since_epoch() - timestamp.tv_sec * 1s - timestamp.tv_nsec * 1ns;
  return get_time() - std::clamp<Duration>(age, 0s, kRequestLifetime);
}

}  // namespace

std::string_view EchoDatagram::get_encoding() const {
  return view_as_bytes(*this).substr(0, sizeof *this - (version == Version::timed ? 0 : 2 * sizeof(Instant)));
}

EchoSocket::EchoSocket(UniqueDescriptor socket, CredentialSource get_credential, Handler handle_datagram)
    : socket_(std::move(socket)),
      get_credential_(std::move(get_credential)),
      handle_datagram_(std::move(handle_datagram)) {
  scope_.spawn(receive_datagrams());
}

std::optional<Block256> EchoSocket::compute_proof(EchoDatagram datagram) const {
  datagram.proof = {};
  const std::shared_ptr<const Credential> credential = get_credential_();
  // An issued credential has only its own key.
  const std::optional<Block256> key =
      datagram.reference == credential->reference ? credential->key : credential->derive_key(datagram.reference);
  if (!key) return std::nullopt;
  return compute_mac(*key, "fhv echo proof", datagram.get_encoding());
}

void EchoSocket::send_datagram(EchoDatagram datagram, const SocketAddress& receiver) const {
  const std::optional<Block256> proof = compute_proof(datagram);
  if (!proof) return;
  datagram.proof = *proof;
  ::sendto(socket_.get(), &datagram, datagram.get_encoding().size(), 0, receiver.get_pointer(), receiver.length);
}

Task<> EchoSocket::receive_datagrams() {
  for (int receive_count = 1;; ++receive_count) {
    EchoDatagram datagram;
    SocketAddress sender;
    iovec vector{&datagram, sizeof datagram};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{sender.get_pointer(), sender.length, &vector, 1, control.data(), control.size(), 0};
    // With MSG_TRUNC, the result is the size of the whole datagram.
    const ssize_t size = ::recvmsg(socket_.get(), &message, MSG_TRUNC);
    if (size == std::ssize(datagram.get_encoding()) && datagram.magic == EchoDatagram{}.magic) {
      sender.length = message.msg_namelen;
      const std::optional<Block256> proof = compute_proof(datagram);
      if (proof && is_same_secret(*proof, datagram.proof))
        handle_datagram_(datagram, sender, get_arrival_time(message));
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

EchoServer::EchoServer(const std::string& address, const ClusterFiles& files, NoticeHandler handle_notice)
    : handle_notice_(std::make_shared<NoticeHandler>(std::move(handle_notice))),
      credential_(files.get_credential()),
      loop_watch_([this, &files] {
        const std::scoped_lock lock(mutex_);
        credential_ = files.get_credential();
      }),
      stop_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  FHV_CHECK(static_cast<bool>(stop_event_));
  const SocketAddress local = resolve_address(address, false).value().front();
  if (local.is_unix()) return;
  UniqueDescriptor socket = create_datagram_socket(local.storage.ss_family);
  if (!socket || ::bind(socket.get(), local.get_pointer(), local.length) != 0) {
    const int error = errno;
    log_message(LogLevel::warning, "{}; peers may take a congested link for a failure of this node",
                make_system_error(error, "bind UDP address " + address).error().message);
    return;
  }
  thread_ = std::jthread([this, socket = std::move(socket), descriptors = EventLoop::open_descriptors()]() mutable {
    ::pthread_setname_np(::pthread_self(), "fhv-echo");
    shorten_time_slice();
    EventLoop loop(std::move(descriptors));
    loop.run(serve_requests(std::move(socket)));
  });
}

EchoServer::~EchoServer() { ::eventfd_write(stop_event_.get(), 1); }

Task<> EchoServer::serve_requests(UniqueDescriptor descriptor) {
  std::optional<EchoSocket> socket;
  const auto answer_request = [&](EchoDatagram datagram, const SocketAddress& sender, Instant arrival_time) {
    if (datagram.kind == EchoDatagram::Kind::saturation_notice) post_notice(datagram);
    if (datagram.kind != EchoDatagram::Kind::request || loop_watch_.is_loop_hung()) return;
    datagram.kind = EchoDatagram::Kind::reply;
    datagram.request_arrival_time = arrival_time;
    datagram.departure_time = get_time();
    socket->send_datagram(datagram, sender);
  };
  socket.emplace(std::move(descriptor), [this] { return get_credential(); }, answer_request);
  co_await EventLoop::get_current().wait_readable(stop_event_.get());
}

std::shared_ptr<const Credential> EchoServer::get_credential() {
  if (const Instant now = get_time(); now >= next_heartbeat_time_) {
    next_heartbeat_time_ = now + kHeartbeatInterval;
    loop_watch_.post_heartbeat();
  }
  const std::scoped_lock lock(mutex_);
  return credential_;
}

void EchoServer::post_notice(const EchoDatagram& notice) {
  // A tenant must not delay failovers.
  if (notice.reference.grant_digest != get_credential()->reference.grant_digest) return;
  loop_.post([posted = std::weak_ptr(handle_notice_), sender = NodeId{notice.nonce}] {
    if (const std::shared_ptr<NoticeHandler> handle_notice = posted.lock()) (*handle_notice)(sender);
  });
}

void EchoClient::send_saturation_notice(std::string address, NodeId sender) {
  scope_.spawn(run_request(std::move(address), {.kind = EchoDatagram::Kind::saturation_notice,
                                                .nonce = sender.value,
                                                .reference = files_.get_credential()->reference}));
}

void EchoClient::send_request(std::string address, Answer answer) {
  if (const auto* done = std::get_if<Future<Done>>(&answer); done != nullptr && !pacer_.admit_request(address, *done))
    return;
  while (!pending_.empty() && pending_.front().departure_time + kRequestRetention <= get_time()) pending_.pop_front();
  EchoDatagram request{.nonce = draw_random(), .reference = files_.get_credential()->reference};
  if (std::holds_alternative<Future<TransitTimes>>(answer)) request.version = EchoDatagram::Version::timed;
  pending_.push_back({request.nonce, get_time(), address, std::move(answer)});
  scope_.spawn(run_request(std::move(address), request));
}

Task<> EchoClient::run_request(std::string address, EchoDatagram request) {
  const Result<std::vector<SocketAddress>> receivers = co_await look_up_address(std::move(address));
  if (!receivers) co_return;
  for (const SocketAddress& receiver : *receivers) {
    if (receiver.is_unix()) continue;
    const sa_family_t family = receiver.storage.ss_family;
    if (!sockets_.contains(family)) {
      UniqueDescriptor socket = create_datagram_socket(family);
      if (!socket) continue;
      sockets_.try_emplace(
          family, std::move(socket), [this] { return files_.get_credential(); },
          [this](const EchoDatagram& reply, const SocketAddress&, Instant arrival_time) {
            handle_reply(reply, arrival_time);
          });
    }
    sockets_.at(family).send_datagram(request, receiver);
  }
}

void EchoClient::handle_reply(const EchoDatagram& reply, Instant arrival_time) {
  // A tenant's key proves nothing about a node.
  if (reply.kind != EchoDatagram::Kind::reply || reply.reference != files_.get_credential()->reference) return;
  const auto request = std::ranges::find(pending_.rbegin(), pending_.rend(), reply.nonce, &PendingRequest::nonce);
  if (request == pending_.rend()) return;
  const Duration age = get_time() - request->departure_time;
  if (const auto* answer = std::get_if<Future<TransitTimes>>(&request->answer)) {
    const TransitTimes times{reply.request_arrival_time - request->departure_time, arrival_time - reply.departure_time};
    observe_round_trip_(request->address, times.outbound + times.inbound);
    if (age < kRequestLifetime) answer->set_value(times);
  } else {
    pacer_.record_reply(request->address, arrival_time - request->departure_time, age < kRequestLifetime);
    if (age <= max_untimed_round_trip_) observe_round_trip_(request->address, age);
    if (age < kRequestLifetime) std::get<Future<Done>>(request->answer).set_value({});
  }
  pending_.erase(std::next(request).base());
}

}  // namespace fhv
