#pragma once

#include <unordered_map>

#include "client/client.h"
#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

struct BucketSettings;

// One thread's copies of the buckets' settings. A copy can be out of date, so every command states its epoch, and a
// refusal that rests on a copy needs fetch_settings first (journal/decisions/bucket-settings.md).
class SettingsCache {
 public:
  // Null stands for a bucket that never had a setting.
  using Settings = std::shared_ptr<const BucketSettings>;

  Settings find_settings(VolumeId root) const;
  // Yields the settings from a read that starts after this call. Concurrent callers share reads, one at a time, since
  // strangers cause them and no limit of the bucket counts them. `range` is the root, or a range shard, whose copy
  // counts only if it is newer than the cached one.
  Task<Result<Settings>> fetch_settings(std::shared_ptr<VolumeClient> range);

 private:
  using Read = Future<Result<Settings>>;

  Task<Result<Settings>> read_settings(VolumeClient& range);
  Task<> run_reads(std::shared_ptr<VolumeClient> range);

  std::unordered_map<VolumeId, Settings> settings_;
  std::size_t stored_bytes_ = 0;  // Since settings_ was empty.
  // By range. Has an entry while run_reads is active, with the read that has callers and has not started.
  std::unordered_map<VolumeId, std::optional<Read>> next_reads_;
  TaskScope scope_;
};

}  // namespace fhv::s3
