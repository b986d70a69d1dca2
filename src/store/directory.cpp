#include "store/directory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <bit>
#include <charconv>

#include "base/log.h"
#include "base/try.h"
#include "store/index_schema.h"
#include "store/spare_files.h"

namespace fhv::store {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kFormatVersion = 3;
constexpr std::array<char, 8> kMagic = {'f', 'h', 'v', 's', 't', 'o', 'r', 'e'};
constexpr const char* kFormatName = "format";
constexpr const char* kPendingFormatName = "format.new";
// Unlike kPendingFormatName, it does not permit formatting if the format file is missing.
constexpr const char* kUpdatedFormatName = "format.update";
// The format file holds its contents twice, in different blocks.
constexpr std::array<std::uint64_t, 2> kFormatOffsets = {0, 2 * kBlockSize};
constexpr const char* kIndexName = "index";
constexpr const char* kSegmentsName = "segments";
constexpr const char* kReserveName = "reserve";
constexpr const char* kInodeReserveName = "reserved-inodes";
// Empty files, whose inodes a start takes for those that the index creates.
constexpr std::uint64_t kReservedInodeCount = 32;
// With fewer, the file system counts as full.
constexpr std::uint64_t kMinFreeInodeCount = 64;
// The reserve and the garbage in the open segments are a few segments each, so a store needs many more than that.
constexpr std::uint64_t kMinSegmentsPerCapacity = 256;
// A start writes a checkpoint of the log that it has replayed. With less space, it releases the reserve for that.
constexpr std::uint64_t kStartupSpace = 512 * kMiB;
// Of a file system that reports no size, such as ramfs.
constexpr std::uint64_t kUnlimitedSpace = 1024 * kTiB;

struct FormatFile {
  std::array<char, 8> magic = kMagic;
  std::uint64_t version = kFormatVersion;
  Layout layout;
  std::uint64_t checksum = 0;

  std::uint64_t compute_checksum() const { return XXH3_64bits(this, offsetof(FormatFile, checksum)); }
};

bool is_valid_segment_size(std::uint64_t size) {
  return std::has_single_bit(size) && size >= kMinSegmentSize && size <= kMaxSegmentSize;
}

bool is_present(const fs::path& path) { return ::access(path.c_str(), F_OK) == 0 || errno != ENOENT; }

Status check_error_code(const std::error_code& code, std::string_view operation, const fs::path& path) {
  if (code) return make_system_error(code.value(), fmt::format("{} {}", operation, resolve_descriptor_paths(path)));
  return {};
}

// A file system without a limit reports no inodes at all.
bool lacks_inodes(const struct statvfs& usage, std::uint64_t count) {
  return usage.f_files != 0 && usage.f_favail < count;
}

// Creates `path` and its missing ancestors, and syncs the parent of each.
Status create_directory_durably(const fs::path& path) {
  if (is_present(path)) return {};
  if (auto status = create_directory_durably(path.parent_path()); !status) return status;
  std::error_code code;
  fs::create_directory(path, code);
  if (code) return check_error_code(code, "create directory", path);
  return sync_path(path.parent_path());
}

Status create_empty_file(const fs::path& path) {
  const Status status = sync_path(path, O_CREAT);
  return status ? sync_path(path.parent_path()) : status;
}

// Returns the name of an entry that a new file system would not have, or an empty string. A mistyped path must not
// become a new node.
std::string find_foreign_entry(const fs::path& directory) {
  std::error_code code;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, code)) {
    std::string name = entry.path().filename();
    if (name != "lost+found" && !name.starts_with('.')) return name;
  }
  return {};
}

Status write_format_file(const fs::path& path, const Layout& layout) {
  FormatFile contents{.layout = layout};
  contents.checksum = contents.compute_checksum();
  FHV_TRY_VALUE(return, file, File::open(path, O_WRONLY | O_CREAT | O_TRUNC));
  for (const std::uint64_t offset : kFormatOffsets) FHV_TRY(return, file->write_data(offset, view_object(contents)));
  return file->sync();
}

