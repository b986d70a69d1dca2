#include "node/moves/evacuation.h"

#include "base/log.h"

namespace fhv {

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
  for (Backoff backoff(50ms, 5s); volume.get_node().must_evacuate_copies() && is_copy(volume.get_role());) {
    co_await evacuate_copy(volume, true);
    co_await sleep_for(backoff.draw_delay());
  }
}

}  // namespace fhv
