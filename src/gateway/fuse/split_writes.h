#pragma once

#include <map>

#include "base/bytes.h"
#include "gateway/fuse/call_inspector.h"

namespace fhv::file {

// Keeps a writev of up to `max_size` bytes atomic. A request holds 256 pages, of which each buffer takes at least one,
// so the kernel splits a call with many buffers, and sends each part after the reply to the previous one. The first
// part is therefore written together with the rest, which is read from the caller's memory.
class SplitWrites {
 public:
  struct Part {
    std::uint64_t handle = 0;
    pid_t thread = 0;
    std::uint64_t offset = 0;
    Bytes data;
  };

  explicit SplitWrites(std::size_t max_size) : max_size_(max_size) {}

  // Call it for every write request. Returns true if `part` was written with an earlier one.
  bool take_written_part(const Part& part);
  // Yields the data of all of `call` if `part` is the first of several, and otherwise that of `part`.
  Task<Bytes> gather_data(Part part, SystemCall call);
  // `size` bytes from gather_data have been written.
  void record_write(const Part& part, std::size_t size);
  void remove_handle(std::uint64_t handle);

 private:
  // The parts of a call that the kernel has yet to send.
  struct Remainder {
    std::uint64_t offset = 0;
    std::size_t written_size = 0;  // 0 if the caller's memory could not be read.
  };

  const std::size_t max_size_;
  std::map<std::pair<std::uint64_t, pid_t>, Remainder> remainders_;  // By handle and thread.
};

}  // namespace fhv::file
