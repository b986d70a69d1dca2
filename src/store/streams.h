#pragma once

#include "store/bulk_writer.h"
#include "store/log_writer.h"
#include "store/media_errors.h"

namespace fhv::store {

// The two streams of a store, and the scheduler of their disk.
class Streams {
 public:
  Streams(SegmentFiles& files, SegmentUsage& usage, Worker& worker, StreamWriter::Options log_options,
          BulkWriter::Options bulk_options)
      : files_(files),
        usage_(usage),
        worker_(worker),
        scheduler_(files.get_directory().is_in_memory()),
        log_(files, scheduler_, std::move(log_options)),
        bulk_(files, usage, worker, scheduler_, bulk_options) {}

  DiskScheduler& get_scheduler() { return scheduler_; }
  LogWriter& get_log() { return log_; }
  BulkWriter& get_bulk() { return bulk_; }
  // Whether nothing more will be written to `segment`, unless it is pinned.
  bool is_sealed(SegmentId segment) const;
  // Pins each segment of `sorted_pieces` once.
  std::vector<SegmentUsage::Pin> pin_segments(std::span<const ReadPiece> sorted_pieces);
  const MediaErrors& get_media_errors() const { return media_errors_; }

  // Fills the ranges of `output` that `pieces` name, on the event loop, and yields `output`. Fails with `corrupt` if a
  // frame is damaged, and with `media_error_code` if the disk keeps failing the read of a piece or the open of its
  // segment. The pieces are pinned when the task starts.
  Task<Result<Bytes>> read_pieces(std::vector<ReadPiece> pieces, Bytes output,
                                  ErrorCode media_error_code = ErrorCode::corrupt);
  // The same as a background job, for pieces that fill `size` bytes. The result has one part and a checksum.
  Task<Result<Payload>> read_payload(std::vector<ReadPiece> pieces, std::uint64_t size, IoClass io_class);
  // Yields a reader of such pieces, which are in the order of their output offsets. From a disk, a background job first
  // loads the frames. The reader reports every failure.
  Task<std::shared_ptr<const PayloadReader>> open_reader(std::vector<ReadPiece> pieces, std::uint64_t size,
                                                         IoClass io_class);

 private:
  struct DiskRead {
    ReadRequest request;
    Bytes buffer;
    Future<std::int64_t> result;
    Duration duration{};  // For which the caller has waited. Set only after a failure or by run_read.
    // Unless it is `read`, the result is a media error.
    enum class Kind : std::uint8_t { read, failed_open, skipped } kind = Kind::read;
  };
  struct ErrorPolicy {
    ErrorCode media_error_code = ErrorCode::corrupt;
    // The caller will search the range for its readable parts, so the frames that fail slowly are located first.
    bool locates_slow_frames = false;
  };
  // Runs `job` in the background, with the files of the segments of `pins` and the limits of a permit.
  template <typename Job, typename T = std::invoke_result_t<Job, SegmentFileMap&, const DiskScheduler::Limits&>>
  Task<T> run_read_job(std::span<const SegmentUsage::Pin> pins, IoClass io_class, Job job);
  bool has_unwritten_piece(std::span<const ReadPiece> pieces) const;
  bool has_slow_failure(std::span<const ReadPiece> sorted_pieces) const;
  // Neighboring pieces share requests of up to `merged_size`.
  Task<Result<Bytes>> read_written_pieces(std::span<const ReadPiece> sorted_pieces, Bytes output,
                                          std::uint64_t merged_size, ErrorPolicy policy);
  Result<DiskRead> start_read(const ReadRequest& request, bool is_blocking = false);
  Task<Result<DiskRead>> run_read(ReadRequest request);
  static bool has_media_error(const DiskRead& read);
  Task<Status> retry_read(DiskRead read, Bytes output, ErrorPolicy policy);
  // Reads `request` in the smallest steps, and records the slow failures in the first block that has any. Yields
  // whether a step failed.
  Task<Result<bool>> locate_slow_frames(ReadRequest request);
  Status finish_read(const DiskRead& read, const Bytes& output, ErrorCode media_error_code) const;

  SegmentFiles& files_;
  SegmentUsage& usage_;
  Worker& worker_;
  DiskScheduler scheduler_;
  LogWriter log_;
  BulkWriter bulk_;
  MediaErrors media_errors_;
};

}  // namespace fhv::store
