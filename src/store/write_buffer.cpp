#include "store/write_buffer.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fhv::store {
namespace {

constexpr std::size_t kSlotCount = 32;
constexpr std::size_t kCacheLineSize = 64;

// The first 31 bytes of a key, padded with zeros, and its length up to 32, as big-endian words. Heads order like their
// keys, and only keys of at least 32 bytes can share one.
using KeyHead = std::array<std::uint64_t, 4>;

KeyHead make_key_head(std::string_view key) {
  KeyHead head{};
  char* bytes = reinterpret_cast<char*>(head.data());
  key.copy(bytes, sizeof head - 1);
  bytes[sizeof head - 1] = static_cast<char>(std::min(key.size(), sizeof head));
  for (std::uint64_t& word : head) word = std::byteswap(word);
  return head;
}

}  // namespace

struct WriteBuffer::Slot {
  KeyHead head;
  Entry* entry;
};

struct WriteBuffer::Probe {
  std::string_view key;
  KeyHead head = make_key_head(key);

  std::strong_ordering compare_to(const Slot& slot) const {
    const std::strong_ordering order = head <=> slot.head;
    return order != 0 || key.size() < sizeof head ? order : key <=> slot.entry->key;
  }
};

// In an inner node, slots[i] is the lowest key under children[i + 1].
struct WriteBuffer::Node {
  std::size_t count = 0;
  Node** children = nullptr;  // Null in a leaf.
  Node* next = nullptr;       // On the same level.
  std::array<Slot, kSlotCount> slots;

  // Returns the number of slots below `probe`, or, in an inner node, not above it.
  std::size_t find_index(const Probe& probe) const {
    // The misses of a binary search would otherwise follow each other.
    for (std::size_t offset = 0; offset < sizeof slots; offset += kCacheLineSize) {
      __builtin_prefetch(reinterpret_cast<const char*>(slots.data()) + offset);
    }
    const auto is_before = [&](const Slot& slot) {
      const std::strong_ordering order = probe.compare_to(slot);
      return order > 0 || (order == 0 && children != nullptr);
    };
    return std::partition_point(slots.begin(), slots.begin() + count, is_before) - slots.begin();
  }

  // Whether `probe` belongs in this leaf, and fits. Precondition: count > 0.
  bool can_take(const Probe& probe) const {
    return count < kSlotCount && probe.compare_to(slots[0]) >= 0 &&
           (next == nullptr || probe.compare_to(next->slots[0]) < 0);
  }

  bool is_match(std::size_t index, const Probe& probe) const {
    return index < count && probe.compare_to(slots[index]) == 0;
  }

  void insert_slot(std::size_t index, const Slot& slot) {
    std::shift_right(slots.begin() + index, slots.begin() + ++count, 1);
    slots[index] = slot;
  }

  // `child`, whose lowest key is that of `slot`, follows children[index].
  void insert_child(std::size_t index, Node& child, const Slot& slot) {
    child.next = std::exchange(children[index]->next, &child);
    insert_slot(index, slot);
    std::shift_right(children + index + 1, children + count + 1, 1);
    children[index + 1] = &child;
  }
};

WriteBuffer::Iterator::Iterator(const Node* leaf, std::size_t slot) : leaf_(leaf), slot_(slot) {
  if (leaf_ != nullptr && slot_ == leaf_->count) {
    leaf_ = leaf_->next;
    slot_ = 0;
  }
  if (leaf_ != nullptr) entry_ = leaf_->slots[slot_].entry;
}

const WriteBuffer::Node* WriteBuffer::find_leaf(const Probe& probe) const {
  const Node* node = root_;
  while (node->children != nullptr) node = node->children[node->find_index(probe)];
  return node;
}

WriteBuffer::Iterator WriteBuffer::find_lower_bound(std::string_view key) const {
  if (root_ == nullptr) return {nullptr, 0};
  const Probe probe{key};
  const Node* leaf = find_leaf(probe);
  return {leaf, leaf->find_index(probe)};
}

const WriteBuffer::Entry* WriteBuffer::find_entry(std::string_view key) const {
  if (root_ == nullptr) return nullptr;
  const Probe probe{key};
  const Node* leaf = find_leaf(probe);
  const std::size_t index = leaf->find_index(probe);
  return leaf->is_match(index, probe) ? leaf->slots[index].entry : nullptr;
}

