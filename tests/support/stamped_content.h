#pragma once

#include <functional>
#include <map>

#include "store/remote_extent.h"

namespace fhv {

// The keys, extents and tombstones of one copy, as non-overlapping changes in address order.
class StampedContent {
 public:
  struct Entry {
    Change change;
    bool is_corrupt = false;
  };
  // Returns false to stop the iteration.
  using Visitor = std::function<bool(const Entry&)>;

  // Stores `change` wherever the existing stamp is not higher.
  void store_change(const Change& change);
  // The same. A corrupt entry replaces only lower stamps.
  void store_entry(const Entry& entry);
  void remove_tombstones(Sequence horizon, const std::function<bool(const Change&)>& is_needed);
  // Marks the entry that starts at `address`, if there is one that is not remote.
  void mark_corrupt(const Address& address);

  // Visits the entries in [start, end), clipped to that range.
  void visit_entries(const Address& start, const Address& end, const Visitor& visitor) const;
  const std::map<Address, Entry>& get_entries() const { return entries_; }
  std::uint64_t get_allocated_bytes() const { return key_bytes_ + extent_bytes_; }
  std::uint64_t get_extent_bytes() const { return extent_bytes_; }
  std::uint64_t get_remote_bytes() const { return remote_bytes_; }

 private:
  using Iterator = std::map<Address, Entry>::iterator;

  // `sign` is -1 for a removed operation.
  void count_bytes(const Operation& operation, std::int64_t sign);
  void insert_entry(Entry entry);
  Iterator erase_entry(Iterator position);
  void split_extent_at(const Address& address);

  std::map<Address, Entry> entries_;
  std::uint64_t key_bytes_ = 0;
  std::uint64_t extent_bytes_ = 0;
  std::uint64_t remote_bytes_ = 0;
};

// A lose_extent becomes a corrupt write_extent.
StampedContent::Entry make_entry(Change change);
bool is_tombstone(const Operation& operation);
bool is_key_operation(const Operation& operation);
Address make_key_address(std::string_view key);
Address make_extent_address(std::uint64_t object, std::uint64_t offset);
Address get_start_address(const Operation& operation);
// The lowest address after everything that `operation` changes.
Address get_end_address(const Operation& operation);
// Returns the part of the extent `change` in the byte range [start, end), which must lie within it.
Change clip_extent_change(Change change, std::uint64_t start, std::uint64_t end);

}  // namespace fhv
