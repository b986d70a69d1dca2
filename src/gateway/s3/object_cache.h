#pragma once

#include <array>
#include <list>
#include <mutex>
#include <unordered_map>

#include "volume/bucket/commands.h"

namespace fhv::s3 {

// The contents of recently read small objects. An entry can be out of date: every get still asks the bucket's owner,
// which leaves out the data if the entry's version is the current one (journal/small-objects.md). Thread-safe.
class ObjectCache {
 public:
  static constexpr std::size_t kMaxObjectSize = 128 * kKiB;

  struct Entry {
    bucket::ContentVersion version;
    Bytes data;
  };

  explicit ObjectCache(std::size_t capacity_bytes) : shard_capacity_(capacity_bytes / kShardCount) {}

  // The result's version.blob is 0 if there is no entry.
  Entry find_entry(std::string_view name);
  // Stores a copy of `entry.data`, which may be a slice of a larger buffer, and evicts the least recently used entries.
  void store_entry(std::string_view name, const Entry& entry);

 private:
  static constexpr std::size_t kShardCount = 64;

  using EntryList = std::list<std::pair<std::string, Entry>>;
  struct alignas(64) Shard {
    std::mutex mutex;
    EntryList entries;  // The most recently used first.
    std::unordered_map<std::string_view, EntryList::iterator> index;
    std::size_t byte_count = 0;

    void erase_entry(EntryList::iterator position);
  };

  Shard& get_shard(std::string_view name) { return shards_[std::hash<std::string_view>()(name) % kShardCount]; }

  const std::size_t shard_capacity_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace fhv::s3
