#include "store/database.h"

#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <thread>

#include "base/codec.h"
#include "base/log.h"
#include "io/background.h"
#include "store/index_schema.h"
#include "store/parity_file.h"
#include "store/parity_file_system.h"
#include "store/read_mode.h"

namespace fhv::store {
namespace {

// Each family's block cache grows up to this size.
constexpr std::size_t kBlockCacheSize = 128 * kMiB;
constexpr int kMaxOpenFiles = 512;
// A file in which a window of entries is mostly deletions is compacted at once, since scans must step over them.
constexpr std::size_t kDeletionWindow = 4096;
constexpr std::size_t kDeletionTrigger = 3072;
// A smaller deleted range is left to the regular compactions.
constexpr std::uint64_t kMinCompactedRangeSize = 256 * kKiB;
// With fewer bytes of keys, a commit's time is that of its syncs.
constexpr std::uint64_t kMinIngestedBytes = kMiB;
constexpr const char* kStampProperty = "fhv.highest_stamps";

constexpr const char* kDamageMarkerName = "DAMAGED";

// The marker makes the next start salvage the database. If it is lost, the damage is met again.
Status convert_status(const rocksdb::Status& status, const std::filesystem::path& path) {
  if (status.ok()) return {};
  ErrorCode code = status.IsCorruption() || status.IsPathNotFound() ? ErrorCode::corrupt : ErrorCode::io_error;
  if (status.IsNoSpace()) code = ErrorCode::no_space;
  if (code == ErrorCode::corrupt) std::ignore = File::open(path / kDamageMarkerName, O_RDONLY | O_CREAT);
  return make_error(code, "store index: {}", resolve_descriptor_paths(status.ToString()));
}

std::unexpected<Error> make_miss_error() { return make_error(ErrorCode::busy, "the index entry is not in memory"); }

// Errors reach the store as return values, so RocksDB's own log file is not needed.
class DiscardingLogger final : public rocksdb::Logger {
 public:
  DiscardingLogger() : Logger(rocksdb::NUM_INFO_LOG_LEVELS) {}
  using Logger::Logv;
  void Logv(const char*, va_list) override {}
};

class FullDiskListener final : public rocksdb::EventListener {
 public:
  // RocksDB repeats a failed compaction by itself. As a background error, it would make a concurrent flush unresumable.
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && error->IsNoSpace()) *error = rocksdb::Status::OK();
  }

  // RocksDB's own recovery waits for more free space than the reserve has, and blocks Resume meanwhile.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason, rocksdb::Status, bool* is_automatic) override {
    *is_automatic = false;
  }
};

struct HighestStamp {
  CopyId copy = 0;
  Sequence stamp = 0;
};

// Records the highest stamp of each copy in a file.
class StampCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value, rocksdb::EntryType type,
                             rocksdb::SequenceNumber, std::uint64_t) override {
    yield_cpu_periodically();  // Flushes and compactions call this for each key.
    if (type != rocksdb::kEntryPut || !is_stamped(key.ToStringView())) return {};
    const CopyId copy = get_key_number(key.ToStringView(), 0);
    if (stamps_.empty() || stamps_.back().copy != copy) stamps_.push_back({copy, 0});
    stamps_.back().stamp = std::max<Sequence>(stamps_.back().stamp, get_stamp(value.ToStringView()));
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace(kStampProperty, encode(stamps_).view());
    return {};
  }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return kStampProperty; }

 private:
  std::vector<HighestStamp> stamps_;
};

class StampCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override { return new StampCollector; }
  const char* Name() const override { return kStampProperty; }
};

bool may_hold_selected_entry(const rocksdb::TableProperties& file, StampFilter filter) {
  const auto property = file.user_collected_properties.find(kStampProperty);
  if (property == file.user_collected_properties.end()) return true;
  const auto stamps = decode<std::vector<HighestStamp>>(std::string_view(property->second));
  return !stamps || std::ranges::any_of(*stamps, [&](const HighestStamp& highest) {
    return highest.copy == filter.copy && highest.stamp > filter.after;
  });
}

rocksdb::ReadOptions make_read_options(const DatabaseSnapshot& snapshot) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot.get();
  options.fill_cache = snapshot == nullptr;
  return options;
}

