#include "gateway/fuse/mapping_registry.h"

#include <fcntl.h>

namespace fhv::file {

MappingRegistry::MappingRegistry(dev_t own_file_system)
    : own_file_system_(own_file_system), device_(::open("/dev/fuse", O_RDONLY | O_CLOEXEC)) {}

void MappingRegistry::add_file() {
  if (file_count_++ == 0) set_lock(F_RDLCK);
}

void MappingRegistry::remove_file() {
  if (--file_count_ == 0) set_lock(F_UNLCK);
}

bool MappingRegistry::is_empty() const { return file_count_ == 0 && !is_locked(0, /*length=*/0); }

bool MappingRegistry::contains(dev_t file_system) const {
  return file_system == own_file_system_ ? file_count_ > 0 : is_locked(static_cast<off_t>(file_system), 1);
}

void MappingRegistry::set_lock(short type) const {
  const struct flock lock{.l_type = type, .l_start = static_cast<off_t>(own_file_system_), .l_len = 1};
  ::fcntl(device_.get(), F_OFD_SETLK, &lock);
}

bool MappingRegistry::is_locked(off_t offset, off_t length) const {
  struct flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = length};
  return ::fcntl(device_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace fhv::file
