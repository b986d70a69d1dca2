#pragma once

// The device's side of a split virtqueue (Virtio 1.2, section 2.7).
//
// Each request in progress has a placeholder in the used ring, beyond its index, where the guest does not read. The
// guest's memory is all that a restart of the gateway or a migration keeps. After every single store, it shows which
// requests have been taken and not completed, so the process can be killed anywhere.

#include <deque>
#include <vector>

#include "gateway/vhost/guest_memory.h"

namespace fhv::vhost {

inline constexpr std::uint32_t kMaxQueueSize = 1024;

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
  bool is_inherited = false;  // The previous user of the rings has taken it.
  // Its index in the available ring. That of an inherited chain is unknown once later ones have overwritten its entry.
  std::optional<std::uint16_t> submission_index;
};

class Virtqueue {
 public:
  // `memory` must outlive this.
  Virtqueue(GuestMemory& memory, const QueueLayout& layout, bool uses_event_index)
      : memory_(memory), layout_(layout), uses_event_index_(uses_event_index) {}

  // Continues where the previous user of the rings has ended, and takes its unfinished requests again. Fails if the
  // guest has corrupted their placeholders.
  Status start_queue();
  // Must follow each change of the memory's regions. After a failure, the object must not be used.
  Status map_rings();

  // Returns none if the queue is empty, in which case the guest notifies of its next request. Fails if the guest has
  // corrupted the ring. Each chain must be passed to complete_chain.
  Result<std::optional<DescriptorChain>> take_chain();
  void complete_chain(std::uint16_t head, std::uint32_t written_size);
  // Whether the guest expects an interrupt for the completions since the last call.
  bool consume_notification();

  // Where the next completion is published.
  std::uint16_t get_used_index() const { return used_index_; }
  // Those that the previous user of the rings has taken, and this one has not.
  const std::deque<std::uint16_t>& get_unfinished_heads() const { return unfinished_heads_; }
  bool has_unfinished_requests() const { return !unfinished_heads_.empty(); }
  // Whether the guest has submitted a request since start_queue, which shows that it runs.
  bool has_new_submission() const;
  // The same after a migration.
  std::uint64_t get_guest_address() const { return used_.guest_address; }
  // Distinguishes the rings from the others of their process, also after a restart of the gateway.
  std::string format_ring_name() const;

 private:
  bool read_chain(DescriptorChain& chain) const;
  std::optional<std::uint16_t> find_submission(std::uint16_t head) const;
  void load_placeholders();
  void restore_used_ring();
  Status mark_in_progress(std::uint16_t head);
  void store_placeholder(std::uint16_t index, std::uint16_t head);
  void store_used_entry(std::uint16_t index, std::uint32_t id, std::uint32_t length);
  void store_used_field(std::size_t offset, std::uint16_t value);

  GuestMemory& memory_;
  const QueueLayout layout_;
  const bool uses_event_index_;
  MappedRange descriptors_, available_, used_;
  std::uint16_t initial_available_index_ = 0;
  std::uint16_t next_available_index_ = 0;
  std::uint16_t used_index_ = 0;
  std::uint16_t notified_used_index_ = 0;
  std::deque<std::uint16_t> unfinished_heads_;
  bool has_restored_used_ring_ = false;
  // Private copies, since the guest can overwrite the placeholders.
  std::vector<std::uint16_t> placeholder_heads_;                   // By the used ring's entry.
  std::vector<std::optional<std::uint16_t>> placeholder_indexes_;  // By head, for those in progress.
};

}  // namespace fhv::vhost
