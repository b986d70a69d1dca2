#pragma once

#include "io/scoped_amount.h"
#include "store/directory.h"
#include "store/worker.h"

namespace fhv::store {

// Holds disk space for the time when another program has filled the file system. It releases only what a write needs,
// and takes the space back as soon as any is available, since that program may take whatever stays free.
class ReserveFile {
 public:
  ReserveFile(const Directory& directory, Worker& worker)
      : directory_(directory), worker_(worker), size_(directory.get_reserve_size()) {}

  std::uint64_t get_size() const { return size_; }
  bool is_resizing() const { return resize_count_ > 0; }
  // While the result exists, the file does not grow.
  ScopedAmount suspend_growth() { return {suspension_count_, 1, state_changed_}; }
  // Shrinks the file by up to `byte_count`, but not below `min_size`. Yields whether it released anything.
  Task<bool> release(std::uint64_t byte_count, std::uint64_t min_size);
  // Resizes the file to `target_size`, or to as much of that as the file system has. Does nothing while suspended.
  Task<> restore(std::uint64_t target_size);

 private:
  Task<> resize(std::uint64_t size);

  const Directory& directory_;
  Worker& worker_;
  std::uint64_t size_;
  std::size_t suspension_count_ = 0;
  std::size_t resize_count_ = 0;  // In progress: at most one.
  bool has_logged_failure_ = false;
  Signal state_changed_;
};

}  // namespace fhv::store
