#include "ownership/acceptor.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "ownership/fork.h"

namespace fhv {
namespace {

// True if `next` may no longer list every move that has ended since `previous`.
bool may_omit_ended_moves(const Configuration& previous, const Configuration& next) {
  return next.ended_moves.size() >= kHistoryLimit &&
         (previous.ended_moves.empty() || std::ranges::count(next.ended_moves, previous.ended_moves.back()) == 0);
}

// The conflict ends with an operator's decision, or once `next` is the higher generation and has not been stopped.
bool is_conflict_open(const Configuration& previous, const Configuration& next, const Configuration& rival) {
  if (next.is_deleted || next.reported_loss.accepted_generation != previous.reported_loss.accepted_generation)
    return false;
  if (next.generation == rival.generation) return next.history != rival.history;
  return next.generation < rival.generation || next.reported_loss.mutation_count > 0;
}

}  // namespace

bool promise_ballot(Record& record, const Ballot& ballot) {
  if (ballot < record.promise) return false;
  record.promise = ballot;
  return true;
}

bool accept_vote(Record& record, const Vote& vote) {
  if (!promise_ballot(record, vote.ballot)) return false;
  record.vote = vote;
  return true;
}

bool is_successor(const Configuration& next, const Configuration& current) {
  return next.volume == current.volume && next.generation == current.generation + 1 &&
         next.start_sequence >= current.start_sequence && !next.history.empty();
}

void seal_record(Record& record) { record.promise = std::max(record.promise, kHandoffBallot); }

void adopt_votes(Record& record, const Ballot& promise, const std::optional<Vote>& vote) {
  record.promise = std::max(record.promise, promise);
  if (vote && (!record.vote || record.vote->ballot < vote->ballot)) record.vote = vote;
}

Ballot make_recovery_ballot(const Record& record, const Ballot& highest_seen, const Member& proposer) {
  return {std::max({record.promise.round, highest_seen.round, kHandoffBallot.round}) + 1, proposer.id, proposer.boot};
}

Record make_installed_record(const Record& previous, Configuration next, NodeId node) {
  Record record{.configuration = std::move(next)};
  record.is_detached = record.configuration.is_detached;
  record.detaching_move = record.configuration.detaching_move;
  for (const Configuration& rival : previous.rivals) {
    if (is_conflict_open(previous.configuration, record.configuration, rival)) record.rivals.push_back(rival);
  }
  if (record.configuration.is_deleted || may_omit_ended_moves(previous.configuration, record.configuration))
    return record;
  for (const MoveId move : previous.started_moves) add_started_move(record, move);
  // Becoming a copy ends a node's move, so that a late abort cannot delete that copy (R6).
  const bool can_continue_move = previous.incoming_move && !is_copy(find_role(record.configuration, node)) &&
                                 !has_move_ended(record, previous.incoming_move->id);
  if (can_continue_move) record.incoming_move = previous.incoming_move;
  return record;
}

bool expects_successor(const Record& record, NodeId node) {
  return record.incoming_move || (!record.is_relearned && find_role(record.configuration, node) != Role::none);
}

Sequence find_decided_sequence(const Configuration& previous, const Configuration& next) {
  const auto successor = std::ranges::find(next.history, previous.generation + 1, &HistoryEntry::generation);
  return successor != next.history.end() ? successor->start_sequence : previous.start_sequence;
}

Sequence find_divergence_limit(const Configuration& previous, const Configuration& next) {
  const bool is_summarized = next.branch_points.empty() || next.branch_points.front().generation > previous.generation;
  Sequence limit =
      is_summarized ? find_decided_sequence(previous, next) : Sequence{std::numeric_limits<Sequence>::max()};
  for (const BranchPoint& point : next.branch_points | std::views::drop(1)) {
    // All three members can return to an earlier generation at once, and then reuse the numbers of its successors.
    const bool is_on_other_branch =
        !previous.branch_points.empty() && std::ranges::count(previous.branch_points, point) == 0;
    if (point.generation > previous.generation || is_on_other_branch) limit = std::min(limit, point.start_sequence);
  }
  // Both branches can have begun with equal branch points, or without any.
  const std::optional<Fork> fork = find_fork(previous, next);
  return fork ? std::min(limit, fork->common_sequence) : limit;
}

std::uint64_t count_lost_mutations(const Configuration& configuration, HistoryPosition position) {
  if (position.generation < configuration.reported_loss.accepted_generation) return 0;
  // The first branch point is a summary, which proves nothing.
  for (const BranchPoint& point : configuration.branch_points | std::views::drop(1)) {
    if (point.generation > position.generation)
      return position.sequence - std::min(position.sequence, point.start_sequence);
  }
  return 0;
}

bool has_move_ended(const Record& record, MoveId move) {
  return std::ranges::count(record.configuration.ended_moves, move) + std::ranges::count(record.aborted_moves, move) >
         0;
}

bool is_move_unfinished(const Record& record, MoveId move) {
  return std::ranges::count(record.started_moves, move) > 0;
}

void add_started_move(Record& record, MoveId move) {
  if (is_move_unfinished(record, move) || has_move_ended(record, move)) return;
  if (record.started_moves.size() == kHistoryLimit) record.started_moves.erase(record.started_moves.begin());
  record.started_moves.push_back(move);
}

void add_aborted_move(Record& record, MoveId move) {
  if (!has_move_ended(record, move)) record.aborted_moves.push_back(move);
  std::erase(record.started_moves, move);
}

}  // namespace fhv
