#pragma once

// The shard map. A shard is an ordinary volume with a parent and no name claim; the named volume is the root, and is
// shard 0. These functions perform no I/O (journal/decisions/shards.md).

#include "ownership/configuration.h"

namespace fhv {

inline constexpr std::uint64_t kDefaultShardSize = 64 * kGiB;
inline constexpr std::uint64_t kShardSizeUnit = 4 * kKiB;
inline constexpr std::uint32_t kMaxShardCount = kMaxVolumeSize / kDefaultShardSize;
// An operation on all shards of a volume works on this many at a time.
inline constexpr std::size_t kMaxConcurrentShardCount = 256;

// True for a shard other than the root.
inline bool has_parent(const VolumeProperties& properties) { return properties.parent.has_value(); }
// True for a root with further shards, and for each of those.
inline bool is_sharded(const VolumeProperties& properties) {
  return has_parent(properties) || !properties.shard_groups.empty();
}
inline bool is_range_shard(const VolumeProperties& properties) {
  return has_parent(properties) && properties.parent->type == ShardType::range;
}
inline bool is_data_shard(const VolumeProperties& properties) {
  return has_parent(properties) && properties.parent->type == ShardType::data;
}
bool has_range_shards(const VolumeProperties& root);
// True for a root with range shards, and for each of those.
inline bool is_split(const VolumeProperties& properties) {
  return is_range_shard(properties) || has_range_shards(properties);
}
inline VolumeId get_root_id(const Configuration& configuration) {
  return has_parent(configuration.properties) ? configuration.properties.parent->root : configuration.volume;
}
inline std::uint32_t get_shard_index(const VolumeProperties& properties) {
  return has_parent(properties) ? properties.parent->index : 0;
}
inline std::uint64_t get_shard_size(const VolumeProperties& root) {
  return root.shard_size != 0 ? root.shard_size : kDefaultShardSize;
}
// For messages: the name, followed by "#INDEX" for a shard other than the root.
std::string get_display_name(const VolumeProperties& properties);

// Includes the root.
std::uint32_t count_shards(const VolumeProperties& root);
// True if the map has a shard `index` of that type. The root has no type.
bool has_shard_type(const VolumeProperties& root, std::uint32_t index, ShardType type);
std::uint32_t count_range_shards(const VolumeProperties& root);
std::vector<std::uint32_t> list_shard_indexes(const VolumeProperties& root, ShardType type);
// The first shards, which a snapshot cuts. The snapshots of a file tree refer to its data shards from the root.
inline std::uint32_t count_cut_shards(const VolumeProperties& root) {
  return root.kind == VolumeKind::file ? 1 : count_shards(root);
}
// Precondition: index < count_shards(root).
VolumeId get_shard_id(VolumeId root_id, const VolumeProperties& root, std::uint32_t index);
// Precondition: 0 < index < count_shards(root).
VolumeProperties make_shard_properties(VolumeId root_id, const VolumeProperties& root, std::uint32_t index);

// The size or quota of what the volume's own copies hold, which for the root of a sharded disk is its first range.
std::uint64_t get_local_size(const VolumeProperties& properties);

struct RateLimits {
  std::uint64_t iops = 0;
  std::uint64_t bandwidth = 0;
  bool operator==(const RateLimits&) const = default;
};
inline RateLimits get_limits(const VolumeProperties& properties) {
  return {properties.iops_limit, properties.bandwidth_limit};
}
RateLimits divide_limits(RateLimits limits, std::uint64_t share_count);
// The limits that each further shard stores. A disk's have equal shares, which apply while they cannot reach the root.
// The others have the whole limits, since their number changes by itself, and divide them (LimitReporter).
RateLimits get_limit_share(const VolumeProperties& root);

// The part of a disk's range that lies in one shard.
struct ShardRange {
  std::uint32_t index = 0;
  std::uint64_t offset = 0;  // Within the shard.
  std::uint64_t length = 0;
};
// Returns the longest prefix of the range that lies in one shard. Precondition: offset < root.size_bytes.
ShardRange find_shard_range(const VolumeProperties& root, std::uint64_t offset, std::uint64_t length);

// Returns the number of shards that the disk `root` needs at `size_bytes`, which can exceed kMaxShardCount. It stays
// whole up to twice the shard size, and the range of its present size stays in the root. A new disk has the size 0.
std::uint64_t count_needed_shards(const VolumeProperties& root, std::uint64_t size_bytes);
Status check_shard_count(const VolumeProperties& root, std::uint64_t shard_count);
// Extends the map to `shard_count` shards. Only the successor of `root.generation` may contain the result, except in a
// claim. Precondition: the size of a disk is still the one that was passed to count_needed_shards.
void append_shard_group(Configuration& root, std::uint32_t shard_count, std::uint64_t seed,
                        ShardType type = ShardType::data);

enum class Adoption : std::uint8_t {
  pending,   // The root's next generation decides.
  adopted,   // Until the root is deleted.
  orphaned,  // Permanently, so the shard can be deleted.
};
// `root` is any chosen configuration of the parent of `shard`.
Adoption get_adoption(const Configuration& shard, const Configuration& root);

// Part of validate_properties.
Status validate_shard_map(const VolumeProperties& properties);
// Returns the properties of `current` with the size, the tenant, the suspension, the limits and the shard map of
// `requested`. Fails if a disk would shrink, if a shard would leave the map, or if another generation than `current`
// created a new one.
Result<VolumeProperties> apply_update(const Configuration& current, const VolumeProperties& requested);

}  // namespace fhv
