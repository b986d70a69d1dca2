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
std::size_t get_used_size(const QueueLayout& layout) { return get_used_offset(layout.size) + sizeof(std::uint16_t); }

// It exceeds the length of every completion. A later release must recognize it.
std::uint32_t get_placeholder_length(std::uint16_t index) { return 0xf4170000 | index; }

// The id of a placeholder that is being exchanged with the first one. Its upper half has the head of that one, plus 1.
std::uint32_t make_exchange_id(std::uint16_t head, std::uint16_t first_head) { return head | (first_head + 1U) << 16; }

std::atomic_ref<std::uint16_t> get_field(const MappedRange& ring, std::size_t offset) {
  return std::atomic_ref(*reinterpret_cast<std::uint16_t*>(ring.data + offset));
}

}  // namespace

Status Virtqueue::map_rings() {
  if (!std::has_single_bit(layout_.size) || layout_.size > kMaxQueueSize) {
    return make_error(ErrorCode::invalid_argument, "queue size {} is not a power of 2 up to {}", layout_.size,
                      kMaxQueueSize);
  }
  const auto map_ring = [&](MappedRange& ring, std::uint64_t address, std::size_t length,
                            std::size_t alignment) -> Status {
    const std::optional<MappedRange> range = memory_.find_front_end_range(address, length);
    if (!range || reinterpret_cast<std::uintptr_t>(range->data) % alignment != 0)
      return make_error(ErrorCode::invalid_argument, "the ring at {:#x} is misaligned or outside the memory", address);
    ring = *range;
    return {};
  };
  FHV_TRY(return, map_ring(descriptors_, layout_.descriptor_address, layout_.size * sizeof(vring_desc),
                           VRING_DESC_ALIGN_SIZE));
  FHV_TRY(return, map_ring(available_, layout_.available_address, get_available_offset(layout_.size + 1),
                           VRING_AVAIL_ALIGN_SIZE));
  return map_ring(used_, layout_.used_address, get_used_size(layout_), VRING_USED_ALIGN_SIZE);
}

Status Virtqueue::start_queue() {
  FHV_TRY(return, map_rings());
  notified_used_index_ = used_index_ = get_field(used_, kIndexOffset).load();
  initial_available_index_ = get_field(available_, kIndexOffset).load();
  placeholder_heads_.resize(layout_.size);
  placeholder_indexes_.resize(layout_.size);
  load_placeholders();
  next_available_index_ = used_index_;
  for (const std::uint16_t head : unfinished_heads_) {
    FHV_TRY(return, mark_in_progress(head));
    ++next_available_index_;
  }
  return {};
}

bool Virtqueue::has_new_submission() const {
  return get_field(available_, kIndexOffset).load() != initial_available_index_;
}

std::string Virtqueue::format_ring_name() const {
  return fmt::format("{}_{:x}", used_.inode_number, used_.guest_address);
}

// A head that is in progress has no later entry, and the guest overwrites its earlier ones first.
std::optional<std::uint16_t> Virtqueue::find_submission(std::uint16_t head) const {
  std::uint16_t index = get_field(available_, kIndexOffset).load();
  for (std::uint32_t count = 0; count < layout_.size; ++count)
    if (get_field(available_, get_available_offset(--index % layout_.size)).load() == head) return index;
  return std::nullopt;
}

void Virtqueue::load_placeholders() {
  const std::uint16_t submitted_count = get_field(available_, kIndexOffset).load() - used_index_;
  // The first entry can be a completion that was not published. complete_chain has then stored the event index.
  const std::uint16_t taken_count = get_field(used_, get_used_offset(layout_.size)).load() - used_index_;
  const bool is_first_taken = taken_count != 0 && taken_count <= submitted_count;
  for (std::uint32_t count = 0; count < std::min<std::uint32_t>(submitted_count, layout_.size); ++count) {
    const std::uint16_t index = used_index_ + count;
    vring_used_elem entry{};
    std::memcpy(&entry, used_.data + get_used_offset(index % layout_.size), sizeof entry);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // As in GuestMemory::read_bytes.
    if (entry.len != get_placeholder_length(index) && (count != 0 || !is_first_taken)) return;
    unfinished_heads_.push_back(entry.id);
    if (entry.id >> 16 != 0) unfinished_heads_.front() = (entry.id >> 16) - 1;
  }
}

