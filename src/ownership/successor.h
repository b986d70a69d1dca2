#pragma once

// Computes the configurations that a copy proposes. These functions perform no I/O and read no clock.

#include <array>

#include "ownership/record.h"

namespace fhv {

// What a node holds of a volume.
struct CopyReport {
  Sequence last_sequence = 0;
  Sequence complete_through = 0;  // It holds every mutation up to this one.
  Sequence highest_held = 0;      // Above this one it has only gaps.
  Sequence tombstone_horizon = 0;
};

struct Provenance {
  Cause cause = Cause::recovery;
  std::string initiator;
  std::uint64_t unix_ms = 0;
  MoveId move;
};

// Returns the next generation with unchanged members. Change it as needed, then call finish_successor.
Configuration draft_successor(const Record& record, Sequence final_sequence);
// Appends the history entry, and removes what no longer applies to the chosen members.
void finish_successor(Configuration& successor, const Provenance& provenance);

// Replaces the source of `plan` with `destination`, which holds the final sequence. If the source is no longer a copy,
// the mirror is replaced (R4).
void apply_move(Configuration& successor, const MovePlan& plan, const Member& destination, bool is_mirror_complete);

struct RecoveryCandidate {
  Member member;  // In its current boot.
  CopyReport copy;
};

// What a proposer knows after phase 1 reported no vote.
struct RecoveryInput {
  RecoveryCandidate proposer;
  Sequence adopted_sequence = 0;                 // The other copy's last sequence at catch-up (R13).
  std::optional<RecoveryCandidate> other_copy;   // Absent if it is unresponsive or being rotated out.
  std::optional<Member> witness;                 // Present if it answered.
  std::optional<Member> spare;                   // Becomes mirror instead of the witness.
  std::optional<RecoveryCandidate> base_holder;  // The most complete backfill source that answered.
  bool is_other_copy_retired = false;            // Waiting for it cannot help, whatever the others hold.
  Sequence committed_sequence = 0;               // The highest that a member knows to be committed.
  bool holds_every_commit = false;               // The proposer does, whatever the generation started with.
  bool was_mirror_complete = false;              // An earlier displacement is then obsolete.
  std::optional<LossRecord> new_loss;            // Present if no copy that is not rolled back has reported.
  bool has_covering_disk = false;                // That of a copy covers its LostLog in the current configuration.
  bool can_store_loss_record = false;            // Every node that must decode the successor has the field.
};

Sequence get_final_sequence(const Configuration& current, const RecoveryInput& input);

// Returns an unfinished successor, or nullopt if the nodes that answered do not hold every acknowledged write (R3).
std::optional<Configuration> draft_recovery_successor(const Record& record, RecoveryInput input);

// Only copies propose, so a volume whose copies are both retired can have no other successor than this deletion.
Configuration make_lost_volume_deletion(const Record& record, std::string initiator, std::uint64_t unix_ms);

// Returns the descendant of `record` that an operator's choice of its branch yields (R46). It has at least the number
// `generation`, and an entry for each number on the way. Of `members`, the first is the owner, which holds every
// mutation up to `last_sequence`, and the second is the mirror.
Configuration make_chosen_branch(const Record& record, Sequence last_sequence, const std::array<Member, 3>& members,
                                 Generation generation, const Provenance& provenance);

// Counts the failovers since `since_unix_ms` that removed the copy of the node `node_name`.
int count_failovers(const Configuration& configuration, const std::string& node_name, std::uint64_t since_unix_ms);

}  // namespace fhv
