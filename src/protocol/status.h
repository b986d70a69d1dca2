#pragma once

#include <optional>

#include "base/feature_level.h"
#include "ownership/record.h"

namespace fhv {

// One node's view of its own part in a volume.
enum class LocalState : std::uint8_t {
  claimed,      // Generation 0.
  attached,     // An owner that serves, a mirror that accepts writes, or a witness that can vote.
  detached,     // By the detach verb or an offline move.
  moving,       // From the detach of a handoff until the successor's owner serves.
  recovering,   // Sealed outside a handoff, or an owner that waits for data or for its mirror.
  catching_up,  // Restarted, and has not heard from both other members (R13).
  superseded,   // Not a member. It may be the destination of a move.
  deleted,
};

enum class MovePhase : std::uint8_t { queued, seeding, ready, handing_off };

struct MoveStatus {
  MovePlan plan;
  MovePhase phase = MovePhase::queued;
  std::uint64_t copied_bytes = 0;  // Known at the destination only.
  std::uint64_t total_bytes = 0;
  std::uint64_t idle_ms = 0;  // Time since copied_bytes last grew.
  std::string last_error;
  std::uint64_t disconnected_ms = 0;  // For how long the destination and the owner have failed to reach each other.
  // The age of a move that began with an outdated copy, or 0. Its copied_bytes include that copy, and show no progress.
  std::uint64_t resync_ms = 0;
};

// Beyond this, a move whose destination and owner both run is taken to be cut by a partition.
inline constexpr std::uint64_t kMoveDisconnectionLimitMs = 10'000;

// A period in which a volume refused I/O because its owner ended a generation.
struct Interruption {
  Generation generation = 0;  // The one that ended the period.
  std::uint64_t duration_us = 0;
};

// A node's part in a conflict between two branches of a volume's history (R46).
enum class BranchState : std::uint8_t {
  none,
  forgotten,  // It refuses the other branch, and has restarted on one that began earlier by the clocks.
  revived,    // It refuses the other branch, and runs on its own, or that began later by the clocks.
};

struct VolumeStatus {
  Configuration configuration;  // Without `history` and `ended_moves`, except where a request says otherwise.
  Member node;                  // The reporting node in its current boot.
  LocalState state = LocalState::superseded;
  bool is_authoritative = false;  // Set only by a scan, after the mirror's confirmation (R15).
  bool has_data = false;          // Also true for a seed, and for a superseded or quarantined copy until its deletion.
  bool is_complete = false;       // A copy of this generation with no gaps.
  bool is_mirror_complete = false;  // Reported by the owner.
  std::uint64_t allocated_bytes = 0;
  Sequence last_sequence = 0;
  std::optional<MoveStatus> move;     // Reported by the destination and by the owner.
  std::uint64_t written_bytes = 0;    // Accepted by this owner under this generation.
  std::vector<MoveId> aborted_moves;  // Under this generation. Set only together with the history.
  bool may_lack_records = false;  // As in NodeStatus. Set only for a LocateRequest, also in the detail of `not_found`.
  std::uint64_t lost_mutation_count = 0;    // If not 0, the owner refuses I/O until an operator accepts the loss (R18).
  std::vector<Interruption> interruptions;  // The last few that began on this node, in this boot.
  std::vector<NodeId> banned_nodes;         // As in NodeIntent. Set only for a LocateRequest, like may_lack_records.
  std::string damage;  // What the scrub could not repair in this node's copy, for an operator. Empty if nothing.
  std::vector<MoveId> started_moves;  // As in Record. Set only together with the history.
  std::string proposed_witness_name;  // Reported by the owner, while its operation may give that node the role.
  std::uint64_t snapshot_bytes = 0;   // What only snapshots hold, here or in remote extents.
  BranchState branch_state = BranchState::none;
};

// A keeper confirms a disk only in the epoch in which it was chosen, and each of its drains starts a later one (R28).
struct KeeperEpoch {
  NodeId node;
  std::uint64_t number = 0;
  bool operator==(const KeeperEpoch&) const = default;
};

// What every node stores about the drain of a node name, so that it outlasts the disks under that name.
struct PeerDrain {
  enum class State : std::uint8_t {
    requested,  // While the node was unresponsive.
    cancelled,
    superseded,  // By the intent of the node that has the name now.
    confirmed,   // The node has stored the intent. Version 0.5 takes this state and the next for ends.
    vacated,     // No drain is in effect, but the node is retired, and no new one has started under its name.
  };

