#include "node/copy_release.h"

#include "base/log.h"
#include "node/destination.h"

namespace fhv {
namespace {

constexpr Duration kReleaseTimeout = 30s;
// A quarantined copy leaves this fraction of the capacity to tenants and to the node's other transfers.
constexpr std::uint64_t kHeadroomDivisor = 16;

enum class ReleaseOutcome : std::uint8_t { unanswered, refused, granted };

// Before it answers, a complete `copy` takes the sectors that it knows to be lost.
Task<ReleaseOutcome> request_release(Volume& volume, Member copy) {
  const Result<ExchangeReply> state = co_await volume.get_peers().notify_peer(copy);
  if (!state) co_return ReleaseOutcome::unanswered;
  if (!state->is_complete) co_return ReleaseOutcome::refused;
  const NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  const ReleaseCopyRequest request{{configuration.volume, copy.id, configuration.generation}, node.self};
  const Result<EmptyReply> reply = co_await node.transport.call(copy.name, request, {.timeout = kReleaseTimeout});
  // Version 0.2 stores no lost extents.
  if (reply || reply.error().code == ErrorCode::unsupported) co_return ReleaseOutcome::granted;
  const bool is_answer = !is_outcome_unknown(reply.error().code) && reply.error().code != ErrorCode::unreachable;
  co_return is_answer ? ReleaseOutcome::refused : ReleaseOutcome::unanswered;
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

}  // namespace

Task<> delete_when_released(Volume& volume, std::vector<VolumeId> ids) {
  const Configuration& configuration = volume.get_configuration();
  for (Backoff backoff(50ms, 10s);;) {
    co_await sleep_for(backoff.draw_delay());
    const bool was_rebuilding = is_rebuilding(volume);
    // The owner comes last, since the mirror's backfill can reveal the owner's damage.
    const ReleaseOutcome mirror = co_await request_release(volume, configuration.mirror);
    const ReleaseOutcome owner = co_await request_release(volume, configuration.owner);
    if (!was_rebuilding && owner == ReleaseOutcome::granted && mirror == ReleaseOutcome::granted) break;
    if (is_rebuilding(volume) && owner != ReleaseOutcome::unanswered && lacks_space_for_rebuild(volume, ids)) break;
  }
  log_message(LogLevel::debug, "volume '{}': deleting a released copy", volume.get_name());
  Store& store = volume.get_node().store;
  for (const VolumeId id : ids) store.drop(id);
  co_await store.sync();
}

}  // namespace fhv
