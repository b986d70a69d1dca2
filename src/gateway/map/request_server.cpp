#include "gateway/map/request_server.h"

#include <array>

#include "base/log.h"
#include "base/try.h"

namespace fhv::map {
namespace {

constexpr std::size_t kMaxBufferCount = 256;  // For one system call.
constexpr Duration kReopenInterval = 100ms;
constexpr Duration kResizePollInterval = 10ms;
constexpr Duration kMinRecoveryTimeout = 2s;  // If only one shard is unavailable, the disk opens within it.

}  // namespace

Task<Status> RequestServer::serve_requests(std::optional<PendingResize> resize) {
  enqueued_size_ = journal_.get_sent_size();
  scope_.spawn(store_outcome(send_replies()));
  if (resize) {
    scope_.spawn(finish_resize(std::move(*resize)));
  } else {
    receiver_.spawn(store_outcome(receive_requests()));
  }
  co_return co_await outcome_;
}

Task<Status> RequestServer::receive_requests() {
  while (true) {
    awaits_request_ = true;
    progressed_.notify_all();
    FHV_TRY_VALUE(co_return, header, co_await reader_.read_available(nbd::kRequestHeaderSize));
    awaits_request_ = false;
    if (header.size() < nbd::kRequestHeaderSize) {
      reader_.unread(std::move(header));
      FHV_TRY_VALUE(co_return, whole_header, co_await reader_.read_exactly(nbd::kRequestHeaderSize));
      header = std::move(whole_header);
    }
    FHV_TRY_VALUE(co_return, request, nbd::parse_request_header(header.view()));
    nbd::count_request(request);
    if (request.type == nbd::CommandType::disconnect) co_return Status();
    if (request.type == nbd::CommandType::write) {
      FHV_TRY_VALUE(co_return, payload, co_await reader_.read_exactly(request.length));
      request.payload = std::move(payload);
    }
    Result<Parts> parts = journal_.record_request(request);
    scope_.spawn(serve_request(std::move(request), std::move(parts), nullptr));
  }
}

Task<> RequestServer::serve_request(nbd::Request request, Result<Parts> parts, PendingResize* resize) {
  const nbd::RequestCounter counter(++request_count_);
  const Instant start_time = get_time();
  Result<Bytes> data = parts ? Result<Bytes>() : std::unexpected(parts.error());
  if (parts) data = co_await execute_request(request, *parts);
  nbd::record_duration(request.type, get_time() - start_time);
  if (!data) nbd::count_failure(data.error());
  if (!data && std::exchange(last_failure_code_, data.error().code) != data.error().code)
    log_message(LogLevel::warning, "a request of the device failed: {}", data.error().message);
  Bytes header = nbd::format_simple_reply(request.cookie, data ? nbd::ErrorValue::none : nbd::ErrorValue::io);
  if (resize != nullptr) resize->store_reply({header, data.value_or(Bytes())}, enqueued_size_);
  enqueue_bytes(std::move(header));
  if (data && !data->empty()) enqueue_bytes(std::move(*data));
  if (parts) {
    for (const RequestJournal::Part& part : *parts) journal_.record_reply(part.slot, enqueued_size_);
  }
  --request_count_;
}

// The device announces no write cache, so the kernel sends only reads, writes and trims.
Task<Result<Bytes>> RequestServer::execute_request(const nbd::Request& request, const Parts& parts) {
  if (!recovery_.is_ready()) {
    const Future<Done> recovery = recovery_;
    co_await recovery.wait_until(recovery_deadline_);
    if (!recovery.is_ready()) co_return make_error(ErrorCode::io_error, "the disk is unavailable for --retry-timeout");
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
    const Status status = co_await disk_.modify_range({part.offset, part.length, std::move(data), id, part.repetition});
    if (!status) handle_disk_failure(status.error(), deadline);
    FHV_TRY(co_return, status);
  }
  co_return Bytes();
}

// An outage has one timeout, which ends at the `deadline` of its first failed request.
void RequestServer::handle_disk_failure(const Error& error, Instant deadline) {
  if (!is_retryable(error) || !recovery_.is_ready()) return;
  recovery_deadline_ = std::max(deadline, get_time() + kMinRecoveryTimeout);
  recovery_ = Future<Done>();
  scope_.spawn(reopen_disk());
}

Task<> RequestServer::reopen_disk() {
  for (;; co_await sleep_for(kReopenInterval)) {
    const Future<Status> reopening = disk_.reopen_export();
    co_await reopening.wait_until(Instant::max());
    if (reopening.get_value() || !is_retryable(reopening.get_value().error())) break;
  }
  recovery_.set_value({});
}

void RequestServer::enqueue_bytes(Bytes bytes) {
  enqueued_size_ += bytes.size();
  unsent_.push_back(std::move(bytes));
  enqueued_.notify_all();
}

// The replies of one scheduler pass share a system call.
Task<Status> RequestServer::send_replies() {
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
    if (unsent_.empty()) progressed_.notify_all();
  }
}

