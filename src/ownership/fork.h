#pragma once

// Members that are reverted together choose other successors than those which they have forgotten, under the same
// numbers. The volume's history then has two branches (R46). These functions perform no I/O.

#include "ownership/configuration.h"

namespace fhv {

struct Fork {
  Generation generation = 0;        // The first of the own branch that is known not to be in the other.
  Sequence own_start_sequence = 0;  // The own branch has logged the mutations above it. 0 if that is not known.
  Sequence common_sequence = 0;     // Both branches have the mutations up to this one.
  bool is_own_later = false;        // By the proposers' clocks. No record can order two branches.
};

// Returns nullopt unless the two configurations prove that neither descends from the other.
// Precondition: other.generation >= own.generation.
std::optional<Fork> find_fork(const Configuration& own, const Configuration& other);

// Such a branch has never served, and awaits a disk of the other.
inline bool is_stopped_since_fork(const Configuration& own, const Fork& fork) {
  return own.stopped_since != 0 && own.stopped_since <= fork.generation;
}

// True if the own branch has logged a mutation, as far as a node knows that holds those up to `highest_held`.
bool has_own_mutations(const Configuration& own, const Fork& fork, Sequence highest_held);

}  // namespace fhv
