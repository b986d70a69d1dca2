#pragma once

#include <map>

#include "store/segment_files.h"

namespace fhv::store {

// The segment files that one stream is writing, or is about to write.
class OpenSegments {
 public:
  struct Entry {
    SegmentFile file;  // Valid once `created` is ready.
    Future<Done> created;
  };

  explicit OpenSegments(SegmentFiles& files) : files_(files) {}

  void adopt_segment(SegmentId segment, std::shared_ptr<File> file);
  // Starts to create the file at the first call.
  std::shared_ptr<Entry> prepare_segment(SegmentId segment);
  // Precondition: the segments below `first_kept` are not prepared again.
  void forget_segments(SegmentId first_kept) { entries_.erase(entries_.begin(), entries_.lower_bound(first_kept)); }

 private:
  Task<> create_segment(SegmentId segment, std::shared_ptr<Entry> entry);

  SegmentFiles& files_;
  std::map<SegmentId, std::shared_ptr<Entry>> entries_;
  TaskScope scope_;
};

}  // namespace fhv::store
