#pragma once

#include "client/client.h"

namespace fhv::s3 {

// Bounds the memory of a sweep, at 24 bytes per blob. Each batch reads the root's locations once.
inline constexpr std::size_t kSweepBatchSize = 4'000'000;

// Frees the blobs in the data shards of the bucket `root` that the root has no location for, and yields their number.
// They remain when the root or a shard loses writes. Safe at any time, also beside gateways and other sweeps.
Task<Result<std::uint64_t>> sweep_data_shards(VolumeClient& root, std::size_t batch_size = kSweepBatchSize);

}  // namespace fhv::s3
