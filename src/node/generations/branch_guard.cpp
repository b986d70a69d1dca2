#include "node/generations/branch_guard.h"

#include <set>

#include "base/log.h"
#include "base/try.h"
#include "node/generations/content_changes.h"
#include "node/generations/proposer.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kPeerTimeout = 2s;
// Each generation serves for this long. The mirror's is longer, so that the two copies' ballots seldom collide.
constexpr Duration kOwnerDelay = 20ms, kMirrorDelay = 200ms;
// The rival can choose a few successors before it learns of an operator's choice, such as the one that stops it.
constexpr Generation kChoiceMargin = 8;

bool is_stopped(const Configuration& configuration) { return configuration.reported_loss.mutation_count > 0; }

// True if the successor of `own` in `other` began with all that both copies held. A copy that holds more has returned
// with another disk, and need not know whether its tail was acknowledged.
bool has_both_copies_report(const Configuration& own, const Configuration& other) {
  const auto successor = std::ranges::find(other.history, own.generation + 1, &HistoryEntry::generation);
  return successor != other.history.end() && successor->cause == Cause::restart;
}

// The nodes that may hold data of `configuration`, or must vote for its successor.
std::vector<Member> list_holders(const Configuration& configuration) {
  std::vector<Member> holders{configuration.owner, configuration.mirror, configuration.witness};
  for (const Member& source : configuration.backfill_sources) {
    if (source.id != configuration.witness.id) holders.push_back(source);
  }
  return holders;
}

}  // namespace

const Configuration* BranchGuard::find_rival() const {
  const std::vector<Configuration>& rivals = volume_.get_record().rivals;
  return rivals.empty() ? nullptr : &rivals.front();
}

void BranchGuard::store_rival(const Configuration& rival) {
  const Configuration* stored = find_rival();
  if (stored == nullptr || stored->generation < rival.generation)
    volume_.update_record([&](Record& record) { record.rivals = {rival}; });
}

Sequence BranchGuard::get_highest_held() const { return get_copy_report(volume_.get_copy()).highest_held; }

bool BranchGuard::is_revived(const Fork& fork) const { return fork.is_own_later || volume_.is_in_listed_boot(); }

std::optional<Fork> BranchGuard::find_defended_fork(const Configuration& other) const {
  const Configuration& own = volume_.get_configuration();
  if (other.generation < own.generation || own.is_deleted || has_yielded_) return std::nullopt;
  if (volume_.get_node().is_self_banned()) return std::nullopt;
  if (const Configuration* rival = find_rival(); rival != nullptr && has_accepted_loss_since(*rival, other))
    return std::nullopt;
  const Sequence highest_held = get_highest_held();
  const Sequence committed = is_copy(volume_.get_role()) && has_both_copies_report(own, other)
                                 ? highest_held
                                 : std::max(own.committed_sequence, volume_.get_committed_sequence());
  const std::optional<Fork> fork = find_divergence(own, other, std::min(committed, highest_held));
  if (!fork) return std::nullopt;
  const bool differs_in_generations = fork->evidence == Fork::Evidence::generations;
  // A deletion is an operator's decision, unless the members have forgotten it.
  if (other.is_deleted && !(differs_in_generations && is_revived(*fork))) return std::nullopt;
  if (fork->evidence == Fork::Evidence::mutations && other.reported_loss.accepted_generation > own.generation &&
      !volume_.is_in_listed_boot())
    return std::nullopt;
  if (is_stopped_since_fork(own, *fork) && differs_in_generations) return std::nullopt;
  if (replaceable_position_ == HistoryPosition{other.generation, highest_held}) return std::nullopt;

  const Role role = volume_.get_role();
  // The witness may not have heard of a write, and a copy that has one needs its vote.
  if (role == Role::witness && (is_revived(*fork) || fork->evidence == Fork::Evidence::none)) return fork;
  if (!is_copy(role) && highest_held == 0) return std::nullopt;
  return is_sharded(own.properties) || has_own_mutations(own, *fork, highest_held) ? fork : std::nullopt;
}

