#include "io/liveness_proof.h"

#include <algorithm>

namespace fhv {
namespace {

// The kernel has no event for an acknowledgement. The interval between two polls is a quarter of the time waited.
constexpr Duration kMinHolderPollInterval = 20us;
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 1s;
// How long to wait for the reply to another request, if no probe can be sent.
constexpr Duration kOutputTimeout = 5s;

}  // namespace

void LivenessProof::Unlocker::operator()(LivenessProof* proof) const {
  proof->is_locked_ = false;
  proof->progress_.notify_all();
}

Task<bool> LivenessProof::await_proof(ProbeLock& lock) {
  const std::uint64_t initial_size = watch_.get_written_size();
  const Instant start_time = get_time();
  bool has_probed = false, has_accelerated = false;
  while (watch_.get_acknowledged_size() <= initial_size) {
    if (watch_.is_closed()) co_return false;
    if (!std::exchange(is_locked_, true)) lock.reset(this);
    const Duration elapsed = get_time() - start_time;
    const bool has_written = watch_.get_written_size() > initial_size;
    if (lock && has_written) {
      if (!std::exchange(has_accelerated, true)) send_probe_(ProbeKind::acceleration);
    } else if (lock && !has_probed) {
      has_probed = send_probe_(ProbeKind::required);
      if (!has_probed && elapsed >= kOutputTimeout) co_return false;
    }
    co_await progress_.wait_for(
        std::clamp(elapsed / 4, lock ? kMinHolderPollInterval : kMinPollInterval, kMaxPollInterval));
  }
  if (lock) progress_.notify_all();
  co_return true;
}

}  // namespace fhv
