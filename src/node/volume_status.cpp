// What a volume reports about itself: its status, and the refusals that carry it.

#include "node/generations/proposer.h"
#include "node/moves/destination.h"
#include "node/roles/mirror_role.h"
#include "node/roles/owner_role.h"
#include "node/volume.h"
#include "ownership/recorder.h"
#include "ownership/unknown_loss.h"
#include "replication/quarantine.h"

namespace fhv {
namespace {

// The handoff ballot chose it, so the volume is mid-move rather than recovering until its owner serves.
bool is_planned_generation(const Configuration& configuration) {
  if (configuration.history.empty()) return false;
  const Cause cause = configuration.history.back().cause;
  return cause != Cause::failover && cause != Cause::recovery && cause != Cause::discard;
}

}  // namespace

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
  if (!is_in_listed_boot() || backfill_.get_lost_range()) return LocalState::recovering;
  if (!(owner_ ? owner_->is_active() : mirror_->is_started())) {
    return is_planned_generation(configuration) ? LocalState::moving : LocalState::recovering;
  }
  if (record_.is_detached) return LocalState::detached;
  return owner_ && !owner_->is_serving() ? LocalState::moving : LocalState::attached;
}

VolumeStatus Volume::get_status(bool includes_history) const {
  const Configuration& current = get_configuration();
  const std::optional<Gap>& lost_range = backfill_.get_lost_range();
  VolumeStatus status{
      .configuration = includes_history ? current : copy_without_history(current),
      .node = node_.self,
      .state = get_state(),
      .has_data = get_copy().get_last_sequence() > 0 || !list_quarantined_copies(node_.store, current.volume).empty(),
      .is_complete = is_copy(get_role()) && is_in_listed_boot() && is_complete(),
      .allocated_bytes = get_copy().allocated_bytes,
      .last_sequence = get_copy().get_last_sequence(),
      .move = destination_->get_move_status(),
      .lost_mutation_count = lost_range ? lost_range->through - lost_range->after : 0};
  // A client uses start_sequence as the base of its writes (R11). Until a recorder has stored this generation, another
  // one can take its number and a lower start_sequence (R21), so the client gets 0, which precedes every write.
  if (!includes_history && !(owner_ && owner_->is_active()) && needs_recorder(current))
    status.configuration.start_sequence = 0;
  status.damage = damage_;
  status.branch_state = branch_guard_.get_state();
  status.snapshot_bytes = get_copy().snapshot_bytes + get_copy().remote_bytes - get_copy().remote_head_bytes;
  status.interruptions = interruption_log_.get_entries();
  if (includes_history) status.aborted_moves = record_.aborted_moves;
  if (includes_history) status.started_moves = record_.started_moves;
  if (owner_) owner_->describe(status);
  return status;
}

std::unexpected<Error> Volume::refuse_in_state(std::string_view action) const {
  if (const std::optional<Gap>& lost_range = backfill_.get_lost_range()) {
    if (!record_.rivals.empty()) {
      return refuse(ErrorCode::wrong_state,
                    "cannot {} volume '{}': it lacks the writes of another history; see `fhv volume show`, and choose "
                    "one with `fhv volume accept-loss`",
                    action, get_name());
    }
    const bool awaits_disk = !is_complete() || has_unknown_loss(get_configuration());
    return refuse(ErrorCode::wrong_state,
                  "cannot {} volume '{}': both copies of {} writes are lost; {}run `fhv volume accept-loss`", action,
                  get_name(), lost_range->through - lost_range->after,
                  awaits_disk ? "restore a disk that has them, or " : "");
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

}  // namespace fhv
