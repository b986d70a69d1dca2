#pragma once

#include "base/try.h"
#include "client/client.h"
#include "volume/snapshot/commands.h"
#include "volume/snapshot/path.h"

namespace fhv::snapshot {

template <typename Request>
IoCall make_call(const Request& command) {
  return {.is_mutation = Request::kAccess == Access::administrator_write, .snapshot_command = encode_command(command)};
}

// Errors are those of VolumeClient::execute. `volume` must outlive the task.
template <typename Request>
Task<Result<typename Request::Reply>> execute_command(VolumeClient& volume, Request command) {
  FHV_TRY_VALUE(co_return, reply, co_await volume.execute(make_call(command)));
  co_return decode<typename Request::Reply>(reply.result);
}

Task<Result<Catalog>> fetch_catalog(VolumeClient& root);
// Fails with `not_found` unless `catalog`, which is that of the volume in `path`, has the snapshot. That may be
// incomplete.
Result<SnapshotInfo> select_snapshot(const Catalog& catalog, const SnapshotPath& path);
// Fails with `not_found` unless the snapshot exists and is complete.
Task<Result<SnapshotInfo>> find_snapshot(VolumeClient& root, std::string name);

// Returns a handle whose read-only commands, and those of its shards, see the snapshot with `cut`. Its mutations fail
// with `permission_denied`. Its hold_open marks the snapshot as open, and not the volume.
std::shared_ptr<VolumeClient> make_snapshot_view(std::shared_ptr<VolumeClient> root, CutNumber cut);

// Marks a snapshot as open, for a command that reads it and then exits.
class OpenHold {
 public:
  OpenHold(std::shared_ptr<VolumeClient> root, CutNumber cut)
      : view_(make_snapshot_view(std::move(root), cut)), hold_(view_->hold_open(HoldMode::open)) {}
  // Otherwise a deletion would wait for the lease of the exited process to expire.
  Task<> release();

 private:
  std::shared_ptr<VolumeClient> view_;
  std::shared_ptr<void> hold_;
};

}  // namespace fhv::snapshot
