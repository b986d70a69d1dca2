#include "backup/snapshot_names.h"

#include <regex>

namespace fhv::backup {

bool is_backup_snapshot_name(std::string_view name) {
  static const std::regex kPattern(R"(backup-[0-9a-f]{8}-\d{8}T\d{6}\.\d{3}Z)");
  return std::regex_match(name.begin(), name.end(), kPattern);
}

}  // namespace fhv::backup
