#include "backup/descriptor_io.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <utility>

namespace fhv::backup {
namespace {

constexpr std::size_t kBufferSize = 64 * kKiB;

// Returns true if the call that has just failed is to be repeated. The parent can have made the descriptor
// non-blocking.
bool wait_for_retry(int descriptor, short events) {
  if (errno != EAGAIN) return errno == EINTR;
  pollfd entry{.fd = descriptor, .events = events};
  return ::poll(&entry, 1, -1) > 0 || errno == EINTR;
}

}  // namespace

Result<Bytes> BufferedReader::read_bytes(std::size_t length) {
  if (unread_.size() < length) {
    const Bytes buffer = Bytes::allocate(std::max(length, kBufferSize));
    std::size_t size = unread_.size();
    std::ranges::copy(unread_.view(), buffer.mutable_data());
    while (size < length) {
      const ssize_t count = ::read(descriptor_, buffer.mutable_data() + size, buffer.size() - size);
      if (count == 0) break;
      if (count < 0 && !wait_for_retry(descriptor_, POLLIN)) return make_system_error(errno, "read the stream");
      size += std::max<ssize_t>(count, 0);
    }
    unread_ = buffer.slice(0, size);
  }
  length = std::min(length, unread_.size());
  return std::exchange(unread_, unread_.slice(length)).slice(0, length);
}

Status write_fully(int descriptor, std::span<const Bytes> chain) {
  std::vector<iovec> parts;
  parts.reserve(chain.size());
  for (const Bytes& bytes : chain) parts.push_back({bytes.mutable_data(), bytes.size()});
  for (std::span<iovec> rest = parts; !rest.empty();) {
    const ssize_t count =
        ::writev(descriptor, rest.data(), static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX)));
    if (count < 0 && !wait_for_retry(descriptor, POLLOUT)) return make_system_error(errno, "write the stream");
    std::size_t written = std::max<ssize_t>(count, 0);
    for (; !rest.empty() && written >= rest.front().iov_len; rest = rest.subspan(1)) written -= rest.front().iov_len;
    if (written > 0)
      rest.front() = {static_cast<char*>(rest.front().iov_base) + written, rest.front().iov_len - written};
  }
  return {};
}

Status sync_if_file(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0 || (S_ISREG(status.st_mode) && ::fsync(descriptor) != 0))
    return make_system_error(errno, "sync the stream");
  return {};
}

void enlarge_pipe(int descriptor) { ::fcntl(descriptor, F_SETPIPE_SZ, static_cast<int>(kMiB)); }

}  // namespace fhv::backup
