#pragma once

#include "node/volume.h"

namespace fhv {

// A generation can start with mutations that no remaining node holds, so that the owner's gap can never be filled. One
// lost disk suffices if they are an unacknowledged tail, which only one node had logged. Acknowledged ones are on two
// disks, and the volume does not resume without them until an operator accepts the loss (R18).
//
// For a task spawned on an owner that is behind the start sequence: appends what the mirror and the backfill sources
// still hold as an unapplied tail. A transfer could leave half a mutation behind if its only holder were lost.
Task<> fetch_tail(Volume& volume);
// Returns the first few unapplied mutations in (after, through], or none if the first is applied or large.
std::vector<Mutation> list_tail(const CopyState& copy, Sequence after, Sequence through);

// For a task spawned on an owner: finds the start of the copy's first gap of which the mirror and every backfill source
// that is not retired answer that they hold no part. Yields true if the configuration has discarded that range, and the
// gap has shrunk. Otherwise it proposes the discard, or stores the range as the volume's lost range.
Task<bool> discard_lost_tail(Volume& volume);

// For an owner whose first missing mutations a failover has discarded. Their holder need not answer.
void skip_discarded_tail(Volume& volume);

// For a sealed copy that has drafted the failover `successor`, whose mirror may have no space to log a tail. Lists the
// tail as discarded if this process logged all of it as the owner, and so knows that it has committed none of it (R18).
void discard_uncommitted_tail(const Volume& volume, Configuration& successor);

// For the same case. A mirror that has not restarted applies the part of its tail that the witness knows to be
// committed, as after the owner's commit notice (R9). The new mirror then receives that part with the old data.
void apply_committed_tail(Volume& volume, const Configuration& successor);

// For the same case, afterwards. That mirror counts what it has confirmed as committed, and lists the rest of its tail
// as discarded if the owner could not commit it without a confirmation (R34).
void discard_unconfirmed_tail(const Volume& volume, Configuration& successor);
// Call it while a mirror installs `next`, after its tail is cut. Until `next` was chosen, the owner could still discard
// a confirmed mutation. `confirmed_sequence` is that of the MirrorRole of `previous`.
void apply_confirmed_tail(Store& store, const Configuration& previous, const Configuration& next,
                          Sequence confirmed_sequence);

// For a task spawned on an owner that lacks `range`. Resumes only if the successor is not chosen at once.
Task<> propose_discard(Volume& volume, Gap range, std::string initiator);

// A client polls the witness as soon as the owner fails, and so tells it of the writes since the owner's last report.
void store_observed_position(Volume& volume, HistoryPosition position, PositionMac mac);

// A disk that held discarded mutations can return later. Removes those that were discarded after generation `previous`.
// Returns true if the copy must be rebuilt after an accepted loss: it may hold parts of the lost mutations, or data
// that they overwrote and that the owner thus lacks. It is kept for now, because the owner may need the rest.
bool remove_discarded_mutations(Store& store, Generation previous, const Configuration& next);

// Quarantines such a copy, and then returns true. Call it when a complete owner starts a stream to this node.
bool quarantine_copy_for_rebuild(Volume& volume);

// No mutation up to this sequence was discarded after generation `previous`.
Sequence find_discard_limit(Generation previous, const Configuration& next);

// Applies the mutations that the store has cut from a damaged tail, as far as `next` proves that they are committed.
// Their intact bytes may be the only ones left, if the other copy is damaged elsewhere in them.
void keep_committed_damaged_tail(Store& store, const Configuration& previous, const Configuration& next);

}  // namespace fhv
