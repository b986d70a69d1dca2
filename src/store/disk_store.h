#pragma once

#include <filesystem>
#include <memory>

#include "store/store.h"

namespace fhv {

struct DiskStoreOptions {
  std::filesystem::path directory;
  std::uint64_t capacity_bytes = 0;  // 0 is whatever the file system has free.
};

// Opens the store on the current EventLoop, formatting `directory` if it is empty or absent. Everything that the store
// returns afterwards is on stable storage (F22). Fails with `busy` if another process has it open.
Result<std::unique_ptr<Store>> open_disk_store(const DiskStoreOptions& options);

}  // namespace fhv
