#include "volume/file/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace fhv::file {
namespace {

FileResult<void> check_time_changes(const Caller& caller, const Attributes& file, const AttributeChanges& changes,
                                    DataAccess access) {
  if (is_owner_or_root(caller, file) || (!changes.access_time && !changes.modify_time)) return {};
  const auto is_current = [](const std::optional<TimeChange>& time) { return time && time->uses_current_time; };
  const bool is_truncation = changes.size && !changes.access_time && is_current(changes.modify_time);
  if (is_truncation) return {};
  // For O_TRUNC of an empty file, Linux's NFS client sets only the modification time.
  const bool is_access_time_allowed =
      changes.access_time ? is_current(changes.access_time) : access == DataAccess::by_mode_or_owner;
  if (!is_access_time_allowed || !is_current(changes.modify_time)) return std::unexpected(EPERM);
  if (!has_access(caller, file, W_OK)) return std::unexpected(EACCES);
  return {};
}

}  // namespace

bool is_member_or_root(const Caller& caller, std::uint32_t gid) {
  return is_root(caller) || caller.gid == gid || std::ranges::find(caller.groups, gid) != caller.groups.end();
}

bool is_checked(const Caller& caller, const Attributes& file) {
  return std::ranges::find(caller.checked_inodes, get_permissions(file)) != caller.checked_inodes.end();
}

std::uint32_t get_granted_access(const Caller& caller, const Attributes& file) {
  if (is_root(caller) || is_checked(caller, file)) {
    const bool is_executable = S_ISDIR(file.mode) || (file.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    return R_OK | W_OK | (is_executable ? X_OK : 0);
  }
  const int shift = caller.uid == file.uid ? 6 : is_member_or_root(caller, file.gid) ? 3 : 0;
  return file.mode >> shift & S_IRWXO;
}

FileResult<void> check_data_access(const Caller& caller, const Attributes& file, DataAccess access,
                                   std::uint32_t mask) {
  if (!S_ISREG(file.mode)) return std::unexpected(S_ISDIR(file.mode) ? EISDIR : EINVAL);
  if (access == DataAccess::opened || has_access(caller, file, mask)) return {};
  // A stateless server cannot tell a read from the paging of an executable.
  const bool is_overridden = caller.uid == file.uid || (mask == R_OK && has_access(caller, file, X_OK));
  if (access == DataAccess::by_mode_or_owner && is_overridden) return {};
  return std::unexpected(EACCES);
}

FileResult<void> check_removal(const Caller& caller, const Attributes& directory, const Attributes& file) {
  if (!has_access(caller, directory, W_OK | X_OK)) return std::unexpected(EACCES);
  if (is_checked(caller, directory) && is_checked(caller, file)) return {};
  if ((directory.mode & S_ISVTX) != 0 && !is_owner_or_root(caller, directory) && caller.uid != file.uid) {
    return std::unexpected(EPERM);
  }
  return {};
}

FileResult<void> check_link_source(const Caller& caller, const Attributes& file) {
  const bool is_privileged = (file.mode & S_ISUID) != 0 || (file.mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP);
  const bool is_shared = S_ISREG(file.mode) && !is_privileged && has_access(caller, file, R_OK | W_OK);
  if (!is_shared && !is_owner_or_root(caller, file) && !is_checked(caller, file)) return std::unexpected(EPERM);
  return {};
}

FileResult<void> check_changes(const Caller& caller, const Attributes& file, const AttributeChanges& changes,
                               DataAccess access) {
  if (changes.size) {
    FHV_RETURN_IF_ERROR(check_data_access(caller, file, access, W_OK));
    if (*changes.size > kMaxFileSize) return std::unexpected(EFBIG);
  }
  if (is_checked(caller, file)) return {};
  if ((changes.mode || changes.uid || changes.gid) && !is_owner_or_root(caller, file)) return std::unexpected(EPERM);
  if (changes.uid && *changes.uid != file.uid && !is_root(caller)) return std::unexpected(EPERM);
  if (changes.gid && *changes.gid != file.gid && !is_member_or_root(caller, *changes.gid)) {
    return std::unexpected(EPERM);
  }
  return check_time_changes(caller, file, changes, access);
}

void clear_privilege_bits(const Caller& caller, Attributes& file) {
  file.mode &= ~S_ISUID;
  if ((file.mode & S_IXGRP) != 0 || !is_member_or_root(caller, file.gid)) file.mode &= ~S_ISGID;
}

}  // namespace fhv::file
