#include "io/stream.h"

#include <algorithm>

namespace fhv {
namespace {

constexpr std::size_t kReadAheadSize = 64 * kKiB;
constexpr std::size_t kLargeMessageReadAheadSize = 4 * kKiB;
// From this size on, a system call of its own costs less than copying from the read-ahead buffer.
constexpr std::size_t kMinimumDirectReadSize = 16 * kKiB;
// A larger batch saves nothing, and the receiver would be idle while it is collected.
constexpr std::size_t kFullBatchSize = 256 * kKiB;

// Shared by the readers of a thread, each of which copies its bytes out before it suspends.
std::span<char> get_read_ahead_buffer() {
  thread_local const Bytes buffer = Bytes::allocate(kReadAheadSize);
  return {buffer.mutable_data(), buffer.size()};
}

std::unexpected<Error> make_truncation_error(std::size_t received_length, std::size_t length) {
  return make_error(ErrorCode::io_error, "connection closed after {} of {} bytes", received_length, length);
}

}  // namespace

Task<> wait_for_stall(const Stream& stream, Duration timeout) {
  for (std::uint64_t required_size = 0; stream.get_transferred_size() >= required_size;) {
    required_size = stream.get_transferred_size() + kMinimumProgressSize;
    co_await sleep_for(timeout);
  }
}

std::optional<Bytes> BufferedReader::take_buffered(std::size_t length) {
  if (length > buffered_.size()) return std::nullopt;
  if (length == buffered_.size()) return std::exchange(buffered_, {});
  Bytes result = buffered_.slice(0, length);
  buffered_.remove_prefix(length);
  return result;
}

void BufferedReader::unread(Bytes bytes) {
  if (bytes.empty()) return;
  buffered_ = buffered_.empty() ? std::move(bytes) : Bytes::concatenate(ByteChain{std::move(bytes), buffered_});
}

Task<Status> BufferedReader::fill_buffer() {
  std::span<char> buffer = get_read_ahead_buffer();
  if (pattern_ == ReadPattern::large_messages) buffer = buffer.first(kLargeMessageReadAheadSize);
  Result<std::size_t> count = co_await stream_.read_some(buffer);
  if (!count) co_return std::unexpected(std::move(count.error()));
  buffered_ = Bytes::copy_from({buffer.data(), *count});
  co_return Status{};
}

Task<Result<Bytes>> BufferedReader::read_exactly(std::size_t length) {
  if (buffered_.empty() && length > 0 && length < kMinimumDirectReadSize) {
    if (Status status = co_await fill_buffer(); !status) co_return std::unexpected(std::move(status.error()));
    if (buffered_.empty()) co_return make_truncation_error(0, length);
  }
  if (std::optional<Bytes> bytes = take_buffered(length)) co_return std::move(*bytes);

  Bytes result = Bytes::allocate(length);
  std::span<char> unfilled(result.mutable_data(), length);
  while (!unfilled.empty()) {
    Result<std::size_t> count = std::min(buffered_.size(), unfilled.size());
    if (*count > 0) {
      std::copy_n(take_buffered(*count)->data(), *count, unfilled.data());
    } else if (unfilled.size() >= kMinimumDirectReadSize) {
      if (pattern_ == ReadPattern::large_messages) stream_.expect_input(unfilled.size());
      count = co_await stream_.read_some(unfilled);
    } else if (Status status = co_await fill_buffer(); !status) {
      count = std::unexpected(std::move(status.error()));
    }
    if (!count) co_return std::unexpected(std::move(count.error()));
    if (*count == 0 && buffered_.empty()) co_return make_truncation_error(length - unfilled.size(), length);
    unfilled = unfilled.subspan(*count);
  }
  co_return result;
}

Task<Result<Bytes>> BufferedReader::read_available(std::size_t max_length) {
  if (buffered_.empty()) {
    if (Status status = co_await fill_buffer(); !status) co_return std::unexpected(std::move(status.error()));
  }
  co_return *take_buffered(std::min(max_length, buffered_.size()));
}

BatchWriter::BatchWriter(Stream& stream) : stream_(stream) { scope_.spawn(run_writer()); }

void BatchWriter::enqueue(ByteChain chain) {
  if (failed_) return;
  backlog_bytes_ += get_total_size(chain);
  if (queued_.empty()) {
    queued_ = std::move(chain);
  } else {
    queued_.insert(queued_.end(), std::move_iterator(chain.begin()), std::move_iterator(chain.end()));
  }
  enqueued_.notify_one();
}

Task<> BatchWriter::wait_for_backlog(std::size_t byte_count) {
  while (backlog_bytes_ > byte_count) co_await written_.wait();
}

Task<> BatchWriter::run_writer() {
  while (!failed_) {
    while (queued_.empty()) co_await enqueued_.wait();
    if (backlog_bytes_ < kFullBatchSize) co_await defer_until_idle();
    const std::size_t batch_size = backlog_bytes_;
    failed_ = !co_await stream_.write_all(std::exchange(queued_, {}));
    backlog_bytes_ = failed_ ? 0 : backlog_bytes_ - batch_size;
    written_.notify_all();
  }
  queued_.clear();
  stream_.shut_down();
}

}  // namespace fhv
