#include "node/moves/copy_release.h"

#include "base/log.h"
#include "node/moves/destination.h"
#include "replication/copy.h"
#include "replication/quarantine.h"

namespace fhv {
namespace {

constexpr Duration kReleaseTimeout = 30s;
constexpr Duration kDirectReleaseTimeout = 2s;
// A quarantined copy leaves this fraction of the capacity to tenants and to the node's other transfers.
constexpr std::uint64_t kHeadroomDivisor = 16;

// Before it agrees, a complete `copy` takes the sectors that it knows to be lost.
Task<Result<ReleaseCopyReply>> send_release_request(Volume& volume, const Member& copy, Duration timeout) {
  const NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  const ReleaseCopyRequest request{{configuration.volume, copy.id, configuration.generation}, node.self};
  co_return co_await node.transport.call(copy.name, request, {.timeout = timeout});
}

// After a move, `copy` is usually complete and in this generation, so that one request suffices. Otherwise an exchange
// comes first, which brings both nodes to the same generation.
Task<bool> request_release(Volume& volume, Member copy, bool expects_release = false) {
  if (expects_release) {
    const Result<ReleaseCopyReply> reply = co_await send_release_request(volume, copy, kDirectReleaseTimeout);
    if (reply && reply->is_synced && volume.get_node().check_peer(copy)) co_return true;
  }
  const Result<ExchangeReply> state = co_await volume.get_peers().notify_peer(copy);
  if (!state || !state->is_complete) co_return false;
  co_return (co_await send_release_request(volume, copy, kReleaseTimeout)).has_value();
}

bool is_rebuilding(const Volume& volume) {
  return (is_copy(volume.get_role()) || volume.get_record().incoming_move) &&
         (!volume.is_complete() || volume.get_copy().get_last_sequence() == 0);
}

// A backfill does not know its size in advance, and is assumed to be as large as the copy that it replaces.
bool lacks_space_for_rebuild(const Volume& volume, const std::vector<VolumeId>& ids) {
  Store& store = volume.get_node().store;
  std::uint64_t expected_bytes = volume.get_copy().allocated_bytes + volume.get_destination().get_reserved_bytes();
  for (const VolumeId id : ids) expected_bytes = std::max(expected_bytes, store.get_copy(id).allocated_bytes);
  const StoreUsage usage = store.get_usage();
  return usage.free_bytes <
         expected_bytes - volume.get_copy().allocated_bytes + usage.capacity_bytes / kHeadroomDivisor;
}

// Yields true once each quarantined copy holds only what a source of the rebuild has lost.
Task<bool> trim_quarantined_copies(Volume& volume) {
  NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  // It is 0 until the rebuild has joined its stream.
  const Sequence committed = volume.get_copy().applied;
  if (committed == 0) co_return false;
  std::vector<Member> sources{configuration.owner, configuration.mirror};
  sources.insert(sources.end(), configuration.backfill_sources.begin(), configuration.backfill_sources.end());
  std::erase_if(sources, [&](const Member& source) { return source.id == node.self.id || node.is_banned(source.id); });
  const std::vector<VolumeId> ids = list_quarantined_copies(node.store, configuration.volume);
  std::size_t trimmed_count = 0;
  for (const VolumeId id : ids) {
    const Sequence through = std::min(committed, get_copy_report(node.store.get_copy(id)).complete_through);
    for (const Member& member : sources) {
      const RepairSource source = make_repair_source(node.store, node.transport, configuration, member);
      if (!co_await trim_quarantined_copy(source, id, through)) continue;
      ++trimmed_count;
      break;
    }
  }
  co_return trimmed_count == ids.size();
}

}  // namespace

Task<> supply_lost_sectors(Volume& volume) {
  co_await request_release(volume, volume.get_configuration().mirror);
  co_await request_release(volume, volume.get_configuration().owner);
}

Task<> delete_when_released(Volume& volume, std::vector<VolumeId> ids) {
  const Configuration& configuration = volume.get_configuration();
  bool is_trimmed = false;
  bool expects_release = follows_handoff(configuration);
  for (Backoff backoff(50ms, 10s);; expects_release = false) {
    co_await sleep_for(backoff.draw_delay());
    const bool was_rebuilding = is_rebuilding(volume);
    // The owner comes last, since the mirror's backfill can reveal the owner's damage.
    const bool has_mirror_released = co_await request_release(volume, configuration.mirror, expects_release);
    const bool has_owner_released = co_await request_release(volume, configuration.owner, expects_release);
    if (!was_rebuilding && has_owner_released && has_mirror_released) break;
    if (!is_trimmed && is_rebuilding(volume) && lacks_space_for_rebuild(volume, ids))
      is_trimmed = co_await trim_quarantined_copies(volume);
  }
  log_message(LogLevel::debug, "volume '{}': deleting a released copy", volume.get_name());
  Store& store = volume.get_node().store;
  for (const VolumeId id : ids) store.drop(id);
  co_await store.sync();
}

}  // namespace fhv
