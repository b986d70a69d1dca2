#pragma once

#include "volume/file/commands.h"

namespace fhv::file {

// The grants that must be released before a command on `inode` can run.
struct CapabilityConflict {
  struct Holder {
    SessionId session = 0;
    GrantId grant = 0;
  };
  InodeNumber inode = 0;
  std::vector<Holder> holders;
  bool has_change_lock = false;  // Of one of them, whose release can depend on any other command.
};

// The error with which the executor discards such a command. The node recalls the grants and runs the command again, so
// no client receives it.
Error make_conflict_error(const CapabilityConflict& conflict);
std::optional<CapabilityConflict> find_capability_conflict(const Error& error);

}  // namespace fhv::file
