#pragma once

#include <unordered_map>

#include "gateway/fuse/entry_cache.h"
#include "gateway/fuse/session.h"

namespace fhv::file {

// Fills the EntryCache with a directory's entries once lookups keep missing there while the tree is unchanged, so that
// first visits in any order need only the round trip of their permission check.
class DirectoryPrefetcher {
 public:
  DirectoryPrefetcher(MountSession& session, EntryCache& cache) : session_(session), cache_(cache) {}

  // `version` is as in EntryCache, and is from the lookup's permission check.
  void record_miss(InodeNumber directory, HistoryPosition version);

 private:
  struct Progress {
    std::size_t miss_count = 0;
    std::size_t entry_count = 0;
    std::uint64_t cookie = 0;
    bool is_fetching = false;
    bool is_complete = false;
  };

  Task<> fetch_page(InodeNumber directory, HistoryPosition version, std::uint64_t cookie);

  MountSession& session_;
  EntryCache& cache_;
  HistoryPosition version_;
  std::unordered_map<InodeNumber, Progress> directories_;  // At `version_`.
  TaskScope scope_;
};

}  // namespace fhv::file