class RocksIterator final : public DatabaseIterator {
 public:
  RocksIterator(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family, std::optional<StampFilter> filter,
                rocksdb::ReadOptions options, const std::filesystem::path& path)
      : path_(path) {
    // Otherwise RocksDB 7.8 can drop the error of a table and yield the older entries below it. See
    // https://github.com/facebook/rocksdb/pull/11782 and 11786.
    options.ignore_range_deletions = true;
    options.iterate_upper_bound = &upper_bound_;
    if (filter) options.table_filter = [filter](const auto& file) { return may_hold_selected_entry(file, *filter); };
    iterator_.reset(database.NewIterator(options, family));
    has_missed_ = ScopedReadMode::take_miss();  // NewIterator opens the tables of level 0.
  }
  bool seek(std::string_view start, std::string_view end) override {
    end_ = end;
    upper_bound_ = end_;
    iterator_->Seek(start);
    return check_entry();
  }
  bool advance() override {
    iterator_->Next();
    return check_entry();
  }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }
  Status get_status() const override {
    if (has_missed_) return make_miss_error();
    return iterator_->status().IsIncomplete() ? Status() : convert_status(iterator_->status(), path_);
  }
  std::optional<std::string> find_stop_key() const override {
    if (has_missed_ || !iterator_->status().IsIncomplete()) return std::nullopt;
    std::string key;
    const rocksdb::Status status = iterator_->GetProperty("rocksdb.iterator.internal-key", &key);
    FHV_CHECK(status.ok());
    return key;
  }

 private:
  bool check_entry() {
    has_missed_ |= ScopedReadMode::take_miss();
    return !has_missed_ && iterator_->Valid();
  }

  bool has_missed_ = false;
  const std::filesystem::path& path_;
  std::string end_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

rocksdb::DBOptions make_database_options(rocksdb::Env& environment, bool should_create) {
  rocksdb::DBOptions options;
  options.create_if_missing = options.create_missing_column_families = should_create;
  options.env = &environment;
  options.atomic_flush = true;
  options.avoid_flush_during_shutdown = true;
  options.avoid_unnecessary_blocking_io = true;  // Keeps file deletion off the event loop.
  options.allow_fallocate = false;
  options.allow_concurrent_memtable_write = false;
  options.bytes_per_sync = kMiB;  // Spreads writeback, so that no burst delays the log.
  options.info_log = std::make_shared<DiscardingLogger>();
  options.listeners = {std::make_shared<FullDiskListener>()};
  options.max_background_jobs = 3;
  options.max_bgerror_resume_count = 0;  // A failed fsync is never retried (R14).
  options.max_file_opening_threads = 1;
  // Each change writes a new manifest and renames CURRENT. An append could be torn by a power loss, and RocksDB refuses
  // to open a manifest whose last record fails its checksum.
  options.max_manifest_file_size = 1;
  options.max_open_files = kMaxOpenFiles;
  // The check reports any error as corruption. A missing or truncated file is found when it is opened.
  options.skip_checking_sst_file_sizes_on_db_open = true;
  options.table_cache_numshardbits = 2;
  options.skip_stats_update_on_db_open = true;
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::ColumnFamilyOptions make_family_options(Family family) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(kBlockCacheSize, /*num_shard_bits=*/2);
  table.checksum = rocksdb::kXXH3;
  rocksdb::ColumnFamilyOptions options;
  if (family == Family::keys) {
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    table.cache_index_and_filter_blocks = true;
    table.pin_l0_filter_and_index_blocks_in_cache = true;
    table.block_size = 8 * kKiB;
  } else {
    // Every seek searches every sorted run, and the family is small, so it is compacted eagerly.
    options.level0_file_num_compaction_trigger = 2;
    table.block_restart_interval = 8;
  }
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  // On a full file system compactions fail, and checkpoints must go on without them.
  options.level0_stop_writes_trigger = 1 << 20;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = kGiB;  // Only commit flushes.
  options.arena_block_size = kMiB;
  options.level_compaction_dynamic_level_bytes = true;
  options.target_file_size_base = 32 * kMiB;
  options.table_properties_collector_factories = {
      std::make_shared<StampCollectorFactory>(),
      rocksdb::NewCompactOnDeletionCollectorFactory(kDeletionWindow, kDeletionTrigger)};
  return options;
}

