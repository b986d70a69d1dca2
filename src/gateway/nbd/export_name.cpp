#include "gateway/nbd/export_name.h"

#include <charconv>

#include "volume/snapshot/path.h"

namespace fhv::nbd {
namespace {

constexpr std::size_t kIdLength = 16;

}  // namespace

Result<ExportName> parse_export_name(std::string_view text) {
  const std::size_t separator = text.find('/');
  ExportName name{std::string(text.substr(0, separator))};
  if (separator == std::string_view::npos) return name;
  const std::string_view digits = text.substr(separator + 1);
  if (digits.size() == kIdLength &&
      std::from_chars(digits.begin(), digits.end(), name.id.emplace(), 16).ptr == digits.end())
    return name;
  return make_error(ErrorCode::invalid_argument, "the id {:?} in the export name must have {} hexadecimal digits",
                    digits.substr(0, 4 * kIdLength), kIdLength);
}

Result<ExportName> get_export_name(const block::DiskClient& disk) {
  const std::string& volume_name = disk.get_root().get_configuration().properties.name;
  if (const std::optional<snapshot::SnapshotInfo>& snapshot = disk.get_snapshot())
    return ExportName{snapshot::format_snapshot_path({volume_name, snapshot->name}), snapshot->id.value};
  if (const std::optional<std::uint64_t>& restore_epoch = disk.get_description().restore_epoch)
    return ExportName{volume_name, disk.get_volume_id().value + *restore_epoch};
  return make_error(ErrorCode::unsupported, "an export name with an id needs release 0.5 on the owner of volume '{}'",
                    volume_name);
}

std::string format_export_name(const ExportName& name) {
  return name.id ? fmt::format("{}/{:016x}", name.path, *name.id) : name.path;
}

}  // namespace fhv::nbd
