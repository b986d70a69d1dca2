#include "node/roles/mirror_role.h"

#include "base/log.h"
#include "io/timeouts.h"
#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "placement/topology.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kOwnerCheckInterval = 1s;
constexpr int kOwnerCheckCount = 7;
constexpr int kStallCheckCount = 4;
constexpr Duration kMaxReportInterval = 2s;  // Of a client that waits.

bool lacks_old_data(const CopyState& copy) { return !copy.gaps.empty() && copy.gaps.front().after == 0; }

}  // namespace

void MirrorRole::start() {
  if (volume_.get_configuration().generation == 0) return;
  volume_.spawn(run_owner_watch());
  if (!volume_.is_complete()) volume_.spawn(run_merge_watch());
}

Result<ReplicateReply> MirrorRole::handle_start(const StartGenerationRequest& request) {
  if (!std::exchange(is_started_, true)) {
    quarantine_copy_for_rebuild(volume_);
    volume_.join_stream(request.start);
    volume_.get_clock().set_time_ms(request.volume_time_ms);
    if (!volume_.get_copy().gaps.empty()) volume_.spawn(run_backfill());
    volume_.get_change_signal().notify_all();
  }
  ReplicateReply reply = make_reply(request.credit);
  reply.limit_debt_us = volume_.get_limit_debt().get_microseconds();
  reply.volume_time_ms = volume_.get_clock().get_time_ms();
  return reply;
}

Result<ReplicateReply> MirrorRole::handle_replicate(ReplicateRequest request) {
  FHV_CHECK(volume_.is_active_copy() && request.target.generation == volume_.get_configuration().generation);
  if (!is_started_) return volume_.refuse_in_state("replicate");
  has_stream_advanced_ = true;
  volume_.get_limit_debt().merge_debt(LimitDebt::convert_microseconds(request.limit_debt_us));
  volume_.get_clock().set_time_ms(request.volume_time_ms);
  const VolumeId volume = request.target.volume;
  if (!request.mutations.empty()) {
    node_.neighbours.record_request(volume, volume_.get_copy().tail.size());
    node_.neighbours.record_foreground_request();
  }
  if (!request.mutations.empty() && !request.awaits_confirmation)
    acknowledged_sequence_ = std::max(acknowledged_sequence_, request.mutations.back().sequence);
  confirm_sequence(request.committed);
  if (Status appended = append_mutations(node_.store, volume, std::move(request.mutations)); !appended) {
    return volume_.attach_status(std::move(appended.error()));
  }
  apply_committed(node_.store, volume, request.committed);
  if (request.tombstone_horizon > volume_.get_copy().tombstone_horizon) {
    node_.store.raise_tombstone_horizon(volume, request.tombstone_horizon);
  }
  return make_reply(request.credit);
}

ReplicateReply MirrorRole::make_reply(const std::optional<CreditRequest>& credit) {
  ReplicateReply reply{
      .is_complete = volume_.is_complete(),
      .has_active_neighbour = node_.neighbours.has_active_neighbour(volume_.get_configuration().volume)};
  credit_.grant_credit(credit, lacks_old_data(volume_.get_copy()), reply);
  return reply;
}

// The node that declared this generation can have failed before it told the owner, or the owner can be gone.
Task<> MirrorRole::run_owner_watch() {
  for (Backoff backoff(500ms, 5s);;) {
    co_await sleep_for(backoff.draw_delay());
    if (is_started_ || !volume_.is_active_copy()) co_return;
    volume_.suspect_other_copy(/*has_waiting_client=*/false);
    check_owner();
  }
}

