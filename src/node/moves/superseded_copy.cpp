#include "node/moves/superseded_copy.h"

#include "node/moves/copy_release.h"

namespace fhv {
namespace {

constexpr Duration kSeedRetention = 10min;

}  // namespace

void SupersededCopy::record_move(const MovePlan& plan) {
  replaced_node_ = plan.keeps_seed ? std::optional(plan.source) : std::nullopt;
  retention_end_.reset();
}

Task<> SupersededCopy::run_deletion() {
  co_await retain_partial_seed();
  if (volume_.get_copy().get_last_sequence() == 0) co_return;
  co_await delete_when_released(volume_, {volume_.get_configuration().volume});
  volume_.get_node().observe_step("cleanup");
}

// An orchestrator aborts a move whose destination is unresponsive, and may choose the same one when it returns. The
// seed is therefore kept, for that move to resume, while the copy that it was to replace exists and the space is not
// needed.
Task<> SupersededCopy::retain_partial_seed() {
  if (!replaced_node_) co_return;
  if (!retention_end_) retention_end_ = get_time() + kSeedRetention;
  for (Backoff backoff(200ms, 5s); get_time() < *retention_end_ && volume_.get_node().can_host_copy() &&
                                   volume_.get_copy().get_last_sequence() > 0 &&
                                   is_copy(find_role(volume_.get_configuration(), *replaced_node_));) {
    co_await sleep_for(backoff.draw_delay());
    co_await volume_.get_peers().find_later_generation();
  }
  replaced_node_.reset();
}

}  // namespace fhv
