#include "credit_protocol.h"

#include <algorithm>

namespace fhv::model {
namespace {

constexpr int kWindowSize = 2;  // A volume's writes that wait for credit or for their commit.
constexpr int kRestoreSize = 2;

int count_stored_units(const CreditState& state) {
  return state.volumes[0].mirror.last_sequence + state.volumes[1].mirror.last_sequence + state.restored_count;
}

}  // namespace

int CreditProtocol::count_available_units(const CreditState& state, int index) const {
  int count = options_.credit_capacity - (options_.ignores_reservations ? state.restored_count : state.reserved_count);
  for (int other_index = 0; const CreditedVolume& volume : state.volumes) {
    count -= volume.mirror.applied_sequence;
    if (other_index++ == index) continue;
    if (!options_.ignores_tails) count -= volume.mirror.last_sequence - volume.mirror.applied_sequence;
    if (!options_.ignores_credits) count -= volume.mirror.granted_total - volume.mirror.consumed_total;
  }
  return std::max(count, 0);
}

// As OwnerCredit. The owner's own check of the mirror's free bytes may be outdated, so it is left out.
void CreditProtocol::expand_owner(int index) {
  const auto& [owner, mirror, request, reply] = state_.volumes[index];
  const int balance = owner.granted_total - owner.consumed_total;
  const int next_sequence = owner.last_sequence + owner.waiting_count + 1;
  if (next_sequence <= std::min(owner.committed_sequence + kWindowSize, options_.write_limit))
    ++add_transition("receives a write", index).volumes[index].owner.waiting_count;
  if (owner.waiting_count > 0) --add_transition("refuses a write", index).volumes[index].owner.waiting_count;
  if (owner.waiting_count > 0 && balance > 0) {
    CreditedVolume::Owner& next = add_transition("logs a write", index).volumes[index].owner;
    --next.waiting_count;
    ++next.consumed_total;
    ++next.last_sequence;
  }
  for (std::uint8_t sequence = owner.committed_sequence; sequence <= owner.last_sequence; ++sequence) {
    CreditedVolume& next = add_transition("sends its log up to", index, sequence).volumes[index];
    next.request = {.is_present = 1, .last_sequence = sequence, .committed_sequence = owner.committed_sequence};
    if (sequence < owner.last_sequence && !options_.reports_unsent_writes) continue;
    next.owner.consumed_total += std::max(balance - owner.waiting_count, 0);
    next.request.credit_total = next.owner.consumed_total;
    next.request.awaited_count = owner.waiting_count;
  }
  if (reply.is_present == 0) return;
  CreditedVolume::Owner& next = add_transition("receives a reply", index).volumes[index].owner;
  next.granted_total = std::max(owner.granted_total, reply.credit_total);
  next.committed_sequence = std::max(owner.committed_sequence, reply.last_sequence);
}

// As MirrorCredit::grant_credit.
void CreditProtocol::expand_delivery(int index, const CreditMessage& request) {
  if (request.is_present == 0) return;
  CreditState& next = add_transition("reaches the mirror with its log up to", index, request.last_sequence);
  CreditedVolume::Mirror& mirror = next.volumes[index].mirror;
  mirror.last_sequence = std::max(mirror.last_sequence, request.last_sequence);
  mirror.applied_sequence = std::max(mirror.applied_sequence, request.committed_sequence);
  mirror.consumed_total = std::max(mirror.consumed_total, request.credit_total);
  const int granted_total =
      mirror.consumed_total + std::min<int>(request.awaited_count, count_available_units(next, index));
  mirror.granted_total = options_.lowers_grants ? granted_total : std::max<int>(mirror.granted_total, granted_total);
  next.volumes[index].reply = {
      .is_present = 1, .last_sequence = request.last_sequence, .credit_total = mirror.granted_total};
}

// The first volume's generation ends, and with it the messages and the writes that the mirror has not logged.
void CreditProtocol::expand_generation_change() {
  if (state_.has_new_generation != 0) return;
  const CreditedVolume& volume = state_.volumes[0];
  const std::uint8_t sequence = volume.mirror.last_sequence;
  CreditState& next = add_transition("starts a generation", 0);
  next.has_new_generation = 1;
  next.delayed_request = {};
  next.volumes[0] = {.owner = {sequence, sequence}, .mirror = {sequence, sequence}};
  if (options_.credit_outlasts_generation)
    next.volumes[0].owner.granted_total = volume.owner.granted_total - volume.owner.consumed_total;
}

void CreditProtocol::expand_restore() {
  if (state_.reserved_count == 0 && count_available_units(state_, kNoNode) >= kRestoreSize)
    add_transition("a restore reserves its space").reserved_count = kRestoreSize;
  if (state_.restored_count < state_.reserved_count) ++add_transition("the restore writes").restored_count;
}

void CreditProtocol::add_transitions() {
  for (int index = 0; index < std::ssize(state_.volumes); ++index) {
    expand_owner(index);
    expand_delivery(index, state_.volumes[index].request);
  }
  if (state_.delayed_request.is_present == 0)
    add_transition("has a request delayed", 0).delayed_request = state_.volumes[0].request;
  expand_delivery(0, state_.delayed_request);
  expand_generation_change();
  expand_restore();
  for (auto& [state, action] : get_transitions()) {
    if (count_stored_units(state) >= options_.credit_capacity + kWindowSize)
      state.violation = Violation::overfilled_node;
  }
  // Credit that is granted and given back raises the totals without limit.
  std::erase_if(get_transitions(), [&](const Transition& transition) {
    return std::ranges::any_of(transition.state.volumes, [&](const CreditedVolume& volume) {
      return volume.mirror.granted_total > options_.write_limit + 1;
    });
  });
}

}  // namespace fhv::model
