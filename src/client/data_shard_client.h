#pragma once

#include "client/client.h"
#include "volume/file/commands.h"

namespace fhv::file {

// Fails with `corrupt` if the root has no such shard.
Task<Result<std::shared_ptr<VolumeClient>>> open_data_shard(VolumeClient& root, std::uint32_t index);

// Yields the data of a Read from the root's `attachments` and the data shards, or nullopt if a shard no longer has a
// range. The arguments must outlive the task.
Task<Result<std::optional<Bytes>>> assemble_read(VolumeClient& root, const ReadLayout& layout,
                                                 const std::vector<Bytes>& attachments);

}  // namespace fhv::file
