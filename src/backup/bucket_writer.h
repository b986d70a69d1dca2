#pragma once

#include <functional>

#include "backup/stream.h"
#include "io/task.h"

namespace fhv::backup {

// A bucket that serves no client.
class BucketTarget {
 public:
  virtual ~BucketTarget() = default;

  // Returns a shard's index.
  virtual std::uint32_t find_range(std::string_view key) const = 0;
  virtual bool has_data_shards() const = 0;
  // Yields the encoded reply.
  virtual Task<Result<Bytes>> execute_command(std::uint32_t shard, bucket::ImportCommand command, Bytes data) = 0;
};

// Yields the next items of a valid stream, or none at its end.
using BucketSource = std::function<Task<Result<std::vector<BucketItem>>>()>;

struct WriteWindow {
  std::size_t byte_count = 0;
  std::size_t command_count = 0;
};

// Success means that `source` has ended, and every write has succeeded. `target` must outlive the task.
Task<Status> write_bucket_items(BucketSource source, BucketTarget& target, WriteWindow window,
                                bool bypasses_governance = false);

// Returns how many data shards a bucket with `properties` needs for `large_object_bytes`.
std::uint32_t count_needed_data_shards(const VolumeProperties& properties, std::uint64_t large_object_bytes);

}  // namespace fhv::backup
