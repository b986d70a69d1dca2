#include "gateway/fuse/entry_cache.h"

namespace fhv::file {
namespace {

std::string make_cache_key(const EntryName& entry) {
  return std::string(reinterpret_cast<const char*>(&entry.directory), sizeof entry.directory) + entry.name;
}

}  // namespace

void EntryCache::store_entry(const EntryName& entry, const std::optional<Attributes>& file, HistoryPosition version) {
  if (version.sequence == 0) return;
  if (entries_.size() == kMaxEntryCount) entries_.clear();
  Entry& stored = entries_[make_cache_key(entry)];
  if (version >= stored.version) stored = {version, file};
}

std::optional<FileResult<Attributes>> EntryCache::find_entry(const EntryName& entry, HistoryPosition version) const {
  const auto found = entries_.find(make_cache_key(entry));
  if (version.sequence == 0 || found == entries_.end() || found->second.version < version) return std::nullopt;
  if (!found->second.file) return FileResult<Attributes>(std::unexpect, ENOENT);
  return FileResult<Attributes>(*found->second.file);
}

}  // namespace fhv::file