bool BranchGuard::refuse_configuration(const Configuration& other) {
  const std::optional<Fork> fork = find_defended_fork(other);
  if (!fork) return false;
  // The other branch may have the later writes, and its copies may be down.
  if (!is_revived(*fork)) lacked_count_ = std::max<std::uint64_t>(lacked_count_, 1);
  if (held_fork_) store_rival(other);
  if (!std::exchange(is_resolving_, true)) volume_.spawn(resolve_fork(other, *fork));
  return true;
}

void BranchGuard::start_generation() {
  has_yielded_ = is_resolving_ = false;
  lacked_count_ = own_count_ = 0;
  held_fork_.reset();
  replaceable_position_.reset();
  if (const Configuration* rival = find_rival()) refuse_configuration(Configuration(*rival));
}

std::vector<BranchConflict> BranchGuard::list_conflicts() const {
  if (!held_fork_) return {};
  return {{volume_.get_configuration(), own_count_}};
}

void BranchGuard::handle_conflicts(const std::vector<BranchConflict>& conflicts) {
  const Configuration& own = volume_.get_configuration();
  for (const BranchConflict& conflict : conflicts) {
    if (own.is_deleted || conflict.configuration.volume != own.volume) continue;
    store_rival(conflict.configuration);
    if (is_stopped(own) || !is_copy(volume_.get_role())) continue;
    if (std::exchange(lacked_count_, std::max<std::uint64_t>(conflict.mutation_count, 1)) == 0) {
      log_message(LogLevel::error,
                  "volume '{}': generation {} of another history has {} mutations that this one lacks; I/O stops",
                  volume_.get_name(), conflict.configuration.generation, lacked_count_);
    }
    volume_.get_proposer()->start_recovery();
  }
}

bool BranchGuard::may_differ_from(Generation generation) const {
  if (find_rival() == nullptr) return false;
  return is_resolving_ || generation < volume_.get_configuration().generation ||
         (is_copy(volume_.get_role()) && !volume_.is_in_listed_boot());
}

BranchState BranchGuard::get_state() const {
  if (!held_fork_) return BranchState::none;
  return is_revived(*held_fork_) ? BranchState::revived : BranchState::forgotten;
}

// If this ends without a result, the next refusal repeats it.
Task<> BranchGuard::resolve_fork(Configuration other, Fork fork) {
  const Configuration& own = volume_.get_configuration();
  const bool is_later = other.generation > own.generation;
  // The volume serves during the check, so `learn` refuses if a mutation has been logged since.
  const HistoryPosition position{other.generation, volume_.get_copy().get_last_sequence()};
  bool has_writes = co_await has_own_writes(fork);
  if (has_writes) {
    has_yielded_ = !volume_.is_in_listed_boot() && is_loss_of_branch_accepted(own, other, fork) &&
                   co_await has_running_majority(other);
  } else if (!is_copy(volume_.get_role())) {
    const bool may_be_forgotten = !fork.is_own_later || !volume_.is_in_listed_boot();
    const bool can_follow =
        (may_be_forgotten && co_await has_running_majority(other)) || co_await consult_copies(other);
    has_writes = can_follow && co_await is_last_to_know_writes(other, fork);
    has_yielded_ = can_follow && !has_writes;
  } else if (is_later && co_await is_replaceable_by(other)) {
    replaceable_position_ = position;
    is_resolving_ = false;
    co_return co_await volume_.learn(std::move(other));
  }
  if (has_yielded_ || (!has_writes && !is_copy(volume_.get_role()))) {
    if (has_yielded_ && is_later) co_await volume_.learn(std::move(other));
    is_resolving_ = false;
    co_return;
  }

  if (find_rival() == nullptr) {
    log_message(LogLevel::error,
                "volume '{}': refusing generation {}, whose history lacks the mutations after {} since a revert",
                volume_.get_name(), other.generation, fork.common_sequence);
  }
  store_rival(other);
  if (!has_writes) {
    co_await overtake_rival();
    is_resolving_ = false;
    co_return;
  }
  held_fork_ = fork;
  own_count_ = std::max<std::uint64_t>(get_highest_held() - std::min(get_highest_held(), fork.common_sequence), 1);
  volume_.spawn(overtake_rival());
  for (Backoff backoff(50ms, 2s);; co_await sleep_for(backoff.draw_delay())) co_await report_conflict();
}

