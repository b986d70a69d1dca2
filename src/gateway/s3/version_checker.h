#pragma once

#include <map>

#include "client/bucket_client.h"

namespace fhv::s3 {

// Asks the owners whether cached objects are current. The checks of one pass of the event loop share one command per
// bucket and Requester, which is sent after the last of them began (P3). See journal/decisions/small-objects.md.
class VersionChecker {
 public:
  // As in bucket::Command.
  struct Requester {
    std::optional<bucket::KeyId> key;
    bucket::SettingsEpoch settings_epoch;
    auto operator<=>(const Requester&) const = default;
  };

  // Yields true if the owner admits `requester`, and `object` is current. Errors are those of VolumeClient::execute.
  Task<Result<bool>> check_version(std::shared_ptr<VolumeClient> volume, Requester requester,
                                   bucket::CheckVersions::Object object);

 private:
  using BatchKey = std::pair<const VolumeClient*, Requester>;
  struct Batch {
    bucket::CheckVersions command;
    Result<bucket::ClientResult<bucket::CheckVersions::Reply>> result;
    Signal answered;
  };

  Task<> send_batch(std::shared_ptr<VolumeClient> volume, Requester requester, std::shared_ptr<Batch> batch);

  std::map<BatchKey, std::shared_ptr<Batch>> unsent_batches_;
  TaskScope scope_;
};

}  // namespace fhv::s3
