#include "gateway/fuse/page_snapshots.h"

#define XXH_INLINE_ALL
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace fhv::file {
namespace {

// `offsets` are relative to the file, in which the page starts at `page_start`.
void add_zeroing_offsets(PageSnapshot& snapshot, std::uint64_t page_start, OffsetRange offsets) {
  // A page that is zeroed from its start leaves the cache.
  if (offsets.last <= page_start) return;
  const OffsetRange indexes{std::max(offsets.first, page_start + 1) - page_start, offsets.last - page_start};
  const std::string_view content = snapshot.content.view();
  if (!content.empty() && content.find_first_not_of('\0', indexes.first) == std::string_view::npos) return;
  std::erase(snapshot.zeroing_offsets, indexes);
  snapshot.zeroing_offsets.push_back(indexes);
}

}  // namespace

std::size_t get_page_size() {
  static const auto page_size = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  return page_size;
}

Bytes pad_page(std::string_view content) {
  Bytes page = Bytes::allocate_zeroed(get_page_size());
  std::ranges::copy(content, page.mutable_data());
  return page;
}

std::uint64_t hash_page(std::string_view content) {
  return XXH3_64bits(content.size() == get_page_size() ? content.data() : pad_page(content).data(), get_page_size());
}

void PageSnapshots::remove_handle(InodeNumber inode, std::uint64_t handle) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  file->second.handles.erase(handle);
  if (!file->second.handles.empty()) return;
  for (auto& [offset, page] : file->second.pages) remove_from_queue(page);
  files_.erase(file);
}

void PageSnapshots::record_writeback_error(InodeNumber inode, int error_number) {
  if (!may_be_mapped(inode)) return;
  for (auto& [handle, state] : files_.at(inode).handles) state.writeback_error = error_number;
}

int PageSnapshots::get_writeback_error(InodeNumber inode, std::uint64_t handle) const {
  if (!has_handle(inode, handle)) return 0;
  const Handle& state = files_.at(inode).handles.at(handle);
  return state.has_dropped_stores ? EIO : state.writeback_error;
}

void PageSnapshots::record_dropped_stores(InodeNumber inode) {
  if (!may_be_mapped(inode)) return;
  for (auto& [handle, state] : files_.at(inode).handles) state.has_dropped_stores = true;
}

void PageSnapshots::clear_dropped_stores(InodeNumber inode) {
  if (!may_be_mapped(inode)) return;
  for (auto& [handle, state] : files_.at(inode).handles) state.has_dropped_stores = false;
}

int PageSnapshots::clear_writeback_error(InodeNumber inode, std::uint64_t handle) {
  if (!has_handle(inode, handle)) return 0;
  return std::exchange(files_.at(inode).handles.at(handle), {}).has_dropped_stores ? EIO : 0;
}

void PageSnapshots::record_read(std::uint64_t offset, std::uint64_t length, const Read::Reply& reply,
                                const std::vector<PendingZeroing>& zeroings) {
  const auto file = files_.find(reply.attributes.inode);
  if (file == files_.end()) return;
  for (std::uint64_t start = 0; start < length; start += get_page_size()) {
    Page& page = file->second.pages[offset + start];
    page.snapshot.change_time = reply.attributes.change_time;
    const std::string_view content =
        reply.data.view().substr(std::min<std::uint64_t>(start, reply.data.size()), get_page_size());
    page.snapshot.zeroing_offsets.clear();
    set_content(page, content);
    for (const PendingZeroing& zeroing : zeroings) add_zeroing_offsets(page.snapshot, offset + start, zeroing.offsets);
  }
}

void PageSnapshots::record_writeback(InodeNumber inode, std::uint64_t offset, std::string_view data) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  for (std::uint64_t start = 0; start < data.size(); start += get_page_size()) {
    Page& page = file->second.pages[offset + start];
    std::string content(data.substr(start, get_page_size()));
    // The kernel has cut the page at its size, beyond which some versions zero it.
    if (const std::string_view previous = page.snapshot.content.view();
        previous.find_first_not_of('\0', content.size()) != std::string_view::npos) {
      add_zeroing_offsets(page.snapshot, offset + start, {offset + data.size(), offset + data.size()});
      content += previous.substr(content.size());
    }
    set_content(page, content);
  }
}

bool PageSnapshots::is_evicted(InodeNumber inode, std::uint64_t offset) const {
  const auto file = files_.find(inode);
  if (file == files_.end()) return false;
  const auto page = file->second.pages.find(offset);
  return page != file->second.pages.end() && page->second.snapshot.content.empty();
}

void PageSnapshots::restore_content(InodeNumber inode, std::uint64_t offset, std::string_view content) {
  if (!is_evicted(inode, offset)) return;
  Page& page = files_.at(inode).pages.at(offset);
  if (hash_page(content) == page.snapshot.hash) set_content(page, content);
}

void PageSnapshots::record_zeroing(InodeNumber inode, std::uint64_t start, std::uint64_t end) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  // The pages in between leave the cache.
  for (const std::uint64_t position : {start, end - 1}) {
    const std::uint64_t offset = position - position % get_page_size();
    const auto page = file->second.pages.find(offset);
    if (page == file->second.pages.end() || page->second.snapshot.content.empty()) continue;
    std::string content(page->second.snapshot.content.view());
    std::fill(content.data() + (std::max(start, offset) - offset),
              content.data() + std::min<std::uint64_t>(end - offset, content.size()), '\0');
    set_content(page->second, content);
  }
}

void PageSnapshots::record_possible_zeroing(InodeNumber inode, std::uint64_t position) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  const auto page = file->second.pages.find(position - position % get_page_size());
  if (page != file->second.pages.end()) add_zeroing_offsets(page->second.snapshot, page->first, {position, position});
}

std::vector<PageSnapshot> PageSnapshots::get_snapshots(InodeNumber inode, std::uint64_t offset,
                                                       std::uint64_t length) const {
  std::vector<PageSnapshot> snapshots((length + get_page_size() - 1) / get_page_size());
  const auto file = files_.find(inode);
  if (file == files_.end()) return snapshots;
  const std::map<std::uint64_t, Page>& pages = file->second.pages;
  for (auto page = pages.lower_bound(offset); page != pages.end() && page->first < offset + length; ++page) {
    snapshots[(page->first - offset) / get_page_size()] = page->second.snapshot;
  }
  return snapshots;
}

void PageSnapshots::set_content(Page& page, std::string_view content) {
  remove_from_queue(page);
  page.snapshot.content = pad_page(content);
  page.snapshot.hash = hash_page(page.snapshot.content.view());
  if (!content.empty() && content.size() < get_page_size()) return;
  page.queue_position = eviction_queue_.insert(eviction_queue_.end(), &page);
  if (eviction_queue_.size() * get_page_size() <= kMaxContentSize) return;
  eviction_queue_.front()->snapshot.content = {};
  remove_from_queue(*eviction_queue_.front());
}

void PageSnapshots::remove_from_queue(Page& page) {
  if (page.queue_position) eviction_queue_.erase(*std::exchange(page.queue_position, std::nullopt));
}

}  // namespace fhv::file
