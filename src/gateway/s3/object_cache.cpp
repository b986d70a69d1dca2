#include "gateway/s3/object_cache.h"

namespace fhv::s3 {
namespace {

std::size_t get_footprint(std::string_view name, const Bytes& data) {
  constexpr std::size_t kNodeSize = 256;
  return name.size() + data.size() + kNodeSize;
}

}  // namespace

void ObjectCache::Shard::erase_entry(EntryList::iterator position) {
  byte_count -= get_footprint(position->first, position->second.data);
  index.erase(position->first);
  entries.erase(position);
}

ObjectCache::Entry ObjectCache::find_entry(std::string_view name) {
  Shard& shard = get_shard(name);
  const std::scoped_lock lock(shard.mutex);
  const auto found = shard.index.find(name);
  if (found == shard.index.end()) return {};
  shard.entries.splice(shard.entries.begin(), shard.entries, found->second);
  return found->second->second;
}

void ObjectCache::store_entry(std::string_view name, const Entry& entry) {
  const std::size_t footprint = get_footprint(name, entry.data);
  if (entry.data.size() > kMaxObjectSize || footprint > shard_capacity_) return;
  Entry copy{entry.version, Bytes::copy_from(entry.data.view())};
  Shard& shard = get_shard(name);
  const std::scoped_lock lock(shard.mutex);
  if (const auto found = shard.index.find(name); found != shard.index.end()) shard.erase_entry(found->second);
  while (shard.byte_count + footprint > shard_capacity_) shard.erase_entry(std::prev(shard.entries.end()));
  shard.entries.emplace_front(name, std::move(copy));
  shard.index.emplace(shard.entries.front().first, shard.entries.begin());
  shard.byte_count += footprint;
}

}  // namespace fhv::s3
