#include "node/roles/owner_role.h"

#include "base/log.h"
#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "node/generations/recorder.h"
#include "node/moves/evacuation.h"
#include "node/roles/former_copies.h"
#include "ownership/unknown_loss.h"

namespace fhv {

namespace {

constexpr Duration kSuccessorCheckInterval = 5s;
constexpr int kMaxFailedStartCount = 10;  // They are about a second apart.

}  // namespace

OwnerRole::OwnerRole(Volume& volume)
    : volume_(volume),
      node_(volume.get_node()),
      pipeline_(std::make_shared<OwnerPipeline>(node_.store, node_.links, node_.neighbours, volume.get_configuration(),
                                                node_.options.tombstone_retention, make_pipeline_events())),
      changer_(volume, *pipeline_),
      moves_(volume, *pipeline_, changer_),
      verbs_(volume, *pipeline_, changer_, moves_) {}

OwnerRole::~OwnerRole() { pipeline_->stop(); }

OwnerPipelineEvents OwnerRole::make_pipeline_events() {
  return {
      .on_active = [this] { handle_activation(); },
      .on_mirror_suspected =
          [this] { volume_.suspect_other_copy(is_active() ? pipeline_->has_waiting_request() : has_waiting_client_); },
      .on_failure = [this](const Error& error) { handle_pipeline_failure(error); },
      .on_unrepairable_corruption =
          [this] { evacuation_.spawn_unless_running(volume_, [this] { return evacuate_copy(volume_, false); }); },
      .on_charge =
          [this](std::size_t byte_count) {
            limit_reporter_.record_request(byte_count);
            share_reserver_.record_charge(0, 1, byte_count);
          },
      .on_snapshot_work =
          [this] {
            snapshot_work_.notify_change();
            range_work_.notify_change();
          },
      .on_commit = [this] { tree_offload_.observe_commit(); },
      .is_node_banned = [this](NodeId id) { return node_.is_banned(id); },
      .on_latency =
          [this](Duration latency) {
            node_.admission.record_tenant_latency(latency);
            node_.health.record_latency(latency, volume_.get_configuration().mirror.name);
          }};
}

void OwnerRole::start() {
  if (volume_.get_configuration().generation > 0) volume_.spawn(run_activation());
}

void OwnerRole::describe(VolumeStatus& status) const {
  status.is_mirror_complete = pipeline_->is_mirror_complete();
  status.written_bytes = pipeline_->get_written_bytes();
  status.proposed_witness_name = changer_.get_proposed_witness_name();
  if (const OutgoingMove* move = moves_.get_move()) status.move = move->status;
  snapshot_work_.describe_blocked_restore(status);
}

Task<> OwnerRole::run_activation() {
  // An owner serves only once its copy covers the previous generation's final sequence (R3).
  if (!volume_.is_complete()) {
    skip_discarded_tail(volume_);
    // The tail comes last: a copy that holds it could no longer start again from a source's older data.
    co_await fill_copy(volume_.get_configuration().committed_sequence);
    co_await fetch_tail(volume_);
    if (!volume_.is_active_copy()) co_return;
    co_await fill_copy(volume_.get_configuration().start_sequence);
  }
  co_await record_generation(volume_);
  if (!volume_.is_active_copy()) co_return;
  const Configuration& configuration = volume_.get_configuration();
  const bool is_loss_unknown = has_unknown_loss(configuration);
  if (configuration.stopped_since != 0 && !is_loss_unknown) co_return volume_.get_proposer()->start_recovery();
  if (is_loss_unknown || configuration.reported_loss.mutation_count > 0) {
    const std::uint64_t lost_count = std::max<std::uint64_t>(configuration.reported_loss.mutation_count, 1);
    volume_.get_backfill().get_lost_range() =
        Gap{configuration.start_sequence, configuration.start_sequence + lost_count};
    co_return;
  }
  // From here on, the owner's content defines the volume.
  if (volume_.get_record().needs_rebuild) volume_.update_record([](Record& record) { record.needs_rebuild = false; });
  if (volume_.get_record().is_detached) pipeline_->pause();
  if (volume_.get_record().detaching_move) moves_.start_detach_watch();
  FHV_CHECK(volume_.get_copy().get_last_sequence() >= volume_.get_configuration().start_sequence);
  pipeline_->start(volume_.get_limit_debt(), volume_.get_clock());
}

Task<> OwnerRole::fill_copy(Sequence through) {
  // The gap is logged after the record: under an earlier one, the copy would seem to be ahead of the history.
  volume_.join_stream({through});
  co_await volume_.get_backfill().fill_gaps();
}

void OwnerRole::handle_activation() {
  if (volume_.get_configuration().history.back().move) node_.observe_step("activate");
  volume_.get_change_signal().notify_all();
  volume_.get_failed_start_count() = 0;
  changer_.update_witness_boot();
  limit_reporter_.handle_activation();
  share_reserver_.handle_activation();
  snapshot_work_.resume();
  volume_.spawn(store_former_copies(volume_));
  tree_offload_.observe_commit();
  range_work_.notify_change();
}

void OwnerRole::handle_pipeline_failure(const Error& error) {
  log_message(LogLevel::info, "volume '{}': mirror {} failed at generation {}: {}", volume_.get_name(),
              volume_.get_other_copy().name, volume_.get_configuration().generation, error.message);
  const bool was_active = is_active();
  stop();
  // After a refusal, another member is usually recovering or has finished. Phase 1 then learns its successor, so a
  // stale generation never starts a repair. The delay keeps a fault that survives recovery from spinning
  // generations.
  if (!was_active && ++volume_.get_failed_start_count() >= kMaxFailedStartCount) {
    volume_.get_failed_start_count() = 0;
    volume_.get_proposer()->displace_other_copy("it accepts no stream");
  } else if (!was_active && volume_.get_configuration().history.back().cause == Cause::recovery) {
    volume_.get_proposer()->await_outcome();
  } else {
    volume_.get_proposer()->start_recovery();
  }
}

void OwnerRole::record_waiting_client() {
  has_waiting_client_ = true;
  moves_.record_waiting_client();
  if (volume_.get_record().is_detached)
    successor_check_.spawn_unless_running(volume_, [this] { return run_successor_check(); });
}

// A detached owner sends nothing to its mirror, so one that missed its successor would refuse clients for ever.
Task<> OwnerRole::run_successor_check() {
  const Configuration& configuration = volume_.get_configuration();
  if (!co_await volume_.get_peers().notify_peer(configuration.mirror))
    co_await volume_.get_peers().notify_peer(configuration.witness);
  co_await sleep_for(kSuccessorCheckInterval);
}

bool OwnerRole::stop_at_lost_position(HistoryPosition position, PositionMac mac) {
  const std::uint64_t lost_count = count_lost_mutations(volume_.get_configuration(), position);
  if (lost_count == 0) return false;
  // A MAC of a retired key cannot be told from a false one, so only that client is refused.
  if (!node_.signer.is_authentic(volume_.get_configuration().volume, position, mac)) return true;
  // Otherwise the client repeats its request.
  if (!changer_.is_operation_running()) {
    log_message(LogLevel::error,
                "volume '{}': a client has seen {} mutations of generation {} that are lost; I/O stops",
                volume_.get_name(), lost_count, position.generation);
    const auto edit = [lost_count](Configuration& next) { next.reported_loss.mutation_count = lost_count; };
    changer_.spawn_operation(changer_.change_generation(changer_.make_provenance(Cause::recovery), edit));
  }
  return true;
}

void OwnerRole::confirm_witness(const Member& witness) {
  is_witness_confirmed_ = true;
  volume_.get_change_signal().notify_all();
  observe_witness(witness);
}

}  // namespace fhv
