#pragma once

#include "io/scheduler.h"
#include "volume/snapshot/commands.h"

namespace fhv {

// Delays a shard's mutations from its cut until the root's owner knows that every shard has cut. No safety rule depends
// on it: a mutation that passes makes CheckCut fail, and the cut is then repeated (R26).
class CutHold {
 public:
  // Returns true for Cut and CheckCut, which must not wait, since other shards hold meanwhile.
  bool observe_command(const snapshot::Command& command, Instant now) {
    if (const auto* cut = std::get_if<snapshot::Cut>(&command)) {
      if (cut->cut > cut_) deadline_ = now + std::min(cut->hold_ms, snapshot::Cut::kMaxHoldMs) * 1ms;
      cut_ = std::max(cut_, cut->cut);
      return true;
    }
    // The next attempt ends the hold of a coordinator that has moved.
    if (const auto* next = std::get_if<snapshot::Synchronize>(&command)) end_hold(next->horizon);
    const auto* check = std::get_if<snapshot::CheckCut>(&command);
    if (check != nullptr) end_hold(check->cut);
    return check != nullptr;
  }

  // Returns the end of the hold, if there is one. It reads the clock only then.
  std::optional<Instant> find_deadline() {
    if (deadline_ && *deadline_ <= get_time()) deadline_.reset();
    return deadline_;
  }

 private:
  void end_hold(snapshot::CutNumber through) {
    if (through < cut_) return;
    cut_ = through;
    deadline_.reset();
  }

  snapshot::CutNumber cut_ = 0;
  std::optional<Instant> deadline_;
};

}  // namespace fhv
