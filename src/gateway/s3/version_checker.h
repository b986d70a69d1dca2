#pragma once

#include <map>

#include "client/bucket_client.h"

namespace fhv::s3 {

// Asks the owners whether cached objects are current. The checks of one pass of the event loop share one command per
// bucket and access key, which is sent after the last of them began (P3). See journal/small-objects.md.
class VersionChecker {
 public:
  // Yields true if `key` may read `object`, and it is current. Errors are those of VolumeClient::execute.
  Task<Result<bool>> check_version(std::shared_ptr<VolumeClient> volume, bucket::KeyId key,
                                   bucket::CheckVersions::Object object);

 private:
  using BatchKey = std::pair<const VolumeClient*, bucket::KeyId>;
  struct Batch {
    bucket::CheckVersions command;
    Result<bucket::ClientResult<bucket::CheckVersions::Reply>> result;
    Signal answered;
  };

  Task<> send_batch(std::shared_ptr<VolumeClient> volume, bucket::KeyId key, std::shared_ptr<Batch> batch);

  std::map<BatchKey, std::shared_ptr<Batch>> unsent_batches_;
  TaskScope scope_;
};

}  // namespace fhv::s3
