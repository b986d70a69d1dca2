#pragma once

#include "store/log_writer.h"

namespace fhv::store {

// Asks for the bytes of `range` at `output_offset` of a read's result.
struct ReadPiece {
  StreamRange range;
  std::uint64_t output_offset = 0;
};

// How much of the disk's queue one read may take, and how it fails.
struct ReadLimits {
  std::size_t request_count = 32;
  std::uint64_t merged_size = kMiB;                 // Neighboring pieces are merged into requests of up to this size.
  ErrorCode media_error_code = ErrorCode::corrupt;  // The result if the disk keeps failing the read of a piece.
};

// The two streams of a store.
class Streams {
 public:
  Streams(SegmentFiles& files, SegmentUsage& usage, StreamWriter::Options log_options,
          StreamWriter::Options bulk_options)
      : files_(files),
        usage_(usage),
        log_(files, std::move(log_options)),
        bulk_(files, std::move(bulk_options), &log_) {}

  LogWriter& get_log() { return log_; }
  StreamWriter& get_bulk() { return bulk_; }
  // Whether `segment` is durable and will not be appended to.
  bool is_sealed(SegmentId segment) const;

  // Fills the ranges of `output` that `pieces` name, and yields `output`. Fails with `corrupt` if a frame is damaged.
  // The pieces are pinned when the task starts.
  Task<Result<Bytes>> read_pieces(std::vector<ReadPiece> pieces, Bytes output, ReadLimits limits = {});
  // Appends `parts` to the bulk stream. They are durable after the bulk stream's next sync.
  SegmentUsage::Pin append_bulk(std::span<const Bytes> parts);

 private:
  struct DiskRead {
    std::span<const ReadPiece> pieces;
    FrameIndex first_frame = 0;
    Bytes buffer;
    Future<std::int64_t> result;
  };
  Result<DiskRead> start_read(std::span<const ReadPiece> pieces);
  static bool has_media_error(const DiskRead& read);
  Task<Status> retry_read(DiskRead read, Bytes output, ReadLimits limits);
  Status finish_read(const DiskRead& read, const Bytes& output, ErrorCode media_error_code) const;

  SegmentFiles& files_;
  SegmentUsage& usage_;
  LogWriter log_;
  StreamWriter bulk_;
};

}  // namespace fhv::store
