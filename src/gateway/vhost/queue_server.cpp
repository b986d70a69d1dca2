#include "gateway/vhost/queue_server.h"

#include <sys/eventfd.h>

#include <array>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"

namespace fhv::vhost {
namespace {

// Per device. Beyond them, a queue gets only its equal share, so the device has at most about twice as much. Further
// requests wait in the guest's memory.
constexpr std::size_t kMaxRequestCount = 512;
constexpr std::size_t kMaxBufferedBytes = 32 * kMiB;
constexpr std::size_t kMaxBatchSize = 128;  // Then the thread's other queues get their turn.

void count_request(const BlockRequest& request) {
  static const auto kCounters = [] {
    constexpr std::array kNames = {"read", "write", "zero", "flush", "get_id"};  // Indexed by BlockRequest::Type.
    std::array<std::pair<Metric*, Metric*>, kNames.size()> counters{};
    for (std::size_t index = 0; index < counters.size(); ++index) {
      const std::string label = format_metric_label("command", kNames[index]);
      counters[index] = {&get_metric(MetricType::counter, "fhv_vhost_requests_total", "Guests' requests.", label),
                         &get_metric(MetricType::counter, "fhv_vhost_bytes_total", "Bytes that they address.", label)};
    }
    return counters;
  }();
  const auto [request_count, byte_count] = kCounters[std::to_underlying(request.type)];
  ++*request_count;
  *byte_count += static_cast<std::int64_t>(request.length);
}

void report_failure(DeviceResources& resources, const Error& error) {
  ++get_metric(MetricType::counter, "fhv_vhost_failed_requests_total", "Requests that failed in a guest.",
               format_metric_label("code", get_error_name(error.code)));
  if (!std::exchange(resources.has_logged_failure, true))
    log_message(LogLevel::warning, "a guest's request failed: {}", error.message);
}

}  // namespace

void signal_event(const UniqueDescriptor& call) {
  if (call) ::eventfd_write(call.get(), 1);
}

QueueServer::QueueServer(DeviceResources& resources, Virtqueue queue, UniqueDescriptor kick,
                         const UniqueDescriptor& call)
    : resources_(resources),
      running_queue_(resources.running_queue_count, 1, resources.changed),
      queue_(std::move(queue)),
      kick_(std::move(kick)),
      call_(call) {
  signal_event(call_);  // The previous server can have ended between a completion and its notification.
  notifier_.spawn(send_notifications());
  receiver_.spawn(take_requests());
}

bool QueueServer::exceeds_share(std::size_t device_amount, std::size_t queue_amount, std::size_t limit) const {
  return device_amount >= limit && queue_amount >= limit / resources_.running_queue_count;
}

// The kick is never read: each write to an eventfd is an edge, and its counter has 64 bits.
Task<> QueueServer::take_requests() {
  for (std::size_t batch_size = 0; !is_draining_ || queue_.has_unfinished_requests();) {
    // A new request would overtake those that wait for a buffer.
    if (exceeds_share(resources_.request_count, request_count_, kMaxRequestCount) || buffer_waiter_count_ != 0 ||
        !resources_.memory.is_writable()) {
      co_await resources_.changed.wait();
      continue;
    }
    Result<std::optional<DescriptorChain>> chain = queue_.take_chain();
    if (!chain) co_return log_message(LogLevel::warning, "a guest's queue stops: {}", chain.error().message);
    if (*chain) requests_.spawn(serve_request(std::move(**chain)));
    if (*chain && ++batch_size < kMaxBatchSize) continue;
    batch_size = 0;
    co_await (*chain ? sleep_for(0s) : kick_.get_readiness().readable.wait());
  }
}

Task<> QueueServer::serve_request(DescriptorChain chain) {
  const ScopedAmount counter(resources_.request_count, 1, resources_.changed);
  const ScopedAmount queue_counter(request_count_, 1, resources_.changed);
  const Result<BlockRequest> request = parse_request(resources_.memory, chain);
  Result<Bytes> reply = request ? Result<Bytes>() : std::unexpected(request.error());
  if (request) reply = co_await execute_request(chain, *request);
  if (!reply) report_failure(resources_, reply.error());
  while (!resources_.memory.is_writable()) co_await resources_.changed.wait();
  queue_.complete_chain(chain.head, write_reply(resources_.memory, chain, reply));
  has_new_completion_ = true;
  completed_.notify_all();
}

Task<Result<Bytes>> QueueServer::execute_request(const DescriptorChain& chain, BlockRequest request) {
  using enum BlockRequest::Type;
  count_request(request);
  nbd::DiskAccess& disk = resources_.disk;
  if (request.type == get_id) co_return format_serial_number(fmt::format("{:016x}", disk.get_volume_id().value));
  if (request.type == flush || request.length == 0) co_return Bytes();
  const std::size_t buffer_size = request.type == zero ? 0 : request.length;
  const auto must_wait = [&] { return exceeds_share(resources_.buffered_bytes, buffered_bytes_, kMaxBufferedBytes); };
  if (buffer_size != 0 && must_wait()) {
    const ScopedAmount waiter(buffer_waiter_count_, 1, resources_.changed);
    while (must_wait()) co_await resources_.changed.wait();
  }
  const ScopedAmount queue_buffer(buffered_bytes_, buffer_size, resources_.changed);
  const ScopedAmount buffer(resources_.buffered_bytes, buffer_size, resources_.changed);
  if (request.type == read) co_return co_await disk.read_range(request.offset, request.length);
  std::optional<Bytes> data;
  if (request.type == write) {
    FHV_TRY_VALUE(co_return, payload, copy_payload(resources_.memory, chain, request));
    data = std::move(payload);
  }
  FHV_TRY(co_return, co_await disk.modify_range(request.offset, request.length, std::move(data)));
  co_return Bytes();
}

// The completions of one scheduler pass share an interrupt.
Task<> QueueServer::send_notifications() {
  while (true) {
    while (!has_new_completion_) co_await completed_.wait();
    co_await defer_until_idle();
    has_new_completion_ = false;
    if (queue_.consume_notification()) signal_event(call_);
  }
}

Task<> QueueServer::drain_queue() {
  is_draining_ = true;
  if (queue_.has_unfinished_requests()) co_await receiver_.join();
  receiver_.cancel();
  co_await requests_.join();
  signal_event(call_);
}

}  // namespace fhv::vhost
