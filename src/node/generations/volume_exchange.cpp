#include "node/generations/volume_exchange.h"

#include <set>

#include "base/log.h"
#include "base/try.h"
#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "node/generations/spare.h"
#include "node/identity/bans.h"
#include "node/moves/destination.h"
#include "node/roles/owner_role.h"
#include "node/volume.h"
#include "protocol/peer_drain.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kNotifyTimeout = 2s;
// A node that is unresponsive for longer learns from its own catch-up or an orchestrator.
constexpr Duration kAnnouncementTimeout = 4min;
constexpr Duration kFallbackDelay = 100ms;

// True if the owner of `configuration` was running and complete when that was chosen.
bool starts_at_once(const Configuration& configuration) {
  return follows_handoff(configuration) ||
         (!configuration.history.empty() && configuration.history.back().cause == Cause::witness_change);
}

std::unexpected<Error> make_branch_error(const Volume& volume, const std::string& peer_name) {
  return make_error(ErrorCode::wrong_state, "node {} has another history of volume '{}'", peer_name, volume.get_name());
}

// Like an old disk, a node of another branch has forgotten whatever it has promised or logged in this one.
ExchangeReply make_other_branch_report(const Member& node, FeatureLevel feature_level) {
  return {.node = node, .is_relearned = true, .disk_state = DiskState::rolled_back, .feature_level = feature_level};
}

}  // namespace

VolumeExchange::VolumeExchange(Volume& volume) : volume_(volume), node_(volume.get_node()) {}

ExchangeRequest VolumeExchange::make_exchange(const Member& peer, Action action) const {
  return {.receiver = peer.id,
          .sender = node_.self,
          .configuration = volume_.get_configuration(),
          .action = action,
          .started_moves = volume_.get_record().started_moves,
          .sends_release_requests = true};
}

Task<Result<ExchangeReply>> VolumeExchange::exchange(Member peer, ExchangeRequest request, Duration timeout) {
  FHV_TRY(co_return, node_.check_peer(peer));
  Result<ExchangeReply> received = co_await node_.transport.call(peer.name, request, {.timeout = timeout});
  FHV_TRY(co_return, node_.check_peer(peer));
  if (!received && received.error().code == ErrorCode::permission_denied) node_.ban_fetcher.fetch_from(peer.name);
  if (received) observe_live_peer(node_, received->node);
  if (received) volume_.get_branch_guard().handle_conflicts(received->conflicts);
  if (!received || !received->later_configuration) co_return received;
  co_await volume_.learn(std::move(*received->later_configuration));
  if (request.action != Action::catch_up) co_return make_branch_error(volume_, peer.name);
  co_return make_other_branch_report(received->node, received->feature_level);
}

Task<Result<ExchangeReply>> VolumeExchange::notify_peer(const Member& peer) {
  return exchange(peer, make_exchange(peer, Action::notify), kNotifyTimeout);
}

Task<> VolumeExchange::find_later_generation() {
  const Configuration& configuration = volume_.get_configuration();
  TaskScope queries;
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness}) {
    if (member.id != node_.self.id) std::ignore = start_task(queries, notify_peer(member));
  }
  co_await queries.join();
}

void VolumeExchange::start_announcement(const Member& peer, std::vector<Member> fallbacks) {
  volume_.spawn(run_announcement(peer, std::move(fallbacks)));
}

void VolumeExchange::announce_generation() {
  const Configuration& configuration = volume_.get_configuration();
  const bool is_owner = volume_.get_owner() != nullptr;
  std::vector<Member> recipients = std::exchange(pending_announcements_, {});
  if (is_owner && configuration.generation > 0) recipients.insert(recipients.begin(), configuration.witness);
  std::set<NodeId> announced{node_.self.id};
  const auto add_recipient = [&](const Member& peer) {
    return std::ranges::count(recipients, peer.id, &Member::id) > 0 && announced.insert(peer.id).second;
  };
  // An owner informs its mirror and its witness itself, so they need no announcement unless it is late.
  if (starts_at_once(configuration)) {
    if (is_owner) {
      if (add_recipient(configuration.mirror)) volume_.spawn(announce_unless_active());
    } else if (add_recipient(configuration.owner)) {
      std::vector<Member> fallbacks;
      for (const Member& member : {configuration.mirror, configuration.witness}) {
        if (add_recipient(member)) fallbacks.push_back(member);
      }
      start_announcement(configuration.owner, std::move(fallbacks));
    }
  }
  for (const Member& peer : recipients) {
    const bool is_own_witness = is_owner && peer.id == configuration.witness.id;
    if (add_recipient(peer)) volume_.spawn(run_announcement(peer, {}, is_own_witness));
  }
}

