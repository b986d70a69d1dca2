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
// A request that exceeds the free buffers runs in parts. A queue that has no buffer always gets one of this size.
constexpr std::size_t kMinPartSize = kMaxBufferedBytes / kMaxQueueCount;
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

QueueServer::QueueServer(DeviceResources& resources, Virtqueue queue, WriteJournal journal, UniqueDescriptor kick,
                         const UniqueDescriptor& call)
    : resources_(resources),
      running_queue_(resources.running_queue_count, 1, resources.changed),
      queue_(std::move(queue)),
      journal_(std::move(journal)),
      kick_(std::move(kick)),
      call_(call) {
  signal_event(call_);  // The previous server can have ended between a completion and its notification.
  notifier_.spawn(send_notifications());
  receiver_.spawn(take_requests());
}

bool QueueServer::has_too_many_requests() const {
  return resources_.request_count >= kMaxRequestCount &&
         request_count_ >= kMaxRequestCount / resources_.running_queue_count;
}

// The shares shrink as queues start, so their sum needs a limit of its own.
std::size_t QueueServer::get_free_buffer_size() const {
  const auto get_remainder = [](std::size_t limit, std::size_t amount) { return limit - std::min(limit, amount); };
  const std::size_t free_share =
      std::min(get_remainder(kMaxBufferedBytes / resources_.running_queue_count, buffered_bytes_),
               get_remainder(2 * kMaxBufferedBytes, resources_.buffered_bytes));
  const std::size_t size = std::max(get_remainder(kMaxBufferedBytes, resources_.buffered_bytes), free_share);
  return std::max(size / kMinPartSize * kMinPartSize, size != 0 || buffered_bytes_ == 0 ? kMinPartSize : 0);
}

// The kick is never read: each write to an eventfd is an edge, and its counter has 64 bits.
Task<> QueueServer::take_requests() {
  // The guest notifies only after a store of the event index, which would change the record of the requests.
  while (resources_.may_have_migrated && !queue_.has_new_submission()) co_await sleep_for(kSubmissionPollInterval);
  resources_.may_have_migrated = false;
  for (std::size_t batch_size = 0; !is_draining_ || queue_.has_unfinished_requests();) {
    // A new request would overtake those that wait for a buffer.
    if (has_too_many_requests() || buffer_waiter_count_ != 0 || !resources_.memory.is_writable()) {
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
  Result<std::uint64_t> data_length = request ? Result<std::uint64_t>() : std::unexpected(request.error());
  if (request) data_length = co_await execute_request(chain, *request);
  if (!data_length) report_failure(resources_, data_length.error());
  while (!resources_.memory.is_writable()) co_await resources_.changed.wait();
  journal_.start_completion(chain.head, queue_.get_used_index());
  queue_.complete_chain(chain.head, write_status(resources_.memory, chain, data_length));
  journal_.end_request(chain.head);
  has_new_completion_ = true;
  completed_.notify_all();
}

Task<Result<std::uint64_t>> QueueServer::execute_request(const DescriptorChain& chain, BlockRequest request) {
  using enum BlockRequest::Type;
  count_request(request);
  if (request.type == get_id) {
    const Bytes number = format_serial_number(fmt::format("{:016x}", resources_.disk.get_volume_id().value));
    FHV_TRY(co_return, write_reply_data(resources_.memory, chain, 0, number.view().substr(0, request.length)));
    co_return request.length;
  }
  if (request.type == flush || request.length == 0) co_return 0;
  FHV_TRY(co_return, resources_.disk.check_access(request.offset, request.length));
  const bool has_started = has_started_status(resources_.memory, chain);
  journal_.start_request(chain.head, request, has_started);
  block::WriteTag tag;
  std::vector<block::DiskRange> executed_ranges;
  if (request.type != read) {
    tag = compute_tag(queue_.get_guest_address(), chain, request);
    // The record of a write that has started before a migration is on the source.
    if (const WriteJournal::Part part = journal_.get_part(chain.head);
        chain.is_inherited && has_started && part.offset == 0 && part.length == 0) {
      const std::uint64_t ignored_bits = chain.submission_index ? 0 : kTagIndexBits;
      FHV_TRY_VALUE(co_return, ranges,
                    co_await resources_.disk.find_tag(request.offset, request.length, tag, ignored_bits));
      executed_ranges = std::move(ranges);
    }
    while (!resources_.memory.is_writable()) co_await resources_.changed.wait();
    write_started_status(resources_.memory, chain);
  }
  for (WriteJournal::Part part = journal_.get_part(chain.head); part.offset < request.length;
       part = {part.offset + part.length}) {
    if (request.type != zero && get_free_buffer_size() == 0) {
      const ScopedAmount waiter(buffer_waiter_count_, 1, resources_.changed);
      while (get_free_buffer_size() == 0) co_await resources_.changed.wait();
    }
    if (part.length == 0) part.length = request.type == zero ? request.length : get_free_buffer_size();
    part.length = std::min<std::uint64_t>(part.length, request.length - part.offset);
    const std::uint64_t start = request.offset + part.offset;
    const auto executed = std::ranges::upper_bound(executed_ranges, start, {}, &block::DiskRange::end);
    const bool has_run = executed != executed_ranges.end() && executed->start <= start;
    if (executed != executed_ranges.end())
      part.length = std::min<std::uint64_t>(part.length, (has_run ? executed->end : executed->start) - start);
    const auto executed_sequence = has_run ? std::optional(executed->sequence) : std::nullopt;
    FHV_TRY(co_return, co_await execute_part(chain, request, part, tag, executed_sequence));
  }
  co_return request.type == read ? request.length : 0;
}

Task<Status> QueueServer::execute_part(const DescriptorChain& chain, BlockRequest request, WriteJournal::Part part,
                                       block::WriteTag tag, std::optional<Sequence> executed_sequence) {
  using enum BlockRequest::Type;
  const std::size_t buffer_size = request.type == zero ? 0 : part.length;
  const ScopedAmount queue_buffer(buffered_bytes_, buffer_size, resources_.changed);
  const ScopedAmount buffer(resources_.buffered_bytes, buffer_size, resources_.changed);
  if (request.type == read) {
    FHV_TRY_VALUE(co_return, data, co_await resources_.disk.read_range(request.offset + part.offset, part.length));
    while (!resources_.memory.is_writable()) co_await resources_.changed.wait();
    co_return write_reply_data(resources_.memory, chain, part.offset, data.view());
  }
  nbd::Modification modification{request.offset + part.offset, part.length};
  if (request.type == write) {
    FHV_TRY_VALUE(co_return, payload, copy_payload(resources_.memory, chain, part.offset, part.length));
    modification.data = std::move(payload);
  }
  if (executed_sequence) {
    modification.repetition = nbd::Repetition::without_id;
    modification.precedents = {.sequence = *executed_sequence};
  } else {
    const std::optional<block::AttemptRange> previous_part =
        part.offset == 0 ? std::nullopt : journal_.get_attempts(chain.head);
    FHV_TRY_VALUE(co_return, id, journal_.start_part(chain.head, part));
    if (id) std::tie(id->tag, id->previous_part) = std::tie(tag, previous_part);
    modification.id = id;
  }
  co_return co_await resources_.disk.modify_range(std::move(modification));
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
  if (queue_.has_unfinished_requests() && !resources_.may_have_migrated) co_await receiver_.join();
  receiver_.cancel();
  co_await requests_.join();
  signal_event(call_);
  remove_journal();
}

void QueueServer::remove_journal() const {
  if (!queue_.has_unfinished_requests()) journal_.remove_file();
}

}  // namespace fhv::vhost
