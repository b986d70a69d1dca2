#include "volume/snapshot/path.h"

#include <algorithm>

#include "base/try.h"

namespace fhv::snapshot {
namespace {

constexpr std::size_t kMaxNameLength = 128;
constexpr std::size_t kMaxQuotedLength = 300;

bool is_alphanumeric(unsigned char character) { return std::isalnum(character) != 0; }

}  // namespace

Status check_volume_id(const SnapshotPath& path, VolumeId id) {
  if (!path.volume_id || path.volume_id == id) return {};
  return make_error(ErrorCode::not_found, "volume '{}' was deleted", path.volume_name);
}

Result<SnapshotPath> parse_snapshot_path(std::string_view text) {
  const std::size_t separator = text.find('@');
  if (separator == std::string_view::npos || separator == 0) {
    return make_error(ErrorCode::invalid_argument, "{:?} does not have the form NAME@SNAPSHOT",
                      text.substr(0, kMaxQuotedLength));
  }
  FHV_TRY(return, validate_snapshot_name(text.substr(separator + 1)));
  return SnapshotPath{std::string(text.substr(0, separator)), std::string(text.substr(separator + 1))};
}

std::string format_snapshot_path(const SnapshotPath& path) { return path.volume_name + '@' + path.snapshot_name; }

Status validate_snapshot_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return is_alphanumeric(character) || std::string_view("._-:").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxNameLength && is_alphanumeric(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "snapshot name {:?} must be 1 to {} ASCII letters, digits, '.', '_', '-' or ':', and start with a "
                    "letter or digit",
                    name.substr(0, kMaxQuotedLength), kMaxNameLength);
}

}  // namespace fhv::snapshot