void RequestServer::remove_sent_bytes(std::size_t size) {
  for (; size != 0 && size >= unsent_.front().size(); unsent_.pop_front()) size -= unsent_.front().size();
  if (size != 0) unsent_.front() = unsent_.front().slice(size, unsent_.front().size() - size);
}

Task<> RequestServer::wait_until_answered() {
  while (request_count_ != 0 || !unsent_.empty()) co_await progressed_.wait();
}

Task<> RequestServer::resize_device(MappedDevice mapped, std::uint64_t size_bytes) {
  while (!awaits_request_) co_await progressed_.wait();
  receiver_.cancel();
  awaits_request_ = false;
  co_await wait_until_answered();
  Result<PendingResize> resize = PendingResize::start_process(mapped, size_bytes, output_.get());
  if (resize) co_return co_await finish_resize(std::move(*resize));
  log_message(LogLevel::warning, "{}", resize.error().message);
  receiver_.spawn(store_outcome(receive_requests()));
}

Task<> RequestServer::finish_resize(PendingResize resize) {
  while (!resize.get_request().empty() || !resize.has_ended()) {
    if (const Status status = co_await serve_in_turn(resize); !status) outcome_.set_value(status);
    if (outcome_.is_ready()) co_return;
  }
  if (const Status status = resize.collect_status(); !status)
    log_message(LogLevel::warning, "{}", status.error().message);
  receiver_.spawn(store_outcome(receive_requests()));
}

// Serves at most one request, which an earlier server may have received or answered in part.
Task<Status> RequestServer::serve_in_turn(PendingResize& resize) {
  if (const std::optional<std::string_view> rest = resize.find_reply_rest(enqueued_size_)) {
    if (!rest->empty()) enqueue_bytes(Bytes::copy_from(*rest));
  } else {
    FHV_TRY(co_return, co_await receive_in_turn(resize, nbd::kRequestHeaderSize));
    if (resize.get_request().empty()) co_return Status();
    FHV_TRY_VALUE(co_return, request,
                  nbd::parse_request_header(resize.get_request().substr(0, nbd::kRequestHeaderSize)));
    nbd::count_request(request);
    if (request.type == nbd::CommandType::disconnect) {
      outcome_.set_value({});
      co_return Status();
    }
    if (request.type == nbd::CommandType::write) {
      FHV_TRY(co_return, co_await receive_in_turn(resize, nbd::kRequestHeaderSize + request.length));
      request.payload = Bytes::copy_from(resize.get_request().substr(nbd::kRequestHeaderSize));
    }
    Result<Parts> parts = journal_.record_request(request);
    co_await serve_request(std::move(request), std::move(parts), &resize);
  }
  co_await wait_until_answered();
  resize.end_request();
  co_return Status();
}

// Yields once the request has `size` bytes, or has none although the resize has ended.
Task<Status> RequestServer::receive_in_turn(PendingResize& resize, std::size_t size) {
  while (resize.get_request().size() < size && !(resize.get_request().empty() && resize.has_ended())) {
    FHV_TRY_VALUE(co_return, has_received, resize.receive_bytes(output_.get(), size));
    if (!has_received) co_await output_.get_readiness().readable.wait_for(kResizePollInterval);
  }
  co_return Status();
}

}  // namespace fhv::map
