#include "naming/hint_holders.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "naming/spread_nodes.h"

namespace fhv {

HintHolders::HintHolders(const std::vector<NodeEntry>& inventory) {
  if (inventory.size() > kHintHolderCount) holders_ = select_spread_nodes(inventory, 0, kHintHolderCount);
}

std::vector<std::string> HintHolders::select_by_name(std::string_view volume_name) const {
  return select_by_id({XXH64(volume_name.data(), volume_name.size(), 0)});
}

std::vector<std::string> HintHolders::select_by_id(VolumeId volume) const {
  std::vector<std::string> names;
  for (NodeEntry& node : select_spread_nodes(holders_, volume.value, kHintCopyCount))
    names.push_back(std::move(node.name));
  return names;
}

}  // namespace fhv
