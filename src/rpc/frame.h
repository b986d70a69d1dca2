#pragma once

#include "io/deadline_timer.h"
#include "io/stream.h"
#include "rpc/transport.h"

namespace fhv {

inline constexpr std::size_t kMaxFrameBodySize = 48 * kMiB;

// The values are part of the wire format: append only.
enum class FrameKind : std::uint8_t {
  authenticate = 1,  // The client's first frame, repeated when its credential changes. It has no reply.
  request,
  reply,
  error,      // The body is an encoded Error.
  rejection,  // The same, for a request that was refused because the connection's credential is no longer valid.
};

// A request with this method is a wake-up, and gets no reply.
inline constexpr std::uint16_t kWakeupMethod = 0;

// Little endian.
struct FrameHeader {
  std::uint32_t body_size = 0;
  FrameKind kind = FrameKind::request;
  Channel channel = Channel::control;  // Repeated in the response.
  std::uint16_t method = 0;
  std::uint64_t call_id = 0;  // Chosen by the client and repeated in the response.
};
static_assert(sizeof(FrameHeader) == 16);

struct Frame {
  FrameHeader header;
  Bytes body;
};

// Counts the foreground frames that this thread has made, and those whose header it has read.
Traffic get_thread_foreground_traffic();

// To be called for each frame that a connection sends or receives.
inline void report_frame(Channel channel, MessageEvent event) {
  if (is_foreground(channel)) Scheduler::get_current().record_foreground_message(event);
  // Polling would take the CPUs, or their other hardware threads, from a fast transfer.
  if (channel == Channel::background) Scheduler::get_current().record_deep_queue();
}

// Sets header.body_size. Precondition: `body` has at most kMaxFrameBodySize bytes.
ByteChain make_frame(FrameHeader header, ByteChain body);

// Fails before allocating if the body is larger than `max_body_size`. While a body is incomplete, `stall_timer`, if
// given, has a deadline that grows with the body's size.
Task<Result<Frame>> read_frame(BufferedReader& reader, std::size_t max_body_size, DeadlineTimer* stall_timer = nullptr);

}  // namespace fhv
