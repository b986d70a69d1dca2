#pragma once

#include <array>
#include <deque>

#include "io/future.h"

namespace fhv {

// Work for which no client waits, from the most urgent to the least.
enum class WorkClass : std::uint8_t {
  repair,       // The failover of an idle volume, and the generation that follows a member's restart.
  drain,        // A move off a cordoned node.
  role_return,  // A displaced node takes its role back.
  balance,      // Any other move.
};

// Paces the operations that a node initiates on its volumes. An operation is admitted before it detaches or seals
// anything, so no volume is unavailable while it waits. What another node has started is never queued.
//
// A window limits the operations in progress, and follows the latency of this node's tenants. Below 1 it is the share
// of the time in which one operation runs, so the pauses scale with the speed of the links and disks. The most urgent
// class goes first, and each class has a minimum rate that no window reduces.
class Admission {
 public:
  Admission() = default;
  explicit Admission(double max_window) : max_window_(max_window) {}

  // Yields once the operation may start. It then counts as running until `operation` is cancelled, for at most a
  // second. Operations of one class start in the order of their calls.
  Task<Done> admit_operation(WorkClass work_class, TaskScope& operation);
  // Reports how long a tenant's request has waited for the two copies.
  void record_tenant_latency(Duration latency);
  // Applies the window although no request has arrived yet, as on a node whose busy volumes are about to return.
  void expect_tenants() { tenant_notice_time_ = get_time(); }

 private:
  // Counts as a running operation for its lifetime.
  class Ticket {
   public:
    explicit Ticket(Admission& admission) : admission_(&admission) { ++admission.running_count_; }
    Ticket(Ticket&& other) noexcept
        : admission_(std::exchange(other.admission_, nullptr)), start_time_(other.start_time_) {}
    ~Ticket() {
      if (admission_ != nullptr) admission_->finish_operation(get_time() - start_time_);
    }

   private:
    Admission* admission_;
    Instant start_time_ = get_time();
  };

  struct Queue {
    std::deque<std::weak_ptr<Future<Ticket>>> waiters;  // An expired one has been cancelled.
    Instant deadline;                                   // By which its first waiter starts.
  };

  static constexpr double kInitialWindow = 0.25;

  static Task<> hold_ticket(Ticket ticket);
  void finish_operation(Duration duration);
  void scale_window(double factor);
  Instant get_next_start_time() const;
  Instant start_due_operations();
  Task<> run_queues();

  double max_window_ = 16;
  std::array<Queue, std::to_underlying(WorkClass::balance) + 1> queues_;
  std::size_t running_count_ = 0;
  double window_ = kInitialWindow;
  Instant last_start_time_ = Instant::min();
  Instant last_end_time_ = Instant::min();
  Duration last_duration_{};
  Duration usual_latency_{};  // Estimates the 90th percentile without admitted operations.
  Instant last_latency_time_ = Instant::min();
  Instant tenant_notice_time_ = Instant::min();
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv
