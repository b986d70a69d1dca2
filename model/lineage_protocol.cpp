#include "lineage_protocol.h"

#include <algorithm>
#include <utility>

namespace fhv::model {
namespace {

constexpr NodeSet kBothCopies = 3;
constexpr std::uint8_t kDiscardedId = 0xff;

bool is_prefix(const WriteLog& prefix, const WriteLog& log) {
  return prefix.length <= log.length && std::equal(prefix.ids.begin(), &prefix.ids[prefix.length], log.ids.begin());
}

const WriteLog& get_longer_log(const LineageState& state) {
  return state.copies[state.copies[1].log.length > state.copies[0].log.length ? 1 : 0].log;
}

}  // namespace

LineageState LineageProtocol::make_initial_state() const {
  LineageState state{.current = {.generation = 1}};
  for (LineageDisk& disk : state.copies) disk.record = state.current;
  return state;
}

// As Volume::install and find_divergence_limit.
bool LineageProtocol::is_condemned(const LineageState& state, const LineageDisk& disk) const {
  const auto [generation, start_sequence] = disk.record;
  if (generation < state.discard_generation) return true;
  if (state.stopped_since != 0 && state.stopped_since <= generation + 1 && !options_.no_open_history) return false;
  if (disk.log.length > state.current.sequence) return true;
  if (state.current.generation == generation + 1 || disk.log.length <= start_sequence) return false;
  const auto is_cut_off = [&](LineagePosition point) {
    return point.generation > generation && point.sequence < disk.log.length;
  };
  return is_cut_off(state.summary) || is_cut_off(state.branch_point);
}

void LineageProtocol::install_generation(LineageState& state) const {
  for (LineageDisk& disk : state.copies) {
    if (disk.record.generation < state.current.generation && is_condemned(state, disk)) disk.log = {};
    disk.record = state.current;
  }
}

void LineageProtocol::advance_generation(LineageState& state, int start_sequence, bool is_branch_point) const {
  state.current = {static_cast<std::uint8_t>(state.current.generation + 1), static_cast<std::uint8_t>(start_sequence)};
  state.witness_sequence = start_sequence;
  if (is_branch_point && !options_.no_branch_points) {
    if (state.branch_point.sequence != start_sequence && !options_.no_branch_summary)
      state.summary.generation = state.branch_point.generation;
    state.branch_point = state.current;
  }
  install_generation(state);
}

void LineageProtocol::expand_writes() {
  add_transition("the owner reports to the witness").witness_sequence = state_.served_log.length;
  if (state_.write_count == options_.write_limit) return;
  for (int client = 0; client <= options_.client_count; ++client) {
    const bool is_observed = client != 0;
    LineageState& next = add_transition(is_observed ? "the client writes" : "another client writes");
    next.served_log.ids[next.served_log.length++] = ++next.write_count;
    for (LineageDisk& disk : next.copies) disk.log = next.served_log;
    if (!is_observed) continue;
    next.client_position = {next.current.generation, next.served_log.length};
    next.client_log = next.served_log;
  }
}

// As count_lost_mutations. A summary proves no loss.
void LineageProtocol::expand_client_request() {
  const auto [generation, sequence] = state_.client_position;
  if (generation < state_.accepted_generation || generation < state_.summary.generation) return;
  const bool is_lost = !is_prefix(state_.client_log, state_.served_log);
  const bool is_refused = state_.branch_point.generation > generation && state_.branch_point.sequence < sequence &&
                          !options_.no_client_position;
  if (is_refused != is_lost) {
    add_transition("the client's request arrives").violation =
        is_lost ? Violation::stale_read : Violation::stalled_owner;
  } else if (is_refused && state_.current.generation < options_.generation_limit) {
    LineageState& next = add_transition("the client's request stops the volume");
    next.is_loss_reported = 1;
    advance_generation(next, next.served_log.length, false);
  }
}

void LineageProtocol::expand_restarts(int copy) {
  for (int index = 0; index < std::ssize(state_.spare_disks); ++index) {
    const bool is_free = state_.spare_disks[index].record.generation == 0;
    if (is_free) add_transition("is saved as disk", copy, index).spare_disks[index] = state_.copies[copy];
    if (is_free || state_.restart_count == options_.replacement_limit) continue;
    LineageState& next = add_transition("restarts after an exchange with disk", copy, index);
    ++next.restart_count;
    next.restarted_copies |= 1 << copy;
    std::swap(next.copies[copy], next.spare_disks[index]);
  }
}

// As draft_recovery_successor, followed by the backfill.
void LineageProtocol::expand_recovery() {
  LineageState& next = add_transition("the copies recover");
  const bool has_current_disk = std::ranges::any_of(state_.copies, [&](const LineageDisk& disk) {
    return disk.log == state_.served_log && disk.record.generation >= state_.summary.generation &&
           disk.record.generation >= state_.discard_generation;
  });
  install_generation(next);
  const int held_sequence = get_longer_log(next).length;
  const bool is_stopped = held_sequence < next.witness_sequence;
  const bool is_branch_point = !is_stopped && (next.restarted_copies == kBothCopies || next.stopped_since != 0);
  next.restarted_copies = 0;
  if (!is_stopped) next.stopped_since = 0;
  if (is_stopped && next.stopped_since == 0) next.stopped_since = next.current.generation + 1;
  advance_generation(next, std::max<int>(held_sequence, next.witness_sequence), is_branch_point);
  const WriteLog owner_log = get_longer_log(next);
  if (has_current_disk && owner_log != next.served_log) next.violation = Violation::lost_write;
  for (LineageDisk& disk : next.copies) {
    if (!is_prefix(disk.log, owner_log)) next.violation = Violation::diverged_copies;
    if (!is_stopped) disk.log = owner_log;
  }
  if (!is_stopped) next.served_log = owner_log;
}

void LineageProtocol::expand_acceptance() {
  LineageState& next = add_transition("an operator accepts the loss");
  next.served_log = get_longer_log(next);
  while (next.served_log.length < next.current.sequence) next.served_log.ids[next.served_log.length++] = kDiscardedId;
  const bool was_stopped = std::exchange(next.stopped_since, 0) != 0;
  advance_generation(next, next.current.sequence, was_stopped);
  for (LineageDisk& disk : next.copies) disk.log = next.served_log;
  next.is_loss_reported = 0;
  next.accepted_generation = next.current.generation;
  if (was_stopped) next.discard_generation = next.current.generation;
}

void LineageProtocol::add_transitions() {
  const bool has_successor = state_.current.generation < options_.generation_limit;
  for (int copy = 0; copy < 2 && has_successor; ++copy) expand_restarts(copy);
  if (state_.restarted_copies != 0) return expand_recovery();
  if (state_.stopped_since != 0 || state_.is_loss_reported != 0) {
    if (has_successor) expand_acceptance();
    return;
  }
  expand_writes();
  expand_client_request();
  if (has_successor) advance_generation(add_transition("a handoff"), state_.served_log.length, false);
}

}  // namespace fhv::model
