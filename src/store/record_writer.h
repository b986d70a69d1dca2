#pragma once

#include <atomic>

#include "store/payload_stream.h"
#include "store/piece_reader.h"

namespace fhv::store {

// Frames the records of one payload into a range of the bulk stream.
class RecordWriter final : public PayloadWriter {
 public:
  // `range` starts a block, and the rest of its last block is unused. `files` has each of its segments. If
  // `defers_writes`, the frames wait for write_frames, so that the caller of write_record never waits for a disk.
  RecordWriter(Layout layout, StreamRange range, SegmentFileMap files, bool defers_writes)
      : layout_(layout), range_(range), files_(std::move(files)), defers_writes_(defers_writes) {}

  Status write_record(std::uint64_t offset, const Bytes& data, std::uint64_t checksum) override;
  // Thread-safe. Refuses further records, and returns false while one is being written.
  bool try_close();
  StreamRange get_range() const { return range_; }

  // The other methods follow the last write_record.
  Status check_completeness() const;
  bool has_unwritten_frames() const { return !unwritten_.empty(); }
  // Writes the deferred frames durably, in requests of about `write_size`. Blocks. Fails only with `no_space`.
  Status write_frames(std::uint64_t write_size);

 private:
  Status frame_record(std::uint64_t offset, const Bytes& data, std::uint64_t checksum);

  const Layout layout_;
  const StreamRange range_;
  const SegmentFileMap files_;
  const bool defers_writes_;
  std::map<FrameIndex, Bytes> unwritten_;  // Each within one segment.
  std::uint64_t received_size_ = 0;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> is_writing_ = false;
};

}  // namespace fhv::store
