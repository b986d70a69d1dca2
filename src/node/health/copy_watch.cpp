#include "node/health/copy_watch.h"

#include "node/generations/proposer.h"

namespace fhv {
namespace {

constexpr Duration kSaturationPollInterval = 1s;

}  // namespace

void CopyWatch::suspect_copy(bool has_waiting_client) {
  has_waiting_client_ |= has_waiting_client;
  if (pending_fault_ == Fault::none) {
    node_.monitor.suspect_peer(volume_.get_other_copy(), volume_.get_configuration().witness, has_waiting_client);
  } else if (has_waiting_client || !volume_.is_active_copy()) {
    start_recovery();
  }
}

void CopyWatch::handle_verdict(std::optional<BootId> boot) {
  record_verdict(boot);
  if (pending_fault_ == Fault::none) {
    has_waiting_client_ = false;
  } else if (has_waiting_client_ || !volume_.is_active_copy()) {
    start_recovery();
  } else if (scope_.is_empty()) {
    scope_.spawn(run_queued_recovery());
  }
}

void CopyWatch::record_verdict(std::optional<BootId> boot) {
  pending_fault_ = Fault::unresponsive;
  if (boot) pending_fault_ = *boot == volume_.get_other_copy().boot ? Fault::none : Fault::restarted;
}

void CopyWatch::start_recovery() {
  const Fault fault = std::exchange(pending_fault_, Fault::none);
  if (fault == Fault::unresponsive) volume_.get_proposer()->handle_unresponsive_copy();
  if (fault == Fault::restarted) volume_.get_proposer()->start_recovery();
}

Task<> CopyWatch::run_queued_recovery() {
  TaskScope revision;
  revision.spawn(revise_verdict());
  // The silence of a saturated host mostly ends within seconds. A failover that no client waits for would leave the
  // volume with one current copy, and cost that host a return.
  const NodeId peer = volume_.get_other_copy().id;
  while (pending_fault_ == Fault::unresponsive && node_.monitor.is_silent(peer) && node_.monitor.is_saturated(peer))
    co_await sleep_for(kSaturationPollInterval);
  co_await node_.admission.admit_operation(WorkClass::repair, admitted_recovery_);
  if (pending_fault_ == Fault::none) admitted_recovery_.cancel();
  start_recovery();
}

// An idle volume keeps its generation if the other copy returns before its turn.
Task<> CopyWatch::revise_verdict() {
  while (pending_fault_ == Fault::unresponsive) {
    if (const std::optional<BootId> boot = co_await node_.monitor.wait_for_answer(volume_.get_other_copy()))
      record_verdict(boot);
  }
}

}  // namespace fhv
