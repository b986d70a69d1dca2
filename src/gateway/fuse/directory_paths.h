#pragma once

// The kernel resolves ".." and getcwd from its own entries. Only a lookup of a directory's new path moves its entry.

#include "gateway/fuse/request.h"

namespace fhv::file {

// Returns the names from the root to `inode`, as the kernel has last received them. Empty for any other file type.
std::vector<std::string> get_kernel_path(const MountState& mount, InodeNumber inode);

// Yields once the kernel has `directory` under its current path, or that has proved impossible. `expected_name` saves a
// search of the parent.
Task<> relocate_directory(MountState& mount, InodePointer directory, std::string expected_name);

}  // namespace fhv::file
