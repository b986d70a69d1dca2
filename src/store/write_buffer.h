#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <string>
#include <vector>

namespace fhv::store {

// The keys from `start` up to, and excluding, `end`.
struct KeyRange {
  std::string start;
  std::string end;
};

// The changes to one column family since a checkpoint, in key order.
//
// It is an insert-only B+ tree whose nodes hold the first bytes of each key. A search therefore touches one node per
// level, where a tree of string views takes a cache miss per comparison. See journal/decisions/sustained-writes.md.
class WriteBuffer {
  struct Node;

 public:
  struct Entry {
    std::string_view key;
    char* data = nullptr;
    std::uint32_t size = 0;
    std::uint32_t capacity = 0;
    bool is_deleted = false;
    std::string_view get_value() const { return {data, size}; }
  };

  // Any insertion invalidates it.
  class Iterator {
   public:
    Iterator(const Node* leaf, std::size_t slot);
    // Returns nullptr at the end.
    const Entry* get_entry() const { return entry_; }
    void advance() { *this = {leaf_, slot_ + 1}; }

   private:
    const Node* leaf_;
    std::size_t slot_;
    const Entry* entry_ = nullptr;
  };

  Iterator find_lower_bound(std::string_view key) const;
  // Returns nullptr if `key` was not changed.
  const Entry* find_entry(std::string_view key) const;

  // The value is the concatenation of `value` and `suffix`.
  void put_value(std::string_view key, std::string_view value, std::string_view suffix);
  void delete_key(std::string_view key) {
    find_or_add_entry(key).is_deleted = true;
    ++deletion_count_;
  }
  void delete_range(KeyRange range) { deleted_ranges_.push_back(std::move(range)); }
  // Takes the entries of `other` by linking its leaves, and so touches only the first key of each. Precondition:
  // `other` has entries and no deleted range, and this buffer has no entry from its first key to its last.
  void adopt_entries(std::unique_ptr<WriteBuffer> other);

  const std::vector<KeyRange>& get_deleted_ranges() const { return deleted_ranges_; }
  std::uint64_t get_byte_count() const { return byte_count_; }
  std::uint64_t get_deletion_count() const { return deletion_count_; }  // Of the calls of delete_key.

 private:
  struct Slot;
  struct Probe;

  const Node* find_leaf(const Probe& probe) const;
  Entry& find_or_add_entry(std::string_view key);
  void insert_leaf(Node& leaf);
  void add_root();
  // Moves the slots of `parent.children[index]` from `kept_count` on to a new node. Precondition: `parent` is not full.
  void split_child(Node& parent, std::size_t index, std::size_t kept_count);
  Node* create_node(bool is_leaf);
  void* allocate_bytes(std::size_t size, std::size_t alignment);

  std::pmr::monotonic_buffer_resource arena_;                  // Holds the nodes, entries, keys and values.
  std::vector<std::unique_ptr<WriteBuffer>> adopted_buffers_;  // For their arenas.
  Node* root_ = nullptr;
  Node* last_leaf_ = nullptr;  // Of the last change. A transfer's next key usually belongs there too.
  std::vector<KeyRange> deleted_ranges_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t deletion_count_ = 0;
};

}  // namespace fhv::store
