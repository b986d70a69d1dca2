// The two phases of a ballot, and the choice of a recovery successor.

#include "base/log.h"
#include "io/timeouts.h"
#include "node/generations/fleet_query.h"
#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "node/generations/spare.h"
#include "node/roles/owner_role.h"
#include "ownership/unknown_loss.h"
#include "placement/topology.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kBallotTimeout = 2s;
constexpr Duration kSlowReplyTime = 250ms;
// The vote of a healthy copy follows that of the witness sooner, so a handoff seldom waits for the keepers.
constexpr Duration kCopyVoteDelay = 2ms;

Proximity get_witness_proximity(const NodeContext& node, const Configuration& current) {
  return Topology(node.transport.list_nodes(), current, {}).get_proximity(node.self.name, current.witness.name);
}

// An earlier version, or an edit of the inventory, can have left the witness on the survivor's host.
bool can_witness_become_mirror(const NodeContext& node, const Configuration& current,
                               const std::optional<ExchangeReply>& reply) {
  return reply && reply->can_host_copy && get_witness_proximity(node, current) != Proximity::same_host;
}

bool is_mirror_complete(const Volume& volume) {
  if (volume.get_role() == Role::mirror) return volume.is_complete();
  return volume.get_owner() != nullptr && volume.get_owner()->get_pipeline()->is_mirror_complete();
}

}  // namespace

// One phase's requests to the other two members.
struct Proposer::Round {
  std::optional<ExchangeReply> copy_reply;
  std::optional<ExchangeReply> witness_reply;
  bool is_copy_pending = true;
  bool is_witness_pending = true;
  TaskScope scope;

  bool has_copy_granted() const { return copy_reply && copy_reply->is_granted; }
};

Task<> Proposer::propose_handoff(Configuration successor) {
  FHV_CHECK(volume_.is_active_copy() && volume_.get_role() == Role::owner);
  co_await run_accept_phase({kHandoffBallot, std::move(successor)}, /*is_ballot_known=*/true);
  start_recovery();
}

void Proposer::start_round(Round& round, Action action, const Ballot& ballot,
                           const std::optional<Configuration>& successor) {
  for (const Member& peer : list_other_members()) {
    ExchangeRequest request = volume_.get_peers().make_exchange(peer, action);
    request.ballot = ballot;
    request.successor = successor;
    round.scope.spawn(collect_reply(round, peer, std::move(request)));
  }
}

Task<> Proposer::collect_reply(Round& round, Member peer, ExchangeRequest request) {
  const bool is_witness = peer.id == volume_.get_configuration().witness.id;
  // A copy that misses phase 1 is rotated out, for which neither a lost connection nor a slow link is a reason.
  const bool is_decisive = !is_witness && request.action == Action::prepare && !is_other_copy_unresponsive_;
  const Duration timeout = is_decisive ? kSlowPeerTimeout : kBallotTimeout;
  const Instant deadline = get_time() + timeout;
  Result<ExchangeReply> reply;
  for (int attempt = 0;; ++attempt) {
    const Instant send_time = get_time();
    reply =
        co_await volume_.get_peers().exchange(peer, request, is_other_copy_unresponsive_ ? kBallotTimeout : timeout);
    if (reply || reply.error().code == ErrorCode::timeout) break;
    const bool is_transient = is_transient_failure(reply.error(), get_time() - send_time);
    if (attempt == 0 && (is_decisive || is_transient)) continue;
    if (!is_decisive || !is_transient || is_other_copy_unresponsive_ || get_time() >= deadline) break;
    co_await sleep_until(send_time + kSlowReplyTime);
  }
  (is_witness ? round.is_witness_pending : round.is_copy_pending) = false;
  if (reply) {
    adopt_reply(*reply);
    (is_witness ? round.witness_reply : round.copy_reply) = std::move(*reply);
  }
  retry_.notify_all();
}

// This node's own promise or vote is the other half of the majority.
bool Proposer::has_majority(const Round& round) const {
  const bool is_last_member =
      std::ranges::all_of(list_other_members(), [&](const Member& peer) { return node_.is_retired(peer.id); });
  return round.has_copy_granted() || (round.witness_reply && round.witness_reply->is_granted) || is_last_member;
}

