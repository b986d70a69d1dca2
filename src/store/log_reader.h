#pragma once

#include <functional>

#include "store/log_record.h"

namespace fhv::store {

// Reads a stream sequentially, with blocking I/O, for recovery.
class LogReader {
 public:
  // Returns whole frames from the given one on, which is at a block boundary. Returns none if they are missing or
  // unreadable.
  using FrameSource = std::function<Result<Bytes>(FrameIndex)>;
  struct Entry {
    LogRecord record;
    Position data_position = 0;
  };

  LogReader(const Layout& layout, FrameSource source, Position start)
      : layout_(layout), source_(std::move(source)), position_(start) {}

  // Returns nullopt at the first record that has an invalid frame. Fails if intact frames hold a malformed record.
  Result<std::optional<Entry>> read_record();
  // Appends `length` bytes to `output`, if it is given. Returns false at an invalid frame.
  Result<bool> read_bytes(std::uint64_t length, std::string* output);

  // After a read met an invalid frame: whether a frame before `limit` proves that the invalid one had been durable. If
  // not, it is a torn tail.
  Result<bool> is_damaged(Position limit);
  Position get_position() const { return position_; }
  void set_position(Position position) { position_ = position; }

 private:
  // Returns nullptr if the frame is missing.
  Result<const char*> load_frame(FrameIndex index);

  const Layout& layout_;
  FrameSource source_;
  Position position_;
  Bytes frames_;
  FrameIndex first_frame_ = 0;
  std::optional<FrameIndex> verified_frame_;
};

}  // namespace fhv::store
