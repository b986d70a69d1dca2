#pragma once

#include <deque>

#include "protocol/peer_messages.h"
#include "replication/peer_link.h"

namespace fhv {

// Forwards an owner's committed mutations to the destination of a move. The destination is off the acknowledgement
// path: a backlog only slows writers down, and a destination that is unresponsive, or whose disk stalls, breaks the
// stream. It then resubscribes and transfers what it missed as a gap. A link that is merely full breaks no stream.
class SeedStream {
 public:
  // Notifies `progress` whenever the backlog shrinks or the stream breaks. `predecessor` is the stream that this one
  // replaces, or nullptr. Its backlog may still occupy the connection, so this one starts with its backlog limit.
  // `extends_stall_limit` is as in SubscribeRequest.
  SeedStream(PeerLink& link, Target target, BootId destination_boot, MoveId move, StreamStart start, Signal& progress,
             const SeedStream* predecessor, bool extends_stall_limit = false);

  void forward_mutation(const Mutation& mutation);
  // Breaks the stream at the destination's request.
  void suspend() { end_stream({ErrorCode::wrong_state}); }
  // Lowers the backlog limit, so that the tail left at the detach is short.
  void set_converging(bool is_converging) { is_converging_ = is_converging; }
  // True while writers must wait. `pending_bytes` count as if they had been forwarded.
  bool is_congested(std::size_t pending_bytes = 0) const;
  bool has_backlog() const { return backlog_bytes_ > 0; }
  Duration get_last_reply_time() const { return last_reply_time_; }
  const PeerLink& get_link() const { return link_; }
  bool is_broken() const { return error_.has_value(); }
  // True if the destination answered that it has no such move.
  bool is_rejected() const { return error_ && error_->code == ErrorCode::not_found; }
  // True if the stream has stalled even with the highest limit. It must then have no successor.
  bool is_destination_too_slow() const;

  // Sends the remaining mutations, and yields once the destination holds `final_sequence` on stable storage.
  Task<Result<EmptyReply>> prepare_destination(Sequence final_sequence);

 private:
  ForwardRequest make_request() const;
  Duration get_next_stall_limit() const;
  void adjust_backlog_limit(Duration reply_time, std::size_t byte_count);
  void send_request(const ForwardRequest& request, std::size_t byte_count, Instant queue_time);
  void send_batch(Instant queue_time);
  void end_stream(Error error);
  void start_stall_watch();
  bool is_waiting() const { return backlog_bytes_ > 0 || pending_count_ > 0; }
  Task<> run_flush();
  Task<> run_stall_watch();
  Task<> report_stall();
  Task<> track_request(Future<Result<Bytes>> reply, std::size_t byte_count, Instant queue_time);

  PeerLink& link_;
  Target target_;
  BootId destination_boot_;
  MoveId move_;
  Signal& progress_;
  std::deque<Mutation> queued_;
  std::size_t backlog_bytes_ = 0;         // Queued or unanswered.
  std::size_t pending_count_ = 0;         // Of the unanswered requests.
  std::size_t largest_request_size_ = 0;  // Since there was none.
  std::size_t backlog_limit_;
  Duration congested_stall_limit_;
  Instant start_time_ = get_time();
  Instant last_progress_;
  Future<Result<Bytes>> last_reply_;  // To the latest request.
  PeerLink::Position last_position_ = 0;
  Duration last_reply_time_{};
  bool is_flush_scheduled_ = false;
  bool is_converging_ = false;
  bool has_stalled_early_ = false;
  std::optional<Error> error_;
  Signal admitted_;
  TaskScope stall_watch_;
  TaskScope scope_;
};

}  // namespace fhv
