#include "keeper_protocol.h"

namespace fhv::model {
namespace {

constexpr int kWriteQuorum = 2;
constexpr int kReadQuorum = kModelledKeeperCount - kWriteQuorum + 1;

}  // namespace

void KeeperProtocol::expand_keeper(int keeper) {
  const NodeSet bit = 1 << keeper;
  add_transition("stores the position", keeper).kept_positions[keeper] = state_.position;
  KeeperState& drained = add_transition("stores its drain", keeper);
  drained.draining_keepers |= bit;
  drained.later_epoch_keepers |= bit;
  add_transition("is drained while it is unresponsive", keeper).unresponsively_drained |= bit;
  add_transition("is uncordoned", keeper).draining_keepers &= ~bit;
  if (has_node(state_.later_epoch_keepers, keeper) ||
      (options_.releases_unresponsive_keeper && has_node(state_.unresponsively_drained, keeper))) {
    add_transition("is known to be drained", keeper).uncounted_keepers |= bit;
  }
}

// As DiskCheck::update_verdict.
bool KeeperProtocol::can_confirm(int keeper, int image_position) const {
  const NodeSet excluded = options_.uncordoned_keeper_confirms ? state_.draining_keepers : state_.later_epoch_keepers;
  return state_.kept_positions[keeper] <= image_position &&
         (options_.drained_keeper_confirms || !has_node(excluded, keeper));
}

void KeeperProtocol::add_transitions() {
  if (state_.position < options_.write_limit) ++add_transition("the node syncs").position;
  int holder_count = 0;
  int confirming_count = 0;
  for (int keeper = 0; keeper < kModelledKeeperCount; ++keeper) {
    expand_keeper(keeper);
    if (state_.kept_positions[keeper] == state_.position || has_node(state_.uncounted_keepers, keeper)) ++holder_count;
    if (can_confirm(keeper, state_.published_position - 1)) ++confirming_count;
  }
  if (holder_count >= kWriteQuorum) add_transition("the node declares a result").published_position = state_.position;
  // The node then resumes without the witness, which knows that result.
  if (confirming_count >= kReadQuorum) add_transition("an old disk is confirmed").violation = Violation::two_successors;
}

}  // namespace fhv::model
