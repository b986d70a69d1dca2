#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "store/extent.h"

namespace fhv::store {

// Decoded pages of the extent index, for small lookups: a search of a page costs a few cache misses, and a seek in the
// table costs dozens. A page holds all extents whose last byte lies in one aligned range of an object.
class ExtentCache {
 public:
  explicit ExtentCache(Table& table) : table_(table) {}

  // Returns the whole extents that intersect `range`. It may stop after `max_count` of them. Unless `may_load`, it
  // adds no page to the cache.
  ExtentList find_extents(CopyId copy, ExtentRange range, std::size_t max_count, bool may_load = true);
  // Returns all of them, or nullopt if that would need the table.
  std::optional<ExtentList> find_cached_extents(CopyId copy, ExtentRange range);
  // Starts loading the memory that a lookup of `address` reads, so that the cache misses of several lookups overlap.
  void prefetch_extent(CopyId copy, ByteAddress address) const;
  // These mirror each change to the table.
  void put_extent(CopyId copy, const Extent& extent);
  void delete_extent(CopyId copy, const Extent& extent);

 private:
  struct PageKey {
    CopyId copy = 0;
    std::uint64_t object = 0;
    std::uint64_t index = 0;
    bool operator==(const PageKey&) const = default;
  };
  struct PageKeyHash {
    std::size_t operator()(const PageKey& key) const;
  };
  // The ends are stored apart and relative to the page, so that a search touches few cache lines.
  struct Page {
    std::vector<std::uint32_t> ends;
    std::vector<ExtentValue> values;
    bool is_overfull = false;  // It has too many extents to be cached.
    // It is exact if extents of one size fill the page.
    std::size_t estimate_slot(std::uint32_t end) const;
    std::size_t find_slot(std::uint32_t end) const;
  };

  // Returns false if the cache cannot answer.
  bool search_pages(CopyId copy, ExtentRange range, bool may_load, ExtentList& extents);
  const Page* load_page(const PageKey& key);
  Page* find_page(CopyId copy, const Extent& extent);
  void evict_pages();

  Table& table_;
  boost::unordered_flat_map<PageKey, Page, PageKeyHash> pages_;
  std::deque<PageKey> load_order_;
  std::uint64_t extent_count_ = 0;
  std::uint64_t miss_count_ = 0;
};

}  // namespace fhv::store
