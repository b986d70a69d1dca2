#include "store/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "base/log.h"
#include "base/try.h"
#include "io/descriptor.h"
#include "io/disk_error.h"
#include "io/disk_queue.h"
#include "io/scheduler.h"

namespace fhv::store {
namespace {

constexpr std::string_view kDescriptorPrefix = "/proc/self/fd/";
constexpr Duration kDescriptorRetryInterval = 100ms;
// Only a restart ends a shortage that lasts longer.
constexpr Duration kDescriptorTimeout = 60s;

// Descriptors that are held only to be closed when connections have taken all others. Thread-safe.
class DescriptorReserve {
 public:
  // It is never destroyed, since RocksDB's threads can close files while the process exits.
  static DescriptorReserve& get_instance() {
    static auto* const reserve = new DescriptorReserve;
    return *reserve;
  }

  // Returns the descriptor, or -errno.
  int open_file(const char* path, int flags, bool is_essential) {
    int result = open_once(path, flags);
    if (result >= 0 || !is_essential) return result;
    const std::lock_guard lock(mutex_);
    while (result < 0 && classify_disk_error(-result) == DiskErrorKind::exhausted && !descriptors_.empty()) {
      descriptors_.pop_back();
      result = open_once(path, flags);
    }
    return result;
  }

  void refill() {
    const std::lock_guard lock(mutex_);
    while (descriptors_.size() < kReservedCount) {
      UniqueDescriptor descriptor(::open("/", O_PATH | O_CLOEXEC));
      if (!descriptor) return;
      descriptors_.push_back(std::move(descriptor));
    }
  }

 private:
  // Covers the files of a checkpoint and a compaction, and the next segment of each stream.
  static constexpr std::size_t kReservedCount = 16;

  DescriptorReserve() { refill(); }

  static int open_once(const char* path, int flags) {
    const int descriptor = TEMP_FAILURE_RETRY(::open(path, flags | O_CLOEXEC, 0600));
    return descriptor < 0 ? -errno : descriptor;
  }

