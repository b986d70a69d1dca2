#pragma once

#include "store/directory.h"

namespace fhv::store {

// Reads the frames of a stream with blocking I/O, for recovery. A frame is invalid if it is missing, fails its
// checksum, or lies in a bad sector. Every other read error, and an outage of the device, is returned as an error.
class FrameReader {
 public:
  struct Frame {
    std::string_view payload;  // Valid until the next call.
    FrameIndex durable_end = 0;
  };

  explicit FrameReader(const Directory& directory) : directory_(directory) {}

  // Returns nullopt if the frame is invalid.
  Result<std::optional<Frame>> read_frame(FrameIndex index);
  // Appends the bytes of `range` to `output`. Returns the first invalid frame, at which it stops.
  Result<std::optional<FrameIndex>> read_bytes(StreamRange range, std::string& output);

 private:
  Status open_segment(SegmentId segment);
  Status load_window(FrameIndex first);
  // Fails unless some block of the current file is readable.
  Status check_file() const;

  const Directory& directory_;
  std::optional<SegmentId> segment_;
  std::shared_ptr<File> file_;  // Null if segment_ is missing.
  Bytes window_ = Bytes::allocate(kMinSegmentSize, kBlockSize);
  std::optional<FrameIndex> window_start_;
  std::optional<FrameIndex> verified_index_;
  std::optional<Frame> verified_frame_;
};

}  // namespace fhv::store
