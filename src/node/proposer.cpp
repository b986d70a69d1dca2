// When a member catches up and starts recovery.

#include "node/proposer.h"

#include "base/log.h"
#include "node/fleet_query.h"
#include "node/owner_role.h"

namespace fhv {
namespace {

constexpr Duration kCatchUpTimeout = 2s;
constexpr Duration kOutcomeTimeout = 1s;
constexpr Duration kClaimLifetime = 60s;
constexpr Duration kCreatorTimeout = 5s;

}  // namespace

void Proposer::start() {
  if (!volume_.is_in_listed_boot()) {
    volume_.spawn(run_catch_up());
  } else if (is_copy(volume_.get_role()) && node_.is_banned(volume_.get_other_copy().id)) {
    is_other_copy_unresponsive_ = true;
    volume_.spawn(run_delayed_recovery(1ms));  // After the roles have started.
  } else if (volume_.get_configuration().generation == 0) {
    volume_.spawn(run_claim_expiry());
  }
}

void Proposer::start_recovery() {
  if (!is_copy(volume_.get_role()) || !can_vote()) return;
  if (!std::exchange(is_recovering_, true)) volume_.spawn(run_recovery());
}

void Proposer::handle_unresponsive_copy() {
  if (!std::exchange(is_other_copy_unresponsive_, true)) retry_.notify_all();
  start_recovery();
}

void Proposer::force_failover(std::string initiator, bool is_planned) {
  forced_failover_ = {.initiator = std::move(initiator), .is_planned = is_planned, .allows_return = is_planned};
  start_recovery();
}

void Proposer::displace_other_copy(std::string_view reason) {
  log_message(LogLevel::warning, "volume '{}': replacing the copy on {}: {}", volume_.get_name(),
              volume_.get_other_copy().name, reason);
  if (!forced_failover_) forced_failover_ = {.initiator = node_.self.name, .allows_return = true};
  start_recovery();
}

void Proposer::await_outcome() {
  if (!is_copy(volume_.get_role()) || std::exchange(is_awaiting_outcome_, true)) return;
  volume_.spawn(run_delayed_recovery(draw_jitter(kOutcomeTimeout)));
}

void Proposer::handle_contact(const Member& sender) {
  if (const auto contact = contacts_.find(sender.id); contact != contacts_.end()) contact->second.notify_all();
  if (is_copy(find_role(volume_.get_configuration(), sender.id))) is_other_copy_unresponsive_ = false;
}

std::vector<Member> Proposer::list_other_members() const {
  const Configuration& configuration = volume_.get_configuration();
  std::vector<Member> members{configuration.owner, configuration.mirror, configuration.witness};
  std::erase_if(members, [&](const Member& member) { return member.id == node_.self.id; });
  return members;
}

Task<> Proposer::run_catch_up() {
  const std::size_t initial_retired_count = node_.intent.retired_nodes.size();
  const auto count_excluded_peers = [&] {
    return std::ranges::count_if(list_other_members(), [&](const Member& peer) { return node_.is_excluded(peer.id); });
  };
  const auto initial_excluded_count = count_excluded_peers();
  TaskScope queries;
  for (const Member& peer : list_other_members()) queries.spawn(catch_up_from(peer));
  co_await queries.join();
  if (!volume_.get_record().is_relearned) ++original_record_count_;
  // Otherwise two disks, or one, could have revived this generation after the rest lost their later records. A peer in
  // its listed boot may have missed the whole generation, so one suffices only after a retirement, which scans the
  // fleet.
  const bool has_retired_peer =
      std::ranges::any_of(list_other_members(), [&](const Member& peer) { return node_.is_retired(peer.id); });
  const bool is_generation_confirmed = original_record_count_ == 3 || listed_peer_count_ == 2 ||
                                       (has_retired_peer && original_record_count_ == 2 && listed_peer_count_ == 1);
  // The retirement that excluded a peer has just scanned the nodes that answer, and warned the operator of the rest.
  if (!is_generation_confirmed && count_excluded_peers() == initial_excluded_count)
    co_await query_fleet_for_successor(volume_, answered_names_, initial_retired_count);
  // Two restarted members may both have old disks, and the third may have missed the end of the generation.
  if (is_generation_confirmed && listed_peer_count_ < 2) co_await search_for_successor(volume_);
  has_caught_up_ = true;
  volume_.get_change_signal().notify_all();
  if (volume_.get_role() == Role::witness) {
    if (volume_.get_configuration().generation == 0) co_await run_claim_expiry();
    co_return;
  }
  // If both copies restarted, the owner goes first.
  co_await run_delayed_recovery(volume_.get_role() == Role::mirror ? draw_jitter(20ms) : 0ms);
}

Task<> Proposer::catch_up_from(Member peer) {
  for (Backoff backoff(50ms, 3s); !node_.is_retired(peer.id) && !node_.is_excluded(peer.id);) {
    const Result<ExchangeReply> reply = co_await volume_.get_peers().exchange(
        peer, volume_.get_peers().make_exchange(peer, Action::catch_up), kCatchUpTimeout);
    if (reply) {
      volume_.update_record([&](Record& record) { adopt_votes(record, reply->promise, reply->vote); });
      adopt_reply(*reply);
      answered_names_.insert(peer.name);
      if (!reply->is_relearned) ++original_record_count_;
      if (reply->node == peer) ++listed_peer_count_;
      if (is_copy(find_role(volume_.get_configuration(), peer.id))) {
        adopted_sequence_ = reply->copy.last_sequence;
        has_listed_copy_ |= reply->node == peer;
      }
      co_return;
    }
    // The listed copy holds every acknowledged write, and a successor that served without its vote has a third record,
    // which the fleet query finds (R21).
    // A claim holds no acknowledged write, so it needs no such copy.
    const bool may_skip_peer = has_listed_copy_ || volume_.get_configuration().generation == 0;
    if (may_skip_peer && reply.error().code == ErrorCode::wrong_node && co_await has_lost_disk(peer)) co_return;
    co_await contacts_[peer.id].wait_for(backoff.draw_delay());
  }
}

Task<bool> Proposer::has_lost_disk(const Member& peer) {
  const std::optional<Member> node = co_await node_.probe_node(peer.name, kCatchUpTimeout);
  co_return node && node->id != peer.id;
}

// Takes over the state that a successor inherits.
void Proposer::adopt_reply(const ExchangeReply& reply) {
  highest_ballot_ = std::max(highest_ballot_, reply.promise);
  volume_.learn_commit(reply.committed_sequence);
  volume_.learn_started_moves(reply.started_moves);
  if (!reply.is_detached && reply.aborted_moves.empty()) return;
  volume_.update_record([&](Record& record) {
    if (reply.is_detached) detach_record(record, reply.detaching_move);
    for (const MoveId move : reply.aborted_moves) add_aborted_move(record, move);
  });
}

bool Proposer::has_active_creator() const { return get_time() < claim_renewal_time_ + kCreatorTimeout; }

Task<> Proposer::run_claim_expiry() {
  co_await sleep_for(kClaimLifetime);
  while (get_time() < claim_renewal_time_ + kClaimLifetime) co_await sleep_until(claim_renewal_time_ + kClaimLifetime);
  start_recovery();
  // A creator that died can have reached the witness alone, which cannot propose.
  while (volume_.get_role() == Role::witness) {
    if (are_copies_retired(volume_.get_configuration(), node_.intent)) co_await cancel_orphaned_claim();
    for (const Member& peer : list_other_members()) co_await volume_.get_peers().notify_peer(peer);
    co_await sleep_for(kClaimLifetime);
  }
}

// The copies can have activated the claim without this witness, and have moved to other nodes before their retirement.
Task<> Proposer::cancel_orphaned_claim() {
  const Configuration& claim = volume_.get_configuration();
  std::set<std::string> skipped_names{claim.owner.name, claim.mirror.name, node_.self.name};
  skipped_names.insert(node_.intent.vacant_names.begin(), node_.intent.vacant_names.end());
  const std::size_t retired_count = node_.intent.retired_nodes.size();
  co_await query_fleet_for_successor(volume_, std::move(skipped_names), retired_count);
  if (node_.intent.retired_nodes.size() > retired_count) co_return;  // That has ended the query early.
  co_await search_for_successor(volume_);                            // New nodes can have the skipped names.
  log_message(LogLevel::warning, "volume '{}': cancelling the claim, because both copies are retired",
              volume_.get_name());
  co_await volume_.learn(make_lost_volume_deletion(volume_.get_record(), node_.self.name, get_unix_milliseconds()));
}

Task<> Proposer::run_delayed_recovery(Duration delay) {
  if (delay > 0ms) co_await sleep_for(delay);
  start_recovery();
}

Task<> Proposer::run_recovery() {
  for (Backoff backoff(20ms, 1s); can_vote();) {
    co_await run_recovery_ballot();
    co_await retry_.wait_for(backoff.draw_delay());
  }
}

}  // namespace fhv
