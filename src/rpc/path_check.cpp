#include "rpc/path_check.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "io/future.h"
#include "io/saturation_meter.h"

namespace fhv {
namespace {

// A slower connection shows congestion, which explains the retransmissions.
constexpr Duration kConnectTimeout = 250ms;
constexpr Duration kAcknowledgementTimeout = 2 * kConnectTimeout;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kFirstRetryInterval = 2s;
constexpr int kMinRetransmissionCount = 2;

// All zeros unless `socket` is a TCP socket.
tcp_info get_tcp_info(const Stream& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

Task<bool> can_connect(std::string address) {
  const auto stream = co_await await_with_timeout(connect_stream(std::move(address)), kConnectTimeout);
  co_return stream && stream->has_value();
}

}  // namespace

Task<bool> is_connection_dropped(const Stream& socket, std::string address) {
  const std::uint64_t acknowledged_bytes = get_tcp_info(socket).tcpi_bytes_acked;
  const auto is_stalled = [&] {
    const tcp_info info = get_tcp_info(socket);
    return info.tcpi_retransmits >= kMinRetransmissionCount && info.tcpi_bytes_acked == acknowledged_bytes;
  };
  for (Duration interval = kFirstRetryInterval;; interval *= 2) {
    if (!is_stalled()) co_return false;
    // On a saturated host every connection stalls, and each test would add to the queue.
    if (!is_host_saturated() && co_await can_connect(address)) break;
    co_await sleep_for(draw_jitter(interval));
  }
  // A partition may have just ended, so only a later retransmission tests the connection.
  const int retransmission_count = get_tcp_info(socket).tcpi_retransmits;
  while (is_stalled() && get_tcp_info(socket).tcpi_retransmits == retransmission_count)
    co_await sleep_for(kPollInterval);
  co_await sleep_for(kAcknowledgementTimeout);
  co_return is_stalled();
}

}  // namespace fhv