Result<FormatFile> read_format_copy(const File& file, std::uint64_t offset) {
  FormatFile contents;
  FHV_TRY(return, file.read_with_retries(offset, {reinterpret_cast<char*>(&contents), sizeof contents}));
  if (contents.checksum != contents.compute_checksum() || !is_valid_segment_size(contents.layout.segment_size)) {
    return make_error(ErrorCode::corrupt, "{} is truncated or has a checksum mismatch", file.get_path().string());
  }
  if (contents.version > kFormatVersion) {
    return make_error(ErrorCode::unsupported, "{} has store format version {}, but this program reads only up to {}",
                      file.get_path().string(), contents.version, kFormatVersion);
  }
  return contents;
}

}  // namespace

Result<Directory> Directory::open(const DiskStoreOptions& options, const IndexFormatter& format_index) {
  Directory directory;
  std::error_code code;
  directory.path_ = fs::absolute(options.directory, code);
  Status status = check_error_code(code, "resolve data directory", options.directory);
  if (status) status = directory.lock();
  if (status) directory.path_ = get_descriptor_path(directory.root_->get_descriptor());
  if (status && !is_present(directory.path_)) status = make_error(ErrorCode::io_error, "the store needs /proc mounted");
  directory.is_new_ = !is_present(directory.path_ / kFormatName);
  if (status && directory.is_new_) status = directory.format(options, format_index);
  if (status) directory.adjust_inode_reserve();
  if (status && directory.get_available_bytes() < kStartupSpace) status = directory.resize_reserve_file(0);
  if (status) status = directory.load_format_file();
  if (status) status = directory.root_->sync();
  if (!status) return make_error(status.error().code, "{}", resolve_descriptor_paths(status.error().message));
  directory.probe_direct_io();

  auto segments = File::open(directory.path_ / kSegmentsName, O_RDONLY | O_DIRECTORY);
  if (!segments && segments.error().code != ErrorCode::not_found) return std::unexpected(segments.error());
  if (!segments) return make_error(ErrorCode::corrupt, "the store is incomplete: {}", segments.error().message);
  directory.segments_ = std::move(*segments);
  return directory;
}

Status Directory::lock() {
  if (Status status = create_directory_durably(path_); !status) return status;
  auto root = File::open(path_, O_RDONLY | O_DIRECTORY);
  if (!root) return std::unexpected(root.error());
  root_ = std::move(*root);
  if (::flock(root_->get_descriptor(), LOCK_EX | LOCK_NB) == 0) return {};
  if (errno != EWOULDBLOCK) return root_->describe_failure(errno, "lock");
  return make_error(ErrorCode::busy, "data directory {} is in use by another process", path_.string());
}

// The pending format file exists from before the first other file until the commit, which distinguishes an interrupted
// format from a store that has lost its format file.
Status Directory::format(const DiskStoreOptions& options, const IndexFormatter& format_index) const {
  const fs::path pending_path = path_ / kPendingFormatName;
  if (!is_present(pending_path) && (is_present(get_index_path()) || is_present(path_ / kSegmentsName))) {
    return make_error(ErrorCode::corrupt, "{} holds store files but no file named {}", path_.string(), kFormatName);
  }
  if (const std::string name = find_foreign_entry(path_); !is_present(pending_path) && !name.empty()) {
    return make_error(ErrorCode::invalid_argument, "data directory {} holds no store, but is not empty: it has {:?}",
                      path_.string(), name);
  }
  const std::uint64_t capacity = options.capacity_bytes != 0 ? options.capacity_bytes : get_available_bytes();
  Layout layout{.segment_size = options.segment_bytes, .salt = draw_random()};
  if (layout.segment_size == 0) {
    layout.segment_size =
        std::clamp(std::bit_floor(capacity / kMinSegmentsPerCapacity), kMinSegmentSize, kMaxSegmentSize);
  }
  if (!is_valid_segment_size(layout.segment_size)) {
    return make_error(ErrorCode::invalid_argument, "segment_bytes {} is not a power of two from {} to {}",
                      layout.segment_size, kMinSegmentSize, kMaxSegmentSize);
  }
  std::error_code code;
  fs::remove_all(get_index_path(), code);
  Status status = check_error_code(code, "remove", get_index_path());
  if (status) status = write_format_file(pending_path, layout);
  if (status) status = root_->sync();
  if (status) status = format_index(get_index_path());
  if (status) status = create_directory_durably(path_ / kSegmentsName);
  if (status) status = create_empty_file(get_segment_path(0));
  if (status) status = rename_file(pending_path, path_ / kFormatName);
  return status;
}

