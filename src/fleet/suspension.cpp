#include "fleet/suspension.h"

#include "base/try.h"
#include "fleet/reserved_names.h"
#include "fleet/tenant_scan.h"
#include "fleet/volumes.h"
#include "io/partial_effect.h"
#include "io/task_pool.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

// A later round finds new volumes and shards, and repeats the updates that a move or another verb has refused.
constexpr int kMaxRoundCount = 8;
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryDelay = 200ms;

// The key volume admits creations and keys, so it changes first: a creation that follows then sees the new state, and
// one that precedes it checks again. Shards follow their roots, since an orchestrator corrects them to match.
int get_update_rank(const VolumeProperties& properties) {
  if (properties.tenant.empty()) return 0;
  return has_parent(properties) ? 2 : 1;
}

Task<Status> send_suspension(Transport& transport, const FleetView& view, VolumeId id, bool is_suspended,
                             std::string initiator) {
  LocatedVolume located{.view = {.nodes = view.nodes}, .id = id};
  located.view.volumes.emplace(id, view.volumes.at(id));
  FHV_TRY(co_return,
          co_await update_properties(transport, std::move(located), std::move(initiator),
                                     [&](VolumeProperties& properties) { properties.is_suspended = is_suspended; }));
  co_return Status();
}

// It changes only the generation that a scan has found, so that a delayed follower cannot undo a later command.
Task<Status> send_fenced_suspension(Transport& transport, Configuration configuration, bool is_suspended,
                                    std::string initiator) {
  VerbRequest request{.target = get_owner_target(configuration), .verb = Verb::update};
  request.initiator = std::move(initiator);
  request.properties = configuration.properties;
  request.properties.is_suspended = is_suspended;
  FHV_TRY(co_return, co_await transport.call(configuration.owner.name, request));
  co_return Status();
}

// By tenant, whether its key volume is suspended. It omits those whose latest generation may be unknown.
std::map<std::string, bool> list_recorded_states(const FleetView& view) {
  std::map<std::string, bool> states;
  for (const auto& [id, volume] : view.volumes) {
    const VolumeProperties& properties = volume.configuration.properties;
    if (properties.name.starts_with(kKeyVolumePrefix) && !has_parent(properties) && is_live(volume) &&
        volume.state != VolumeState::unknown)
      states[properties.name.substr(kKeyVolumePrefix.size())] = properties.is_suspended;
  }
  return states;
}

}  // namespace

std::set<std::string> list_partial_suspensions(const FleetView& view) {
  const std::map<std::string, bool> states = list_recorded_states(view);
  std::set<std::string> tenants;
  for (const auto& [id, volume] : view.volumes) {
    const VolumeProperties& properties = volume.configuration.properties;
    const auto state = states.find(properties.tenant);
    if (state != states.end() && state->second != properties.is_suspended && is_live(volume) &&
        volume.state != VolumeState::unknown)
      tenants.insert(properties.tenant);
  }
  return tenants;
}

Task<Status> set_suspension(Transport& transport, std::string tenant, std::optional<bool> requested_state,
                            std::string initiator) {
  const std::string effect =
      fmt::format("only some volumes of tenant '{}' may have changed, so repeat the command", tenant);
  const Instant deadline = get_time() + kRetryTimeout;
  for (int round = 0;;) {
    const Result<FleetView> view = co_await scan_tenant(transport, tenant);
    if (!view) co_return make_partial_failure(view.error(), effect);
    const std::vector<const VolumeView*> volumes = list_live_volumes(*view);
    const std::map<std::string, bool> recorded_states = list_recorded_states(*view);
    if (!requested_state && !recorded_states.contains(tenant))
      co_return make_error(ErrorCode::unreachable, "volume '{}' is unavailable", get_key_volume_name(tenant));
    const bool is_suspended = requested_state ? *requested_state : recorded_states.at(tenant);
    std::map<int, std::vector<Task<Status>>> updates_by_rank;
    Status status;
    for (const VolumeView* volume : volumes) {
      const VolumeProperties& properties = volume->configuration.properties;
      if (!belongs_to_tenant(properties, tenant)) continue;
      if (properties.is_suspended != is_suspended) {
        updates_by_rank[get_update_rank(properties)].push_back(
            requested_state ? send_suspension(transport, *view, volume->configuration.volume, is_suspended, initiator)
                            : send_fenced_suspension(transport, volume->configuration, is_suspended, initiator));
      } else if (volume->state == VolumeState::unknown) {
        status = make_error(ErrorCode::unreachable, "volume '{}' is unavailable", get_display_name(properties));
      }
    }
    if (view->nodes.can_hide_all_members())
      status = make_error(ErrorCode::unreachable, "unreachable nodes may hide volumes");
    if (updates_by_rank.empty()) co_return status ? status : make_partial_failure(status.error(), effect);
    if (round == kMaxRoundCount) co_return make_error(ErrorCode::unknown, "{}: another request reverses it", effect);
    // An unavailable volume must not keep the others from changing.
    status = {};
    for (auto& [rank, updates] : updates_by_rank) {
      const Status updated = co_await await_first_failure(std::move(updates), kMaxConcurrentShardCount);
      if (!updated && updated.error().code != ErrorCode::not_found) status = updated;
    }
    if (!status && get_time() >= deadline) co_return make_partial_failure(status.error(), effect);
    if (status) ++round;
    if (!status) co_await sleep_for(kRetryDelay);
  }
}

}  // namespace fhv
