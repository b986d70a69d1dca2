#pragma once

#include <filesystem>
#include <memory>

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

// Holds a node's latest LogPosition outside its data disk, so that an earlier image of that disk is noticed (R28).
class PositionFile {
 public:
  virtual ~PositionFile() = default;
  virtual LogPosition load_position() const = 0;
  // Makes no system call. The value outlasts the process at once. A power loss can leave an earlier one.
  virtual void store_position(LogPosition position) = 0;
};

// Maps `path` into memory, and creates it and its directory if they are absent. Fails with `corrupt` if the file has
// another format.
Result<std::shared_ptr<PositionFile>> open_position_file(const std::filesystem::path& path);

}  // namespace fhv
