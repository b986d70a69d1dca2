#include "cli/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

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

Status assign_files_to_directory_owner(const std::filesystem::path& directory) {
  struct stat status{};
  if (::geteuid() != 0 || ::stat(directory.c_str(), &status) != 0) return {};
  for (const std::string_view name : {kInventoryFileName, kCredentialFileName, kClusterSecretFileName}) {
    if (::lchown((directory / name).c_str(), status.st_uid, status.st_gid) == 0 || errno == ENOENT) continue;
    return make_system_error(errno, fmt::format("cannot change the owner of '{}'", (directory / name).string()));
  }
  return {};
}

}  // namespace fhv
