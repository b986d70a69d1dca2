#include "gateway/map/request_server.h"

#include <fcntl.h>

#include <array>

#include "base/log.h"
#include "base/try.h"
#include "io/event_loop.h"

namespace fhv::map {
namespace {

constexpr std::size_t kMaxBufferCount = 256;  // For one system call.
constexpr Duration kReopenInterval = 100ms;
constexpr Duration kMinRecoveryTimeout = 2s;  // If only one shard is unavailable, the disk opens within it.

class RequestServer {
 public:
  RequestServer(Stream& stream, UniqueDescriptor output, nbd::DiskAccess& disk, RequestJournal& journal,
                Duration retry_timeout)
      : reader_(stream), output_(std::move(output)), disk_(disk), journal_(journal), retry_timeout_(retry_timeout) {}

  Task<Status> serve_requests() {
    scope_.spawn(store_outcome(send_replies()));
    scope_.spawn(store_outcome(receive_requests()));
    co_return co_await outcome_;
  }

 private:
  using Parts = std::vector<RequestJournal::Part>;

  Task<> store_outcome(Task<Status> task) { outcome_.set_value(co_await task); }

  Task<Status> receive_requests() {
    while (true) {
      FHV_TRY_VALUE(co_return, header, co_await reader_.read_exactly(nbd::kRequestHeaderSize));
      FHV_TRY_VALUE(co_return, request, nbd::parse_request_header(header.view()));
      nbd::count_request(request);
      if (request.type == nbd::CommandType::disconnect) co_return Status();
      if (request.type == nbd::CommandType::write) {
        FHV_TRY_VALUE(co_return, payload, co_await reader_.read_exactly(request.length));
        request.payload = std::move(payload);
      }
      Result<Parts> parts = journal_.record_request(request);
      scope_.spawn(serve_request(std::move(request), std::move(parts)));
    }
  }

  Task<> serve_request(nbd::Request request, Result<Parts> parts) {
    const nbd::RequestCounter counter(++request_count_);
    const Instant start_time = get_time();
    Result<Bytes> data = parts ? Result<Bytes>() : std::unexpected(parts.error());
    if (parts) data = co_await execute_request(request, *parts);
    nbd::record_duration(request.type, get_time() - start_time);
    if (!data) nbd::count_failure(data.error());
    if (!data && std::exchange(last_failure_code_, data.error().code) != data.error().code)
      log_message(LogLevel::warning, "a request of the device failed: {}", data.error().message);
    enqueue_bytes(nbd::format_simple_reply(request.cookie, data ? nbd::ErrorValue::none : nbd::ErrorValue::io));
    if (data && !data->empty()) enqueue_bytes(std::move(*data));
    if (parts) {
      for (const RequestJournal::Part& part : *parts) journal_.record_reply(part.slot, enqueued_size_);
    }
    --request_count_;
  }

  // The device announces no write cache, so the kernel sends only reads, writes and trims.
  Task<Result<Bytes>> execute_request(const nbd::Request& request, const Parts& parts) {
    if (!recovery_.is_ready()) {
      const Future<Done> recovery = recovery_;
      co_await recovery.wait_until(recovery_deadline_);
      if (!recovery.is_ready())
        co_return make_error(ErrorCode::io_error, "the disk is unavailable for --retry-timeout");
    }
    const Instant deadline = get_time() + retry_timeout_;
    if (request.type == nbd::CommandType::read) {
      Result<Bytes> data = co_await disk_.read_range(request.offset, request.length);
      if (!data) handle_disk_failure(data.error(), deadline);
      co_return data;
    }
    if (parts.empty())
      co_return make_error(ErrorCode::unsupported, "command {} is unexpected", std::to_underlying(request.type));
    for (const RequestJournal::Part& part : parts) {
      FHV_TRY_VALUE(co_return, id, journal_.get_modification_id(part.slot));
      std::optional<Bytes> data;
      if (request.type == nbd::CommandType::write)
        data = request.payload.slice(part.offset - request.offset, part.length);
      const Status status =
          co_await disk_.modify_range({part.offset, part.length, std::move(data), id, part.repetition});
      if (!status) handle_disk_failure(status.error(), deadline);
      FHV_TRY(co_return, status);
    }
    co_return Bytes();
  }

  // An outage has one timeout, which ends at the `deadline` of its first failed request.
  void handle_disk_failure(const Error& error, Instant deadline) {
    if (!is_retryable(error) || !recovery_.is_ready()) return;
    recovery_deadline_ = std::max(deadline, get_time() + kMinRecoveryTimeout);
    recovery_ = Future<Done>();
    scope_.spawn(reopen_disk());
  }

  Task<> reopen_disk() {
    for (;; co_await sleep_for(kReopenInterval)) {
      const Future<Status> reopening = disk_.reopen_export();
      co_await reopening.wait_until(Instant::max());
      if (reopening.get_value() || !is_retryable(reopening.get_value().error())) break;
    }
    recovery_.set_value({});
  }

  void enqueue_bytes(Bytes bytes) {
    enqueued_size_ += bytes.size();
    unsent_.push_back(std::move(bytes));
    enqueued_.notify_all();
  }

  // The replies of one scheduler pass share a system call.
  Task<Status> send_replies() {
    std::array<iovec, kMaxBufferCount> buffers{};
    while (true) {
      while (unsent_.empty()) co_await enqueued_.wait();
      co_await defer_until_idle();
      const std::size_t buffer_count = std::min(unsent_.size(), buffers.size());
      for (std::size_t index = 0; index < buffer_count; ++index)
        buffers[index] = {const_cast<char*>(unsent_[index].view().data()), unsent_[index].size()};
      FHV_TRY_VALUE(co_return, sent_size, journal_.send_bytes(output_.get(), {buffers.data(), buffer_count}));
      if (sent_size == 0) co_await output_.get_readiness().writable.wait();
      remove_sent_bytes(sent_size);
    }
  }

  void remove_sent_bytes(std::size_t size) {
    for (; size != 0 && size >= unsent_.front().size(); unsent_.pop_front()) size -= unsent_.front().size();
    if (size != 0) unsent_.front() = unsent_.front().slice(size, unsent_.front().size() - size);
  }

  BufferedReader reader_;
  WatchedDescriptor output_;
  nbd::DiskAccess& disk_;
  RequestJournal& journal_;
  const Duration retry_timeout_;
  Future<Done> recovery_ = Future<Done>::make_ready({});  // Pending from a failure in an outage until the disk opens.
  Instant recovery_deadline_;                             // Later requests do not wait for `recovery_`.
  std::size_t request_count_ = 0;
  std::deque<Bytes> unsent_;
  std::uint64_t enqueued_size_ = 0;  // Since the start of the connection.
  std::optional<ErrorCode> last_failure_code_;
  Signal enqueued_;
  Future<Status> outcome_;
  TaskScope scope_;
};

}  // namespace

Task<Status> serve_requests(Stream& stream, nbd::DiskAccess& disk, RequestJournal& journal, Duration retry_timeout) {
  // The journal sends the replies, and the stream has its own registration with the event loop.
  UniqueDescriptor output(::fcntl(stream.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (!output) co_return make_system_error(errno, "duplicate the socket of a device");
  RequestServer server(stream, std::move(output), disk, journal, retry_timeout);
  co_return co_await server.serve_requests();
}

}  // namespace fhv::map
