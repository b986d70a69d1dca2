#include "split_protocol.h"

#include <bit>
#include <utility>

#include "volume/bucket/bounds_repair.h"

namespace fhv::model {
namespace {

using Reply = SplitState::Reply;

constexpr KeySet kAllKeys = (1 << kKeyCount) - 1;
constexpr NodeSet kAllRanges = (1 << kRangeCount) - 1;

bool is_contiguous(KeySet keys) { return keys == 0 || std::has_single_bit((keys >> std::countr_zero(keys)) + 1U); }
std::string get_key_name(int key) { return key == 0 ? "" : std::to_string(key); }

bucket::KeyBounds make_bounds(KeySet keys) {
  if (keys == 0) return {};
  const int end = std::bit_width(keys);
  return {get_key_name(std::countr_zero(keys)),
          end == kKeyCount ? std::string(bucket::kKeySpaceEnd) : get_key_name(end)};
}

KeySet plan_bounds(const SplitState& state, int index, bool ignores_versions) {
  std::vector<bucket::BoundsClaim> claims;
  for (const SplitState::Claim& claim : state.claims) {
    claims.push_back({make_bounds(claim.bounds), make_bounds(claim.outgoing)});
    if (!ignores_versions) claims.back().version = {{claim.version.epoch}, claim.version.count};
    claims.back().last_key = get_key_name(std::max<int>(std::bit_width(claim.current), 1) - 1);
  }
  const bucket::KeyBounds bounds = bucket::repair_bounds(claims)[index];
  KeySet keys = 0;
  for (int key = 0; key < kKeyCount; ++key) keys |= bounds.contains(get_key_name(key)) ? 1 << key : 0;
  return keys;
}

// A range overwrites each key as soon as it serves it, which outdates every copy elsewhere.
void serve_keys(SplitState& state) {
  KeySet served = 0;
  KeySet claimed = 0;
  bool is_repaired = state.unconfirmed == 0;
  for (int index = 0; index < kRangeCount; ++index) {
    Range& range = state.ranges[index];
    claimed |= range.bounds | range.outgoing;
    is_repaired &= range.fence <= range.version.epoch;
    if (has_node(state.unconfirmed, index)) continue;
    if ((served & range.bounds) != 0) state.violation = Violation::two_authoritative;
    served |= range.bounds;
  }
  if (is_repaired && claimed != kAllKeys) state.violation = Violation::stalled_owner;
  for (int index = 0; index < kRangeCount && state.violation == Violation::none; ++index) {
    const KeySet keys = has_node(state.unconfirmed, index) ? 0 : state.ranges[index].bounds;
    if ((keys & ~state.ranges[index].current & ~state.lost_keys) != 0) state.violation = Violation::lost_write;
    for (Range& range : state.ranges) range.current &= ~keys;
    for (SplitState::Attach& attach : state.attaches) attach.current &= ~keys;
    if (!has_node(state.checkpointed, index)) state.checkpoint.current &= ~keys;
    state.ranges[index].current |= keys;
    state.lost_keys &= ~keys;
  }
}

}  // namespace

SplitState SplitProtocol::make_initial_state() const {
  SplitState state{};
  state.ranges[0].bounds = state.ranges[0].current = kAllKeys;
  return state;
}

bool SplitProtocol::is_transferring(int index) const {
  const Range& range = state_.ranges[index];
  return !has_node(state_.unconfirmed, index) && (range.fence <= range.version.epoch || options_.repairs_without_fence);
}

// As DetachSlice.
void SplitProtocol::expand_detach(int donor) {
  const Range& range = state_.ranges[donor];
  for (KeySet keys = 1; keys <= kAllKeys; ++keys) {
    if ((keys & ~range.bounds) != 0 || !is_contiguous(keys) || !is_contiguous(range.bounds & ~keys)) continue;
    for (std::uint8_t recipient = 0; recipient < kRangeCount; ++recipient) {
      if (recipient == donor) continue;
      SplitState& next = add_transition("detaches the keys", donor, keys);
      Range& detached = next.ranges[donor];
      detached.bounds &= ~keys;
      detached.outgoing = keys;
      detached.recipient = recipient;
      ++detached.version.count;
      ++next.slice_count;
    }
  }
}

// As decide_slice.
void SplitProtocol::expand_attach(int donor, const SplitState::Attach& attach, bool has_records) {
  const Range& range = state_.ranges[attach.recipient];
  if (!is_transferring(attach.recipient) ||
      (range.version.epoch != attach.version.epoch && !options_.attaches_in_any_epoch))
    return;
  SplitState& next =
      add_transition(has_records ? "receives the slice of" : "is asked for its verdict by", attach.recipient, donor);
  Range& recipient = next.ranges[attach.recipient];
  Range::Verdict verdict = range.verdicts[donor];
  if (verdict.slice < attach.version) {
    const bool is_accepted = has_records && range.outgoing == 0 && (range.bounds & attach.keys) == 0 &&
                             is_contiguous(range.bounds | attach.keys);
    verdict = {attach.version, is_accepted};
    if (is_accepted || !options_.forgets_refusals) recipient.verdicts[donor] = verdict;
    if (is_accepted) {
      recipient.bounds |= attach.keys;
      recipient.current |= attach.current;
      recipient.version.count = std::max(recipient.version.count, attach.version.count) + 1;
    }
  }
  if (next.ranges[donor].version == attach.version && next.ranges[donor].outgoing != 0)
    next.replies[donor] =
        verdict.slice == attach.version && verdict.is_accepted != 0 ? Reply::accepted : Reply::refused;
}

// As transfer_slice and FinishSlice.
void SplitProtocol::expand_finish(int donor) {
  const Range& range = state_.ranges[donor];
  const SplitState::Attach attach{range.outgoing, static_cast<KeySet>(range.current & range.outgoing), range.recipient,
                                  range.version};
  add_transition("sends its slice", donor).attaches[donor] = attach;
  expand_attach(donor, attach, /*has_records=*/false);
  if (state_.replies[donor] == Reply::none && !options_.timeout_returns_slice) return;
  SplitState& next = add_transition("finishes its slice", donor);
  Range& finished = next.ranges[donor];
  if (std::exchange(next.replies[donor], Reply::none) == Reply::accepted) {
    finished.current &= ~range.outgoing;
  } else {
    finished.bounds |= range.outgoing;
  }
  finished.outgoing = finished.recipient = 0;
  ++finished.version.count;
}

// The range returns to an earlier state, or to that of an empty volume.
void SplitProtocol::expand_loss(int index) {
  if (state_.checkpointed == 0) {
    SplitState& next = add_transition("is checkpointed", index);
    next.checkpointed = 1 << index;
    next.checkpoint = state_.ranges[index];
  }
  for (const bool is_total : {false, true}) {
    if (!is_total && !has_node(state_.checkpointed, index)) continue;
    SplitState& next = add_transition(is_total ? "loses everything" : "returns to the checkpoint", index);
    Range& range = next.ranges[index];
    range = is_total ? Range{.bounds = index == 0 ? kAllKeys : KeySet{}} : state_.checkpoint;
    // After several losses, the repair may not find the range that had a key.
    const KeySet kept = options_.loss_limit == 1 ? range.current & (range.bounds | range.outgoing) : 0;
    next.lost_keys |= state_.ranges[index].current & ~kept;
    next.replies[index] = Reply::none;
    if (!options_.serves_after_loss) next.unconfirmed |= 1 << index;
    ++next.loss_counts[index];
    if (++next.loss_count < options_.loss_limit && !has_node(next.checkpointed, index)) continue;
    next.checkpointed = 0;
    next.checkpoint = {};
  }
}

// As RangeCoordinator::run_repair.
void SplitProtocol::expand_repair() {
  if (state_.repair_epoch < options_.generation_limit && state_.loss_count > 0) {
    SplitState& next = add_transition("a repair starts with epoch", kNoNode, state_.repair_epoch + 1);
    ++next.repair_epoch;
    next.claimed = 0;
    next.claims = {};
  }
  for (int index = 0; index < kRangeCount && state_.repair_epoch > 0; ++index) {
    const Range& range = state_.ranges[index];
    if (!has_node(state_.claimed, index)) {
      SplitState& next = add_transition("is fenced", index);
      next.ranges[index].fence = state_.repair_epoch;
      next.claimed |= 1 << index;
      next.claims[index] = {range.bounds, range.outgoing, range.current, range.version, state_.loss_counts[index]};
    } else if (state_.claimed == kAllRanges && range.fence == state_.repair_epoch &&
               range.version.epoch < range.fence && state_.claims[index].loss_count == state_.loss_counts[index]) {
      SplitState& next = add_transition("gets its bounds", index);
      const KeySet bounds = plan_bounds(state_, index, options_.repair_ignores_versions != 0);
      next.ranges[index] = {.bounds = bounds,
                            .current = static_cast<KeySet>(range.current & bounds),
                            .version = {range.fence},
                            .fence = range.fence};
      next.replies[index] = Reply::none;
      next.unconfirmed &= ~(1 << index);
    }
  }
}

void SplitProtocol::add_transitions() {
  for (int index = 0; index < kRangeCount; ++index) {
    const bool has_outgoing = state_.ranges[index].outgoing != 0;
    if (is_transferring(index) && has_outgoing) expand_finish(index);
    if (is_transferring(index) && !has_outgoing && state_.slice_count < options_.slice_limit) expand_detach(index);
    if (state_.attaches[index].keys != 0) expand_attach(index, state_.attaches[index], /*has_records=*/true);
    if (state_.loss_count < options_.loss_limit) expand_loss(index);
  }
  expand_repair();
  for (Transition& transition : get_transitions()) serve_keys(transition.state);
}

}  // namespace fhv::model
