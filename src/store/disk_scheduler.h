#pragma once

#include <array>
#include <deque>

#include "store/store.h"

namespace fhv::store {

// Shares one disk between tenants and background jobs. Tenants' requests never wait here. Jobs share a window of bytes
// in flight, which shrinks while they delay those requests, and take turns in proportion to their classes' weights.
class DiskScheduler {
 public:
  enum class RequestKind : std::uint8_t { read, write };

  // What one job may have in flight.
  struct Limits {
    std::size_t read_count = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t write_bytes = 0;
  };

  // Counts a job as running for its lifetime.
  class Permit {
   public:
    Permit(DiskScheduler& scheduler, IoClass io_class);
    Permit(Permit&& other) noexcept : scheduler_(std::exchange(other.scheduler_, nullptr)), limits_(other.limits_) {}
    ~Permit();
    const Limits& get_limits() const { return limits_; }

   private:
    DiskScheduler* scheduler_;
    Limits limits_;
  };

  // A file system in memory has no queue. Jobs delay tenants there only by using CPUs, which their low priority limits.
  explicit DiskScheduler(bool is_in_memory = false) : is_in_memory_(is_in_memory) {}

  // The permit of IoClass::tenant, which is for jobs that tenants wait for, is ready at once. A holder must wait for
  // nothing but the disk.
  Future<Permit> request_permit(IoClass io_class);
  // Without a recent call, the window is at its maximum and latencies are ignored.
  void record_tenant_activity() { last_tenant_time_ = get_time(); }
  // Reports the completion of a disk request that a tenant waited for.
  void record_tenant_latency(RequestKind kind, Instant start_time);

 private:
  struct ClassQueue {
    std::deque<Future<Permit>> requests;
    std::uint64_t virtual_time = 0;
  };

  bool has_active_tenants() const;
  std::uint64_t get_window() const;
  std::size_t get_job_limit() const;
  Limits get_job_limits(IoClass io_class) const;
  void grant_permits();

  bool is_in_memory_;
  std::array<ClassQueue, std::to_underlying(IoClass::scrub) + 1> queues_;
  std::uint64_t virtual_time_ = 0;
  std::size_t running_count_ = 0;
  Instant last_release_time_ = Instant::min();
  Instant last_tenant_time_ = Instant::min();
  double window_ = 4 * kMiB;
  // By RequestKind: the estimated p99 of the requests that met no job.
  std::array<Duration, 2> quiet_latencies_{200us, 200us};
};

}  // namespace fhv::store
