#pragma once

#include <optional>
#include <variant>

#include "io/task.h"
#include "protocol/peer_messages.h"

namespace fhv {

// The owner's knowledge of the volume's one move. It is not durable: the destination keeps the move, and resubscribes.
struct OutgoingMove {
  MoveStatus status;
  Member destination;
  Instant last_contact;
  int failed_handoff_count = 0;  // Rolled back because a client had waited too long for the destination.
};

// The owner's state, as far as it decides a subscription.
struct SubscriptionContext {
  enum class Stream : std::uint8_t { none, running, broken, rejected };

  Instant time;
  Stream stream = Stream::none;
  bool is_plan_valid = true;  // It keeps the hosts separate, and the displacement of a return still exists.
  bool is_operation_running = false;
  bool is_detached = false;
  bool is_mirror_complete = false;
  std::optional<MoveId> detaching_move;
};

// The caller applies the fields in this order, and then answers with the verdict.
struct SubscriptionEffects {
  enum class Verdict : std::uint8_t { accepted, unchanged, invalid_plan, other_move, wrong_state };

  std::optional<MoveId> aborted_move;  // Start its abort, which is an operation. Excludes `detaches`.
  bool starts_watch = false;
  StreamAction stream_action = StreamAction::keep;
  bool detaches = false;
  Verdict verdict = Verdict::accepted;
};

// The states of the owner's one move. It performs no I/O and reads no clock.
//
//   Idle -> Seeding <-> Ready -> HandingOff
//
// While the mirror is incomplete, a displaced node that takes its role back replaces a planner's move in Seeding,
// without ending it: that move's destination keeps copying, and subscribes again in the next generation. Otherwise the
// volume would have one complete copy, and the move one source, for as long as the move lasts.
//
// An abort returns to Idle from any state. A handoff ends with the generation, and so with this object.
class MoveMachine {
 public:
  // Null in Idle.
  const OutgoingMove* get_move() const;
  // An empty `move` matches any move.
  bool has_move(MoveId move) const;
  bool is_ready() const { return std::holds_alternative<Ready>(state_); }

  // Enters Seeding, since a stream does not outlive its generation.
  void inherit_move(OutgoingMove move);
  [[nodiscard]] SubscriptionEffects handle_subscription(const SubscribeRequest& request,
                                                        const SubscriptionContext& context);
  // Precondition: is_ready().
  void begin_handoff();
  // Precondition: the state is HandingOff.
  void record_failed_handoff() { ++std::get<HandingOff>(state_).move.failed_handoff_count; }
  // Precondition: the state is not Idle. Returns the move that ended.
  OutgoingMove abort_move();

  void record_waiting_client(Instant time);
  // When the first client began to wait for the handoff. Empty in other states.
  std::optional<Instant> get_client_wait_start() const;

 private:
  struct Idle {};
  struct Seeding {
    OutgoingMove move;
  };
  struct Ready {
    OutgoingMove move;
  };
  // Relies on the destination's boot and stream as they were when it began, so subscriptions change nothing.
  struct HandingOff {
    OutgoingMove move;
    std::optional<Instant> client_wait_start;
  };

  std::variant<Idle, Seeding, Ready, HandingOff> state_;
};

// True if the source lost its last role while the destination was disconnected. Scans omit a disconnected move that the
// owner does not know, so a drain of the source may have ended, and the move must not resume.
bool is_move_obsolete(const MoveStatus& move, const Configuration& configuration);

}  // namespace fhv
