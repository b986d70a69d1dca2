#pragma once

#include "gateway/map/pending_resize.h"
#include "gateway/map/request_journal.h"
#include "gateway/nbd/disk_access.h"
#include "io/event_loop.h"

namespace fhv::map {

// Serves the requests that the kernel sends on one socket. Its destruction cancels those in progress.
//
// Unlike a gateway, it answers a refusal with EIO instead of closing the socket, since the kernel would resend the
// request without a limit. Except in a resize, it also never stops reading: a blocked sender holds the lock that a
// disconnection needs. The kernel's queue of 128 requests bounds the memory.
//
// Once the disk has been unavailable for `retry_timeout`, new requests fail at once until it opens again.
class RequestServer {
 public:
  // `output` is a duplicate of the socket of `stream`, which has its own registration with the event loop.
  RequestServer(Stream& stream, UniqueDescriptor output, nbd::DiskAccess& disk, RequestJournal& journal,
                Duration retry_timeout)
      : reader_(stream), output_(std::move(output)), disk_(disk), journal_(journal), retry_timeout_(retry_timeout) {}

  // Succeeds at NBD_CMD_DISC. `resize` is one that an earlier server has left on this socket.
  Task<Status> serve_requests(std::optional<PendingResize> resize);
  // Finishes the requests in progress, and serves the later ones in turn until the device has that size. Calls must not
  // overlap, and must end before this object does.
  Task<> resize_device(MappedDevice mapped, std::uint64_t size_bytes);

 private:
  using Parts = std::vector<RequestJournal::Part>;

  Task<> store_outcome(Task<Status> task) { outcome_.set_value(co_await task); }
  Task<Status> receive_requests();
  Task<> serve_request(nbd::Request request, Result<Parts> parts, PendingResize* resize);
  Task<Result<Bytes>> execute_request(const nbd::Request& request, const Parts& parts);
  void handle_disk_failure(const Error& error, Instant deadline);
  Task<> reopen_disk();
  void enqueue_bytes(Bytes bytes);
  Task<Status> send_replies();
  void remove_sent_bytes(std::size_t size);
  Task<> wait_until_answered();
  Task<> finish_resize(PendingResize resize);
  Task<Status> serve_in_turn(PendingResize& resize);
  Task<Status> receive_in_turn(PendingResize& resize, std::size_t size);

  BufferedReader reader_;
  WatchedDescriptor output_;
  nbd::DiskAccess& disk_;
  RequestJournal& journal_;
  const Duration retry_timeout_;
  Future<Done> recovery_ = Future<Done>::make_ready({});  // Pending from a failure in an outage until the disk opens.
  Instant recovery_deadline_;                             // Later requests do not wait for `recovery_`.
  std::size_t request_count_ = 0;
  bool awaits_request_ = false;  // The receiver has read nothing of the next one, and no resize is pending.
  std::deque<Bytes> unsent_;
  std::uint64_t enqueued_size_ = 0;  // Since the start of the connection.
  std::optional<ErrorCode> last_failure_code_;
  Signal enqueued_;
  Signal progressed_;  // `awaits_request_` has been set, or `unsent_` has become empty.
  Future<Status> outcome_;
  TaskScope scope_;
  TaskScope receiver_;
};

}  // namespace fhv::map
