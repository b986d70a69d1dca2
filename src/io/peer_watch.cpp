#include "io/peer_watch.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "io/event_loop.h"

namespace fhv {
namespace {

// Above what both socket buffers hold with Linux's default limits. A peer that delivers this much was still writing.
constexpr std::uint64_t kMaxBufferedSize = 16 * kMiB;
constexpr std::size_t kMaxReadAheadSize = 2 * kMaxBufferedSize;
// The stream's reader stops for good if all of its requests wait for a confirmation.
constexpr Duration kReadAheadTimeout = 5s;
constexpr std::size_t kChunkSize = 64 * kKiB;
// Input of this size that has waited this long may have filled the receive window.
constexpr int kMinWindowSize = 32 * kKiB;
constexpr Duration kStallThreshold = 50ms;
constexpr Duration kSettleInterval = 50ms;

}  // namespace

PeerWatch::State PeerWatch::get_state() const {
  // A Unix socket reports POLLHUP exactly when its peer has closed both directions.
  pollfd entry{.fd = descriptor_, .events = static_cast<short>(is_unix_ ? 0 : POLLIN | POLLRDHUP)};
  if (::poll(&entry, 1, 0) < 0) return State::has_input;
  if ((entry.revents & ~POLLIN) != 0) return State::closed;
  if (entry.revents != 0) return State::has_input;
  return get_time() < settle_deadline_ ? State::is_settling : State::open;
}

Task<bool> PeerWatch::confirm_open() {
  const std::uint64_t initial_read_size = read_size_;
  std::uint64_t last_read_size = read_size_;
  Instant progress_time = get_time();
  while (true) {
    const State state = get_state();
    if (state == State::open || state == State::closed) co_return state == State::open;
    if (read_size_ - initial_read_size > kMaxBufferedSize) co_return true;
    if (std::exchange(last_read_size, read_size_) != read_size_) progress_time = get_time();
    const bool is_full = read_ahead_size_ >= kMaxReadAheadSize;
    if (is_full && get_time() - progress_time >= kReadAheadTimeout) co_return false;
    const bool can_read = state == State::has_input && !is_full;
    if (can_read && !read_chunk()) co_return false;
    co_await sleep_for(can_read ? 0ms : 1ms);
  }
}

std::uint64_t PeerWatch::get_acknowledged_size() const {
  int unacknowledged_size = 0;
  return ::ioctl(descriptor_, SIOCOUTQ, &unacknowledged_size) == 0 ? written_size_ - unacknowledged_size : 0;
}

std::size_t PeerWatch::prepare_read(std::span<char> buffer) {
  if (read_ahead_.empty()) {
    detect_stalled_input();
    return 0;
  }
  const std::size_t count = read_ahead_.front().view().copy(buffer.data(), buffer.size());
  read_ahead_.front() = read_ahead_.front().slice(count);
  if (read_ahead_.front().empty()) read_ahead_.pop_front();
  read_ahead_size_ -= count;
  return count;
}

// After a stall, such as a freeze of this process, the socket can be empty between two segments of the peer's backlog.
void PeerWatch::detect_stalled_input() {
  const Instant now = get_time();
  if (is_unix_ || now - std::exchange(last_read_time_, now) < kStallThreshold) return;
  int unread_size = 0;
  tcp_info info{};
  socklen_t info_size = sizeof info;
  if (::ioctl(descriptor_, FIONREAD, &unread_size) != 0 || unread_size < kMinWindowSize ||
      ::getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &info_size) != 0) {
    return;
  }
  if (info.tcpi_last_data_recv * 1ms >= kStallThreshold) settle_deadline_ = now + kSettleInterval + info.tcpi_rtt * 2us;
}

// Returns false if the connection has failed.
bool PeerWatch::read_chunk() {
  detect_stalled_input();
  const Bytes chunk = Bytes::allocate(kChunkSize);
  const ssize_t count = ::recv(descriptor_, chunk.mutable_data(), chunk.size(), 0);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  read_ahead_.push_back(Bytes::copy_from(chunk.view().substr(0, count)));
  read_ahead_size_ += count;
  read_size_ += count;
  readiness_.readable.notify_all();
  return true;
}

}  // namespace fhv
