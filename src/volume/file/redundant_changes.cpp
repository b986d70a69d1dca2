#include "volume/file/redundant_changes.h"

#include <sys/stat.h>

namespace fhv::file {
namespace {

// The longest timer tick of Linux, within which local file systems also keep a change time.
constexpr Timestamp kChangeTimeGranularity = 10'000'000;

}  // namespace

bool alters_only_change_time(const SetAttributes& command, const Attributes& file) {
  const AttributeChanges& changes = command.changes;
  return command.inode == file.inode && !command.expected_change_time && !changes.size && !changes.access_time &&
         !changes.modify_time && (file.mode & (S_ISUID | S_ISGID)) == 0 && changes.uid.value_or(file.uid) == file.uid &&
         changes.gid.value_or(file.gid) == file.gid && ((changes.mode.value_or(file.mode) ^ file.mode) & ALLPERMS) == 0;
}

bool is_redundant(const SetAttributes& command, const GetAttributes::Reply& current) {
  const Timestamp age = current.current_time - current.attributes.change_time;
  return current.may_change_mode && age >= 0 && age < kChangeTimeGranularity &&
         alters_only_change_time(command, current.attributes);
}

}  // namespace fhv::file
