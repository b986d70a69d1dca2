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

// A scan is not atomic, so it can pair an earlier state of the key volume with later generations of the other volumes.
Task<bool> confirm_recorded_state(Transport& transport, std::string tenant, bool is_suspended) {
  const Result<LocatedVolume> key_volume = co_await find_volume(transport, get_key_volume_name(tenant));
  co_return key_volume && key_volume->get_volume().state != VolumeState::unknown &&
      key_volume->get_configuration().properties.is_suspended == is_suspended;
}

// An orchestrator would reverse the resumption of any other volume while the key volume may be suspended.
bool may_key_volume_be_suspended(const FleetView& view, const std::string& tenant) {
  for (const VolumeView* volume : list_live_volumes(view)) {
    const VolumeProperties& properties = volume->configuration.properties;
    if (properties.name == get_key_volume_name(tenant) && !has_parent(properties))
      return properties.is_suspended || volume->state == VolumeState::unknown;
  }
  return view.nodes.can_hide_all_members();
}

// Returns the volumes that have `is_suspended` already, unless all have. A command updates them too, since the new
// generation fences a follower that has scanned them before.
std::set<VolumeId> list_unfenced_volumes(const FleetView& view, const std::string& tenant, bool is_suspended) {
  std::set<VolumeId> ids;
  bool has_change = false;
  for (const VolumeView* volume : list_live_volumes(view)) {
    const VolumeProperties& properties = volume->configuration.properties;
    if (!belongs_to_tenant(properties, tenant)) continue;
    if (properties.is_suspended != is_suspended) {
      has_change = true;
    } else if (get_update_rank(properties) != 0 && volume->state != VolumeState::unknown &&
               !volume->complete_copies.empty()) {
      ids.insert(volume->configuration.volume);
    }
  }
  return has_change ? ids : std::set<VolumeId>();
}

Task<Status> send_command_update(Transport& transport, const FleetView& view, VolumeId id, bool is_suspended,
                                 std::string initiator, std::set<VolumeId>& unfenced_ids) {
  FHV_TRY(co_return, co_await send_suspension(transport, view, id, is_suspended, std::move(initiator)));
  unfenced_ids.erase(id);
  co_return Status();
}

// As set_suspension. Unless `follows_resumption`, a follower does nothing once the key volume is not suspended.
Task<Status> apply_suspension(Transport& transport, std::string tenant, std::optional<bool> requested_state,
                              bool follows_resumption, std::string initiator) {
  const std::string effect =
      fmt::format("only some volumes of tenant '{}' may have changed, so repeat the command", tenant);
  const Instant deadline = get_time() + kRetryTimeout;
  std::optional<std::set<VolumeId>> unfenced_ids;
  for (int round = 0;;) {
    const Result<FleetView> view = co_await scan_tenant(transport, tenant);
    if (!view) co_return make_partial_failure(view.error(), effect);
    const std::vector<const VolumeView*> volumes = list_live_volumes(*view);
    const std::map<std::string, bool> recorded_states = list_recorded_states(*view);
    if (!requested_state && !recorded_states.contains(tenant))
      co_return make_error(ErrorCode::unreachable, "volume '{}' is unavailable", get_key_volume_name(tenant));
    const bool is_suspended = requested_state ? *requested_state : recorded_states.at(tenant);
    if (!requested_state && !is_suspended && !follows_resumption) co_return Status();
    if (!unfenced_ids)
      unfenced_ids = requested_state ? list_unfenced_volumes(*view, tenant, is_suspended) : std::set<VolumeId>();
    const bool awaits_key_volume = !is_suspended && may_key_volume_be_suspended(*view, tenant);
    std::map<int, std::vector<Task<Status>>> updates_by_rank;
    Status status;
    for (const VolumeView* volume : volumes) {
      const VolumeProperties& properties = volume->configuration.properties;
      const VolumeId id = volume->configuration.volume;
      if (!belongs_to_tenant(properties, tenant) || (awaits_key_volume && get_update_rank(properties) != 0)) continue;
      if (properties.is_suspended != is_suspended || unfenced_ids->contains(id)) {
        updates_by_rank[get_update_rank(properties)].push_back(
            requested_state ? send_command_update(transport, *view, id, is_suspended, initiator, *unfenced_ids)
                            : send_fenced_suspension(transport, volume->configuration, is_suspended, initiator));
      } else if (volume->state == VolumeState::unknown) {
        status = make_error(ErrorCode::unreachable, "volume '{}' is unavailable", get_display_name(properties));
      }
    }
    if (view->nodes.can_hide_all_members())
      status = make_error(ErrorCode::unreachable, "unreachable nodes may hide volumes");
    if (updates_by_rank.empty()) co_return status ? status : make_partial_failure(status.error(), effect);
    if (round == kMaxRoundCount) co_return make_error(ErrorCode::unknown, "{}: another request reverses it", effect);
    if (!requested_state && !co_await confirm_recorded_state(transport, tenant, is_suspended)) updates_by_rank.clear();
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

}  // namespace

std::set<std::string> list_partial_suspensions(const FleetView& view) {
  const std::map<std::string, bool> states = list_recorded_states(view);
  std::set<std::string> tenants;
  for (const auto& [id, volume] : view.volumes) {
    const VolumeProperties& properties = volume.configuration.properties;
    const auto state = states.find(properties.tenant);
    if (state != states.end() && state->second && !properties.is_suspended && is_live(volume) &&
        volume.state != VolumeState::unknown)
      tenants.insert(properties.tenant);
  }
  return tenants;
}

Task<Status> set_suspension(Transport& transport, std::string tenant, std::optional<bool> requested_state,
                            std::string initiator) {
  return apply_suspension(transport, std::move(tenant), requested_state, /*follows_resumption=*/true,
                          std::move(initiator));
}

Task<Status> complete_suspension(Transport& transport, std::string tenant, std::string initiator) {
  return apply_suspension(transport, std::move(tenant), std::nullopt, /*follows_resumption=*/false,
                          std::move(initiator));
}

}  // namespace fhv
