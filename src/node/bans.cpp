#include "node/bans.h"

#include "base/log.h"
#include "node/metadata.h"
#include "node/proposer.h"

namespace fhv {

void add_bans(NodeContext& node, VolumeTable& volumes, const std::vector<NodeId>& banned_ids) {
  const bool was_banned = node.is_self_banned();
  if (!add_node_ids(node.intent.banned_nodes, banned_ids)) return;
  save_node_metadata(node.store, {.id = node.self.id, .name = node.self.name, .intent = node.intent});
  if (node.is_self_banned() && !was_banned) {
    log_message(LogLevel::error, "node {} is retired: stop it and empty its data directory", node.self.name);
  }
  for (const auto& [id, volume] : volumes.get_volumes()) {
    if (is_copy(volume->get_role())) {
      if (node.is_self_banned() && !is_sealed(volume->get_record())) volume->update_record(seal_record);
      if (node.is_banned(volume->get_other_copy().id)) volume->get_proposer()->handle_silent_copy();
    }
    volume->get_change_signal().notify_all();
  }
  static_cast<void>(node.store.sync());
}

void observe_live_peer(NodeContext& node, const Member& peer) {
  if (node.is_banned(peer.id) || std::erase(node.intent.vacant_names, peer.name) == 0) return;
  save_node_metadata(node.store, {.id = node.self.id, .name = node.self.name, .intent = node.intent});
}

}  // namespace fhv
