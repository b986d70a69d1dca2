#pragma once

#include <optional>

#include "node/admission.h"
#include "protocol/peer_messages.h"
#include "replication/index_comparison.h"

namespace fhv {

struct TransferJob;

// Without such a stall of the disk, those of the stream are the link's, which must not abort the move.
inline constexpr Duration kSlowDiskStall = 250ms;

// The node's state, as far as it decides the step after a subscription.
struct StepContext {
  const NodeIntent& intent;
  bool can_hand_off = false;  // The seed is ready, and the node accepts copies.
  bool has_return_failed = false;
};

// The states of the destination's one move. It performs no I/O and reads no clock.
//
//   absent -> live -> suspended -> restarting -> live
//
// Those are the states of the owner's stream of mutations. The seed is ready while the stream is live, the copy has no
// gap, and the comparison with a source has reached the end.
//
// A busy volume's stream is suspended once per move, until the old data has arrived. Its overwrites are then sent once,
// and paced with the other bulk data, which costs less than forwarding each of them. It is also suspended while the
// disk is far behind. The stream is absent after the end of a move or a generation.
class DestinationMachine {
 public:
  enum class StreamState : std::uint8_t { absent, live, suspended, restarting };
  enum class BacklogAction : std::uint8_t { acknowledge, delay_reply, suspend_stream };
  enum class Step : std::uint8_t { abort, hand_off, wait, subscribe };

  // `retained_sequence` has no effect while that of an earlier, unfinished seed applies.
  void begin_move(Sequence retained_sequence);
  bool is_ready(const CopyState& copy) const;
  // For a move whose first subscription the owner has just accepted. True if a second one would change nothing yet.
  bool may_postpone_subscription(const MovePlan& plan, const CopyState& copy) const;
  // For a subscription that the owner has accepted.
  Step choose_step(const SubscribeRequest& request, const StepContext& context) const;

  StreamState get_stream_state() const { return stream_state_; }
  // What the next subscription requests.
  StreamAction get_stream_action() const;
  void drop_stream() { stream_state_ = StreamState::absent; }
  // `copy` has joined the stream. The caller starts the transfer.
  void handle_stream_start(const CopyState& copy);
  // Returns true if the stream has become live without a new start, so that the caller must start the transfer.
  [[nodiscard]] bool handle_subscription_reply(StreamAction requested_action, bool has_new_stream);

  // Returns true if it has suspended the stream.
  [[nodiscard]] bool count_forwarded_bytes(std::size_t byte_count, const TransferJob& job, const CopyState& copy);
  std::uint64_t get_forwarded_bytes() const { return forwarded_bytes_; }  // Since the move began.
  std::size_t get_unsynced_bytes() const { return unsynced_bytes_; }
  void clear_unsynced_bytes() { unsynced_bytes_ = 0; }
  bool is_sync_due() const;
  bool is_syncing() const { return syncing_bytes_ > 0; }
  // Returns the byte count for end_sync.
  std::size_t begin_sync();
  void end_sync(std::size_t byte_count) { syncing_bytes_ -= byte_count; }
  // Decides the reply to the forwarded mutations that have begun a sync.
  [[nodiscard]] BacklogAction handle_backlog(Duration disk_stall);
  void observe_disk_stall(Duration stall) { has_disk_stalled_ |= stall >= kSlowDiskStall; }
  // At any time since the last move began.
  bool has_disk_stalled() const { return has_disk_stalled_; }

  // Up to here, the seed is known to equal a source.
  const Address& get_compared_end() const { return compared_end_; }
  bool is_compared() const { return compared_end_.space == Address::Space::end; }
  void advance_comparison(Address end) { compared_end_ = std::move(end); }
  // The extent data that the comparison of the next chunk must read.
  DataComparison select_compared_data() const;
  // For a seed that equals no source. Returns true, once per move, if the caller must quarantine it and start again.
  [[nodiscard]] bool handle_difference();
  // For a transfer that has ended while the stream was not live.
  void request_restart(const CopyState& copy);
  // For a seed that is ready and synced.
  void finish_seed() { retained_sequence_.reset(); }

 private:
  StreamState stream_state_ = StreamState::absent;
  std::uint64_t forwarded_bytes_ = 0;
  std::size_t unsynced_bytes_ = 0;  // Forwarded since the last sync began.
  std::size_t syncing_bytes_ = 0;
  int disk_suspension_count_ = 0;
  bool has_disk_stalled_ = false;
  bool has_restarted_seed_ = false;
  Address compared_end_;
  DataComparison earlier_comparison_{.end = {}};  // The data that was compared before the stream was last suspended.
  // Data up to this stamp is from when the node was a copy, so its comparison reads only the index. Absent counts as 0.
  std::optional<Sequence> retained_sequence_;
};

// Returns the class in which the destination's node admits the handoff, or nullopt if that needs no admission.
std::optional<WorkClass> classify_handoff(const MovePlan& plan, std::uint64_t total_bytes, bool is_source_in_service);

}  // namespace fhv
