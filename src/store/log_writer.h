#pragma once

#include "store/log_record.h"
#include "store/stream_writer.h"

namespace fhv::store {

// Appends records to the log, and repeats each of them, without its extent data, in later writes. The other copy of a
// volume can repair extent data, but not a record, since nothing else tells which volume or key that changed.
class LogWriter final : public StreamWriter {
 public:
  LogWriter(SegmentFiles& files, DiskScheduler& scheduler, Options options);

  // `data` has the bytes of each write of an AppendRecord. Returns their position.
  Position write_record(const LogRecord& record, std::span<const Bytes> data = {}) {
    return write_encoded_record(encode_chain(record), data);
  }
  Position write_encoded_record(const ByteChain& encoded, std::span<const Bytes> data = {});

 private:
  // The records that are still to be repeated, in log order.
  class DuplicateQueue {
   public:
    void push_record(const DuplicateHeader& header, Position start, const ByteChain& encoded);
    bool has_record_before(Position limit) const { return !entries_.empty() && entries_.front().end <= limit; }
    // Removes the records that end by `limit`, and appends their duplicates to `log` as one batch. If `covers_padding`,
    // a last duplicate covers the padding up to the next record.
    void write_batch(LogWriter& log, Position limit, bool covers_padding);

   private:
    struct Entry {
      Position start = 0;
      Position end = 0;
      std::size_t duplicate_size = 0;
    };
    std::deque<Entry> entries_;
    std::string duplicates_;
  };

  std::uint64_t salt_;
  Position last_record_end_;
  DuplicateQueue near_queue_;  // Repeated as soon as they are durable, and thus in another block.
  DuplicateQueue far_queue_;   // The small ones are repeated once more, beyond a run of bad sectors.
};

}  // namespace fhv::store
