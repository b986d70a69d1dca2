#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>

#include "volume/file/commands.h"

namespace fhv::file {

// Returns the st_dev of `path`, or 0 after an error. It sends no FUSE request for the last component.
dev_t find_file_system(const std::string& path);
// Sends none either. `directory` and `path` are as for statx with AT_EMPTY_PATH.
bool refers_to_inode(int directory, const std::string& path, dev_t file_system, InodeNumber inode);

// How a probe reaches the mount's root.
struct MountLocation {
  std::string mountpoint;
  dev_t file_system = 0;
  // The name of a directory in the root that only probes can look up. It has each file under its inode number.
  std::string reserved_name;
};

// System calls that a thread of the mount makes on one of the mount's own inodes, for what no notification can do.
//
// It reaches the inode by open_by_handle_at, which takes no lock. Without CAP_DAC_READ_SEARCH it resolves a path: that
// of a directory, or else the file's name in the reserved directory.
struct Probe {
  enum class Action : std::uint8_t {
    // Sends a getattr, which must be answered with `attributes`. Fails with EAGAIN unless the kernel then has their
    // size, mode and owner.
    apply_attributes,
    // The same, but the reply must have the kernel's own size, so that the probe waits for no page.
    apply_permissions,
    // These fail with EAGAIN unless the kernel's size is at least, or at most, that of `attributes`.
    check_raised_size,
    check_lowered_size,
    // Removes the extended attribute kBarrierName. That request holds the inode's lock until it is answered.
    take_inode_lock,
    resolve_path,  // The kernel then has the directory under that path.
  };
  static constexpr const char* kBarrierName = "system.fhv";

  // Call it on a new thread, whose only descriptor afterwards is `kept_descriptor`. Returns 0 or an errno value.
  int run(const MountLocation& location, int kept_descriptor);
  // Call it while apply_permissions awaits its reply. Unlike a second probe, it sends no lookup, which would make the
  // kernel ignore that reply. Returns nullopt after an error.
  std::optional<std::uint64_t> read_kernel_size() const;

  const Action action;
  const Attributes attributes;
  const std::uint32_t generation = 0;   // With which the kernel holds the inode.
  const std::vector<std::string> path;  // Of a directory.
  int mount_clone = -1;                 // If valid, it replaces the mount point.
  std::atomic<pid_t> thread = 0;
  // For read_kernel_size: the thread's id in /proc, which can belong to another PID namespace, and its descriptor.
  std::atomic<pid_t> proc_thread = 0;
  std::atomic<int> target_descriptor = -1;
  bool is_abandoned = false;  // Only for the event loop. Its requests must then fail.
};

}  // namespace fhv::file
