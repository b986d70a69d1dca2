#include "replication/transfer/engine.h"

#include <algorithm>

#include "replication/transfer/gap_fill.h"

namespace fhv {
namespace {

// Many concurrent sources keep the incoming link full while each of them also serves others. This bounds the memory.
constexpr std::size_t kMaxRunningJobs = 32;
constexpr Duration kMaxBackfillPause = 2s;
constexpr Duration kPausePollInterval = 200ms;

std::tuple<bool, bool, std::uint64_t> get_priority(const TransferJob& job) {
  return {job.is_repair, job.is_catching_up, job.total_bytes};
}

}  // namespace

Task<Status> TransferEngine::fill_gaps(TransferJob& job) {
  struct Registration {
    TransferEngine& engine;
    std::list<TransferJob*>::iterator entry;
    ~Registration() {
      (*entry)->is_running = false;
      engine.jobs_.erase(entry);
      engine.jobs_changed_.notify_all();
    }
  };
  const Registration registration{*this, jobs_.insert(jobs_.end(), &job)};
  while (!store_.get_copy(job.volume).gaps.empty()) {
    job.is_running = may_run(job);
    if (!job.is_running) {
      co_await jobs_changed_.wait_for(kPausePollInterval);
      continue;
    }
    GapFill fill(*this, job);
    if (Status filled = co_await fill.run(); !filled) co_return filled;
  }
  co_return Status{};
}

bool TransferEngine::is_backfilling(VolumeId volume) const {
  return std::ranges::any_of(jobs_, [&](const TransferJob* job) {
    return job->volume == volume && job->is_repair && get_time() < job->last_progress + kMaxBackfillPause;
  });
}

// Repairs go first, and do not wait for moves that are running. Otherwise the largest job goes first.
bool TransferEngine::may_run(const TransferJob& job) const {
  const auto precedes = [&](const TransferJob* other) {
    if (other == &job || other->is_paused) return false;
    if (other->is_running) return other->is_repair || !job.is_repair;
    return !job.is_running && get_priority(*other) > get_priority(job);
  };
  return !job.is_paused && static_cast<std::size_t>(std::ranges::count_if(jobs_, precedes)) < kMaxRunningJobs;
}

}  // namespace fhv
