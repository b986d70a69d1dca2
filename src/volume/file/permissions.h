#pragma once

// Linux's permission rules, with uid 0 holding every capability. See also Caller::checked_inodes.

#include "volume/file/commands.h"

namespace fhv::file {

inline bool is_root(const Caller& caller) { return caller.uid == 0; }
inline bool is_owner_or_root(const Caller& caller, const Attributes& file) {
  return is_root(caller) || caller.uid == file.uid;
}
bool is_member_or_root(const Caller& caller, std::uint32_t gid);
inline InodePermissions get_permissions(const Attributes& file) { return {file.inode, file.mode, file.uid, file.gid}; }
// True if the caller's kernel has permitted the command with the current attributes of `file`.
bool is_checked(const Caller& caller, const Attributes& file);
inline bool keeps_privilege_bits(const Caller& caller) { return caller.keeps_privilege_bits.value_or(is_root(caller)); }

// Returns R_OK, W_OK and X_OK bits.
std::uint32_t get_granted_access(const Caller& caller, const Attributes& file);
inline bool has_access(const Caller& caller, const Attributes& file, std::uint32_t mask) {
  return (get_granted_access(caller, file) & mask) == mask;
}

// Requires a regular file and, as `access` says, the permission `mask`, which is R_OK or W_OK.
FileResult<void> check_data_access(const Caller& caller, const Attributes& file, DataAccess access, std::uint32_t mask);
// Checks that `caller` may remove or rename the entry of `file` in `directory`.
FileResult<void> check_removal(const Caller& caller, const Attributes& directory, const Attributes& file);
// The rule of fs.protected_hardlinks, which keeps a user from pinning a privileged file.
FileResult<void> check_link_source(const Caller& caller, const Attributes& file);
FileResult<void> check_changes(const Caller& caller, const Attributes& file, const AttributeChanges& changes,
                               DataAccess access);

// Clears the set-user-ID and set-group-ID bits that a write or a chown by `caller` invalidates.
void clear_privilege_bits(const Caller& caller, Attributes& file);

}  // namespace fhv::file

// Returns the error of a FileResult from the calling function.
#define FHV_RETURN_IF_ERROR(expression) \
  if (const auto& checked_result = (expression); !checked_result) return std::unexpected(checked_result.error())
