#include "gateway/nbd/journal_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include "io/descriptor.h"

namespace fhv::nbd {

Result<std::shared_ptr<void>> map_journal_file(const std::string& path, std::size_t size, bool takes_lock) {
  const UniqueDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return make_system_error(errno, "open " + path);
  if (takes_lock && ::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return make_system_error(errno, "lock " + path);
  // A store to a hole of a full file system would raise SIGBUS.
  if (const int error = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size)); error != 0)
    return make_system_error(error, "allocate " + path);
  void* const data = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (data == MAP_FAILED) return make_system_error(errno, "map " + path);
  return std::shared_ptr<void>(data, [size](void* mapping) { ::munmap(mapping, size); });
}

}  // namespace fhv::nbd
