#pragma once

// Moves and raw verbs on one volume. They need no orchestrator.

#include <functional>

#include "fleet/volumes.h"

namespace fhv {

struct MoveRequest {
  std::string volume_name;
  std::string destination_name;
  std::string source_name;               // Empty selects the owner.
  std::optional<Generation> generation;  // If set, the move is refused under any other generation.
  bool is_offline = false;
  std::string initiator;
  // If absent, every shard with a copy on the source moves. The default source and `generation` are then the root's.
  std::optional<std::uint64_t> shard_index;
};

using MoveObserver = std::function<void(const LocatedVolume&)>;

// Starts the move, or swaps the roles if the destination is the other copy, and yields the volume, or its last moved
// shard, once the result serves. Cancelling the task cancels nothing on the nodes. There is no deadline (R4).
// `observer`, if set, is called with the progress.
Task<Result<VolumeView>> move_volume(Transport& transport, MoveRequest request, MoveObserver observer = {});

inline constexpr std::array<std::string_view, 6> kRawVerbNames = {"seed",    "detach", "attach",
                                                                  "handoff", "abort",  "failover"};

struct RawVerb {
  std::string verb;  // One of kRawVerbNames.
  std::string volume_name;
  std::string node_name;  // The receiver.
  Generation generation = 0;
  std::string destination_name;  // For seed, if not the receiver. For handoff, the mirror selects a swap.
  std::string source_name;       // For seed. The default is the receiver if that is a copy, and otherwise the owner.
  std::string move_id;           // See parse_move_id. If empty, seed draws one and other verbs select the current move.
  std::string initiator;
  std::uint64_t shard_index = 0;
};

// Sends one verb to one node, once, and yields that node's status after it.
Task<Result<VolumeStatus>> send_raw_verb(Transport& transport, RawVerb verb);

// 16 hexadecimal digits.
std::string format_id(std::uint64_t id);
// Returns the text that the move's caller chose, or else the drawn id.
std::string format_move_id(const MovePlan& plan);
// The inverse of format_id. Any other text is hashed to an id, and only empty text gives 0.
MoveId parse_move_id(std::string_view text);

}  // namespace fhv
