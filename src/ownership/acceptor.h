#pragma once

// One member's part in choosing a successor: single-decree Paxos on a Record. These functions perform no I/O. The
// caller applies the result in memory at once, persists it, and only then sends anything that depends on it (R1).

#include "ownership/record.h"

namespace fhv {

// Each returns false, and changes nothing, if `record` has promised a higher ballot.
[[nodiscard]] bool promise_ballot(Record& record, const Ballot& ballot);
[[nodiscard]] bool accept_vote(Record& record, const Vote& vote);

// True if `next` has the volume and the number to follow `current`, and keeps all that `current` started with (R3).
bool is_successor(const Configuration& next, const Configuration& current);

// Ends I/O under the record's generation without excluding any ballot (R13).
void seal_record(Record& record);

// Takes over what another member of the same generation reports, in case this disk is old (R13).
void adopt_votes(Record& record, const Ballot& promise, const std::optional<Vote>& vote);

// Returns a recovery ballot for `proposer` above both the record's promise and `highest_seen`.
Ballot make_recovery_ballot(const Record& record, const Ballot& highest_seen, const Member& proposer);

// Returns the record that `node` keeps after it learns the later configuration `next`.
Record make_installed_record(const Record& previous, Configuration next, NodeId node);

// True if `node` looks for the successor of `record` by itself after a restart, so that learning it is no sign of loss.
bool expects_successor(const Record& record, NodeId node);

// Returns the sequence up to which mutations logged under `previous` belong to the history that `next` continues.
Sequence find_decided_sequence(const Configuration& previous, const Configuration& next);

// The applied mutations of a copy under `previous` are proven to belong to the history that `next` continues up to this
// sequence (R19). Their sequences can have been given to other mutations only after both copies lost writes.
Sequence find_divergence_limit(const Configuration& previous, const Configuration& next);

// Returns how many mutations up to `position` are proven to be lost, unless an operator has accepted that (R20).
std::uint64_t count_lost_mutations(const Configuration& configuration, HistoryPosition position);

bool has_move_ended(const Record& record, MoveId move);
bool is_move_unfinished(const Record& record, MoveId move);
// Neither has an effect if `move` has ended or is already listed.
void add_started_move(Record& record, MoveId move);
void add_aborted_move(Record& record, MoveId move);

}  // namespace fhv
