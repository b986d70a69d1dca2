#include "gateway/s3/object_cache.h"

namespace fhv::s3 {
namespace {

std::size_t get_footprint(std::string_view name, const ObjectCache::Entry& entry) {
  constexpr std::size_t kFixedSize = 512;  // The entry, its ETag and checksum, and the nodes of the list and the index.
  std::size_t size = kFixedSize + name.size() + entry.data.size();
  for (const bucket::Header& header : entry.info.attributes.headers) {
    size += sizeof header + header.name.size() + header.value.size();
  }
  return size;
}

}  // namespace

void ObjectCache::Shard::erase_entry(std::string_view name) {
  const auto found = index.find(name);
  if (found == index.end()) return;
  const EntryList::iterator position = found->second;
  byte_count -= get_footprint(position->first, *position->second);
  index.erase(found);
  entries.erase(position);
}

std::shared_ptr<const ObjectCache::Entry> ObjectCache::find_entry(std::string_view name) {
  Shard& shard = get_shard(name);
  const std::scoped_lock lock(shard.mutex);
  const auto found = shard.index.find(name);
  if (found == shard.index.end()) return nullptr;
  shard.entries.splice(shard.entries.begin(), shard.entries, found->second);
  return found->second->second;
}

void ObjectCache::store_entry(std::string_view name, const Entry& entry) {
  const std::size_t footprint = get_footprint(name, entry);
  if (entry.data.size() > kMaxObjectSize || footprint > shard_capacity_) return;
  auto copy = std::make_shared<const Entry>(entry.volume, entry.info, Bytes::copy_from(entry.data.view()));
  Shard& shard = get_shard(name);
  const std::scoped_lock lock(shard.mutex);
  shard.erase_entry(name);
  while (shard.byte_count + footprint > shard_capacity_) shard.erase_entry(shard.entries.back().first);
  shard.entries.emplace_front(name, std::move(copy));
  shard.index.emplace(shard.entries.front().first, shard.entries.begin());
  shard.byte_count += footprint;
}

void ObjectCache::erase_entry(std::string_view name) {
  Shard& shard = get_shard(name);
  const std::scoped_lock lock(shard.mutex);
  shard.erase_entry(name);
}

}  // namespace fhv::s3
