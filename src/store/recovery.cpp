#include "store/recovery.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "store/index_salvage.h"
#include "store/log_reader.h"
#include "store/space.h"
#include "store/spare_files.h"

namespace fhv::store {
namespace {

std::string describe_frame(const Directory& directory, FrameIndex frame) {
  const Layout& layout = directory.get_layout();
  return fmt::format("offset {} of {}", layout.get_file_offset(frame),
                     resolve_descriptor_paths(directory.get_segment_path(frame / layout.get_segment_frame_count())));
}

void report_damage(const Directory& directory, FrameIndex frame, std::string_view consequence) {
  ++get_metric(MetricType::counter, "fhv_store_log_damage_total", "Damage to the acknowledged log found at start.");
  log_message(LogLevel::error, "the log is damaged at {}, which is not a torn tail; {}",
              describe_frame(directory, frame), consequence);
}

void list_written_ranges(const AppendRecord& record, std::vector<DamagedRange>& ranges) {
  for (const Operation& operation : record.mutation.operations) {
    if (get_extent_size(operation) == 0) continue;
    ranges.push_back({record.volume, {operation.object, operation.offset, operation.length}});
  }
}

// Updates `damaged_ranges` and `recovered_end` of `result`.
Status replay_log(const Directory& directory, Catalog& catalog, Position start, Position limit,
                  RecoveryResult& result) {
  LogReader reader(directory, start, limit);
  for (;;) {
    FHV_TRY_VALUE(return, entry, reader.read_record());
    if (!entry) break;
    ++get_metric(MetricType::counter, "fhv_store_replayed_records_total", "Log records replayed at start.");
    if (entry->has_damaged_data) list_written_ranges(std::get<AppendRecord>(entry->record), result.damaged_ranges);
    result.recovered_end = reader.get_position();
    if (const Status status = catalog.execute_record(std::move(entry->record), entry->data_position); !status) {
      const ErrorCode code = status.error().code == ErrorCode::io_error ? ErrorCode::io_error : ErrorCode::corrupt;
      return make_error(code, "cannot replay the log: {}", status.error().message);
    }
  }
  const bool is_empty = !catalog.has_metadata() && catalog.get_copies().empty();
  const auto first_file = directory.open_segment(directory.get_layout().get_segment(start));
  // A checkpoint can precede the creation of the segment that it names only if it was taken at a segment boundary.
  const bool is_missing = !first_file && first_file.error().code == ErrorCode::not_found &&
                          reader.get_position() == start &&
                          (is_empty || start % directory.get_layout().get_segment_payload_size() != 0);
  const FrameIndex end_frame = reader.get_position() / kFramePayloadSize;
  if (reader.has_lost_records() || is_missing) {
    if (is_empty) {
      return make_error(ErrorCode::corrupt, "the log is damaged at {}, and no record precedes the damage",
                        describe_frame(directory, end_frame));
    }
    report_damage(directory, end_frame, "no duplicate is intact, so the later records are lost, as on an old disk");
  } else if (reader.get_first_damage()) {
    report_damage(directory, *reader.get_first_damage(), "every record is recovered");
  }
  return {};
}

// Reads the extent data of the tail of `copy`. Returns the index of the first mutation whose data is damaged.
Result<std::optional<std::size_t>> load_tail_data(const Directory& directory, FrameReader& reader, VolumeId volume,
                                                  Copy& copy) {
  for (std::size_t index = 0; index < copy.state.tail.size(); ++index) {
    std::string data;
    FHV_TRY_VALUE(return, invalid_frame, reader.read_bytes(copy.tail_data[index].pin.get_range(), data));
    if (invalid_frame) {
      report_damage(
          directory, *invalid_frame,
          fmt::format("the tail of volume {:016x} is cut after sequence {}", volume.value, copy.state.applied + index));
      return index;
    }
    std::size_t offset = 0;
    attach_extent_data(copy.state.tail[index], [&](std::size_t size) {
      return Bytes::copy_from(std::string_view(data).substr(std::exchange(offset, offset + size), size));
    });
  }
  return std::nullopt;
}

Result<DamagedTails> load_tails(const Directory& directory, SegmentUsage& usage, Catalog& catalog) {
  FrameReader reader(directory);
  DamagedTails damaged_tails;
  for (auto& [volume, copy] : catalog.get_copies()) {
    FHV_TRY_VALUE(return, damaged_index, load_tail_data(directory, reader, volume, copy));
    if (!damaged_index) continue;
    for (std::size_t index = *damaged_index; index < copy.state.tail.size(); ++index) {
      damaged_tails[volume].push_back({copy.state.tail[index], {usage, copy.tail_data[index].pin.get_range()}});
    }
    FHV_TRY(return, catalog.execute_record(TruncateRecord{volume, copy.state.applied + *damaged_index}, 0));
  }
  return damaged_tails;
}

}  // namespace

Status commit_tables(Database& database, ContentIndex& index) {
  Status status = database.commit({index.get_extent_table().freeze(), index.get_key_table().freeze()});
  index.get_extent_table().release_frozen();
  index.get_key_table().release_frozen();
  return status;
}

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
  FHV_TRY_VALUE(return, lost_addresses, load_salvage_result(index, catalog));
  const auto segments = directory.list_segments();
  if (!segments) return std::unexpected(segments.error());
  for (const SegmentId segment : *segments) usage.add_segment(segment);

  const SegmentId start_segment = layout.get_segment(checkpoint->replay_start);
  RecoveryResult result{checkpoint->number,
                        directory.is_new() ? 0 : usage.find_unused_id(start_segment + 1, kFirstBulkSegment)};
  const Position log_start = layout.get_segment_start(result.log_segment);
  result.recovered_end = checkpoint->recovered_end.value_or(checkpoint->replay_start);
  if (!directory.is_new()) FHV_TRY(return, replay_log(directory, catalog, checkpoint->replay_start, log_start, result));
  FHV_TRY(return, add_salvage_gaps(lost_addresses, catalog));
  FHV_TRY_VALUE(return, damaged_tails, load_tails(directory, usage, catalog));
  result.damaged_tails = std::move(damaged_tails);

  SpareFiles(directory.get_index_path().parent_path())
      .replace_file(directory.get_segment_path(result.log_segment), kMinReserveSize / 4);  // The votes' part.
  const Result<SegmentFile> log = directory.create_segment(result.log_segment, {}, /*should_allocate=*/false);
  if (!log) return std::unexpected(log.error());
  usage.add_segment(result.log_segment);
  result.log_file = log->file;
  result.bulk_segment = usage.find_unused_id(checkpoint->next_bulk_segment, std::numeric_limits<SegmentId>::max());
  if (directory.is_new()) return result;
  result.checkpoint_number = catalog.save(log_start, result.bulk_segment, result.recovered_end);
  return make_result(commit_tables(database, index), std::move(result));
}

}  // namespace fhv::store
