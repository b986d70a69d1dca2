#pragma once

#include "client/caller_connection.h"
#include "io/future.h"

namespace fhv {

// Makes the concurrent tasks of one request share the proofs that their connection is open (R11), since a protocol has
// probes for only a few. A task that needs a proof waits until each other task has ended or needs one too.
class ProofBatch {
 public:
  // `connection` must outlive this, and have no other mutations meanwhile.
  ProofBatch(CallerConnection& connection, std::size_t task_count) : connection_(connection), task_count_(task_count) {
    connection_.proof_batch = this;
  }
  ProofBatch(const ProofBatch&) = delete;
  ~ProofBatch() { connection_.proof_batch = nullptr; }

  // As in CallerConnection.
  Task<bool> await_proof() {
    const Future<bool> result = next_result_;
    ++waiting_count_;
    start_proof_if_due();
    co_await result.wait_until(Instant::max());
    co_return result.get_value();
  }
  void record_finished_task() {
    --task_count_;
    start_proof_if_due();
  }

 private:
  void start_proof_if_due() {
    if (waiting_count_ == 0 || waiting_count_ < task_count_) return;
    waiting_count_ = 0;
    scope_.spawn(run_proof(std::exchange(next_result_, {})));
  }
  Task<> run_proof(Future<bool> result) {
    LivenessProof::ProbeLock lock;
    const bool is_open = co_await connection_.await_proof(lock);
    lock.reset();
    result.set_value(is_open);
  }

  CallerConnection& connection_;
  std::size_t task_count_;
  std::size_t waiting_count_ = 0;
  Future<bool> next_result_;
  TaskScope scope_;
};

}  // namespace fhv
