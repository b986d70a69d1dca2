#include "support/tree_space.h"

#include <boost/icl/interval_set.hpp>

#include "volume/file/data_shard.h"

namespace fhv {

TreeSpace measure_tree_space(const std::vector<const MemoryCopy*>& copies) {
  using Interval = boost::icl::right_open_interval<std::uint64_t>;
  boost::icl::interval_set<std::uint64_t, std::less, Interval> referenced, stored;
  const auto add_references = [&](const StampedContent& content) {
    for (const auto& [start, entry] : content.get_entries()) {
      if (!is_remote_extent(entry.change.operation)) continue;
      const auto [range, address] = get_remote_extent(entry.change.operation);
      referenced += Interval(address, address + range.length);
    }
  };
  add_references(copies.front()->content);
  for (const auto& [snapshot, layer] : copies.front()->layers) add_references(layer);
  for (std::uint32_t index = 1; index < copies.size(); ++index) {
    for (const auto& [start, entry] : copies[index]->content.get_entries()) {
      const Operation& operation = entry.change.operation;
      const std::uint64_t address = file::make_address(index, operation.offset);
      if (operation.type == Operation::Type::write_extent) stored += Interval(address, address + operation.data.size());
    }
  }
  return {boost::icl::length(stored), boost::icl::length(stored - referenced), boost::icl::length(referenced - stored)};
}

}  // namespace fhv
