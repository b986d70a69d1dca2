// The FrameLink of Channel::bulk. Credentials, timeouts and all but the bulk handlers stay with its owner's event loop.

#include <sys/socket.h>

#include <deque>

#include "io/background_threads.h"
#include "io/mailbox.h"
#include "rpc/call_metrics.h"
#include "rpc/frame_link.h"

namespace fhv {
namespace {

// The socket is not read while the owner has this much to receive.
constexpr std::size_t kMaxUnreceivedBytes = 8 * kMiB;
// What a queued frame occupies besides its body.
constexpr std::size_t kFrameMemoryOverhead = 128;
// Further requests of bulk routes go to the owner, which limits them.
constexpr std::size_t kMaxQueuedRequestCount = 1024;
constexpr std::size_t kMaxRoutedRequestSize = kKiB;

std::size_t get_memory_size(const Frame& frame) { return frame.body.size() + kFrameMemoryOverhead; }

struct SharedState {
  Mailbox<Result<Frame>> incoming;
  Mailbox<ByteChain> outgoing;  // An empty chain is the last, and releases the socket.
  std::atomic<std::size_t> unreceived_bytes = 0;
  std::atomic<std::size_t> unsent_bytes = 0;
  std::atomic<bool> is_backlog_awaited = false;
  Dispatcher::BulkRoutes routes;
  std::deque<Frame> routed_requests;  // Only for the current pump.
  std::atomic<bool> are_routes_allowed = false;
};

// The part of a link on the background thread.
class FramePump {
 public:
  FramePump(Stream& stream, SharedState& shared) : stream_(stream), shared_(shared) {}

  // Yields nullopt once the owner has released the link. Otherwise it yields the thread on which another pump must
  // continue, between two frames in both directions. `read_ahead` holds the bytes after the last frame.
  Task<std::optional<std::size_t>> run_frames(Bytes& read_ahead) {
    BufferedReader reader(stream_, ReadPattern::large_messages);
    reader.unread(std::exchange(read_ahead, {}));
    DeadlineTimer stall_timer([this] { stream_.shut_down(); });
    BackgroundWork work;
    TaskScope scope;
    scope.spawn(write_frames());
    scope.spawn(receive_outgoing_frames());
    while (!released_.is_ready()) {
      if (shared_.unreceived_bytes > kMaxUnreceivedBytes) {
        co_await outgoing_.wait_for_wakeup();
        continue;
      }
      Result<Frame> frame = co_await read_frame(reader, kMaxFrameBodySize, &stall_timer);
      const bool is_open = frame.has_value();
      if (frame && is_routed(*frame)) {
        shared_.routed_requests.push_back(std::move(*frame));
        enqueued_.notify_one();
      } else {
        if (frame) shared_.unreceived_bytes += get_memory_size(*frame);
        shared_.incoming.push(std::move(frame));
      }
      if (!is_open) break;
      work.record_step();
      if (is_writing_ || !unwritten_.empty() || released_.is_ready()) continue;
      if (const std::optional<std::size_t> thread_index = work.choose_other_thread()) {
        read_ahead = reader.take_all_buffered();
        co_return thread_index;
      }
    }
    co_await released_;
    co_return std::nullopt;
  }

 private:
  bool is_routed(const Frame& frame) const {
    return frame.header.kind == FrameKind::request && shared_.are_routes_allowed &&
           shared_.routes.contains(frame.header.method) && frame.body.size() <= kMaxRoutedRequestSize &&
           shared_.routed_requests.size() < kMaxQueuedRequestCount;
  }

  ByteChain answer_request(const Frame& request) const {
    FrameHeader header = request.header;
    Result<ByteChain> reply = shared_.routes.at(header.method)(request.body);
    header.kind = reply ? FrameKind::reply : FrameKind::error;
    ByteChain body = reply ? std::move(*reply) : encode_chain(reply.error());
    const CallMetrics& metrics = get_call_metrics(CallSide::server, header.method);
    ++metrics.call_count;
    metrics.request_bytes += header.body_size;
    metrics.reply_bytes += static_cast<std::int64_t>(get_total_size(body));
    if (!reply) ++metrics.failure_count;
    return make_frame(header, std::move(body));
  }

  // The owner shuts the socket down before it releases the link, which ends a read in progress.
  Task<> receive_outgoing_frames() {
    while (true) {
      ByteChain frame = co_await outgoing_.receive();
      if (frame.empty()) break;
      unwritten_.insert(unwritten_.end(), std::move_iterator(frame.begin()), std::move_iterator(frame.end()));
      enqueued_.notify_one();
    }
    released_.set_value({});
    shared_.outgoing.wake_reader();
  }

