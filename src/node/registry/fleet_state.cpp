#include "node/registry/fleet_state.h"

#include "base/log.h"
#include "base/try.h"
#include "naming/hint_holders.h"
#include "naming/spread_nodes.h"
#include "node/node_context.h"

namespace fhv {
namespace {

constexpr Duration kComparisonInterval = 20s;
constexpr Duration kFirstRetryDelay = 1s;
constexpr CallOptions kSyncCall{.timeout = 2s};

}  // namespace

FleetState::FleetState(NodeContext& node, FleetRecord record, InventoryVote vote)
    : node_(node), record_(std::move(record)), vote_(std::move(vote)) {}

void FleetState::start(Dispatcher& dispatcher) {
  using enum Identity::Role;
  dispatcher_ = &dispatcher;
  dispatcher.add_handler<SyncFleetStateRequest>(administrator, [this](SyncFleetStateRequest request, const Identity&) {
    return handle_sync(std::move(request));
  });
  dispatcher.add_handler<ApplyInventoryEditRequest>(
      administrator,
      [this](ApplyInventoryEditRequest request, const Identity&) { return handle_edit(std::move(request)); });
  dispatcher.add_handler<VoteOnInventoryRequest>(
      administrator,
      [this](VoteOnInventoryRequest request, const Identity&) { return handle_vote(std::move(request)); });
  dispatcher.add_handler<FetchInventoryRequest>(tenant, [this](FetchInventoryRequest request, const Identity&) {
    return find_later_inventory(request.known_version);
  });
  dispatcher.add_handler<JoinClusterRequest>(tenant, std::bind_front(&FleetState::handle_join, this));
  apply_record();
  scope_.spawn(run_comparisons());
}

void FleetState::apply_record() {
  node_.transport.adopt_inventory(record_.inventory);
  partner_names_.clear();
  revocations_digest_ = compute_revocations_digest(record_.revocations);
  node_.spread_revoked_names = record_.revocations.credential_names;
  dispatcher_->revoked_names = std::make_shared<const std::set<std::string>>(node_.spread_revoked_names.begin(),
                                                                             node_.spread_revoked_names.end());
}

void FleetState::merge_state(std::optional<PublishedInventory> inventory, const Revocations& revocations) {
  const bool has_later_version = inventory && inventory->version > record_.inventory.version;
  if (!merge_revocations(record_.revocations, revocations) && !has_later_version) return;
  if (has_later_version) {
    record_.inventory = std::move(*inventory);
    log_message(LogLevel::info, "version {} of the inventory has {} nodes", record_.inventory.version,
                record_.inventory.nodes.size());
  }
  save_fleet_record(node_.store, record_);
  std::ignore = node_.store.sync();
  apply_record();
}

Task<Result<std::optional<PublishedInventory>>> FleetState::find_later_inventory(std::uint64_t known_version) const {
  co_return record_.inventory.version > known_version ? std::optional(record_.inventory) : std::nullopt;
}

Task<Result<FleetStateReply>> FleetState::handle_sync(SyncFleetStateRequest request) {
  const bool has_changes =
      request.inventory || !request.revocations.credential_names.empty() || !request.revocations.token_names.empty();
  merge_state(std::move(request.inventory), request.revocations);
  if (has_changes) co_await node_.store.sync();
  FleetStateReply reply{node_.self.name, node_.disk_check.get_drains().is_self_leaving(), record_.inventory.version,
                        *co_await find_later_inventory(request.known_version)};
  reply.drain_digest = node_.disk_check.get_drains().get_digest();
  if (!request.known_digest.empty() && request.known_digest != revocations_digest_)
    reply.revocations = record_.revocations;
  co_return reply;
}

Task<Result<FleetStateReply>> FleetState::handle_edit(ApplyInventoryEditRequest request) {
  if (request.base_id != get_last_edit_id(record_.inventory)) return handle_sync({});
  return handle_sync({.inventory = apply_edit(record_.inventory, request.edit)});
}

Task<Result<InventoryVoteReply>> FleetState::handle_vote(VoteOnInventoryRequest request) {
  const bool is_open = request.version == record_.inventory.version + 1;
  if (is_open && request.version > vote_.version) vote_ = {request.version};
  const bool is_granted = is_open && request.ballot >= vote_.promise;
  if (is_granted) {
    vote_.promise = request.ballot;
    if (request.edit) vote_ = {request.version, request.ballot, request.ballot, std::move(request.edit)};
    save_inventory_vote(node_.store, vote_);
  }
  InventoryVoteReply reply{node_.self.name, is_granted, vote_};
  co_await node_.store.sync();
  co_return reply;
}

Task<Result<std::string>> FleetState::handle_join(JoinClusterRequest request, const Identity& identity) {
  const auto is_signer = [&](const Block256& root_key) {
    return is_same_secret(compute_digest(request.proof),
                          compute_digest(compute_join_proof(root_key, identity.name, request.expiry_unix_ms)));
  };
  if (!std::ranges::any_of(node_.options.load_root_keys(), is_signer))
    co_return make_error(ErrorCode::permission_denied, "credential '{}' is not that of a valid join token",
                         identity.name);
  if (const std::uint64_t now_ms = get_unix_milliseconds(); now_ms >= request.expiry_unix_ms) {
    co_return make_error(ErrorCode::permission_denied, "the join token expired {} s ago on the clock of node {}",
                         (now_ms - request.expiry_unix_ms) / 1000, node_.self.name);
  }
  log_message(LogLevel::warning, "sending the root keys to the holder of the join token '{}'", identity.name);
  co_return node_.options.read_credential_file();
}

Task<bool> FleetState::compare_with(std::string node_name) {
  Result<FleetStateReply> reply = co_await node_.transport.call(
      node_name, SyncFleetStateRequest{record_.inventory.version, revocations_digest_}, kSyncCall);
  if (!reply) co_return false;
  if (reply->drain_digest) node_.disk_check.get_drains().start_comparison(node_name, *reply->drain_digest);
  merge_state(std::move(reply->inventory), reply->revocations.value_or(Revocations{}));
  SyncFleetStateRequest update;
  if (reply->inventory_version < record_.inventory.version) update.inventory = record_.inventory;
  const bool lacks_revocations = reply->revocations && merge_revocations(*reply->revocations, record_.revocations);
  if (lacks_revocations) update.revocations = record_.revocations;
  if (update.inventory || lacks_revocations) std::ignore = co_await node_.transport.call(node_name, update, kSyncCall);
  co_return true;
}

// The partners are the holders of location hints, to which a node has connections anyway. After a failure, any node
// will do, since the partners of an old inventory can all be gone.
Task<> FleetState::run_comparisons() {
  Backoff backoff(kFirstRetryDelay, kComparisonInterval);
  for (bool has_failed = false;;) {
    if (partner_names_.empty() || has_failed) {
      partner_names_.clear();
      for (NodeEntry& node :
           select_spread_nodes(node_.transport.list_nodes(), has_failed ? draw_random() : 0, kHintHolderCount)) {
        if (node.name != node_.self.name) partner_names_.push_back(std::move(node.name));
      }
    }
    const bool is_answered =
        partner_names_.empty() || co_await compare_with(partner_names_[draw_random() % partner_names_.size()]);
    if (std::exchange(has_failed, !is_answered)) partner_names_.clear();
    if (is_answered) backoff = Backoff(kFirstRetryDelay, kComparisonInterval);
    co_await sleep_for(is_answered ? draw_jitter(kComparisonInterval) : backoff.draw_delay());
  }
}

}  // namespace fhv
