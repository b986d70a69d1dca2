#pragma once

// A member must store exactly the value that it votes for (R1), so every aggregate in a Configuration declares
// kBaseFieldCount (base/codec.h). A node cannot decode a configuration that uses a field which it lacks: set such a
// field only after require_feature_level (fleet/feature_level.h) has succeeded.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/ids.h"

namespace fhv {

enum class VolumeKind : std::uint8_t { block, file, bucket };
enum class Role : std::uint8_t { owner, mirror, witness, none };

// One boot of one node. `name` only locates it in the inventory.
struct Member {
  static constexpr std::size_t kBaseFieldCount = 3;
  NodeId id;
  BootId boot;
  std::string name;
  bool operator==(const Member&) const = default;
};

enum class ShardType : std::uint8_t {
  data,   // Holds bytes at addresses that the root assigns.
  range,  // Holds a range of a bucket's keys. It needs FeatureLevel::release_0_5.
};

// The shards that one generation of a root created, from the end of the previous group or else from index 1.
struct ShardGroup {
  static constexpr std::size_t kBaseFieldCount = 3;
  Generation root_generation = 0;
  std::uint64_t seed = 0;  // Random. The shards' ids are derived from it.
  std::uint32_t end_index = 0;
  ShardType type = ShardType::data;
  bool operator==(const ShardGroup&) const = default;
};

struct ShardParent {
  static constexpr std::size_t kBaseFieldCount = 3;
  VolumeId root;
  Generation root_generation = 0;  // Only its successor can adopt the shard (R22).
  std::uint32_t index = 0;
  ShardType type = ShardType::data;
  bool operator==(const ShardParent&) const = default;
};

struct VolumeProperties {
  static constexpr std::size_t kBaseFieldCount = 7;
  std::string name;
  VolumeKind kind = VolumeKind::block;
  std::uint64_t size_bytes = 0;  // A disk's size, or the quota of a tree or bucket, where 0 is unlimited.
  std::string tenant;
  std::uint64_t iops_limit = 0;       // 0 is unlimited.
  std::uint64_t bandwidth_limit = 0;  // Bytes per second; 0 is unlimited.
  std::uint64_t created_unix_ms = 0;
  // Read these through ownership/shards.h. They need FeatureLevel::shards.
  std::uint64_t shard_size = 0;  // 0 is the default.
  bool is_kept_whole = false;    // A node of release 0.5 reports it only with the history.
  std::uint64_t root_size = 0;   // The length of the range that the root of a sharded disk holds itself.
  std::vector<ShardGroup> shard_groups;
  std::optional<ShardParent> parent;  // `name` is then the root's, and serves only for authorization.
  bool is_suspended = false;          // The owner refuses its tenant's requests. It needs FeatureLevel::release_0_5.
  bool operator==(const VolumeProperties&) const = default;
};

enum class Cause : std::uint8_t {
  create,
  move,
  swap,
  witness_change,
  attach,
  rollback,
  restart,
  failover,
  maintenance,
  update,
  deletion,
  recovery,
  discard,
};

struct HistoryEntry {
  static constexpr std::size_t kBaseFieldCount = 9;
  Generation generation = 0;
  Sequence start_sequence = 0;
  std::uint64_t unix_ms = 0;
  Cause cause = Cause::create;
  std::string initiator;
  std::string owner;
  std::string mirror;
  std::string witness;
  MoveId move;  // The move that this generation completed, if any.
  bool operator==(const HistoryEntry&) const = default;
};

// A copy that a failover or maintenance rotated out, and that takes `role` back when it returns.
struct Displacement {
  static constexpr std::size_t kBaseFieldCount = 3;
  NodeId node;
  Role role = Role::mirror;
  bool is_planned = false;
  bool operator==(const Displacement&) const = default;
};

// Mutations that no node held, and that count as empty from `generation` on (R18).
struct DiscardedRange {
  static constexpr std::size_t kBaseFieldCount = 4;
  Generation generation = 0;
  Sequence after = 0;
  Sequence through = 0;
  bool is_accepted_loss = false;  // By an operator. The other copies are then rebuilt from the owner.
  bool operator==(const DiscardedRange&) const = default;
};

// A generation whose start sequence came from disks alone, which may all have been old. If an earlier generation
// committed mutations beyond it, their sequences now denote other mutations (R19).
struct BranchPoint {
  static constexpr std::size_t kBaseFieldCount = 2;
  Generation generation = 0;
  Sequence start_sequence = 0;
  bool operator==(const BranchPoint&) const = default;
};

// A client has seen the mutations up to `sequence` committed under `generation`.
struct HistoryPosition {
  Generation generation = 0;
  Sequence sequence = 0;
  auto operator<=>(const HistoryPosition&) const = default;
};

// Mutations that a client has seen and that a branch point cut off, so that they are not a gap of any copy (R20).
struct ReportedLoss {
  static constexpr std::size_t kBaseFieldCount = 2;
  std::uint64_t mutation_count = 0;    // Unless 0, the owner refuses I/O.
  Generation accepted_generation = 0;  // An operator has accepted every loss before this generation.
  bool operator==(const ReportedLoss&) const = default;
};

// A node's log reached `offset` in `boot`, and the disk that the node then started with lacks a part of that (R28).
struct LostPosition {
  static constexpr std::size_t kBaseFieldCount = 2;
  BootId boot;
  std::uint64_t offset = 0;  // The maximum if it is not known.
  bool operator==(const LostPosition&) const = default;
};

// What the disk of a rolled-back copy lacked when its volume stopped.
struct LostLog {
  static constexpr std::size_t kBaseFieldCount = 3;
  NodeId node;
  BootId listed_boot;  // In the last generation that could commit.
  std::vector<LostPosition> positions;
  bool operator==(const LostLog&) const = default;
};

// What a stopped generation waits for, besides a holder of its committed sequence.
struct LossRecord {
  static constexpr std::size_t kBaseFieldCount = 2;
  bool is_extent_unknown = false;  // Both copies may lack committed mutations beyond the start sequence.
  std::vector<LostLog> lost_logs;  // A disk that covers one of them has logged all those mutations.
  bool operator==(const LossRecord&) const = default;
};

// The offline move that detached a volume. Unlike that of the detach verb, its detach ends with the move.
struct DetachingMove {
  static constexpr std::size_t kBaseFieldCount = 2;
  MoveId id;
  NodeId destination;
  bool operator==(const DetachingMove&) const = default;
};

inline constexpr std::size_t kHistoryLimit = 32;

// The immutable value that the members of the previous generation chose (R1).
struct Configuration {
  static constexpr std::size_t kBaseFieldCount = 20;
  VolumeId volume;
  Generation generation = 0;
  VolumeProperties properties;
  Member owner;
  Member mirror;
  Member witness;
  Sequence start_sequence = 0;  // The previous generation's final sequence (R3).
  bool is_detached = false;
  bool is_deleted = false;
  // Superseded copies that hold data which a current copy may lack (R12). Empty if both copies started complete.
  std::vector<Member> backfill_sources;
  std::optional<Displacement> displacement;
  std::vector<MoveId> ended_moves;  // The most recent completed or aborted moves, which never restart.
  // Oldest first, ending with this generation. Of its kHistoryLimit entries, two are kept for each copy and backfill
  // source, and for the last four branch points. Each earlier branch point has a further entry.
  std::vector<HistoryEntry> history;
  // The mutations up to this one are known to have been on both copies. Those from there to start_sequence may have
  // been, if `unreported_copy` is set: it was unresponsive when the other copy reported them (R18).
  Sequence committed_sequence = 0;
  NodeId unreported_copy;
  std::vector<DiscardedRange> discarded_ranges;  // The latest kHistoryLimit.
  // Unless 0, the generations from this one on began without any holder of committed_sequence, or with a loss of
  // unknown extent, and log nothing. A copy that returns with mutations beyond start_sequence keeps them (R18).
  Generation stopped_since = 0;
  // Oldest first. The first one summarizes those that were removed or never recorded: it has their highest generation
  // and the start sequence 0. Empty in a claim, and if a version without this field chose the configuration.
  std::vector<BranchPoint> branch_points;
  ReportedLoss reported_loss;
  std::optional<DetachingMove> detaching_move;
  // Only in a stopped generation, and only if its nodes have FeatureLevel::release_0_6. See ownership/unknown_loss.h.
  std::optional<LossRecord> loss_record;
  bool operator==(const Configuration&) const = default;
};

// Omits `history`, `ended_moves` and the other fields that only the members need.
Configuration copy_without_history(const Configuration& configuration);

// True if a move or a swap chose `configuration`. Both copies then hold its start sequence or a gap up to it durably,
// and the votes determine the generation, so its first sync can be that of its first write.
bool follows_handoff(const Configuration& configuration);

Role find_role(const Configuration& configuration, NodeId node);
// Precondition: role != Role::none.
const Member& get_member(const Configuration& configuration, Role role);
inline bool is_copy(Role role) { return role == Role::owner || role == Role::mirror; }
inline bool is_displaced(const Configuration& configuration, NodeId node) {
  return configuration.displacement && configuration.displacement->node == node;
}
// Compares machines, not ids: a node with a new disk keeps its name.
inline bool has_copy_on(const Configuration& configuration, std::string_view node_name) {
  return configuration.owner.name == node_name || configuration.mirror.name == node_name;
}

std::string_view get_kind_name(VolumeKind kind);
std::string_view get_role_name(Role role);
std::string_view get_cause_name(Cause cause);

inline constexpr std::size_t kMaxVolumeNameLength = 128;
inline constexpr std::uint64_t kMaxVolumeSize = 1024 * kTiB;
inline constexpr std::uint64_t kSectorSize = 512;

// A name consists of ASCII letters, digits, '.', '_' and '-', and starts with a letter or digit. A block volume's size
// is a positive multiple of kSectorSize.
Status validate_properties(const VolumeProperties& properties);

}  // namespace fhv
