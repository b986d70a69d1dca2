#include "rpc/unpublished_edit.h"

#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "base/try.h"
#include "io/file.h"
#include "rpc/crypto.h"

namespace fhv {
namespace {

constexpr std::string_view kDigestPrefix = "# Digest of the published nodes: ";
constexpr std::size_t kDigestLength = 16;

Result<std::string> read_inventory_text(const std::filesystem::path& cluster_directory) {
  return read_small_file(cluster_directory / kInventoryFileName, SIZE_MAX);
}

}  // namespace

std::string format_nodes_digest(std::vector<NodeEntry> nodes) {
  std::ranges::sort(nodes, {}, &NodeEntry::name);
  std::string text;
  for (const NodeEntry& node : nodes)
    text += fmt::format("{} {} {} {}\n", node.name, node.address, node.rack, node.host);
  return std::string(kDigestPrefix) + format_secret(compute_digest(text)).substr(0, kDigestLength);
}

bool needs_nodes_digest(const std::filesystem::path& cluster_directory) {
  const Result<std::string> text = read_inventory_text(cluster_directory);
  return text && !text->contains(kDigestPrefix) && ::access(cluster_directory.c_str(), W_OK) == 0;
}

Status add_nodes_digest(const std::filesystem::path& cluster_directory, const std::vector<NodeEntry>& published_nodes) {
  FHV_TRY_VALUE(return, text, read_inventory_text(cluster_directory));
  return write_file_atomically(cluster_directory / kInventoryFileName,
                               fmt::format("{}\n{}\n", text, format_nodes_digest(published_nodes)), kInventoryMode);
}

Status save_unpublished_edit(const std::filesystem::path& cluster_directory, const std::vector<NodeEntry>& stored_nodes,
                             const std::vector<NodeEntry>& published_nodes, bool is_edited_by_default) {
  const std::string digest = format_nodes_digest(stored_nodes);
  if (digest == format_nodes_digest(published_nodes)) return {};
  FHV_TRY_VALUE(return, text, read_inventory_text(cluster_directory));
  if (text.contains(kDigestPrefix) ? text.contains(digest) : !is_edited_by_default) return {};
  const std::filesystem::path path = cluster_directory / kUnpublishedInventoryFileName;
  FHV_TRY(return, write_file_atomically(path, text, kInventoryMode));
  log_message(LogLevel::warning, "a later published version replaces {}, which may have an edit and is kept as '{}'",
              kInventoryFileName, path.string());
  return {};
}

}  // namespace fhv
