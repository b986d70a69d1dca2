#pragma once

// The owner's reports of its committed sequence, from which the witness can tell that both copies lost writes (R18).

#include "base/ids.h"
#include "io/task.h"

namespace fhv {

class Volume;

// The owner's side, for one generation.
class CommitReporter {
 public:
  explicit CommitReporter(Volume& volume) : volume_(volume) {}

  // Called after each mutation, before its reply. The report is sent at once, unless another one has just been sent.
  void schedule_report();

 private:
  Task<> run_reports();

  Volume& volume_;
  Sequence reported_sequence_ = 0;
  bool is_running_ = false;
};

// The witness's side. A report takes effect in memory at once, and is durable within seconds.
class CommitReceiver {
 public:
  explicit CommitReceiver(Volume& volume) : volume_(volume) {}

  void handle_report(Sequence committed);

 private:
  Task<> run_saves();

  Volume& volume_;
  TaskScope scope_;
};

}  // namespace fhv