Task<bool> BranchGuard::has_own_writes(const Fork& fork) {
  const Configuration& own = volume_.get_configuration();
  if (is_copy(volume_.get_role())) {
    // Another shard can have been written, and so can the data that an incomplete copy has yet to receive.
    if (is_sharded(own.properties) && fork.evidence == Fork::Evidence::generations) co_return true;
    if (!volume_.is_complete()) co_return true;
  } else if (get_highest_held() <= fork.common_sequence) {
    co_return false;
  }
  co_return co_await may_have_content_changes(volume_.get_node().store, own, fork.common_sequence);
}

// A copy that still runs has followed by itself, or defends the branch.
Task<bool> BranchGuard::is_last_to_know_writes(const Configuration& other, const Fork& fork) {
  const Configuration& own = volume_.get_configuration();
  if (!volume_.is_in_listed_boot() || fork.evidence != Fork::Evidence::generations ||
      is_loss_of_branch_accepted(own, other, fork))
    co_return false;
  if (!is_sharded(own.properties) && !has_own_mutations(own, fork, volume_.get_committed_sequence())) co_return false;
  for (const Member& copy : {own.owner, own.mirror}) {
    if (co_await volume_.get_node().probe_node(copy.name, kPeerTimeout) == copy) co_return false;
  }
  co_return true;
}

// Following discards this copy, including what both branches have in common.
Task<bool> BranchGuard::is_replaceable_by(const Configuration& other) {
  NodeContext& node = volume_.get_node();
  const VolumeId volume = other.volume;
  for (const Member& copy : {other.owner, other.mirror}) {
    const Result<VolumeStatus> status = co_await node.transport.call(
        copy.name, LocateRequest{.volume = volume, .includes_history = true}, {.timeout = kPeerTimeout});
    if (!status || !node.check_peer(status->node)) continue;
    const Configuration& held = status->configuration;
    const bool is_complete =
        status->is_complete || (held.backfill_sources.empty() && status->last_sequence >= held.start_sequence);
    if (held.generation >= other.generation && !find_fork(other, held) && !held.is_deleted &&
        is_copy(find_role(held, status->node.id)) && is_complete)
      co_return true;
  }
  co_return false;
}

// A boot that both branches list has missed the fork, and counts for neither.
Task<bool> BranchGuard::has_running_majority(const Configuration& other) {
  const Configuration& own = volume_.get_configuration();
  int running_count = 0;
  for (const Member& member : {other.owner, other.mirror, other.witness}) {
    if (member == own.owner || member == own.mirror || member == own.witness) continue;
    if (co_await volume_.get_node().probe_node(member.name, kPeerTimeout) == member) ++running_count;
  }
  co_return running_count >= 2;
}

// Each copy follows `other`, or refuses and overtakes it.
Task<bool> BranchGuard::consult_copies(const Configuration& other) {
  NodeContext& node = volume_.get_node();
  const Configuration& own = volume_.get_configuration();
  bool have_followed = true;
  for (const Member& copy : {own.owner, own.mirror}) {
    if (node.is_retired(copy.id) || node.is_excluded(copy.id)) continue;
    const ExchangeRequest request{
        .receiver = copy.id, .sender = node.self, .configuration = other, .sends_release_requests = true};
    const Result<ExchangeReply> reply = co_await node.transport.call(copy.name, request, {.timeout = kPeerTimeout});
    if (reply && reply->later_configuration && !find_fork(own, *reply->later_configuration))
      co_await volume_.learn(*reply->later_configuration);
    // A copy whose disk was erased has nothing to lose.
    have_followed &= reply || reply.error().code == ErrorCode::wrong_node;
  }
  co_return have_followed;
}

Task<> BranchGuard::overtake_rival() {
  if (!is_copy(volume_.get_role())) co_return;
  co_await sleep_for(volume_.get_role() == Role::owner ? kOwnerDelay : kMirrorDelay);
  // Two branches that both have a majority would otherwise overtake each other for ever.
  if (is_stopped(volume_.get_configuration()) && is_stopped(*find_rival())) co_return;
  // A copy that is still catching up starts its recovery afterwards.
  volume_.get_proposer()->start_recovery();
}

