#include "volume/bucket/bounds_repair.h"

#include <map>
#include <numeric>

namespace fhv::bucket {
namespace {

// The assigned bounds, by their start.
using Assignments = std::map<std::string, KeyBounds*>;

std::vector<KeyBounds> list_unassigned_parts(KeyBounds rest, const Assignments& assignments) {
  std::vector<KeyBounds> parts;
  auto next = assignments.upper_bound(rest.start);
  if (next != assignments.begin()) rest.start = std::max(rest.start, std::prev(next)->second->end);
  for (; next != assignments.end() && next->first < rest.end; ++next) {
    if (rest.start < next->first) parts.push_back({rest.start, next->first});
    rest.start = next->second->end;
  }
  if (!rest.is_empty()) parts.push_back(std::move(rest));
  return parts;
}

// A claim has several parts only if other ranges have lost writes too. A split gives away either the lowest objects or
// the keys after the last one, so the part that the range still had is the last one with objects.
KeyBounds choose_part(const BoundsClaim& claim, const std::vector<KeyBounds>& parts) {
  KeyBounds chosen;
  for (const KeyBounds& part : parts) {
    if (!claim.bounds.is_empty() && part.start <= claim.bounds.start && claim.bounds.end <= part.end) return part;
    if (chosen.is_empty() || part.start <= claim.last_key) chosen = part;
  }
  return chosen;
}

}  // namespace

std::vector<KeyBounds> repair_bounds(const std::vector<BoundsClaim>& claims) {
  std::vector<std::size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater(), [&](std::size_t index) { return claims[index].version; });
  std::vector<KeyBounds> bounds(claims.size());
  Assignments assignments;
  for (const std::size_t index : order) {
    const BoundsClaim& claim = claims[index];
    bounds[index] = choose_part(claim, list_unassigned_parts(join_bounds(claim.bounds, claim.outgoing), assignments));
    if (!bounds[index].is_empty()) assignments.emplace(bounds[index].start, &bounds[index]);
  }
  if (assignments.empty()) assignments.emplace("", bounds.data());
  assignments.begin()->second->start.clear();
  for (auto entry = assignments.begin(); entry != assignments.end(); ++entry)
    entry->second->end = std::next(entry) == assignments.end() ? kKeySpaceEnd : std::next(entry)->first;
  return bounds;
}

}  // namespace fhv::bucket
