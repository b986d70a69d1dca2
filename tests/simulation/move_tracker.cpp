#include "simulation/move_tracker.h"

namespace fhv::simulation {
namespace {

bool is_completed_by(const Configuration& configuration, MoveId move) {
  return !configuration.history.empty() && configuration.history.back().move == move;
}

}  // namespace

// Returns nothing for a move that has ended, although its destination has not heard so yet.
std::string_view MoveTracker::find_step(const VolumeHistory& history, MoveId move) {
  const Configuration& latest = history.get_latest();
  if (is_completed_by(latest, move)) return "activate";
  if (latest.is_deleted || std::ranges::count(latest.ended_moves, move) != 0) return {};
  int vote_count = 0;
  for (const SimulatedHost& host : cluster_.hosts) {
    const auto record = oracle_.find_record(host, latest.volume);
    if (!record) continue;
    if (std::ranges::count(record->aborted_moves, move) != 0) return {};
    vote_count += record->vote && is_completed_by(record->vote->successor, move) ? 1 : 0;
  }
  if (vote_count > 0) return vote_count == 1 ? "release" : "fence";
  return history.detached_generations.contains(latest.generation) ? "prepare" : "seed_or_detach";
}

void MoveTracker::record_fault(const std::string& host_name) {
  for (const auto& [id, history] : oracle_.get_volumes()) {
    const Configuration& latest = history.get_latest();
    const bool affects_member =
        host_name == latest.owner.name || host_name == latest.mirror.name || host_name == latest.witness.name;
    for (const SimulatedHost& destination : cluster_.hosts) {
      if (!affects_member && destination.get_name() != host_name) continue;
      const auto record = oracle_.find_record(destination, id);
      if (!record || !record->incoming_move) continue;
      const std::string_view step = find_step(history, record->incoming_move->id);
      if (step.empty() || !interrupted_moves_.emplace(record->incoming_move->id, id).second) continue;
      report_.increment_counter("interrupted_moves");
      report_.increment_counter(fmt::format("interrupted_moves.at_{}", step));
    }
  }
}

void MoveTracker::count_outcomes() {
  for (const auto& [move, volume] : interrupted_moves_) {
    const bool is_done = std::ranges::any_of(oracle_.get_volumes().at(volume).configurations,
                                             [&](const auto& entry) { return is_completed_by(entry.second, move); });
    report_.increment_counter(is_done ? "interrupted_moves.ended_done" : "interrupted_moves.ended_rolled_back");
  }
}

}  // namespace fhv::simulation
