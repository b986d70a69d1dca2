#include "gateway/vhost/virtqueue.h"

#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_ring.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>

#include "base/try.h"

namespace fhv::vhost {
namespace {

static_assert(std::endian::native == std::endian::little);

// Both rings have 16-bit flags and a 16-bit index, then their entries, and then the other ring's event index.
constexpr std::size_t kFlagsOffset = 0, kIndexOffset = 2, kEntriesOffset = 4;

std::size_t get_available_offset(std::size_t entry) { return kEntriesOffset + entry * sizeof(std::uint16_t); }
std::size_t get_used_offset(std::size_t entry) { return kEntriesOffset + entry * sizeof(vring_used_elem); }

// It exceeds the length of every completion. A later release must recognize it.
std::uint32_t get_placeholder_length(std::uint16_t index) { return 0xf4170000 | index; }

std::atomic_ref<std::uint16_t> get_field(const MappedRange& ring, std::size_t offset) {
  return std::atomic_ref(*reinterpret_cast<std::uint16_t*>(ring.data + offset));
}

// The next process must see the record's stores in program order, wherever this one is killed.
template <typename T>
void store_in_order(T& field, T value) {
  std::atomic_ref(field).store(value, std::memory_order_release);
}

}  // namespace

Status Virtqueue::map_rings() {
  if (!std::has_single_bit(layout_.size) || layout_.size > kMaxQueueSize) {
    return make_error(ErrorCode::invalid_argument, "queue size {} is not a power of 2 up to {}", layout_.size,
                      kMaxQueueSize);
  }
  const auto map_ring = [&](MappedRange& ring, std::uint64_t address, std::size_t length) -> Status {
    const std::optional<MappedRange> range = memory_.find_front_end_range(address, length);
    if (!range || reinterpret_cast<std::uintptr_t>(range->data) % alignof(std::uint16_t) != 0)
      return make_error(ErrorCode::invalid_argument, "the ring at {:#x} is misaligned or outside the memory", address);
    ring = *range;
    return {};
  };
  FHV_TRY(return, map_ring(descriptors_, layout_.descriptor_address, layout_.size * sizeof(vring_desc)));
  FHV_TRY(return, map_ring(available_, layout_.available_address, get_available_offset(layout_.size + 1)));
  return map_ring(used_, layout_.used_address, get_used_offset(layout_.size) + sizeof(std::uint16_t));
}

Status Virtqueue::start_queue() {
  FHV_TRY(return, map_rings());
  notified_used_index_ = used_index_ = get_field(used_, kIndexOffset).load();
  if (record_.used_index != used_index_)
    store_in_order<std::uint8_t>(record_.is_inflight[record_.last_completed_head % kMaxQueueSize], 0);
  store_in_order(record_.used_index, used_index_);
  load_placeholders();
  for (std::uint32_t head = 0; head < layout_.size; ++head) {
    if (record_.is_inflight[head] != 0) unfinished_heads_.push_back(head);
  }
  next_available_index_ = used_index_ + unfinished_heads_.size();
  return {};
}

// A record that is not new already has every placeholder's head.
void Virtqueue::load_placeholders() {
  placeholder_heads_.resize(layout_.size);
  placeholder_indexes_.resize(layout_.size);
  const std::uint16_t submitted_count = get_field(available_, kIndexOffset).load() - used_index_;
  for (std::uint32_t count = 0; count < std::min<std::uint32_t>(submitted_count, layout_.size); ++count) {
    const std::uint16_t index = used_index_ + count;
    vring_used_elem entry{};
    std::memcpy(&entry, used_.data + get_used_offset(index % layout_.size), sizeof entry);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // As in GuestMemory::read_bytes.
    if (entry.len == get_placeholder_length(index) && entry.id < layout_.size)
      store_in_order<std::uint8_t>(record_.is_inflight[entry.id], 1);
  }
}

void Virtqueue::store_placeholder(std::uint16_t index, std::uint16_t head) {
  placeholder_heads_[index % layout_.size] = head;
  placeholder_indexes_[head] = index;
  store_used_entry(index, head, get_placeholder_length(index));
}

Result<std::optional<DescriptorChain>> Virtqueue::take_chain() {
  // start_queue cannot store them, since it can precede the dirty log.
  if (!std::exchange(has_stored_placeholders_, true)) {
    std::uint16_t index = used_index_;
    for (const std::uint16_t head : unfinished_heads_) store_placeholder(index++, head);
  }
  DescriptorChain chain;
  if (!unfinished_heads_.empty()) {
    chain.head = unfinished_heads_.front();
    unfinished_heads_.pop_front();
  } else {
    const std::atomic_ref available_index = get_field(available_, kIndexOffset);
    if (available_index.load() == next_available_index_) {
      if (uses_event_index_) store_used_field(get_used_offset(layout_.size), next_available_index_);
      std::atomic_thread_fence(std::memory_order_seq_cst);
      if (available_index.load() == next_available_index_) return std::nullopt;
    }
    chain.head = get_field(available_, get_available_offset(next_available_index_ % layout_.size)).load();
    if (chain.head >= layout_.size || record_.is_inflight[chain.head] != 0) {
      return make_error(ErrorCode::invalid_argument, "descriptor {} is in use, or outside the queue of size {}",
                        chain.head, layout_.size);
    }
    store_in_order<std::uint8_t>(record_.is_inflight[chain.head], 1);
    store_placeholder(next_available_index_++, chain.head);
  }
  if (!read_chain(chain)) chain = {.head = chain.head};
  return chain;
}

bool Virtqueue::read_chain(DescriptorChain& chain) const {
  std::uint64_t table_address = descriptors_.guest_address, table_size = layout_.size;
  bool is_indirect = false;
  std::uint32_t index = chain.head;
  // The bound also ends a cycle.
  for (std::uint32_t count = 0; count <= kMaxQueueSize && index < table_size; ++count) {
    vring_desc descriptor{};
    if (!memory_.read_bytes(table_address + index * sizeof descriptor,
                            {reinterpret_cast<char*>(&descriptor), sizeof descriptor}))
      return false;
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      if (std::exchange(is_indirect, true)) return false;
      table_address = descriptor.addr;
      table_size = descriptor.len / sizeof descriptor;
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
    if (!is_writable && !chain.writable.empty()) return false;
    if (descriptor.len != 0)
      (is_writable ? chain.writable : chain.readable).push_back({descriptor.addr, descriptor.len});
    if ((descriptor.flags & VRING_DESC_F_NEXT) == 0) return true;
    index = descriptor.next;
  }
  return false;
}

void Virtqueue::complete_chain(std::uint16_t head, std::uint32_t written_size) {
  if (placeholder_indexes_[head] != used_index_)
    store_placeholder(placeholder_indexes_[head], placeholder_heads_[used_index_ % layout_.size]);
  store_used_entry(used_index_, head, written_size);
  store_in_order(record_.last_completed_head, head);
  store_used_field(kIndexOffset, ++used_index_);
  store_in_order<std::uint8_t>(record_.is_inflight[head], 0);
  store_in_order(record_.used_index, used_index_);
}

bool Virtqueue::consume_notification() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::uint16_t previous_index = std::exchange(notified_used_index_, used_index_);
  if (!uses_event_index_) return (get_field(available_, kFlagsOffset).load() & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  const std::uint16_t event_index = get_field(available_, get_available_offset(layout_.size)).load();
  return vring_need_event(event_index, used_index_, previous_index) != 0;
}

void Virtqueue::store_used_entry(std::uint16_t index, std::uint16_t head, std::uint32_t length) {
  const vring_used_elem entry{head, length};
  const std::size_t offset = get_used_offset(index % layout_.size);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // A placeholder must not precede its flag in the record.
  std::memcpy(used_.data + offset, &entry, sizeof entry);
  memory_.mark_dirty({used_.guest_address + offset, sizeof entry});
}

void Virtqueue::store_used_field(std::size_t offset, std::uint16_t value) {
  get_field(used_, offset).store(value, std::memory_order_release);
  memory_.mark_dirty({used_.guest_address + offset, sizeof value});
}

}  // namespace fhv::vhost
