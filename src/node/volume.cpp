// A volume's lifecycle on one node.

#include "node/volume.h"

#include "base/log.h"
#include "base/metrics.h"
#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "node/health/copy_watch.h"
#include "node/metadata.h"
#include "node/moves/copy_release.h"
#include "node/moves/destination.h"
#include "node/moves/evacuation.h"
#include "node/roles/mirror_role.h"
#include "node/roles/owner_role.h"
#include "replication/copy.h"
#include "replication/quarantine.h"

namespace fhv {
namespace {

void count_generation(const Configuration& installed, NodeId self) {
  static Metric& installed_count =
      get_metric(MetricType::counter, "fhv_generations_installed_total", "Configurations that this node installed.");
  ++installed_count;
  if (installed.owner.id != self || installed.history.empty()) return;
  ++get_metric(MetricType::counter, "fhv_generations_total", "Generations that this node installed as their owner.",
               format_metric_label("cause", get_cause_name(installed.history.back().cause)));
}

}  // namespace

Volume::Volume(NodeContext& node, Record record)
    : node_(node),
      record_(std::move(record)),
      peers_(*this),
      backfill_(*this),
      destination_(std::make_unique<Destination>(*this)) {}

Volume::~Volume() = default;

void Volume::start() { start_generation(); }

void Volume::install(const Configuration& next) {
  if (next.generation <= get_configuration().generation || branch_guard_.refuse_configuration(next)) return;
  generation_scope_.cancel();
  quarantine_scope_.cancel();
  std::optional<OutgoingMove> outgoing_move;
  if (owner_ && owner_->get_moves().get_move() != nullptr) outgoing_move = *owner_->get_moves().get_move();
  if (owner_) limit_debt_.merge_debt(owner_->get_pipeline()->get_limit_debt());
  if (get_limits(next.properties) != get_limits(get_configuration().properties)) limit_debt_ = {};
  if (owner_) clock_.set_time_ms(owner_->get_pipeline()->get_clock().get_time_ms());
  if (!is_copy(get_role()) || next.generation != get_configuration().generation + 1) clock_ = {};
  const Sequence confirmed_sequence = mirror_ ? mirror_->get_confirmed_sequence() : Sequence{};
  owner_.reset();
  mirror_.reset();
  copy_watch_.reset();
  proposer_.reset();
  destination_->stop();
  destination_->log_completed_move(next);
  backfill_.get_lost_range().reset();

  // The tail is cut first: a record of `next` must never be durable beside mutations that `next` excludes.
  const Sequence committed_sequence = std::min(get_committed_sequence(), next.start_sequence);
  keep_committed_damaged_tail(node_.store, get_configuration(), next);
  const bool needs_rebuild =
      remove_discarded_mutations(node_.store, get_configuration().generation, next) || record_.needs_rebuild;
  settle_tail(next);
  apply_confirmed_tail(node_.store, get_configuration(), next, confirmed_sequence);
  const Sequence last_valid = std::min({next.start_sequence, find_divergence_limit(get_configuration(), next),
                                        find_discard_limit(get_configuration().generation, next)});
  restrict_quarantined_copies(node_.store, next.volume, next.is_deleted ? Sequence{} : last_valid);
  backfill_.get_schedule().observe_successor(next);
  const bool is_consecutive = next.generation == get_configuration().generation + 1;
  const bool is_expected = expects_successor(record_, node_.self.id) && is_consecutive;
  if (next.mirror != get_configuration().mirror) failed_start_count_ = 0;
  record_ = make_installed_record(record_, next, node_.self.id);
  if (!is_active_copy()) {
    copy_start_sequence_.reset();
  } else if (!copy_start_sequence_ || !is_consecutive) {
    copy_start_sequence_ = next.start_sequence;
  }
  record_.is_relearned = !is_expected && !is_in_listed_boot();
  record_.committed_sequence = committed_sequence;
  record_.needs_rebuild = needs_rebuild;
  handle_record_change();
  count_generation(next, node_.self.id);
  log_message(next.generation > 1 ? LogLevel::info : LogLevel::debug,
              "volume '{}': generation {} ({}): owner {}, mirror {}, witness {}, start sequence {}", get_name(),
              next.generation, next.history.empty() ? "claim" : get_cause_name(next.history.back().cause),
              next.owner.name, next.mirror.name, next.witness.name, next.start_sequence);

  if (outgoing_move) peers_.add_announcement(outgoing_move->destination);
  start_generation();
  if (owner_ && outgoing_move) owner_->get_moves().inherit_move(*outgoing_move);
  for (const auto& observe_install : node_.install_observers) observe_install(get_configuration());
}

// Keeps, truncates or quarantines the copy, so that it holds nothing that `next` excludes.
void Volume::settle_tail(const Configuration& next) {
  const bool is_history_open = next.stopped_since != 0 && next.stopped_since <= get_configuration().generation + 1;
  if (!is_history_open || get_copy().get_last_sequence() <= next.start_sequence) {
    // A disk that returned during the stop can have raised the start sequence.
    const Sequence decided = is_history_open ? next.start_sequence : find_decided_sequence(get_configuration(), next);
    const Sequence last_kept = std::clamp(decided, get_copy().applied, get_copy().get_last_sequence());
    if (const Sequence limit = find_divergence_limit(get_configuration(), next);
        !is_history_open && last_kept > limit) {
      apply_committed(node_.store, next.volume, std::min(limit, next.committed_sequence));
      quarantine_copy(node_.store, next.volume);
    }
    settle_copy(node_.store, next, find_role(next, node_.self.id), decided);
  }
}

void Volume::suspect_other_copy(bool has_waiting_client) { copy_watch_->suspect_copy(has_waiting_client); }

bool Volume::join_stream(const StreamStart& start) {
  const bool is_quarantined = fhv::join_stream(node_.store, get_configuration().volume, start);
  if (is_quarantined) restart_quarantine_release();
  return is_quarantined;
}

void Volume::restart_quarantine_release() {
  quarantine_scope_.cancel();
  std::vector<VolumeId> ids = list_quarantined_copies(node_.store, get_configuration().volume);
  if (!ids.empty()) quarantine_scope_.spawn(delete_when_released(*this, std::move(ids)));
}

Task<> Volume::learn(Configuration next) {
  const Future<Done> refused;
  install_scope_.spawn(run_install(std::move(next), refused));
  co_await refused;
}

Task<> Volume::run_install(Configuration next, Future<Done> refused) {
  co_await defer_until_idle();  // The task that asked is cancelled by the install, so it must be suspended.
  install(next);
  if (get_configuration().generation < next.generation) refused.set_value({});
}

void Volume::start_generation() {
  const Configuration& configuration = get_configuration();
  const Role role = get_role();
  if (role != Role::none) proposer_ = std::make_unique<Proposer>(*this);
  if (is_copy(role)) copy_watch_ = std::make_unique<CopyWatch>(*this);
  if (is_active_copy() && role == Role::owner) owner_ = std::make_unique<OwnerRole>(*this);
  if (is_active_copy() && role == Role::mirror) mirror_ = std::make_unique<MirrorRole>(*this);

  peers_.announce_generation();
  restart_quarantine_release();
  branch_guard_.start_generation();
  if (proposer_) proposer_->start();
  if (owner_) owner_->start();
  if (mirror_) mirror_->start();
  if (record_.incoming_move) node_.seeded_volumes.insert(configuration.volume);
  if (is_copy(role)) destination_->forget_seed();
  if (!is_copy(role) && !configuration.is_deleted) destination_->start();
  spawn(run_maintenance(*this));
  interruption_log_.start_measurement(*this);
  // Otherwise a member that never has to answer for this record would hold it only in memory.
  static_cast<void>(node_.store.sync());
}

void Volume::handle_record_change() {
  if (record_.incoming_move) {
    node_.seeded_volumes.insert(record_.configuration.volume);
  } else {
    node_.seeded_volumes.erase(record_.configuration.volume);
  }
  save_record(node_.store, record_);
  if (owner_ && is_sealed(record_)) owner_->stop();
  changed_.notify_all();
}

Role Volume::get_role() const {
  return get_configuration().is_deleted ? Role::none : find_role(get_configuration(), node_.self.id);
}

const Member& Volume::get_other_copy() const {
  return get_member(get_configuration(), get_role() == Role::owner ? Role::mirror : Role::owner);
}

bool Volume::is_in_listed_boot() const {
  return get_role() != Role::none && get_member(get_configuration(), get_role()).boot == node_.self.boot;
}

bool Volume::is_complete() const {
  return get_copy().gaps.empty() && get_copy().get_last_sequence() >= get_configuration().start_sequence;
}

bool Volume::holds_every_commit() const {
  return copy_start_sequence_ && get_copy().gaps.empty() && get_copy().get_last_sequence() >= *copy_start_sequence_ &&
         list_quarantined_copies(node_.store, get_configuration().volume).empty();
}

bool Volume::is_residual() const {
  return get_role() == Role::none && get_copy().get_last_sequence() == 0 && !record_.incoming_move &&
         list_quarantined_copies(node_.store, get_configuration().volume).empty();
}

bool Volume::can_archive() const {
  const Configuration& configuration = get_configuration();
  const bool may_reclaim_role = !configuration.is_deleted && is_displaced(configuration, node_.self.id);
  return is_residual() && !may_reclaim_role && generation_scope_.is_empty() && quarantine_scope_.is_empty() &&
         install_scope_.is_empty();
}

Sequence Volume::get_committed_sequence() const {
  // Up to the start sequence, a node also applies a tail that was decided but never committed.
  const Sequence applied = get_copy().applied;
  return std::max(record_.committed_sequence, applied > get_configuration().start_sequence ? applied : Sequence{});
}

void Volume::learn_commit(Sequence committed) {
  if (committed > get_committed_sequence())
    update_record([&](Record& record) { record.committed_sequence = committed; });
}

void Volume::learn_started_moves(const std::vector<MoveId>& moves) {
  for (const MoveId move : moves) {
    if (!is_move_unfinished(record_, move) && !has_move_ended(record_, move))
      update_record([&](Record& record) { add_started_move(record, move); });
  }
}

}  // namespace fhv
