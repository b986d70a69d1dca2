// The owner's activation, and the generation change that all its verbs share.

#include "node/owner_role.h"

#include "base/log.h"
#include "node/evacuation.h"
#include "node/lost_tail.h"
#include "node/proposer.h"
#include "node/recorder.h"
#include "replication/copy.h"

namespace fhv {

namespace {

constexpr Duration kCommitReportInterval = 5s;
constexpr Duration kSuccessorCheckInterval = 5s;

}  // namespace

OwnerRole::OwnerRole(Volume& volume)
    : volume_(volume), node_(volume.get_node()), witness_(volume.get_configuration().witness) {
  PrimaryEvents events{
      .on_active = [this] { handle_activation(); },
      .on_mirror_slow =
          [this] { node_.monitor.suspect_peer(volume_.get_other_copy(), is_active() || client_wait_start_); },
      .on_failure = [this](const Error& error) { handle_primary_failure(error); },
      .on_unrepairable_corruption = [this] { volume_.spawn(run_evacuation()); }};
  primary_ = std::make_shared<Primary>(node_.store, node_.transport, node_.neighbours, volume.get_configuration(),
                                       node_.options.tombstone_retention, std::move(events));
}

OwnerRole::~OwnerRole() { primary_->stop(); }

void OwnerRole::start() {
  if (volume_.get_configuration().generation > 0) volume_.spawn(run_activation());
}

void OwnerRole::describe(VolumeStatus& status) const {
  status.is_mirror_complete = primary_->is_mirror_complete();
  status.written_bytes = primary_->get_written_bytes();
  if (outgoing_move_) status.move = outgoing_move_->status;
}

Task<> OwnerRole::run_activation() {
  // An owner serves only once its copy covers the previous generation's final sequence (R3).
  if (!volume_.is_complete()) {
    // The tail comes last: a copy that holds it could no longer start again from a source's older data (F20).
    co_await fill_copy(volume_.get_configuration().committed_sequence);
    co_await fetch_tail(volume_);
    if (!volume_.is_active_copy()) co_return;
    co_await fill_copy(volume_.get_configuration().start_sequence);
  }
  co_await record_generation(volume_);
  if (!volume_.is_active_copy()) co_return;
  if (volume_.get_configuration().stopped_since != 0) co_return volume_.get_proposer()->start_recovery();
  if (const std::uint64_t lost_count = volume_.get_configuration().reported_loss.mutation_count; lost_count > 0) {
    const Sequence start = volume_.get_configuration().start_sequence;
    volume_.get_lost_range() = Gap{start, start + lost_count};
    co_return;
  }
  // From here on, the owner's content defines the volume.
  if (volume_.get_record().needs_rebuild) volume_.update_record([](Record& record) { record.needs_rebuild = false; });
  if (volume_.get_record().is_detached) primary_->pause();
  if (volume_.get_record().detaching_move) volume_.spawn(run_detach_watch());
  FHV_CHECK(volume_.get_copy().get_last_sequence() >= volume_.get_configuration().start_sequence);
  primary_->start();
}

Task<> OwnerRole::fill_copy(Sequence through) {
  // The gap is logged after the record: under an earlier one, the copy would seem to be ahead of the history.
  static_cast<void>(join_stream(node_.store, volume_.get_configuration().volume, {through}));
  co_await volume_.backfill_copy();
}

void OwnerRole::handle_activation() {
  if (volume_.get_configuration().history.back().move) node_.observe_step("activate");
  volume_.get_change_signal().notify_all();
  update_witness_boot();
}

void OwnerRole::handle_primary_failure(const Error& error) {
  log_message(LogLevel::info, "volume '{}': mirror {} failed at generation {}: {}", volume_.get_name(),
              volume_.get_other_copy().name, volume_.get_configuration().generation, error.message);
  const bool was_active = is_active();
  stop();
  // After a refusal, another member is usually recovering or has finished. Phase 1 then learns its successor, so a
  // stale generation never starts a repair (F04). The delay keeps a fault that survives recovery from spinning
  // generations.
  if (!was_active && volume_.get_configuration().history.back().cause == Cause::recovery) {
    volume_.get_proposer()->await_outcome();
  } else {
    volume_.get_proposer()->start_recovery();
  }
}

Task<> OwnerRole::run_evacuation() {
  if (std::exchange(is_evacuating_, true)) co_return;
  co_await evacuate_copy(volume_, false);
  is_evacuating_ = false;
}

void OwnerRole::record_waiting_client() {
  client_wait_start_ = client_wait_start_.value_or(get_time());
  if (volume_.get_record().is_detached && !std::exchange(is_checking_successor_, true))
    volume_.spawn(run_successor_check());
}

// A detached owner sends nothing to its mirror, so one that missed its successor would refuse clients for ever.
Task<> OwnerRole::run_successor_check() {
  const Configuration& configuration = volume_.get_configuration();
  if (!co_await volume_.notify_peer(configuration.mirror)) co_await volume_.notify_peer(configuration.witness);
  co_await sleep_for(kSuccessorCheckInterval);
  is_checking_successor_ = false;
}

void OwnerRole::schedule_commit_report() {
  if (!std::exchange(is_reporting_commits_, true)) volume_.spawn(run_commit_reports());
}

Task<> OwnerRole::run_commit_reports() {
  const Configuration& configuration = volume_.get_configuration();
  const Target witness{configuration.volume, configuration.witness.id, configuration.generation};
  Sequence reported = 0;
  do {
    co_await sleep_for(draw_jitter(kCommitReportInterval));
    const ReportCommitRequest request{witness, volume_.get_copy().applied};
    const Result<EmptyReply> reply = co_await node_.transport.call(configuration.witness.name, request);
    // A witness of version 0.1.0 does not know the request.
    if (reply || reply.error().code == ErrorCode::unsupported) reported = request.committed;
  } while (reported < (is_active() ? volume_.get_copy().get_last_sequence() : volume_.get_copy().applied) &&
           !node_.is_banned(witness.node));
  is_reporting_commits_ = false;
}

bool OwnerRole::stop_at_lost_position(HistoryPosition position) {
  const std::uint64_t lost_count = count_lost_mutations(volume_.get_configuration(), position);
  if (lost_count == 0) return false;
  // Otherwise the client repeats its request.
  if (!is_operation_running_) {
    log_message(LogLevel::error,
                "volume '{}': a client has seen {} mutations of generation {} that are lost; I/O stops",
                volume_.get_name(), lost_count, position.generation);
    const auto edit = [lost_count](Configuration& next) { next.reported_loss.mutation_count = lost_count; };
    spawn_operation(change_generation(make_provenance(Cause::recovery, {}), edit), {});
  }
  return true;
}

void OwnerRole::observe_witness(const Member& witness) {
  // A delayed message from the listed boot must not hide a later one.
  if (witness != volume_.get_configuration().witness) witness_ = witness;
  update_witness_boot();
}

void OwnerRole::confirm_witness(const Member& witness) {
  is_witness_confirmed_ = true;
  volume_.get_change_signal().notify_all();
  observe_witness(witness);
}

void OwnerRole::update_witness_boot() {
  if (witness_ == volume_.get_configuration().witness || !is_active() || is_operation_running_) return;
  spawn_operation(change_generation(make_provenance(Cause::restart, witness_.name), nullptr), {});
}

Status OwnerRole::resolve_claim(bool activates, const std::string& initiator) {
  if (volume_.get_configuration().generation != 0 || !volume_.is_active_copy() || is_operation_running_) {
    return volume_.refuse_in_state("resolve the claim of");
  }
  const Provenance provenance = make_provenance(activates ? Cause::create : Cause::deletion, initiator);
  spawn_operation(change_generation(provenance, [activates](Configuration& next) { next.is_deleted = !activates; }),
                  {});
  return {};
}

void OwnerRole::spawn_operation(Task<Status> operation, const Future<Status>& result) {
  volume_.spawn(run_operation(std::move(operation), result));
}

Task<> OwnerRole::run_operation(Task<Status> operation, Future<Status> result) {
  is_operation_running_ = true;
  result.set_value(co_await operation);
  is_operation_running_ = false;
  volume_.get_change_signal().notify_all();
  update_witness_boot();
}

Task<Status> OwnerRole::change_generation(Provenance provenance, SuccessorEdit edit) {
  if (!co_await detach_primary()) co_return volume_.refuse_in_state("change");
  co_return co_await propose_successor(provenance, edit);
}

// Stops admission, and yields true once the final sequence is fixed (F10).
Task<bool> OwnerRole::detach_primary() {
  volume_.get_interruption_log().record_detach();
  primary_->pause();
  volume_.get_change_signal().notify_all();
  co_return co_await primary_->wait_until_drained() && volume_.is_active_copy();
}

Task<Status> OwnerRole::propose_successor(const Provenance& provenance, const SuccessorEdit& edit) {
  if (!volume_.is_active_copy()) co_return volume_.refuse_in_state("change");
  FHV_CHECK(!primary_->is_serving());  // Otherwise a write could follow the final sequence.
  // An owner that deletes its volume may not hold the generation's start yet.
  const Sequence final_sequence =
      std::max(volume_.get_copy().get_last_sequence(), volume_.get_configuration().start_sequence);
  Configuration successor = draft_successor(volume_.get_record(), final_sequence);
  successor.witness = witness_;
  if (primary_->is_mirror_complete()) successor.backfill_sources.clear();
  if (edit) edit(successor);
  finish_successor(successor, provenance);
  co_await volume_.get_proposer()->propose_handoff(std::move(successor));
  co_return volume_.refuse(ErrorCode::unknown, "no majority of volume '{}' answered the vote; recovery decides it",
                           volume_.get_name());
}

Provenance OwnerRole::make_provenance(Cause cause, std::string initiator) const {
  return {cause, initiator.empty() ? node_.self.name : std::move(initiator), get_unix_milliseconds()};
}

}  // namespace fhv
