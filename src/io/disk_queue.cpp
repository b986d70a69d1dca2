#include "io/disk_queue.h"

#include <liburing.h>
#include <unistd.h>

#include <cstdlib>

#include "base/error.h"
#include "base/log.h"
#include "io/disk_error.h"

namespace fhv {
namespace {

constexpr unsigned kSubmissionEntryCount = 128;
// The kernel keeps any excess in an overflow list, so this does not limit the operations in progress.
constexpr unsigned kCompletionEntryCount = 1024;
// With this many reads in progress, the disk has work until the next completion.
constexpr std::size_t kBusyReadCount = 6;

}  // namespace

std::optional<std::int64_t> DiskOperation::record_result(std::int64_t call_result) {
  if (call_result < 0) {
    if (classify_disk_error(static_cast<int>(-call_result)) == DiskErrorKind::interrupted) return std::nullopt;
    // A direct read that has reached the unaligned end of a file cannot continue there.
    return kind == Kind::read && call_result == -EINVAL && transferred_size > 0 ? transferred_size : call_result;
  }
  transferred_size += call_result;
  offset += call_result;
  auto remainder = static_cast<std::size_t>(call_result);
  auto next = vectors.begin();
  for (; next != vectors.end() && next->iov_len <= remainder; ++next) remainder -= next->iov_len;
  if (next == vectors.end()) return transferred_size;
  if (call_result == 0) return kind == Kind::read ? transferred_size : -EIO;
  *next = {static_cast<char*>(next->iov_base) + remainder, next->iov_len - remainder};
  vectors.erase(vectors.begin(), next);
  return std::nullopt;
}

std::int64_t DiskOperation::execute_blocking() {
  const auto transfer = kind == Kind::read ? ::preadv2 : ::pwritev2;
  for (;;) {
    const std::int64_t size =
        transfer(descriptor, vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(offset), flags);
    if (const auto total = record_result(size < 0 ? -errno : size)) return *total;
  }
}

std::unique_ptr<DiskQueue> DiskQueue::create(bool is_blocking) {
  if (const char* setting = std::getenv("FHV_IO_URING"); setting != nullptr && std::string_view(setting) == "off") {
    return nullptr;
  }
  auto ring = std::make_unique<io_uring>();
  const auto initialize_ring = [&](unsigned flags) {
    io_uring_params parameters{.cq_entries = kCompletionEntryCount, .flags = IORING_SETUP_CQSIZE | flags};
    return io_uring_queue_init_params(kSubmissionEntryCount, ring.get(), &parameters);
  };
  // A waiting thread then wakes up once for all the completions that it waits for. Linux 6.1 added it.
  int result = is_blocking ? initialize_ring(IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) : -EINVAL;
  // A completion then does not interrupt the running thread, but waits for its next system call. Linux 5.19 added it.
  if (result == -EINVAL) result = initialize_ring(IORING_SETUP_COOP_TASKRUN);
  if (result == -EINVAL) result = initialize_ring(0);
  if (result < 0) {
    log_message(LogLevel::warning, "{}; disk I/O uses worker threads",
                make_system_error(-result, "io_uring_setup").error().message);
    return nullptr;
  }
  return std::make_unique<DiskQueue>(std::move(ring));
}

DiskQueue::DiskQueue(std::unique_ptr<io_uring> ring) : ring_(std::move(ring)) {}

DiskQueue::~DiskQueue() {
  while (has_operations()) wait_for_completions(1);
  io_uring_queue_exit(ring_.get());
}

int DiskQueue::get_descriptor() const { return ring_->ring_fd; }

void DiskQueue::enqueue(std::unique_ptr<DiskOperation> operation) {
  // A lone read has nothing to be batched with, and the disk then works while the pass sends its messages.
  const bool is_urgent = operation->kind == DiskOperation::Kind::read && operation_count_ == 0;
  enqueue_deferred(std::move(operation));
  if (is_urgent) submit_pending();
}

void DiskQueue::enqueue_deferred(std::unique_ptr<DiskOperation> operation) {
  const bool is_read = operation->kind == DiskOperation::Kind::read;
  prepare_entry(std::move(operation));
  read_count_ += is_read;
  has_pending_write_ |= !is_read;
  ++operation_count_;
}

void DiskQueue::wait_for_completions(std::size_t count) {
  io_uring_submit_and_wait(ring_.get(), std::min(count, operation_count_));
  reap_completions();
}

void DiskQueue::prepare_entry(std::unique_ptr<DiskOperation> operation) {
  if (io_uring_sq_space_left(ring_.get()) == 0) submit_pending();
  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  const auto prepare = operation->kind == DiskOperation::Kind::read ? io_uring_prep_readv2 : io_uring_prep_writev2;
  prepare(entry, operation->descriptor, operation->vectors.data(), operation->vectors.size(), operation->offset,
          operation->flags);
  io_uring_sqe_set_data(entry, operation.release());
}

void DiskQueue::submit_batch() {
  const std::size_t pending_count = io_uring_sq_ready(ring_.get());
  if (has_pending_write_ || read_count_ < pending_count + std::max(kBusyReadCount, pending_count + 1)) submit_pending();
}

void DiskQueue::submit_pending() {
  has_pending_write_ = false;
  while (io_uring_sq_ready(ring_.get()) > 0) {
    const int result = io_uring_submit(ring_.get());
    if (result > 0) continue;
    FHV_CHECK(result == 0 || result == -EBUSY || result == -EAGAIN || result == -EINTR || result == -ENOMEM);
    reap_completions();
  }
}

bool DiskQueue::reap_completions() {
  const std::size_t initial_count = operation_count_;
  io_uring_cqe* completion = nullptr;
  while (has_operations() && io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    std::unique_ptr<DiskOperation> operation(static_cast<DiskOperation*>(io_uring_cqe_get_data(completion)));
    const std::optional<std::int64_t> total = operation->record_result(completion->res);
    io_uring_cqe_seen(ring_.get(), completion);
    if (!total) {
      prepare_entry(std::move(operation));
      submit_pending();
      continue;
    }
    operation->result.set_value(*total);
    --operation_count_;
    read_count_ -= operation->kind == DiskOperation::Kind::read;
  }
  return operation_count_ < initial_count;
}

}  // namespace fhv