// RocksDB 7.8 does not roll back a flush that fails after it has written its tables, and Resume would wait for it for
// ever. The environment keeps a full file system from causing that, unless its SpaceWaiter is disabled.
rocksdb::Status resume_database(rocksdb::DB& database, const std::vector<rocksdb::ColumnFamilyHandle*>& families) {
  using Properties = rocksdb::DB::Properties;
  const auto has_property = [&](rocksdb::ColumnFamilyHandle* family, const std::string& name) {
    std::uint64_t value = 0;
    return database.GetIntProperty(family, name, &value) && value > 0;
  };
  while (has_property(families.front(), Properties::kNumRunningFlushes)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  for (rocksdb::ColumnFamilyHandle* family : families) {
    if (has_property(family, Properties::kNumImmutableMemTable) &&
        !has_property(family, Properties::kMemTableFlushPending)) {
      return rocksdb::Status::IOError("a flush that met a full file system cannot be repeated without a restart");
    }
  }
  return database.Resume();
}

// Once RocksDB 7.8 has been resumed after an error, Flush returns without waiting. An empty write returns the error of
// a flush that has failed.
rocksdb::Status wait_for_flush(rocksdb::DB& database, const rocksdb::WriteOptions& options) {
  for (std::uint64_t unflushed_count = 0;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    if (!database.GetAggregatedIntProperty(rocksdb::DB::Properties::kNumImmutableMemTable, &unflushed_count)) {
      return rocksdb::Status::NotSupported("the number of immutable memtables is unknown");
    }
    if (unflushed_count == 0) return {};
    rocksdb::WriteBatch empty_batch;
    if (rocksdb::Status status = database.Write(options, &empty_batch); !status.ok()) return status;
  }
}

std::vector<rocksdb::ColumnFamilyDescriptor> list_families() {
  return {{rocksdb::kDefaultColumnFamilyName, make_family_options(Family::extents)},
          {"keys", make_family_options(Family::keys)}};
}

// An ingested table is not compacted for its deletions.
bool should_ingest(const WriteBuffers& buffers) {
  const auto has_few_deletions = [](const auto& buffer) { return buffer->get_deletion_count() < kDeletionTrigger; };
  return buffers[std::to_underlying(Family::keys)]->get_byte_count() >= kMinIngestedBytes &&
         std::ranges::all_of(buffers, has_few_deletions);
}

std::filesystem::path get_ingested_path(const std::filesystem::path& path, std::size_t family) {
  return path / fmt::format("ingested-{}.tmp", family);
}

void remove_ingested_files(const std::filesystem::path& path) {
  for (std::size_t family = 0; family < kFamilyCount; ++family) ::unlink(get_ingested_path(path, family).c_str());
}

// Durably. Precondition: `buffer` has a change.
rocksdb::Status write_table(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family, const WriteBuffer& buffer,
                            const std::string& path) {
  const rocksdb::Options options = database.GetOptions(family);
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, family, /*invalidate_page_cache=*/false);
  rocksdb::Status status = writer.Open(path);
  std::vector<KeyRange> ranges = buffer.get_deleted_ranges();
  std::ranges::sort(ranges, {}, &KeyRange::start);
  auto next_range = ranges.begin();
  std::string_view deleted_end;
  for (auto next = buffer.find_lower_bound({}); status.ok() && next.get_entry() != nullptr; next.advance()) {
    const WriteBuffer::Entry& entry = *next.get_entry();
    for (; next_range != ranges.end() && next_range->start <= entry.key; ++next_range)
      deleted_end = std::max<std::string_view>(deleted_end, next_range->end);
    if (entry.key < deleted_end) continue;  // A table's deleted ranges do not cover its own entries.
    status = entry.is_deleted ? writer.Delete(entry.key) : writer.Put(entry.key, entry.get_value());
  }
  for (const KeyRange& range : ranges) {
    if (status.ok()) status = writer.DeleteRange(range.start, range.end);
  }
  return status.ok() ? writer.Finish() : status;
}

