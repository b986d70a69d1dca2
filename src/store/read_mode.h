#pragma once

#include <cstdint>
#include <utility>

namespace fhv::store {

// What a read of an index file does if the kernel's page cache lacks the data.
enum class ReadMode : std::uint8_t {
  blocking,  // It waits for the disk.
  counted,   // The same, on the event loop: it also increments fhv_store_blocking_index_reads_total.
  cached,    // It fails with `busy`.
};

// Sets the mode of the calling thread for its lifetime. RocksDB has no parameter that reaches its file system.
class ScopedReadMode {
 public:
  explicit ScopedReadMode(ReadMode mode) : previous_(std::exchange(current_, mode)) {}
  ScopedReadMode(const ScopedReadMode&) = delete;
  ScopedReadMode& operator=(const ScopedReadMode&) = delete;
  ~ScopedReadMode() { current_ = previous_; }

  static ReadMode get_current() { return current_; }
  static void record_miss() { has_missed_ = true; }
  // Whether a read has failed in ReadMode::cached since the last call. RocksDB need not report every failed read.
  static bool take_miss() { return std::exchange(has_missed_, false); }

 private:
  static inline thread_local bool has_missed_ = false;
  static inline thread_local ReadMode current_ = ReadMode::blocking;
  ReadMode previous_;
};

}  // namespace fhv::store
