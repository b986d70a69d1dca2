#include "rpc/unpublished_edit.h"

#include "base/log.h"
#include "base/try.h"
#include "io/file.h"
#include "rpc/crypto.h"

namespace fhv {
namespace {

constexpr std::string_view kDigestPrefix = "# Digest of the published nodes: ";
constexpr std::size_t kDigestLength = 16;

}  // namespace

std::string format_nodes_digest(const std::vector<NodeEntry>& nodes) {
  std::string text;
  for (const NodeEntry& node : nodes)
    text += fmt::format("{} {} {} {}\n", node.name, node.address, node.rack, node.host);
  return std::string(kDigestPrefix) + format_secret(compute_digest(text)).substr(0, kDigestLength);
}

Status save_unpublished_edit(const std::filesystem::path& cluster_directory, const std::vector<NodeEntry>& stored_nodes,
                             bool is_edited_by_default) {
  FHV_TRY_VALUE(return, text, read_small_file(cluster_directory / kInventoryFileName, SIZE_MAX));
  if (text.contains(kDigestPrefix) ? text.contains(format_nodes_digest(stored_nodes)) : !is_edited_by_default)
    return {};
  const std::filesystem::path path = cluster_directory / kUnpublishedInventoryFileName;
  FHV_TRY(return, write_file_atomically(path, text, kInventoryMode));
  log_message(LogLevel::warning, "a later published version replaces the edited {}, which is kept as '{}'",
              kInventoryFileName, path.string());
  return {};
}

}  // namespace fhv
