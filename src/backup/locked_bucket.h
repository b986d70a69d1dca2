#pragma once

// The steps of an incremental import that are particular to buckets. The references must outlive each task.

#include "backup/bucket_writer.h"
#include "client/bucket_changes.h"

namespace fhv::backup {

// Precedes the lock, under which the bucket can neither free space nor get shards. It changes no object.
Task<Status> prepare_bucket(Transport& transport, std::shared_ptr<VolumeClient> root, std::uint64_t large_object_bytes,
                            std::string initiator);

// A bucket whose shards the import `number` has all locked.
class LockedBucket final : public BucketTarget {
 public:
  LockedBucket(VolumeClient& root, snapshot::CutNumber number) : root_(root), layout_{number} {}

  // Call it first. Yields true if the bucket has exactly the versions of `base`.
  Task<Result<bool>> compare_content(snapshot::SnapshotInfo base);

  std::uint32_t find_range(std::string_view key) const override { return layout_.find_range(key); }
  bool has_data_shards() const override { return has_data_shards_; }
  Task<Result<Bytes>> execute_command(std::uint32_t shard, bucket::ImportCommand command, Bytes data) override;

 private:
  VolumeClient& root_;
  bucket::CutLayout layout_;
  bool has_data_shards_ = false;
};

}  // namespace fhv::backup
