#pragma once

#include <filesystem>
#include <memory>

#include "store/store.h"

namespace fhv {

struct DiskStoreOptions {
  std::filesystem::path directory;
  std::uint64_t capacity_bytes = 0;  // 0 is whatever the file system has free.
  // Used only when formatting: a power of two from 256 KiB to 32 MiB, or 0 to derive it from the capacity.
  std::uint64_t segment_bytes = 0;
  // A checkpoint starts after this much log, which bounds the replay at the next start.
  std::uint64_t checkpoint_log_bytes = 256 * kMiB;
  // The minimum time between two writes of less than 256 KiB of merged extent data.
  Duration merge_write_interval = 20ms;
  // How often a store that is in use looks for space to reclaim.
  Duration maintenance_interval = 1s;
};

// Opens the store on the current EventLoop, formatting `directory` if it is empty or absent. Everything that the store
// returns afterwards is on stable storage. Fails with `busy` if another process has it open.
Result<std::unique_ptr<Store>> open_disk_store(const DiskStoreOptions& options);

}  // namespace fhv