Task<> VolumeExchange::announce_unless_active() {
  co_await sleep_for(kFallbackDelay);
  if (!volume_.get_owner()->is_active()) start_announcement(volume_.get_configuration().mirror, {});
}

Task<> VolumeExchange::run_announcement(Member peer, std::vector<Member> fallbacks, bool is_persistent) {
  TaskScope scope;
  const Future<bool> has_answered = start_task(scope, announce_to(std::move(peer), is_persistent));
  if (!fallbacks.empty() && !(co_await has_answered.wait_for(kFallbackDelay) && has_answered.get_value())) {
    for (const Member& fallback : fallbacks) start_announcement(fallback, {});
  }
  co_await scope.join();
}

Task<bool> VolumeExchange::announce_to(Member peer, bool is_persistent) {
  Backoff backoff(50ms, 30s);
  const Instant deadline = is_persistent ? Instant::max() : get_time() + kAnnouncementTimeout;
  for (int attempt = 0; get_time() < deadline && node_.check_peer(peer); ++attempt) {
    const Result<ExchangeReply> reply = co_await notify_peer(peer);
    OwnerRole* owner = volume_.get_owner();
    if (reply && owner != nullptr && peer.id == volume_.get_configuration().witness.id)
      owner->confirm_witness(reply->node);
    if (!reply && attempt == 0) co_await copy_deletion_record();
    if (reply || reply.error().code == ErrorCode::wrong_node) co_return reply.has_value();
    if (is_connection_failure(reply.error().code)) co_await node_.monitor.wait_for_answer(peer, deadline);
    co_await sleep_for(backoff.draw_delay());
  }
  co_return false;
}

// Substitutes for a member that misses a deletion, so that old disks of the other two do not revive the volume (R13).
Task<> VolumeExchange::copy_deletion_record() {
  const Configuration& configuration = volume_.get_configuration();
  if (!configuration.is_deleted || configuration.generation == 1) co_return;
  if (const std::optional<Member> spare = co_await find_spare(node_, configuration, true)) co_await notify_peer(*spare);
}

