#pragma once

// Members that are reverted together choose other successors than those which they have forgotten, under the same
// numbers. The volume's history then has two branches (R46). These functions perform no I/O.

#include "ownership/configuration.h"

namespace fhv {

struct Fork {
  enum class Evidence : std::uint8_t {
    generations,  // The branches differ in a generation.
    mutations,    // The other branch descends from the own configuration, but lacks mutations committed under it.
    none,         // The other branch has summarized the branch points that would prove or refute its descent.
  };
  Generation generation = 0;     // The first of the own branch that is known not to be in the other.
  Sequence common_sequence = 0;  // Both branches have the mutations up to this one. 0 if that is not known.
  bool is_own_later = false;     // By the proposers' clocks. No record can order two branches.
  Evidence evidence = Evidence::generations;
};

// Returns nullopt unless the two configurations prove that neither descends from the other.
// Precondition: other.generation >= own.generation.
std::optional<Fork> find_fork(const Configuration& own, const Configuration& other);

// Like find_fork, and also reports the other kinds of Evidence. `committed_sequence` is the last mutation that the own
// copy holds and knows to be committed.
std::optional<Fork> find_divergence(const Configuration& own, const Configuration& other, Sequence committed_sequence);

// True if `next` continues the branch of `earlier`, and an operator has accepted a loss in between.
bool has_accepted_loss_since(const Configuration& earlier, const Configuration& next);

// True if an operator has accepted a loss in `other` after `fork`, and by the clocks after the last generation of
// `own`.
bool is_loss_of_branch_accepted(const Configuration& own, const Configuration& other, const Fork& fork);

// Such a branch has never served, and awaits a disk of the other.
inline bool is_stopped_since_fork(const Configuration& own, const Fork& fork) {
  return own.stopped_since != 0 && own.stopped_since <= fork.generation;
}

// True if the own branch has logged a mutation, as far as a node knows that holds those up to `highest_held`.
bool has_own_mutations(const Configuration& own, const Fork& fork, Sequence highest_held);

}  // namespace fhv
