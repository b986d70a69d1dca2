#pragma once

#include <map>

#include "io/scheduler.h"
#include "volume/bucket/commands.h"

namespace fhv::s3 {

// The data shards that left a put unanswered, so that only an occasional later put waits for them.
class UnavailableShards {
 public:
  void record_timeout(VolumeId root, std::uint32_t shard) {
    std::erase_if(outages_, [](const auto& entry) { return get_time() > entry.second.last_timeout + kRetention; });
    outages_.try_emplace({root, shard}, Outage{get_time()}).first->second.last_timeout = get_time();
  }
  void record_success(VolumeId root, std::uint32_t shard) { outages_.erase({root, shard}); }

  // Adds those of `root` to `stage`. Only a lasting outage is a reason to add a shard.
  bucket::StageBlob avoid_shards(VolumeId root, bucket::StageBlob stage) const {
    for (auto entry = outages_.lower_bound({root, 0}); entry != outages_.end() && entry->first.first == root; ++entry) {
      const Outage& outage = entry->second;
      if (get_time() >= outage.last_timeout + kProbeInterval) continue;
      stage.avoided_shards.push_back(entry->first.second);
      stage.may_overfill |= outage.last_timeout < outage.first_timeout + kProbeInterval;
    }
    return stage;
  }

 private:
  static constexpr Duration kProbeInterval = 30s;
  static constexpr Duration kRetention = 1h;
  struct Outage {
    Instant first_timeout;
    Instant last_timeout;
  };

  std::map<std::pair<VolumeId, std::uint32_t>, Outage> outages_;
};

}  // namespace fhv::s3
