#pragma once

// The device's side of a split virtqueue (Virtio 1.2, section 2.7).
//
// Each request in progress has a placeholder in the used ring, beyond its index, where the guest does not read. A
// migration copies those but not the InflightRecord, and a gateway that has crashed cannot drain the queue before it.

#include <deque>
#include <vector>

#include "gateway/vhost/guest_memory.h"

namespace fhv::vhost {

inline constexpr std::uint32_t kMaxQueueSize = 1024;

// Which requests of a queue have been taken and not completed. The front end keeps this memory for the next gateway
// process, possibly of a later release, so its layout is fixed. It starts as zeros.
struct InflightRecord {
  // If the used ring's index differs, a completion of `last_completed_head` was interrupted after its publication.
  std::uint16_t used_index;
  std::uint16_t last_completed_head;
  std::uint8_t is_inflight[kMaxQueueSize];  // NOLINT(modernize-avoid-c-arrays): by the index of the head descriptor.
};

struct QueueLayout {
  std::uint32_t size = 0;
  // In the front end's address space.
  std::uint64_t descriptor_address = 0;
  std::uint64_t available_address = 0;
  std::uint64_t used_address = 0;
};

struct DescriptorChain {
  std::uint16_t head = 0;
  // Both are empty if the chain is malformed. Their ranges may lie outside the guest's memory.
  std::vector<GuestRange> readable;
  std::vector<GuestRange> writable;
};

class Virtqueue {
 public:
  // `memory` and `record` must outlive this.
  Virtqueue(GuestMemory& memory, InflightRecord& record, const QueueLayout& layout, bool uses_event_index)
      : memory_(memory), record_(record), layout_(layout), uses_event_index_(uses_event_index) {}

  // Continues where the previous user of the rings and the record has ended, and takes its unfinished requests again.
  Status start_queue();
  // Must follow each change of the memory's regions. After a failure, the object must not be used.
  Status map_rings();

  // Returns none if the queue is empty, in which case the guest notifies of its next request. Fails if the guest has
  // corrupted the ring. Each chain must be passed to complete_chain.
  Result<std::optional<DescriptorChain>> take_chain();
  void complete_chain(std::uint16_t head, std::uint32_t written_size);
  // Whether the guest expects an interrupt for the completions since the last call.
  bool consume_notification();

  // Precondition: every chain that was taken is complete.
  std::uint16_t get_used_index() const { return used_index_; }
  bool has_unfinished_requests() const { return !unfinished_heads_.empty(); }

 private:
  bool read_chain(DescriptorChain& chain) const;
  void load_placeholders();
  void store_placeholder(std::uint16_t index, std::uint16_t head);
  void store_used_entry(std::uint16_t index, std::uint16_t head, std::uint32_t length);
  void store_used_field(std::size_t offset, std::uint16_t value);

  GuestMemory& memory_;
  InflightRecord& record_;
  const QueueLayout layout_;
  const bool uses_event_index_;
  MappedRange descriptors_, available_, used_;
  std::uint16_t next_available_index_ = 0;
  std::uint16_t used_index_ = 0;
  std::uint16_t notified_used_index_ = 0;
  std::deque<std::uint16_t> unfinished_heads_;
  bool has_stored_placeholders_ = false;
  // Private copies, since the guest can overwrite the placeholders.
  std::vector<std::uint16_t> placeholder_heads_;    // By the used ring's entry.
  std::vector<std::uint16_t> placeholder_indexes_;  // By head.
};

}  // namespace fhv::vhost
