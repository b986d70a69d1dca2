#include "store/position_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>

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

class MappedPositionFile final : public PositionFile {
 public:
  explicit MappedPositionFile(void* mapping) : stored_(static_cast<StoredPosition*>(mapping)) {}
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

 private:
  StoredPosition* stored_;
};

}  // namespace

Result<std::shared_ptr<PositionFile>> open_position_file(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return make_error(ErrorCode::io_error, "create {}: {}", path.parent_path().string(), error.message());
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
    if (auto mapped = std::make_shared<MappedPositionFile>(mapping); mapped->has_magic()) return mapped;
  }
  return make_error(ErrorCode::corrupt, "{} is not a position file: remove it", path.string());
}

}  // namespace fhv
