#pragma once

#include <deque>
#include <map>

#include "store/extent_page.h"
#include "store/table.h"

namespace fhv::store {

// Decoded pages of the extent index. Every change is made here, and reaches the table when its page is saved or
// evicted. A cached page therefore overrides the table's entries that end within its range.
class ExtentCache {
 public:
  struct PageKey {
    CopyId copy = 0;
    ByteAddress end;
    auto operator<=>(const PageKey&) const = default;
  };
  struct Page {
    ByteAddress start;  // No other page has an address in [start, end). The true range may start lower.
    std::vector<Extent> extents;
    std::vector<ByteAddress> absorbed_ends;  // Of the table's small pages that were loaded as part of this one.
    std::size_t charged_bytes = 0;
    bool is_dirty = false;
    bool is_referenced = false;
  };
  using PageMap = std::map<PageKey, Page>;
  using Entry = PageMap::value_type;

  // About 10 GiB of data in 4 KiB extents.
  static constexpr std::size_t kDefaultByteCount = 160 * kMiB;

  ExtentCache(Table& table, std::size_t max_byte_count) : table_(table), max_byte_count_(max_byte_count) {}

  const PageMap& get_pages() const { return pages_; }
  // Returns the page of `address`, or nullptr if that would need the table. Precondition: address < kAddressLimit.
  Entry* find_page(CopyId copy, ByteAddress address);
  // The same, but returns nullptr only after an error of the table. It invalidates the results of earlier calls.
  Entry* load_page(CopyId copy, ByteAddress address);
  // Returns a page that replaces `entry` and its successor, or nullptr after an error of the table. A call of
  // replace_extents must follow. Precondition: `entry` ends below kAddressLimit.
  Entry* join_next_page(Entry& entry);
  // Replaces `count` extents from index `slot` on. It invalidates `entry`.
  void replace_extents(Entry& entry, std::size_t slot, std::size_t count, std::span<const Extent> replacement);

  // An upper bound.
  std::size_t get_dirty_count() const { return dirty_keys_.size(); }
  // Writes up to `max_count` changed pages to the table, oldest first.
  void save_pages(std::size_t max_count);

 private:
  Entry* read_page(CopyId copy, ByteAddress address);
  void mark_dirty(Entry& entry);
  void split_page(Entry& entry, bool is_append);
  void save_page(Entry& entry);
  void update_charge(Page& page);
  void erase_page(PageMap::iterator page);
  void evict_pages();

  Table& table_;
  std::size_t max_byte_count_;
  PageMap pages_;
  PageMap::iterator last_page_ = pages_.end();  // Of the last lookup.
  PageMap::iterator clock_hand_ = pages_.end();
  std::deque<PageKey> dirty_keys_;  // It may name pages that were saved or removed since.
  std::size_t byte_count_ = 0;
  std::string encoded_page_;
};

}  // namespace fhv::store
