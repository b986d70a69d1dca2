#include "ownership/unknown_loss.h"

#include <algorithm>

namespace fhv {
namespace {

// Without a LossRecord, a loss of unknown extent is one mutation beyond the previous generation's. A stop that has not
// raised the start sequence only awaits a backfill source.
bool may_stand_for_unknown_loss(const Configuration& stopped) {
  const std::vector<HistoryEntry>& history = stopped.history;
  const auto first = std::ranges::find(history, stopped.stopped_since, &HistoryEntry::generation);
  const auto previous = std::ranges::find(history, stopped.stopped_since - 1, &HistoryEntry::generation);
  return first == history.end() || previous == history.end() || first->start_sequence > previous->start_sequence;
}

}  // namespace

const LostLog* find_lost_log(const Configuration& configuration, NodeId node) {
  if (!configuration.loss_record) return nullptr;
  const std::vector<LostLog>& logs = configuration.loss_record->lost_logs;
  const auto log = std::ranges::find(logs, node, &LostLog::node);
  return log == logs.end() ? nullptr : &*log;
}

std::optional<LossRecord> find_unknown_loss(const Configuration& current, const RecoveryInput& input) {
  if (current.stopped_since == 0) return input.new_loss;
  if (current.loss_record)
    return has_unknown_loss(current) && !input.has_covering_disk ? current.loss_record : std::nullopt;
  // Nothing tells a current disk from a less old one.
  return may_stand_for_unknown_loss(current) ? std::optional(LossRecord{.is_extent_unknown = true}) : std::nullopt;
}

}  // namespace fhv
