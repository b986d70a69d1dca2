#include "old_disk_protocol.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fhv::model {
namespace {

constexpr SyncSet kLastSync = 0x40;  // Of a boot or a write. It leaves one for a backfill.

bool contains_syncs(SyncSet superset, SyncSet subset) { return (superset & subset) == subset; }

void add_sync(ImagedNode& node) {
  node.position <<= 1;
  node.disk.held_syncs |= node.position;
}

SyncSet list_lost_syncs(const ImagedNode& node, SyncSet first_boot) { return node.disk.lost_syncs & ~(first_boot - 1); }

bool is_rolled_back(const ImagedNode& node) { return list_lost_syncs(node, node.listed_boot) != 0; }

std::uint8_t count_held_writes(const OldDiskState& state) {
  return std::max(state.nodes[0].disk.write_count, state.nodes[1].disk.write_count);
}

// The position that the first old disk found must be from the time of service, and not that of another old disk.
bool has_current_disk(const ImagedNode& node) {
  return contains_syncs(node.disk.held_syncs, node.served_syncs) &&
         contains_syncs(node.served_syncs, node.recorded_syncs);
}

}  // namespace

OldDiskState OldDiskProtocol::make_initial_state() const {
  const ImagedNode node{.disk = {.held_syncs = 1}, .position = 1, .boot = 1, .listed_boot = 1, .served_syncs = 1};
  return {.nodes = {node, node}};
}

void OldDiskProtocol::expand_images(int node) {
  for (int index = 0; index < std::ssize(state_.nodes[node].images); ++index) {
    if (state_.nodes[node].images[index].held_syncs == 0) {
      add_transition("is saved as image", node, index).nodes[node].images[index] = state_.nodes[node].disk;
      return;
    }
    if (state_.restart_count == options_.replacement_limit || state_.nodes[node].position >= kLastSync) continue;
    OldDiskState& next = add_transition("restarts after an exchange with image", node, index);
    ++next.restart_count;
    ImagedNode& restarted = next.nodes[node];
    std::swap(restarted.disk, restarted.images[index]);
    restarted.disk.lost_syncs |= restarted.position & ~restarted.disk.held_syncs;
    add_sync(restarted);
    restarted.boot = restarted.position;
  }
}

// As covers_lost_positions.
bool OldDiskProtocol::covers_recorded_syncs(const ImagedNode& node) const {
  const SyncSet lost_syncs = list_lost_syncs(node, node.recorded_boot);
  const bool has_earlier_loss = (lost_syncs & (std::bit_floor(node.recorded_syncs) - 1)) != 0;
  return contains_syncs(node.disk.held_syncs, node.recorded_syncs) &&
         (!has_earlier_loss || options_.cover_ignores_own_loss);
}

bool OldDiskProtocol::can_resume(const OldDiskState& state) const {
  if (options_.loss_is_one_write) return count_held_writes(state) >= state.awaited_write_count;
  if (options_.loss_is_recounted) return false;
  return covers_recorded_syncs(state.nodes[0]) || covers_recorded_syncs(state.nodes[1]);
}

// As draft_recovery_successor, followed by the backfill.
void OldDiskProtocol::expand_recovery() {
  OldDiskState& next = add_transition("the copies recover");
  if (next.is_stopped != 0) {
    next.is_stopped = !can_resume(next);
    if (next.is_stopped != 0 && std::ranges::any_of(next.nodes, has_current_disk))
      next.violation = Violation::stalled_owner;
  } else if (std::ranges::all_of(next.nodes, is_rolled_back)) {
    next.is_stopped = 1;
    if (options_.loss_is_one_write) next.awaited_write_count = count_held_writes(next) + 1;
    for (ImagedNode& node : next.nodes) {
      node.recorded_boot = node.listed_boot;
      node.recorded_syncs = list_lost_syncs(node, node.listed_boot);
    }
  }
  for (ImagedNode& node : next.nodes) node.listed_boot = node.boot;
  if (next.is_stopped != 0) return;
  if (count_held_writes(next) < next.write_count) next.violation = Violation::lost_write;
  for (ImagedNode& node : next.nodes) {
    if (std::exchange(node.disk.write_count, next.write_count) != next.write_count) add_sync(node);
    node.served_syncs = node.disk.held_syncs;
    node.recorded_boot = node.recorded_syncs = 0;
  }
}

void OldDiskProtocol::add_transitions() {
  for (int node = 0; node < std::ssize(state_.nodes); ++node) expand_images(node);
  if (std::ranges::any_of(state_.nodes, [](const ImagedNode& node) { return node.boot != node.listed_boot; }))
    return expand_recovery();
  if (state_.is_stopped != 0 || state_.write_count == options_.write_limit ||
      std::max(state_.nodes[0].position, state_.nodes[1].position) >= kLastSync) {
    return;
  }
  OldDiskState& next = add_transition("a client writes");
  ++next.write_count;
  for (ImagedNode& node : next.nodes) {
    add_sync(node);
    node.disk.write_count = next.write_count;
    node.served_syncs = node.disk.held_syncs;
  }
}

}  // namespace fhv::model
