#include "ownership/fork.h"

#include <algorithm>
#include <ranges>

namespace fhv {
namespace {

std::optional<Fork> compare_histories(const Configuration& own, const Configuration& other) {
  std::optional<Generation> last_common_generation;
  auto counterpart = other.history.begin();
  for (const HistoryEntry& entry : own.history) {
    while (counterpart != other.history.end() && counterpart->generation < entry.generation) ++counterpart;
    if (counterpart == other.history.end() || counterpart->generation != entry.generation) continue;
    if (*counterpart == entry) {
      last_common_generation = entry.generation;
      continue;
    }
    const Sequence start_sequence = last_common_generation == entry.generation - 1 ? entry.start_sequence : Sequence{};
    return Fork{entry.generation, start_sequence, std::min(start_sequence, counterpart->start_sequence),
                entry.unix_ms > counterpart->unix_ms};
  }
  return std::nullopt;
}

// A descendant keeps each branch point, summarizes it, or replaces it by a later one with the same start sequence.
std::optional<Fork> compare_branch_points(const Configuration& own, const Configuration& other) {
  const auto later_entry = std::ranges::upper_bound(other.history, own.generation, {}, &HistoryEntry::generation);
  if (other.branch_points.empty() || own.history.empty() || later_entry == other.history.end()) return std::nullopt;
  for (const BranchPoint& point : own.branch_points | std::views::drop(1)) {
    const auto is_kept = [&](const BranchPoint& kept) {
      return kept.generation >= point.generation && kept.start_sequence == point.start_sequence;
    };
    if (other.branch_points.front().generation >= point.generation || std::ranges::any_of(other.branch_points, is_kept))
      continue;
    return Fork{point.generation, point.start_sequence, point.start_sequence,
                own.history.back().unix_ms > later_entry->unix_ms};
  }
  return std::nullopt;
}

}  // namespace

std::optional<Fork> find_fork(const Configuration& own, const Configuration& other) {
  const std::optional<Fork> fork = compare_histories(own, other);
  if (fork && fork->own_start_sequence != 0) return fork;
  // A trimmed history can start within the branches, and then does not show where they began.
  const std::optional<Fork> point_fork = compare_branch_points(own, other);
  return point_fork && (!fork || point_fork->generation <= fork->generation) ? point_fork : fork;
}

bool has_own_mutations(const Configuration& own, const Fork& fork, Sequence highest_held) {
  // The start sequence of a stopped generation can count mutations that no node has logged.
  return std::max(highest_held, own.stopped_since == 0 ? own.start_sequence : Sequence{}) > fork.own_start_sequence;
}

}  // namespace fhv
