#include "placement/registrars.h"

#include <map>
#include <set>

namespace fhv {
namespace {

constexpr std::size_t kMinRegistrarCount = 3;

struct RankedNode {
  std::size_t index_in_rack = 0;
  bool is_new = false;
  std::size_t name_hash = 0;
  const NodeView* node = nullptr;

  auto get_rank() const { return std::tie(index_in_rack, is_new, name_hash); }
};

std::vector<RankedNode> rank_nodes(std::span<const NodeView> nodes, const std::vector<Member>& current) {
  std::vector<RankedNode> ranked;
  for (const NodeView& node : nodes) {
    if (!node.status || has_hung_disk(*node.status) || !node.status->name_index) continue;
    const bool is_new = std::ranges::count(current, node.status->node.id, &Member::id) == 0;
    // A registrar leaves at the end of its drain, so that the rebuild does not compete with the moves.
    if (has_drain(node) && (is_new || count_roles(*node.status) == 0)) continue;
    ranked.push_back({0, is_new, std::hash<std::string>{}(node.entry.name), &node});
  }
  std::ranges::sort(ranked, {}, &RankedNode::get_rank);
  std::set<std::string> hosts;
  std::map<std::string_view, std::size_t> counts_by_rack;
  std::vector<RankedNode> first_on_host;
  for (RankedNode& candidate : ranked) {
    if (!hosts.insert(get_host_name(candidate.node->entry)).second) continue;
    candidate.index_in_rack = counts_by_rack[candidate.node->entry.rack]++;
    first_on_host.push_back(candidate);
  }
  std::ranges::sort(first_on_host, {}, &RankedNode::get_rank);
  return first_on_host;
}

// With three racks or more, the outage of the largest must leave a majority, if the others could hold a volume.
void trim_largest_rack(std::vector<RankedNode>& ranked) {
  const std::string& rack = ranked.back().node->entry.rack;
  const auto other_count = static_cast<std::size_t>(
      std::ranges::count_if(ranked, [&](const RankedNode& other) { return other.node->entry.rack != rack; }));
  if (std::ranges::count(ranked, 0, &RankedNode::index_in_rack) < 3 || other_count < kMinRegistrarCount) return;
  std::erase_if(ranked, [&](const RankedNode& other) {
    return other.node->entry.rack == rack && other.index_in_rack + 1 >= other_count;
  });
}

}  // namespace

std::vector<Member> choose_registrars(std::span<const NodeView> nodes, const std::vector<Member>& current) {
  std::vector<RankedNode> ranked = rank_nodes(nodes, current);
  if (ranked.size() < kMinRegistrarCount) return {};
  ranked.resize(std::min(ranked.size(), kMaxRegistrarCount));
  trim_largest_rack(ranked);
  std::vector<Member> registrars;
  registrars.reserve(ranked.size());
  for (const RankedNode& chosen : ranked) registrars.push_back(chosen.node->status->node);
  std::ranges::sort(registrars, {}, &Member::name);
  return registrars;
}

}  // namespace fhv
