#pragma once

#include <map>

#include "client/client.h"
#include "volume/snapshot/commands.h"

namespace fhv::bucket {

struct SnapshotObject {
  std::string etag;
  std::string data;
  bool operator==(const SnapshotObject&) const = default;
};
using SnapshotObjects = std::map<std::string, SnapshotObject>;  // By key.

// Yields the current versions that `snapshot` has of `keys`. Fails with `corrupt` if a shard lacks their bytes.
Task<Result<SnapshotObjects>> read_snapshot_objects(VolumeClient& root, snapshot::SnapshotInfo snapshot,
                                                    std::vector<std::string> keys);

}  // namespace fhv::bucket
