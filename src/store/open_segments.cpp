#include "store/open_segments.h"

namespace fhv::store {

void OpenSegments::adopt_segment(SegmentId segment, std::shared_ptr<File> file) {
  entries_[segment] = std::make_shared<Entry>(Entry{{std::move(file)}, Future<Done>::make_ready({})});
}

std::shared_ptr<OpenSegments::Entry> OpenSegments::prepare_segment(SegmentId segment) {
  std::shared_ptr<Entry>& entry = entries_[segment];
  if (!entry) {
    entry = std::make_shared<Entry>();
    scope_.spawn(create_segment(segment, entry));
  }
  return entry;
}

Task<> OpenSegments::create_segment(SegmentId segment, std::shared_ptr<Entry> entry) {
  entry->file = co_await files_.create_segment(segment);
  entry->created.set_value({});
}

}  // namespace fhv::store
