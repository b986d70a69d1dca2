#pragma once

#include <functional>

#include "client/client.h"
#include "volume/snapshot/path.h"

namespace fhv::backup {

// Gets the offset in the disk up to which a stream has been processed, and the disk's size. For the other kinds, it
// gets the bytes so far, and 0.
using StreamObserver = std::function<void(std::uint64_t offset, std::uint64_t size_bytes)>;

// Writes the stream of a snapshot to the blocking `descriptor`: all of it, or with a `base_name` what has
// changed since that earlier snapshot. After a failure the stream has no end record. It needs an EventLoop, and must
// not be cancelled.
Task<Status> export_snapshot(Client& client, snapshot::SnapshotPath path, std::string base_name, int descriptor,
                             StreamObserver observer);

}  // namespace fhv::backup
