#include "store/parity_file_system.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <atomic>

#include "base/metrics.h"
#include "base/try.h"
#include "store/blocking_read.h"
#include "store/parity_file.h"
#include "store/read_mode.h"

namespace fhv::store {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

template <typename T>
IOStatus convert_result(const Result<T>& result) {
  if (result) return IOStatus::OK();
  const std::string& message = result.error().message;
  if (result.error().code == ErrorCode::corrupt) return IOStatus::Corruption(message);
  if (result.error().code == ErrorCode::not_found) return IOStatus::PathNotFound(message);
  if (result.error().code != ErrorCode::no_space) return IOStatus::IOError(message);
  IOStatus status = IOStatus::NoSpace(message);
  status.SetRetryable(true);  // Otherwise DB::Resume refuses to continue.
  return status;
}

// To be called before an operation that waits for the disk. Returns false if the thread must not do that.
bool admit_blocking_read() {
  const ReadMode mode = ScopedReadMode::get_current();
  if (mode == ReadMode::counted) {
    ++get_metric(MetricType::counter, "fhv_store_blocking_index_reads_total",
                 "Index reads for which the event loop waited.");
  }
  if (mode == ReadMode::cached) ScopedReadMode::record_miss();
  return mode != ReadMode::cached;
}

IOStatus read_slice(const ParityFile& file, std::uint64_t offset, std::span<char> scratch, Slice& result) {
  const bool is_blocking = ScopedReadMode::get_current() == ReadMode::blocking;
  Result<std::size_t> size = is_blocking ? file.read_data(offset, scratch) : file.read_cached_data(offset, scratch);
  if (!size && size.error().code == ErrorCode::busy && admit_blocking_read()) {
    const BlockingRead timer;
    size = file.read_data(offset, scratch);
  }
  result = {scratch.data(), size.value_or(0)};
  return convert_result(size);
}

class SequentialFile final : public rocksdb::FSSequentialFile {
 public:
  explicit SequentialFile(std::unique_ptr<ParityFile> file) : file_(std::move(file)) {}

  IOStatus Read(std::size_t size, const IOOptions&, Slice* result, char* scratch, IODebugContext*) override {
    IOStatus status = read_slice(*file_, offset_, {scratch, size}, *result);
    offset_ += result->size();
    return status;
  }
  IOStatus Skip(std::uint64_t size) override {
    offset_ += size;
    return IOStatus::OK();
  }

 private:
  std::unique_ptr<ParityFile> file_;
  std::uint64_t offset_ = 0;
};

class RandomAccessFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit RandomAccessFile(std::unique_ptr<ParityFile> file) : file_(std::move(file)) {}

  IOStatus Read(std::uint64_t offset, std::size_t size, const IOOptions&, Slice* result, char* scratch,
                IODebugContext*) const override {
    return read_slice(*file_, offset, {scratch, size}, *result);
  }
  // Without it RocksDB would read ahead by itself, and fail on damage in blocks that it does not need.
  IOStatus Prefetch(std::uint64_t offset, std::size_t size, const IOOptions&, IODebugContext*) override {
    if (ScopedReadMode::get_current() == ReadMode::blocking)
      ::readahead(file_->get_file().get_descriptor(), static_cast<off_t>(offset), size);
    return IOStatus::OK();
  }
  void Hint(AccessPattern pattern) override {
    ::posix_fadvise(file_->get_file().get_descriptor(), 0, 0,
                    pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  std::unique_ptr<ParityFile> file_;
};

class WritableFile final : public rocksdb::FSWritableFile {
 public:
  explicit WritableFile(std::shared_ptr<File> file) : file_(std::move(file)) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
    if (is_finished_) return IOStatus::NotSupported("append after the parity of", file_->get_path().string());
    const Status status = file_->write_data(encoder_.get_data_size(), data.ToStringView());
    if (status) encoder_.add_data(data.ToStringView());
    return convert_result(status);
  }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus RangeSync(std::uint64_t offset, std::uint64_t size, const IOOptions&, IODebugContext*) override {
    // This only starts the writeback. Sync reports its errors.
    ::sync_file_range(file_->get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size),
                      SYNC_FILE_RANGE_WRITE);
    return IOStatus::OK();
  }
  IOStatus Sync(const IOOptions&, IODebugContext*) override {
    const Status status = finish_file();
    return convert_result(status ? file_->sync() : status);
  }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return convert_result(finish_file()); }
  std::uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return encoder_.get_data_size(); }

 private:
  Status finish_file() {
    if (encoder_.get_data_size() > 0 && !std::exchange(is_finished_, true)) {
      trailer_status_ = file_->write_data(encoder_.get_data_size(), encoder_.finish_trailer());
    }
    return trailer_status_;
  }

  std::shared_ptr<File> file_;
  ParityEncoder encoder_;
  bool is_finished_ = false;
  Status trailer_status_;
};

