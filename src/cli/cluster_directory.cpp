#include "cli/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include "cli/command.h"
#include "rpc/cluster.h"

namespace fhv {

Status check_cluster_directory(const std::filesystem::path& directory, Identity::Role role) {
  if (!std::filesystem::exists(directory / kInventoryFileName)) {
    return make_error(ErrorCode::io_error,
                      "'{}' has no {}: name another cluster directory, or create one with 'fhv cluster up' or "
                      "'fhv cluster init'",
                      directory.string(), kInventoryFileName);
  }
  const Status status = check_role(directory, role);
  return status ? status : make_failure(status.error());
}

Result<UniqueDescriptor> lock_cluster_directory(const std::filesystem::path& directory) {
  UniqueDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "lock cluster directory " + directory.string());
  }
  return lock;
}

}  // namespace fhv
