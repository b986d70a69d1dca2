#pragma once

#include <optional>

#include "replication/transfer/engine.h"

namespace fhv {

// What a destination reports about a move that does not advance: the cause, the idle time and the time without its
// owner. It performs no I/O and reads no clock.
class MoveErrors {
 public:
  // A failed subscription hides the other errors. Empty if there is none.
  const std::string& get_message() const { return subscription_error_.empty() ? last_error_ : subscription_error_; }
  // An attempt that fails at the same cursor pulls the chunks after it again, which is no progress.
  Duration get_idle_time(const TransferJob& job, const CopyState& copy, Instant time) const;
  // For that long, the owner has not answered or its stream has not arrived.
  Duration get_disconnected_time(Instant time) const { return time - disconnection_time_.value_or(time); }

  void record_connection_state(bool is_connected, Instant time);
  // An empty `message` stands for a success.
  void set_subscription_error(std::string message) { subscription_error_ = std::move(message); }
  // For an error of the comparison or of a verb.
  void record_error(const Error& error, Instant time);
  void record_transfer_failure(const Error& error, const TransferJob& job, const CopyState& copy, Instant time);
  void clear_error() { last_error_.clear(); }
  // Clears the error of a fault that has ended, since the owner aborts an idle offline move that reports one.
  // `has_node_progressed_since` tells whether any transfer of the node has received data after an instant.
  void expire_error(const TransferJob& job, const CopyState& copy, Instant time,
                    const std::function<bool(Instant)>& has_node_progressed_since);

 private:
  // The first failed attempt since the cursor last advanced.
  struct TransferFailure {
    std::vector<Gap> gaps;
    Instant last_progress;
  };

  bool is_failure_current(const CopyState& copy) const { return failure_ && failure_->gaps == copy.gaps; }

  std::string subscription_error_;
  std::string last_error_;
  Instant last_error_time_;
  std::optional<Instant> disconnection_time_;
  std::optional<TransferFailure> failure_;
};

}  // namespace fhv
