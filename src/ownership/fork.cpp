#include "ownership/fork.h"

#include <algorithm>
#include <ranges>

namespace fhv {
namespace {

// True if both configurations have the same branch points up to `generation`, and one of them at it.
bool has_common_branch_point(const Configuration& own, const Configuration& other, Generation generation) {
  const auto point = std::ranges::find(own.branch_points, generation, &BranchPoint::generation);
  if (point == own.branch_points.begin() || point == own.branch_points.end()) return false;
  return std::ranges::mismatch(own.branch_points, other.branch_points).in1 > point;
}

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
    const bool is_first_difference =
        last_common_generation == entry.generation - 1 || has_common_branch_point(own, other, entry.generation);
    const Sequence common_sequence =
        is_first_difference ? std::min(entry.start_sequence, counterpart->start_sequence) : Sequence{};
    return Fork{entry.generation, common_sequence, entry.unix_ms > counterpart->unix_ms};
  }
  return std::nullopt;
}

// A descendant keeps each branch point, summarizes it, or replaces it by a later one with the same start sequence. It
// adds none up to the generation of its ancestor.
std::optional<Fork> compare_branch_points(const Configuration& own, const Configuration& other) {
  if (other.branch_points.empty() || own.history.empty() || other.history.empty()) return std::nullopt;
  std::optional<Fork> fork;
  const auto add_evidence = [&](const BranchPoint& point) {
    if (!fork) fork = {point.generation, point.start_sequence};
    fork->generation = std::min(fork->generation, point.generation);
    fork->common_sequence = std::min(fork->common_sequence, point.start_sequence);
  };
  for (const BranchPoint& point : own.branch_points | std::views::drop(1)) {
    const auto is_kept = [&](const BranchPoint& kept) {
      return kept.generation >= point.generation && kept.start_sequence == point.start_sequence;
    };
    if (other.branch_points.front().generation < point.generation && std::ranges::none_of(other.branch_points, is_kept))
      add_evidence(point);
  }
  for (const BranchPoint& point : other.branch_points | std::views::drop(1)) {
    if (own.branch_points.empty() || point.generation <= own.branch_points.front().generation) continue;
    // Once there is a fork, a later branch point can still show that the branches have less in common.
    if (point.generation <= own.generation ? std::ranges::count(own.branch_points, point) == 0 : fork.has_value())
      add_evidence(point);
  }
  if (!fork) return std::nullopt;
  // The fork can also lie among the branch points that only one of them has summarized.
  const auto is_common = [&](const BranchPoint& point) {
    return point.generation < fork->generation && std::ranges::count(other.branch_points, point) > 0;
  };
  if (std::ranges::none_of(own.branch_points, is_common)) fork->common_sequence = 0;
  // Each branch's first known entry from the fork on.
  const auto get_time = [&](const Configuration& branch) {
    const auto entry = std::ranges::lower_bound(branch.history, fork->generation, {}, &HistoryEntry::generation);
    return entry != branch.history.end() ? entry->unix_ms : branch.history.back().unix_ms;
  };
  fork->is_own_later = get_time(own) > get_time(other);
  return fork;
}

// True if `other` has summarized a branch point that may follow `own`, or the last one of `own`.
bool is_descent_summarized(const Configuration& own, const Configuration& other) {
  if (other.branch_points.size() < kHistoryLimit) return false;
  const Generation summarized = other.branch_points.front().generation;
  return summarized > own.generation ||
         (own.branch_points.size() > 1 && summarized >= own.branch_points.back().generation);
}

// True if `other` lists the last generation of `own`, and a successor that started with at least `sequence`.
bool has_successor_entry(const Configuration& own, const Configuration& other, Sequence sequence) {
  const auto is_handover = [&](const HistoryEntry& entry, const HistoryEntry& next) {
    return entry == own.history.back() && next.generation == entry.generation + 1 && next.start_sequence >= sequence;
  };
  return std::ranges::adjacent_find(other.history, is_handover) != other.history.end();
}

}  // namespace

std::optional<Fork> find_fork(const Configuration& own, const Configuration& other) {
  const std::optional<Fork> fork = compare_histories(own, other);
  if (fork && fork->common_sequence != 0) return fork;
  // A trimmed history can start within the branches, and then does not show where they began.
  const std::optional<Fork> point_fork = compare_branch_points(own, other);
  return point_fork && (!fork || point_fork->generation <= fork->generation) ? point_fork : fork;
}

std::optional<Fork> find_divergence(const Configuration& own, const Configuration& other, Sequence committed_sequence) {
  if (const std::optional<Fork> fork = find_fork(own, other)) return fork;
  if (own.history.empty()) return std::nullopt;
  if (is_descent_summarized(own, other) && !has_successor_entry(own, other, committed_sequence))
    return Fork{.generation = own.generation + 1, .evidence = Fork::Evidence::none};
  for (const BranchPoint& point : other.branch_points | std::views::drop(1)) {
    if (point.generation <= own.generation || point.start_sequence >= committed_sequence) continue;
    return Fork{own.generation + 1, point.start_sequence, false, Fork::Evidence::mutations};
  }
  return std::nullopt;
}

bool has_accepted_loss_since(const Configuration& earlier, const Configuration& next) {
  return next.reported_loss.accepted_generation > earlier.generation && !find_fork(earlier, next);
}

bool is_loss_of_branch_accepted(const Configuration& own, const Configuration& other, const Fork& fork) {
  const Generation accepted = other.reported_loss.accepted_generation;
  // The entry of that generation may be trimmed, and an earlier one only makes the answer more cautious.
  const auto later_entry = std::ranges::upper_bound(other.history, accepted, {}, &HistoryEntry::generation);
  return accepted >= fork.generation && later_entry != other.history.begin() &&
         std::prev(later_entry)->unix_ms > own.history.back().unix_ms;
}

bool has_own_mutations(const Configuration& own, const Fork& fork, Sequence highest_held) {
  // The start sequence of a stopped generation can count mutations that no node has logged.
  return std::max(highest_held, own.stopped_since == 0 ? own.start_sequence : Sequence{}) > fork.common_sequence;
}

}  // namespace fhv
