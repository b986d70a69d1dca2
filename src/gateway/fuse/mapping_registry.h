#pragma once

#include <sys/types.h>

#include <atomic>

#include "io/descriptor.h"

namespace fhv::file {

// The mounts of this machine whose files may have writable shared mappings. Each of them locks the byte of /dev/fuse
// whose offset is its st_dev, so its entry ends with its process. The const methods are thread-safe.
class MappingRegistry {
 public:
  explicit MappingRegistry(dev_t own_file_system);

  // These count this mount's files of that kind.
  void add_file();
  void remove_file();

  bool is_empty() const;
  bool contains(dev_t file_system) const;

 private:
  void set_lock(short type) const;
  bool is_locked(off_t offset, off_t length) const;

  const dev_t own_file_system_;
  const UniqueDescriptor device_;  // Not connected to any mount.
  std::atomic<std::size_t> file_count_ = 0;
};

}  // namespace fhv::file