Task<Result<ExchangeReply>> VolumeExchange::handle_exchange(ExchangeRequest request) {
  observe_live_peer(node_, request.sender);
  volume_.install(request.configuration);
  BranchGuard& guard = volume_.get_branch_guard();
  if (guard.refuse_configuration(request.configuration)) {
    ExchangeReply report = make_other_branch_report(node_.self, kFeatureLevel);
    report.conflicts = guard.list_conflicts();
    if (request.action != Action::catch_up || report.conflicts.empty())
      co_return make_branch_error(volume_, request.sender.name);
    co_await node_.store.sync();
    co_return report;
  }
  ExchangeReply reply{.node = node_.self, .feature_level = kFeatureLevel};
  if (request.configuration.generation < volume_.get_configuration().generation) {
    reply.later_configuration = volume_.get_configuration();
  } else {
    guard.handle_conflicts(request.conflicts);
    if (request.aborted_move) volume_.get_destination().end_move(request.aborted_move);
    reply.is_granted = perform_action(request);
    if (volume_.get_role() != Role::none) volume_.learn_started_moves(request.started_moves);
    const Record& record = volume_.get_record();
    FHV_CHECK(!record.vote || record.vote->ballot <= record.promise);
    reply.promise = record.promise;
    if (request.action == Action::catch_up || request.action == Action::prepare) reply.vote = record.vote;
    if (request.action == Action::prepare) reply.requested_drains = list_requested_drains(node_.intent);
    reply.copy = get_copy_report(volume_.get_copy());
    reply.is_complete = volume_.is_active_copy() && volume_.is_complete();
    reply.is_detached = record.is_detached;
    reply.detaching_move = record.detaching_move;
    reply.can_host_copy = node_.can_host_copy();
    reply.accepts_roles = !node_.is_cordoned() && !is_peer_drained(node_.intent, node_.self, nullptr);
    reply.aborted_moves = record.aborted_moves;
    reply.started_moves = record.started_moves;
    reply.is_relearned = record.is_relearned;
    if (const Proposer* proposer = volume_.get_proposer()) {
      reply.disk_state = proposer->get_disk_state();
      if (request.action == Action::prepare) {
        reply.lost_positions = proposer->list_lost_positions();
        reply.covers_lost_log = proposer->covers_lost_log();
      }
    }
    reply.committed_sequence = volume_.get_committed_sequence();
    reply.gaps = volume_.get_copy().gaps;
    if (request.tail_after)
      reply.tail = list_tail(volume_.get_copy(), *request.tail_after, volume_.get_configuration().start_sequence);
  }
  const bool is_move_vote = reply.is_granted && request.action == Action::accept && request.ballot == kHandoffBallot &&
                            is_copy(volume_.get_role()) && request.successor->history.back().move;
  co_await node_.store.sync();
  if (is_move_vote) node_.observe_step("fence");
  co_return reply;
}

bool VolumeExchange::perform_action(const ExchangeRequest& request) {
  const Role sender_role = find_role(volume_.get_configuration(), request.sender.id);
  Proposer* proposer = volume_.get_proposer();
  OwnerRole* owner = volume_.get_owner();
  const bool is_mirror = volume_.get_mirror() != nullptr;
  if (proposer == nullptr || sender_role == Role::none) return false;
  proposer->handle_contact(request.sender);
  if (request.action != Action::notify) proposer->expedite_catch_up();
  if (owner != nullptr && sender_role == Role::witness) owner->observe_witness(request.sender);
  const bool is_from_own_owner = is_mirror && volume_.is_active_copy() && sender_role == Role::owner;
  bool is_granted = true;
  switch (request.action) {
    case Action::notify:
      if (owner != nullptr && request.is_sender_complete && request.sender == volume_.get_configuration().mirror) {
        owner->mark_mirror_complete();
      }
      return true;
    case Action::detach:
      if (!is_from_own_owner) return false;
      volume_.update_record([&](Record& record) { detach_record(record, request.detaching_move); });
      return true;
    case Action::abort:
      if (!is_from_own_owner) return false;
      volume_.update_record([&](Record& record) { add_aborted_move(record, request.aborted_move); });
      return true;
    case Action::catch_up:
      // Otherwise a delayed reply from the sender's earlier boot could complete a write that this answer omits.
      if (!is_copy(sender_role) || !is_copy(volume_.get_role())) return true;
      if (!is_sealed(volume_.get_record())) volume_.update_record(seal_record);
      break;
    case Action::prepare:
      if (!proposer->can_vote() || !is_copy(sender_role)) return false;
      volume_.update_record([&](Record& record) { is_granted = promise_ballot(record, request.ballot); });
      break;
    case Action::accept:
      if (!proposer->can_vote() || !is_copy(sender_role) || !request.successor ||
          !is_successor(*request.successor, volume_.get_configuration())) {
        return false;
      }
      volume_.update_record(
          [&](Record& record) { is_granted = accept_vote(record, {request.ballot, *request.successor}); });
      // The owner commits every mutation before a handoff, so a swap need not send the tail back.
      if (is_mirror && request.ballot == kHandoffBallot) {
        apply_committed(node_.store, volume_.get_configuration().volume, request.successor->start_sequence);
      }
      break;
    default:
      return false;
  }
  proposer->await_outcome();
  return is_granted;
}

}  // namespace fhv