Task<> BranchGuard::report_conflict() {
  NodeContext& node = volume_.get_node();
  // The operator can accept the loss as soon as it is reported, and only the stored rival then shows that.
  co_await node.store.sync();
  const Configuration& rival = *find_rival();
  const BranchConflict conflict{volume_.get_configuration(), own_count_};
  TaskScope calls;
  for (const Member& peer : list_holders(rival)) {
    if (peer.id == node.self.id || !node.check_peer(peer)) continue;
    calls.spawn(report_conflict_to(peer, {.receiver = peer.id,
                                          .sender = node.self,
                                          .configuration = rival,
                                          .sends_release_requests = true,
                                          .conflicts = {conflict}}));
  }
  co_await calls.join();
}

Task<> BranchGuard::report_conflict_to(Member peer, ExchangeRequest request) {
  NodeContext& node = volume_.get_node();
  Result<ExchangeReply> reply = co_await node.transport.call(peer.name, request, {.timeout = kPeerTimeout});
  if (reply && reply->later_configuration && node.check_peer(peer))
    co_await volume_.learn(std::move(*reply->later_configuration));
}

Task<Result<std::array<Member, 3>>> BranchGuard::choose_members() {
  NodeContext& node = volume_.get_node();
  std::vector<Member> candidates = list_holders(volume_.get_configuration());
  std::ranges::copy(list_holders(*find_rival()), std::back_inserter(candidates));
  std::vector<Member> members{node.self}, unresponsive;
  std::set<std::string> seen_names{node.self.name};
  for (const Member& candidate : candidates) {
    if (members.size() == 3 || node.is_banned(candidate.id) || !seen_names.insert(candidate.name).second) continue;
    const std::optional<Member> running = co_await node.probe_node(candidate.name, kPeerTimeout);
    (running && !node.is_banned(running->id) ? members : unresponsive).push_back(running.value_or(candidate));
  }
  if (members.size() < 2 || members.size() + unresponsive.size() < 3) {
    co_return volume_.refuse(ErrorCode::unreachable, "too few other members of volume '{}' answer node {}",
                             volume_.get_name(), node.self.name);
  }
  co_return std::array{members[0], members[1], members.size() == 3 ? members[2] : unresponsive.front()};
}

Task<Status> BranchGuard::keep_branch(std::string initiator) {
  const std::string& node_name = volume_.get_node().self.name;
  if (find_rival() == nullptr) {
    co_return volume_.refuse(ErrorCode::wrong_state, "node {} knows only one history of volume '{}'", node_name,
                             volume_.get_name());
  }
  if (!is_copy(volume_.get_role()) || !volume_.is_complete()) {
    co_return volume_.refuse(ErrorCode::wrong_state, "node {} has no complete copy of its history of volume '{}'",
                             node_name, volume_.get_name());
  }
  FHV_TRY_VALUE(co_return, members, co_await choose_members());
  // No write may follow the sequence that the choice starts with.
  volume_.update_record(seal_record);
  // A node follows the choice without a further one only if it has stored this branch as its rival.
  if (held_fork_) co_await report_conflict();
  const Provenance provenance{Cause::discard, std::move(initiator), get_unix_milliseconds()};
  Configuration chosen = make_chosen_branch(volume_.get_record(), volume_.get_copy().get_last_sequence(), members,
                                            find_rival()->generation + kChoiceMargin, provenance);
  log_message(LogLevel::warning, "volume '{}': continuing this node's history with generation {}, as {} has chosen",
              volume_.get_name(), chosen.generation, provenance.initiator);
  std::vector<Member> recipients = list_holders(chosen);
  std::ranges::copy(list_holders(volume_.get_configuration()), std::back_inserter(recipients));
  std::ranges::copy(list_holders(*find_rival()), std::back_inserter(recipients));
  volume_.get_peers().announce_after_install(std::move(recipients));
  co_await volume_.learn(std::move(chosen));
  co_return volume_.refuse_in_state("keep the history of");
}

}  // namespace fhv
