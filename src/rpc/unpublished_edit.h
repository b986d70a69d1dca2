#pragma once

// A published version replaces the nodes of cluster.toml, but must not discard an operator's edit of them.

#include "rpc/cluster.h"

namespace fhv {

// An edited cluster.toml that a published version has replaced.
inline constexpr std::string_view kUnpublishedInventoryFileName = "cluster.toml.unpublished";

// Returns the line with which a written file identifies its `nodes`, in any order. It is a comment, since version 0.5
// refuses an unknown key.
std::string format_nodes_digest(std::vector<NodeEntry> nodes);

// True if cluster.toml has no such line, as after version 0.5 has written it, and this process may replace it.
bool needs_nodes_digest(const std::filesystem::path& cluster_directory);
// Appends the line for `published_nodes`, which are those of the file's version, and keeps any edit.
Status add_nodes_digest(const std::filesystem::path& cluster_directory, const std::vector<NodeEntry>& published_nodes);

// Copies cluster.toml, which lists `stored_nodes`, to kUnpublishedInventoryFileName if those were edited since a
// process wrote the file, and are not `published_nodes`. `is_edited_by_default` applies to a file without a digest.
Status save_unpublished_edit(const std::filesystem::path& cluster_directory, const std::vector<NodeEntry>& stored_nodes,
                             const std::vector<NodeEntry>& published_nodes, bool is_edited_by_default);

}  // namespace fhv
