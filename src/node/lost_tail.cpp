#include "node/lost_tail.h"

#include "base/log.h"

namespace fhv {
namespace {

// A part of a mutation must never become visible without the rest.
Task<bool> has_merged_changes(Store& store, VolumeId volume, ChangeRange range) {
  while (range.start < range.end) {
    const Result<ChangeBatch> batch = co_await store.read_changes(volume, range, 1);
    if (!batch || !batch->changes.empty()) co_return true;
    range.start = batch->next;
  }
  co_return false;
}

}  // namespace

Task<bool> discard_lost_tail(Volume& volume) {
  NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  std::vector<Member> holders = configuration.backfill_sources;
  const std::size_t retired_count =
      std::erase_if(holders, [&](const Member& source) { return node.is_retired(source.id); });
  if (volume.get_role() != Role::owner || volume.get_copy().gaps.empty()) co_return false;
  holders.push_back(configuration.mirror);
  const ChangeRange range{volume.get_copy().gaps.front().after, volume.get_copy().gaps.front().through};
  // This is no tail but all of the older data, lost with both its copies. Serving would return zeros for it (P3).
  if (range.after == 0 && retired_count >= 2) co_return false;
  for (const Member& holder : holders) {
    const Result<ExchangeReply> reply = co_await volume.notify_peer(holder);
    if (!reply || reply->copy.highest_held > range.after) co_return false;
  }
  if (co_await has_merged_changes(node.store, configuration.volume, range)) co_return false;
  log_message(LogLevel::warning, "volume '{}': discarding mutations {} to {}, which no remaining node holds",
              volume.get_name(), range.after + 1, range.through);
  const std::vector<Gap>& gaps = volume.get_copy().gaps;
  node.store.set_gaps(configuration.volume, {gaps.begin() + 1, gaps.end()});
  co_return true;
}

}  // namespace fhv
