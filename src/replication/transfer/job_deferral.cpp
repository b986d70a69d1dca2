#include "replication/transfer/job_deferral.h"

#include "replication/transfer/engine.h"
#include "replication/transfer/tuning.h"

namespace fhv {
namespace {

// Below this part of the transfer rate, the order gains less than the late handoffs of busy volumes cost.
constexpr double kMinWriteShare = 1.0 / 16;
// No job waits for a running one that has received nothing for this long.
constexpr Duration kStallTime = 2s;

double get_write_density(const TransferJob& job) { return job.write_rate / static_cast<double>(job.total_bytes + 1); }

bool is_deferrable(const TransferJob& job) { return job.write_rate > 0 && !job.is_repair() && !job.is_catching_up; }

// Enough sources to fill the incoming link while each of them also serves others.
constexpr std::size_t kMaxRunningJobs = 16;

std::pair<TransferClass, bool> get_priority(const TransferJob& job) { return {job.transfer_class, job.is_catching_up}; }

}  // namespace

bool may_run_job(const TransferJob& job, const std::list<TransferJob*>& jobs) {
  if (tuning.jobs > 0 && job.transfer_class == TransferClass::drain && !job.is_catching_up && !job.is_running && job.total_bytes > 0) {
    const auto count = std::ranges::count_if(jobs, [&](const TransferJob* other) {
      return other != &job && !other->is_paused && !other->is_deferred && other->transfer_class == job.transfer_class &&
             (other->is_running || other->remaining_bytes > job.remaining_bytes);
    });
    std::uint64_t all_bytes = 0;
    for (const TransferJob* other : jobs) all_bytes += other->remaining_bytes;
    if (double(count) >= tuning.jobs && job.remaining_bytes < all_bytes / 4) return false;
  }
  std::size_t preceding_count = 0;
  std::uint64_t total_bytes = 0;
  bool is_earlier = true;
  for (const TransferJob* other : jobs) {
    is_earlier &= other != &job;
    if (other == &job || other->is_paused || other->is_deferred) continue;
    total_bytes += other->total_bytes;
    if (get_priority(*other) == get_priority(job)) {
      preceding_count += other->is_running || (is_earlier && !job.is_running);
    } else {
      preceding_count += get_priority(*other) > get_priority(job) && !job.is_running;
    }
  }
  if (job.is_paused || job.is_deferred) return false;
  return preceding_count < kMaxRunningJobs || job.total_bytes > total_bytes / kMaxRunningJobs;
}

bool should_defer_job(const TransferJob& job, const std::list<TransferJob*>& jobs, std::uint64_t transfer_rate,
                      Instant now) {
  if (!is_deferrable(job)) return false;
  double write_rate = 0;
  std::uint64_t preceding_bytes = 0, following_bytes = 0;
  for (const TransferJob* other : jobs) {
    if (other->is_paused || other->transfer_class < job.transfer_class || (other->is_deferred && other->is_repair()))
      continue;
    write_rate += other->write_rate;
    if (is_deferrable(*other) && get_write_density(*other) >= get_write_density(job)) {
      following_bytes += other->remaining_bytes;
    } else if (other->rate_limit == 0 && (!other->is_running || now < other->last_progress + kStallTime)) {
      preceding_bytes += other->remaining_bytes;
    }
  }
  return write_rate > kMinWriteShare * static_cast<double>(transfer_rate) && preceding_bytes > following_bytes;
}

}  // namespace fhv
