#include "client/snapshot_client.h"

#include <algorithm>

namespace fhv::snapshot {
namespace {

class SnapshotView final : public VolumeClient {
 public:
  SnapshotView(std::shared_ptr<VolumeClient> volume, CutNumber cut) : volume_(std::move(volume)), cut_(cut) {}

  Task<Result<IoReply>> execute(IoCall call) override {
    if (call.is_mutation) {
      co_return make_error(ErrorCode::permission_denied, "a snapshot of volume '{}' is read-only",
                           get_configuration().properties.name);
    }
    if (call.snapshot_command.empty()) call = make_call(ReadAt{cut_, std::move(call.command)});
    co_return co_await volume_->execute(std::move(call));
  }
  Task<Status> wait_until_attached(Duration timeout) override { return volume_->wait_until_attached(timeout); }
  const Configuration& get_configuration() const override { return volume_->get_configuration(); }
  std::shared_ptr<void> hold_open(HoldMode mode) override { return volume_->hold_snapshot_open(cut_, mode); }
  Task<Result<std::shared_ptr<VolumeClient>>> open_shard(VolumeId shard) override {
    FHV_TRY_VALUE(co_return, volume, co_await volume_->open_shard(shard));
    co_return make_snapshot_view(std::move(volume), cut_);
  }

 private:
  const std::shared_ptr<VolumeClient> volume_;
  const CutNumber cut_;
};

}  // namespace

Task<Result<Catalog>> fetch_catalog(VolumeClient& root) { return execute_command(root, List{}); }

Result<SnapshotInfo> select_snapshot(const Catalog& catalog, const SnapshotPath& path) {
  const auto found = std::ranges::find(catalog.snapshots, path.snapshot_name, &SnapshotInfo::name);
  if (found != catalog.snapshots.end()) return *found;
  return make_error(ErrorCode::not_found, "volume '{}' has no snapshot {:?}", path.volume_name, path.snapshot_name);
}

Task<Result<SnapshotInfo>> find_snapshot(VolumeClient& root, std::string name) {
  const SnapshotPath path{root.get_configuration().properties.name, std::move(name)};
  FHV_TRY_VALUE(co_return, catalog, co_await fetch_catalog(root));
  FHV_TRY_VALUE(co_return, snapshot, select_snapshot(catalog, path));
  if (is_complete(snapshot)) co_return snapshot;
  co_return make_error(ErrorCode::not_found, "snapshot '{}' is being created", format_snapshot_path(path));
}

std::shared_ptr<VolumeClient> make_snapshot_view(std::shared_ptr<VolumeClient> root, CutNumber cut) {
  return std::make_shared<SnapshotView>(std::move(root), cut);
}

Task<> OpenHold::release() {
  hold_.reset();
  co_await defer_until_idle();
  // This request follows the lease's end on the same connection.
  std::ignore = co_await view_->wait_until_attached(1s);
}

}  // namespace fhv::snapshot
