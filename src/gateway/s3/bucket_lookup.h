#pragma once

#include <set>

#include "client/client.h"

namespace fhv::s3 {

// Opens the volume of the bucket `name`, which has that name or is displaced from it (R25). Without such a bucket, the
// result can be a volume of another kind, which would misread a bucket command. `displaced_names` caches which of the
// two names to try first. A volume in `deleted_ids` counts as absent.
Task<Result<std::shared_ptr<VolumeClient>>> open_bucket_volume(Client& client, std::string name,
                                                               std::set<std::string>& displaced_names,
                                                               std::set<VolumeId> deleted_ids = {});
// Returns the bucket that open_bucket_volume would yield without a lookup, or null. It does not find a displaced one.
std::shared_ptr<VolumeClient> find_cached_bucket(Client& client, const std::string& name,
                                                 const std::set<std::string>& displaced_names,
                                                 const std::set<VolumeId>& deleted_ids);
// Like open_bucket_volume, it repeats a lookup that fails with `unreachable` for the retry timeout of `client`.
Task<Result<std::shared_ptr<VolumeClient>>> open_volume_with_retries(Client& client, std::string name);

// Makes ListBuckets include `volume` before it gets its first access key.
Task<Status> publish_unused_bucket(Transport& transport, VolumeClient& volume);

inline bool is_bucket(const VolumeClient& volume) {
  return volume.get_configuration().properties.kind == VolumeKind::bucket;
}

}  // namespace fhv::s3