  std::string node_name;
  std::uint64_t version = 0;  // The highest one for a name is valid, whichever node stores it.
  State state = State::requested;
  std::vector<NodeId> node_ids;  // Those known under the name at the request. If empty, it applies to any.
  std::optional<std::uint64_t> rate_limit;
  bool keeps_racks_apart = false;
  KeeperEpoch keeper_epoch;  // One that a node under that name has reached.
};

// The nodes that an operator has drained together with a node.
enum class DrainScope : std::uint8_t { node, host, rack };

enum class SlowCause : std::uint8_t { none, disk, cpu, link, packet_loss };

// An orchestrator's verdict that a node is much slower than its peers. Such a node rotates its copies out, gets no new
// one, and takes no role back.
struct Slowness {
  SlowCause cause = SlowCause::none;
  std::uint32_t relapse_count = 0;  // The consecutive verdicts that came within a day of the previous one's end.
  std::uint64_t end_time_ms = 0;    // Of the previous verdict, as a Unix time.
};

// Operator intent, stored on the node that it concerns.
struct NodeIntent {
  bool is_cordoned = false;        // Accepts no new claim, seed or witness role.
  bool is_draining = false;        // Orchestrators move everything off it.
  bool is_in_maintenance = false;  // Rotates its copies out, and takes them back when this is cleared.
  bool is_drain_paused = false;
  std::uint64_t drain_rate_limit = 0;     // Bytes per second for all moves whose source is this node; 0 is unlimited.
  std::vector<NodeId> banned_nodes;       // Their messages are refused. A retired node can list itself.
  std::vector<NodeId> retired_nodes;      // Banned on every node, so catch-up and ballots no longer wait for them.
  bool keeps_racks_apart = false;         // Its drain must not make the members of a volume share more racks.
  std::vector<std::string> vacant_names;  // Of retired nodes, until a new node is heard from under that name.
  // The highest that the fleet has enabled. Programs below it cannot scan, since they would miss records.
  FeatureLevel enabled_feature_level = FeatureLevel::base;
  // Retired while further nodes were unresponsive, which may hold a later generation. A catch-up does not wait for
  // these, but no member continues alone (R21).
  std::vector<NodeId> excluded_nodes;
  // The part of the DrainTable that every status carries: the node's own drain, the requested ones, and the latest
  // versions that have replaced those. At most one per name, the most recently changed last.
  std::vector<PeerDrain> draining_peers;
  // Those of `retired_nodes` that the operator has not asserted to be powered off. No copy continues without two (R21).
  std::vector<NodeId> possibly_running_nodes;
  // Every node of the fleet was seen with this level. Unlike `enabled_feature_level`, it excludes no program.
  FeatureLevel common_node_level = FeatureLevel::base;
  DrainScope drain_scope = DrainScope::node;  // Shows that an unresponsive node belongs to this one's drain.
  Slowness slowness;
  std::uint64_t keeper_epoch = 0;
};

inline bool is_slow(const NodeIntent& intent) { return intent.slowness.cause != SlowCause::none; }

// The copies on one node whose other copies are in `rack`.
struct RackShare {
  std::string rack;
  std::uint64_t allocated_bytes = 0;
  std::uint32_t copy_count = 0;
  std::uint64_t provisioned_bytes = 0;
};

// What a node knows about the name index (protocol/name_index_messages.h).
struct NameIndexStatus {
  std::uint64_t promise = 0;
  std::uint64_t chosen_epoch = 0;
  bool is_rebuilding = false;  // The process that it has promised is still active.
};

struct NodeStatus {
  Member node;
  NodeIntent intent;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t free_bytes = 0;  // Less reserved_bytes.
  std::uint64_t allocated_bytes = 0;
  std::uint64_t transfer_bytes_sent = 0;  // In this boot, without live writes.
  std::uint64_t transfer_bytes_received = 0;
  std::uint32_t owner_count = 0;
  std::uint32_t mirror_count = 0;
  std::uint32_t witness_count = 0;
  std::uint32_t incoming_move_count = 0;
  std::uint64_t failover_count = 0;             // Failovers that this node decided in this boot.
  bool may_lack_records = false;                // From its start until an audit confirms its records (R16).
  std::uint64_t foreground_bytes_received = 0;  // In this boot, on every channel except that of the transfers.
  std::uint64_t bulk_bytes_received = 0;  // On that channel. Unlike transfer_bytes_received, it grows with each frame.
  std::vector<RackShare> rack_shares;     // Only if the request asks for them.
  std::uint64_t recent_foreground_rate = 0;  // Bytes received per second, since a status of at least 2 s ago.
  std::string version;                       // Of the program. Read it with get_version.
  FeatureLevel feature_level = FeatureLevel::base;
  std::uint64_t disk_stall_ms = 0;   // The age of the oldest durable write that has not completed.
  std::uint64_t reserved_bytes = 0;  // For the rest of the incoming moves, and in the SpaceLedger.
  // As in CopyLoad, of its copies and incoming moves. Absent up to version 0.2.0.
  std::optional<std::uint64_t> provisioned_bytes;
  std::optional<OutdatedCaller> outdated_caller;   // The one with the lowest level.
  std::optional<NameIndexStatus> name_index;       // Absent if its version has none.
  std::optional<std::uint64_t> write_limit;        // StoreUsage::get_write_limit. Absent up to version 0.3.0.
  std::optional<std::uint64_t> recent_latency_us;  // HealthMeter::get_recent_latency. Absent up to version 0.4.0.
  std::string slowest_mirror_name;                 // Of the slowest request that it has served as owner in that period.
  std::uint64_t drain_digest = 0;                  // Of its DrainTable; 0 if that is empty, and up to version 0.5.
  std::vector<std::string> drained_keeper_names;   // Those for which its failovers can still wait.
  bool has_uncopied_entries = false;               // It has yet to replace the copies of its entries on drained nodes.
};

// A node refuses further seeds with `busy`.
inline constexpr std::uint32_t kMaxIncomingMoveCount = 256;

// A node whose disk has stalled for this long takes no new role, and orchestrators treat it as unresponsive.
inline constexpr std::uint64_t kHungDiskStallMs = 5000;
inline bool has_hung_disk(const NodeStatus& status) { return status.disk_stall_ms >= kHungDiskStallMs; }

// A node in maintenance may be away for this many grace periods before its volumes are repaired.
inline constexpr int kMaintenanceGraceFactor = 15;

std::string_view get_state_name(LocalState state);
std::string_view get_phase_name(MovePhase phase);
std::string_view get_cause_name(SlowCause cause);
inline std::uint32_t count_roles(const NodeStatus& status) {
  return status.owner_count + status.mirror_count + status.witness_count;
}
// Version 0.1.0 does not report itself.
inline std::string_view get_version(const NodeStatus& status) {
  return status.version.empty() ? std::string_view("0.1.0") : status.version;
}

// Appends the ids of `additions` that `ids` lacks. Returns true if there were any.
bool add_node_ids(std::vector<NodeId>& ids, const std::vector<NodeId>& additions);

// Returns how many of a volume's three records a proof of absence assumes to be lost, at most 2 (R16).
// `may_lack_records` is true if any node reports it. `retired_count` nodes may have left the inventory with a record.
std::size_t estimate_lost_records(bool may_lack_records, std::size_t retired_count);

// Returns the status that a node attached to its refusal (R5), if any.
std::optional<VolumeStatus> get_refusal_status(const Error& error);

// True if `error` is an owner's refusal of a request of a suspended tenant.
bool is_suspension(const Error& error);

// True if the node that stores `intent` knows that neither copy of `configuration` will return.
bool are_copies_retired(const Configuration& configuration, const NodeIntent& intent);

}  // namespace fhv