Task<> Proposer::run_recovery_ballot() {
  FHV_CHECK(is_copy(volume_.get_role()) && can_vote());
  const Ballot ballot = make_recovery_ballot(volume_.get_record(), highest_ballot_, node_.self);
  volume_.update_record([&](Record& record) { FHV_CHECK(promise_ballot(record, ballot)); });
  co_await node_.store.sync();

  Round round;
  start_round(round, Action::prepare, ballot, std::nullopt);
  const auto must_wait = [&] {
    const bool is_copy_excluded = is_other_copy_unresponsive_ || forced_failover_;
    if (round.is_copy_pending && (!is_copy_excluded || !has_majority(round))) return true;
    return round.is_witness_pending && (!has_majority(round) || forced_failover_);
  };
  while (must_wait()) {
    const bool is_slow = !co_await retry_.wait_for(kSlowReplyTime);
    if (is_slow && round.is_copy_pending) volume_.suspect_other_copy(/*has_waiting_client=*/false);
  }
  round.scope.cancel();
  if (!has_majority(round) || highest_ballot_ > ballot) co_return;
  const bool is_alone = !round.copy_reply && !round.witness_reply;
  if (is_alone) co_await wait_for_power_off_assertion();

  std::optional<Vote> highest_vote = volume_.get_record().vote;
  for (const std::optional<ExchangeReply>* reply : {&round.copy_reply, &round.witness_reply}) {
    if (!*reply || !(*reply)->is_granted || !(*reply)->vote) continue;
    if (!highest_vote || highest_vote->ballot < (*reply)->vote->ballot) highest_vote = (*reply)->vote;
  }
  std::optional<Configuration> successor;
  if (highest_vote) {
    successor = std::move(highest_vote->successor);
  } else {
    successor = co_await choose_successor(round);
  }
  // This follows the choice of a spare, so that it covers the inventory in which that was found.
  if (successor && is_alone) co_await confirm_last_member(volume_);
  if (successor) co_await run_accept_phase({ballot, std::move(*successor)}, round.has_copy_granted());
}

// A ballot that ends after a retirement's scan can make this copy the last member, unknown to that command (R21).
Task<> Proposer::wait_for_power_off_assertion() {
  const std::vector<Member> peers = list_other_members();
  const auto may_run = [&](const Member& peer) {
    return std::ranges::count(node_.intent.possibly_running_nodes, peer.id) > 0;
  };
  // A claim is only cancelled.
  while (volume_.get_configuration().generation > 0 && std::ranges::all_of(peers, may_run)) {
    log_message(LogLevel::warning,
                "volume '{0}': the retired {1} and {2} can be serving it: stop them for good, and run "
                "'fhv node retire {1} {2} --powered-off'",
                volume_.get_name(), peers.front().name, peers.back().name);
    co_await node_.intent_changed.wait();
  }
}

Task<> Proposer::replace_retired_copies(std::string initiator) {
  co_await wait_for_power_off_assertion();
  co_await confirm_last_member(volume_);
  // No other member can vote any more, so the successor is this vote's if there is one, and needs no ballot.
  if (const std::optional<Vote>& vote = volume_.get_record().vote) co_await volume_.learn(vote->successor);
  // The copies can have committed mutations that this node has not heard of, so at least one counts as lost.
  const Sequence known_sequence =
      std::max(volume_.get_configuration().start_sequence, volume_.get_committed_sequence());
  Configuration successor = draft_successor(volume_.get_record(), known_sequence + 1);
  successor.witness = std::exchange(successor.owner, node_.self);
  successor.stopped_since = successor.generation;
  finish_successor(successor, {Cause::failover, std::move(initiator), get_unix_milliseconds()});
  co_await volume_.learn(std::move(successor));
}

LossRecord Proposer::make_loss_record(const Round& round) const {
  const Member& listed_self = get_member(volume_.get_configuration(), volume_.get_role());
  LossRecord record{.is_extent_unknown = true,
                    .lost_logs = {{listed_self.id, listed_self.boot, list_lost_positions()}}};
  const Member& other_copy = volume_.get_other_copy();
  if (round.copy_reply) record.lost_logs.push_back({other_copy.id, other_copy.boot, round.copy_reply->lost_positions});
  return record;
}

