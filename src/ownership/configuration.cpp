#include "ownership/configuration.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <utility>

#include "base/log.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

template <std::size_t Count>
std::string_view get_name(const std::string_view (&names)[Count], std::size_t index) {
  return index < Count ? names[index] : "unknown";
}

}  // namespace

Configuration copy_without_history(const Configuration& configuration) {
  return {.volume = configuration.volume,
          .generation = configuration.generation,
          .properties = configuration.properties,
          .owner = configuration.owner,
          .mirror = configuration.mirror,
          .witness = configuration.witness,
          .start_sequence = configuration.start_sequence,
          .is_detached = configuration.is_detached,
          .is_deleted = configuration.is_deleted,
          .backfill_sources = configuration.backfill_sources,
          .displacement = configuration.displacement};
}

bool follows_handoff(const Configuration& configuration) {
  if (configuration.history.empty()) return false;
  const Cause cause = configuration.history.back().cause;
  return cause == Cause::move || cause == Cause::swap;
}

Role find_role(const Configuration& configuration, NodeId node) {
  if (node == configuration.owner.id) return Role::owner;
  if (node == configuration.mirror.id) return Role::mirror;
  return node == configuration.witness.id ? Role::witness : Role::none;
}

const Member& get_member(const Configuration& configuration, Role role) {
  FHV_CHECK(role != Role::none);
  if (role == Role::owner) return configuration.owner;
  return role == Role::mirror ? configuration.mirror : configuration.witness;
}

std::string_view get_kind_name(VolumeKind kind) {
  return get_name({"block", "file", "bucket"}, std::to_underlying(kind));
}

std::string_view get_role_name(Role role) {
  return get_name({"owner", "mirror", "witness", "none"}, std::to_underlying(role));
}

std::string_view get_cause_name(Cause cause) {
  return get_name({"create", "move", "swap", "witness_change", "attach", "rollback", "restart", "failover",
                   "maintenance", "update", "deletion", "recovery", "discard"},
                  std::to_underlying(cause));
}

Status validate_properties(const VolumeProperties& properties) {
  const std::string& name = properties.name;
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxVolumeNameLength || std::isalnum(static_cast<unsigned char>(name[0])) == 0 ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::invalid_argument,
                      "volume name {:?} must be 1 to {} ASCII letters, digits, '.', '_' or '-', and start with a "
                      "letter or digit",
                      name.substr(0, kMaxVolumeNameLength * 2), kMaxVolumeNameLength);
  }
  if (properties.kind > VolumeKind::bucket) {
    return make_error(ErrorCode::invalid_argument, "unknown volume kind {}", std::to_underlying(properties.kind));
  }
  if (properties.size_bytes > kMaxVolumeSize) {
    return make_error(ErrorCode::invalid_argument, "size {} of volume '{}' exceeds the limit of {} bytes",
                      properties.size_bytes, name, kMaxVolumeSize);
  }
  if (properties.kind == VolumeKind::block &&
      (properties.size_bytes == 0 || properties.size_bytes % kSectorSize != 0)) {
    return make_error(ErrorCode::invalid_argument, "size {} of block volume '{}' must be a positive multiple of {}",
                      properties.size_bytes, name, kSectorSize);
  }
  return validate_shard_map(properties);
}

}  // namespace fhv
