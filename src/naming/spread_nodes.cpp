#include "naming/spread_nodes.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <map>

namespace fhv {

std::vector<NodeEntry> select_spread_nodes(const std::vector<NodeEntry>& nodes, std::uint64_t seed, std::size_t count) {
  struct Candidate {
    std::size_t index_in_rack = 0;
    std::size_t index_in_host = 0;
    std::uint64_t hash = 0;
    const NodeEntry* node = nullptr;
    auto operator<=>(const Candidate&) const = default;
  };
  std::vector<Candidate> candidates;
  candidates.reserve(nodes.size());
  for (const NodeEntry& node : nodes)
    candidates.push_back({.hash = XXH64(node.name.data(), node.name.size(), seed), .node = &node});
  std::ranges::sort(candidates);
  std::map<std::string, std::size_t> host_counts, rack_counts;
  for (Candidate& candidate : candidates) candidate.index_in_host = host_counts[get_host_name(*candidate.node)]++;
  std::ranges::sort(candidates);
  for (Candidate& candidate : candidates) candidate.index_in_rack = rack_counts[candidate.node->rack]++;
  std::ranges::sort(candidates);
  candidates.resize(std::min(count, candidates.size()));
  std::vector<NodeEntry> selected;
  selected.reserve(candidates.size());
  for (const Candidate& candidate : candidates) selected.push_back(*candidate.node);
  return selected;
}

}  // namespace fhv