IOStatus retry_while_full(SpaceWaiter& waiter, const auto& operation) {
  for (;;) {
    IOStatus status = operation();
    if (!status.IsNoSpace() || !waiter.wait_for_retry({ErrorCode::no_space, status.ToString()})) return status;
  }
}

Result<std::shared_ptr<File>> create_file(const std::string& path) {
  return File::open_essential(path, O_WRONLY | O_CREAT | O_TRUNC);
}

// A manifest, the next version of CURRENT, or a table that may need a spare of its size. Each attempt writes all of it,
// so no page that a failed sync has discarded counts as written.
class BufferedFile final : public rocksdb::FSWritableFile {
 public:
  BufferedFile(std::string path, SpaceWaiter& waiter, const SpareFiles& spares)
      : path_(std::move(path)), waiter_(waiter), spares_(spares) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
    if (write_status_) return IOStatus::NotSupported("append after the parity of", path_);
    data_ += data.ToStringView();
    return IOStatus::OK();
  }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    // RocksDB repeats a compaction by itself.
    if (!write_status_ && is_compaction_output()) write_status_ = write_file(options, context);
    if (!write_status_) write_status_ = retry_while_full(waiter_, [&] { return write_file(options, context); });
    return *write_status_;
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override { return Sync(options, context); }
  std::uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return data_.size(); }

 private:
  bool is_compaction_output() { return GetIOPriority() == rocksdb::Env::IO_LOW; }

  bool take_spare() {
    if (waiter_.has_been_enabled() || is_compaction_output() || !spares_.may_be_needed()) return false;
    ParityEncoder encoder;
    encoder.add_data(data_);
    return spares_.replace_file(path_, data_.size() + encoder.finish_trailer().size());
  }

  IOStatus write_file(const IOOptions& options, IODebugContext* context) {
    auto created = take_spare() ? File::open_essential(path_, O_WRONLY) : create_file(path_);
    if (!created) return convert_result(created);
    WritableFile file(std::move(*created));
    const IOStatus status = file.Append(data_, options, context);
    return status.ok() ? file.Sync(options, context) : status;
  }

  std::string path_;
  SpaceWaiter& waiter_;
  const SpareFiles& spares_;
  std::string data_;
  std::optional<IOStatus> write_status_;
};

bool is_current_file(std::string_view path) { return path.ends_with("/CURRENT"); }

class IndexDirectory final : public rocksdb::FSDirectoryWrapper {
 public:
  IndexDirectory(std::unique_ptr<FSDirectory> directory, SpaceWaiter& waiter, std::atomic<bool>& is_manifest_unknown)
      : FSDirectoryWrapper(std::move(directory)), waiter_(waiter), is_manifest_unknown_(is_manifest_unknown) {}

  IOStatus FsyncWithDirOptions(const IOOptions& options, IODebugContext* context,
                               const rocksdb::DirFsyncOptions& reason) override {
    IOStatus status =
        retry_while_full(waiter_, [&] { return FSDirectoryWrapper::FsyncWithDirOptions(options, context, reason); });
    if (is_current_file(reason.renamed_new_name)) is_manifest_unknown_ = !status.ok();
    return status;
  }

