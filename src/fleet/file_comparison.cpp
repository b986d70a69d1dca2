#include "fleet/file_comparison.h"

#include "fleet/reachability.h"
#include "fleet/scan.h"
#include "protocol/admin_messages.h"

namespace fhv {
namespace {

// True if the files differ only in revocations that the node has stored by itself.
bool is_equivalent_credential(const ClusterFileDigests& node, const ClusterFileDigests& local) {
  const auto list_revoked_names = [&](const ClusterFileDigests& file) {
    std::set<std::string> names(node.spread_revoked_names.begin(), node.spread_revoked_names.end());
    names.insert(file.revoked_names.begin(), file.revoked_names.end());
    return names;
  };
  return node.root_key_ids == local.root_key_ids && node.active_key_id == local.active_key_id &&
         list_revoked_names(node) == list_revoked_names(local);
}

}  // namespace

Task<std::vector<FileComparison>> compare_cluster_files(Transport& transport) {
  constexpr Duration kTimeout = 5s;
  const ClusterFileDigests expected = transport.compute_file_digests();
  const NodeTable nodes = co_await discover_nodes(transport);
  std::vector<Task<Result<ClusterFileDigests>>> calls;
  calls.reserve(nodes.size());
  std::vector<FileComparison> comparisons;
  for (const NodeView& node : nodes) {
    FileComparison& comparison = comparisons.emplace_back(FileComparison{node.entry.name});
    if (node.status) {
      calls.push_back(transport.call(node.entry.name, GetFileDigestsRequest{}, {.timeout = kTimeout}));
    } else {
      comparison.error =
          Error{node.has_denied_access ? ErrorCode::permission_denied : ErrorCode::unreachable, node.error};
    }
  }
  auto call = calls.begin();
  for (FileComparison& comparison : comparisons) {
    if (comparison.error) continue;
    const Result<ClusterFileDigests> digests = co_await *call++;
    if (!digests) {
      comparison.error = digests.error();
      continue;
    }
    comparison.has_other_inventory = digests->inventory != expected.inventory;
    comparison.has_other_credential =
        digests->credential != expected.credential && !is_equivalent_credential(*digests, expected);
    comparison.reload_error = digests->reload_error;
  }
  const std::vector<ReachedNode> reached_nodes =
      co_await probe_through_peers(transport, nodes, nodes.list_unreachable());
  for (const ReachedNode& reached : reached_nodes)
    std::ranges::find(comparisons, reached.node.name, &FileComparison::node_name)->is_reached_by_peer = true;
  co_return comparisons;
}

}  // namespace fhv
