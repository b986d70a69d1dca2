#include "rpc/frame.h"

#include <atomic>
#include <cstring>

#include "rpc/crypto.h"

namespace fhv {
namespace {

constexpr Duration kMinimumBodyTimeout = 30s;
constexpr std::size_t kMinimumBytesPerSecond = 16 * kKiB;

// The headers of TLS, TCP, IP and Ethernet around a small frame.
constexpr std::size_t kFrameOverhead = 100;

thread_local Traffic foreground_traffic;
std::atomic<std::uint64_t> bulk_received_bytes;

void count_received_frame(const FrameHeader& header) {
  if (is_foreground(header.channel)) {
    foreground_traffic.received_bytes += header.body_size + kFrameOverhead;
  } else {
    bulk_received_bytes += header.body_size + kFrameOverhead;
  }
}

}  // namespace

Traffic get_thread_foreground_traffic() {
  return {foreground_traffic.sent_bytes, foreground_traffic.received_bytes, bulk_received_bytes};
}

ByteChain make_frame(FrameHeader header, ByteChain body) {
  header.body_size = get_total_size(body);
  if (is_foreground(header.channel)) foreground_traffic.sent_bytes += header.body_size + kFrameOverhead;
  body.insert(body.begin(), Bytes::copy_from(view_as_bytes(header)));
  return body;
}

Task<Result<Frame>> read_frame(BufferedReader& reader, std::size_t max_body_size, DeadlineTimer* stall_timer) {
  Frame frame;
  Result<Bytes> bytes = co_await reader.read_exactly(sizeof frame.header);
  if (!bytes) co_return std::unexpected(std::move(bytes.error()));
  std::memcpy(&frame.header, bytes->data(), sizeof frame.header);
  const std::size_t body_size = frame.header.body_size;
  if (body_size > max_body_size) {
    co_return make_error(ErrorCode::corrupt, "frame of {} bytes exceeds the limit of {}", body_size, max_body_size);
  }
  count_received_frame(frame.header);
  if (std::optional<Bytes> body = reader.take_buffered(body_size)) {
    frame.body = std::move(*body);
    co_return frame;
  }
  if (stall_timer != nullptr) stall_timer->set_timeout(kMinimumBodyTimeout + 1s * (body_size / kMinimumBytesPerSecond));
  bytes = co_await reader.read_exactly(body_size);
  if (stall_timer != nullptr) stall_timer->clear_deadline();
  if (!bytes) co_return std::unexpected(std::move(bytes.error()));
  frame.body = std::move(*bytes);
  co_return frame;
}

}  // namespace fhv
