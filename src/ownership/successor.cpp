#include "ownership/successor.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "ownership/unknown_loss.h"

namespace fhv {
namespace {

constexpr std::size_t kKeptBranchEntryCount = 4;

template <typename T>
void keep_last(std::vector<T>& elements, std::size_t count) {
  if (elements.size() > count) elements.erase(elements.begin(), elements.end() - static_cast<std::ptrdiff_t>(count));
}

void add_backfill_source(Configuration& successor, const Member& source) {
  if (std::ranges::count(successor.backfill_sources, source.id, &Member::id) == 0) {
    successor.backfill_sources.push_back(source);
  }
}

// A copy that was away cuts its tail by the entry that follows its record, and without that entry drops acknowledged
// writes (R9, R12). Its tail is from the last generation that listed it and logged a mutation: later ones may have
// listed it without its knowledge.
void trim_history(Configuration& successor) {
  std::vector<HistoryEntry>& history = successor.history;
  const auto points = successor.branch_points | std::views::drop(1) | std::views::reverse;
  const auto older_points = points | std::views::drop(kKeptBranchEntryCount);
  const std::size_t limit = kHistoryLimit + older_points.size();
  if (history.size() <= limit) return;
  std::vector<Member> holders = successor.backfill_sources;
  holders.insert(holders.end(), {successor.owner, successor.mirror});
  std::set<Generation> kept_generations{history.back().generation};
  for (const Member& holder : holders) {
    const auto next =
        std::adjacent_find(history.rbegin(), history.rend(), [&](const HistoryEntry& later, const HistoryEntry& entry) {
          return (entry.owner == holder.name || entry.mirror == holder.name) &&
                 later.generation == entry.generation + 1 && later.start_sequence > entry.start_sequence;
        });
    if (next != history.rend()) kept_generations.insert({next->generation - 1, next->generation});
  }
  // Two branches can have equal branch points, and then only these entries tell them apart (R46).
  for (const BranchPoint& point : points | std::views::take(kKeptBranchEntryCount))
    kept_generations.insert({point.generation - 1, point.generation});
  for (const BranchPoint& point : older_points) kept_generations.insert(point.generation);
  for (auto entry = history.begin(); history.size() > limit && entry != history.end();) {
    entry = kept_generations.contains(entry->generation) ? entry + 1 : history.erase(entry);
  }
}

// Both copies answered. The owner keeps its role unless the mirror holds more.
void keep_both_copies(Configuration& successor, RecoveryCandidate owner, RecoveryCandidate mirror) {
  if (owner.member.id != successor.owner.id) std::swap(owner, mirror);
  if (mirror.copy.complete_through > owner.copy.complete_through) std::swap(owner, mirror);
  successor.owner = owner.member;
  successor.mirror = mirror.member;
  if (mirror.copy.complete_through >= successor.start_sequence) successor.backfill_sources.clear();
}

// Replaces the unresponsive copy with `replacement`. If that was the witness, the unresponsive node becomes witness.
void rotate_out(Configuration& successor, const Member& survivor, const Member& replacement, Role replacement_role) {
  const Role unresponsive_role = survivor.id == successor.owner.id ? Role::mirror : Role::owner;
  const Member unresponsive = get_member(successor, unresponsive_role);
  // By name, because a spare can run on the witness's machine with a new disk.
  if (replacement.name == successor.witness.name) successor.witness = unresponsive;
  successor.owner = replacement_role == Role::owner ? replacement : survivor;
  successor.mirror = replacement_role == Role::owner ? survivor : replacement;
  add_backfill_source(successor, unresponsive);
  if (!successor.displacement) successor.displacement = Displacement{unresponsive.id, unresponsive_role};
}

// A witness of version 0.4 stores a client's position unchecked (R20). A complete copy that has not restarted has
// logged every committed mutation, and so refutes a higher one.
Sequence get_credible_commit(const Configuration& current, const RecoveryInput& input) {
  Sequence sequence = input.committed_sequence;
  for (const std::optional<RecoveryCandidate>& candidate : {std::optional(input.proposer), input.other_copy}) {
    if (!candidate || (candidate->member != current.owner && candidate->member != current.mirror)) continue;
    const CopyReport& copy = candidate->copy;
    // An empty copy may have been quarantined.
    if (copy.complete_through >= std::max({copy.last_sequence, current.start_sequence, Sequence{1}}))
      sequence = std::min(sequence, copy.last_sequence);
  }
  return sequence;
}

// Separates what was committed from a tail that may have been on one copy only (R18).
void set_committed_sequence(Configuration& successor, const Configuration& current, const RecoveryInput& input) {
  successor.committed_sequence = std::max(current.committed_sequence, get_credible_commit(current, input));
  successor.unreported_copy = current.unreported_copy;
  if (successor.start_sequence == current.start_sequence) return;
  // The generation logged mutations, so its owner was active.
  const Sequence own_sequence = input.proposer.copy.last_sequence;
  const Sequence other_sequence = input.other_copy ? input.other_copy->copy.last_sequence : input.adopted_sequence;
  successor.committed_sequence =
      std::max({successor.committed_sequence, current.start_sequence, std::min(own_sequence, other_sequence)});
  const NodeId other_copy = input.proposer.member.id == current.owner.id ? current.mirror.id : current.owner.id;
  successor.unreported_copy = input.other_copy || other_sequence > own_sequence ? NodeId() : other_copy;
}

bool has_holder(Sequence sequence, const RecoveryInput& input) {
  const auto is_holder = [&](const std::optional<RecoveryCandidate>& candidate) {
    return candidate && candidate->copy.highest_held >= sequence;
  };
  return is_holder(input.proposer) || is_holder(input.other_copy) || is_holder(input.base_holder);
}

// Memory is never rolled back, so a copy that has not restarted reports every committed mutation.
bool has_copy_in_listed_boot(const Configuration& current, const RecoveryInput& input) {
  const auto is_listed = [&](const Member& member) { return member == current.owner || member == current.mirror; };
  return is_listed(input.proposer.member) || (input.other_copy && is_listed(input.other_copy->member));
}

void add_branch_point(Configuration& successor) {
  std::vector<BranchPoint>& points = successor.branch_points;
  if (points.size() > 1 && points.back().start_sequence == successor.start_sequence) points.pop_back();
  points.push_back({successor.generation, successor.start_sequence});
}

// A summary can condemn a copy that has not diverged, so none is extended while a superseded copy is needed.
void trim_branch_points(Configuration& successor) {
  std::vector<BranchPoint>& points = successor.branch_points;
  while (points.size() > kHistoryLimit && successor.backfill_sources.empty()) {
    points.front().generation = points[1].generation;
    points.erase(points.begin() + 1);
  }
}

// Becoming a copy ends a destination's move too (R6).
void attach_after_offline_move(Configuration& successor) {
  const std::optional<DetachingMove>& move = successor.detaching_move;
  if (!move) return;
  if (std::ranges::count(successor.ended_moves, move->id) > 0 || is_copy(find_role(successor, move->destination))) {
    successor.is_detached = false;
  }
  if (!successor.is_detached) successor.detaching_move.reset();
}

Configuration inherit_configuration(const Record& record, Sequence final_sequence) {
  Configuration successor = record.configuration;
  if (successor.branch_points.empty()) successor.branch_points.push_back({.generation = successor.generation});
  ++successor.generation;
  successor.start_sequence = final_sequence;
  successor.committed_sequence = final_sequence;
  successor.unreported_copy = {};
  successor.stopped_since = 0;
  successor.loss_record.reset();
  successor.is_detached = record.is_detached;
  successor.detaching_move = record.detaching_move;
  std::ranges::copy(record.aborted_moves, std::back_inserter(successor.ended_moves));
  return successor;
}

// For nodes that cannot decode a LossRecord, a loss of unknown extent is one committed mutation that no copy holds.
void count_lost_mutation(const Configuration& current, RecoveryInput& input) {
  if (current.stopped_since != 0 && !has_holder(current.committed_sequence, input)) return;
  const Sequence held_sequence =
      std::max({current.start_sequence, input.adopted_sequence, input.proposer.copy.last_sequence,
                input.other_copy ? input.other_copy->copy.last_sequence : Sequence{}});
  input.committed_sequence = std::max(input.committed_sequence, held_sequence + 1);
}

}  // namespace

Configuration draft_successor(const Record& record, Sequence final_sequence) {
  Configuration successor = inherit_configuration(record, final_sequence);
  if (record.configuration.stopped_since != 0) add_branch_point(successor);
  return successor;
}

void finish_successor(Configuration& successor, const Provenance& provenance) {
  const auto is_current_copy = [&](NodeId node) { return is_copy(find_role(successor, node)); };
  std::erase_if(successor.backfill_sources, [&](const Member& source) { return is_current_copy(source.id); });
  if (successor.displacement && is_current_copy(successor.displacement->node)) successor.displacement.reset();
  if (provenance.move) successor.ended_moves.push_back(provenance.move);
  attach_after_offline_move(successor);
  successor.history.push_back({.generation = successor.generation,
                               .start_sequence = successor.start_sequence,
                               .unix_ms = provenance.unix_ms,
                               .cause = provenance.cause,
                               .initiator = provenance.initiator,
                               .owner = successor.owner.name,
                               .mirror = successor.mirror.name,
                               .witness = successor.witness.name,
                               .move = provenance.move});
  trim_branch_points(successor);
  trim_history(successor);
  keep_last(successor.ended_moves, kHistoryLimit);
  keep_last(successor.discarded_ranges, kHistoryLimit);
}

void apply_move(Configuration& successor, const MovePlan& plan, const Member& destination, bool is_mirror_complete) {
  const bool replaces_owner = plan.source == successor.owner.id;
  const Member replaced = std::exchange(replaces_owner ? successor.owner : successor.mirror, destination);
  // By name, because a destination with a new disk has another id than the witness that ran on its machine.
  if (successor.witness.name == destination.name) successor.witness = replaced;
  if (plan.makes_owner && !replaces_owner) std::swap(successor.owner, successor.mirror);
  if (replaces_owner && !is_mirror_complete) {
    add_backfill_source(successor, replaced);
  } else {
    successor.backfill_sources.clear();
  }
  // A displaced node still replaces the mirror that substitutes for it, but does not undo the move of the owner.
  if (!replaces_owner) successor.displacement.reset();
  if (successor.displacement) successor.displacement->role = Role::mirror;
  successor.is_detached = successor.is_detached && plan.keeps_detached;
}

Sequence get_final_sequence(const Configuration& current, const RecoveryInput& input) {
  return std::max({current.start_sequence, input.proposer.copy.last_sequence, input.adopted_sequence,
                   get_credible_commit(current, input),
                   input.other_copy ? input.other_copy->copy.last_sequence : Sequence{}});
}

std::optional<Configuration> draft_recovery_successor(const Record& record, RecoveryInput input) {
  const std::optional<LossRecord> unknown_loss = find_unknown_loss(record.configuration, input);
  // The other copy keeps its role, since it may be down to get its current disk back.
  if (unknown_loss && !input.other_copy && !input.is_other_copy_retired) return std::nullopt;
  const bool stores_loss_record = input.can_store_loss_record || record.configuration.loss_record;
  if (unknown_loss && !stores_loss_record) count_lost_mutation(record.configuration, input);
  const Sequence final_sequence = get_final_sequence(record.configuration, input);
  Configuration successor = inherit_configuration(record, final_sequence);
  set_committed_sequence(successor, record.configuration, input);
  if (unknown_loss || !has_holder(successor.committed_sequence, input)) {
    const Generation stopped_since = record.configuration.stopped_since;
    successor.stopped_since = stopped_since != 0 ? stopped_since : successor.generation;
    if (stores_loss_record) successor.loss_record = unknown_loss.value_or(LossRecord{});
  } else if (record.configuration.stopped_since != 0 || !has_copy_in_listed_boot(record.configuration, input)) {
    add_branch_point(successor);
  }
  if (input.witness) successor.witness = *input.witness;
  if (record.configuration.generation == 0) {
    successor.is_deleted = true;  // Only the handoff ballot activates a claim (R16).
    return successor;
  }
  const std::optional<Member>& new_mirror = input.spare ? input.spare : input.witness;
  const CopyReport& own = input.proposer.copy;
  const Sequence base_sequence = input.base_holder ? input.base_holder->copy.complete_through : Sequence{};
  const bool can_merge = input.base_holder && std::max(own.last_sequence, base_sequence) >= final_sequence;
  const bool is_best_holder = input.is_other_copy_retired && own.complete_through >= base_sequence;
  if (!input.other_copy && input.was_mirror_complete) successor.displacement.reset();
  if (input.other_copy) {
    keep_both_copies(successor, input.proposer, *input.other_copy);
  } else if ((own.complete_through >= final_sequence || is_best_holder) && new_mirror) {
    rotate_out(successor, input.proposer.member, *new_mirror, Role::mirror);
  } else if (can_merge || (input.base_holder && input.is_other_copy_retired)) {
    // The base holder serves after it has merged the proposer's newer writes (R12).
    rotate_out(successor, input.proposer.member, input.base_holder->member, Role::owner);
  } else if (input.holds_every_commit && own.complete_through >= successor.committed_sequence && new_mirror) {
    // The unresponsive owner has not replicated the tail that the generation started with (R18).
    rotate_out(successor, input.proposer.member, *new_mirror, Role::mirror);
    successor.discarded_ranges.push_back({successor.generation, own.complete_through, final_sequence});
  } else {
    return std::nullopt;
  }
  return successor;
}

Configuration make_lost_volume_deletion(const Record& record, std::string initiator, std::uint64_t unix_ms) {
  Configuration deletion = draft_successor(record, record.configuration.start_sequence);
  deletion.is_deleted = true;
  finish_successor(deletion, {Cause::deletion, std::move(initiator), unix_ms});
  return deletion;
}

Configuration make_chosen_branch(const Record& record, Sequence last_sequence, const std::array<Member, 3>& members,
                                 Generation generation, const Provenance& provenance) {
  Record chosen = record;
  do {
    Configuration successor = inherit_configuration(chosen, last_sequence);
    if (chosen.configuration.generation == record.configuration.generation) add_branch_point(successor);
    std::tie(successor.owner, successor.mirror, successor.witness) = std::tuple_cat(members);
    successor.backfill_sources.clear();
    successor.displacement.reset();
    successor.reported_loss = {.accepted_generation = successor.generation};
    // This has the other copies rebuilt, also on nodes of version 0.5, which do not compare histories.
    if (successor.generation >= generation)
      successor.discarded_ranges.push_back({successor.generation, last_sequence, last_sequence, true});
    finish_successor(successor, provenance);
    chosen.configuration = std::move(successor);
    chosen.aborted_moves.clear();
  } while (chosen.configuration.generation < generation);
  return chosen.configuration;
}

int count_failovers(const Configuration& configuration, const std::string& node_name, std::uint64_t since_unix_ms) {
  int count = 0;
  bool was_copy = false;
  for (const HistoryEntry& entry : configuration.history) {
    const bool has_copy = entry.owner == node_name || entry.mirror == node_name;
    if (was_copy && !has_copy && entry.cause == Cause::failover && entry.unix_ms >= since_unix_ms) ++count;
    was_copy = has_copy;
  }
  return count;
}

}  // namespace fhv
