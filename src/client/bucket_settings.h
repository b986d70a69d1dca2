#pragma once

// Copies a root's settings to its range shards (volume/bucket/settings_commands.h). Any caller may stop at any step,
// and any number may run at once: the root's owner finishes what a caller leaves. The references must outlive each
// task.

#include "client/bucket_client.h"

namespace fhv::bucket {

// Gives `shard` the settings that `root` has now, or later ones. Yields the closing attempt that it is prepared for.
Task<Result<std::optional<SettingsEpoch>>> copy_settings(VolumeClient& root, VolumeClient& shard);

// Call it after a change has succeeded on the handle `root`. Once it succeeds too, the change holds for every request.
// It sends nothing for a bucket without range shards, and fails if one is unavailable.
Task<Status> publish_settings(VolumeClient& root);

Task<Result<bool>> has_object_lock(VolumeClient& root);

// Closes a split bucket if no range has an object. Yields `ok`, `bucket_not_empty`, or the refusal of `key`.
Task<Result<Outcome>> close_split_bucket(VolumeClient& root, KeyId key);

}  // namespace fhv::bucket
