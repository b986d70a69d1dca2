#include "store/recovery.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"
#include "base/metrics.h"
#include "store/log_reader.h"

namespace fhv::store {
namespace {

constexpr std::uint64_t kReadSize = kMiB;

Status commit_tables(Database& database, ContentIndex& index) {
  Status status = database.commit({index.get_extent_table().freeze(), index.get_key_table().freeze()});
  index.get_extent_table().release_frozen();
  index.get_key_table().release_frozen();
  return status;
}

// Reads segment files, each synced first, so that nothing is recovered from the page cache alone (F21, F22).
class SegmentSource {
 public:
  explicit SegmentSource(const Directory& directory) : directory_(directory) {}

  Result<Bytes> operator()(FrameIndex frame) {
    const Layout& layout = directory_.get_layout();
    if (const SegmentId segment = frame / layout.get_segment_frame_count(); !file_ || segment != segment_) {
      auto file = directory_.open_segment(segment);
      if (!file) return file.error().code == ErrorCode::not_found ? Result<Bytes>() : std::unexpected(file.error());
      if (const Status status = (*file)->sync(); !status) return std::unexpected(status.error());
      ::posix_fadvise((*file)->get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
      file_ = std::move(*file);
      segment_ = segment;
    }
    const std::uint64_t offset = layout.get_file_offset(frame);
    // After a media error, a single block is tried, so that the frames before the bad sector are kept.
    for (const std::uint64_t limit : {std::min(kReadSize, layout.segment_size - offset), kBlockSize}) {
      const ssize_t size = ::pread(file_->get_descriptor(), buffer_.mutable_data(), limit, static_cast<off_t>(offset));
      if (size >= 0) return buffer_.slice(0, size);
      if (errno != EIO) return file_->describe_failure(errno, "read");
    }
    return Bytes();
  }

 private:
  const Directory& directory_;
  SegmentId segment_ = 0;
  std::shared_ptr<File> file_;
  Bytes buffer_ = Bytes::allocate(kReadSize, kBlockSize);
};

std::string describe_position(const Directory& directory, Position position) {
  const Layout& layout = directory.get_layout();
  return fmt::format("offset {} of {}", layout.get_file_offset(position / kFramePayloadSize),
                     directory.get_segment_path(layout.get_segment(position)).string());
}

void report_damage(const Directory& directory, Position position, std::string_view consequence) {
  ++get_metric(MetricType::counter, "fhv_store_log_damage_total", "Acknowledged log records found damaged at start.");
  log_message(LogLevel::error, "the log is damaged at {}, which is not a torn tail; {}",
              describe_position(directory, position), consequence);
}

Status replay_log(const Directory& directory, Catalog& catalog, Position start, Position limit) {
  LogReader reader(directory.get_layout(), SegmentSource(directory), start);
  for (;;) {
    auto entry = reader.read_record();
    if (!entry) return std::unexpected(entry.error());
    if (!*entry) break;
    if (const Status status = catalog.execute_record(std::move((*entry)->record), (*entry)->data_position); !status) {
      return make_error(ErrorCode::corrupt, "cannot replay the log: {}", status.error().message);
    }
  }
  const Result<bool> is_damaged = reader.is_damaged(limit);
  if (!is_damaged) return std::unexpected(is_damaged.error());
  const bool is_empty = !catalog.has_metadata() && catalog.get_copies().empty();
  // A checkpoint can precede the creation of the segment that it names only if it was taken at a segment boundary.
  const bool is_missing = !directory.open_segment(directory.get_layout().get_segment(start)) &&
                          (is_empty || start % directory.get_layout().get_segment_payload_size() != 0);
  if (!*is_damaged && !is_missing) return {};
  if (is_empty) {
    return make_error(ErrorCode::corrupt, "the log is damaged at {}, and no record precedes the damage",
                      describe_position(directory, reader.get_position()));
  }
  report_damage(directory, reader.get_position(), "the later records are lost, as on an old disk");
  return {};
}

// Reads the extent data of the tail of `volume`, and truncates the tail where that is damaged.
Status load_tail_data(const Directory& directory, const SegmentSource& source, Catalog& catalog, VolumeId volume) {
  Copy& copy = catalog.get_copies().at(volume);
  LogReader reader(directory.get_layout(), source, 0);
  for (std::size_t index = 0; index < copy.state.tail.size(); ++index) {
    const StreamRange range = copy.tail_data[index].get_range();
    reader.set_position(range.position);
    std::string data;
    const Result<bool> is_intact = reader.read_bytes(range.length, &data);
    if (!is_intact) return std::unexpected(is_intact.error());
    if (!*is_intact) {
      const Sequence last_kept = copy.state.applied + index;
      report_damage(directory, reader.get_position(),
                    fmt::format("volume {:016x} loses its mutations above sequence {}", volume.value, last_kept));
      return catalog.execute_record(TruncateRecord{volume, last_kept}, 0);
    }
    std::size_t offset = 0;
    attach_extent_data(copy.state.tail[index], [&](std::size_t size) {
      return Bytes::copy_from(std::string_view(data).substr(std::exchange(offset, offset + size), size));
    });
  }
  return {};
}

}  // namespace

Status format_index(const std::filesystem::path& path) {
  const auto database = Database::open(path, /*should_create=*/true);
  if (!database) return std::unexpected(database.error());
  const Layout layout;
  ContentIndex index(**database, layout);
  Catalog(index).save(0, kFirstBulkSegment);
  return commit_tables(**database, index);
}

Result<RecoveryResult> recover_store(const Directory& directory, Database& database, ContentIndex& index,
                                     Catalog& catalog) {
  const Layout& layout = directory.get_layout();
  SegmentUsage& usage = index.get_segment_usage();
  const Result<CheckpointRecord> checkpoint = catalog.load();
  if (!checkpoint) return std::unexpected(checkpoint.error());
  const auto segments = directory.list_segments();
  if (!segments) return std::unexpected(segments.error());
  for (const SegmentId segment : *segments) usage.add_segment(segment);

  const SegmentId start_segment = layout.get_segment(checkpoint->replay_start);
  RecoveryResult result{checkpoint->number,
                        directory.is_new() ? 0 : usage.find_unused_id(start_segment + 1, kFirstBulkSegment)};
  const Position log_start = layout.get_segment_start(result.log_segment);
  Status status = directory.is_new() ? Status() : replay_log(directory, catalog, checkpoint->replay_start, log_start);
  if (status) status = catalog.complete_all_punches();
  const SegmentSource source(directory);
  for (const auto& [volume, copy] : catalog.get_copies()) {
    if (status) status = load_tail_data(directory, source, catalog, volume);
  }
  if (!status) return std::unexpected(status.error());

  const Result<SegmentFile> log = directory.create_segment(result.log_segment, {}, /*should_allocate=*/false);
  if (!log) return std::unexpected(log.error());
  usage.add_segment(result.log_segment);
  result.log_file = log->file;
  result.bulk_segment = usage.find_unused_id(checkpoint->next_bulk_segment, std::numeric_limits<SegmentId>::max());
  if (directory.is_new()) return result;
  result.checkpoint_number = catalog.save(log_start, result.bulk_segment);
  return make_result(commit_tables(database, index), result);
}

}  // namespace fhv::store