// Rewrites the file if it has an earlier version or a damaged copy. Each format reads all earlier ones, so nothing else
// has to change at once.
Status Directory::load_format_file() {
  const fs::path path = path_ / kFormatName;
  FHV_TRY_VALUE(return, file, File::open(path, O_RDONLY));
  const Result<FormatFile> first = read_format_copy(*file, kFormatOffsets[0]);
  const Result<FormatFile> second = read_format_copy(*file, kFormatOffsets[1]);
  FHV_TRY_VALUE(return, contents, is_corrupt(first) ? second : first);
  layout_ = contents.layout;
  if (first && second && contents.version == kFormatVersion) return {};
  log_message(LogLevel::info, "rewriting {}, which has version {}, with two intact copies of version {}",
              file->get_path().string(), contents.version, kFormatVersion);
  FHV_TRY(return, write_format_file(path_ / kUpdatedFormatName, layout_));
  return rename_file(path_ / kUpdatedFormatName, path);
}

void Directory::probe_direct_io() {
  struct statfs file_system{};
  is_in_memory_ = ::fstatfs(root_->get_descriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  const auto file = File::open(path_ / kFormatName, O_RDONLY | O_DIRECT);
  const Bytes buffer = Bytes::allocate(kBlockSize, kBlockSize);
  for (const std::uint64_t alignment : {kFrameSize, kBlockSize}) {
    if (!file || !(*file)->read_with_retries(0, {buffer.mutable_data(), alignment})) continue;
    segment_flags_ = O_DIRECT;
    read_alignment_ = alignment;
    return;
  }
  log_message(LogLevel::info, "the file system of {} refuses O_DIRECT; using buffered I/O", root_->get_path().string());
}

Status Directory::check_device() const {
  FHV_TRY_VALUE(return, file, File::open(path_ / kFormatName, O_RDONLY | segment_flags_));
  const Bytes buffer = Bytes::allocate(kBlockSize, kBlockSize);
  const Result<std::size_t> size = file->read_with_retries(0, {buffer.mutable_data(), buffer.size()});
  if (!size) return make_error(ErrorCode::io_error, "the disk does not answer: {}", size.error().message);
  return {};
}

fs::path Directory::get_index_path() const { return path_ / kIndexName; }

fs::path Directory::get_segment_path(SegmentId segment) const {
  return path_ / kSegmentsName / fmt::format("{:09x}", segment);
}

std::uint64_t Directory::get_available_bytes() const {
  struct statvfs usage{};
  if (::fstatvfs(root_->get_descriptor(), &usage) != 0 || lacks_inodes(usage, kMinFreeInodeCount)) return 0;
  return usage.f_blocks == 0 ? kUnlimitedSpace : usage.f_bavail * usage.f_frsize;
}

std::uint64_t Directory::get_file_system_size() const {
  struct statvfs usage{};
  return ::fstatvfs(root_->get_descriptor(), &usage) == 0 ? usage.f_blocks * usage.f_frsize : 0;
}

// The store works without these files, so a failure is ignored.
void Directory::adjust_inode_reserve() const {
  struct statvfs usage{};
  if (::fstatvfs(root_->get_descriptor(), &usage) != 0 || usage.f_files == 0) return;
  const fs::path directory = path_ / kInodeReserveName;
  std::error_code code;
  if (lacks_inodes(usage, kReservedInodeCount)) {
    fs::remove_all(directory, code);
  } else if (!lacks_inodes(usage, 2 * kMinFreeInodeCount)) {
    fs::create_directory(directory, code);
    for (std::uint64_t index = 0; index < kReservedInodeCount; ++index)
      std::ignore = File::open(directory / std::to_string(index), O_WRONLY | O_CREAT);
  }
}

Result<std::vector<SegmentId>> Directory::list_segments() const {
  std::vector<SegmentId> segments;
  std::error_code code;
  for (fs::directory_iterator entry(path_ / kSegmentsName, code), end; !code && entry != end; entry.increment(code)) {
    const std::string name = entry->path().filename();
    SegmentId segment = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment, 16);
    if (get_segment_path(segment) == entry->path()) segments.push_back(segment);
  }
  std::ranges::sort(segments);
  return make_result(check_error_code(code, "list", path_ / kSegmentsName), std::move(segments));
}

