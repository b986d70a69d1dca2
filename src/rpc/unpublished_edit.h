#pragma once

// A published version replaces the nodes of cluster.toml, but must not discard an operator's edit of them.

#include "rpc/cluster.h"

namespace fhv {

// An edited cluster.toml that a published version has replaced.
inline constexpr std::string_view kUnpublishedInventoryFileName = "cluster.toml.unpublished";

// Returns the line with which a written file identifies its `nodes`. It is a comment, since version 0.5 refuses an
// unknown key.
std::string format_nodes_digest(const std::vector<NodeEntry>& nodes);

// Copies cluster.toml, which lists `stored_nodes`, to kUnpublishedInventoryFileName if those were edited since a
// process wrote the file. `is_edited_by_default` applies to a file without a digest.
Status save_unpublished_edit(const std::filesystem::path& cluster_directory, const std::vector<NodeEntry>& stored_nodes,
                             bool is_edited_by_default);

}  // namespace fhv
