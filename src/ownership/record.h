#pragma once

#include <optional>

#include "ownership/configuration.h"

namespace fhv {

// Round 0 is no ballot, round 1 is the owner's handoff, and higher rounds are recovery (R1).
struct Ballot {
  static constexpr std::size_t kBaseFieldCount = 3;
  std::uint64_t round = 0;
  NodeId node;
  BootId boot;
  auto operator<=>(const Ballot&) const = default;
};
inline constexpr Ballot kHandoffBallot{.round = 1};

struct Vote {
  static constexpr std::size_t kBaseFieldCount = 2;
  Ballot ballot;
  Configuration successor;
};

// Replaces the copy on `source` with a new one on `destination`.
struct MovePlan {
  MoveId id;
  NodeId source;
  std::string source_name;
  std::string destination_name;
  std::string new_witness_name;       // If not empty, the handoff also replaces the witness.
  bool hands_off_when_ready = false;  // The destination requests the handoff itself, so the move needs no caller.
  bool is_offline = false;            // The volume is detached for the whole copy.
  bool makes_owner = false;           // The destination becomes owner even if `source` is the mirror.
  bool is_repair = false;             // Takes priority over drains and rebalancing.
  std::string initiator;
  // Neither set nor read. It keeps the position of a field that 0.2.0 sends and stores.
  std::optional<std::uint32_t> source_share_permille;
  bool keeps_detached = false;   // For a move that no user asked for by name: its handoff does not end a detach.
  std::string id_text;           // The caller's own text from which `id` was derived, if any.
  bool keeps_seed = false;       // After an abort, for a while, because the initiator will start another move.
  std::uint64_t rate_limit = 0;  // Bytes per second for the copy; 0 is unlimited.
};

// True for the move with which a displaced node takes its role back.
inline bool is_return(const MovePlan& plan) {
  return plan.is_repair && !plan.keeps_seed && plan.initiator == plan.destination_name;
}

// Precondition: `plan` is a move of the volume of `configuration`.
inline bool is_owner_changed(const Configuration& configuration, const MovePlan& plan) {
  return plan.source == configuration.owner.id || plan.makes_owner;
}

// What one node stores about one volume. If the node is not a member of `configuration`, this is a residual record.
struct Record {
  Configuration configuration;
  Ballot promise;  // Any promise seals the copy (R2).
  std::optional<Vote> vote;
  bool is_detached = false;
  std::optional<MovePlan> incoming_move;
  std::vector<MoveId> aborted_moves;  // Aborted under this generation, on both copies. A successor inherits them.
  // Installed in another boot than the listed one, and not from the preceding record. It may thus replace the lost
  // record of a later generation (R13).
  bool is_relearned = false;
  Sequence committed_sequence = 0;  // The highest that it has learned to be committed (R18).
  bool needs_rebuild = false;       // After an accepted loss. The copy is dropped once an owner can supply it.
  std::optional<DetachingMove> detaching_move;
  // The latest moves that an owner has admitted, and that are not known to have ended. It outlasts generations.
  std::vector<MoveId> started_moves;
  // At most one: the latest known configuration of another branch that this one conflicts with (R46). A loss that an
  // operator accepts in a descendant of it is the decision for that branch.
  std::vector<Configuration> rivals;
};

// A generation has at most one detach, so its reports agree, except that version 0.1.0 omits `move`.
inline void detach_record(Record& record, const std::optional<DetachingMove>& move) {
  record.is_detached = true;
  if (move) record.detaching_move = move;
}

inline bool is_sealed(const Record& record) { return record.promise.round != 0; }

}  // namespace fhv