 private:
  SpaceWaiter& waiter_;
  std::atomic<bool>& is_manifest_unknown_;
};

class ParityFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ParityFileSystem(SpaceWaiter& waiter, SpareFiles spares)
      : FileSystemWrapper(FileSystem::Default()), waiter_(waiter), spares_(std::move(spares)) {}
  const char* Name() const override { return "fhv.ParityFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const FileOptions&,
                             std::unique_ptr<rocksdb::FSSequentialFile>* result, IODebugContext*) override {
    return wrap_file<SequentialFile>(ParityFile::open(path), *result);
  }
  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result, IODebugContext*) override {
    if (!admit_blocking_read()) return IOStatus::IOError("the table is not open", path);
    const BlockingRead timer;
    return wrap_file<RandomAccessFile>(ParityFile::open(path), *result);
  }
  IOStatus NewWritableFile(const std::string& path, const FileOptions&,
                           std::unique_ptr<rocksdb::FSWritableFile>* result, IODebugContext*) override {
    const std::string name = std::filesystem::path(path).filename();
    const bool may_take_spare = !name.ends_with(".log") && !waiter_.has_been_enabled() && spares_.may_be_needed();
    if (!name.starts_with("MANIFEST-") && !name.ends_with(".dbtmp") && !may_take_spare)
      return wrap_file<WritableFile>(create_file(path), *result);
    *result = std::make_unique<BufferedFile>(path, waiter_, spares_);
    return IOStatus::OK();
  }
  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* result, IODebugContext* context) override {
    IOStatus status = target()->NewDirectory(path, options, result, context);
    if (status.ok()) *result = std::make_unique<IndexDirectory>(std::move(*result), waiter_, is_manifest_unknown_);
    return status;
  }
  IOStatus RenameFile(const std::string& source, const std::string& destination, const IOOptions& options,
                      IODebugContext* context) override {
    IOStatus status =
        retry_while_full(waiter_, [&] { return target()->RenameFile(source, destination, options, context); });
    if (!status.ok() && is_current_file(destination)) is_manifest_unknown_ = true;
    return status;
  }
  // RocksDB 7.8 deletes the tables of a failed ingestion, although the next start may read the manifest that lists
  // them. That start, or DB::Resume, deletes those that are obsolete.
  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) override {
    if (is_manifest_unknown_ && path.ends_with(".sst")) return IOStatus::IOError("a manifest may still list", path);
    return target()->DeleteFile(path, options, context);
  }
  // RocksDB links only a table that it ingests, and deletes the first name afterwards. A crash in between would leave a
  // name through which the next commit truncates that table.
  IOStatus LinkFile(const std::string& source, const std::string& destination, const IOOptions& options,
                    IODebugContext* context) override {
    return RenameFile(source, destination, options, context);
  }
  // RocksDB then omits its second sync of such a table.
  IOStatus ReopenWritableFile(const std::string& path, const FileOptions&, std::unique_ptr<rocksdb::FSWritableFile>*,
                              IODebugContext*) override {
    return IOStatus::NotSupported("append after the parity of", path);
  }
  IOStatus GetFileSize(const std::string& path, const IOOptions&, std::uint64_t* size, IODebugContext*) override {
    const auto file = ParityFile::open(path);
    *size = file ? (*file)->get_data_size() : 0;
    return convert_result(file);
  }

 private:
  template <typename Wrapper, typename Opened, typename Interface>
  static IOStatus wrap_file(Result<Opened> file, std::unique_ptr<Interface>& result) {
    if (file) result = std::make_unique<Wrapper>(std::move(*file));
    return convert_result(file);
  }

  SpaceWaiter& waiter_;
  const SpareFiles spares_;
  // The last replacement of CURRENT has failed, so that file may name the old or the new manifest.
  std::atomic<bool> is_manifest_unknown_ = false;
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_parity_environment(SpaceWaiter& waiter, SpareFiles spares) {
  return rocksdb::NewCompositeEnv(std::make_shared<ParityFileSystem>(waiter, std::move(spares)));
}

}  // namespace fhv::store
