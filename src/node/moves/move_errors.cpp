#include "node/moves/move_errors.h"

namespace fhv {
namespace {

// A fault that persists renews its error within this time, unless the transfer waits in the queue.
constexpr Duration kErrorRetention = 10s;

}  // namespace

Duration MoveErrors::get_idle_time(const TransferJob& job, const CopyState& copy, Instant time) const {
  return time - (is_failure_current(copy) ? failure_->last_progress : job.last_progress);
}

void MoveErrors::record_connection_state(bool is_connected, Instant time) {
  disconnection_time_ = is_connected ? std::nullopt : std::optional(disconnection_time_.value_or(time));
}

void MoveErrors::record_error(const Error& error, Instant time) {
  last_error_ = error.message;
  last_error_time_ = time;
}

void MoveErrors::record_transfer_failure(const Error& error, const TransferJob& job, const CopyState& copy,
                                         Instant time) {
  const bool is_repeated = is_failure_current(copy);
  if (!is_repeated) failure_ = {copy.gaps, job.last_progress};
  // An attempt that only finds its sources in their retry delay fails with `wrong_state`, which would hide the cause.
  if (!is_repeated || error.code != ErrorCode::wrong_state || last_error_.empty()) last_error_ = error.message;
  last_error_time_ = time;
}

void MoveErrors::expire_error(const TransferJob& job, const CopyState& copy, Instant time,
                              const std::function<bool(Instant)>& has_node_progressed_since) {
  const Instant expiry_time = last_error_time_ + kErrorRetention;
  if (last_error_.empty() || time < expiry_time || copy.gaps.empty()) return;
  // A queued transfer makes no attempt, so the progress of the others shows the end of its fault.
  const bool has_fault_ended = job.is_running ? !is_failure_current(copy) && job.last_progress > last_error_time_
                                              : has_node_progressed_since(expiry_time);
  if (job.is_paused || has_fault_ended) clear_error();
}

}  // namespace fhv
