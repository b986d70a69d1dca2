#pragma once

// On Channel::bulk the requests are small and the replies large. Each end therefore leaves the replies to a thread of
// low priority, with which its event loop exchanges only pointers. Requests, credentials and timeouts stay on the loop.

#include "io/mailbox.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"

namespace fhv {

// Takes over the reads of a client's connection. Its destruction shuts the connection down.
class BulkReceiver {
 public:
  // `socket` is that of `session`. Precondition: nothing has been read since the handshake.
  BulkReceiver(std::shared_ptr<Stream> socket, const Session& session);
  ~BulkReceiver() { socket_->shut_down(); }

  // Must not be called again after an error.
  Task<Result<Frame>> receive_frame();

 private:
  std::shared_ptr<Stream> socket_;
  std::shared_ptr<Mailbox<Result<Frame>>> frames_ = std::make_shared<Mailbox<Result<Frame>>>();
  MailboxReader<Result<Frame>> reader_{*frames_};
};

// Takes over the writes of a server's connection, and marks them as bulk traffic. Its methods are those of BatchWriter.
// Its destruction shuts the connection down, and no read may be in progress then or follow.
class BulkSender {
 public:
  // `socket` is that of `session`. Precondition: nothing has been written since the handshake.
  BulkSender(std::shared_ptr<Stream> socket, const Session& session);
  BulkSender(const BulkSender&) = delete;
  BulkSender& operator=(const BulkSender&) = delete;
  ~BulkSender();

  // Precondition: `frame` is not empty.
  void enqueue(ByteChain frame);
  Task<> wait_for_backlog(std::size_t byte_count) const;
  std::size_t get_backlog_size() const { return queue_->byte_count; }

 private:
  struct Queue {
    Mailbox<ByteChain> frames;  // An empty chain is the last.
    std::atomic<std::size_t> byte_count = 0;
  };

  static Task<> write_frames(Stream& stream, Queue& queue);

  std::shared_ptr<Stream> socket_;
  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
};

}  // namespace fhv
