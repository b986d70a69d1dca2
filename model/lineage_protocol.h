#pragma once

// One volume whose two copies return with any earlier disks, even both at once (R18 to R20). The choice of a successor
// is one step, every write is committed at once, and the witness is never lost. The history has one entry, and one
// branch point is kept besides the summary, so that both are trimmed within the bounds.

#include "basic_protocol.h"

namespace fhv::model {

// The writes of a copy by sequence - 1. Each has its own id.
struct WriteLog {
  std::array<std::uint8_t, 8> ids;
  std::uint8_t length;
  bool operator==(const WriteLog&) const = default;
};

struct LineagePosition {
  std::uint8_t generation, sequence;
};

struct LineageDisk {
  LineagePosition record;  // The generation and its start sequence. Generation 0 is no disk.
  WriteLog log;
};

struct LineageState {
  LineagePosition current, summary, branch_point;
  std::uint8_t stopped_since, is_loss_reported, accepted_generation, discard_generation;
  std::uint8_t witness_sequence;
  std::array<LineageDisk, 2> copies, spare_disks;
  NodeSet restarted_copies;
  WriteLog served_log;  // What the volume held when it last served.
  LineagePosition client_position;
  WriteLog client_log;  // What that client has seen.
  std::uint8_t write_count, restart_count;
  Violation violation;
};

class LineageProtocol : public BasicProtocol<LineageState> {
 public:
  using BasicProtocol::BasicProtocol;
  LineageState make_initial_state() const;

 private:
  void add_transitions() override;
  bool is_condemned(const LineageState& state, const LineageDisk& disk) const;
  void install_generation(LineageState& state) const;
  void advance_generation(LineageState& state, int start_sequence, bool is_branch_point) const;
  void expand_writes();
  void expand_client_request();
  void expand_restarts(int copy);
  void expand_recovery();
  void expand_acceptance();
};

}  // namespace fhv::model
