#pragma once

#include <linux/fuse.h>

#include <list>

#include "gateway/fuse/affine_reply_writer.h"
#include "gateway/fuse/reply_writer.h"
#include "io/poll_policy.h"

namespace fhv::file {

// Chooses the thread that writes each reply to /dev/fuse. The write wakes the caller, which on a virtual machine costs
// more than all other work on the request (journal/decisions/file-request-cost.md). To the kernel, a reply that another
// thread writes later is the same as one whose caller is scheduled late. Those threads poll, so they are used only
// while `poll_policy` allows it.
class ReplyRouter {
 public:
  // `descriptor` must stay open until stop returns.
  ReplyRouter(int descriptor, std::size_t cpu_count, PollPolicy poll_policy);

  // Call it for every request, before its handler runs.
  void record_request(const fuse_in_header& request);
  // Call it when the kernel has no further request.
  void record_empty_queue() { sender_change_count_ = 0; }
  // `parts` starts with a fuse_out_header. Returns as writev does, except that another thread's write counts as
  // successful: it fails only if the kernel has aborted the connection.
  ssize_t write_reply(std::span<const iovec> parts);
  // The kernel has then processed the next reply when write_reply returns.
  void write_next_reply_directly() { is_next_reply_direct_ = true; }
  // Completes the pending writes. The calling thread writes all later replies.
  void stop();

 private:
  // One of the threads that sent the latest requests.
  struct RecentCaller {
    explicit RecentCaller(int descriptor) : writer(descriptor) {}

    std::uint32_t thread = 0;
    std::uint64_t last_request_id = 0;
    bool is_waiting = false;  // For the reply to that request.
    AffineReplyWriter writer;
  };

  void record_caller(const fuse_in_header& request);
  bool may_poll();

  const int descriptor_;
  PollPolicy poll_policy_;
  Instant last_reply_time_;
  bool is_next_reply_direct_ = false;
  std::optional<ReplyWriter> shared_writer_;  // Empty after stop, and with too few CPUs for any writer.
  std::list<RecentCaller> callers_;           // The most recent is first.
  // The number of consecutive requests from `callers_`, none of which had another request in progress.
  std::uint64_t synchronous_request_count_ = 0;

  std::uint32_t last_sender_ = 0;
  int sender_change_count_ = 0;      // Since the kernel's queue was last empty.
  int contended_request_count_ = 0;  // Positive while several threads have recently waited for this mount's loop.
};

}  // namespace fhv::file
