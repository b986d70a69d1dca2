#include "fleet/file_comparison.h"

#include "protocol/admin_messages.h"

namespace fhv {

Task<std::vector<FileComparison>> compare_cluster_files(Transport& transport) {
  constexpr Duration kTimeout = 5s;
  const ClusterFileDigests expected = transport.compute_file_digests();
  const std::vector<NodeEntry> nodes = transport.list_nodes();
  std::vector<Task<Result<ClusterFileDigests>>> calls;
  calls.reserve(nodes.size());
  for (const NodeEntry& node : nodes)
    calls.push_back(transport.call(node.name, GetFileDigestsRequest{}, {.timeout = kTimeout}));
  std::vector<FileComparison> comparisons;
  for (const Result<ClusterFileDigests>& digests : co_await await_all(std::move(calls))) {
    const std::string& name = nodes[comparisons.size()].name;
    comparisons.push_back(digests ? FileComparison{name,
                                                   {},
                                                   digests->inventory != expected.inventory,
                                                   digests->credential != expected.credential}
                                  : FileComparison{name, digests.error()});
  }
  co_return comparisons;
}

}  // namespace fhv
