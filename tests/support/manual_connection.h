#pragma once

#include "client/caller_connection.h"

namespace fhv {

// A gateway's client connection that a test closes.
class ManualConnection final : public CallerConnection {
 public:
  explicit ManualConnection(bool is_pipelined) { reuses_bases = is_pipelined; }
  bool is_open() const override { return !has_close_arrived() && !has_unread_input; }
  Task<bool> confirm_open() override { co_return !has_close_arrived(); }
  Task<bool> await_proof(LivenessProof::ProbeLock&) override {
    send_reply();
    co_return !loses_close || !is_closed;
  }
  // The client acknowledges it unless it has closed the connection.
  void send_reply() {
    ++written_size_;
    if (!is_closed) acknowledged_size_ = written_size_;
  }

  bool is_closed = false;
  bool has_unread_input = false;
  bool loses_close = false;  // As TCP can. Set it before the connection gets a base.

 private:
  bool has_close_arrived() const { return is_closed && !loses_close; }
  std::optional<std::uint64_t> get_written_size() const override {
    return loses_close ? std::optional(written_size_) : std::nullopt;
  }
  std::uint64_t get_acknowledged_size() const override { return acknowledged_size_; }

  std::uint64_t written_size_ = 0;
  std::uint64_t acknowledged_size_ = 0;
};

}  // namespace fhv
