#include "replication/transfer/job_deferral.h"

#include <set>

#include "replication/transfer/engine.h"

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

// A move is held back behind jobs with so many different sources, and bytes for this long.
constexpr std::size_t kMinSourceCount = 3;
constexpr double kMinCoveredSeconds = 3;
// A shorter move gains nothing from another destination, and its handoff is better out of the way.
constexpr double kMinHeldSeconds = 0.5;
constexpr std::uint64_t kMaxHeldPartDivisor = 4;  // Of the node's remaining bytes. A larger move would end last.

std::pair<TransferClass, bool> get_priority(const TransferJob& job) { return {job.transfer_class, job.is_catching_up}; }

}  // namespace

bool may_run_job(const TransferJob& job, const std::list<TransferJob*>& jobs) {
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

bool should_hold_job(const TransferJob& job, const std::list<TransferJob*>& jobs, std::uint64_t transfer_rate,
                     Instant now) {
  if (job.is_running || !job.is_redirectable || job.is_catching_up || job.remaining_bytes < job.total_bytes / 2)
    return false;
  const auto get_seconds = [&](std::uint64_t byte_count) {
    return static_cast<double>(byte_count) / static_cast<double>(transfer_rate + 1);
  };
  if (get_seconds(job.remaining_bytes) < kMinHeldSeconds) return false;
  std::uint64_t total_bytes = 0, preceding_bytes = 0;
  std::set<std::string_view> source_names;
  for (const TransferJob* other : jobs) {
    if (other->transfer_class < job.transfer_class || other->is_paused || other->is_deferred) continue;
    total_bytes += other->remaining_bytes;
    const bool is_stalled = now >= std::max(other->run_time, other->last_progress) + kStallTime;
    if (!other->is_running || other->rate_limit > 0 || is_stalled) continue;
    preceding_bytes += other->remaining_bytes;
    if (source_names.size() < kMinSourceCount) source_names.insert(other->sources.front().member.name);
  }
  return source_names.size() == kMinSourceCount && get_seconds(preceding_bytes) > kMinCoveredSeconds &&
         job.remaining_bytes < total_bytes / kMaxHeldPartDivisor;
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
