#pragma once

#include <boost/intrusive/set.hpp>
#include <deque>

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
  struct Page : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    PageKey key;
    ByteAddress start;  // No other page has an address in [start, key.end). The true range may start lower.
    std::vector<Extent> extents;
    bool is_dirty = false;
    bool is_referenced = false;
    std::vector<ByteAddress> absorbed_ends;  // Of the table's small pages that were loaded as part of this one.
    std::size_t charged_bytes = 0;

    bool has_address(CopyId copy, ByteAddress address) const {
      return key.copy == copy && start <= address && address < key.end;
    }
    // Returns the index of the first extent that ends above `address`. Precondition: the page has `address`.
    std::size_t find_slot(ByteAddress address) const;
  };
  struct KeyOfPage {
    using type = PageKey;
    const PageKey& operator()(const Page& page) const { return page.key; }
  };
  using PageMap = boost::intrusive::set<Page, boost::intrusive::key_of_value<KeyOfPage>>;

  // About 9 GiB of data in 4 KiB extents.
  static constexpr std::size_t kDefaultByteCount = 160 * kMiB;

  ExtentCache(Table& table, std::size_t max_byte_count) : table_(table), max_byte_count_(max_byte_count) {}

  const PageMap& get_pages() const { return pages_; }
  // Returns the page of `address`, or nullptr if that would need the table. Precondition: address < kAddressLimit.
  Page* find_page(CopyId copy, ByteAddress address);
  // The same, but returns nullptr only after an error of the table. It invalidates the results of earlier calls.
  Page* load_page(CopyId copy, ByteAddress address);
  // Returns a page that replaces `page` and its successor, or nullptr after an error of the table. A call of
  // replace_extents must follow. Precondition: `page` ends below kAddressLimit.
  Page* join_next_page(Page& page);
  // Replaces `count` extents from index `slot` on. It invalidates `page`.
  void replace_extents(Page& page, std::size_t slot, std::size_t count, std::span<const Extent> replacement);

  // An upper bound.
  std::size_t get_dirty_count() const { return dirty_pages_.size(); }
  // Writes up to `max_count` changed pages to the table, oldest first.
  void save_pages(std::size_t max_count);

 private:
  Page* read_page(CopyId copy, ByteAddress address);
  void mark_dirty(Page& page);
  void split_page(Page& page, bool is_append);
  void save_page(Page& page);
  void update_charge(Page& page);
  Page& insert_page(PageMap::iterator successor, Page page);
  void erase_page(Page& page);
  void evict_pages();

  Table& table_;
  std::size_t max_byte_count_;
  // It never shrinks, so a pointer to a removed page stays valid. Such a page has no address.
  std::deque<Page> storage_;
  std::vector<Page*> free_pages_;
  PageMap pages_;
  // The results of earlier lookups, by address. A correct hint saves the cache misses of a search of pages_.
  std::vector<Page*> hints_{nullptr};
  PageMap::iterator clock_hand_ = pages_.end();
  std::deque<Page*> dirty_pages_;  // It may name pages that were saved or removed since.
  std::size_t byte_count_ = 0;
  std::string encoded_page_;
};

}  // namespace fhv::store
