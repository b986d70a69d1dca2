#include "replication/transfer/job_deferral.h"

#include "replication/transfer/engine.h"

namespace fhv {
namespace {

// Below this part of the transfer rate, the order gains less than the late handoffs of busy volumes cost.
constexpr double kMinWriteShare = 1.0 / 16;
// No job waits for a running one that has received nothing for this long.
constexpr Duration kStallTime = 2s;

double get_write_density(const TransferJob& job) { return job.write_rate / static_cast<double>(job.total_bytes + 1); }

bool is_deferrable(const TransferJob& job) { return job.write_rate > 0 && !job.is_repair && !job.is_catching_up; }

}  // namespace

bool should_defer_job(const TransferJob& job, const std::list<TransferJob*>& jobs, std::uint64_t transfer_rate,
                      Instant now) {
  if (!is_deferrable(job)) return false;
  double write_rate = 0;
  std::uint64_t preceding_bytes = 0, following_bytes = 0;
  for (const TransferJob* other : jobs) {
    if (other->is_paused) continue;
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
