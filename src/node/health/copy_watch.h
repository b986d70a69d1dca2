#pragma once

#include "node/volume.h"

namespace fhv {

// Turns the PeerMonitor's verdicts on the other copy into a recovery, for one generation: at once if a client waits,
// and otherwise when the node admits it.
class CopyWatch {
 public:
  explicit CopyWatch(Volume& volume) : volume_(volume), node_(volume.get_node()) {}

  void suspect_copy(bool has_waiting_client);
  // `boot` is the other copy's current one, or nullopt if it is unresponsive.
  void handle_verdict(std::optional<BootId> boot);

 private:
  enum class Fault : std::uint8_t { none, restarted, unresponsive };

  void record_verdict(std::optional<BootId> boot);
  void start_recovery();
  Task<> run_queued_recovery();
  Task<> revise_verdict();

  Volume& volume_;
  NodeContext& node_;
  Fault pending_fault_ = Fault::none;  // The proposer does not know of it yet.
  bool has_waiting_client_ = false;    // Since the last verdict that found no fault.
  TaskScope admitted_recovery_;
  TaskScope scope_;
};

}  // namespace fhv
