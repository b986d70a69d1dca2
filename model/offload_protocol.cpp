#include "offload_protocol.h"

#include <utility>

namespace fhv::model {
namespace {

using Type = ByteMutation::Type;
using Follower = OffloadState::Follower;

bool is_allocated(const ByteVersion& version) { return version.value != 0 || version.blob != 0; }

bool overrides_version(const ByteVersion& version, const ByteVersion& existing) {
  return std::pair(version.stamp, version.offload_stamp) >= std::pair(existing.stamp, existing.offload_stamp);
}

// As Layers::store_prefix.
void store_version(ByteCopy& copy, ByteVersion version) {
  if (overrides_version(version, copy.head)) std::swap(version, copy.head);
  if (version.stamp <= copy.snapshot && copy.snapshot < copy.head.stamp && overrides_version(version, copy.layer))
    copy.layer = version;
}

void apply_mutation(ByteCopy& copy, const ByteMutation& mutation, std::uint8_t sequence) {
  if (mutation.type == Type::create_snapshot || mutation.type == Type::delete_snapshot) {
    copy = {.head = copy.head, .snapshot = mutation.type == Type::create_snapshot ? sequence : std::uint8_t{}};
  } else {
    store_version(copy, mutation.version);
    if (mutation.renews_tombstone != 0) store_version(copy, {sequence});
  }
}

// Returns no version for a hole.
ByteVersion find_visible_version(const ByteCopy& copy, bool reads_snapshot) {
  const ByteVersion version = reads_snapshot && copy.head.stamp > copy.snapshot ? copy.layer : copy.head;
  return is_allocated(version) ? version : ByteVersion{};
}

std::uint8_t get_expected_value(const OffloadState& state, bool reads_snapshot) {
  return reads_snapshot ? state.expected_snapshot_value : state.expected_head_value;
}

std::uint8_t list_stored_blobs(const OffloadState& state) {
  std::uint8_t blobs = 0;
  for (int blob = 1; blob <= state.blob_count; ++blob) blobs |= state.blob_values[blob] != 0 ? 1 << blob : 0;
  return blobs;
}

void check_content(OffloadState& state) {
  for (const bool reads_snapshot : {false, true}) {
    const ByteVersion version = find_visible_version(state.root, reads_snapshot);
    if (state.follower_state == Follower::complete && find_visible_version(state.follower, reads_snapshot) != version)
      state.violation = Violation::diverged_copies;
    if (version.value + state.blob_values[version.blob] != get_expected_value(state, reads_snapshot))
      state.violation = Violation::lost_write;
  }
}

}  // namespace

void OffloadProtocol::expand_tenant() {
  const std::uint8_t sequence = state_.sequence + 1;
  add_transition("a write is logged").tail = {Type::store, {sequence, sequence}, sequence};
  add_transition("a punch is logged").tail = {Type::store, {sequence}};
  if (state_.root.snapshot == 0) {
    add_transition("a snapshot is logged").tail = {Type::create_snapshot};
    return;
  }
  add_transition("the snapshot's deletion is logged").tail = {Type::delete_snapshot};
  const ByteVersion source = find_visible_version(state_.root, /*reads_snapshot=*/true);
  const ByteVersion restored{sequence, source.value, source.blob, source.blob != 0 ? sequence : std::uint8_t{}};
  add_transition("a restore is logged").tail = {Type::store, restored, state_.expected_snapshot_value};
}

void OffloadProtocol::expand_commit() {
  OffloadState& next = add_transition("the root commits sequence", kNoNode, state_.sequence + 1);
  const ByteMutation mutation = std::exchange(next.tail, {});
  apply_mutation(next.root, mutation, ++next.sequence);
  if (next.follower_state != Follower::away) apply_mutation(next.follower, mutation, next.sequence);
  if (mutation.type == Type::store) next.expected_head_value = mutation.written_value;
  if (mutation.type == Type::create_snapshot) next.expected_snapshot_value = next.expected_head_value;
  if (mutation.type == Type::delete_snapshot) next.expected_snapshot_value = 0;
  if (mutation.type == Type::offload) next.offloaded = {};
  check_content(next);
}

// As Offloader and plan_conversion.
void OffloadProtocol::expand_offload() {
  const ByteVersion& offloaded = state_.offloaded;
  if (offloaded.stamp == 0) {
    for (const ByteVersion& version : {state_.root.head, state_.root.layer}) {
      if (version.value != 0) add_transition("the owner reads version", kNoNode, version.stamp).offloaded = version;
    }
    return;
  }
  if (state_.tail.type != Type::offload) add_transition("the owner abandons the offload").offloaded = {};
  if (offloaded.blob == 0 && state_.blob_count < kMaxBlobCount) {
    OffloadState& next = add_transition("the data shard stores blob", kNoNode, state_.blob_count + 1);
    next.blob_values[next.offloaded.blob = ++next.blob_count] = offloaded.value;
  }
  if (offloaded.blob == 0 || state_.tail.type != Type::none || state_.sequence == options_.offload_limit) return;
  const auto is_read_version = [&](const ByteVersion& version) {
    return version.stamp == offloaded.stamp && version.value != 0;
  };
  if (!is_read_version(state_.root.head) && !is_read_version(state_.root.layer) && !options_.converts_without_check)
    return;
  const std::uint8_t sequence = state_.sequence + 1;
  const std::uint8_t stamp = options_.converts_with_new_stamp ? sequence : offloaded.stamp;
  add_transition("the conversion is logged").tail = {
      .type = Type::offload,
      .version = {stamp, 0, offloaded.blob, sequence},
      .renews_tombstone = !is_allocated(state_.root.head) && !options_.no_tombstone_renewal};
}

// As sweep_data_shards.
void OffloadProtocol::expand_sweep() {
  const std::uint8_t marks =
      1 << state_.root.head.blob | (options_.sweep_ignores_layers ? 0 : 1 << state_.root.layer.blob);
  add_transition("the sweep lists the data shard").sweep_candidates = list_stored_blobs(state_);
  const bool awaits_offload = has_node(state_.sweep_candidates, state_.offloaded.blob);
  if (state_.sweep_candidates != 0 && (!awaits_offload || options_.sweep_ignores_offloads)) {
    OffloadState& next = add_transition("the sweep marks the root");
    next.pending_frees |= std::exchange(next.sweep_candidates, 0) & ~marks;
  }
  if (state_.pending_frees != 0) {
    OffloadState& next = add_transition("the data shard frees the blobs", kNoNode, state_.pending_frees);
    for (int blob = 1; blob <= kMaxBlobCount; ++blob) {
      if (has_node(state_.pending_frees, blob)) next.blob_values[blob] = 0;
    }
    next.pending_frees = 0;
    check_content(next);
  }
  // A successor that keeps the tail commits it before it serves, which equals a commit before the failover.
  OffloadState& successor = add_transition("the root fails over");
  successor.tail = {};
  successor.offloaded = {};
  successor.sweep_candidates = 0;
  if (!options_.sweep_without_confirmation) return;
  successor.has_deposed_owner = 1;
  successor.deposed_owner_marks = marks;
  if (state_.has_deposed_owner != 0)
    add_transition("the deposed owner sweeps").pending_frees |= list_stored_blobs(state_) & ~state_.deposed_owner_marks;
}

void OffloadProtocol::expand_follower() {
  if (state_.follower_state == Follower::complete) {
    OffloadState& next = add_transition("the second copy leaves");
    next.follower_state = Follower::away;
    next.gap_after = next.sequence;
  } else if (state_.follower_state == Follower::away) {
    OffloadState& next = add_transition("the second copy joins the stream");
    next.follower_state = Follower::has_gap;
    next.gap_through = next.sequence;
    if (next.follower.snapshot != next.root.snapshot)
      next.follower = {.head = next.follower.head, .snapshot = next.root.snapshot};
  } else {
    OffloadState& next = add_transition("the second copy pulls its gap");
    for (const ByteVersion& version : {state_.root.head, state_.root.layer}) {
      const bool uses_offload_stamp = version.blob != 0 && !options_.gap_ignores_offload_stamp;
      const std::uint8_t stamp = uses_offload_stamp ? version.offload_stamp : version.stamp;
      if (stamp > state_.gap_after && stamp <= state_.gap_through) store_version(next.follower, version);
    }
    next.follower_state = Follower::complete;
    next.gap_after = next.gap_through = 0;
    check_content(next);
  }
}

// The horizon does not advance while a copy has a gap. An absent copy that misses a tombstone starts from nothing.
void OffloadProtocol::expand_tombstone_expiry() {
  const ByteVersion& head = state_.root.head;
  if (head.stamp == 0 || is_allocated(head) || state_.root.layer.stamp != 0) return;
  const std::uint8_t horizon = state_.gap_after != 0 ? state_.gap_after : state_.gap_through;
  if (state_.follower_state == Follower::has_gap && head.stamp > horizon) return;
  OffloadState& next = add_transition("the root's tombstone expires");
  next.root.head = {};
  if (state_.follower_state != Follower::away || head.stamp <= state_.gap_after) return;
  next.follower = {};
  next.gap_after = 0;
}

void OffloadProtocol::expand_reader() {
  if (state_.reader_blob != 0) {
    OffloadState& next = add_transition("the reader reads blob", kNoNode, state_.reader_blob);
    const std::uint8_t value = state_.blob_values[state_.reader_blob];
    if (value != state_.reader_expected_value && (value != 0 || options_.shard_serves_holes))
      next.violation = Violation::stale_read;
    next.reader_blob = next.reader_expected_value = 0;
    return;
  }
  for (const bool reads_snapshot : {false, true}) {
    const std::uint8_t blob = find_visible_version(state_.root, reads_snapshot).blob;
    if (blob == 0) continue;
    OffloadState& next = add_transition("the root refers the reader to blob", kNoNode, blob);
    next.reader_blob = blob;
    next.reader_expected_value = get_expected_value(state_, reads_snapshot);
  }
}

void OffloadProtocol::add_transitions() {
  if (state_.tail.type != Type::none) expand_commit();
  if (state_.tail.type == Type::none && state_.sequence < options_.offload_limit) expand_tenant();
  expand_offload();
  expand_sweep();
  expand_follower();
  expand_tombstone_expiry();
  expand_reader();
}

}  // namespace fhv::model
