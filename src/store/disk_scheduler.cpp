#include "store/disk_scheduler.h"

#include "base/metrics.h"

namespace fhv::store {
namespace {

// By IoClass: the virtual time that a job costs. Each class gets at least twice the jobs of the next.
constexpr std::array<std::uint64_t, 5> kJobCosts = {0, 1, 8, 16, 32};
constexpr Duration kTenantTimeout = 1s;

constexpr std::uint64_t kMinWindow = 512 * kKiB;
constexpr std::uint64_t kMaxWindow = 16 * kMiB;
constexpr std::uint64_t kWindowPerJob = kMiB;
// With two, one job uses the disk while the other computes checksums.
constexpr std::size_t kMinJobCount = 2;
constexpr std::size_t kMaxJobCount = 8;
// Collection and scrubs have no deadline, so beside tenants they do not probe for spare bandwidth.
constexpr std::uint64_t kMaxMaintenanceBytes = 128 * kKiB;
// A small read occupies the disk about as long as this many bytes of a large one.
constexpr std::uint64_t kBytesPerRead = 32 * kKiB;
// Each write flushes the disk's cache, so smaller ones would delay tenants more.
constexpr std::uint64_t kMinWriteBytes = 512 * kKiB;

// A request is late if it exceeds the quiet p99 by both of these.
constexpr Duration kAllowedDelay = 1ms;
constexpr double kAllowedRatio = 1.5;
// The two steps of each pair cancel out when one request in a hundred exceeds the threshold.
constexpr double kWindowDecrease = 0.7, kWindowIncrease = 1.0036;
constexpr double kQuantileIncrease = 1.1, kQuantileDecrease = 0.99904;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

DiskScheduler::Permit::Permit(DiskScheduler& scheduler, IoClass io_class)
    : scheduler_(&scheduler), limits_(scheduler.get_job_limits(io_class)) {
  ++scheduler.running_count_;
}

DiskScheduler::Permit::~Permit() {
  if (scheduler_ == nullptr) return;
  --scheduler_->running_count_;
  scheduler_->last_release_time_ = get_time();
  scheduler_->grant_permits();
}

Future<DiskScheduler::Permit> DiskScheduler::request_permit(IoClass io_class) {
  if (io_class == IoClass::tenant) return Future<Permit>::make_ready({*this, io_class});
  ClassQueue& queue = queues_[std::to_underlying(io_class)];
  queue.virtual_time = std::max(queue.virtual_time, virtual_time_);
  Future<Permit> permit = queue.requests.emplace_back();
  grant_permits();
  return permit;
}

void DiskScheduler::grant_permits() {
  while (running_count_ < get_job_limit()) {
    const auto queue = std::ranges::min_element(
        queues_, {}, [](const ClassQueue& entry) { return std::pair(entry.requests.empty(), entry.virtual_time); });
    if (queue->requests.empty()) return;
    const auto index = queue - queues_.begin();
    virtual_time_ = std::exchange(queue->virtual_time, queue->virtual_time + kJobCosts[index]);
    const Future<Permit> request = std::move(queue->requests.front());
    queue->requests.pop_front();
    request.set_value({*this, static_cast<IoClass>(index)});
  }
}

void DiskScheduler::record_tenant_latency(RequestKind kind, Instant start_time) {
  static Metric& window_metric =
      get_metric(MetricType::gauge, "fhv_store_background_window_bytes",
                 "Bytes that moves, repairs, garbage collection and scrubs may have in flight beside tenants' I/O.");
  if (!has_active_tenants()) return;
  const Duration latency = get_time() - start_time;
  Duration& quiet = quiet_latencies_[std::to_underlying(kind)];
  if (running_count_ == 0 && last_release_time_ < start_time) {
    quiet = scale_duration(quiet, latency > quiet ? kQuantileIncrease : kQuantileDecrease);
    return;
  }
  const bool is_late = latency > std::max(quiet + kAllowedDelay, scale_duration(quiet, kAllowedRatio));
  window_ = std::clamp<double>(window_ * (is_late ? kWindowDecrease : kWindowIncrease), kMinWindow, kMaxWindow);
  window_metric = static_cast<std::int64_t>(window_);
}

bool DiskScheduler::has_active_tenants() const {
  return !is_in_memory_ && get_time() < last_tenant_time_ + kTenantTimeout;
}

std::uint64_t DiskScheduler::get_window() const {
  return has_active_tenants() ? static_cast<std::uint64_t>(window_) : kMaxWindow;
}

std::size_t DiskScheduler::get_job_limit() const {
  return std::clamp<std::size_t>(get_window() / kWindowPerJob, kMinJobCount, kMaxJobCount);
}

DiskScheduler::Limits DiskScheduler::get_job_limits(IoClass io_class) const {
  std::uint64_t byte_count = io_class == IoClass::tenant ? kWindowPerJob : get_window() / get_job_limit();
  if (io_class >= IoClass::collection && has_active_tenants()) byte_count = std::min(byte_count, kMaxMaintenanceBytes);
  return {byte_count / kBytesPerRead, byte_count, std::max(byte_count, kMinWriteBytes)};
}

}  // namespace fhv::store