bool Proposer::can_store_loss_record(const std::optional<Member>& spare) const {
  if (node_.intent.common_node_level >= FeatureLevel::release_0_6) return true;
  std::vector<Member> readers = list_other_members();
  std::ranges::copy(volume_.get_configuration().backfill_sources, std::back_inserter(readers));
  if (spare) readers.push_back(*spare);
  return std::ranges::all_of(readers, [&](const Member& reader) {
    return upgraded_peers_.contains(reader.id) || node_.is_retired(reader.id);
  });
}

Task<std::optional<Configuration>> Proposer::choose_successor(const Round& round) {
  const Configuration& current = volume_.get_configuration();
  RecoveryInput input{.proposer = {node_.self, get_copy_report(volume_.get_copy())},
                      .adopted_sequence = adopted_sequence_,
                      .is_other_copy_retired = node_.is_retired(volume_.get_other_copy().id),
                      .committed_sequence = volume_.get_committed_sequence(),
                      .holds_every_commit = volume_.holds_every_commit(),
                      .was_mirror_complete = is_mirror_complete(volume_),
                      .has_covering_disk = covers_lost_log()};
  if (may_both_copies_lack_commits()) input.new_loss = make_loss_record(round);
  if (round.witness_reply) input.witness = round.witness_reply->node;
  // A forced failover without the witness would leave no second copy, and a loss needs both copies' disks.
  const bool is_forced = forced_failover_ && input.witness && !input.new_loss && !has_unknown_loss(current);
  if (round.copy_reply && !is_forced) {
    input.other_copy = {round.copy_reply->node, round.copy_reply->copy};
    input.has_covering_disk |= round.copy_reply->covers_lost_log;
  } else {
    const bool is_incomplete = input.proposer.copy.complete_through < get_final_sequence(current, input);
    if (is_incomplete) input.base_holder = co_await find_base_holder();
    const bool needs_spare =
        is_incomplete && !input.holds_every_commit
            ? !input.witness && input.is_other_copy_retired
            : current.generation > 0 && !can_witness_become_mirror(node_, current, round.witness_reply);
    std::vector<PeerDrain> witness_drains;
    if (round.witness_reply) witness_drains = round.witness_reply->requested_drains;
    if (is_forced && forced_failover_->spare) {
      input.spare = forced_failover_->spare;
      if (!co_await reserve_role(volume_, *input.spare)) {
        forced_failover_.reset();  // The next ballot keeps both copies.
        co_return std::nullopt;
      }
    } else if (needs_spare) {
      input.spare = co_await find_spare(node_, current, !input.witness, std::move(witness_drains));
      if (input.spare && !co_await reserve_role(volume_, *input.spare)) co_return std::nullopt;
    } else if (!is_incomplete && !is_forced && current.generation > 0 &&
               get_witness_proximity(node_, current) == Proximity::same_rack) {
      input.spare = co_await reserve_spare_in_other_rack(volume_, std::move(witness_drains));
    }
  }
  input.can_store_loss_record = can_store_loss_record(input.spare);
  std::optional<Configuration> successor = draft_recovery_successor(volume_.get_record(), input);
  if (!successor) {
    if (is_forced) forced_failover_.reset();  // The base holder has failed, so the next ballot keeps both copies.
    co_return std::nullopt;
  }
  if (!input.other_copy && !successor->is_deleted) {
    const Member replacement = successor->owner.id == node_.self.id ? successor->mirror : successor->owner;
    Topology(node_.transport.list_nodes(), current, {replacement.name})
        .separate_witness(*successor, volume_.get_other_copy(), replacement);
    if (!input.spare && round.witness_reply && !round.witness_reply->can_host_copy) {
      discard_uncommitted_tail(volume_, *successor);
      apply_committed_tail(volume_, *successor);
      discard_unconfirmed_tail(volume_, *successor);
    }
  }

  std::uint64_t& lost_count = successor->reported_loss.mutation_count;
  lost_count = std::max(lost_count, volume_.get_branch_guard().get_lacked_mutation_count());

  Provenance provenance{Cause::failover, node_.self.name, get_unix_milliseconds()};
  if (successor->is_deleted) {
    provenance.cause = Cause::deletion;
  } else if (input.other_copy) {
    const bool has_same_boots = volume_.is_in_listed_boot() && input.other_copy->member == volume_.get_other_copy();
    provenance.cause = has_same_boots ? Cause::recovery : Cause::restart;
  } else if (is_forced) {
    provenance.initiator = forced_failover_->initiator;
    if (forced_failover_->is_planned) provenance.cause = Cause::maintenance;
    if (!forced_failover_->allows_return) successor->displacement.reset();
    if (successor->displacement && successor->displacement != current.displacement)
      successor->displacement->is_planned = forced_failover_->is_planned;
  }
  finish_successor(*successor, provenance);
  co_return successor;
}