void WriteBuffer::put_value(std::string_view key, std::string_view value, std::string_view suffix) {
  Entry& entry = find_or_add_entry(key);
  entry.is_deleted = false;
  entry.size = value.size() + suffix.size();
  if (entry.size > entry.capacity) {
    entry.data = static_cast<char*>(allocate_bytes(entry.size, 1));
    entry.capacity = entry.size;
  }
  std::ranges::copy(suffix, std::ranges::copy(value, entry.data).out);
}

// Full nodes are split on the way down, so the parent of each has a free slot.
WriteBuffer::Entry& WriteBuffer::find_or_add_entry(std::string_view key) {
  if (root_ == nullptr) root_ = create_node(/*is_leaf=*/true);
  if (root_->count == kSlotCount) add_root();
  const Probe probe{key};
  Node* node = last_leaf_ != nullptr && last_leaf_->can_take(probe) ? last_leaf_ : root_;
  std::size_t index = node->find_index(probe);
  while (node->children != nullptr) {
    if (node->children[index]->count == kSlotCount) {
      split_child(*node, index, kSlotCount / 2);
    } else {
      node = node->children[index];
    }
    index = node->find_index(probe);
  }
  last_leaf_ = node;
  if (node->is_match(index, probe)) return *node->slots[index].entry;
  auto* entry = new (allocate_bytes(sizeof(Entry), alignof(Entry))) Entry;
  char* stored_key = static_cast<char*>(allocate_bytes(key.size(), 1));
  entry->key = {stored_key, key.copy(stored_key, key.size())};
  node->insert_slot(index, {probe.head, entry});
  return *entry;
}

void WriteBuffer::adopt_entries(std::unique_ptr<WriteBuffer> other) {
  Node* leaf = other->root_;
  while (leaf->children != nullptr) leaf = leaf->children[0];
  while (leaf != nullptr) insert_leaf(*std::exchange(leaf, std::exchange(leaf->next, nullptr)));
  byte_count_ += other->byte_count_;
  deletion_count_ += other->deletion_count_;
  adopted_buffers_.push_back(std::move(other));
}

void WriteBuffer::insert_leaf(Node& leaf) {
  if (root_ == nullptr) {
    root_ = &leaf;
    return;
  }
  if (root_->children == nullptr || root_->count == kSlotCount) add_root();
  const Probe probe{leaf.slots[0].entry->key, leaf.slots[0].head};
  Node* parent = root_;
  std::size_t index = parent->find_index(probe);
  while (parent->children[index]->children != nullptr) {
    if (parent->children[index]->count == kSlotCount) {
      split_child(*parent, index, kSlotCount / 2);
    } else {
      parent = parent->children[index];
    }
    index = parent->find_index(probe);
  }
  Node& left = *parent->children[index];
  const std::size_t lower_count = left.find_index(probe);
  if (lower_count == 0) {
    // Only the first leaf can lack a lower key.
    std::swap(left.slots, leaf.slots);
    std::swap(left.count, leaf.count);
  } else if (lower_count < left.count) {
    split_child(*parent, index, lower_count);
    return insert_leaf(leaf);
  }
  parent->insert_child(index, leaf, leaf.slots[0]);
}

void WriteBuffer::add_root() {
  Node* parent = create_node(/*is_leaf=*/false);
  parent->children[0] = std::exchange(root_, parent);
}

void WriteBuffer::split_child(Node& parent, std::size_t index, std::size_t kept_count) {
  Node& left = *parent.children[index];
  const bool is_leaf = left.children == nullptr;
  Node& right = *create_node(is_leaf);
  // An inner node's middle slot moves to the parent, and a leaf's is copied there.
  const std::size_t first_moved = is_leaf ? kept_count : kept_count + 1;
  std::copy(left.slots.begin() + first_moved, left.slots.begin() + left.count, right.slots.begin());
  if (!is_leaf) std::copy(left.children + first_moved, left.children + left.count + 1, right.children);
  right.count = left.count - first_moved;
  left.count = kept_count;
  parent.insert_child(index, right, left.slots[kept_count]);
}

WriteBuffer::Node* WriteBuffer::create_node(bool is_leaf) {
  Node* node = new (allocate_bytes(sizeof(Node), alignof(Node))) Node;
  if (!is_leaf) node->children = static_cast<Node**>(allocate_bytes((kSlotCount + 1) * sizeof(Node*), alignof(Node*)));
  return node;
}

void* WriteBuffer::allocate_bytes(std::size_t size, std::size_t alignment) {
  byte_count_ += size;
  return arena_.allocate(size, alignment);
}

}  // namespace fhv::store