// An owner that merges this copy's writes (R12) serves nothing meanwhile, and can be on a slow host. The copy that it
// has replaced lacks only a tail, so it takes over again if it returns first.
Task<> MirrorRole::run_merge_watch() {
  const Configuration& configuration = volume_.get_configuration();
  const auto lacks_commits = [&](const ExchangeReply& reply) {
    return reply.copy.complete_through < configuration.committed_sequence;
  };
  const auto is_on_own_host = [&](const Member& source) {
    return Topology(node_.transport.list_nodes(), configuration, {source.name})
        .is_same_host(source.name, node_.self.name);
  };
  const auto is_waiting = [&] { return !is_started_ && volume_.is_active_copy(); };
  for (co_await sleep_for(kOwnerCheckInterval); is_waiting(); co_await sleep_for(kOwnerCheckInterval)) {
    for (const Member& source : configuration.backfill_sources) {
      const Future<Result<ProbeReply>> probe = node_.monitor.share_probe(source.name);
      co_await probe.wait_until(Instant::max());
      if (!probe.get_value() || !probe.get_value()->can_host_copy) continue;
      const Result<ExchangeReply> holder = co_await volume_.get_peers().notify_peer(source);
      if (!holder || lacks_commits(*holder) || is_on_own_host(source)) continue;
      const Result<ExchangeReply> owner = co_await volume_.get_peers().notify_peer(configuration.owner);
      if (owner && lacks_commits(*owner) && is_waiting())
        co_return volume_.get_proposer()->displace_other_copy(
            fmt::format("{} has the writes that it lacks", source.name));
    }
  }
}

void MirrorRole::check_owner() {
  last_report_time_ = get_time();
  has_stream_advanced_ = false;
  if (!std::exchange(is_checking_owner_, true)) volume_.spawn(run_owner_check());
  if (!std::exchange(is_checking_packet_size_, true)) volume_.spawn(run_packet_size_check());
}

bool MirrorRole::can_take_over() const {
  return volume_.is_active_copy() && (volume_.is_complete() || volume_.holds_every_commit());
}

// Yields false if the reports end and the owner replicates again, as after congestion, which a large probe would renew.
Task<bool> MirrorRole::is_stall_lasting() const {
  const std::vector<HistoryEntry>& history = volume_.get_configuration().history;
  const bool follows_stall = !history.empty() && history.back().cause == Cause::recovery;
  for (int count = 0; count < kStallCheckCount; ++count) {
    co_await sleep_for(kOwnerCheckDelay);
    if (follows_stall || get_time() < last_report_time_ + kMaxReportInterval) break;
    if (has_stream_advanced_) co_return false;
  }
  co_return true;
}

// The witness's answer shows that this node's own link is not the one that drops the packets.
Task<> MirrorRole::run_packet_size_check() {
  if (!co_await is_stall_lasting()) {
    is_checking_packet_size_ = false;
    co_return;
  }
  const Configuration& configuration = volume_.get_configuration();
  const Result<ProbeReply> owner = co_await node_.monitor.probe_with_padding(configuration.owner.name);
  if (!owner && owner.error().code == ErrorCode::timeout) {
    const Result<ProbeReply> witness = co_await node_.monitor.probe_with_padding(configuration.witness.name);
    if (witness && can_take_over())
      volume_.get_proposer()->displace_other_copy("it answers no large probe; check the MTU of its link");
  }
  is_checking_packet_size_ = false;
}

// A sealed owner runs ballots, which would seal this copy too. Its replies show that they are not merely delayed.
Task<> MirrorRole::run_owner_check() {
  if (is_started_) co_await sleep_for(kOwnerCheckDelay);  // Otherwise the owner may not know the generation.
  for (int sealed_count = 0; volume_.is_active_copy(); co_await sleep_for(kOwnerCheckInterval)) {
    const Result<ExchangeReply> owner = co_await volume_.get_peers().notify_peer(volume_.get_other_copy());
    if (!owner || owner->promise.round == 0) break;
    if (++sealed_count >= kOwnerCheckCount && can_take_over())
      volume_.get_proposer()->displace_other_copy("it answers, but its own requests do not arrive");
  }
  is_checking_owner_ = false;
}

Task<> MirrorRole::fill_copy() {
  // A gap that does not start at 0 is a resynchronization, which is cheap enough to start at once.
  Backfill& backfill = volume_.get_backfill();
  co_await (lacks_old_data(volume_.get_copy()) ? backfill.fill_new_mirror() : backfill.fill_gaps());
}

Task<> MirrorRole::run_backfill() {
  co_await fill_copy();
  log_message(LogLevel::info, "volume '{}': the mirror is complete", volume_.get_name());
  const Member& owner = volume_.get_other_copy();
  ExchangeRequest request = volume_.get_peers().make_exchange(owner, Action::notify);
  request.is_sender_complete = true;
  for (Backoff backoff(100ms, 30s); !co_await volume_.get_peers().exchange(owner, request, 2s);) {
    co_await sleep_for(backoff.draw_delay());
  }
}

}  // namespace fhv
