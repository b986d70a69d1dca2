#include "ownership/shards.h"

#include <algorithm>
#include <span>

#include "base/log.h"
#include "base/try.h"
#include "ownership/bucket_names.h"

namespace fhv {
namespace {

std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return dividend / divisor + (dividend % divisor != 0 ? 1 : 0);
}

const ShardGroup& find_group(const VolumeProperties& root, std::uint32_t index) {
  const auto group = std::ranges::upper_bound(root.shard_groups, index, {}, &ShardGroup::end_index);
  FHV_CHECK(index > 0 && group != root.shard_groups.end());
  return *group;
}

// The size of the root's range, once the disk is sharded.
std::uint64_t get_root_size(const VolumeProperties& root) {
  if (!root.shard_groups.empty()) return root.root_size;
  return std::max<std::uint64_t>(divide_rounding_up(root.size_bytes, get_shard_size(root)), 1) * get_shard_size(root);
}

}  // namespace

std::string get_display_name(const VolumeProperties& properties) {
  return has_parent(properties) ? fmt::format("{}#{}", properties.name, properties.parent->index) : properties.name;
}

std::uint32_t count_shards(const VolumeProperties& root) {
  return root.shard_groups.empty() ? 1 : root.shard_groups.back().end_index;
}

bool has_range_shards(const VolumeProperties& root) {
  return std::ranges::find(root.shard_groups, ShardType::range, &ShardGroup::type) != root.shard_groups.end();
}

bool has_shard_type(const VolumeProperties& root, std::uint32_t index, ShardType type) {
  return index > 0 && index < count_shards(root) && find_group(root, index).type == type;
}

std::uint32_t count_range_shards(const VolumeProperties& root) {
  std::uint32_t count = 0;
  for (std::uint32_t start_index = 1; const ShardGroup& group : root.shard_groups) {
    if (group.type == ShardType::range) count += group.end_index - start_index;
    start_index = group.end_index;
  }
  return count;
}

std::vector<std::uint32_t> list_shard_indexes(const VolumeProperties& root, ShardType type) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 1; index < count_shards(root); ++index) {
    if (find_group(root, index).type == type) indexes.push_back(index);
  }
  return indexes;
}

// Part of the stored format. The ids of a group are distinct and odd, and as random as its seed.
VolumeId get_shard_id(VolumeId root_id, const VolumeProperties& root, std::uint32_t index) {
  constexpr std::uint64_t kStride = 0x9e3779b97f4a7c16;  // Twice an odd number.
  return index == 0 ? root_id : VolumeId{(find_group(root, index).seed + index * kStride) | 1};
}

VolumeProperties make_shard_properties(VolumeId root_id, const VolumeProperties& root, std::uint32_t index) {
  const RateLimits limits = get_limit_share(root);
  const ShardGroup& group = find_group(root, index);
  return {.name = root.name,
          .kind = root.kind,
          .size_bytes = root.kind == VolumeKind::block ? get_shard_size(root) : 0,
          .tenant = root.tenant,
          .iops_limit = limits.iops,
          .bandwidth_limit = limits.bandwidth,
          .shard_size = group.type == ShardType::range ? get_shard_size(root) : 0,
          .parent = ShardParent{root_id, group.root_generation, index, group.type},
          .is_suspended = root.is_suspended};
}

std::uint64_t get_local_size(const VolumeProperties& properties) {
  if (properties.shard_groups.empty()) return properties.size_bytes;
  return properties.kind == VolumeKind::block ? properties.root_size
                                              : std::min(properties.size_bytes, get_shard_size(properties));
}

RateLimits divide_limits(RateLimits limits, std::uint64_t share_count) {
  const auto get_share = [&](std::uint64_t limit) {
    return limit == 0 ? 0 : std::max<std::uint64_t>(limit / share_count, 1);
  };
  return {get_share(limits.iops), get_share(limits.bandwidth)};
}

RateLimits get_limit_share(const VolumeProperties& root) {
  return divide_limits(get_limits(root), root.kind == VolumeKind::block ? count_shards(root) : 1);
}

ShardRange find_shard_range(const VolumeProperties& root, std::uint64_t offset, std::uint64_t length) {
  if (root.shard_groups.empty()) return {0, offset, length};
  if (offset < root.root_size) return {0, offset, std::min(length, root.root_size - offset)};
  const std::uint64_t shard_size = get_shard_size(root);
  const std::uint64_t shard_offset = (offset - root.root_size) % shard_size;
  return {static_cast<std::uint32_t>(1 + (offset - root.root_size) / shard_size), shard_offset,
          std::min(length, shard_size - shard_offset)};
}

std::uint64_t count_needed_shards(const VolumeProperties& root, std::uint64_t size_bytes) {
  if (root.kind != VolumeKind::block || root.is_kept_whole || has_parent(root)) return count_shards(root);
  if (root.shard_groups.empty() && size_bytes <= 2 * get_shard_size(root)) return 1;
  return 1 + divide_rounding_up(size_bytes - std::min(size_bytes, get_root_size(root)), get_shard_size(root));
}

