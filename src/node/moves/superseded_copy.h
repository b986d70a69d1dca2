#pragma once

#include "node/volume.h"

namespace fhv {

// Deletes the data on a node that is neither a copy nor the destination of a move: a former copy, or a seed.
class SupersededCopy {
 public:
  explicit SupersededCopy(Volume& volume) : volume_(volume) {}

  // The data is a seed of `plan` from now on.
  void record_move(const MovePlan& plan);
  // The data is a current copy from now on, and so no seed once it is superseded.
  void forget_move() { replaced_node_.reset(); }
  // An install or a new move must cancel the task.
  Task<> run_deletion();

 private:
  Task<> retain_partial_seed();

  Volume& volume_;
  std::optional<NodeId> replaced_node_;  // The source of the last move, if that keeps its seed.
  std::optional<Instant> retention_end_;
};

}  // namespace fhv
