// The exchange of configurations and votes between a volume's members.

#include "base/log.h"
#include "base/try.h"
#include "node/bans.h"
#include "node/destination.h"
#include "node/lost_tail.h"
#include "node/owner_role.h"
#include "node/proposer.h"
#include "node/volume.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kNotifyTimeout = 2s;
// About four minutes of attempts. A node that misses all of them learns from its own catch-up or an orchestrator.
constexpr int kAnnouncementAttemptCount = 16;

}  // namespace

ExchangeRequest Volume::make_exchange(const Member& peer, Action action) const {
  return {.receiver = peer.id, .sender = node_.self, .configuration = get_configuration(), .action = action};
}

Task<Result<ExchangeReply>> Volume::exchange(Member peer, ExchangeRequest request, Duration timeout) {
  FHV_TRY(co_return, node_.check_peer(peer));
  Result<ExchangeReply> received = co_await node_.transport.call(peer.name, request, {.timeout = timeout});
  FHV_TRY(co_return, node_.check_peer(peer));
  if (!received && received.error().code == ErrorCode::permission_denied) node_.ban_fetcher.fetch_from(peer.name);
  if (received) observe_live_peer(node_, received->node);
  if (received && received->later_configuration) co_await learn(std::move(*received->later_configuration));
  co_return received;
}

Task<Result<ExchangeReply>> Volume::notify_peer(const Member& peer) {
  return exchange(peer, make_exchange(peer, Action::notify), kNotifyTimeout);
}

Task<> Volume::announce_to(Member peer, bool is_persistent) {
  Backoff backoff(50ms, 30s);
  for (int attempt = 0; (is_persistent || attempt < kAnnouncementAttemptCount) && node_.check_peer(peer); ++attempt) {
    const Result<ExchangeReply> reply = co_await notify_peer(peer);
    if (reply && owner_ && peer.id == get_configuration().witness.id) owner_->confirm_witness(reply->node);
    if (reply || reply.error().code == ErrorCode::wrong_node) co_return;
    co_await sleep_for(backoff.draw_delay());
  }
}

Task<Result<ExchangeReply>> Volume::handle_exchange(ExchangeRequest request) {
  observe_live_peer(node_, request.sender);
  install(request.configuration);
  ExchangeReply reply{.node = node_.self};
  if (request.configuration.generation < get_configuration().generation) {
    reply.later_configuration = get_configuration();
  } else {
    if (request.aborted_move) destination_->end_move(request.aborted_move);
    reply.is_granted = perform_action(request);
    FHV_CHECK(!record_.vote || record_.vote->ballot <= record_.promise);
    reply.promise = record_.promise;
    if (request.action == Action::catch_up || request.action == Action::prepare) reply.vote = record_.vote;
    reply.copy = get_copy_report(get_copy());
    reply.is_complete = is_active_copy() && is_complete();
    reply.is_detached = record_.is_detached;
    reply.detaching_move = record_.detaching_move;
    reply.can_host_copy = node_.can_host_copy();
    reply.aborted_moves = record_.aborted_moves;
    reply.is_relearned = record_.is_relearned;
    reply.committed_sequence = get_committed_sequence();
    reply.gaps = get_copy().gaps;
    if (request.tail_after) reply.tail = list_tail(get_copy(), *request.tail_after, get_configuration().start_sequence);
  }
  const bool is_move_vote = reply.is_granted && request.action == Action::accept && request.ballot == kHandoffBallot &&
                            is_copy(get_role()) && request.successor->history.back().move;
  co_await node_.store.sync();
  if (is_move_vote) node_.observe_step("fence");
  co_return reply;
}

bool Volume::perform_action(const ExchangeRequest& request) {
  const Role sender_role = find_role(get_configuration(), request.sender.id);
  if (!proposer_ || sender_role == Role::none) return false;
  proposer_->handle_contact(request.sender);
  if (owner_ && sender_role == Role::witness) owner_->observe_witness(request.sender);
  bool is_granted = true;
  switch (request.action) {
    case Action::notify:
      if (owner_ && request.is_sender_complete && request.sender == get_configuration().mirror) {
        owner_->mark_mirror_complete();
      }
      return true;
    case Action::detach:
      if (!mirror_ || !is_active_copy() || sender_role != Role::owner) return false;
      update_record([&](Record& record) { detach_record(record, request.detaching_move); });
      return true;
    case Action::catch_up:
      // Otherwise a delayed reply from the sender's earlier boot could complete a write that this answer omits.
      if (!is_copy(sender_role) || !is_copy(get_role())) return true;
      if (!is_sealed(record_)) update_record(seal_record);
      break;
    case Action::prepare:
      if (!proposer_->can_vote() || !is_copy(sender_role)) return false;
      update_record([&](Record& record) { is_granted = promise_ballot(record, request.ballot); });
      break;
    case Action::accept:
      if (!proposer_->can_vote() || !is_copy(sender_role) || !request.successor ||
          !is_successor(*request.successor, get_configuration())) {
        return false;
      }
      update_record([&](Record& record) { is_granted = accept_vote(record, {request.ballot, *request.successor}); });
      // The owner commits every mutation before a handoff, so a swap need not send the tail back.
      if (mirror_ && request.ballot == kHandoffBallot) {
        apply_committed(node_.store, get_configuration().volume, request.successor->start_sequence);
      }
      break;
    default:
      return false;
  }
  proposer_->await_outcome();
  return is_granted;
}

}  // namespace fhv
