#pragma once

#include <filesystem>

#include "io/task.h"

namespace fhv {

// Detects a hung disk that nothing else uses, by writing one durable block every few seconds to an unnamed file in
// `directory`. It runs on the current EventLoop. A write that fails has completed: errors are the store's concern.
class DiskProbe {
 public:
  explicit DiskProbe(const std::filesystem::path& directory);
  // The age of the write in progress, or zero.
  Duration get_stall() const { return write_start_ ? get_time() - *write_start_ : Duration(); }

 private:
  Task<> run_writes(std::filesystem::path directory);

  std::optional<Instant> write_start_;
  TaskScope scope_;
};

}  // namespace fhv
