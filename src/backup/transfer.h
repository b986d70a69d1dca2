#pragma once

#include <filesystem>

#include "io/task.h"
#include "volume/snapshot/path.h"

namespace fhv::backup {

// Pipes the export of `path` from one cluster into an import under the same name in another. Each side has a thread and
// an EventLoop of its own. The task must not be cancelled.
Task<Status> transfer_snapshot(std::filesystem::path source_directory, std::filesystem::path standby_directory,
                               snapshot::SnapshotPath path, std::string base_name);

}  // namespace fhv::backup
