#include "node/generations/branch_guard.h"

#include "base/log.h"
#include "node/generations/content_changes.h"
#include "node/generations/proposer.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kPeerTimeout = 2s;
// Each generation serves for this long. The mirror's is longer, so that the two copies' ballots seldom collide.
constexpr Duration kOwnerDelay = 20ms, kMirrorDelay = 200ms;

}  // namespace

bool BranchGuard::refuse_configuration(const Configuration& other) {
  const Configuration& own = volume_.get_configuration();
  if (other.generation < own.generation || own.is_deleted || has_yielded_) return false;
  const std::optional<Fork> fork = find_fork(own, other);
  if (!fork || is_stopped_since_fork(own, *fork) || (!fork->is_own_later && !volume_.is_in_listed_boot())) return false;
  const Role role = volume_.get_role();
  const Sequence highest_held = get_copy_report(volume_.get_copy()).highest_held;
  if (role == Role::none && highest_held == 0) return false;
  // The witness may not have heard of a write, and a copy that has one needs its vote.
  if (role != Role::witness && !has_own_mutations(own, *fork, highest_held)) return false;
  if (replaceable_position_ == HistoryPosition{other.generation, highest_held}) return false;
  if (!std::exchange(is_resolving_, true)) volume_.spawn(resolve_fork(other, *fork));
  return true;
}

void BranchGuard::start_generation() {
  has_yielded_ = is_resolving_ = false;
  replaceable_position_.reset();
  if (volume_.get_configuration().generation > forgotten_generation_) forgotten_generation_ = 0;
  if (forgotten_generation_ != 0 && is_copy(volume_.get_role())) volume_.spawn(overtake_forgotten_branch());
}

// If this ends without a result, the next refusal repeats it.
Task<> BranchGuard::resolve_fork(Configuration other, Fork fork) {
  // The volume serves during the check, so `learn` refuses if a mutation has been logged since.
  const HistoryPosition position{other.generation, volume_.get_copy().get_last_sequence()};
  if (forgotten_generation_ == 0 && co_await is_replaceable_by(other, fork)) {
    replaceable_position_ = position;
    is_resolving_ = false;
    co_return co_await volume_.learn(std::move(other));
  }
  if (!fork.is_own_later || !volume_.is_in_listed_boot()) has_yielded_ = co_await has_running_majority(other);
  if (!has_yielded_ && !is_copy(volume_.get_role())) has_yielded_ = co_await consult_copies(other);
  if (has_yielded_) {
    forgotten_generation_ = 0;
    if (other.generation > volume_.get_configuration().generation) co_await volume_.learn(std::move(other));
  } else if (is_copy(volume_.get_role())) {
    if (other.generation > forgotten_generation_) {
      forgotten_generation_ = other.generation;
      log_message(LogLevel::error,
                  "volume '{}': generation {} is of a history that was lost when its members were reverted to before "
                  "generation {}; discarding it, since the volume has been written since",
                  volume_.get_name(), other.generation, fork.generation);
    }
    co_await overtake_forgotten_branch();
  }
  is_resolving_ = false;
}

Task<bool> BranchGuard::is_replaceable_by(const Configuration& other, const Fork& fork) {
  NodeContext& node = volume_.get_node();
  const Configuration& own = volume_.get_configuration();
  if (other.generation == own.generation || !is_copy(volume_.get_role()) || !volume_.is_complete()) co_return false;
  if (co_await may_have_content_changes(node.store, own, fork.own_start_sequence)) co_return false;
  // Following discards this copy, including what both branches have in common.
  for (const Member& copy : {other.owner, other.mirror}) {
    const Result<VolumeStatus> status = co_await node.transport.call(
        copy.name, LocateRequest{.volume = own.volume, .includes_history = true}, {.timeout = kPeerTimeout});
    if (!status || !node.check_peer(status->node)) continue;
    const Configuration& held = status->configuration;
    if (held.generation >= other.generation && find_fork(own, held) && !held.is_deleted &&
        is_copy(find_role(held, status->node.id)) && held.backfill_sources.empty() &&
        status->last_sequence >= held.start_sequence)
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

Task<> BranchGuard::overtake_forgotten_branch() {
  co_await sleep_for(volume_.get_role() == Role::owner ? kOwnerDelay : kMirrorDelay);
  // A copy that is still catching up starts its recovery afterwards.
  volume_.get_proposer()->start_recovery();
}

// Each copy follows `forgotten`, or refuses and overtakes it.
Task<bool> BranchGuard::consult_copies(const Configuration& forgotten) {
  NodeContext& node = volume_.get_node();
  const Configuration& own = volume_.get_configuration();
  bool have_followed = true;
  for (const Member& copy : {own.owner, own.mirror}) {
    if (node.is_retired(copy.id) || node.is_excluded(copy.id)) continue;
    const ExchangeRequest request{
        .receiver = copy.id, .sender = node.self, .configuration = forgotten, .sends_release_requests = true};
    const Result<ExchangeReply> reply = co_await node.transport.call(copy.name, request, {.timeout = kPeerTimeout});
    if (reply && reply->later_configuration && !find_fork(own, *reply->later_configuration))
      co_await volume_.learn(*reply->later_configuration);
    // A copy whose disk was erased has nothing to lose.
    have_followed &= reply || reply.error().code == ErrorCode::wrong_node;
  }
  co_return have_followed;
}

}  // namespace fhv
