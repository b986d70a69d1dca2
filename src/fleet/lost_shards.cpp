#include "fleet/lost_shards.h"

#include "base/try.h"
#include "fleet/scan.h"
#include "fleet/shards.h"
#include "fleet/volumes.h"
#include "ownership/shards.h"
#include "protocol/admin_messages.h"

namespace fhv {
namespace {

constexpr CallOptions kVerbCall{.timeout = 30s};
constexpr Duration kRestartTimeout = 30s;
constexpr Duration kPollInterval = 200ms;

bool is_restartable(const FleetView& view, const VolumeView& shard) {
  const Configuration& configuration = shard.configuration;
  const NodeStatus* witness = view.nodes.find_status(configuration.witness);
  return has_parent(configuration.properties) && is_live(shard) && witness != nullptr &&
         are_copies_retired(configuration, witness->intent);
}

// A restarted witness notices the retirement of the copies only at its next attempt to reach them.
bool is_receiver_catching_up(const Error& refusal) {
  const std::optional<VolumeStatus> status = get_refusal_status(refusal);
  return status && status->state == LocalState::catching_up;
}

}  // namespace

Task<Status> restart_lost_shards(Transport& transport, std::string name, std::string initiator) {
  std::set<VolumeId> restarted_ids;
  for (Instant deadline = Instant::max();; co_await sleep_for(kPollInterval)) {
    const Result<LocatedVolume> located = co_await find_volume(transport, name);
    if (!located && restarted_ids.empty()) co_return std::unexpected(located.error());
    bool is_pending = !located;
    std::optional<ShardSet> set;
    if (located) set.emplace(located->view, located->get_volume());
    for (const VolumeView* shard : set ? set->get_shards() : std::vector<const VolumeView*>()) {
      const Configuration& configuration = shard->configuration;
      if (!is_restartable(located->view, *shard)) {
        is_pending |= restarted_ids.contains(configuration.volume) && shard->lost_mutation_count == 0;
        continue;
      }
      const VerbRequest request{.target = {configuration.volume, configuration.witness.id, configuration.generation},
                                .verb = Verb::accept_loss,
                                .initiator = initiator};
      const Result<VolumeStatus> reply = co_await transport.call(configuration.witness.name, request, kVerbCall);
      if (!reply && restarted_ids.empty() && !is_receiver_catching_up(reply.error()))
        co_return std::unexpected(reply.error());
      if (restarted_ids.insert(configuration.volume).second) deadline = get_time() + kRestartTimeout;
      is_pending = true;
    }
    if (!is_pending) co_return Status();
    if (get_time() < deadline) continue;
    co_return make_error(ErrorCode::unknown,
                         "the lost shards of volume '{}' have no new copies yet: see 'fhv volume show {} --shards', "
                         "and repeat the command",
                         name, name);
  }
}

}  // namespace fhv
