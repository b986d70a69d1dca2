#pragma once

#include "backup/read_pipeline.h"
#include "backup/stream.h"
#include "client/bucket_changes.h"

namespace fhv::backup {

// Yields the current settings and the bucket's own keys, so that no export undoes a revocation.
Task<Result<bucket::ImportSettings>> read_bucket_settings(VolumeClient& root);

// Reads the content of a bucket's snapshot, or its differences from an earlier one. `root` must outlive it.
class BucketReader {
 public:
  explicit BucketReader(VolumeClient& root) : root_(root) {}

  // Call it first, and once. Yields StreamHeader::large_object_bytes.
  Task<Result<std::uint64_t>> start_reading(snapshot::SnapshotInfo snapshot,
                                            std::optional<snapshot::SnapshotInfo> base = std::nullopt);
  // Yields none at the end.
  Task<Result<std::vector<BucketItem>>> read_items() { return pipeline_.take_items(); }

 private:
  Task<Status> add_changes(bucket::CutLayout base);
  Task<Status> add_chunked_version(bucket::VersionChange change, bucket::ObjectInfo info);
  Task<Result<BucketItem>> read_whole_version(bucket::VersionChange change);
  Task<Result<BucketItem>> read_chunk(std::string key, bucket::ObjectInfo info, bucket::Segment segment);
  // Runs `operation` on the range of its key, and follows a redirect.
  template <typename Operation>
  Task<Result<bucket::ClientResult<typename Operation::Reply>>> read_object(Operation operation);

  VolumeClient& root_;
  bucket::CutLayout layout_;
  ReadPipeline<BucketItem> pipeline_;
};

}  // namespace fhv::backup
