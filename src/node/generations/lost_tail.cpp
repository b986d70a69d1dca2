#include "node/generations/lost_tail.h"

#include <ranges>

#include "base/log.h"
#include "node/generations/proposer.h"
#include "node/roles/mirror_role.h"
#include "ownership/unknown_loss.h"
#include "replication/copy.h"
#include "replication/quarantine.h"

namespace fhv {
namespace {

// One exchange must carry this within its timeout, even on a slow link.
constexpr std::size_t kMaxTailBytes = 256 * kKiB;
constexpr Duration kTailTimeout = 10s;

// A part of a mutation must never become visible without the rest.
Task<bool> has_merged_changes(Store& store, VolumeId volume, ChangeRange range) {
  while (range.start < range.end) {
    const Result<ChangeBatch> batch = co_await store.read_changes(volume, range, 1);
    if (!batch || !batch->changes.empty()) co_return true;
    range.start = batch->next;
  }
  co_return false;
}

// Returns the highest sequence such that all mutations from `after` + 1 up to it are in `gaps`.
Sequence skip_gaps(const std::vector<Gap>& gaps, Sequence after) {
  for (const Gap& gap : gaps) {
    if (gap.after <= after) after = std::max(after, gap.through);
  }
  return after;
}

// Returns the end of the prefix of `range` that `holder` cannot supply to a copy whose horizon is `tombstone_horizon`.
Sequence find_unusable_end(const ExchangeReply& holder, const Gap& range, Sequence tombstone_horizon) {
  if (holder.copy.highest_held <= range.after) return range.through;
  if (const Sequence gap_end = skip_gaps(holder.gaps, range.after); gap_end > range.after) return gap_end;
  Sequence held_end = holder.copy.last_sequence;
  for (const Gap& gap : holder.gaps) {
    if (gap.after > range.after) held_end = std::min(held_end, gap.after);
  }
  // A transfer refuses a range whose deletions, or those that follow it, can no longer be listed.
  const bool lacks_deletions = (range.after != 0 && range.after < holder.copy.tombstone_horizon) ||
                               held_end < std::min(range.through, tombstone_horizon);
  return lacks_deletions ? held_end : range.after;
}

// The backfill sources that are not retired, then the mirror.
std::vector<Member> list_holders(const Volume& volume) {
  std::vector<Member> holders = volume.get_configuration().backfill_sources;
  std::erase_if(holders, [&](const Member& source) { return volume.get_node().is_retired(source.id); });
  holders.push_back(volume.get_configuration().mirror);
  return holders;
}

enum class TailOutcome : std::uint8_t { finished, not_held, unresponsive };

// `finished` includes a holder that has the next mutation but cannot send it whole.
Task<TailOutcome> fetch_tail_from(Volume& volume, Member holder) {
  const Configuration& configuration = volume.get_configuration();
  while (volume.get_copy().get_last_sequence() < configuration.start_sequence) {
    ExchangeRequest request = volume.get_peers().make_exchange(holder, Action::notify);
    request.tail_after = volume.get_copy().get_last_sequence();
    Result<ExchangeReply> reply = co_await volume.get_peers().exchange(holder, request, kTailTimeout);
    // A sealed copy has reported its last sequence.
    if (!volume.is_active_copy()) break;
    if (!reply) co_return TailOutcome::unresponsive;
    if (reply->copy.highest_held <= *request.tail_after) co_return TailOutcome::not_held;
    if (reply->tail.empty() || !append_mutations(volume.get_node().store, configuration.volume, std::move(reply->tail)))
      break;
  }
  co_return TailOutcome::finished;
}

// Yields nullopt if a node may still supply the first mutation of the gap.
Task<std::optional<Gap>> find_lost_range(Volume& volume) {
  Gap range = volume.get_copy().gaps.front();
  for (const Member& holder : list_holders(volume)) {
    const Result<ExchangeReply> reply = co_await volume.get_peers().notify_peer(holder);
    if (!reply) co_return std::nullopt;
    volume.learn_commit(reply->committed_sequence);
    range.through = std::min(range.through, find_unusable_end(*reply, range, volume.get_copy().tombstone_horizon));
    if (range.through == range.after) co_return std::nullopt;
  }
  co_return range;
}

bool may_be_acknowledged(const Volume& volume, const Gap& range) {
  const NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  if (has_unknown_loss(configuration)) return true;
  if (range.after < std::max(configuration.committed_sequence, volume.get_committed_sequence())) return true;
  // The copy that reported the tail has lost it, and the other can no longer say whether it held the tail too.
  if (configuration.unreported_copy && node.is_retired(configuration.unreported_copy)) return true;
  // For configurations that version 0.1.0 stored, which have neither field.
  const auto is_retired = [&](const Member& source) { return node.is_retired(source.id); };
  return range.after == 0 && std::ranges::count_if(configuration.backfill_sources, is_retired) >= 2;
}

// Returns the end of the recorded discard that contains the first mutation after `after`, or `after`.
Sequence find_discard_end(const Configuration& configuration, Sequence after) {
  for (const DiscardedRange& range : configuration.discarded_ranges) {
    if (range.after <= after && after < range.through) return range.through;
  }
  return after;
}

void close_gap_through(Volume& volume, Sequence through) {
  std::vector<Gap> gaps = volume.get_copy().gaps;
  gaps.front().after = through;
  if (through == gaps.front().through) gaps.erase(gaps.begin());
  volume.get_node().store.set_gaps(volume.get_configuration().volume, std::move(gaps));
}

// True if the list may no longer have a range that was discarded after generation `previous`.
bool has_unlisted_discard(Generation previous, const Configuration& next) {
  return next.discarded_ranges.size() >= kHistoryLimit && previous < next.discarded_ranges.front().generation;
}

// True if the mirror, in the boot that `current` lists, becomes the owner of a `successor` that can serve.
bool is_takeover(const Configuration& current, const Configuration& successor) {
  return successor.generation == current.generation + 1 && successor.owner == current.mirror &&
         current.stopped_since == 0 && successor.stopped_since == 0;
}

}  // namespace

Task<> fetch_tail(Volume& volume) {
  for (Backoff backoff(20ms, 2s);; co_await sleep_for(backoff.draw_delay())) {
    bool has_unresponsive_holder = false;
    const std::vector<Member> holders = list_holders(volume);
    for (const Member& holder : holders | std::views::reverse) {
      const TailOutcome outcome = co_await fetch_tail_from(volume, holder);
      if (outcome == TailOutcome::finished) co_return;
      has_unresponsive_holder |= outcome == TailOutcome::unresponsive;
    }
    if (!has_unresponsive_holder) co_return;
  }
}

std::vector<Mutation> list_tail(const CopyState& copy, Sequence after, Sequence through) {
  std::vector<Mutation> mutations;
  if (after < copy.applied) return mutations;
  std::size_t byte_count = 0;
  for (Sequence sequence = after + 1; sequence <= std::min(through, copy.get_last_sequence()); ++sequence) {
    const Mutation& mutation = copy.tail[sequence - copy.applied - 1];
    byte_count += get_payload_size(mutation.operations);
    if (byte_count > kMaxTailBytes) break;
    mutations.push_back(mutation);
  }
  return mutations;
}

Task<bool> discard_lost_tail(Volume& volume) {
  if (volume.get_role() != Role::owner || volume.get_copy().gaps.empty()) co_return false;
  const Configuration& configuration = volume.get_configuration();
  const std::optional<Gap> range = co_await find_lost_range(volume);
  if (!range) {
    volume.get_backfill().get_lost_range().reset();
  } else if (const Sequence end = find_discard_end(configuration, range->after); end > range->after) {
    close_gap_through(volume, std::min(end, range->through));
    co_return true;
  } else if (!may_be_acknowledged(volume, *range) &&
             !co_await has_merged_changes(volume.get_node().store, configuration.volume,
                                          {range->after, range->through})) {
    volume.get_backfill().get_lost_range().reset();
    co_await propose_discard(volume, *range, volume.get_node().self.name);
  } else if (!std::exchange(volume.get_backfill().get_lost_range(), range)) {
    log_message(LogLevel::error, "volume '{}': mutations {} to {} are lost and may have been acknowledged; I/O stops",
                volume.get_name(), range->after + 1, range->through);
  }
  co_return false;
}

void skip_discarded_tail(Volume& volume) {
  for (const DiscardedRange& range : volume.get_configuration().discarded_ranges) {
    if (range.is_accepted_loss || range.after != get_copy_report(volume.get_copy()).complete_through) continue;
    volume.join_stream({range.through});
    close_gap_through(volume, std::min(range.through, volume.get_copy().gaps.front().through));
  }
}

void discard_uncommitted_tail(const Volume& volume, Configuration& successor) {
  const Configuration& current = volume.get_configuration();
  const CopyState& copy = volume.get_copy();
  if (volume.get_role() != Role::owner || !volume.is_in_listed_boot() || successor.owner != current.owner) return;
  if (current.stopped_since != 0 || successor.stopped_since != 0 || !copy.gaps.empty()) return;
  // An earlier generation may have committed the mutations up to the start sequence.
  if (copy.applied < std::max(current.start_sequence, successor.committed_sequence)) return;
  if (copy.tail.empty() || copy.get_last_sequence() != successor.start_sequence) return;
  successor.discarded_ranges.push_back({successor.generation, copy.applied, successor.start_sequence});
}

void apply_committed_tail(Volume& volume, const Configuration& successor) {
  const Configuration& current = volume.get_configuration();
  if (volume.get_role() != Role::mirror || !volume.is_in_listed_boot() || !is_takeover(current, successor)) return;
  apply_committed(volume.get_node().store, current.volume, successor.committed_sequence);
}

void discard_unconfirmed_tail(const Volume& volume, Configuration& successor) {
  const MirrorRole* mirror = volume.get_mirror();
  const CopyState& copy = volume.get_copy();
  if (mirror == nullptr || !is_takeover(volume.get_configuration(), successor)) return;
  if (!copy.gaps.empty() || copy.get_last_sequence() != successor.start_sequence) return;
  const Sequence committed = std::max(successor.committed_sequence, mirror->get_confirmed_sequence());
  successor.committed_sequence = committed;
  // The owner of `successor` applies what precedes a discarded range, so all of that must be in both logs.
  if (mirror->get_commit_limit() <= committed && committed < successor.start_sequence)
    successor.discarded_ranges.push_back({successor.generation, committed, successor.start_sequence});
}

void apply_confirmed_tail(Store& store, const Configuration& previous, const Configuration& next,
                          Sequence confirmed_sequence) {
  if (is_takeover(previous, next))
    apply_committed(store, next.volume, std::min(confirmed_sequence, next.committed_sequence));
}

Task<> propose_discard(Volume& volume, Gap range, std::string initiator) {
  if (!volume.is_active_copy()) co_return;
  log_message(LogLevel::warning, "volume '{}': discarding mutations {} to {}, which no remaining node holds",
              volume.get_name(), range.after + 1, range.through);
  const Configuration& current = volume.get_configuration();
  Configuration successor = draft_successor(volume.get_record(), current.start_sequence);
  successor.committed_sequence = current.committed_sequence;
  successor.unreported_copy = current.unreported_copy;
  const bool is_accepted_loss = volume.get_backfill().get_lost_range().has_value();
  if (is_accepted_loss) successor.reported_loss = {.accepted_generation = successor.generation};
  // A loss that a client reported, or of unknown extent, lies beyond the start sequence, so no copy awaits a part of
  // it.
  if (range.after < current.start_sequence)
    successor.discarded_ranges.push_back({successor.generation, range.after, range.through, is_accepted_loss});
  finish_successor(successor, {Cause::discard, std::move(initiator), get_unix_milliseconds()});
  co_await volume.get_proposer()->propose_handoff(std::move(successor));
}

void store_observed_position(Volume& volume, HistoryPosition position, PositionMac mac) {
  const Configuration& configuration = volume.get_configuration();
  if (volume.get_role() != Role::witness || position.generation != configuration.generation ||
      position.sequence <= std::max(configuration.start_sequence, volume.get_record().committed_sequence) ||
      !volume.get_node().signer.is_authentic(configuration.volume, position, mac)) {
    return;
  }
  volume.update_record([&](Record& record) { record.committed_sequence = position.sequence; });
  static_cast<void>(volume.get_node().store.sync());
}

void keep_committed_damaged_tail(Store& store, const Configuration& previous, const Configuration& next) {
  const Sequence through = std::min(find_decided_sequence(previous, next), next.committed_sequence);
  const auto is_new = [&](const DiscardedRange& range) { return range.generation > previous.generation; };
  const bool is_proven = next.stopped_since == 0 && std::ranges::none_of(next.discarded_ranges, is_new) &&
                         through <= find_divergence_limit(previous, next);
  store.apply_damaged_tail(next.volume, is_proven ? through : Sequence{});
}

bool remove_discarded_mutations(Store& store, Generation previous, const Configuration& next) {
  if (has_unlisted_discard(previous, next)) quarantine_copy(store, next.volume);
  bool needs_rebuild = false;
  for (const DiscardedRange& range : next.discarded_ranges) {
    const CopyState& copy = store.get_copy(next.volume);
    if (range.generation <= previous) continue;
    needs_rebuild |= range.is_accepted_loss;
    if (skip_gaps(copy.gaps, range.after) >= std::min(range.through, copy.get_last_sequence())) continue;
    copy.applied <= range.after ? store.truncate(next.volume, range.after) : quarantine_copy(store, next.volume);
  }
  return needs_rebuild && store.get_copy(next.volume).get_last_sequence() > 0;
}

Sequence find_discard_limit(Generation previous, const Configuration& next) {
  Sequence limit = has_unlisted_discard(previous, next) ? 0 : std::numeric_limits<Sequence>::max();
  for (const DiscardedRange& range : next.discarded_ranges) {
    if (range.generation > previous) limit = std::min(limit, range.after);
  }
  return limit;
}

bool quarantine_copy_for_rebuild(Volume& volume) {
  if (!volume.get_record().needs_rebuild) return false;
  Store& store = volume.get_node().store;
  const Configuration& configuration = volume.get_configuration();
  quarantine_copy(store, configuration.volume);
  restrict_quarantined_copies(store, configuration.volume, find_discard_limit(0, configuration));
  volume.update_record([](Record& record) { record.needs_rebuild = false; });
  volume.restart_quarantine_release();
  return true;
}

}  // namespace fhv
