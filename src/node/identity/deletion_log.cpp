#include "node/identity/deletion_log.h"

#include "ownership/successor.h"

namespace fhv {

DeletionLog::DeletionLog(std::shared_ptr<PositionFile> file) : file_(std::move(file)) {
  if (!file_) return;
  for (const StoredDeletion& deletion : file_->take_deletions()) deletions_[deletion.volume.value] = deletion;
}

std::optional<Configuration> DeletionLog::find_lost_deletion(const Record& record) const {
  const auto found = deletions_.find(record.configuration.volume.value);
  if (found == deletions_.end() || record.configuration.is_deleted) return std::nullopt;
  const StoredDeletion& stored = found->second;
  if (stored.generation <= record.configuration.generation) return std::nullopt;
  Configuration deletion = make_lost_volume_deletion(record, "position file", stored.unix_ms);
  deletion.history.back().generation = deletion.generation = stored.generation;
  return deletion;
}

void DeletionLog::observe_install(const Configuration& installed) {
  const auto found = deletions_.find(installed.volume.value);
  const Generation stored_generation = found == deletions_.end() ? Generation{} : Generation{found->second.generation};
  // A later live generation refutes a deletion that one node has decided alone, from an outdated record.
  if (!file_ || installed.generation <= stored_generation || (!installed.is_deleted && stored_generation == 0)) return;
  StoredDeletion deletion{installed.volume};
  if (installed.is_deleted) {
    deletion.generation = installed.generation;
    if (!installed.history.empty()) deletion.unix_ms = installed.history.back().unix_ms;
  }
  file_->append_deletion(deletions_[installed.volume.value] = deletion);
}

}  // namespace fhv
