#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/error.h"
#include "base/ids.h"

namespace fhv {

// A node's boot, and a log offset that its store has synced in that boot. Without `boot`, it is no position.
struct LogPosition {
  BootId boot;
  std::uint64_t offset = 0;
  std::uint64_t boot_number = 0;  // As in BootRecord. A position file does not store it.
  bool operator==(const LogPosition&) const = default;
};

// Part of the stored format. Generation 0 withdraws the volume's earlier entries.
struct StoredDeletion {
  VolumeId volume;
  std::uint64_t generation = 0;
  std::uint64_t unix_ms = 0;
};

// Holds a node's latest LogPosition outside its data disk, so that an earlier image of that disk is noticed (R28), and
// the deletions that such an image would forget.
class PositionFile {
 public:
  virtual ~PositionFile() = default;
  virtual LogPosition load_position() const = 0;
  // Makes no system call. The value outlasts the process at once. A power loss can leave an earlier one.
  virtual void store_position(LogPosition position) = 0;

  // Returns the entries that were stored before this object was opened, oldest first. Call it once.
  virtual std::vector<StoredDeletion> take_deletions() = 0;
  // Does not sync, so a power loss can drop the latest entries. A failure is logged.
  virtual void append_deletion(const StoredDeletion& deletion) = 0;
};

// Maps `path` into memory, and creates it and its directory if they are absent. Fails with `corrupt` if the file has
// another format. The deletions are in a file of the same name in the subdirectory `deletions`.
Result<std::shared_ptr<PositionFile>> open_position_file(const std::filesystem::path& path);

}  // namespace fhv
