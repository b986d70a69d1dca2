#pragma once

#include <memory>

#include "io/task.h"

namespace fhv {

class Volume;
struct VolumeStatus;

// The owner's background work on the snapshots of a volume, for one generation: the copy of a restore, and on a root
// the snapshot::Coordinator. It allocates nothing for a volume that has never had a snapshot.
class SnapshotWork {
 public:
  explicit SnapshotWork(Volume& volume);
  ~SnapshotWork();

  // Continues what an earlier generation has left. Call it once the pipeline is active.
  void resume();
  // Call it once a command for which snapshot::starts_work holds is committed.
  void notify_change();
  // Adds a restore that cannot continue to `status.damage`.
  void describe_blocked_restore(VolumeStatus& status) const;

 private:
  class Workers;

  Task<> find_pending_work();

  Volume& volume_;
  std::unique_ptr<Workers> workers_;
};

}  // namespace fhv
