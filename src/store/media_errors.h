#pragma once

#include <map>

#include "store/piece_reader.h"

namespace fhv::store {

// A media error that takes this long is slow: a search that met it repeatedly would occupy the disk.
inline constexpr Duration kSlowErrorDuration = 50ms;

// Remembers the reads of segments that have recently failed with a media error.
class MediaErrors {
 public:
  // `request` has failed all of its retries.
  void record_failed_read(const ReadRequest& request);
  // The same for the open of a segment's file, whose shortest attempt took `duration`.
  void record_failed_open(SegmentId segment, Duration duration);
  // The read of `frame` has failed after `duration`. It is the first frame of a request of the smallest size.
  void record_slow_frame(FrameIndex frame, Duration duration);
  // The file of `segment` has been opened.
  void forget_failed_open(SegmentId segment) { failed_opens_.erase(segment); }

  bool has_slow_failures() const { return !slow_frames_.empty() || !failed_opens_.empty(); }
  bool has_failed_open(SegmentId segment) const;
  // Whether `request` covers a recorded failure, so that it needs no retries.
  bool covers_failure(const ReadRequest& request) const;
  // Whether it covers a slow one that is so recent that it must fail without an attempt.
  bool covers_slow_failure(const ReadRequest& request) const;

 private:
  struct Failure {
    Instant time;
    Instant next_attempt_time;
  };
  static Failure make_failure(Duration duration);

  // When a request of one or two blocks, given by the first and the last, failed.
  std::map<std::pair<std::uint64_t, std::uint64_t>, Instant> failed_blocks_;
  std::map<SegmentId, Failure> failed_opens_;
  std::map<FrameIndex, Failure> slow_frames_;
};

}  // namespace fhv::store
