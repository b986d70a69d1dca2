#pragma once

#include <functional>

#include "client/client.h"
#include "volume/file/commands.h"

namespace fhv::file {

// Is called before each request to a data shard. Returns an object that lasts until the reply, or null to refuse the
// read.
using ShardAdmission = std::function<std::shared_ptr<void>(std::uint32_t shard_index)>;

// Fails with `corrupt` if the root has no such shard.
Task<Result<std::shared_ptr<VolumeClient>>> open_data_shard(VolumeClient& root, std::uint32_t index);

// Yields the data of a Read from the root's `attachments` and the data shards, or nullopt if a shard no longer has a
// range. `admit_request` may be empty. The arguments must outlive the task.
Task<Result<std::optional<Bytes>>> assemble_read(VolumeClient& root, const ReadLayout& layout,
                                                 const std::vector<Bytes>& attachments,
                                                 const ShardAdmission& admit_request);

}  // namespace fhv::file
