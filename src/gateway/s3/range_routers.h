#pragma once

#include <unordered_map>

#include "client/range_router.h"

namespace fhv::s3 {

// What one thread knows about the buckets that split.
class RangeRouters {
 public:
  // The reference is valid as long as this object.
  bucket::RangeRouter& get_router(const std::shared_ptr<VolumeClient>& root) {
    return routers_.try_emplace(root.get(), root).first->second;
  }

  // A split that has outlasted a put's wait may be unable to proceed, so the puts of that bucket stop waiting.
  void record_pacing_timeout(VolumeId root) { pacing_resume_times_[root] = get_time() + kPacingPause; }
  bool may_pace(VolumeId root) const {
    const auto found = pacing_resume_times_.find(root);
    return found == pacing_resume_times_.end() || get_time() >= found->second;
  }

 private:
  static constexpr Duration kPacingPause = 10min;

  std::unordered_map<const VolumeClient*, bucket::RangeRouter> routers_;
  std::unordered_map<VolumeId, Instant> pacing_resume_times_;
};

}  // namespace fhv::s3
