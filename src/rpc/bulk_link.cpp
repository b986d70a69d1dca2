#include "rpc/bulk_link.h"

#include <netinet/in.h>

#include "io/background.h"

namespace fhv {
namespace {

// Only a peer that has stopped reading causes such a wait.
constexpr Duration kBacklogPollInterval = 2ms;

// Lets priority queues in the host and in switches send tenants' packets first. Only the end that sends the data is
// marked: the requests and acknowledgements of the other must not queue behind its own host's transfers.
void mark_as_bulk_traffic(const Stream& socket) {
  constexpr int kTrafficClass = 0x20;  // DSCP CS1.
  constexpr int kPriority = 2;         // TC_PRIO_BULK. Setting IP_TOS resets it, so it comes last.
  ::setsockopt(socket.get_descriptor(), IPPROTO_IPV6, IPV6_TCLASS, &kTrafficClass, sizeof kTrafficClass);
  ::setsockopt(socket.get_descriptor(), IPPROTO_IP, IP_TOS, &kTrafficClass, sizeof kTrafficClass);
  ::setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_PRIORITY, &kPriority, sizeof kPriority);
}

Task<> read_frames(Stream& socket, Stream& stream, Mailbox<Result<Frame>>& frames) {
  socket.attach_to_loop();
  // The socket may be destroyed on the other thread.
  const std::unique_ptr<Stream, decltype([](Stream* attached) { attached->detach_from_loop(); })> attachment(&socket);
  BufferedReader reader(stream, ReadPattern::large_messages);
  for (bool is_open = true; is_open;) {
    Result<Frame> frame = co_await read_frame(reader, kMaxFrameBodySize);
    is_open = frame.has_value();
    frames.push(std::move(frame));
  }
}

}  // namespace

BulkReceiver::BulkReceiver(std::shared_ptr<Stream> socket, const Session& session) : socket_(std::move(socket)) {
  socket_->detach_from_loop();
  start_background_task(
      [socket = socket_, session, frames = frames_] { return read_frames(*socket, session.get_stream(), *frames); });
}

Task<Result<Frame>> BulkReceiver::receive_frame() {
  Result<Frame> frame = co_await reader_.receive();
  if (frame) count_received_frame(frame->header);
  co_return frame;
}

BulkSender::BulkSender(std::shared_ptr<Stream> socket, const Session& session) : socket_(std::move(socket)) {
  mark_as_bulk_traffic(*socket_);
  start_background_task(
      [socket = socket_, session, queue = queue_] { return write_frames(session.get_stream(), *queue); });
}

BulkSender::~BulkSender() {
  socket_->shut_down();
  socket_->detach_from_loop();  // The socket may be destroyed on the other thread.
  queue_->frames.push({});
}

void BulkSender::enqueue(ByteChain frame) {
  queue_->byte_count += get_total_size(frame);
  queue_->frames.push(std::move(frame));
}

Task<> BulkSender::wait_for_backlog(std::size_t byte_count) const {
  while (get_backlog_size() > byte_count) co_await sleep_for(kBacklogPollInterval);
}

// After an error it discards the frames, so that the backlog still ends.
Task<> BulkSender::write_frames(Stream& stream, Queue& queue) {
  MailboxReader reader(queue.frames);
  for (bool is_open = true;;) {
    ByteChain frame = co_await reader.receive();
    if (frame.empty()) co_return;
    const std::size_t size = get_total_size(frame);
    if (is_open) is_open = (co_await stream.write_all(std::move(frame))).has_value();
    if (!is_open) stream.shut_down();
    queue.byte_count -= size;
    // The thread's other connections must not wait for this one's backlog.
    if (queue.byte_count > 0) co_await sleep_for(0s);
  }
}

}  // namespace fhv