// The buffers are sorted, so a memtable would only triple the time. A table that overlaps no other one also goes
// straight to the last level. One change of the manifest adds the tables of all families.
rocksdb::Status ingest_buffers(rocksdb::DB& database, const std::vector<rocksdb::ColumnFamilyHandle*>& families,
                               const WriteBuffers& buffers, const std::filesystem::path& path) {
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;  // It would invalidate the file's parity.
  std::vector<rocksdb::IngestExternalFileArg> arguments;
  rocksdb::Status status;
  for (std::size_t family = 0; family < kFamilyCount && status.ok(); ++family) {
    if (buffers[family]->get_byte_count() == 0 && buffers[family]->get_deleted_ranges().empty()) continue;
    arguments.push_back({families[family], {get_ingested_path(path, family)}, options});
    status = write_table(database, families[family], *buffers[family], arguments.back().external_files.front());
  }
  if (status.ok()) status = database.IngestExternalFiles(arguments);
  if (!status.ok()) remove_ingested_files(path);
  return status;
}

// Converts the tables of format 1. RocksDB rewrites its other files at each start. A table that cannot be converted
// stays readable, and the next start tries again.
void add_parity_to_tables(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> tables;
  std::error_code code;
  for (std::filesystem::directory_iterator entry(path, code), end; !code && entry != end; entry.increment(code)) {
    if (entry->path().extension() == ".sst") tables.push_back(entry->path());
  }
  for (const std::filesystem::path& table : tables) {
    const Status status = add_parity(table);
    if (!status)
      log_message(LogLevel::warning, "cannot add parity to {}: {}", resolve_descriptor_paths(table),
                  status.error().message);
  }
}

}  // namespace

Result<std::unique_ptr<Database>> Database::open(const std::filesystem::path& path, bool should_create) {
  // RocksDB creates world-readable directories, and the files hold small files and objects.
  if (should_create && ::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    const int error_number = errno;
    return make_system_error(error_number, "create directory " + resolve_descriptor_paths(path));
  }
  // RocksDB reports this as an invalid argument, as it does some I/O errors.
  if (!should_create && ::access((path / "CURRENT").c_str(), F_OK) != 0 && errno == ENOENT) {
    return make_error(ErrorCode::corrupt, "the store index {} has no file named CURRENT",
                      resolve_descriptor_paths(path));
  }
  add_parity_to_tables(path);
  remove_ingested_files(path);
  auto database = std::make_unique<Database>(path);
  const rocksdb::Status status = rocksdb::DB::Open(make_database_options(*database->environment_, should_create), path,
                                                   list_families(), &database->handles_, &database->database_);
  return make_result(convert_status(status, path), std::move(database));
}

Result<std::unique_ptr<Database>> Database::open_for_salvage(const std::filesystem::path& path) {
  auto database = std::make_unique<Database>(path);
  rocksdb::DBOptions options = make_database_options(*database->environment_, /*should_create=*/false);
  options.paranoid_checks = false;
  const rocksdb::Status status =
      rocksdb::DB::OpenForReadOnly(options, path, list_families(), &database->handles_, &database->database_);
  return make_result(convert_status(status, path), std::move(database));
}

bool Database::is_marked_damaged(const std::filesystem::path& path) {
  std::error_code code;
  return std::filesystem::exists(path / kDamageMarkerName, code);
}

struct Database::OpenSnapshots {
  std::mutex mutex;
  std::set<const rocksdb::Snapshot*> snapshots;
};

Database::Database(std::filesystem::path path)
    : path_(std::move(path)),
      environment_(create_parity_environment(space_waiter_, SpareFiles(path_.parent_path()))),
      open_snapshots_(std::make_shared<OpenSnapshots>()) {}

Database::~Database() {
  const std::lock_guard lock(open_snapshots_->mutex);
  for (const rocksdb::Snapshot* snapshot : std::exchange(open_snapshots_->snapshots, {}))
    database_->ReleaseSnapshot(snapshot);
  for (rocksdb::ColumnFamilyHandle* handle : handles_) delete handle;
  delete database_;
}

