#include "node/lost_tail.h"

#include "base/log.h"
#include "node/owner_role.h"

namespace fhv {
namespace {

constexpr Duration kResumptionTimeout = 20s;

// A part of a mutation must never become visible without the rest.
Task<bool> has_merged_changes(Store& store, VolumeId volume, ChangeRange range) {
  while (range.start < range.end) {
    const Result<ChangeBatch> batch = co_await store.read_changes(volume, range, 1);
    if (!batch || !batch->changes.empty()) co_return true;
    range.start = batch->next;
  }
  co_return false;
}

// Returns the highest sequence such that `holder` has no mutation from `after` + 1 up to it.
Sequence find_absence_end(const ExchangeReply& holder, Sequence after) {
  if (holder.copy.highest_held <= after) return ~Sequence{0};
  for (const Gap& gap : holder.gaps) {
    if (gap.after <= after) after = std::max(after, gap.through);
  }
  return after;
}

// Yields nullopt if a node may still supply the first mutation of the gap.
Task<std::optional<Gap>> find_lost_range(Volume& volume) {
  std::vector<Member> holders = volume.get_configuration().backfill_sources;
  std::erase_if(holders, [&](const Member& source) { return volume.get_node().is_retired(source.id); });
  holders.push_back(volume.get_configuration().mirror);
  Gap range = volume.get_copy().gaps.front();
  for (const Member& holder : holders) {
    const Result<ExchangeReply> reply = co_await volume.notify_peer(holder);
    if (!reply) co_return std::nullopt;
    range.through = std::min(range.through, find_absence_end(*reply, range.after));
    if (range.through == range.after) co_return std::nullopt;
  }
  co_return range;
}

bool may_be_acknowledged(const Volume& volume, const Gap& range) {
  const NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  if (range.after < configuration.committed_sequence) return true;
  // The copy that reported the tail has lost it, and the other can no longer say whether it held the tail too.
  if (configuration.unreported_copy && node.is_retired(configuration.unreported_copy)) return true;
  // For configurations that version 0.1.0 stored, which have neither field.
  const auto is_retired = [&](const Member& source) { return node.is_retired(source.id); };
  return range.after == 0 && std::ranges::count_if(configuration.backfill_sources, is_retired) >= 2;
}

}  // namespace

Task<bool> discard_lost_tail(Volume& volume) {
  Store& store = volume.get_node().store;
  const VolumeId id = volume.get_configuration().volume;
  if (volume.get_role() != Role::owner || volume.get_copy().gaps.empty()) co_return false;
  DataLoss& loss = volume.get_data_loss();
  const std::optional<Gap> range = co_await find_lost_range(volume);
  const bool needs_acceptance =
      range && !loss.is_accepted &&
      (may_be_acknowledged(volume, *range) || co_await has_merged_changes(store, id, {range->after, range->through}));
  if (needs_acceptance && loss.mutation_count == 0) {
    log_message(LogLevel::error, "volume '{}': mutations {} to {} are lost and may have been acknowledged; I/O stops",
                volume.get_name(), range->after + 1, range->through);
  }
  loss.mutation_count = needs_acceptance ? range->through - range->after : 0;
  if (!range || needs_acceptance) co_return false;
  log_message(LogLevel::warning, "volume '{}': discarding mutations {} to {}, which no remaining node holds",
              volume.get_name(), range->after + 1, range->through);
  std::vector<Gap> gaps = volume.get_copy().gaps;
  gaps.front().after = range->through;
  if (gaps.front().after == gaps.front().through) gaps.erase(gaps.begin());
  store.set_gaps(id, std::move(gaps));
  co_return true;
}

Task<Result<VolumeStatus>> accept_data_loss(Volume& volume, std::string initiator) {
  DataLoss& loss = volume.get_data_loss();
  if (loss.mutation_count == 0 || loss.is_accepted || !volume.is_active_copy()) {
    co_return volume.refuse(ErrorCode::wrong_state, "volume '{}' has no data loss to accept on node {}",
                            volume.get_name(), volume.get_node().self.name);
  }
  log_message(LogLevel::warning, "volume '{}': {:?} accepts the loss of {} mutations", volume.get_name(), initiator,
              loss.mutation_count);
  loss.is_accepted = true;
  const Instant deadline = get_time() + kResumptionTimeout;
  while (volume.get_owner() == nullptr || !volume.get_owner()->is_active()) {
    if (!co_await volume.get_change_signal().wait_until(deadline)) {
      co_return volume.refuse(ErrorCode::timeout, "volume '{}' does not serve yet", volume.get_name());
    }
  }
  co_return volume.get_status();
}

}  // namespace fhv
