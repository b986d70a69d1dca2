#include "node/moves/destination_machine.h"

#include "replication/transfer/engine.h"

namespace fhv {
namespace {

constexpr std::uint64_t kMinUnqueuedMoveBytes = 256 * kKiB;
// Forwarded mutations are synced at this interval, which bounds both their memory and the work of the prepare step.
constexpr std::size_t kForwardSyncBytes = 256 * kKiB;
// Forwarded mutations are acknowledged without waiting for the disk, until it is this far behind.
constexpr std::size_t kMaxSyncingBytes = 8 * kMiB;
constexpr Duration kMaxSyncStall = 1s;
// A disk that falls behind more often cannot catch up unless the writers wait for it.
constexpr int kMaxDiskSuspensionCount = 3;
// The stream is suspended once it has cost this share of the volume's size.
constexpr double kMaxForwardedShare = 1.0 / 64;

// A maintenance is short, so it only postpones the handoff of a move that is not urgent.
bool must_abort_move(const MovePlan& plan, const StepContext& context) {
  const NodeIntent& intent = context.intent;
  if (is_slow(intent) || (context.has_return_failed && plan.is_repair)) return true;
  return intent.is_cordoned || intent.is_draining || (intent.is_in_maintenance && (plan.is_offline || plan.is_repair));
}

}  // namespace

void DestinationMachine::begin_move(Sequence retained_sequence) {
  forwarded_bytes_ = 0;
  disk_suspension_count_ = 0;
  has_disk_stalled_ = false;
  has_restarted_seed_ = false;
  compared_end_ = {};
  earlier_comparison_ = {.end = {}};
  if (!retained_sequence_) retained_sequence_ = retained_sequence;
}

bool DestinationMachine::is_ready(const CopyState& copy) const {
  return stream_state_ == StreamState::live && is_compared() && copy.gaps.empty();
}

// An offline move can need a second subscription to detach the volume, and a stalled disk to restart the stream.
bool DestinationMachine::may_postpone_subscription(const MovePlan& plan, const CopyState& copy) const {
  return stream_state_ == StreamState::live && !is_ready(copy) && !plan.is_offline && !has_disk_stalled_;
}

DestinationMachine::Step DestinationMachine::choose_step(const SubscribeRequest& request,
                                                         const StepContext& context) const {
  if (must_abort_move(request.move.plan, context)) return Step::abort;
  const bool has_reported_ready = request.move.phase == MovePhase::ready;
  if (has_reported_ready && request.move.plan.hands_off_when_ready) return Step::hand_off;
  const bool is_report_current =
      context.can_hand_off == has_reported_ready && get_stream_action() == request.stream_action;
  return is_report_current ? Step::wait : Step::subscribe;
}

StreamAction DestinationMachine::get_stream_action() const {
  if (stream_state_ == StreamState::suspended) return StreamAction::suspend;
  return stream_state_ == StreamState::restarting ? StreamAction::restart : StreamAction::keep;
}

void DestinationMachine::handle_stream_start(const CopyState& copy) {
  stream_state_ = StreamState::live;
  if (copy.gaps.empty()) return;
  const Sequence held_sequence = copy.gaps.front().after;
  // Whatever emptied the copy, an earlier comparison no longer applies.
  if (held_sequence == 0) compared_end_ = {};
  retained_sequence_ = std::min(retained_sequence_.value_or(0), held_sequence);
  earlier_comparison_.after = std::min(earlier_comparison_.after, held_sequence);
}

// During a rolling upgrade, the owner may have ignored the suspension.
bool DestinationMachine::handle_subscription_reply(StreamAction requested_action, bool has_new_stream) {
  if (requested_action != StreamAction::restart || stream_state_ != StreamState::restarting || has_new_stream)
    return false;
  stream_state_ = StreamState::live;
  return true;
}

bool DestinationMachine::count_forwarded_bytes(std::size_t byte_count, const TransferJob& job, const CopyState& copy) {
  unsynced_bytes_ += byte_count;
  forwarded_bytes_ += byte_count;
  if (stream_state_ != StreamState::live || job.is_catching_up || copy.gaps.empty()) return false;
  if (static_cast<double>(forwarded_bytes_) <= kMaxForwardedShare * static_cast<double>(job.total_bytes)) return false;
  stream_state_ = StreamState::suspended;
  return true;
}

bool DestinationMachine::is_sync_due() const { return unsynced_bytes_ >= kForwardSyncBytes; }

std::size_t DestinationMachine::begin_sync() {
  syncing_bytes_ += unsynced_bytes_;
  return std::exchange(unsynced_bytes_, 0);
}

// A delayed reply slows the writers down. That is right if they outpace a healthy disk, but a slow one suspends the
// stream instead.
DestinationMachine::BacklogAction DestinationMachine::handle_backlog(Duration disk_stall) {
  if (syncing_bytes_ <= kMaxSyncingBytes && disk_stall < kMaxSyncStall) return BacklogAction::acknowledge;
  if (stream_state_ != StreamState::live)
    return syncing_bytes_ > 2 * kMaxSyncingBytes ? BacklogAction::delay_reply : BacklogAction::acknowledge;
  if (disk_stall < kSlowDiskStall || disk_suspension_count_ == kMaxDiskSuspensionCount)
    return BacklogAction::delay_reply;
  ++disk_suspension_count_;
  stream_state_ = StreamState::suspended;
  return BacklogAction::suspend_stream;
}

DataComparison DestinationMachine::select_compared_data() const {
  const Sequence retained = retained_sequence_.value_or(0);
  if (compared_end_ < earlier_comparison_.end && earlier_comparison_.after > retained) return earlier_comparison_;
  return {retained};
}

bool DestinationMachine::handle_difference() {
  if (std::exchange(has_restarted_seed_, true)) return false;
  compared_end_ = {};
  stream_state_ = StreamState::restarting;
  return true;
}

// The comparison does not cover the changes that follow, but the next one need not read the older data again.
void DestinationMachine::request_restart(const CopyState& copy) {
  if (compared_end_ >= earlier_comparison_.end) earlier_comparison_ = {.after = copy.applied, .end = compared_end_};
  compared_end_ = {};
  stream_state_ = StreamState::restarting;
}

std::optional<WorkClass> classify_handoff(const MovePlan& plan, std::uint64_t total_bytes, bool is_source_in_service) {
  // A return was admitted at its start, and the clients of an offline move wait.
  if (plan.is_repair || plan.is_offline) return std::nullopt;
  if (is_source_in_service) return WorkClass::balance;
  // The pull window has paced a larger move, and its forwarded writes cost more the longer it waits.
  if (total_bytes >= kMinUnqueuedMoveBytes) return std::nullopt;
  return WorkClass::drain;
}

}  // namespace fhv
