#pragma once

#include <atomic>
#include <mutex>
#include <unordered_map>
#include <variant>

#include "io/atomic_queue.h"
#include "protocol/peer_messages.h"
#include "store/payload_stream.h"

namespace fhv {

// The payloads of a source's pulls, until they have been fetched. Thread-safe. Only serve_fragment waits for a lock, so
// a preempted thread of low priority cannot block the event loop.
class PayloadTable {
 public:
  // Bytes in memory, or a streamed payload.
  using Content = std::variant<Bytes, std::shared_ptr<const PayloadReader>>;
  static std::size_t get_size(const Content& content);

  // Returns the payload's id, which is random.
  std::uint64_t add_payload(Content content);
  Result<FetchFragmentReply> serve_fragment(const FetchFragmentRequest& request);
  // Removes the payloads that were not used since the `call_count` previous calls.
  void remove_unused_payloads(int call_count);

  // The memory of the payloads, and at least their sizes.
  std::uint64_t get_held_bytes() const { return held_bytes_; }
  std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Entry {
    Content content;
    std::size_t unsent_bytes = 0;
    std::size_t memory_size = 0;
    int idle_count = 0;
  };
  // Precondition: mutex_ is locked.
  void insert_added_entries();

  AtomicQueue<std::pair<std::uint64_t, Entry>> added_;
  std::mutex mutex_;
  std::unordered_map<std::uint64_t, Entry> entries_;
  std::atomic<std::uint64_t> held_bytes_ = 0;
  std::atomic<std::uint64_t> sent_bytes_ = 0;
};

}  // namespace fhv
