#include "node/moves/evacuation.h"

#include "base/log.h"

namespace fhv {
namespace {

// A shortage of CPU time mostly passes within seconds, and harms no idle volume. Its failover and its return would
// cost the starved host more of that time, and leave the volume with one current copy.
Task<> wait_for_first_request(Volume& volume) {
  const NodeIntent& intent = volume.get_node().intent;
  const std::uint64_t request_count = volume.get_request_count();
  const Instant deadline = get_time() + volume.get_node().options.backfill_grace;
  while (intent.slowness.cause == SlowCause::cpu && !intent.is_in_maintenance && is_copy(volume.get_role()) &&
         volume.get_request_count() == request_count && get_time() < deadline)
    co_await volume.get_change_signal().wait_until(deadline);
}

}  // namespace

Task<> evacuate_copy(Volume& volume, bool is_planned) {
  NodeContext& node = volume.get_node();
  const Member& other = volume.get_other_copy();
  const VerbRequest request{
      .target = {volume.get_configuration().volume, other.id, volume.get_configuration().generation},
      .verb = Verb::failover,
      .initiator = node.self.name,
      .is_planned = is_planned,
      .is_copy_slow = is_planned && !node.intent.is_in_maintenance};
  if (!is_planned)
    log_message(LogLevel::error, "volume '{}': the local copy is corrupt; giving it up", volume.get_name());
  const Result<VolumeStatus> reply = co_await node.transport.call(other.name, request);
  if (!reply) {
    log_message(LogLevel::debug, "volume '{}': {} did not take over: {}", volume.get_name(), other.name,
                reply.error().message);
  }
  co_await volume.get_peers().notify_peer(other);
}

Task<> run_maintenance(Volume& volume) {
  co_await wait_for_first_request(volume);
  for (Backoff backoff(50ms, 5s); volume.get_node().must_evacuate_copies() && is_copy(volume.get_role());) {
    co_await evacuate_copy(volume, true);
    co_await sleep_for(backoff.draw_delay());
  }
}

}  // namespace fhv
