// What a current copy checks before a superseded or quarantined one is deleted (R6).

#include <ranges>

#include "base/try.h"
#include "node/repair/scrubber.h"
#include "replication/index_comparison.h"

namespace fhv {
namespace {

// False if a move ended the node's last generation as a copy, since that move's destination has compared itself, and
// if the node only had a seed. A history that is too short to tell counts as a backfill.
bool was_replaced_by_backfill(const Configuration& configuration, const Member& node) {
  const auto entries = configuration.history | std::views::reverse;
  const auto last = std::ranges::find_if(
      entries, [&](const HistoryEntry& entry) { return entry.owner == node.name || entry.mirror == node.name; });
  if (last == entries.end()) return configuration.history.size() >= kHistoryLimit;
  return last == entries.begin() || !std::prev(last)->move;
}

}  // namespace

Task<Status> Scrubber::release_superseded_copy(Volume& volume, Member superseded) {
  const Configuration& configuration = volume.get_configuration();
  if (volume.get_role() == Role::mirror && was_replaced_by_backfill(configuration, superseded))
    FHV_TRY(co_return, check_mirror(volume));
  co_return co_await salvage_lost_ranges(volume, std::move(superseded));
}

Task<Status> Scrubber::salvage_lost_ranges(Volume& volume, Member superseded) {
  const auto pending_ranges = reported_ranges_.find(volume.get_configuration().volume);
  if (pending_ranges == reported_ranges_.end()) co_return Status{};
  const std::vector<AddressRange> lost_ranges = list_lost_ranges(pending_ranges->second);
  const bool is_unverified = !std::ranges::all_of(pending_ranges->second | std::views::values, &PendingRange::is_lost);
  const RepairSource source = make_repair_source(volume, superseded);
  for (const AddressRange& range : lost_ranges) FHV_TRY(co_return, co_await salvage_range(source, range));
  co_await node_.store.sync();
  volume.get_change_signal().notify_all();  // Verifies the ranges again.
  if (is_unverified) co_return make_error(ErrorCode::busy, "volume '{}' is being repaired", volume.get_name());
  co_return Status{};
}

// Succeeds once a comparison of this generation has. After a failure, the next call resumes it.
Status Scrubber::check_mirror(Volume& volume) {
  const Configuration& configuration = volume.get_configuration();
  MirrorComparison& comparison = mirror_comparisons_[configuration.volume];
  if (comparison.generation != configuration.generation) comparison = {configuration.generation};
  if (!comparison.result) volume.spawn(compare_with_owner(volume, comparison.result.emplace()));
  if (!comparison.result->is_ready())
    return make_error(ErrorCode::busy, "volume '{}' is being compared", volume.get_name());
  const Status result = comparison.result->get_value();
  if (!result) comparison.result.reset();
  return result;
}

Task<> Scrubber::compare_with_owner(Volume& volume, Future<Status> result) {
  const VolumeId id = volume.get_configuration().volume;
  std::vector<RepairSource> sources{make_repair_source(volume, volume.get_other_copy())};
  for (Address& cursor = mirror_comparisons_.at(id).cursor; cursor.space != Address::Space::end;) {
    // Both are current copies, so nothing says which one has the right data.
    Result<Address> next = co_await compare_index_chunk(sources, cursor, {.may_repair = false});
    if (!next) {
      if (next.error().code == ErrorCode::corrupt) differences_[id] = cursor;
      publish_findings(id);
      co_return result.set_value(std::unexpected(std::move(next.error())));
    }
    cursor = std::move(*next);
  }
  result.set_value({});
}

}  // namespace fhv