Status check_shard_count(const VolumeProperties& root, std::uint64_t shard_count) {
  if (shard_count <= kMaxShardCount) return {};
  return make_error(ErrorCode::invalid_argument, "volume '{}' would need {} shards of {} bytes, but the limit is {}",
                    root.name, shard_count, get_shard_size(root), kMaxShardCount);
}

void append_shard_group(Configuration& root, std::uint32_t shard_count, std::uint64_t seed, ShardType type) {
  VolumeProperties& properties = root.properties;
  if (properties.kind == VolumeKind::block) properties.root_size = get_root_size(properties);
  properties.shard_size = get_shard_size(properties);  // The map must not depend on a later version's default.
  properties.shard_groups.push_back({root.generation, seed, shard_count, type});
}

Adoption get_adoption(const Configuration& shard, const Configuration& root) {
  const ShardParent& parent = *shard.properties.parent;
  if (root.is_deleted) return Adoption::orphaned;
  if (root.generation <= parent.root_generation) return Adoption::pending;
  const bool is_listed = parent.index < count_shards(root.properties) &&
                         get_shard_id(root.volume, root.properties, parent.index) == shard.volume;
  return is_listed ? Adoption::adopted : Adoption::orphaned;
}

Status validate_shard_map(const VolumeProperties& properties) {
  const std::string& name = properties.name;
  if (properties.shard_size % kShardSizeUnit != 0 || properties.shard_size > kMaxVolumeSize) {
    return make_error(ErrorCode::invalid_argument, "shard size {} of volume '{}' must be a multiple of {}, up to {}",
                      properties.shard_size, name, kShardSizeUnit, kMaxVolumeSize);
  }
  if (properties.shard_groups.empty()) return {};
  if (properties.is_kept_whole || has_parent(properties)) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' must stay whole", get_display_name(properties));
  }
  std::uint32_t shard_count = 1;
  for (const ShardGroup& group : properties.shard_groups) {
    if (group.end_index <= std::exchange(shard_count, group.end_index) || shard_count > kMaxShardCount) {
      return make_error(ErrorCode::invalid_argument, "shard count {} of volume '{}' must increase, up to {}",
                        shard_count, name, kMaxShardCount);
    }
    if (group.type > (properties.kind == VolumeKind::bucket ? ShardType::range : ShardType::data)) {
      return make_error(ErrorCode::invalid_argument, "volume '{}' cannot have shards of type {}", name,
                        std::to_underlying(group.type));
    }
  }
  if (count_needed_shards(properties, properties.size_bytes) != shard_count) {
    return make_error(ErrorCode::invalid_argument, "size {} of block volume '{}' does not match its {} shards",
                      properties.size_bytes, name, shard_count);
  }
  return {};
}

Result<VolumeProperties> apply_update(const Configuration& current, const VolumeProperties& requested) {
  const VolumeProperties& stored = current.properties;
  if (stored.kind == VolumeKind::block && requested.size_bytes < stored.size_bytes) {
    return make_error(ErrorCode::invalid_argument, "block volume '{}' cannot shrink from {} to {} bytes", stored.name,
                      stored.size_bytes, requested.size_bytes);
  }
  Configuration next{.generation = current.generation, .properties = stored};
  VolumeProperties& properties = next.properties;
  // A caller's copy of the properties can lack is_kept_whole, so only an explicit choice changes either field.
  if (requested.is_kept_whole || (requested.shard_size != 0 && requested.shard_size != stored.shard_size)) {
    if (is_sharded(stored)) {
      return make_error(ErrorCode::invalid_argument, "volume '{}' already has shards of {} bytes", stored.name,
                        get_shard_size(stored));
    }
    properties.is_kept_whole = requested.is_kept_whole;
    properties.shard_size = requested.shard_size;
  }
  if (requested.shard_groups.size() > stored.shard_groups.size()) {
    const ShardGroup& group = requested.shard_groups.back();
    append_shard_group(next, group.end_index, group.seed, group.type);
  }
  if (properties.shard_groups != requested.shard_groups || properties.root_size != requested.root_size) {
    return make_error(ErrorCode::invalid_argument,
                      "the shard map for volume '{}' does not extend that of generation {}", stored.name,
                      current.generation);
  }
  if (stored.kind == VolumeKind::bucket && !is_displaced_name(stored.name) &&
      requested.name == make_displaced_name(stored.name))
    properties.name = requested.name;
  properties.size_bytes = requested.size_bytes;
  properties.tenant = requested.tenant;
  properties.is_suspended = requested.is_suspended;
  properties.iops_limit = requested.iops_limit;
  properties.bandwidth_limit = requested.bandwidth_limit;
  FHV_TRY(return, validate_properties(properties));
  return std::move(properties);
}

}  // namespace fhv