DatabaseSnapshot Database::take_snapshot() const {
  const auto release_snapshot = [database = database_, open = open_snapshots_](const rocksdb::Snapshot* snapshot) {
    const std::lock_guard lock(open->mutex);
    if (open->snapshots.erase(snapshot) > 0) database->ReleaseSnapshot(snapshot);
  };
  const std::lock_guard lock(open_snapshots_->mutex);
  return {*open_snapshots_->snapshots.insert(database_->GetSnapshot()).first, release_snapshot};
}

Result<bool> Database::read_value(Family family, std::string_view key, std::string& value,
                                  const DatabaseSnapshot& snapshot) const {
  const rocksdb::Status status = database_->Get(make_read_options(snapshot), get_handle(family), key, &value);
  if (ScopedReadMode::take_miss()) return make_miss_error();
  if (status.IsNotFound()) return false;
  return make_result(convert_status(status, path_), true);
}

std::unique_ptr<DatabaseIterator> Database::create_iterator(Family family, std::optional<StampFilter> filter,
                                                            const DatabaseSnapshot& snapshot,
                                                            std::size_t max_skipped_count) const {
  rocksdb::ReadOptions options = make_read_options(snapshot);
  options.max_skippable_internal_keys = max_skipped_count;
  return std::make_unique<RocksIterator>(*database_, get_handle(family), filter, std::move(options), path_);
}

std::uint64_t Database::get_file_bytes() const {
  std::uint64_t size = 0;
  database_->GetAggregatedIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &size);
  return size;
}

Status Database::commit(const WriteBuffers& buffers) {
  // Only the flush below recovers from a full file system. It also reads no other table, which may be damaged.
  if (!has_been_stopped_ && should_ingest(buffers)) {
    Status status = convert_status(ingest_buffers(*database_, handles_, buffers, path_), path_);
    if (status || status.error().code == ErrorCode::io_error) return status;
  }
  rocksdb::WriteBatch batch(/*reserved_bytes=*/buffers[0]->get_byte_count() + buffers[1]->get_byte_count());
  for (std::size_t family = 0; family < kFamilyCount; ++family) {
    for (auto next = buffers[family]->find_lower_bound({}); const auto* entry = next.get_entry(); next.advance()) {
      yield_cpu_periodically();
      entry->is_deleted ? batch.Delete(handles_[family], entry->key)
                        : batch.Put(handles_[family], entry->key, entry->get_value());
    }
    for (const KeyRange& range : buffers[family]->get_deleted_ranges()) {
      batch.DeleteRange(handles_[family], range.start, range.end);
    }
  }
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  rocksdb::Status status = needs_resume_ ? resume_database(*database_, handles_) : rocksdb::Status();

  if (status.ok()) status = database_->Write(options, &batch);
  rocksdb::FlushOptions flush_options;
  flush_options.allow_write_stall = true;
  if (status.ok()) status = database_->Flush(flush_options, handles_);
  if (status.ok()) status = wait_for_flush(*database_, options);
  needs_resume_ = status.IsNoSpace();
  has_been_stopped_ |= needs_resume_;
  return convert_status(status, path_);
}

Status Database::compact_range(Family family, const KeyRange& range) {
  const rocksdb::Range bounds(range.start, range.end);
  rocksdb::Status status =
      rocksdb::DeleteFilesInRange(database_, get_handle(family), &bounds.start, &bounds.limit, /*include_end=*/false);
  std::uint64_t size = 0;
  if (status.ok()) status = database_->GetApproximateSizes(get_handle(family), &bounds, 1, &size);
  if (status.ok() && size >= kMinCompactedRangeSize) {
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    status = database_->CompactRange(options, get_handle(family), &bounds.start, &bounds.limit);
  }
  return convert_status(status, path_);
}

void Database::cancel_compactions() { database_->DisableManualCompaction(); }

}  // namespace fhv::store

#if __has_feature(thread_sanitizer)
// NOLINTBEGIN(bugprone-reserved-identifier): ThreadSanitizer defines this name.
// Debian's RocksDB is not instrumented, so its synchronization by atomics is invisible. Matching needs llvm-19.
extern "C" const char* __tsan_default_suppressions() { return "race:rocksdb::\n"; }

// NOLINTEND(bugprone-reserved-identifier)
#endif
