#include "node/repair/backfill.h"

#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "placement/topology.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kDamagedSourceDelay = 3s;

// True if the superseded copy `holder` has all that the owner lacks, but can no longer list its deletions. The holder
// can then merge the owner's later mutations instead (R12).
bool needs_reverse_merge(const Volume& volume, const ExchangeReply& holder) {
  const NodeContext& node = volume.get_node();
  const std::vector<Gap>& gaps = volume.get_copy().gaps;
  return holder.node.id != volume.get_other_copy().id && !gaps.empty() && gaps.front().after != 0 &&
         gaps.front().after < holder.copy.tombstone_horizon && holder.copy.complete_through >= gaps.back().through &&
         !Topology(node.transport.list_nodes(), volume.get_configuration(), {holder.node.name})
              .is_same_host(holder.node.name, node.self.name);
}

TransferJob make_job(const Volume& volume) {
  const Configuration& configuration = volume.get_configuration();
  TransferJob job{.volume = configuration.volume,
                  .generation = configuration.generation,
                  .transfer_class = volume.get_role() == Role::owner ? TransferClass::merge : TransferClass::backfill};
  job.sources.push_back({.member = volume.get_other_copy()});
  for (const Member& source : configuration.backfill_sources) {
    if (!volume.get_node().is_banned(source.id))
      job.sources.push_back({.member = source, .kind = JobSource::Kind::fallback});
  }
  return job;
}

// A planned failover has reserved the space of the copy that it hands to this node.
Task<> renew_reservation(const Volume& volume) {
  SpaceLedger& ledger = volume.get_node().store.get_ledger();
  const VolumeId id = volume.get_configuration().volume;
  while (const std::uint64_t target_bytes = ledger.get_reservation(id)) {
    ledger.set_reservation(id, target_bytes);
    co_await sleep_for(SpaceLedger::kLifetime / 4);
  }
}

}  // namespace

Task<> Backfill::fill_gaps() {
  TransferJob job = make_job(volume_);
  co_await run_job(job);
}

Task<> Backfill::fill_new_mirror() {
  TaskScope renewal;
  renewal.spawn(renew_reservation(volume_));
  co_await schedule_.wait_for_start();
  TransferJob job = make_job(volume_);
  TaskScope pauses;
  pauses.spawn(schedule_.follow_displaced_node(job));
  co_await run_job(job);
}

Task<> Backfill::run_job(TransferJob& job) {
  NodeContext& node = volume_.get_node();
  const Configuration& configuration = volume_.get_configuration();
  const Backoff initial_backoff(20ms, 5s);
  for (Backoff backoff = initial_backoff;;) {
    const Sequence initial_sequence = get_copy_report(volume_.get_copy()).complete_through;
    Status filled = co_await node.transfers.fill_gaps(job);
    if (!filled && job.sources.size() > 1) {
      // The other copy may be damaged. An attempt without it splits the gap where a superseded copy's data ends.
      for (JobSource& source : job.sources) source.retry_time = {};
      job.sources.front().retry_time = get_time() + kDamagedSourceDelay;
      filled = co_await node.transfers.fill_gaps(job);
    }
    if (filled) break;

    // A source serves only once it knows this generation.
    for (JobSource& source : job.sources) {
      const Result<ExchangeReply> reply = co_await volume_.get_peers().notify_peer(source.member);
      if (!reply) continue;
      source.retry_time = {};
      if (volume_.get_role() != Role::owner) continue;
      // An owner on an old disk may have missed deletions that a source with all its data can no longer list.
      if (reply->copy.complete_through >= get_copy_report(volume_.get_copy()).highest_held) {
        volume_.join_stream({configuration.start_sequence, reply->copy.tombstone_horizon});
      } else if (volume_.is_active_copy() && needs_reverse_merge(volume_, *reply) &&
                 co_await volume_.get_peers().notify_peer(configuration.witness)) {
        volume_.get_proposer()->displace_other_copy("only a superseded copy has the data that this one lacks");
      }
    }
    if (co_await discard_lost_tail(volume_)) continue;
    // Where the sources hold alternate gaps, each attempt fills one and fails at the next.
    if (get_copy_report(volume_.get_copy()).complete_through > initial_sequence) backoff = initial_backoff;
    co_await sleep_for(backoff.draw_delay());
  }
  lost_range_.reset();
  co_await node.store.sync();
}

}  // namespace fhv
