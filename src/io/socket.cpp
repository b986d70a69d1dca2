// Stream and Listener on non-blocking sockets.

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include <array>
#include <climits>
#include <filesystem>

#include "base/log.h"
#include "base/try.h"
#include "io/event_loop.h"
#include "io/future.h"
#include "io/peer_watch.h"
#include "io/socket_address.h"
#include "io/stream.h"

namespace fhv {
namespace {

constexpr Duration kAcceptRetryInterval = 100ms;
// The minimum that RFC 8305 recommends between the connection attempts to two addresses of a host.
constexpr Duration kNextAddressDelay = 100ms;
// A socket that always has data must not keep the other coroutines of the thread from running.
constexpr int kMaxReadsWithoutSuspension = 16;
// A reader that expects more still wakes at this size, so that its work overlaps the arrival of the rest.
constexpr std::size_t kMaxLowWatermark = 256 * kKiB;

void enable_option(int descriptor, int level, int option) {
  const int value = 1;
  ::setsockopt(descriptor, level, option, &value, sizeof value);
}

// Requests are bursts on mostly idle connections, which BBR delays with timers and a window sized for the shortest
// round trip. It is replaced with CUBIC, or with Reno, which needs no privilege. Loopback has no congestion at all.
void select_congestion_control(int descriptor, const SocketAddress& address) {
  const auto set_algorithm = [&](std::string_view name) {
    return ::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  };
  std::array<char, 17> current{};
  socklen_t size = current.size() - 1;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, current.data(), &size);
  const bool is_bbr = std::string_view(current.data()).starts_with("bbr");
  if (address.is_local() || (is_bbr && !set_algorithm("cubic"))) set_algorithm("reno");
}

UniqueDescriptor create_socket(const SocketAddress& address) {
  UniqueDescriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket && !address.is_unix()) {
    enable_option(socket.get(), IPPROTO_TCP, TCP_NODELAY);  // Accepted sockets inherit it.
    // On outgoing sockets too, so that an ephemeral port in TIME_WAIT does not block a listener.
    enable_option(socket.get(), SOL_SOCKET, SO_REUSEADDR);
    select_congestion_control(socket.get(), address);
  }
  return socket;
}

// Linux doubles a process's descriptor table on demand, and with several threads each doubling waits for an RCU grace
// period: 10 to 30 ms on the event loop. A server therefore grows it once, to cover the connections of a full fleet.
void reserve_descriptor_table(int descriptor) {
  constexpr long kDescriptorCount = 8192;
  const long highest = std::min(kDescriptorCount, ::sysconf(_SC_OPEN_MAX)) - 1;
  const UniqueDescriptor duplicate(::fcntl(descriptor, F_DUPFD_CLOEXEC, highest));
}

SocketAddress get_local_address(int descriptor) {
  SocketAddress address;
  ::getsockname(descriptor, address.get_pointer(), &address.length);
  return address;
}

// Removes `byte_count` bytes from the front of `chain`, and the empty elements that follow them.
void consume_bytes(std::span<Bytes>& chain, std::size_t byte_count) {
  while (!chain.empty() && chain.front().size() <= byte_count) {
    byte_count -= std::exchange(chain.front(), {}).size();
    chain = chain.subspan(1);
  }
  if (byte_count > 0) chain.front() = chain.front().slice(byte_count);
}

