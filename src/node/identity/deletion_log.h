#pragma once

#include <unordered_map>

#include "ownership/record.h"
#include "store/position_file.h"

namespace fhv {

// Repeats a node's records of deletions outside its data disk. Old data disks then revive no deleted volume, even if
// they are those of all its members (R13).
class DeletionLog {
 public:
  // Without `file`, it records nothing.
  explicit DeletionLog(std::shared_ptr<PositionFile> file);

  // Returns the deletion that an old disk with `record` has forgotten, if any.
  std::optional<Configuration> find_lost_deletion(const Record& record) const;
  void observe_install(const Configuration& installed);

 private:
  std::shared_ptr<PositionFile> file_;
  std::unordered_map<std::uint64_t, StoredDeletion> deletions_;  // By the value of the volume's id.
};

}  // namespace fhv