  std::mutex mutex_;
  std::vector<UniqueDescriptor> descriptors_;
};

bool is_event_loop_thread() {
  Scheduler* const scheduler = Scheduler::set_current(nullptr);
  Scheduler::set_current(scheduler);
  return scheduler != nullptr;
}

// Returns the descriptor, or -errno. The event loop must not wait, since it closes the connections.
int open_descriptor(const std::filesystem::path& path, int flags, bool is_essential) {
  for (int count = 0;; ++count) {
    const int result = DescriptorReserve::get_instance().open_file(path.c_str(), flags, is_essential);
    if (result >= 0 || !is_essential || classify_disk_error(-result) != DiskErrorKind::exhausted) return result;
    if (is_event_loop_thread() || count == kDescriptorTimeout / kDescriptorRetryInterval) return result;
    if (count == 0)
      log_message(LogLevel::warning, "waiting for a descriptor to open {}", resolve_descriptor_paths(path));
    std::this_thread::sleep_for(kDescriptorRetryInterval);
  }
}

Result<std::shared_ptr<File>> open_file(const std::filesystem::path& path, int flags, bool is_essential) {
  const int result = open_descriptor(path, flags, is_essential);
  if (result >= 0) return std::make_shared<File>(result, path);
  const std::string name = resolve_descriptor_paths(path);
  if (result == -ENOENT) return make_error(ErrorCode::not_found, "{} does not exist", name);
  Error error = make_system_error(-result, "open " + name).error();
  if (!is_essential && classify_disk_error(-result) == DiskErrorKind::exhausted) error.code = ErrorCode::busy;
  if ((flags & O_CREAT) == 0 && classify_disk_error(-result) == DiskErrorKind::media) error.code = ErrorCode::corrupt;
  return std::unexpected(std::move(error));
}

// Returns the first result of `attempt` that is not `corrupt`, or the last one.
auto retry_media_errors(const auto& attempt) {
  auto result = attempt();
  for (const Duration delay : kReadRetryDelays) {
    if (!is_corrupt(result)) break;
    std::this_thread::sleep_for(delay);
    result = attempt();
  }
  return result;
}

std::int64_t transfer_data(DiskOperation::Kind kind, int descriptor, std::uint64_t offset, std::span<char> data) {
  if (data.empty()) return 0;
  return DiskOperation{
      .kind = kind, .descriptor = descriptor, .offset = offset, .vectors = {{data.data(), data.size()}}}
      .execute_blocking();
}

// Returns the count of bytes before the end of the file, or nullopt if they are unreadable or `file` has no page cache.
std::optional<std::int64_t> read_around_page_cache(const File& file, std::uint64_t offset, std::span<char> output) {
  constexpr std::uint64_t kAlignment = 4 * kKiB;
  if ((::fcntl(file.get_descriptor(), F_GETFL) & O_DIRECT) != 0) return std::nullopt;
  const auto direct = File::open_essential(get_descriptor_path(file.get_descriptor()), O_RDONLY | O_DIRECT);
  if (!direct) return std::nullopt;
  const std::uint64_t skipped_size = offset % kAlignment;
  Bytes buffer = Bytes::allocate((skipped_size + output.size() + kAlignment - 1) / kAlignment * kAlignment, kAlignment);
  const std::int64_t size = transfer_data(DiskOperation::Kind::read, (*direct)->get_descriptor(), offset - skipped_size,
                                          {buffer.mutable_data(), buffer.size()});
  if (size < 0) return std::nullopt;
  const std::string_view data = buffer.view().substr(0, size);
  return data.copy(output.data(), output.size(), std::min(skipped_size, data.size()));
}

}  // namespace

std::filesystem::path get_descriptor_path(int descriptor) { return fmt::format("{}{}", kDescriptorPrefix, descriptor); }

std::string resolve_descriptor_paths(std::string text) {
  for (std::size_t start = 0; (start = text.find(kDescriptorPrefix, start)) != std::string::npos; ++start) {
    const std::size_t length = text.find_first_not_of("0123456789", start + kDescriptorPrefix.size()) - start;
    std::error_code code;
    const std::filesystem::path target = std::filesystem::read_symlink(text.substr(start, length), code);
    if (!code) text.replace(start, length, target.string());
  }
  return text;
}

Result<std::shared_ptr<File>> File::open(const std::filesystem::path& path, int flags) {
  return open_file(path, flags, /*is_essential=*/false);
}

Result<std::shared_ptr<File>> File::open_essential(const std::filesystem::path& path, int flags) {
  return retry_media_errors([&] { return open_file(path, flags, /*is_essential=*/true); });
}

File::~File() {
  ::close(descriptor_);
  DescriptorReserve::get_instance().refill();
}

Result<std::uint64_t> File::get_size() const {
  struct stat status{};
  if (::fstat(descriptor_, &status) != 0) return describe_failure(errno, "stat");
  return status.st_size;
}

Result<std::size_t> File::read_once(std::uint64_t offset, std::span<char> output) const {
  std::int64_t size = transfer_data(DiskOperation::Kind::read, descriptor_, offset, output);
  // The page cache fails a whole folio, of up to megabytes, for one unreadable sector.
  if (size < 0 && classify_disk_error(static_cast<int>(-size)) == DiskErrorKind::media)
    size = read_around_page_cache(*this, offset, output).value_or(size);
  std::ranges::fill(output.subspan(std::max<std::int64_t>(size, 0)), 0);
  if (size >= 0) return size;
  const int error_number = static_cast<int>(-size);
  Error error = describe_failure(error_number, fmt::format("read at offset {} of", offset)).error();
  if (classify_disk_error(error_number) == DiskErrorKind::media) error.code = ErrorCode::corrupt;
  return std::unexpected(std::move(error));
}

Result<std::size_t> File::read_with_retries(std::uint64_t offset, std::span<char> output) const {
  return retry_media_errors([&] { return read_once(offset, output); });
}

Status File::write_data(std::uint64_t offset, std::string_view data) const {
  const std::int64_t size =
      transfer_data(DiskOperation::Kind::write, descriptor_, offset, {const_cast<char*>(data.data()), data.size()});
  if (size < 0) return describe_failure(static_cast<int>(-size), "write");
  return {};
}

Status File::sync() const {
  if (::fsync(descriptor_) != 0) return describe_failure(errno, "fsync");
  return {};
}

std::unexpected<Error> File::describe_failure(int error_number, std::string_view operation) const {
  return make_system_error(error_number, fmt::format("{} {}", operation, get_path().string()));
}

Bytes attach_file(Bytes buffer, std::shared_ptr<File> file) {
  const auto owner = std::make_shared<std::pair<Bytes, std::shared_ptr<File>>>(std::move(buffer), std::move(file));
  return {owner, owner->first.mutable_data(), owner->first.size()};
}

Status rename_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (::rename(source.c_str(), target.c_str()) == 0) return {};
  const int error_number = errno;
  return make_system_error(error_number, "rename " + resolve_descriptor_paths(source));
}

Status sync_path(const std::filesystem::path& path, int flags) {
  FHV_TRY_VALUE(return, file, File::open_essential(path, O_RDONLY | flags));
  return file->sync();
}

void terminate_process(const Error& error) {
  log_message(LogLevel::error, "terminating after a storage failure: {}", error.message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace fhv::store
