#pragma once

#include <filesystem>

#include "backup/import.h"
#include "backup/volume_backup.h"

namespace fhv::backup {

// Pipes an export from one cluster into an import in another. Each side has a thread and an EventLoop of its own. The
// task must not be cancelled. `bypasses_governance` is as in ImportOptions.
Task<Status> transfer_snapshot(std::filesystem::path source_directory, std::filesystem::path standby_directory,
                               StreamImporter import, bool bypasses_governance, SnapshotTransfer transfer);

}  // namespace fhv::backup