ssize_t send_chain(int descriptor, std::span<const Bytes> chain) {
  std::array<iovec, IOV_MAX> vectors;
  const std::size_t count = std::min(chain.size(), vectors.size());
  for (std::size_t index = 0; index < count; ++index) {
    vectors[index] = {chain[index].mutable_data(), chain[index].size()};
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
  return ::sendmsg(descriptor, &message, MSG_NOSIGNAL);
}

class SocketStream final : public Stream {
 public:
  SocketStream(UniqueDescriptor socket, const SocketAddress& peer)
      : socket_(std::move(socket)), peer_host_(peer.format_host()), is_unix_(peer.is_unix()) {
    attach_to_loop();
  }
  ~SocketStream() override { detach_from_loop(); }

  Readiness& get_readiness() const { return *readiness_; }

  void attach_to_loop() override {
    loop_ = &EventLoop::get_current();
    readiness_ = &loop_->watch_descriptor(socket_.get());
  }

  void detach_from_loop() override {
    watch_.reset();
    if (loop_ != nullptr) std::exchange(loop_, nullptr)->forget_descriptor(socket_.get());
  }

  void expect_input(std::size_t byte_count) override { expected_size_ = byte_count; }

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override {
    Readiness& readiness = get_readiness();
    const std::size_t expected_size = std::exchange(expected_size_, 0);
    if (readiness.is_readable && ++reads_without_suspension_ > kMaxReadsWithoutSuspension) {
      co_await sleep_for(0s);
      reads_without_suspension_ = 0;
    }
    while (true) {
      if (!readiness.is_readable && !(watch_ && watch_->has_read_ahead())) {
        set_low_watermark(static_cast<int>(std::clamp<std::size_t>(expected_size, 1, kMaxLowWatermark)));
        co_await readiness.readable.wait();
        reads_without_suspension_ = 0;
      }
      if (const std::size_t count = watch_ ? watch_->prepare_read(buffer) : 0; count > 0) co_return count;
      const ssize_t count = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (count < 0 && errno != EAGAIN) co_return make_system_error(errno, "recv");
      // A short read has emptied the socket, which saves the call that would return EAGAIN.
      readiness.is_readable = count >= 0 && (readiness.is_hung_up || static_cast<std::size_t>(count) == buffer.size());
      if (count < 0) continue;
      read_size_ += count;
      co_return count;
    }
  }

  Task<Status> write_all(ByteChain chain) override {
    std::span<Bytes> remaining = chain;
    consume_bytes(remaining, 0);
    while (!remaining.empty()) {
      if (const ssize_t count = send_chain(socket_.get(), remaining); count >= 0) {
        consume_bytes(remaining, count);
        written_size_ += count;
      } else if (errno == EAGAIN) {
        co_await get_readiness().writable.wait();
      } else {
        co_return make_system_error(errno, "sendmsg");
      }
    }
    co_return Status{};
  }

  void shut_down() override { ::shutdown(socket_.get(), SHUT_RDWR); }
  std::string get_peer_host() const override { return peer_host_; }
  int get_descriptor() const override { return socket_.get(); }
  // A blocked writer wakes only when a third of the send buffer is free, which can be megabytes.
  std::uint64_t get_transferred_size() const override {
    int queued_size = 0;
    ::ioctl(socket_.get(), SIOCOUTQ, &queued_size);
    return read_size_ + written_size_ - std::min<std::uint64_t>(written_size_, queued_size);
  }
  PeerWatch* watch_peer() override {
    if (!watch_)
      watch_ = std::make_unique<PeerWatch>(socket_.get(), is_unix_, get_readiness(), read_size_, written_size_);
    return watch_.get();
  }

 private:
  // If that many bytes have already arrived, the kernel reports a new edge.
  void set_low_watermark(int byte_count) {
    if (std::exchange(low_watermark_, byte_count) == byte_count) return;
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, &byte_count, sizeof byte_count);
  }

  UniqueDescriptor socket_;
  EventLoop* loop_ = nullptr;
  Readiness* readiness_ = nullptr;
  std::size_t expected_size_ = 0;
  int low_watermark_ = 1;
  std::string peer_host_;
  bool is_unix_;
  std::uint64_t read_size_ = 0;
  std::uint64_t written_size_ = 0;
  std::unique_ptr<PeerWatch> watch_;
  int reads_without_suspension_ = 0;
};

const char* get_unix_path(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr_un&>(address.storage).sun_path;
}

class SocketListener final : public Listener {
 public:
  explicit SocketListener(UniqueDescriptor socket)
      : socket_(std::move(socket)), address_(get_local_address(socket_.get())) {}
  ~SocketListener() override {
    if (address_.is_unix()) ::unlink(get_unix_path(address_));
  }

