// A volume's lifecycle on one node, and its status.

#include "node/volume.h"

#include <set>

#include "base/log.h"
#include "base/metrics.h"
#include "node/destination.h"
#include "node/evacuation.h"
#include "node/lost_tail.h"
#include "node/metadata.h"
#include "node/mirror_role.h"
#include "node/owner_role.h"
#include "node/proposer.h"
#include "replication/copy.h"

namespace fhv {
namespace {

constexpr Duration kDamagedSourceDelay = 3s;

// The handoff ballot chose it, so the volume is mid-move rather than recovering until its owner serves.
bool is_planned_generation(const Configuration& configuration) {
  if (configuration.history.empty()) return false;
  const Cause cause = configuration.history.back().cause;
  return cause != Cause::failover && cause != Cause::recovery && cause != Cause::discard;
}

}  // namespace

Volume::Volume(NodeContext& node, Record record)
    : node_(node),
      record_(std::move(record)),
      displacement_time_(get_time()),
      destination_(std::make_unique<Destination>(*this)) {}

Volume::~Volume() = default;

void Volume::start() { start_generation(); }

void Volume::install(const Configuration& next) {
  if (next.generation <= get_configuration().generation) return;
  generation_scope_.cancel();
  std::optional<OutgoingMove> outgoing_move = owner_ ? owner_->get_outgoing_move() : std::nullopt;
  owner_.reset();
  mirror_.reset();
  proposer_.reset();
  destination_->stop();
  lost_range_.reset();

  // The tail is cut first: a record of `next` must never be durable beside mutations that `next` excludes.
  const Sequence committed_sequence = std::min(get_committed_sequence(), next.start_sequence);
  keep_committed_damaged_tail(node_.store, get_configuration(), next);
  const bool needs_rebuild =
      remove_discarded_mutations(node_.store, get_configuration().generation, next) || record_.needs_rebuild;
  const bool is_history_open = next.stopped_since != 0 && next.stopped_since <= get_configuration().generation + 1;
  if (!is_history_open || get_copy().get_last_sequence() <= next.start_sequence) {
    const Sequence decided = find_decided_sequence(get_configuration(), next);
    const Sequence last_kept = std::clamp(decided, get_copy().applied, get_copy().get_last_sequence());
    if (!is_history_open && may_have_diverged(last_kept, get_configuration(), next)) node_.store.drop(next.volume);
    settle_copy(node_.store, next, find_role(next, node_.self.id), decided);
  }
  if (next.displacement != get_configuration().displacement) displacement_time_ = get_time();
  const bool is_expected =
      expects_successor(record_, node_.self.id) && next.generation == get_configuration().generation + 1;
  record_ = make_installed_record(record_, next, node_.self.id);
  record_.is_relearned = !is_expected && !is_in_listed_boot();
  record_.committed_sequence = committed_sequence;
  record_.needs_rebuild = needs_rebuild;
  handle_record_change();
  static Metric& installed_count =
      get_metric(MetricType::counter, "fhv_generations_installed_total", "Configurations that this node installed.");
  ++installed_count;
  log_message(next.generation > 1 ? LogLevel::info : LogLevel::debug,
              "volume '{}': generation {} ({}): owner {}, mirror {}, witness {}, start sequence {}", get_name(),
              next.generation, next.history.empty() ? "claim" : get_cause_name(next.history.back().cause),
              next.owner.name, next.mirror.name, next.witness.name, next.start_sequence);

  if (outgoing_move) pending_announcements_.push_back(outgoing_move->destination);
  start_generation();
  if (owner_ && outgoing_move) owner_->inherit_move(*outgoing_move);
}

Task<> Volume::learn(Configuration next) {
  install_scope_.spawn(run_install(std::move(next)));
  Signal never_notified;
  co_await never_notified.wait();
}

Task<> Volume::run_install(Configuration next) {
  co_await defer_until_idle();  // The task that asked is cancelled by the install, so it must be suspended.
  install(next);
}

void Volume::start_generation() {
  const Configuration& configuration = get_configuration();
  const Role role = get_role();
  if (role != Role::none) proposer_ = std::make_unique<Proposer>(*this);
  if (is_active_copy() && role == Role::owner) owner_ = std::make_unique<OwnerRole>(*this);
  if (is_active_copy() && role == Role::mirror) mirror_ = std::make_unique<MirrorRole>(*this);

  std::vector<Member> recipients = std::exchange(pending_announcements_, {});
  if (owner_ && configuration.generation > 0) recipients.insert(recipients.begin(), configuration.witness);
  std::set<NodeId> announced{node_.self.id};
  for (const Member& peer : recipients) {
    const bool is_own_witness = owner_ && peer.id == configuration.witness.id;
    if (announced.insert(peer.id).second) spawn(announce_to(peer, is_own_witness));
  }
  if (proposer_) proposer_->start();
  if (owner_) owner_->start();
  if (mirror_) mirror_->start();
  if (!is_copy(role) && !configuration.is_deleted) destination_->start();
  spawn(run_maintenance(*this));
  interruption_log_.start_measurement(*this);
  // Otherwise a member that never has to answer for this record would hold it only in memory.
  static_cast<void>(node_.store.sync());
}

void Volume::handle_record_change() {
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

bool Volume::is_tombstone() const {
  return get_role() == Role::none && get_copy().get_last_sequence() == 0 && !record_.incoming_move;
}

bool Volume::can_archive() const {
  const Configuration& configuration = get_configuration();
  const bool may_reclaim_role =
      !configuration.is_deleted && configuration.displacement && configuration.displacement->node == node_.self.id;
  return is_tombstone() && !may_reclaim_role && generation_scope_.is_empty() && install_scope_.is_empty();
}

Sequence Volume::get_committed_sequence() const {
  // Up to the start sequence, a node also applies a tail that was decided but never committed.
  const Sequence applied = get_copy().applied;
  return std::max(record_.committed_sequence, applied > get_configuration().start_sequence ? applied : 0);
}

void Volume::learn_commit(Sequence committed) {
  if (committed > get_committed_sequence())
    update_record([&](Record& record) { record.committed_sequence = committed; });
}

LocalState Volume::get_state() const {
  const Configuration& configuration = get_configuration();
  if (configuration.is_deleted) return LocalState::deleted;
  if (get_role() == Role::none) return LocalState::superseded;
  if (!proposer_->can_vote()) return LocalState::catching_up;
  if (is_sealed(record_)) {
    const bool is_handoff = is_copy(get_role()) && record_.promise == kHandoffBallot && record_.vote;
    return is_handoff && is_in_listed_boot() ? LocalState::moving : LocalState::recovering;
  }
  if (configuration.generation == 0) return LocalState::claimed;
  if (get_role() == Role::witness) return LocalState::attached;
  if (!is_in_listed_boot() || lost_range_) return LocalState::recovering;
  if (!(owner_ ? owner_->is_active() : mirror_->is_started())) {
    return is_planned_generation(configuration) ? LocalState::moving : LocalState::recovering;
  }
  if (record_.is_detached) return LocalState::detached;
  return owner_ && !owner_->is_serving() ? LocalState::moving : LocalState::attached;
}

VolumeStatus Volume::get_status(bool includes_history) const {
  const Configuration& current = get_configuration();
  VolumeStatus status{.configuration = includes_history ? current : copy_without_history(current),
                      .node = node_.self,
                      .state = get_state(),
                      .has_data = get_copy().get_last_sequence() > 0,
                      .is_complete = is_copy(get_role()) && is_in_listed_boot() && is_complete(),
                      .allocated_bytes = get_copy().allocated_bytes,
                      .last_sequence = get_copy().get_last_sequence(),
                      .move = destination_->get_move_status(),
                      .lost_mutation_count = lost_range_ ? lost_range_->through - lost_range_->after : 0};
  status.damage = damage_;
  status.interruptions = interruption_log_.get_entries();
  if (includes_history) status.aborted_moves = record_.aborted_moves;
  if (owner_) owner_->describe(status);
  return status;
}

std::unexpected<Error> Volume::refuse_in_state(std::string_view action) const {
  if (lost_range_) {
    return refuse(ErrorCode::wrong_state,
                  "cannot {} volume '{}': both copies of {} writes are lost; {}run `fhv volume accept-loss`", action,
                  get_name(), lost_range_->through - lost_range_->after,
                  is_complete() ? "" : "restore a disk that has them, or ");
  }
  return refuse(ErrorCode::wrong_state,
                "cannot {} volume '{}' on node {}: at generation {} its role is {} and its state {}", action,
                get_name(), node_.self.name, get_configuration().generation, get_role_name(get_role()),
                get_state_name(get_state()));
}

std::unexpected<Error> Volume::attach_status(Error error) const {
  error.detail = encode(get_status());
  return std::unexpected(std::move(error));
}

Status Volume::check_generation(Generation generation) const {
  const Generation stored = get_configuration().generation;
  if (generation == stored) return {};
  return refuse(generation < stored ? ErrorCode::stale_generation : ErrorCode::wrong_state,
                "requested generation {} of volume '{}' differs from generation {} on node {}", generation, get_name(),
                stored, node_.self.name);
}

Instant Volume::get_backfill_start() const {
  const std::optional<Displacement>& displacement = get_configuration().displacement;
  if (!displacement || node_.is_banned(displacement->node)) return displacement_time_;
  // Once both copies have been complete, the displaced node has no data to wait for.
  if (std::ranges::count(get_configuration().backfill_sources, displacement->node, &Member::id) == 0)
    return displacement_time_;
  return displacement_time_ + node_.options.backfill_grace * (displacement->is_planned ? kMaintenanceGraceFactor : 1);
}

void Volume::end_backfill_grace() {
  displacement_time_ = Instant::min();
  changed_.notify_all();
}

Task<> Volume::backfill_copy() {
  const Configuration& configuration = get_configuration();
  TransferJob job{.volume = configuration.volume, .generation = configuration.generation, .is_repair = true};
  job.sources.push_back({.member = get_other_copy()});
  for (const Member& source : configuration.backfill_sources) {
    if (!node_.is_banned(source.id)) job.sources.push_back({.member = source, .kind = JobSource::Kind::fallback});
  }
  for (Backoff backoff(20ms, 5s);;) {
    Status filled = co_await node_.transfers.fill_gaps(job);
    if (!filled && job.sources.size() > 1) {
      // The other copy may be damaged. An attempt without it splits the gap where a superseded copy's data ends.
      for (JobSource& source : job.sources) source.retry_time = {};
      job.sources.front().retry_time = get_time() + kDamagedSourceDelay;
      filled = co_await node_.transfers.fill_gaps(job);
    }
    if (filled) break;

    // A source serves only once it knows this generation.
    for (JobSource& source : job.sources) {
      const Result<ExchangeReply> reply = co_await notify_peer(source.member);
      if (!reply) continue;
      source.retry_time = {};
      // An owner on an old disk may have missed deletions that a source with all its data can no longer list (F20).
      if (get_role() == Role::owner && reply->copy.complete_through >= get_copy_report(get_copy()).highest_held) {
        static_cast<void>(join_stream(node_.store, configuration.volume,
                                      {configuration.start_sequence, reply->copy.tombstone_horizon}));
      }
    }
    if (co_await discard_lost_tail(*this)) continue;
    co_await sleep_for(backoff.draw_delay());
  }
  lost_range_.reset();
  co_await node_.store.sync();
}

}  // namespace fhv