  // After an error it discards the frames, so that the backlog still ends. A routed request is answered only when its
  // reply can be sent, so that is still in the processor's cache.
  Task<> write_frames() {
    std::deque<Frame>& requests = shared_.routed_requests;
    for (bool is_open = true;;) {
      while (unwritten_.empty() && requests.empty()) co_await enqueued_.wait();
      ByteChain batch = std::exchange(unwritten_, {});
      const std::size_t batch_size = get_total_size(batch);
      if (batch.empty()) {
        if (is_open) batch = answer_request(requests.front());
        requests.pop_front();
      }
      is_writing_ = true;
      if (is_open && !co_await stream_.write_all(std::move(batch))) {
        is_open = false;
        stream_.shut_down();
      }
      is_writing_ = false;
      shared_.unsent_bytes -= batch_size;
      if (shared_.is_backlog_awaited) shared_.incoming.wake_reader();
    }
  }

  Stream& stream_;
  SharedState& shared_;
  MailboxReader<ByteChain> outgoing_{shared_.outgoing};
  ByteChain unwritten_;
  bool is_writing_ = false;
  Signal enqueued_;
  Future<Done> released_;
};

// The members are in the order of their dependencies.
struct MovedConnection {
  std::shared_ptr<SharedState> shared;
  std::unique_ptr<Stream> socket;
  Session session;
  Bytes read_ahead;
};

// The result is that of start_background_task.
TaskFactory start_pump(MovedConnection connection, std::size_t thread_index);

Task<> run_pump(MovedConnection connection) {
  connection.socket->attach_to_loop();
  std::optional<FramePump> pump(std::in_place, connection.session.get_stream(), *connection.shared);
  const std::optional<std::size_t> thread_index = co_await pump->run_frames(connection.read_ahead);
  pump.reset();
  if (!thread_index) co_return;
  if (TaskFactory unstarted = start_pump(std::move(connection), *thread_index)) co_await unstarted();
}

TaskFactory start_pump(MovedConnection connection, std::size_t thread_index) {
  connection.socket->detach_from_loop();
  return start_background_task(
      [connection = std::move(connection)]() mutable { return run_pump(std::move(connection)); }, thread_index);
}

class BulkLink final : public FrameLink {
 public:
  BulkLink(int descriptor, std::shared_ptr<SharedState> shared) : descriptor_(descriptor), shared_(std::move(shared)) {}
  ~BulkLink() override {
    shut_down();
    shared_->outgoing.push({});
  }

  Task<Result<Frame>> receive_frame() override {
    Result<Frame> frame = co_await incoming_.receive();
    if (!frame) co_return frame;
    if (shared_->unreceived_bytes.fetch_sub(get_memory_size(*frame)) > kMaxUnreceivedBytes) {
      shared_->outgoing.wake_reader();
    }
    co_return frame;
  }

  void send_frame(ByteChain frame) override {
    if (frame.empty()) return;
    shared_->unsent_bytes += get_total_size(frame);
    shared_->outgoing.push(std::move(frame));
  }

  std::size_t get_backlog_size() const override { return shared_->unsent_bytes; }

  Task<> wait_for_backlog(std::size_t byte_count) override {
    shared_->is_backlog_awaited = true;
    while (shared_->unsent_bytes > byte_count) co_await incoming_.wait_for_wakeup();
    shared_->is_backlog_awaited = false;
  }

  // Takes effect before it returns, however long the background thread waits for a CPU.
  void shut_down() override { ::shutdown(descriptor_, SHUT_RDWR); }

  void allow_bulk_routes(bool is_allowed) override { shared_->are_routes_allowed = is_allowed; }

 private:
  int descriptor_;  // The background thread keeps it open until the destructor releases it.
  std::shared_ptr<SharedState> shared_;
  MailboxReader<Result<Frame>> incoming_{shared_->incoming};
};

}  // namespace

std::unique_ptr<FrameLink> create_bulk_link(std::unique_ptr<Stream> socket, Session& session, Bytes read_ahead,
                                            Dispatcher::BulkRoutes routes) {
  const int descriptor = socket->get_descriptor();
  const auto shared = std::make_shared<SharedState>();
  shared->routes = std::move(routes);
  MovedConnection connection{shared,
                             std::move(socket),
                             {std::exchange(session.socket, nullptr), std::move(session.tls_stream)},
                             std::move(read_ahead)};
  if (!shared->incoming.is_open() || !shared->outgoing.is_open() || start_pump(std::move(connection), 0))
    return nullptr;
  return std::make_unique<BulkLink>(descriptor, shared);
}

}  // namespace fhv
