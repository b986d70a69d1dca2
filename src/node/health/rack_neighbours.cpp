#include "node/health/rack_neighbours.h"

#include <algorithm>
#include <set>

namespace fhv {

std::vector<std::string> choose_rack_neighbours(Transport& transport, const std::string& node_name,
                                                std::uint64_t seed) {
  constexpr std::size_t kNeighbourCount = 3;
  std::vector<NodeEntry> entries = transport.list_nodes();
  const auto found = std::ranges::find(entries, node_name, &NodeEntry::name);
  if (found == entries.end()) return {};
  std::set host_names{get_host_name(*found)};
  std::erase_if(entries, [rack = found->rack](const NodeEntry& entry) { return entry.rack != rack; });
  std::vector<std::string> names;
  for (std::size_t index = 0; index < entries.size() && names.size() < kNeighbourCount; ++index) {
    const NodeEntry& entry = entries[(seed % entries.size() + index) % entries.size()];
    if (host_names.insert(get_host_name(entry)).second) names.push_back(entry.name);
  }
  return names;
}

}  // namespace fhv
