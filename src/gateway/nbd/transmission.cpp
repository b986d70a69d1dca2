#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "base/log.h"
#include "base/try.h"
#include "gateway/nbd/resend_tracker.h"
#include "gateway/nbd/session.h"

namespace fhv::nbd {
namespace {

// A connection may always buffer kGuaranteedBytes, and a volume below kGuaranteedVolumeBytes one more request, so
// clients that read no replies delay only their own volume. More comes from the thread's budget, and must not stall.
constexpr std::size_t kGuaranteedBytes = 256 * kKiB;
constexpr std::size_t kGuaranteedVolumeBytes = 16 * kMiB;
constexpr std::size_t kConnectionBudget = 64 * kMiB;
constexpr std::size_t kThreadBudget = 256 * kMiB;
constexpr std::size_t kRequestOverhead = kKiB;  // Charged per request, which bounds their number.
constexpr std::size_t kMaxRequestCount = 512;
constexpr Duration kStallTimeout = 60s;
constexpr Duration kReplyPollInterval = 100ms;

ErrorValue get_error_value(ErrorCode code) {
  switch (code) {
    case ErrorCode::fenced:
    case ErrorCode::permission_denied:
      return ErrorValue::not_permitted;
    case ErrorCode::invalid_argument:
      return ErrorValue::invalid;
    case ErrorCode::no_space:
      return ErrorValue::no_space;
    default:
      return ErrorValue::io;
  }
}

// Returns the count of buffered bytes that the thread's connections to `volume` share.
std::shared_ptr<std::size_t> share_volume_counter(SessionContext& context, VolumeId volume) {
  std::erase_if(context.buffered_bytes_by_volume, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<std::size_t> counter = context.buffered_bytes_by_volume[volume].lock();
  if (!counter) context.buffered_bytes_by_volume[volume] = counter = std::make_shared<std::size_t>(0);
  return counter;
}

// Asks the kernel, since the receiver may not have reached the end of the stream yet. POLLHUP always counts.
bool has_socket_event(const Stream& stream, short events) {
  pollfd entry{.fd = stream.get_descriptor(), .events = events};
  return ::poll(&entry, 1, 0) > 0;
}

class Transmission {
 public:
  Transmission(SessionContext& context, Stream& stream, BufferedReader& reader, const Negotiation& negotiation)
      : context_(context),
        stream_(stream),
        reader_(reader),
        negotiation_(negotiation),
        writer_(*negotiation.reply_writer),
        tracker_(negotiation, stream.get_descriptor(), context.options.is_proxied),
        volume_buffered_bytes_(share_volume_counter(context, negotiation_.disk->get_volume_id())) {}
  Transmission(const Transmission&) = delete;
  Transmission& operator=(const Transmission&) = delete;
  ~Transmission() {
    scope_.cancel();
    if (has_answered_records_ && has_client_read_replies()) tracker_.end_answered_records();
    release_buffer(buffered_bytes_);
  }

  // Returning cancels the requests in progress, which fences those that may still be in the network (R11).
  Task<Status> serve_requests() {
    scope_.spawn(run_receiver());
    co_return co_await outcome_;
  }

 private:
  bool has_delivered_replies() const {
    int pending_size = 0;
    return writer_.get_backlog_size() == 0 && ::ioctl(stream_.get_descriptor(), SIOCOUTQ, &pending_size) == 0 &&
           pending_size == 0;
  }

  // A Unix socket counts its output until the peer has read or discarded it, and a peer that discards it has hung up.
  bool has_client_read_replies() const { return has_delivered_replies() && !has_socket_event(stream_, POLLRDHUP); }

  // At the end of the stream. A TCP client that closes its socket with unread input resets the connection instead.
  bool has_tcp_client_read_replies() const {
    return request_count_ == 0 && !context_.options.is_proxied && has_delivered_replies() &&
           !has_socket_event(stream_, POLLHUP);
  }

  // A record that outlasts its connection can make an equal write fail, so it ends as early as is cheap.
  Task<> end_answered_records() {
    do {
      co_await sleep_for(kReplyPollInterval);
    } while (!has_client_read_replies());
    tracker_.end_answered_records();
    has_answered_records_ = false;
  }

  Task<> run_receiver() {
    const Status status = co_await receive_requests();
    if (status) co_await wait_for_replies();
    if (status) tracker_.end_answered_records();
    outcome_.set_value(status);
  }

  Task<> wait_for_replies() {
    while (request_count_ > 0) co_await request_finished_.wait();
    co_await await_backlog(0);
  }

  // Nothing but the client can end a Unix socket, and one that has no request to resend has no reason to reconnect.
  // libnbd's nbd_close sends no NBD_CMD_DISC.
  bool is_end_of_stream_a_close() const {
    return request_count_ == 0 && negotiation_.writer_connection->is_local_process();
  }

  // Succeeds at the client's close.
  Task<Status> receive_requests() {
    while (!outcome_.is_ready()) {
      Result<Bytes> header = co_await reader_.read_available(kRequestHeaderSize);
      if (header && header->empty() && is_end_of_stream_a_close()) break;
      if (header && header->empty() && has_tcp_client_read_replies()) tracker_.end_answered_records();
      if (header && header->size() < kRequestHeaderSize) {
        reader_.unread(std::move(*header));
        header = co_await reader_.read_exactly(kRequestHeaderSize);
      }
      if (!header) co_return std::unexpected(std::move(header.error()));
      FHV_TRY_VALUE(co_return, request, parse_request_header(header->view()));
      count_request(request);
      if (request.type == CommandType::disconnect) break;

      const std::size_t buffer_size = get_buffer_size(request);
      while (!can_buffer(buffer_size)) {
        // The requests that a reset connection leaves in the socket are not worth serving.
        if (has_socket_event(stream_, POLLHUP)) co_return make_error(ErrorCode::io_error, "the connection was reset");
        co_await context_.buffer_released.wait();
      }
      ++request_count_;
      buffered_bytes_ += buffer_size;
      context_.buffered_bytes += buffer_size;
      *volume_buffered_bytes_ += buffer_size;
      if (request.type == CommandType::write) {
        Result<Bytes> payload = co_await read_payload(request.length);
        if (!payload) co_return std::unexpected(std::move(payload.error()));
        request.payload = std::move(*payload);
      }
      tracker_.observe_cookie(request.cookie);
      scope_.spawn(serve_request(std::move(request), buffer_size));
    }
    co_return Status{};
  }

  std::size_t get_buffer_size(const Request& request) const {
    if (request.type == CommandType::block_status)
      return kRequestOverhead + negotiation_.meta_contexts.size() * block::kMaxExtentCount * sizeof(block::Extent);
    const bool has_data = get_command_traits(request.type).has_data && request.length <= kMaxIoSize;
    return kRequestOverhead + (has_data ? request.length : 0);
  }

  bool can_buffer(std::size_t size) const {
    if (request_count_ >= kMaxRequestCount || buffered_bytes_ + size > kConnectionBudget) return false;
    return buffered_bytes_ + size <= kGuaranteedBytes || *volume_buffered_bytes_ < kGuaranteedVolumeBytes ||
           context_.buffered_bytes + size <= kThreadBudget;
  }

  void release_buffer(std::size_t size) {
    buffered_bytes_ -= size;
    context_.buffered_bytes -= size;
    *volume_buffered_bytes_ -= size;
    context_.buffer_released.notify_all();
  }

  Task<Result<Bytes>> read_payload(std::size_t length) {
    if (length <= kGuaranteedBytes) return reader_.read_exactly(length);
    return read_large_payload(length);
  }

  Task<Result<Bytes>> read_large_payload(std::size_t length) {
    TaskScope scope;
    const Future<Result<Bytes>> payload = start_task(scope, reader_.read_exactly(length));
    if (!payload.is_ready()) scope.spawn(fail_on_stall(payload, "a write payload"));
    co_return co_await payload;
  }

  template <typename T>
  Task<> fail_on_stall(Future<Result<T>> result, std::string_view subject) {
    co_await wait_for_stall(stream_, kStallTimeout);
    result.set_value(make_error(ErrorCode::timeout, "the client stalled for {} s in {}", kStallTimeout / 1s, subject));
  }

  // Ends the connection if the client does not take its replies.
  Task<> await_backlog(std::size_t byte_count) {
    TaskScope waiter;
    waiter.spawn(fail_on_stall(outcome_, "its replies"));
    co_await writer_.wait_for_backlog(byte_count);
  }

  Task<> serve_request(Request request, std::size_t buffer_size) {
    const RequestCounter counter(request_count_);
    const Instant start_time = get_time();
    Status status = validate_request(request);
    std::optional<ResendJournal::Slot> slot;
    if (status) status = co_await execute_request(request, slot);
    record_duration(request.type, get_time() - start_time);
    if (!status) handle_failure(request, status.error());
    if (slot && !outcome_.is_ready()) {
      tracker_.record_reply(*slot, request.cookie);
      if (negotiation_.writer_connection->is_local_process() && !std::exchange(has_answered_records_, true))
        scope_.spawn(end_answered_records());
    }
    if (writer_.get_backlog_size() > kGuaranteedBytes) co_await await_backlog(kGuaranteedBytes);
    --request_count_;
    request_finished_.notify_all();
    release_buffer(buffer_size);
  }

  Status validate_request(const Request& request) const {
    if (negotiation_.is_for_deleted_volume) {
      return make_error(ErrorCode::not_found,
                        "the volume or snapshot that this process opened was deleted; close the export and open it "
                        "again to use the new one of that name");
    }
    const CommandTraits& traits = get_command_traits(request.type);
    if (!traits.is_supported || (request.flags & ~traits.valid_flags) != 0) {
      return make_error(ErrorCode::invalid_argument, "unsupported command {} with flags {:#x}",
                        std::to_underlying(request.type), request.flags);
    }
    if (request.type == CommandType::block_status && negotiation_.meta_contexts.empty()) {
      return make_error(ErrorCode::invalid_argument, "block status requires a context, such as {}", kAllocationContext);
    }
    if (traits.is_modification && negotiation_.is_read_only) {
      return make_error(ErrorCode::permission_denied, "the export is read-only");
    }
    if (traits.has_data && request.length > kMaxIoSize) {
      return make_error(ErrorCode::invalid_argument, "{} length {} exceeds {}", traits.name, request.length,
                        kMaxIoSize);
    }
    const std::uint64_t size = negotiation_.disk->get_description().size_bytes;
    if (request.offset > size || request.length > size - request.offset) {
      const bool is_write = request.type == CommandType::write || request.type == CommandType::write_zeroes;
      return make_error(is_write ? ErrorCode::no_space : ErrorCode::invalid_argument,
                        "offset {} and length {} exceed the export size {}", request.offset, request.length, size);
    }
    return {};
  }

  Task<Status> execute_request(Request& request, std::optional<ResendJournal::Slot>& slot) {
    block::DiskClient& disk = *negotiation_.disk;
    if (request.type == CommandType::read) {
      Result<Bytes> data = co_await disk.read_range(request.offset, request.length);
      if (data) writer_.send_data(request.cookie, request.offset, std::move(*data));
      co_return data ? Status{} : std::unexpected(std::move(data.error()));
    }
    if (request.type == CommandType::block_status) co_return co_await send_block_status(request);
    // A flush has nothing to do, since every answered write is already durable on both copies.
    Status status;
    if (request.type != CommandType::flush) status = co_await tracker_.execute_request(request, slot);
    if (status) writer_.send_success(request.cookie);
    co_return status;
  }

  // QEMU passes any error reply to the guest, but resends after a lost connection. A refusal therefore closes it.
  void handle_failure(const Request& request, const Error& error) {
    count_failure(error);
    // A client that has half-closed cannot resend, and its other requests must still be served.
    const bool is_final = error.code == ErrorCode::conflict && has_socket_event(stream_, POLLRDHUP);
    if (is_retryable(error) && !is_final) return outcome_.set_value(std::unexpected(error));
    if (!std::exchange(has_logged_failure_, true))
      log_message(LogLevel::warning, "NBD request failed: {}", error.message);
    writer_.send_error(request.cookie, get_error_value(error.code), error.message);
  }

  // Sends one chunk for each context, or none if any fails.
  Task<Status> send_block_status(const Request& request) {
    block::DiskClient& disk = *negotiation_.disk;
    const block::MapExtents range{request.offset, request.length,
                                  (request.flags & kRequestOne) != 0 ? 1 : block::kMaxExtentCount};
    std::vector<std::string> payloads;
    for (const MetaContext& context : negotiation_.meta_contexts) {
      const auto id = static_cast<std::uint32_t>(payloads.size() + 1);
      std::string& fields = payloads.emplace_back(pack_fields(id));
      if (context.earlier_snapshot) {
        FHV_TRY_VALUE(co_return, extents, co_await disk.map_changes(*context.earlier_snapshot, range));
        for (const snapshot::ChangedExtent& extent : extents)
          append_fields(fields, static_cast<std::uint32_t>(extent.length), extent.is_changed ? kStateDirty : 0);
      } else {
        FHV_TRY_VALUE(co_return, extents, co_await disk.map_extents(range));
        for (const block::Extent& extent : extents) {
          append_fields(fields, static_cast<std::uint32_t>(extent.length),
                        extent.is_allocated ? 0 : kStateHole | kStateZero);
        }
      }
    }
    writer_.send_block_status(request.cookie, payloads);
    co_return Status{};
  }

  SessionContext& context_;
  Stream& stream_;
  BufferedReader& reader_;
  const Negotiation& negotiation_;
  ReplyWriter& writer_;
  ResendTracker tracker_;
  const std::shared_ptr<std::size_t> volume_buffered_bytes_;
  std::size_t request_count_ = 0;
  std::size_t buffered_bytes_ = 0;

  bool has_answered_records_ = false;  // Only on a Unix socket.
  bool has_logged_failure_ = false;
  Signal request_finished_;
  Future<Status> outcome_;
  TaskScope scope_;
};

}  // namespace

Task<Status> run_transmission(SessionContext& context, Stream& stream, BufferedReader& reader,
                              const Negotiation& negotiation) {
  Transmission transmission(context, stream, reader, negotiation);
  co_return co_await transmission.serve_requests();
}

}  // namespace fhv::nbd
