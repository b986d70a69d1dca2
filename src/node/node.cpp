#include "node/node.h"

#include "base/log.h"
#include "base/try.h"
#include "node/generations/feature_gate.h"
#include "node/handlers/handlers.h"
#include "node/health/copy_watch.h"
#include "node/health/rack_check.h"
#include "node/health/saturation_notices.h"
#include "node/identity/bans.h"
#include "node/identity/deletion_log.h"
#include "node/identity/identity.h"
#include "node/metadata.h"
#include "node/moves/drain_bids.h"
#include "node/registry/entry_service.h"
#include "node/registry/fleet_state.h"
#include "node/registry/usage_meter.h"
#include "node/repair/scrubber.h"
#include "node/roles/shared_limits.h"

namespace fhv {
namespace {

class StorageNode final : public Node {
 public:
  StorageNode(NodeOptions options, Store& store, Transport& transport, LoadedMetadata metadata, bool has_new_id,
              std::shared_ptr<PositionFile> position_file)
      : context_{.options = std::move(options),
                 .store = store,
                 .transport = transport,
                 .self = {metadata.node->id, draw_id<BootId>(), metadata.node->name},
                 .intent = metadata.node->intent,
                 .monitor = {store, transport, [this](const PeerMonitor::Verdict& verdict) { handle_verdict(verdict); },
                             [this](NodeId peer) { return context_.is_banned(peer); }},
                 .ban_fetcher = {transport, [this](const NodeStatus& status) { adopt_intent(status); }},
                 .transfers = {store, transport, metadata.node->name},
                 .registrar = {store, metadata.name_index, metadata.name_entries}},
        deletion_log_(position_file),
        entries_(context_, std::move(metadata.entry_slots)),
        fleet_state_(context_, std::move(metadata.fleet), std::move(metadata.inventory_vote)) {
    transport.require_node_level(context_.intent.common_node_level);
    fleet_state_.start(dispatcher_);
    context_.known_peers = std::move(metadata.node->known_peers);
    context_.root_key_ids = std::move(metadata.node->root_key_ids);
    context_.disk_check.start(dispatcher_, std::move(metadata.disk), std::move(position_file), has_new_id);
    context_.keeper.start(dispatcher_, metadata.kept_positions);
    context_.registrar.add_handlers(dispatcher_, context_.self, context_.disk_check,
                                    [this] { return context_.is_self_banned(); });
    add_peer_handlers(dispatcher_, handlers_);
    context_.transfers.add_handlers(dispatcher_);
    context_.health.add_handler(dispatcher_);
    rack_check_.add_handler(dispatcher_);
    dispatcher_.handle_saturation_notice = [this](NodeId sender) { context_.monitor.record_saturation(sender); };
    add_admin_handlers(dispatcher_, handlers_);
    add_claim_handlers(dispatcher_, handlers_);
    add_verb_handlers(dispatcher_, handlers_);
    add_drain_bid_handler(dispatcher_);
    entries_.start(dispatcher_);
    add_limit_handler(dispatcher_, handlers_);
    add_identity_handler(dispatcher_, context_);
    context_.install_observers.emplace_back(
        [this](const Configuration& installed) { deletion_log_.observe_install(installed); });
    for (Record& record : metadata.records) {
      const std::optional<Configuration> deletion = deletion_log_.find_lost_deletion(record);
      volumes_.start_record(std::move(record));
      if (deletion) volumes_.install(*deletion);
    }
    add_client_handlers(dispatcher_, handlers_);  // It lists the stored volumes.
    context_.ban_fetcher.start(context_.self.name);
    scope_.spawn(run_vacancy_probes(context_));
    scope_.spawn(introduce_node(context_));
    scope_.spawn(follow_root_keys(context_));
    if (context_.options.measure_saturation) scope_.spawn(run_saturation_notices(context_, volumes_));
  }

  const Dispatcher& get_dispatcher() const override { return dispatcher_; }

 private:
  // One verdict covers every volume whose other copy is on that peer.
  void handle_verdict(const PeerMonitor::Verdict& verdict) {
    for (const auto& [id, volume] : volumes_.get_volumes()) {
      if (is_copy(volume->get_role()) && volume->get_other_copy().id == verdict.peer.id)
        volume->get_copy_watch()->handle_verdict(verdict.boot);
    }
    if (verdict.is_silent) rack_check_.handle_silent_peer(verdict.peer);
  }

  // `retired_nodes` does not spread: what it permits is safe only on a node that the retirement's scan has informed.
  void adopt_intent(const NodeStatus& peer) {
    if (context_.is_banned(peer.node.id)) return;
    add_bans(context_, volumes_, peer.intent.banned_nodes);
    raise_enabled_feature_level(context_, peer.intent.enabled_feature_level);
    raise_common_node_level(context_, std::min(peer.intent.common_node_level, kFeatureLevel));
    context_.disk_check.get_drains().adopt_drains(peer.intent.draining_peers);
    if (peer.feature_level >= FeatureLevel::release_0_6)
      context_.disk_check.get_drains().start_comparison(peer.node.name, peer.drain_digest);
  }

  NodeContext context_;
  DeletionLog deletion_log_;
  EntryService entries_;
  FleetState fleet_state_;
  UsageMeter usage_meter_{entries_, context_};
  VolumeTable volumes_{context_};
  RackCheck rack_check_{context_, volumes_};
  Scrubber scrubber_{context_, volumes_};
  HandlerContext handlers_{context_, volumes_, scrubber_, usage_meter_};
  Dispatcher dispatcher_;
  TaskScope scope_;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_node(NodeOptions options, Store& store, Transport& transport) {
  Result<LoadedMetadata> metadata = load_node_metadata(store);
  if (!metadata) co_return std::unexpected(std::move(metadata.error()));
  const bool has_new_id = !metadata->node;
  if (has_new_id) {
    metadata->node = {.id = draw_id<NodeId>(), .name = options.name};
    save_node_metadata(store, *metadata->node);
    co_await store.sync();
  }
  if (metadata->node->name != options.name) {
    co_return make_error(ErrorCode::invalid_argument, "the data directory belongs to node '{}', not to '{}'",
                         metadata->node->name, options.name);
  }
  if (!options.accepts_new_keys) {
    FHV_TRY(co_return, co_await check_cluster_membership(*metadata->node, transport));
  }
  Result<std::shared_ptr<PositionFile>> position_file;
  if (options.open_position_file) position_file = options.open_position_file(metadata->node->id);
  if (!position_file) co_return std::unexpected(std::move(position_file.error()));
  log_message(LogLevel::info, "node {} ({:016x}) starts with {} records", options.name, metadata->node->id.value,
              metadata->records.size());
  co_return std::make_unique<StorageNode>(std::move(options), store, transport, std::move(*metadata), has_new_id,
                                          std::move(*position_file));
}

}  // namespace fhv
