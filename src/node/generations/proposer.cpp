// When a member catches up and starts recovery.

#include "node/generations/proposer.h"

#include <ranges>

#include "base/log.h"
#include "io/timeouts.h"
#include "node/generations/fleet_query.h"
#include "node/roles/owner_role.h"
#include "ownership/unknown_loss.h"

namespace fhv {
namespace {

constexpr Duration kCatchUpTimeout = 2s;
// Each timeout doubles the next. An overloaded node would otherwise discard every reply, and repeat every request.
constexpr Duration kMaxCatchUpTimeout = 32s;
constexpr Duration kOutcomeTimeout = 1s;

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

void Proposer::force_failover(std::string initiator, bool is_planned, bool allows_return, std::optional<Member> spare) {
  forced_failover_ = {std::move(initiator), is_planned, allows_return, std::move(spare)};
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

DiskState Proposer::get_disk_state() const {
  return node_.disk_check.get_state(get_member(volume_.get_configuration(), volume_.get_role()).boot);
}

std::vector<LostPosition> Proposer::list_lost_positions() const {
  return fhv::list_lost_positions(node_.disk_check.get_boots(),
                                  get_member(volume_.get_configuration(), volume_.get_role()).boot);
}

bool Proposer::covers_lost_log() const {
  const LostLog* log = find_lost_log(volume_.get_configuration(), node_.self.id);
  return log != nullptr && covers_lost_positions(node_.disk_check.get_boots(), *log);
}

std::optional<Proposer::MemberReport> Proposer::find_report(const Member& member) const {
  if (member.id == node_.self.id)
    return MemberReport{volume_.is_in_listed_boot(), volume_.get_record().is_relearned, get_disk_state()};
  const auto report = peer_reports_.find(member.id);
  return report == peer_reports_.end() ? std::nullopt : std::optional(report->second);
}

bool Proposer::is_confirmed(const Member& member) const {
  const std::optional<MemberReport> report = find_report(member);
  return report && !report->is_relearned && report->disk_state == DiskState::confirmed;
}

// A claim and a stopped generation commit nothing.
bool Proposer::may_both_copies_lack_commits() const {
  const auto may_lack_commits = [&](const Member& copy) {
    const std::optional<MemberReport> report = find_report(copy);
    return !report || report->disk_state == DiskState::rolled_back;
  };
  const Configuration& current = volume_.get_configuration();
  return current.generation > 0 && current.stopped_since == 0 && may_lack_commits(current.owner) &&
         may_lack_commits(current.mirror);
}

// R13
Task<> Proposer::catch_up_from_all_members(Future<Done> finished) {
  const Configuration& current = volume_.get_configuration();
  const std::size_t initial_retired_count = node_.intent.retired_nodes.size();
  const auto count_excluded_peers = [&] {
    return std::ranges::count_if(list_other_members(), [&](const Member& peer) { return node_.is_excluded(peer.id); });
  };
  const auto initial_excluded_count = count_excluded_peers();
  TaskScope queries;
  for (const Member& peer : list_other_members()) queries.spawn(catch_up_from(peer));
  co_await queries.join();
  const auto listed_count = std::ranges::count_if(std::views::values(peer_reports_), &MemberReport::is_in_listed_boot);
  if (listed_count == 2) co_return finished.set_value({});
  co_await node_.disk_check.get_initial_check();
  if (is_confirmed(current.owner) && is_confirmed(current.mirror)) co_return finished.set_value({});

  std::vector<MemberReport> reports;
  std::set<std::string> answered_names;
  for (const Member& member : {current.owner, current.mirror, current.witness}) {
    const std::optional<MemberReport> report = find_report(member);
    if (!report) continue;
    reports.push_back(*report);
    answered_names.insert(member.name);
  }
  const auto original_count = std::ranges::count(reports, false, &MemberReport::is_relearned);
  const auto rolled_back_count = std::ranges::count(reports, DiskState::rolled_back, &MemberReport::disk_state);
  const auto unchecked_count = std::ranges::count(reports, DiskState::unchecked, &MemberReport::disk_state);
  // Otherwise two disks, or one, could have revived this generation after the rest lost their later records. A peer in
  // its listed boot may have missed the whole generation, so one suffices only after a retirement, which scans the
  // fleet.
  const bool has_retired_peer =
      std::ranges::any_of(list_other_members(), [&](const Member& peer) { return node_.is_retired(peer.id); });
  const bool is_generation_confirmed =
      rolled_back_count < 2 && (original_count == 3 || (has_retired_peer && original_count == 2 && listed_count == 1));
  // The retirement that excluded a peer has just scanned the nodes that answer, and warned the operator of the rest.
  if (!is_generation_confirmed && count_excluded_peers() == initial_excluded_count)
    co_await query_fleet_for_successor(volume_, answered_names, initial_retired_count, rolled_back_count);
  // Two restarted members may both have old disks, and the third may have missed the end of the generation.
  if (is_generation_confirmed && rolled_back_count + unchecked_count > 0) co_await search_for_successor(volume_);
  finished.set_value({});
}

// R28: if the generation has a successor, one of two confirmed copies has a vote for it.
Task<> Proposer::catch_up_from_confirmed_copies(Future<Done> finished) {
  const Configuration& current = volume_.get_configuration();
  // A witness that does answer may know of later commits (R18), and any node of a ban (R21).
  while (!find_report(current.owner) || !find_report(current.mirror) ||
         !(find_report(current.witness) || silent_peers_.contains(current.witness.id))) {
    co_await catch_up_progress_.wait();
  }
  co_await node_.disk_check.get_initial_check();
  co_await node_.ban_fetcher.get_initial_fetch();
  // This node's own state is first, since waiting for it sends nothing.
  std::array copies{current.owner, current.mirror};
  if (volume_.get_role() == Role::mirror) std::swap(copies[0], copies[1]);
  for (const Member& copy : copies) {
    for (Backoff backoff(100ms, 3s); find_report(copy)->disk_state == DiskState::unrefuted;) {
      co_await sleep_for(backoff.draw_delay());
      if (copy.id != node_.self.id) co_await catch_up_from(copy);
    }
  }
  if (is_confirmed(current.owner) && is_confirmed(current.mirror)) finished.set_value({});
}

void Proposer::skip_member(NodeId peer) {
  skipped_peer_ = peer;
  catch_up_progress_.notify_all();
}

// R33: two current disks are a majority that remembers its votes, and one of them has every acknowledged write.
Task<> Proposer::catch_up_without_skipped_member(Future<Done> finished) {
  const Configuration& current = volume_.get_configuration();
  const auto is_settled = [&](const Member* member) {
    if (member->id == skipped_peer_) return silent_peers_.contains(member->id);
    const std::optional<MemberReport> report = find_report(*member);
    return report && report->disk_state != DiskState::rolled_back;
  };
  while (!skipped_peer_) co_await catch_up_progress_.wait();
  co_await node_.disk_check.get_initial_check();
  co_await node_.ban_fetcher.get_initial_fetch();
  // A keeper can have refuted the third member's disk since its first report.
  for (const Member& peer : list_other_members()) {
    if (peer.id != skipped_peer_) co_await catch_up_from(peer);
  }
  while (!std::ranges::all_of(std::array{&current.owner, &current.mirror, &current.witness}, is_settled))
    co_await catch_up_progress_.wait();
  finished.set_value({});
}

Task<> Proposer::wait_for_catch_up_turn() {
  co_await node_.catch_up_admission.admit_operation(WorkClass::repair, admitted_catch_up_);
  expedite_catch_up();
}

Task<> Proposer::run_catch_up() {
  TaskScope admission;
  admission.spawn(wait_for_catch_up_turn());
  co_await catch_up_due_;
  admission.cancel();
  const Future<Done> finished;
  TaskScope alternatives;
  alternatives.spawn(catch_up_from_all_members(finished));
  alternatives.spawn(catch_up_from_confirmed_copies(finished));
  alternatives.spawn(catch_up_without_skipped_member(finished));
  co_await finished;
  alternatives.cancel();
  has_caught_up_ = true;
  volume_.get_change_signal().notify_all();
  if (volume_.get_role() == Role::witness) {
    admitted_catch_up_.cancel();
    if (volume_.get_configuration().generation == 0) co_await run_claim_expiry();
    co_return;
  }
  // If both copies restarted, the owner goes first.
  co_await run_delayed_recovery(volume_.get_role() == Role::mirror ? draw_jitter(20ms) : 0ms);
}

Task<> Proposer::catch_up_from(Member peer) {
  Duration timeout = kCatchUpTimeout;
  for (Backoff backoff(50ms, 3s); !node_.is_retired(peer.id) && !node_.is_excluded(peer.id);) {
    const Result<ExchangeReply> reply =
        co_await volume_.get_peers().exchange(peer, volume_.get_peers().make_exchange(peer, Action::catch_up), timeout);
    if (reply) {
      volume_.update_record([&](Record& record) { adopt_votes(record, reply->promise, reply->vote); });
      adopt_reply(*reply);
      const bool is_listed = reply->node == peer;
      peer_reports_[peer.id] = {is_listed, reply->is_relearned, is_listed ? DiskState::confirmed : reply->disk_state};
      if (is_copy(find_role(volume_.get_configuration(), peer.id)))
        adopted_sequence_ = std::max(adopted_sequence_, reply->copy.last_sequence);
      catch_up_progress_.notify_all();
      co_return;
    }
    admitted_catch_up_.cancel();
    if (reply.error().code == ErrorCode::timeout) timeout = std::min(2 * timeout, kMaxCatchUpTimeout);
    // A peer that has banned this node may have continued alone.
    if (reply.error().code == ErrorCode::permission_denied) {
      silent_peers_.erase(peer.id);
    } else if (silent_peers_.insert(peer.id).second) {
      catch_up_progress_.notify_all();
    }
    const bool has_listed_copy = std::ranges::any_of(peer_reports_, [&](const auto& report) {
      return report.second.is_in_listed_boot && is_copy(find_role(volume_.get_configuration(), report.first));
    });
    // The listed copy holds every acknowledged write, and a successor that served without its vote has a third record,
    // which the fleet query finds (R21).
    // A claim holds no acknowledged write, so it needs no such copy.
    const bool may_skip_peer = has_listed_copy || volume_.get_configuration().generation == 0;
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
  if (reply.feature_level >= FeatureLevel::release_0_6) upgraded_peers_.insert(reply.node.id);
  volume_.learn_commit(reply.committed_sequence);
  volume_.learn_started_moves(reply.started_moves);
  if (!reply.is_detached && reply.aborted_moves.empty()) return;
  volume_.update_record([&](Record& record) {
    if (reply.is_detached) detach_record(record, reply.detaching_move);
    for (const MoveId move : reply.aborted_moves) add_aborted_move(record, move);
  });
}

bool Proposer::has_active_creator() const { return get_time() < claim_renewal_time_ + kCreatorTimeout; }

// The loss of a second disk would leave the claim without a majority, so this does not wait for its expiry.
Task<> Proposer::cancel_abandoned_claim_after_disk_loss() {
  while (!is_recovering_) {
    co_await sleep_for(kCreatorTimeout);
    for (const Member& peer : list_other_members()) {
      if (!has_active_creator() && co_await has_lost_disk(peer) && !has_active_creator()) start_recovery();
    }
  }
}

Task<> Proposer::run_claim_expiry() {
  if (is_copy(volume_.get_role())) volume_.spawn(cancel_abandoned_claim_after_disk_loss());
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
