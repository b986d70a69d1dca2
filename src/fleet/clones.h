#pragma once

#include <functional>

#include "fleet/volumes.h"
#include "volume/snapshot/path.h"

namespace fhv {

struct CloneSpec {
  // The kind comes from the source, and so do a size and a shard size of 0. A larger disk ends with zeros.
  VolumeSpec volume;
  std::optional<VolumeKind> expected_kind;
  std::uint64_t expected_cut = 0;  // Unless 0, the clone of a bucket fails with `busy` if the snapshot has another cut.
};

// Sets what `clone` leaves to its source.
Status inherit_clone_properties(CloneSpec& clone, const VolumeProperties& source, std::uint64_t snapshot_size,
                                std::string_view snapshot_path);

// Gets the bytes that all copies have received, and an estimate of their total.
using CloneObserver = std::function<void(std::uint64_t copied_bytes, std::uint64_t total_bytes)>;

// Creates independent volumes with the content of the snapshot `source` of a disk or a file tree, which the nodes copy
// among themselves. Yields one result per element of `specs`, as create_volumes does. A clone appears only once it has
// two complete copies, and never if the task is cancelled before that.
Task<std::vector<Status>> create_clones(Transport& transport, snapshot::SnapshotPath source,
                                        std::vector<CloneSpec> specs, std::string initiator,
                                        CloneObserver observer = {});

}  // namespace fhv
