#include "store/record_writer.h"

#include <climits>

#include "base/log.h"
#include "base/try.h"
#include "io/disk_queue.h"
#include "store/packed_changes.h"
#include "store/payload_copier.h"

namespace fhv::store {

static_assert(PayloadWriter::kAlignment == kBlockPayloadSize);

Status RecordWriter::write_record(std::uint64_t offset, const Bytes& data, std::uint64_t checksum) {
  is_writing_ = true;
  Status status = is_closed_ ? make_error(ErrorCode::busy, "the payload at position {} was abandoned", range_.position)
                             : frame_record(offset, data, checksum);
  is_writing_ = false;
  return status;
}

bool RecordWriter::try_close() {
  is_closed_ = true;
  return !is_writing_;
}

Status RecordWriter::frame_record(std::uint64_t offset, const Bytes& data, std::uint64_t checksum) {
  const std::uint64_t end = offset + data.size();
  FHV_CHECK(offset % kAlignment == 0 && offset < end && end <= range_.length &&
            (end % kAlignment == 0 || end == range_.length));
  const Payload payload{{data}};
  PayloadCopier copier({&payload, 1});
  const StreamRange frames{(range_.position + offset) / kFramePayloadSize,
                           round_up(data.size(), kAlignment) / kFramePayloadSize};
  split_range(frames, layout_.get_segment_frame_count(), [&](StreamRange part) {
    const Bytes& buffer = unwritten_[part.position] = Bytes::allocate(part.length * kFrameSize, kBlockSize);
    for (char* frame = buffer.mutable_data(); frame < buffer.data() + buffer.size(); frame += kFrameSize) {
      copier.copy_bytes({frame, kFramePayloadSize});
      layout_.seal_frame(frame, part.position++, /*durable_end=*/0);
    }
  });
  FHV_TRY(return, verify_payload_checksum(checksum, copier.take_checksums().front()));
  if (!defers_writes_) FHV_TRY(return, write_frames(data.size()));
  received_size_ += data.size();
  return {};
}

Status RecordWriter::check_completeness() const {
  if (received_size_ == range_.length) return {};
  return make_error(ErrorCode::io_error, "a payload has {} of its {} bytes", received_size_, range_.length);
}

Status RecordWriter::write_frames(std::uint64_t write_size) {
  const std::map<FrameIndex, Bytes> runs = std::exchange(unwritten_, {});
  for (auto run = runs.begin(); run != runs.end();) {
    const FrameIndex first = run->first;
    const File& file = *files_.at(first / layout_.get_segment_frame_count());
    DiskOperation write{DiskOperation::Kind::write, file.get_descriptor(), layout_.get_file_offset(first), RWF_DSYNC};
    std::uint64_t size = 0;
    do {
      write.vectors.push_back({run->second.mutable_data(), run->second.size()});
      size += run->second.size();
      ++run;
    } while (run != runs.end() && layout_.get_file_offset(run->first) == write.offset + size && size < write_size &&
             write.vectors.size() < IOV_MAX);
    const std::int64_t result = write.execute_blocking();
    if (result >= 0) continue;
    const std::unexpected<Error> failure = file.describe_failure(static_cast<int>(-result), "write");
    if (failure.error().code != ErrorCode::no_space) terminate_process(failure.error());
    return failure;
  }
  return {};
}

}  // namespace fhv::store
