#include "node/registry/drain_table.h"

#include <ranges>

#include "node/node_context.h"

namespace fhv {
namespace {

using State = PeerDrain::State;

// Covers the first queries of the peers. A drain that a later query reports can have been requested for this disk.
constexpr Duration kNewDiskPeriod = 2s;
constexpr CallOptions kSyncCall{.timeout = 2s};

}  // namespace

void DrainTable::start(Dispatcher& dispatcher, const DrainRecord& record, bool has_new_id) {
  if (has_new_id) new_disk_end_time_ = get_time() + kNewDiskPeriod;
  for (const PeerDrain& drain : record.drains) {
    drains_.emplace(drain.node_name, drain);
    digest_ += compute_drain_digest(drain);
  }
  departure_count_ = record.has_uncopied_entries ? 1 : 0;
  // Version 0.5 has stored only these.
  for (const PeerDrain& drain : std::vector(node_.intent.draining_peers)) merge_drain(drain);
  dispatcher.add_handler<SyncDrainsRequest>(
      Identity::Role::administrator,
      [this](SyncDrainsRequest request, const Identity&) { return handle_sync(std::move(request)); });
}

const PeerDrain* DrainTable::find_drain(const std::string& node_name) const {
  if (node_name == node_.self.name) return find_peer_drain(node_.intent, node_name);
  const auto entry = drains_.find(node_name);
  return entry == drains_.end() ? nullptr : &entry->second;
}

bool DrainTable::is_drained(const NodeStatus& peer, const std::vector<PeerDrain>& reported_drains) const {
  const PeerDrain* drain = find_drain(peer.node.name);
  const auto reported = std::ranges::find(reported_drains, peer.node.name, &PeerDrain::node_name);
  if (reported != reported_drains.end() && (drain == nullptr || is_later(*reported, *drain))) drain = &*reported;
  return is_latest_open(drain, find_peer_drain(peer.intent, peer.node.name));
}

bool DrainTable::is_self_leaving() const {
  return node_.intent.is_draining || is_drained(node_.self.name) || node_.is_self_banned();
}

std::vector<PeerDrain> DrainTable::list_drains() const {
  const auto drains = std::views::values(drains_);
  return {drains.begin(), drains.end()};
}

bool DrainTable::merge_drain(const PeerDrain& drain) {
  const auto [entry, is_new] = drains_.try_emplace(drain.node_name, drain);
  if (!is_new) {
    if (!is_later(drain, entry->second)) return false;
    digest_ -= compute_drain_digest(std::exchange(entry->second, drain));
  }
  digest_ += compute_drain_digest(drain);
  merge_peer_drain(node_.intent.draining_peers, drain, node_.self.name);
  if (drain.state != State::cancelled) ++departure_count_;
  // This disk can be an image from before the drain.
  if (drain.keeper_epoch.node == node_.self.id)
    node_.intent.keeper_epoch = std::max(node_.intent.keeper_epoch, drain.keeper_epoch.number);
  return true;
}

void DrainTable::merge_drains(const std::vector<PeerDrain>& drains) {
  bool has_changed = false;
  for (const PeerDrain& drain : drains) has_changed |= merge_drain(drain);
  if (!has_changed) return;
  const PeerDrain* own = find_drain(node_.self.name);
  if (own != nullptr && own->state == State::vacated && !node_.is_self_banned() &&
      std::ranges::count(own->node_ids, node_.self.id) == 0) {
    merge_drain({own->node_name, own->version + 1, State::superseded});
  } else if (own != nullptr && own->state == State::confirmed && !node_.intent.is_draining) {
    // This disk lacks the intent, and programs of version 0.5 avoid only a node whose drain is requested.
    PeerDrain requested = *own;
    ++requested.version;
    requested.state = State::requested;
    merge_drain(requested);
  }
  save_record_();
  node_.save_intent();
  std::ignore = node_.store.sync();
  node_.disk_check.schedule_review();
}

void DrainTable::adopt_drains(std::vector<PeerDrain> drains) {
  const auto own = std::ranges::find(drains, node_.self.name, &PeerDrain::node_name);
  // For has_new_disk, if no peer knew an id under this name.
  if (own != drains.end() && is_open(*own) && own->node_ids.empty() && get_time() < new_disk_end_time_)
    own->node_ids = {NodeId()};
  merge_drains(drains);
}

void DrainTable::record_own_drain(bool was_draining) {
  NodeIntent& intent = node_.intent;
  const PeerDrain* own = find_drain(node_.self.name);
  const bool is_confirmed = own != nullptr && own->state == State::confirmed;
  const std::uint64_t version =
      std::max({own == nullptr ? 0 : own->version + 1, intent.keeper_epoch + 1, get_unix_milliseconds()});
  if (!intent.is_draining) {
    if (is_confirmed) merge_drains({{node_.self.name, version, State::cancelled}});
  } else if (!was_draining || !is_confirmed) {
    intent.keeper_epoch = version;
    // It enters the table when it is sent to every node. Each node of a draining rack would have its own digest
    // otherwise.
    merge_peer_drain(intent.draining_peers, make_confirmed_drain(node_.self, intent, version), node_.self.name);
  }
}

void DrainTable::confirm_copies(std::uint64_t departure_count) {
  if (std::exchange(copied_departure_count_, departure_count) != departure_count) save_record_();
}

Task<Result<SyncDrainsReply>> DrainTable::handle_sync(SyncDrainsRequest request) {
  adopt_drains(std::move(request.drains));
  co_return SyncDrainsReply{digest_, request.known_digest == digest_ ? std::vector<PeerDrain>() : list_drains()};
}

void DrainTable::start_comparison(std::string node_name, std::uint64_t peer_digest) {
  if (peer_digest == digest_ || !compared_digests_.insert(peer_digest).second) return;
  scope_.spawn(compare_with(std::move(node_name), peer_digest));
}

Task<> DrainTable::compare_with(std::string node_name, std::uint64_t peer_digest) {
  Result<SyncDrainsReply> reply = co_await node_.transport.call(node_name, SyncDrainsRequest{digest_}, kSyncCall);
  compared_digests_.erase(peer_digest);
  if (!reply) co_return;
  adopt_drains(std::move(reply->drains));
  if (reply->digest == digest_) co_return;
  std::ignore = co_await node_.transport.call(node_name, SyncDrainsRequest{digest_, list_drains()}, kSyncCall);
}

}  // namespace fhv
