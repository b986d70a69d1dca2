#include "store/position_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>

#include "base/log.h"
#include "base/try.h"
#include "io/file.h"
#include "store/file.h"

namespace fhv {
namespace {

constexpr std::string_view kMagic = "FHVPOS1\n";

struct StoredPosition {
  std::array<char, kMagic.size()> magic;
  std::atomic<std::uint64_t> boot;
  std::atomic<std::uint64_t> offset;
};

struct DeletionFile {
  std::shared_ptr<store::File> file;
  std::vector<StoredDeletion> entries;
};

// An incomplete last entry is ignored, and overwritten by the next.
Result<DeletionFile> open_deletion_file(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error))
    FHV_TRY(return, write_file_atomically(path, "", 0600));
  FHV_TRY_VALUE(return, file, store::File::open(path, O_RDWR));
  FHV_TRY_VALUE(return, size, file->get_size());
  std::vector<StoredDeletion> entries(size / sizeof(StoredDeletion));
  if (!entries.empty())
    FHV_TRY(return, file->read_once(0, {reinterpret_cast<char*>(entries.data()), std::span(entries).size_bytes()}));
  return DeletionFile{std::move(file), std::move(entries)};
}

class MappedPositionFile final : public PositionFile {
 public:
  MappedPositionFile(void* mapping, DeletionFile deletions)
      : stored_(static_cast<StoredPosition*>(mapping)),
        deletions_(std::move(deletions)),
        deletion_count_(deletions_.entries.size()) {}
  MappedPositionFile(const MappedPositionFile&) = delete;
  MappedPositionFile& operator=(const MappedPositionFile&) = delete;
  ~MappedPositionFile() override { ::munmap(stored_, sizeof(StoredPosition)); }

  bool has_magic() const { return std::ranges::equal(stored_->magic, kMagic); }
  LogPosition load_position() const override { return {BootId{stored_->boot}, stored_->offset}; }

  void store_position(LogPosition position) override {
    // A crash between these stores must not leave a boot with the offset of another.
    if (stored_->boot != position.boot.value) {
      stored_->offset = 0;
      stored_->boot = position.boot.value;
    }
    stored_->offset.store(position.offset, std::memory_order_release);
  }

  std::vector<StoredDeletion> take_deletions() override { return std::exchange(deletions_.entries, {}); }

  void append_deletion(const StoredDeletion& deletion) override {
    const Status status = deletions_.file->write_data(deletion_count_ * sizeof deletion,
                                                      {reinterpret_cast<const char*>(&deletion), sizeof deletion});
    if (status) {
      ++deletion_count_;
    } else {
      log_message(LogLevel::warning, "the deletion of volume {:016x} is recorded only on the data disk: {}",
                  deletion.volume.value, status.error().message);
    }
  }

 private:
  StoredPosition* stored_;
  DeletionFile deletions_;
  std::uint64_t deletion_count_;
};

}  // namespace

Result<std::shared_ptr<PositionFile>> open_position_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path deletion_directory = path.parent_path() / "deletions";
  std::filesystem::create_directories(deletion_directory, error);
  if (error) return make_error(ErrorCode::io_error, "create {}: {}", deletion_directory.string(), error.message());
  FHV_TRY_VALUE(return, deletions, open_deletion_file(deletion_directory / path.filename()));
  if (!std::filesystem::exists(path, error)) {
    std::string contents(kMagic);
    contents.resize(sizeof(StoredPosition));
    FHV_TRY(return, write_file_atomically(path, contents, 0600));
  }
  FHV_TRY_VALUE(return, file, store::File::open(path, O_RDWR));
  FHV_TRY_VALUE(return, size, file->get_size());
  if (size == sizeof(StoredPosition)) {
    void* mapping = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file->get_descriptor(), 0);
    if (mapping == MAP_FAILED) return file->describe_failure(errno, "map");
    if (auto mapped = std::make_shared<MappedPositionFile>(mapping, std::move(deletions)); mapped->has_magic())
      return mapped;
  }
  return make_error(ErrorCode::corrupt, "{} is not a position file: remove it", path.string());
}

}  // namespace fhv
