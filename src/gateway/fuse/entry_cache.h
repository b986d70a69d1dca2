#pragma once

#include <unordered_map>

#include "ownership/configuration.h"
#include "volume/file/commands.h"

namespace fhv::file {

// The results of earlier lookups. It does not weaken P3: the getattr before each lookup reports the tree's current
// version, and only a result that was read at that version or a later one is used.
class EntryCache {
 public:
  // A version is a GetAttributes::Reply::tree_version with its generation, or the default if that is unknown. `file` is
  // nullopt for a name that does not exist, and was read at `version` or later.
  void store_entry(const EntryName& entry, const std::optional<Attributes>& file, HistoryPosition version);
  std::optional<FileResult<Attributes>> find_entry(const EntryName& entry, HistoryPosition version) const;

 private:
  static constexpr std::size_t kMaxEntryCount = 1 << 16;

  struct Entry {
    HistoryPosition version;
    std::optional<Attributes> file;
  };

  std::unordered_map<std::string, Entry> entries_;
};

}  // namespace fhv::file
