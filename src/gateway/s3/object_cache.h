#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <mutex>

#include "volume/bucket/commands.h"

namespace fhv::s3 {

// Recently read small objects. An entry can be out of date, so every get asks the bucket's owner whether its version is
// the current one (journal/decisions/small-objects.md). Thread-safe.
class ObjectCache {
 public:
  static constexpr std::size_t kMaxObjectSize = 128 * kKiB;

  struct Entry {
    VolumeId volume;
    bucket::ObjectInfo info;
    Bytes data;
  };

  explicit ObjectCache(std::size_t capacity_bytes) : shard_capacity_(capacity_bytes / kShardCount) {}

  // Returns null if there is no entry.
  std::shared_ptr<const Entry> find_entry(std::string_view name);
  // Stores a copy of `entry.data`, which may be a slice of a larger buffer, and evicts the least recently used entries.
  void store_entry(std::string_view name, const Entry& entry);
  void erase_entry(std::string_view name);

 private:
  static constexpr std::size_t kShardCount = 64;

  using EntryList = std::list<std::pair<std::string, std::shared_ptr<const Entry>>>;
  struct alignas(64) Shard {
    std::mutex mutex;
    EntryList entries;  // The most recently used first.
    boost::unordered_flat_map<std::string_view, EntryList::iterator, std::hash<std::string_view>> index;
    std::size_t byte_count = 0;

    void erase_entry(std::string_view name);
  };

  Shard& get_shard(std::string_view name) { return shards_[std::hash<std::string_view>()(name) % kShardCount]; }

  const std::size_t shard_capacity_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace fhv::s3
