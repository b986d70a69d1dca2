#include "replication/transfer/engine.h"

#include <algorithm>

#include "replication/repair.h"
#include "replication/transfer/gap_fill.h"
#include "replication/transfer/host_share.h"
#include "replication/transfer/job_deferral.h"

namespace fhv {
namespace {

// Of the weight of all jobs. It lets a small transfer finish early beside a huge one.
constexpr double kMinimumWeightShare = 1.0 / 64;
// The weight of a merge relative to a repair, and of a drain relative to the balancing.
constexpr std::uint64_t kClassWeight = 16;
constexpr Duration kRestartIdleTime = 1s;
constexpr Duration kMaxBackfillPause = 2s;
constexpr Duration kMinWriteInterval = 50ms;  // Of a write rate, which one request would otherwise make arbitrary.
constexpr Duration kPausePollInterval = 200ms;
constexpr Duration kSizeLifetime = 10s;  // Of a volume that does not fit, and may have shrunk since.

}  // namespace

Task<Status> TransferEngine::fill_gaps(TransferJob& job) {
  struct Registration {
    TransferEngine& engine;
    std::list<TransferJob*>::iterator entry;
    ~Registration() {
      (*entry)->is_running = (*entry)->is_deferred = false;
      engine.jobs_.erase(entry);
      engine.jobs_changed_.notify_all();
      if (!engine.jobs_.empty()) return;
      engine.host_share_.cancel();
      engine.idle_start_ = get_time();
    }
  };
  const Registration registration{*this, jobs_.insert(jobs_.end(), &job)};
  update_remaining_bytes(job);
  if (jobs_.size() == 1) {
    if (get_time() - idle_start_ > kRestartIdleTime) receiver_.restart();
    host_share_.spawn(run_host_share(
        transport_, node_name_, [this] { return get_window_state(); },
        std::bind_front(&Receiver::set_share, &receiver_)));
  }
  for (Instant size_expiry = get_time() + kSizeLifetime; !store_.get_copy(job.volume).gaps.empty();) {
    if (get_time() >= size_expiry && lacks_space(job)) {
      job.total_bytes = 0;
      size_expiry = get_time() + kSizeLifetime;
    }
    update_remaining_bytes(job);
    job.is_deferred = should_defer(job);
    if (!job.is_running) job.run_time = get_time();
    job.is_running = may_run_job(job, jobs_) && !should_hold_job(job, jobs_, receiver_.get_rate(), get_time());
    if (!job.is_running) {
      const Instant wait_time = get_time();
      co_await jobs_changed_.wait_for(kPausePollInterval);
      job.queued_time += get_time() - wait_time;
      continue;
    }
    std::optional<GapFill> fill(std::in_place, *this, job);
    const Status filled = co_await fill->run();
    fill.reset();
    if (filled) continue;
    if (filled.error().code != ErrorCode::no_space || !co_await merge_gap_tombstones(job)) co_return filled;
  }
  co_return Status{};
}

// An interruption discards the chunks beyond the cursor, so a job that is half done continues.
void TransferEngine::record_writes(TransferJob& job, std::uint64_t byte_count) {
  const std::chrono::duration<double> elapsed = std::max(get_time() - job.start_time, kMinWriteInterval);
  job.write_rate = static_cast<double>(byte_count) / elapsed.count();
  if (job.is_running && job.remaining_bytes > job.total_bytes / 2) job.is_deferred = should_defer(job);
}

bool TransferEngine::lacks_space(const TransferJob& job) const {
  if (!job.min_free_bytes || job.total_bytes == 0) return false;
  std::uint64_t byte_count = 0;
  for (const TransferJob* other : jobs_) {
    const bool is_reserved = store_.get_ledger().get_reservation(other->volume) > 0;  // The free bytes exclude it.
    if (other == &job || (other->is_running && !other->is_deferred && !is_reserved))
      byte_count += other->total_bytes - std::min(other->total_bytes, store_.get_copy(other->volume).allocated_bytes);
  }
  // Whoever made a reservation has checked the headroom.
  if (store_.get_ledger().get_reservation(job.volume) == 0) byte_count += *job.min_free_bytes;
  return byte_count > store_.get_usage(job.volume).free_bytes;
}

bool TransferEngine::should_defer(const TransferJob& job) const {
  return lacks_space(job) || should_defer_job(job, jobs_, receiver_.get_rate(), get_time());
}

// A gap is pulled in address order, so the deletions that would make room can follow the data that does not fit.
Task<bool> TransferEngine::merge_gap_tombstones(TransferJob& job) {
  const Sequence previous = job.tombstones_through;
  for (const std::vector<Gap> gaps = store_.get_copy(job.volume).gaps; const Gap& gap : gaps) {
    if (gap.after == 0 || gap.through <= job.tombstones_through) continue;
    ChangeRange range{gap.after, gap.through, gap.cursor};
    for (auto source = job.sources.begin(); source != job.sources.end() && range.start < range.end;) {
      const RepairSource other{
          &store_, &transport_, {job.volume, source->member.id, job.generation}, source->member.name};
      if (Result<Address> next = co_await merge_tombstones(other, range)) {
        range.start = std::move(*next);
        source->retry_time = {};
        job.last_progress = get_time();
      } else {
        ++source;
      }
    }
    if (range.start < range.end) break;
    job.tombstones_through = gap.through;
  }
  co_return job.tombstones_through != previous;
}

bool TransferEngine::is_backfilling(VolumeId volume) const {
  return std::ranges::any_of(jobs_, [&](const TransferJob* job) {
    return job->volume == volume && job->is_repair() && get_time() < job->last_progress + kMaxBackfillPause;
  });
}

bool TransferEngine::has_progressed_since(Instant time) const {
  return std::ranges::any_of(jobs_,
                             [&](const TransferJob* job) { return job->is_running && job->last_progress > time; });
}

void TransferEngine::add_handlers(Dispatcher& dispatcher) {
  source_.add_handlers(dispatcher);
  dispatcher.add_handler<GetWindowRequest>(Identity::Role::administrator,
                                           [this](GetWindowRequest, const Identity&) { return serve_window_state(); });
}

Task<Result<WindowState>> TransferEngine::serve_window_state() const { co_return get_window_state(); }

WindowState TransferEngine::get_window_state() const {
  WindowState state{.foreground_bytes = transport_.get_foreground_traffic().received_bytes};
  for (const TransferJob* job : jobs_) {
    if (job->is_paused || (job->is_deferred && job->is_repair())) continue;
    state.rate = receiver_.get_rate();
    // The nodes of a host share its rate by these bytes.
    state.remaining_bytes += job->remaining_bytes / (job->transfer_class == TransferClass::balance ? kClassWeight : 1);
    state.has_repair |= job->is_repair();
  }
  return state;
}

void TransferEngine::update_remaining_bytes(TransferJob& job) const {
  job.remaining_bytes = job.total_bytes - std::min(job.total_bytes, store_.get_copy(job.volume).allocated_bytes);
}

// In proportion to their remaining bytes, all transfers of a link would end together. Each running job also stands for
// its part of the queued ones, so that small jobs make way for those early, and the handoffs are spread over the drain.
// A lower class keeps a small share, so that its transfers do not count as stalled.
double TransferEngine::compute_weight(const TransferJob& job) const {
  const bool is_balance = job.transfer_class == TransferClass::balance;
  double total_bytes = 1;
  double queued_bytes = 0;
  double running_count = 0;
  bool must_yield = false;
  for (const TransferJob* other : jobs_) {
    if (is_balance != (other->transfer_class == TransferClass::balance)) {
      must_yield |= is_balance && other->is_running;
      continue;
    }
    const auto byte_count = static_cast<double>(other->is_paused || other->is_deferred ? 0 : other->remaining_bytes);
    total_bytes += byte_count;
    queued_bytes += other->is_running ? 0 : byte_count;
    running_count += other->is_running;
  }
  const double own_bytes = static_cast<double>(job.remaining_bytes) + queued_bytes / std::max(running_count, 1.0);
  // Every write is forwarded until a job has caught up.
  const double weight =
      own_bytes / total_bytes + kMinimumWeightShare + job.is_catching_up + kRepairWeight * job.is_repair();
  if (job.transfer_class == TransferClass::merge) return weight * kClassWeight;
  return must_yield ? weight / kClassWeight : weight;
}

}  // namespace fhv
