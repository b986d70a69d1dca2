#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "store/result.h"
#include "store/space_waiter.h"
#include "store/write_buffer.h"

namespace rocksdb {
class ColumnFamilyHandle;
class DB;
class Env;
class Snapshot;
}  // namespace rocksdb

namespace fhv::store {

// The column families. Large values are kept apart from the extent index, which every write and read searches.
enum class Family : std::uint8_t { extents, keys };
inline constexpr std::size_t kFamilyCount = 2;

using WriteBuffers = std::array<std::shared_ptr<const WriteBuffer>, kFamilyCount>;

// Selects the index entries of one copy that are stamped above `after`.
struct StampFilter {
  std::uint64_t copy = 0;
  std::uint64_t after = 0;
};

// Keeps one checkpoint readable. Any thread may release it, also after the Database is destroyed.
using DatabaseSnapshot = std::shared_ptr<const rocksdb::Snapshot>;

// Iterates over the checkpoint that was current when it was created. It may yield the entries of a deleted range.
class DatabaseIterator {
 public:
  virtual ~DatabaseIterator() = default;
  // Both return false at the end of the range and after an error.
  virtual bool seek(std::string_view start, std::string_view end) = 0;
  virtual bool advance() = 0;
  virtual std::string_view get_key() const = 0;
  virtual std::string_view get_value() const = 0;
  virtual Status get_status() const = 0;
  // After seek or advance has returned false at the limit of skipped entries: the key from which a seek continues.
  virtual std::optional<std::string> find_stop_key() const = 0;
};

// The RocksDB instance that holds the last checkpoint. Its methods block, and are thread-safe.
class Database {
 public:
  static Result<std::unique_ptr<Database>> open(const std::filesystem::path& path, bool should_create);
  // Opens it read-only, even if some of its files are missing or unreadable.
  static Result<std::unique_ptr<Database>> open_for_salvage(const std::filesystem::path& path);
  // Whether any call on the database at `path` has ever failed with `corrupt`.
  static bool is_marked_damaged(const std::filesystem::path& path);
  explicit Database(std::filesystem::path path);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database();

  // Does not block. Reads through a snapshot are scans that pass once, so they leave the block cache as it is.
  DatabaseSnapshot take_snapshot() const;
  // Returns whether `key` exists.
  Result<bool> read_value(Family family, std::string_view key, std::string& value,
                          const DatabaseSnapshot& snapshot = {}) const;
  // With `filter`, files that hold no selected entry are skipped. Such an iterator yields every selected entry, but
  // also outdated entries that a skipped file overrides. Unless `max_skipped_count` is 0, a step stops after that many
  // deleted or hidden entries.
  std::unique_ptr<DatabaseIterator> create_iterator(Family family, std::optional<StampFilter> filter = {},
                                                    const DatabaseSnapshot& snapshot = {},
                                                    std::size_t max_skipped_count = 0) const;
  std::uint64_t get_file_bytes() const;

  // While it is enabled, commit and compact_range can block in it until the file system has space.
  SpaceWaiter& get_space_waiter() { return space_waiter_; }
  // Stores `buffers` atomically and durably. May be repeated after `no_space`.
  Status commit(const WriteBuffers& buffers);
  // Frees the disk space of a range whose deletion was committed.
  Status compact_range(Family family, const KeyRange& range);
  // Makes compact_range return early from now on.
  void cancel_compactions();

 private:
  struct OpenSnapshots;

  rocksdb::ColumnFamilyHandle* get_handle(Family family) const { return handles_[std::to_underlying(family)]; }

  std::filesystem::path path_;
  SpaceWaiter space_waiter_;
  std::unique_ptr<rocksdb::Env> environment_;
  rocksdb::DB* database_ = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> handles_;
  std::shared_ptr<OpenSnapshots> open_snapshots_;
  bool needs_resume_ = false;
  // After Resume, RocksDB 7.8 still counts as stopped, and an ingestion aborts since it gets no file number.
  bool has_been_stopped_ = false;
};

}  // namespace fhv::store
