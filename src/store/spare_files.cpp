#include "store/spare_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "store/file.h"

namespace fhv::store {
namespace {

namespace fs = std::filesystem;

// A start writes the log and one table of each family, which the reserve's size covers, and about seven small files.
constexpr std::uint64_t kLargeFileCount = 3, kSmallFileCount = 21;
constexpr std::uint64_t kSmallSizeDivisor = 64;
constexpr std::uint64_t kAllocationOverhead = 64 * kKiB;

// Returns the files by their allocated bytes.
std::multimap<std::uint64_t, fs::path> list_empty_files(const fs::path& directory) {
  std::multimap<std::uint64_t, fs::path> files;
  std::error_code code;
  for (fs::directory_iterator entry(directory, code), end; !code && entry != end; entry.increment(code)) {
    if (struct stat status{}; ::stat(entry->path().c_str(), &status) == 0 && status.st_size == 0)
      files.emplace(status.st_blocks * S_BLKSIZE, entry->path());
  }
  return files;
}

// Its fields have their maximum after a failure.
fs::space_info measure_space(const fs::path& path) {
  std::error_code code;
  return fs::space(path, code);
}

}  // namespace

void SpareFiles::allocate_files(std::uint64_t reserve_size) const {
  const fs::space_info space = measure_space(path_.parent_path());
  if (::geteuid() == 0 || space.free <= space.available || space.available < 4 * kLargeFileCount * reserve_size) return;
  std::error_code code;
  fs::create_directory(path_, code);
  for (std::uint64_t index = 0; index < kLargeFileCount + kSmallFileCount; ++index) {
    const auto size = static_cast<off_t>(index < kLargeFileCount ? reserve_size : reserve_size / kSmallSizeDivisor);
    if (const auto file = File::open(path_ / std::to_string(index), O_WRONLY | O_CREAT))
      ::fallocate((*file)->get_descriptor(), FALLOC_FL_KEEP_SIZE, 0, size);
  }
}

bool SpareFiles::may_be_needed() const {
  const auto files = list_empty_files(path_);
  return !files.empty() && measure_space(path_).available < files.rbegin()->first;
}

bool SpareFiles::replace_file(const fs::path& path, std::uint64_t byte_count) const {
  if (measure_space(path_).available >= byte_count + kAllocationOverhead) return false;
  const auto files = list_empty_files(path_);
  const auto spare = files.lower_bound(byte_count);
  return spare != files.end() && rename_file(spare->second, path);
}

}  // namespace fhv::store