Task<std::optional<RecoveryCandidate>> Proposer::find_base_holder() {
  std::vector<Task<Result<ExchangeReply>>> queries;
  const Member& other_copy = volume_.get_other_copy();
  for (const Member& source : volume_.get_configuration().backfill_sources) {
    // A holder on this host would put both copies on it. That is better only than giving up its data.
    const Topology topology(node_.transport.list_nodes(), volume_.get_configuration(), {source.name});
    const bool costs_host =
        topology.is_same_host(source.name, node_.self.name) && !topology.is_same_host(other_copy.name, node_.self.name);
    if (!costs_host || node_.is_retired(other_copy.id)) queries.push_back(volume_.get_peers().notify_peer(source));
  }
  std::optional<RecoveryCandidate> best;
  for (const Result<ExchangeReply>& reply : co_await await_all(std::move(queries))) {
    if (reply && reply->copy.complete_through > (best ? best->copy.complete_through : Sequence{}))
      best = {reply->node, reply->copy};
  }
  co_return best;
}

Task<> Proposer::wait_for_copy_or_keepers(const Round& round) {
  const Instant deadline = get_time() + kCopyVoteDelay;
  while (round.is_copy_pending && co_await retry_.wait_until(deadline)) {
  }
  if (round.has_copy_granted()) co_return;
  TaskScope publication;
  bool is_published = false;
  publication.spawn([](Task<> task, bool& is_finished, Signal& finished) -> Task<> {
    co_await task;
    is_finished = true;
    finished.notify_all();
  }(node_.disk_check.publish_position(volume_.get_configuration().witness.name), is_published, retry_));
  while (!round.has_copy_granted() && !is_published) co_await retry_.wait();
}

// Two confirmed copies resume without the witness. So the other copy or the keepers must know of a recovery ballot
// before the witness votes in it, and of any vote before its result is declared (R28).
Task<> Proposer::run_accept_phase(Vote vote, bool is_ballot_known) {
  const Configuration& current = volume_.get_configuration();
  FHV_CHECK(is_successor(vote.successor, current));
  bool has_voted = false;
  volume_.update_record([&](Record& record) { has_voted = accept_vote(record, vote); });
  if (!has_voted) co_return;
  if (is_ballot_known) {
    co_await node_.store.sync();
  } else {
    co_await node_.disk_check.publish_position(current.witness.name);
  }
  const HistoryEntry& entry = vote.successor.history.back();
  const bool is_move = vote.ballot == kHandoffBallot && entry.move;
  if (is_move) node_.observe_step("release");

  Round round;
  start_round(round, Action::accept, vote.ballot, vote.successor);
  while (!has_majority(round) && (round.is_copy_pending || round.is_witness_pending)) co_await retry_.wait();
  if (!has_majority(round)) co_return;
  if (is_ballot_known) {
    co_await wait_for_copy_or_keepers(round);
    // Two reverted machines could otherwise revive this generation for a second.
    node_.disk_check.start_publication();
  }
  if (is_move) node_.observe_step("commit");
  if (entry.cause == Cause::failover && entry.initiator == node_.self.name) ++node_.failover_count;

  FHV_CHECK(is_sealed(volume_.get_record()) && volume_.get_record().promise >= vote.ballot);
  const Configuration& next = vote.successor;
  std::vector<Member> recipients{next.owner, next.mirror, next.witness};
  std::ranges::copy(list_other_members(), std::back_inserter(recipients));
  std::ranges::copy(next.backfill_sources, std::back_inserter(recipients));
  volume_.get_peers().announce_after_install(std::move(recipients));
  co_await volume_.learn(next);
}

}  // namespace fhv
