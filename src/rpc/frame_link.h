#pragma once

#include "rpc/frame.h"
#include "rpc/handshake.h"

namespace fhv {

// Exchanges the frames of an established connection. Every method is for the EventLoop that created the link.
class FrameLink {
 public:
  virtual ~FrameLink() = default;

  // The connection is unusable after an error. Only one call may be in progress, and none beside wait_for_backlog.
  virtual Task<Result<Frame>> receive_frame() = 0;
  // `frame` is a result of make_frame. A write error shuts the connection down.
  virtual void send_frame(ByteChain frame) = 0;
  // The bytes that have not reached the socket yet.
  virtual std::size_t get_backlog_size() const = 0;
  // Yields once at most `byte_count` bytes are unsent, or the connection has failed.
  virtual Task<> wait_for_backlog(std::size_t byte_count) = 0;
  virtual void shut_down() = 0;
  // Says whether the link's thread may answer the requests of its bulk routes. At first it may not.
  virtual void allow_bulk_routes(bool /*is_allowed*/) {}
};

// Reads and writes on the current EventLoop. `stream` must outlive it, and so must `stall_timer`, which is
// read_frame's.
class DirectLink final : public FrameLink {
 public:
  explicit DirectLink(Stream& stream, DeadlineTimer* stall_timer = nullptr,
                      ReadPattern pattern = ReadPattern::small_messages)
      : stream_(stream), stall_timer_(stall_timer), reader_(stream, pattern) {}

  Task<Result<Frame>> receive_frame() override { return read_frame(reader_, kMaxFrameBodySize, stall_timer_); }
  void send_frame(ByteChain frame) override { writer_.enqueue(std::move(frame)); }
  std::size_t get_backlog_size() const override { return writer_.get_backlog_size(); }
  Task<> wait_for_backlog(std::size_t byte_count) override { return writer_.wait_for_backlog(byte_count); }
  void shut_down() override { stream_.shut_down(); }

  BufferedReader& get_reader() { return reader_; }

 private:
  Stream& stream_;
  DeadlineTimer* stall_timer_;
  BufferedReader reader_;
  BatchWriter writer_{stream_};
};

// Moves `socket` and the TLS stream of `session` to a thread of low priority, which reads, writes, encrypts and frames.
// The caller's loop only passes pointers. `read_ahead` holds the bytes that it has already read from the session.
// Closes the socket and returns nullptr if the process lacks descriptors. Precondition: no read or write is in
// progress.
std::unique_ptr<FrameLink> create_bulk_link(std::unique_ptr<Stream> socket, Session& session, Bytes read_ahead = {},
                                            Dispatcher::BulkRoutes routes = {});

}  // namespace fhv
