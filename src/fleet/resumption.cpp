#include "fleet/resumption.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/try.h"
#include "fleet/intent.h"
#include "fleet/scan.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

constexpr std::size_t kConcurrentVolumeCount = 256;
constexpr CallOptions kSkipCall{.timeout = 30s};
constexpr Duration kProgressTimeout = 30s;
constexpr Duration kRefreshInterval = 200ms;

std::vector<Member> list_members(const FleetView& view, const Configuration& configuration, bool is_responsive) {
  std::vector members{configuration.owner, configuration.mirror, configuration.witness};
  std::erase_if(members,
                [&](const Member& member) { return (view.nodes.find_status(member) != nullptr) != is_responsive; });
  return members;
}

std::vector<WaitingVolume> list_waiting_volumes(const FleetView& view, const std::set<std::string>& node_names) {
  std::vector<WaitingVolume> volumes;
  for (const VolumeView* volume : list_live_volumes(view)) {
    const Configuration& configuration = volume->configuration;
    const std::vector<Member> missing = list_members(view, configuration, /*is_responsive=*/false);
    const auto named =
        std::ranges::find_if(missing, [&](const Member& member) { return node_names.contains(member.name); });
    if (volume->state != VolumeState::unknown || named == missing.end()) continue;
    volumes.push_back({configuration.volume, get_display_name(configuration.properties), named->name});
    if (missing.size() > 1) {
      volumes.back().obstacle = fmt::format("both {} and {} are missing: start one of them, or retire them",
                                            missing[0].name, missing[1].name);
    }
  }
  return volumes;
}

Task<Status> skip_missing_member(Transport& transport, const FleetView& view, const WaitingVolume& waiting) {
  const VolumeView& volume = view.volumes.at(waiting.id);
  for (const auto& [name, request] : list_inform_requests(volume, view.nodes))
    co_await transport.call(name, request, kSkipCall);
  std::vector<Task<Result<VolumeStatus>>> calls;
  for (const Member& member : list_members(view, volume.configuration, /*is_responsive=*/true)) {
    const VerbRequest request{.target = {waiting.id, member.id, volume.configuration.generation},
                              .verb = Verb::skip_member,
                              .node_name = waiting.missing_name};
    calls.push_back(transport.call(member.name, request, kSkipCall));
  }
  for (const Result<VolumeStatus>& reply : co_await await_all(std::move(calls))) {
    // The other member's verb can have sufficed.
    if (!reply && reply.error().code != ErrorCode::stale_generation) co_return std::unexpected(reply.error());
  }
  co_return Status();
}

Task<> skip_missing_members(Transport& transport, const FleetView& view, std::span<WaitingVolume>& remaining) {
  while (!remaining.empty()) {
    WaitingVolume& volume = remaining.front();
    remaining = remaining.subspan(1);
    if (!volume.obstacle.empty()) continue;
    if (const Status status = co_await skip_missing_member(transport, view, volume); !status)
      volume.obstacle = status.error().message;
  }
}

bool has_active_owner(const VolumeView& volume) {
  const RecordSummary* owner = find_record(volume, volume.configuration.owner.id);
  return volume.state != VolumeState::unknown && owner != nullptr &&
         (owner->state == LocalState::attached || owner->state == LocalState::detached);
}

Task<> wait_for_owners(Transport& transport, FleetView& view, std::vector<WaitingVolume>& volumes) {
  std::vector<VolumeId> ids;
  for (const WaitingVolume& volume : volumes) {
    if (volume.obstacle.empty()) ids.push_back(volume.id);
  }
  for (Instant deadline = get_time() + kProgressTimeout; !ids.empty() && get_time() < deadline;) {
    co_await sleep_for(kRefreshInterval);
    co_await refresh_volumes(transport, view, ids);
    if (std::erase_if(ids, [&](VolumeId id) { return has_active_owner(view.volumes.at(id)); }) > 0)
      deadline = get_time() + kProgressTimeout;
  }
  for (WaitingVolume& volume : volumes) {
    if (volume.obstacle.empty() && !has_active_owner(view.volumes.at(volume.id)))
      volume.obstacle = "its remaining copy is incomplete, or reaches too few other hosts: see that node's log";
  }
}

}  // namespace

Task<Result<std::vector<WaitingVolume>>> resume_without_nodes(Transport& transport, std::set<std::string> node_names,
                                                              bool is_dry_run) {
  // The archived records can hold a generation that both remaining members have missed.
  FleetView view = co_await scan_fleet(transport, {.includes_archived = true, .proves_absence = true});
  FHV_TRY(co_return, view.nodes.require_any_answer());
  // A volume also waits for the former disk of a node that answers with a new one.
  std::vector<WaitingVolume> volumes = list_waiting_volumes(view, node_names);
  const auto has_answered = [&](const std::string& name) { return view.nodes.get_status(name).has_value(); };
  if (volumes.empty() && std::ranges::all_of(node_names, has_answered))
    co_return make_error(ErrorCode::wrong_state, "no volume waits for {}, which answers",
                         fmt::join(node_names, " or "));
  if (!is_dry_run) {
    std::span<WaitingVolume> remaining = volumes;
    TaskScope workers;
    for (std::size_t index = 0; index < kConcurrentVolumeCount; ++index)
      workers.spawn(skip_missing_members(transport, view, remaining));
    co_await workers.join();
    co_await wait_for_owners(transport, view, volumes);
  }
  std::ranges::sort(volumes, {}, [](const WaitingVolume& volume) {
    return std::pair(volume.obstacle.empty(), std::string_view(volume.name));
  });
  co_return volumes;
}

}  // namespace fhv