  Task<std::unique_ptr<Stream>> accept_stream() override {
    while (true) {
      SocketAddress peer;
      UniqueDescriptor socket(::accept4(socket_.get(), peer.get_pointer(), &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket) co_return std::make_unique<SocketStream>(std::move(socket), peer);
      if (const int error = errno; error == EAGAIN) {
        co_await socket_.get_readiness().readable.wait();
      } else if (error != ECONNABORTED) {
        log_message(LogLevel::warning, "{}", make_system_error(error, "accept on " + get_address()).error().message);
        co_await sleep_for(kAcceptRetryInterval);
      }
    }
  }
  std::string get_address() const override { return address_.format_address(); }
  bool is_local_only() const override { return address_.is_local(); }

 private:
  WatchedDescriptor socket_;
  SocketAddress address_;
};

// Removes the socket file that a killed process left. A file with a live listener, or of another type, stays.
void remove_stale_socket(const SocketAddress& address) {
  std::error_code error;
  if (!std::filesystem::is_socket(get_unix_path(address), error)) return;
  const UniqueDescriptor probe = create_socket(address);
  if (::connect(probe.get(), address.get_pointer(), address.length) != 0 && errno == ECONNREFUSED) {
    ::unlink(get_unix_path(address));
  }
}

// The stream, or an errno value.
using ConnectResult = std::expected<std::unique_ptr<Stream>, int>;

Task<ConnectResult> connect_socket(SocketAddress address) {
  UniqueDescriptor socket = create_socket(address);
  if (!socket) co_return std::unexpected(errno);
  const int descriptor = socket.get();
  int error = ::connect(descriptor, address.get_pointer(), address.length) == 0 ? 0 : errno;
  if (error != 0 && error != EINPROGRESS) co_return std::unexpected(error);
  auto stream = std::make_unique<SocketStream>(std::move(socket), address);
  if (error == EINPROGRESS) {
    co_await stream->get_readiness().writable.wait();
    socklen_t length = sizeof error;
    ::getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &length);
    if (error != 0) co_return std::unexpected(error);
    // TCP connects a socket to itself if nothing listens and the kernel picks the destination port as the source port.
    if (get_local_address(descriptor).format_address() == address.format_address()) {
      co_return std::unexpected(ECONNREFUSED);
    }
  }
  co_return stream;
}

// Sets `result` on success, or if this is the last of `remaining_count` attempts to fail.
Task<Done> run_attempt(SocketAddress address, std::size_t& remaining_count, Future<ConnectResult> result) {
  ConnectResult stream = co_await connect_socket(address);
  if (stream || --remaining_count == 0) result.set_value(std::move(stream));
  co_return Done{};
}

// Yields the first stream that connects, or the errno value of the last failure. An address that drops packets never
// fails within the caller's timeout, so its attempt continues beside those of the following addresses.
Task<ConnectResult> connect_any_socket(std::vector<SocketAddress> addresses) {
  if (addresses.size() == 1) co_return co_await connect_socket(addresses.front());
  const Future<ConnectResult> result;
  std::size_t remaining_count = addresses.size();
  TaskScope attempts;
  for (const SocketAddress& address : addresses) {
    if (result.is_ready()) break;
    const Future<Done> attempt = start_task(attempts, run_attempt(address, remaining_count, result));
    co_await attempt.wait_for(kNextAddressDelay);
  }
  co_return co_await result;
}

Result<UniqueDescriptor> bind_socket(const std::string& address, bool is_shared) {
  const auto resolved = resolve_address(address, true);
  if (!resolved) return std::unexpected(resolved.error());
  const SocketAddress& local = resolved->front();
  if (local.is_unix()) remove_stale_socket(local);
  UniqueDescriptor socket = create_socket(local);
  if (socket) reserve_descriptor_table(socket.get());
  if (socket && is_shared && !local.is_unix()) enable_option(socket.get(), SOL_SOCKET, SO_REUSEPORT);
  if (!socket || ::bind(socket.get(), local.get_pointer(), local.length) != 0) {
    const int error = errno;
    return make_system_error(error, "listen on " + address);
  }
  return socket;
}

}  // namespace

Result<std::unique_ptr<Listener>> open_listener(const std::string& address, bool is_shared) {
  FHV_TRY_VALUE(return, socket, bind_socket(address, is_shared));
  if (::listen(socket.get(), SOMAXCONN) != 0) {
    const int error = errno;
    return make_system_error(error, "listen on " + address);
  }
  return std::make_unique<SocketListener>(std::move(socket));
}

Result<std::string> check_listen_address(const std::string& address) {
  FHV_TRY_VALUE(return, socket, bind_socket(address, /*is_shared=*/false));
  return SocketListener(std::move(socket)).get_address();
}

Task<Result<std::unique_ptr<Stream>>> connect_stream(std::string address) {
  const Result<std::vector<SocketAddress>> resolved = co_await look_up_address(address);
  if (!resolved) co_return make_error(ErrorCode::unreachable, "{}", resolved.error().message);
  auto stream = co_await connect_any_socket(*resolved);
  if (stream) co_return std::move(*stream);
  co_return make_error(ErrorCode::unreachable, "{}",
                       make_system_error(stream.error(), "connect to " + address).error().message);
}

std::unique_ptr<Stream> adopt_socket(UniqueDescriptor socket) {
  SocketAddress peer;
  ::getpeername(socket.get(), peer.get_pointer(), &peer.length);
  return std::make_unique<SocketStream>(std::move(socket), peer);
}

bool is_peer_local(const Stream& stream) {
  SocketAddress peer;
  return ::getpeername(stream.get_descriptor(), peer.get_pointer(), &peer.length) == 0 && peer.is_local();
}

}  // namespace fhv
