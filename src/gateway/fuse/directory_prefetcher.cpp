#include "gateway/fuse/directory_prefetcher.h"

namespace fhv::file {
namespace {

// A page costs the owner about as much as the misses that trigger it, which bounds the loss from useless pages.
constexpr std::size_t kMissesPerPage = 8;
constexpr std::uint32_t kPageEntryCount = 64;
constexpr std::size_t kMaxEntriesPerDirectory = 8192;
constexpr std::size_t kMaxDirectoryCount = 4096;

}  // namespace

void DirectoryPrefetcher::record_miss(InodeNumber directory, HistoryPosition version) {
  if (version.sequence == 0 || version < version_) return;
  if (version_ < version || directories_.size() == kMaxDirectoryCount) directories_.clear();
  version_ = version;
  Progress& progress = directories_[directory];
  if (++progress.miss_count < kMissesPerPage || progress.is_fetching || progress.is_complete) return;
  progress.miss_count = 0;
  progress.is_fetching = true;
  scope_.spawn(fetch_page(directory, version, progress.cookie));
}

Task<> DirectoryPrefetcher::fetch_page(InodeNumber directory, HistoryPosition version, std::uint64_t cookie) {
  const ListDirectory command{directory, cookie, kPageEntryCount, /*includes_attributes=*/true};
  const auto page = co_await session_.execute({}, command);
  if (!page || page->entries.empty()) co_return;  // `is_fetching` stays set, which ends the prefetch at this version.
  for (const ListDirectory::Entry& entry : page->entries) {
    if (entry.attributes) cache_.store_entry({directory, entry.name}, entry.attributes, version);
  }
  const auto found = directories_.find(directory);
  if (version_ != version || found == directories_.end()) co_return;
  Progress& progress = found->second;
  progress.is_fetching = false;
  progress.cookie = page->entries.back().cookie;
  progress.entry_count += page->entries.size();
  progress.is_complete = page->is_last_page || progress.entry_count >= kMaxEntriesPerDirectory;
}

}  // namespace fhv::file