Result<std::shared_ptr<File>> Directory::open_segment(SegmentId segment) const {
  return File::open(get_segment_path(segment), O_RDWR | segment_flags_);
}

Result<SegmentFile> Directory::create_segment(SegmentId segment, std::optional<SegmentId> recycled,
                                              bool should_allocate) const {
  // If the rename fails, a new file serves as well, and the next start deletes the old one.
  if (recycled) std::ignore = rename_file(get_segment_path(*recycled), get_segment_path(segment));
  const auto file = File::open_essential(get_segment_path(segment), O_RDWR | O_CREAT | segment_flags_);
  if (!file) return std::unexpected(file.error());
  const int descriptor = (*file)->get_descriptor();
  const auto size = static_cast<off_t>(layout_.segment_size);
  const bool is_prewritten = ::lseek(descriptor, 0, SEEK_HOLE) >= size;
  if (!is_prewritten) {
    // A failed allocation leaves holes, which are slower to write but correct.
    if (should_allocate) ::fallocate(descriptor, 0, 0, size);
    if (::ftruncate(descriptor, size) != 0) return (*file)->describe_failure(errno, "resize");
  }
  Status status = (*file)->sync();
  if (status) status = segments_->sync();
  return make_result(status, SegmentFile{*file, is_prewritten});
}

Status Directory::shrink_segment(SegmentId segment, std::uint64_t size) const {
  std::error_code code;
  if (size == 0) {
    fs::remove(get_segment_path(segment), code);
  } else {
    fs::resize_file(get_segment_path(segment), size, code);
  }
  return check_error_code(code, size == 0 ? "remove" : "truncate", get_segment_path(segment));
}

Status Directory::punch_segment(SegmentId segment, std::uint64_t offset, std::uint64_t length) const {
  FHV_TRY_VALUE(return, file, open_segment(segment));
  if (::fallocate(file->get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                  static_cast<off_t>(length)) != 0) {
    return file->describe_failure(errno, "punch");
  }
  return file->sync();
}

Status Directory::resize_reserve_file(std::uint64_t size) const {
  const std::uint64_t old_size = get_reserve_size();
  if (size == old_size) return {};
  FHV_TRY_VALUE(return, file, File::open(path_ / kReserveName, O_WRONLY | O_CREAT));
  const int descriptor = file->get_descriptor();
  if (size < old_size) {
    if (::ftruncate(descriptor, static_cast<off_t>(size)) != 0) return file->describe_failure(errno, "resize");
    return file->sync();  // A journaling file system reuses freed blocks only after a commit.
  }
  // Some file systems allocate nothing unless they have all of it.
  const std::uint64_t possible_size = std::min(size, old_size + get_available_bytes());
  if (possible_size > old_size && ::fallocate(descriptor, 0, 0, static_cast<off_t>(possible_size)) != 0) {
    return file->describe_failure(errno, "allocate");
  }
  if (possible_size < size) return file->describe_failure(ENOSPC, "allocate");
  SpareFiles(path_).allocate_files(size);
  return {};
}

std::uint64_t Directory::get_reserve_size() const {
  struct stat status{};
  if (::stat((path_ / kReserveName).c_str(), &status) != 0) return 0;
  return std::min(status.st_size, status.st_blocks * S_BLKSIZE);
}

}  // namespace fhv::store
