#include "gateway/fuse/split_writes.h"

#include <sys/resource.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>

#include "gateway/fuse/page_snapshots.h"
#include "io/event_loop.h"

namespace fhv::file {
namespace {

// Returns the content of the buffers of `call`, which start with `first_part`. Returns `first_part` if they exceed
// `max_size` or hold no more, and nullopt if they cannot be read.
std::optional<Bytes> read_buffers(pid_t thread, const SystemCall& call, const Bytes& first_part, std::size_t max_size) {
  std::vector<iovec> buffers(call.arguments[2]);
  const iovec local_array{buffers.data(), buffers.size() * sizeof(iovec)};
  const iovec remote_array{std::bit_cast<void*>(call.arguments[1]), local_array.iov_len};
  if (std::cmp_not_equal(::process_vm_readv(thread, &local_array, 1, &remote_array, 1, 0), local_array.iov_len)) {
    return std::nullopt;
  }
  std::size_t size = 0;
  for (const iovec& buffer : buffers) size += std::min(buffer.iov_len, max_size + 1);
  if (size <= first_part.size() || size > max_size) return first_part;

  // The kernel shortens a write to this limit.
  if (rlimit limit{}; ::prlimit(thread, RLIMIT_FSIZE, nullptr, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY) {
    return std::nullopt;
  }
  Bytes data = Bytes::allocate(size);
  const iovec target{data.mutable_data(), size};
  if (std::cmp_not_equal(::process_vm_readv(thread, &target, 1, buffers.data(), buffers.size(), 0), size)) {
    return std::nullopt;
  }
  return data;
}

}  // namespace

bool SplitWrites::take_written_part(const Part& part) {
  const auto entry = remainders_.find({part.handle, part.thread});
  if (entry == remainders_.end()) return false;
  Remainder& remainder = entry->second;
  if (remainder.offset != part.offset || remainder.written_size < part.data.size()) return false;
  remainder = {part.offset + part.data.size(), remainder.written_size - part.data.size()};
  if (remainder.written_size == 0) remainders_.erase(entry);
  return true;
}

Task<Bytes> SplitWrites::gather_data(Part part, SystemCall call) {
  const auto previous = remainders_.extract({part.handle, part.thread});
  const std::uint64_t buffer_count = call.get_write_buffer_count();
  // Each buffer adds at most two partial pages.
  const bool may_be_split =
      buffer_count > 1 && buffer_count <= IOV_MAX && part.data.size() + 2 * buffer_count * get_page_size() >= max_size_;
  if (!may_be_split) co_return part.data;

  const auto data = std::make_shared<std::optional<Bytes>>();
  if (!previous || previous.mapped().offset != part.offset) {
    // On a worker, because a buffer can be a mapping of this mount.
    auto read_on_worker = [data, part, call, max_size = max_size_] {
      *data = read_buffers(part.thread, call, part.data, max_size);
    };
    co_await EventLoop::get_current().run_blocking(std::move(read_on_worker));
  }
  // The next part must not be taken for a first one.
  if (!*data) remainders_[{part.handle, part.thread}] = {part.offset + part.data.size()};
  co_return data->value_or(part.data);
}

void SplitWrites::record_write(const Part& part, std::size_t size) {
  if (size == part.data.size()) return;
  remainders_[{part.handle, part.thread}] = {part.offset + part.data.size(), size - part.data.size()};
}

void SplitWrites::remove_handle(std::uint64_t handle) {
  remainders_.erase(remainders_.lower_bound({handle, 0}), remainders_.lower_bound({handle + 1, 0}));
}

}  // namespace fhv::file
