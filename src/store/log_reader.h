#pragma once

#include <map>

#include "store/frame_reader.h"
#include "store/log_record.h"

namespace fhv::store {

// Reads the records of the log in [start, limit), with blocking I/O, for recovery.
//
// An invalid frame is damage if a later frame says that it was durable, and otherwise a torn tail, at which the log
// ends. A record in a damaged frame is taken from its duplicate. Damaged extent data is left for reads to find.
class LogReader {
 public:
  struct Entry {
    LogRecord record;
    Position data_position = 0;
    bool has_damaged_data = false;
  };

  LogReader(const Directory& directory, Position start, Position limit)
      : salt_(directory.get_layout().salt),
        limit_(limit),
        position_(start),
        frames_(directory),
        later_frames_(directory) {}

  // Returns nullopt at the end of the log. Fails if intact frames hold a malformed record.
  Result<std::optional<Entry>> read_record();

  // The start of the next record.
  Position get_position() const { return position_; }
  // The first damaged frame so far.
  std::optional<FrameIndex> get_first_damage() const { return first_damage_; }
  // Whether the log ended at a damaged record that has no intact duplicate.
  bool has_lost_records() const { return has_lost_records_; }

 private:
  struct Duplicate {
    Position start = 0;
    std::string encoded;  // Empty if it covers only padding and duplicates.
  };

  // Skips padding and duplicates, and reads the next record into `encoded`. Returns the first invalid frame, and then
  // leaves position_ at the start of what that frame interrupts.
  Result<std::optional<FrameIndex>> read_original(std::string& encoded);
  // Returns nullopt if the record's extent data is torn.
  Result<std::optional<Entry>> make_entry(LogRecord record, Position data_position);
  Result<bool> is_damaged(FrameIndex invalid_frame);
  // Returns the duplicate that covers position_, or duplicates_.end().
  Result<std::map<Position, Duplicate>::iterator> find_duplicate();
  // Loads the batches whose salt starts in frame `index`.
  Status scan_frame(FrameIndex index);
  Status load_batch(Position position);

  std::uint64_t salt_;
  Position limit_;
  Position position_;
  FrameReader frames_;
  FrameReader later_frames_;   // For the searches ahead of position_.
  FrameIndex proven_end_ = 0;  // The frames before it were durable.
  FrameIndex next_proof_frame_ = 0;
  FrameIndex next_scanned_frame_ = 0;
  std::map<Position, Duplicate> duplicates_;  // By their ends.
  std::optional<FrameIndex> first_damage_;
  bool has_lost_records_ = false;
};

}  // namespace fhv::store
