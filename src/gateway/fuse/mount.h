#pragma once

#include <filesystem>
#include <memory>

#include "client/file_client.h"

namespace fhv::file {

struct MountOptions {
  std::filesystem::path mountpoint;
  Duration session_timeout{};  // How long the mount keeps its locks without renewing its session.
  // How long the kernel may cache names and attributes. Anything but zero gives up P3 for them across mounts.
  Duration cache_timeout{};
};

// A file tree that is mounted through FUSE and served on the current EventLoop.
class FuseMount {
 public:
  virtual ~FuseMount() = default;
  // Serves until the tree is unmounted, or until SIGINT or SIGTERM, which unmounts it. Then releases its locks.
  virtual Task<Status> serve() = 0;
};

Task<Result<std::unique_ptr<FuseMount>>> mount_file_tree(FileClient client, MountOptions options);

}  // namespace fhv::file
