#include "ownership/recorder.h"

namespace fhv {

bool needs_recorder(const Configuration& configuration) {
  const auto is_copy_name = [&](const std::string& name) { return has_copy_on(configuration, name); };
  const std::vector<HistoryEntry>& history = configuration.history;
  // Goes back through the generations that had the current copies.
  for (auto entry = history.rbegin(); entry != history.rend(); ++entry) {
    if (entry->generation == 1) return false;
    const auto previous = std::next(entry);
    if (previous == history.rend() || previous->generation + 1 != entry->generation) return true;
    const bool has_kept_owner = is_copy_name(previous->owner);
    const bool has_kept_mirror = is_copy_name(previous->mirror);
    if (has_kept_owner && has_kept_mirror) {
      if (entry->start_sequence > previous->start_sequence) return false;  // It served, so it was recorded.
      continue;
    }
    // The owner that a move replaces has stored its vote.
    if (entry->cause == Cause::move && !has_kept_owner) return false;
    // A copy that was no member did not vote. It is on a third host unless it is on that of the witness, which then
    // loses its role.
    return (is_copy_name(previous->witness) || entry->witness != previous->witness) &&
           (has_kept_owner || has_kept_mirror);
  }
  return false;
}

}  // namespace fhv