// Gives `head` the placeholder at `next_available_index_`, without storing it.
Status Virtqueue::mark_in_progress(std::uint16_t head) {
  if (head >= layout_.size || placeholder_indexes_[head]) {
    return make_error(ErrorCode::invalid_argument, "descriptor {} is in use, or outside the queue of size {}", head,
                      layout_.size);
  }
  placeholder_indexes_[head] = next_available_index_;
  return {};
}

void Virtqueue::store_placeholder(std::uint16_t index, std::uint16_t head) {
  placeholder_heads_[index % layout_.size] = head;
  placeholder_indexes_[head] = index;
  store_used_entry(index, head, get_placeholder_length(index));
}

// start_queue cannot do this, since it can precede the dirty log.
void Virtqueue::restore_used_ring() {
  // The previous gateway can have crashed between a store and its mark. A store outside this ring belongs to an
  // unfinished request, which repeats it.
  memory_.mark_dirty({used_.guest_address, get_used_size(layout_)});
  // In this order, they finish an exchange.
  std::uint16_t index = used_index_;
  for (const std::uint16_t head : unfinished_heads_) store_placeholder(index++, head);
}

Result<std::optional<DescriptorChain>> Virtqueue::take_chain() {
  if (memory_.is_lost()) return make_error(ErrorCode::io_error, "the front end has truncated the guest's memory");
  if (!std::exchange(has_restored_used_ring_, true)) restore_used_ring();
  DescriptorChain chain;
  if (!unfinished_heads_.empty()) {
    chain.head = unfinished_heads_.front();
    chain.is_inherited = true;
    chain.submission_index = find_submission(chain.head);
    unfinished_heads_.pop_front();
  } else {
    const std::atomic_ref available_index = get_field(available_, kIndexOffset);
    if (available_index.load() == next_available_index_) {
      if (uses_event_index_) store_used_field(get_used_offset(layout_.size), next_available_index_);
      std::atomic_thread_fence(std::memory_order_seq_cst);
      if (available_index.load() == next_available_index_) return std::nullopt;
    }
    chain.head = get_field(available_, get_available_offset(next_available_index_ % layout_.size)).load();
    FHV_TRY(return, mark_in_progress(chain.head));
    chain.submission_index = next_available_index_;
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
  const std::uint16_t index = *std::exchange(placeholder_indexes_[head], std::nullopt);
  const std::uint16_t first_head = placeholder_heads_[used_index_ % layout_.size];
  // The used ring has this field even without the feature, and the guest then ignores it.
  store_used_field(get_used_offset(layout_.size), next_available_index_);
  if (index != used_index_) store_used_entry(index, make_exchange_id(first_head, head), get_placeholder_length(index));
  store_used_entry(used_index_, head, written_size);
  if (index != used_index_) store_placeholder(index, first_head);
  store_used_field(kIndexOffset, ++used_index_);
}

bool Virtqueue::consume_notification() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::uint16_t previous_index = std::exchange(notified_used_index_, used_index_);
  if (!uses_event_index_) return (get_field(available_, kFlagsOffset).load() & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  const std::uint16_t event_index = get_field(available_, get_available_offset(layout_.size)).load();
  return vring_need_event(event_index, used_index_, previous_index) != 0;
}

// The length makes a placeholder valid, so it is stored last.
void Virtqueue::store_used_entry(std::uint16_t index, std::uint32_t id, std::uint32_t length) {
  const std::size_t offset = get_used_offset(index % layout_.size);
  auto& entry = *reinterpret_cast<vring_used_elem*>(used_.data + offset);
  std::atomic_ref(entry.id).store(id, std::memory_order_release);
  std::atomic_ref(entry.len).store(length, std::memory_order_release);
  memory_.mark_dirty({used_.guest_address + offset, sizeof entry});
}

void Virtqueue::store_used_field(std::size_t offset, std::uint16_t value) {
  get_field(used_, offset).store(value, std::memory_order_release);
  memory_.mark_dirty({used_.guest_address + offset, sizeof value});
}

}  // namespace fhv::vhost
