#include "protocol/status.h"

#include <algorithm>
#include <array>

#include "base/codec.h"

namespace fhv {

std::string_view get_state_name(LocalState state) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"claimed", "attached", "detached", "moving", "recovering", "catching_up", "superseded", "deleted"});
  return std::to_underlying(state) < kNames.size() ? kNames[std::to_underlying(state)] : "unknown";
}

std::string_view get_phase_name(MovePhase phase) {
  static constexpr auto kNames = std::to_array<std::string_view>({"queued", "seeding", "ready", "handing_off"});
  return std::to_underlying(phase) < kNames.size() ? kNames[std::to_underlying(phase)] : "unknown";
}

std::string_view get_cause_name(SlowCause cause) {
  static constexpr auto kNames = std::to_array<std::string_view>({"none", "disk", "cpu", "link", "packet_loss"});
  return std::to_underlying(cause) < kNames.size() ? kNames[std::to_underlying(cause)] : "unknown";
}

bool add_node_ids(std::vector<NodeId>& ids, const std::vector<NodeId>& additions) {
  const std::size_t previous_count = ids.size();
  for (const NodeId id : additions) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  return ids.size() > previous_count;
}

std::size_t estimate_lost_records(bool may_lack_records, std::size_t retired_count) {
  return std::min<std::size_t>(retired_count + (may_lack_records ? 1 : 0), 2);
}

std::optional<VolumeStatus> get_refusal_status(const Error& error) {
  if (error.detail.empty()) return std::nullopt;
  Result<VolumeStatus> status = decode<VolumeStatus>(error.detail);
  return status ? std::optional(std::move(*status)) : std::nullopt;
}

bool is_suspension(const Error& error) {
  const auto status = error.code == ErrorCode::permission_denied ? get_refusal_status(error) : std::nullopt;
  return status && status->configuration.properties.is_suspended;
}

bool are_copies_retired(const Configuration& configuration, const NodeIntent& intent) {
  return std::ranges::count(intent.retired_nodes, configuration.owner.id) > 0 &&
         std::ranges::count(intent.retired_nodes, configuration.mirror.id) > 0;
}

}  // namespace fhv
