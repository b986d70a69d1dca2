#include "node/registry/hint_publisher.h"

#include <ranges>

namespace fhv {
namespace {

// A former member still leads to the volume, so an update can wait. The delay grows with the fleet, which bounds the
// rate of calls that a holder receives after all nodes have restarted.
constexpr Duration kMinBatchingDelay = 2s;
constexpr Duration kBatchingDelayPerNode = 8ms;
constexpr Duration kMinPublicationInterval = 100ms;
// The former owner may have failed before it published a later change of members.
constexpr Duration kMaxFailoverDelay = 5s;
constexpr int kMaxSendAttemptCount = 4;

LocationHint make_hint(const Configuration& configuration) {
  LocationHint hint{configuration.volume, get_root_id(configuration), configuration.properties.name,
                    configuration.generation};
  if (!configuration.is_deleted)
    hint.member_names = {configuration.owner.name, configuration.mirror.name, configuration.witness.name};
  return hint;
}

// Returns the time for which the same three nodes have been the members, in any roles.
Duration get_membership_age(const Configuration& configuration) {
  const auto list_names = [](const HistoryEntry& entry) {
    return std::set<std::string_view>{entry.owner, entry.mirror, entry.witness};
  };
  Duration age{};
  for (const HistoryEntry& entry : configuration.history | std::views::reverse) {
    const HistoryEntry& latest = configuration.history.back();
    if (list_names(entry) != list_names(latest)) break;
    age = static_cast<std::int64_t>(latest.unix_ms - entry.unix_ms) * 1ms;
  }
  return age;
}

}  // namespace

HintPublisher::HintPublisher(NodeContext& node, const VolumeTable& volumes)
    : node_(node), volumes_(volumes), node_count_(node.transport.list_nodes().size()) {
  scope_.spawn(run_publications());
}

void HintPublisher::handle_install(const Configuration& configuration) {
  if (configuration.owner.id != node_.self.id || configuration.generation == 0) return;
  // Most failovers only rotate the roles, so the published hint still leads to the volume.
  const bool is_failover = !configuration.history.empty() && configuration.history.back().cause == Cause::failover;
  if (is_failover && get_membership_age(configuration) > kMaxFailoverDelay + 2 * draw_batching_delay()) return;
  changed_hints_[configuration.volume] = make_hint(configuration);
  // A new volume is often opened at once.
  if (configuration.generation == 1) {
    publication_time_ = get_time();
  } else if (publication_time_ == Instant::max()) {
    publication_time_ = get_time() + draw_batching_delay();
  }
  changed_.notify_all();
}

Duration HintPublisher::draw_batching_delay() const {
  return draw_jitter(kMinBatchingDelay + kBatchingDelayPerNode * static_cast<std::int64_t>(node_count_));
}

Task<> HintPublisher::run_publications() {
  for (Instant refresh_time = get_time() + draw_batching_delay();; co_await sleep_for(kMinPublicationInterval)) {
    while (get_time() < std::min(publication_time_, refresh_time))
      co_await changed_.wait_until(std::min(publication_time_, refresh_time));
    if (get_time() >= refresh_time) {
      refresh_time = get_time() + draw_jitter(kHintRefreshInterval);
      for (const auto& [id, volume] : volumes_.get_volumes()) {
        if (is_copy(volume->get_role()) && volume->get_configuration().generation > 0)
          changed_hints_[id] = make_hint(volume->get_configuration());
      }
    }
    publication_time_ = Instant::max();
    distribute_hints();
  }
}

void HintPublisher::distribute_hints() {
  const std::vector<NodeEntry> inventory = node_.transport.list_nodes();
  node_count_ = inventory.size();
  const HintHolders holders(inventory);
  std::vector<std::string> idle_holder_names;
  for (const auto& [id, hint] : std::exchange(changed_hints_, {})) {
    std::vector<std::string> names = holders.select_by_id(id);
    if (hint.root == id) std::ranges::move(holders.select_by_name(hint.name), std::back_inserter(names));
    for (const std::string& name : names) {
      if (!unsent_hints_.contains(name)) idle_holder_names.push_back(name);
      unsent_hints_[name][id] = hint;
    }
  }
  for (std::string& name : idle_holder_names) scope_.spawn(send_hints(std::move(name)));
}

Task<> HintPublisher::send_hints(std::string holder_name) {
  Hints& unsent = unsent_hints_.at(holder_name);
  for (int failure_count = 0; !unsent.empty();) {
    Hints sent = std::exchange(unsent, {});
    PublishHintsRequest request{node_.self};
    for (const auto& [id, hint] : sent) request.hints.push_back(hint);
    const Result<EmptyReply> reply = co_await node_.transport.call(holder_name, request);
    if (reply) continue;
    if (++failure_count == kMaxSendAttemptCount) break;
    unsent.merge(sent);
    co_await sleep_for(draw_batching_delay() * (1 << failure_count));
  }
  unsent_hints_.erase(holder_name);
}

}  // namespace fhv
