#include "store/extent_cache.h"

namespace fhv::store {
namespace {

constexpr std::size_t kPageOverhead = 160;
// Bounds the time of an eviction when every page has been referenced.
constexpr int kMaxSecondChances = 32;
// A page with fewer extents absorbs its successors when it is loaded. This packs the entries of format 1, and the pages
// that overwrites and deletions have shrunk.
constexpr std::size_t kMinPageExtents = kMaxPageExtents / 4;

}  // namespace

ExtentCache::Entry* ExtentCache::find_page(CopyId copy, ByteAddress address) {
  const auto has_address = [&](PageMap::iterator page) {
    return page != pages_.end() && page->first.copy == copy && page->second.start <= address &&
           address < page->first.end;
  };
  if (has_address(last_page_)) return &*last_page_;
  const auto found = pages_.upper_bound({copy, address});
  if (!has_address(found)) return nullptr;
  found->second.is_referenced = true;
  last_page_ = found;
  return &*found;
}

ExtentCache::Entry* ExtentCache::load_page(CopyId copy, ByteAddress address) {
  evict_pages();
  Entry* entry = find_page(copy, address);
  return entry != nullptr ? entry : read_page(copy, address);
}

ExtentCache::Entry* ExtentCache::read_page(CopyId copy, ByteAddress address) {
  const auto next = pages_.upper_bound({copy, address});
  const bool has_next = next != pages_.end() && next->first.copy == copy;
  Page page{.start = address};
  ByteAddress end = kAddressLimit;
  {
    Table::Cursor cursor(table_, make_page_bound(copy, address),
                         make_page_bound(copy, has_next ? next->second.start : kAddressLimit));
    for (; cursor.is_valid(); cursor.advance()) {
      const std::size_t old_count = page.extents.size();
      if (Status status = decode_page(cursor.get_key(), cursor.get_value(), page.extents); !status) {
        table_.report_error(std::move(status.error()));
        return nullptr;
      }
      if (page.extents.size() > kMaxPageExtents) {
        page.extents.resize(old_count);
        page.extents.shrink_to_fit();
        break;
      }
      if (old_count > 0) page.absorbed_ends.push_back(end);
      end = get_page_end(cursor.get_key());
      if (page.extents.size() - old_count >= kMinPageExtents || page.extents.size() == kMaxPageExtents) break;
    }
  }
  if (table_.has_error()) return nullptr;
  if (page.extents.empty() && has_next) {
    next->second.start = address;
    return &*next;
  }
  if (!page.extents.empty()) page.start = std::min(address, page.extents.front().get_start_address());
  last_page_ = pages_.emplace_hint(next, PageKey{copy, end}, std::move(page));
  update_charge(last_page_->second);
  return &*last_page_;
}

ExtentCache::Entry* ExtentCache::join_next_page(Entry& entry) {
  const auto [copy, end] = entry.first;
  Entry* next = find_page(copy, end);
  if (next == nullptr) next = read_page(copy, end);
  if (next == nullptr) return nullptr;
  std::vector<Extent>& extents = entry.second.extents;
  extents.insert(extents.end(), next->second.extents.begin(), next->second.extents.end());
  next->second.extents = std::move(extents);
  next->second.start = entry.second.start;
  mark_dirty(*next);
  for (const ByteAddress absorbed : entry.second.absorbed_ends) table_.delete_key(make_page_key(copy, absorbed));
  table_.delete_key(make_page_key(copy, end));
  erase_page(pages_.find(entry.first));
  return next;
}

void ExtentCache::replace_extents(Entry& entry, std::size_t slot, std::size_t count,
                                  std::span<const Extent> replacement) {
  std::vector<Extent>& extents = entry.second.extents;
  const bool is_append = slot == extents.size();
  if (replacement.size() > count) {
    // A full page then has no more unused capacity than one insertion needs.
    const std::size_t size = extents.size() + replacement.size() - count;
    if (size > extents.capacity()) extents.reserve(std::max(size, std::min(2 * size, kMaxPageExtents + 2)));
    extents.insert(extents.begin() + slot, replacement.size() - count, {});
  } else {
    extents.erase(extents.begin() + slot, extents.begin() + slot + count - replacement.size());
  }
  std::ranges::copy(replacement, extents.begin() + slot);
  mark_dirty(entry);
  if (extents.size() > kMaxPageExtents) split_page(entry, is_append);
  if (extents.capacity() > 2 * kMaxPageExtents) extents.shrink_to_fit();
  update_charge(entry.second);
}

void ExtentCache::mark_dirty(Entry& entry) {
  if (std::exchange(entry.second.is_dirty, true)) return;
  dirty_keys_.push_back(entry.first);
  for (const ByteAddress end : std::exchange(entry.second.absorbed_ends, {})) {
    table_.delete_key(make_page_key(entry.first.copy, end));
  }
}

// The last part keeps the key. An append leaves full pages behind, since more are likely to follow.
void ExtentCache::split_page(Entry& entry, bool is_append) {
  Page& page = entry.second;
  const std::size_t page_count = round_up(page.extents.size(), kMaxPageExtents) / kMaxPageExtents;
  const std::size_t part_size = is_append ? kMaxPageExtents : round_up(page.extents.size(), page_count) / page_count;
  const auto successor = pages_.find(entry.first);
  auto first = page.extents.begin();
  for (; std::cmp_greater(page.extents.end() - first, part_size); first += part_size) {
    const ByteAddress end = first[part_size - 1].get_end_address();
    Entry& part = *pages_.emplace_hint(successor, PageKey{entry.first.copy, end},
                                       Page{std::exchange(page.start, end), {first, first + part_size}});
    mark_dirty(part);
    update_charge(part.second);
  }
  page.extents.erase(page.extents.begin(), first);
}

void ExtentCache::save_pages(std::size_t max_count) {
  for (; max_count > 0 && !dirty_keys_.empty(); --max_count, dirty_keys_.pop_front()) {
    if (const auto found = pages_.find(dirty_keys_.front()); found != pages_.end()) save_page(*found);
  }
}

void ExtentCache::save_page(Entry& entry) {
  if (!std::exchange(entry.second.is_dirty, false)) return;
  const IndexKey key = make_page_key(entry.first.copy, entry.first.end);
  if (entry.second.extents.empty()) return table_.delete_key(key);
  encode_page(entry.second.extents, encoded_page_);
  table_.put_value(key, encoded_page_);
}

void ExtentCache::update_charge(Page& page) {
  byte_count_ -= page.charged_bytes;
  page.charged_bytes =
      kPageOverhead + page.extents.capacity() * sizeof(Extent) + page.absorbed_ends.capacity() * sizeof(ByteAddress);
  byte_count_ += page.charged_bytes;
}

void ExtentCache::erase_page(PageMap::iterator page) {
  byte_count_ -= page->second.charged_bytes;
  if (last_page_ == page) last_page_ = pages_.end();
  if (clock_hand_ == page) ++clock_hand_;
  pages_.erase(page);
}

void ExtentCache::evict_pages() {
  for (int chance_count = 0; byte_count_ > max_byte_count_;) {
    if (clock_hand_ == pages_.end()) clock_hand_ = pages_.begin();
    if (std::exchange(clock_hand_->second.is_referenced, false) && ++chance_count <= kMaxSecondChances) {
      ++clock_hand_;
    } else {
      save_page(*clock_hand_);
      erase_page(clock_hand_);
    }
  }
}

}  // namespace fhv::store
