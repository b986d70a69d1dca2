#include "node/identity/bans.h"

#include "base/log.h"
#include "node/generations/proposer.h"

namespace fhv {

void add_bans(NodeContext& node, VolumeTable& volumes, const std::vector<NodeId>& banned_ids) {
  const bool was_banned = node.is_self_banned();
  if (!add_node_ids(node.intent.banned_nodes, banned_ids)) return;
  node.save_intent();
  if (node.is_self_banned() && !was_banned) {
    log_message(LogLevel::error, "node {} is retired: stop it and empty its data directory", node.self.name);
  }
  for (const auto& [id, volume] : volumes.get_volumes()) {
    if (is_copy(volume->get_role())) {
      if (node.is_self_banned() && !is_sealed(volume->get_record())) volume->update_record(seal_record);
      if (node.is_banned(volume->get_other_copy().id)) volume->get_proposer()->handle_unresponsive_copy();
    }
    volume->get_change_signal().notify_all();
  }
  static_cast<void>(node.store.sync());
}

Task<> run_vacancy_probes(NodeContext& node) {
  constexpr Duration kProbeInterval = 5s;
  for (std::size_t index = 0;; ++index) {
    const std::vector<std::string>& names = node.intent.vacant_names;
    while (names.empty()) co_await node.intent_changed.wait();
    co_await sleep_for(kProbeInterval);
    if (names.empty()) continue;
    const std::string name = names[index % names.size()];
    if (std::ranges::count(node.transport.list_nodes(), name, &NodeEntry::name) == 0) continue;
    if (const std::optional<Member> peer = co_await node.probe_node(name, kProbeInterval))
      observe_live_peer(node, *peer);
  }
}

void observe_live_peer(NodeContext& node, const Member& peer) {
  if (node.is_banned(peer.id) || std::erase(node.intent.vacant_names, peer.name) == 0) return;
  node.save_intent();
}

}  // namespace fhv
