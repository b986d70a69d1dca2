#include "fleet/activation.h"

#include <ranges>

#include "fleet/scan.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr Duration kDecisionTimeout = 30s;
constexpr Duration kMaxBackoff = 2s;

// The activation may not have reached an owner. Without its owner, only the mirror's recovery decides a claim.
void request_decisions(Transport& transport, const FleetView& view, const std::string& initiator) {
  std::map<std::string, std::vector<VolumeId>> volumes_by_owner;
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& claim = volume.configuration;
    if (const RecordSummary* record = find_record(volume, claim.owner.id); record == nullptr) {
      std::ignore = transport.start_request(claim.mirror.name, ReportUnresponsiveRequest{{id, claim.mirror.id}});
    } else if (record->state == LocalState::claimed) {
      volumes_by_owner[claim.owner.name].push_back(id);
    }
  }
  for (auto& [name, ids] : volumes_by_owner)
    std::ignore =
        transport.start_request(name, ResolveClaimsRequest{.volumes = std::move(ids), .initiator = initiator});
}

}  // namespace

Task<std::map<VolumeId, bool>> await_activations(Transport& transport, const NodeTable& nodes,
                                                 std::vector<Configuration> claims, std::string initiator) {
  FleetView view;
  for (const Configuration& claim : claims) view.volumes[claim.volume].configuration = claim;
  std::map<VolumeId, bool> outcomes;
  Instant deadline = get_time() + kDecisionTimeout;
  for (Duration backoff = 50ms; !view.volumes.empty(); backoff = std::min(2 * backoff, kMaxBackoff)) {
    co_await sleep_for(draw_jitter(backoff));
    view.nodes = nodes;  // A refresh skips the nodes that have failed an earlier one.
    const auto ids = std::views::keys(view.volumes);
    co_await refresh_volumes(transport, view, {ids.begin(), ids.end()});
    for (const auto& [id, volume] : view.volumes) {
      const Configuration& configuration = volume.configuration;
      if (configuration.generation > 0) outcomes[id] = configuration.generation > 1 || !configuration.is_deleted;
    }
    if (std::erase_if(view.volumes, [&](const auto& entry) { return outcomes.contains(entry.first); }) > 0)
      deadline = get_time() + kDecisionTimeout;
    if (get_time() >= deadline) break;
    request_decisions(transport, view, initiator);
  }
  co_return outcomes;
}

}  // namespace fhv
