#include "gateway/map/request_server.h"

#include <fcntl.h>

#include <array>

#include "base/log.h"
#include "base/try.h"
#include "io/event_loop.h"

namespace fhv::map {
namespace {

constexpr std::size_t kMaxBufferCount = 256;  // For one system call.

class RequestServer {
 public:
  RequestServer(Stream& stream, UniqueDescriptor output, nbd::DiskAccess& disk, RequestJournal& journal)
      : reader_(stream), output_(std::move(output)), disk_(disk), journal_(journal) {}

  Task<Status> serve_requests() {
    scope_.spawn(store_outcome(send_replies()));
    scope_.spawn(store_outcome(receive_requests()));
    co_return co_await outcome_;
  }

 private:
  using Slot = std::optional<RequestJournal::Slot>;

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
      Result<Slot> slot = journal_.record_request(request);
      scope_.spawn(serve_request(std::move(request), std::move(slot)));
    }
  }

  Task<> serve_request(nbd::Request request, Result<Slot> slot) {
    const nbd::RequestCounter counter(++request_count_);
    const Instant start_time = get_time();
    Result<Bytes> data = slot ? Result<Bytes>() : std::unexpected(slot.error());
    if (slot) data = co_await execute_request(request, *slot);
    nbd::record_duration(request.type, get_time() - start_time);
    if (!data) nbd::count_failure(data.error());
    if (!data && std::exchange(last_failure_code_, data.error().code) != data.error().code)
      log_message(LogLevel::warning, "a request of the device failed: {}", data.error().message);
    enqueue_bytes(nbd::format_simple_reply(request.cookie, data ? nbd::ErrorValue::none : nbd::ErrorValue::io));
    if (data && !data->empty()) enqueue_bytes(std::move(*data));
    if (slot && *slot) journal_.record_reply(**slot, enqueued_size_);
    --request_count_;
  }

  // The device announces no write cache, so the kernel sends only reads, writes and trims.
  Task<Result<Bytes>> execute_request(nbd::Request& request, Slot slot) {
    if (request.type == nbd::CommandType::read) co_return co_await disk_.read_range(request.offset, request.length);
    if (!slot)
      co_return make_error(ErrorCode::unsupported, "command {} is unexpected", std::to_underlying(request.type));
    FHV_TRY_VALUE(co_return, id, journal_.get_modification_id(*slot));
    std::optional<Bytes> data;
    if (request.type == nbd::CommandType::write) data = std::move(request.payload);
    FHV_TRY(co_return, co_await disk_.modify_range(request.offset, request.length, std::move(data), id));
    co_return Bytes();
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
  std::size_t request_count_ = 0;
  std::deque<Bytes> unsent_;
  std::uint64_t enqueued_size_ = 0;  // Since the start of the connection.
  std::optional<ErrorCode> last_failure_code_;
  Signal enqueued_;
  Future<Status> outcome_;
  TaskScope scope_;
};

}  // namespace

Task<Status> serve_requests(Stream& stream, nbd::DiskAccess& disk, RequestJournal& journal) {
  // The journal sends the replies, and the stream has its own registration with the event loop.
  UniqueDescriptor output(::fcntl(stream.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (!output) co_return make_system_error(errno, "duplicate the socket of a device");
  RequestServer server(stream, std::move(output), disk, journal);
  co_return co_await server.serve_requests();
}

}  // namespace fhv::map
