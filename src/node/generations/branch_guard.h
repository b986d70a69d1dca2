#pragma once

#include "io/task.h"
#include "ownership/fork.h"

namespace fhv {

class Volume;

// Keeps a revived branch that has been written from following the branch which its members had forgotten (R46). The
// copies choose successors until their generation is the higher one, which the forgotten branch's nodes then follow.
//
// A node takes its branch for the revived one if it is in its listed boot, or if the clocks say so. Unless both hold,
// it yields to a branch of which two members are in their listed boots.
class BranchGuard {
 public:
  explicit BranchGuard(Volume& volume) : volume_(volume) {}

  // Returns true if this node must neither install `other` nor act on its behalf, and then starts to overtake it.
  bool refuse_configuration(const Configuration& other);
  // For the start of a generation.
  void start_generation();

 private:
  Task<> resolve_fork(Configuration other, Fork fork);
  // Yields true if this copy has only been read since `fork`, and a copy of the later `other` can replace it.
  Task<bool> is_replaceable_by(const Configuration& other, const Fork& fork);
  Task<bool> has_running_majority(const Configuration& other);
  Task<> overtake_forgotten_branch();
  // Yields true if no copy defends this branch against `forgotten`.
  Task<bool> consult_copies(const Configuration& forgotten);

  Volume& volume_;
  Generation forgotten_generation_ = 0;  // The highest that this copy has to overtake.
  // These apply to the current generation only.
  bool is_resolving_ = false;
  bool has_yielded_ = false;
  // This copy follows the other branch's `generation`, unless it has logged a mutation after `sequence`.
  std::optional<HistoryPosition> replaceable_position_;
};

}  // namespace fhv
