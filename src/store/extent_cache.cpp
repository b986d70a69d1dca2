#include "store/extent_cache.h"

namespace fhv::store {
namespace {

constexpr std::size_t kPageOverhead = sizeof(ExtentCache::Page);
// Bounds the time of an eviction when every page has been referenced.
constexpr int kMaxSecondChances = 32;
// A page with fewer extents absorbs its successors when it is loaded. This packs the entries of format 1, and the pages
// that overwrites and deletions have shrunk.
constexpr std::size_t kMinPageExtents = kMaxPageExtents / 4;
// A page of 4 KiB extents spans about six hints.
constexpr std::uint64_t kHintSpan = 32 * kKiB;
constexpr std::size_t kHintsPerPage = 8, kMaxHintCount = 1 << 19;
constexpr std::uint64_t kHashFactor = 0x9e3779b97f4a7c15;
constexpr int kMaxSlotSteps = 6;

}  // namespace

// The estimate is exact if extents of one size fill the page, and saves the cache misses of a binary search.
std::size_t ExtentCache::Page::find_slot(ByteAddress address) const {
  if (start.object == key.end.object) {
    const double fraction =
        (static_cast<double>(address.offset - start.offset) + 0.5) / static_cast<double>(key.end.offset - start.offset);
    auto slot = static_cast<std::size_t>(fraction * static_cast<double>(extents.size()));
    for (int step = 0; step < kMaxSlotSteps && slot < extents.size(); ++step) {
      if (extents[slot].get_end_address() <= address) {
        ++slot;
      } else if (slot > 0 && extents[slot - 1].get_end_address() > address) {
        --slot;
      } else {
        return slot;
      }
    }
  }
  return find_extent_slot(extents, address);
}

ExtentCache::Page* ExtentCache::find_page(CopyId copy, ByteAddress address) {
  const std::uint64_t object_hash = (copy * kHashFactor + address.object) * kHashFactor >> 32;
  Page*& hint = hints_[(object_hash + address.offset / kHintSpan) & (hints_.size() - 1)];
  if (hint == nullptr || !hint->has_address(copy, address)) {
    const auto found = pages_.upper_bound({copy, address});
    if (found == pages_.end() || !found->has_address(copy, address)) return nullptr;
    hint = &*found;
  }
  hint->is_referenced = true;
  return hint;
}

ExtentCache::Page* ExtentCache::load_page(CopyId copy, ByteAddress address) {
  evict_pages();
  Page* page = find_page(copy, address);
  return page != nullptr ? page : read_page(copy, address);
}

ExtentCache::Page* ExtentCache::read_page(CopyId copy, ByteAddress address) {
  const auto next = pages_.upper_bound({copy, address});
  const bool has_next = next != pages_.end() && next->key.copy == copy;
  Page page{.start = address};
  ByteAddress end = kAddressLimit;
  {
    Table::Cursor cursor(table_, make_page_bound(copy, address),
                         make_page_bound(copy, has_next ? next->start : kAddressLimit));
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
    next->start = address;
    return &*next;
  }
  if (!page.extents.empty()) page.start = std::min(address, page.extents.front().get_start_address());
  page.key = {copy, end};
  return &insert_page(next, std::move(page));
}

ExtentCache::Page* ExtentCache::join_next_page(Page& page) {
  const auto [copy, end] = page.key;
  Page* next = find_page(copy, end);
  if (next == nullptr) next = read_page(copy, end);
  if (next == nullptr) return nullptr;
  std::vector<Extent>& extents = page.extents;
  extents.insert(extents.end(), next->extents.begin(), next->extents.end());
  next->extents = std::move(extents);
  next->start = page.start;
  mark_dirty(*next);
  for (const ByteAddress absorbed : page.absorbed_ends) table_.delete_key(make_page_key(copy, absorbed));
  table_.delete_key(make_page_key(copy, end));
  erase_page(page);
  return next;
}

void ExtentCache::replace_extents(Page& page, std::size_t slot, std::size_t count,
                                  std::span<const Extent> replacement) {
  std::vector<Extent>& extents = page.extents;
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
  mark_dirty(page);
  if (extents.size() > kMaxPageExtents) split_page(page, is_append);
  if (extents.capacity() > 2 * kMaxPageExtents) extents.shrink_to_fit();
  update_charge(page);
}

void ExtentCache::mark_dirty(Page& page) {
  if (std::exchange(page.is_dirty, true)) return;
  dirty_pages_.push_back(&page);
  for (const ByteAddress end : std::exchange(page.absorbed_ends, {})) {
    table_.delete_key(make_page_key(page.key.copy, end));
  }
}

// The last part keeps the key. An append leaves full pages behind, since more are likely to follow.
void ExtentCache::split_page(Page& page, bool is_append) {
  const std::size_t page_count = round_up(page.extents.size(), kMaxPageExtents) / kMaxPageExtents;
  const std::size_t part_size = is_append ? kMaxPageExtents : round_up(page.extents.size(), page_count) / page_count;
  auto first = page.extents.begin();
  for (; std::cmp_greater(page.extents.end() - first, part_size); first += part_size) {
    const ByteAddress end = first[part_size - 1].get_end_address();
    mark_dirty(insert_page(
        pages_.iterator_to(page),
        {.key = {page.key.copy, end}, .start = std::exchange(page.start, end), .extents = {first, first + part_size}}));
  }
  page.extents.erase(page.extents.begin(), first);
}

void ExtentCache::save_pages(std::size_t max_count) {
  for (; max_count > 0 && !dirty_pages_.empty(); --max_count, dirty_pages_.pop_front())
    save_page(*dirty_pages_.front());
}

void ExtentCache::save_page(Page& page) {
  if (!std::exchange(page.is_dirty, false)) return;
  const IndexKey key = make_page_key(page.key.copy, page.key.end);
  if (page.extents.empty()) return table_.delete_key(key);
  encode_page(page.extents, encoded_page_);
  table_.put_value(key, encoded_page_);
}

void ExtentCache::update_charge(Page& page) {
  byte_count_ -= page.charged_bytes;
  page.charged_bytes =
      kPageOverhead + page.extents.capacity() * sizeof(Extent) + page.absorbed_ends.capacity() * sizeof(ByteAddress);
  byte_count_ += page.charged_bytes;
}

ExtentCache::Page& ExtentCache::insert_page(PageMap::iterator successor, Page page) {
  if (free_pages_.empty()) free_pages_.push_back(&storage_.emplace_back());
  Page& stored = *free_pages_.back() = std::move(page);
  free_pages_.pop_back();
  pages_.insert_before(successor, stored);
  update_charge(stored);
  if (hints_.size() < std::min(kHintsPerPage * pages_.size(), kMaxHintCount))
    hints_.assign(std::bit_ceil(kHintsPerPage * pages_.size()), nullptr);
  return stored;
}

void ExtentCache::erase_page(Page& page) {
  byte_count_ -= page.charged_bytes;
  if (clock_hand_ == pages_.iterator_to(page)) ++clock_hand_;
  pages_.erase(pages_.iterator_to(page));
  page = {};
  free_pages_.push_back(&page);
}

void ExtentCache::evict_pages() {
  for (int chance_count = 0; byte_count_ > max_byte_count_;) {
    if (clock_hand_ == pages_.end()) clock_hand_ = pages_.begin();
    if (std::exchange(clock_hand_->is_referenced, false) && ++chance_count <= kMaxSecondChances) {
      ++clock_hand_;
    } else {
      save_page(*clock_hand_);
      erase_page(*clock_hand_);
    }
  }
}

}  // namespace fhv::store
