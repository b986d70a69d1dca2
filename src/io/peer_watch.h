#pragma once

#include <deque>
#include <span>

#include "base/bytes.h"
#include "io/task.h"

namespace fhv {

struct Readiness;

// Tells whether the peer's close of a socket has arrived, which on a Unix socket is immediate. Over TCP a close follows
// the data that was sent before it, so unread input can conceal it, and only a LivenessProof rules out one that is
// still in the network. A TCP half-close counts as a close, since a proxy passes its own client's close on as one.
class PeerWatch {
 public:
  // The sizes count the bytes that the stream has read from the socket and written to it. They and `readiness` must
  // outlive this.
  PeerWatch(int descriptor, bool is_unix, Readiness& readiness, std::uint64_t& read_size,
            const std::uint64_t& written_size)
      : descriptor_(descriptor),
        is_unix_(is_unix),
        readiness_(readiness),
        read_size_(read_size),
        written_size_(written_size) {}

  bool is_unix() const { return is_unix_; }
  // Both are false if unread input may conceal a close.
  bool is_open() const { return get_state() == State::open; }
  bool is_closed() const { return get_state() == State::closed; }
  // Yields true if no close had arrived at some time after the call. It reads ahead of the stream to find out.
  Task<bool> confirm_open();

  std::uint64_t get_written_size() const { return written_size_; }
  // How many of the written bytes the peer's TCP has acknowledged.
  std::uint64_t get_acknowledged_size() const;

  // The stream calls this before each read of the socket. Returns the count of read-ahead bytes stored in `buffer`.
  std::size_t prepare_read(std::span<char> buffer);
  bool has_read_ahead() const { return !read_ahead_.empty(); }

 private:
  enum class State : std::uint8_t { open, closed, has_input, is_settling };

  State get_state() const;
  void detect_stalled_input();
  bool read_chunk();

  const int descriptor_;
  const bool is_unix_;
  Readiness& readiness_;
  std::uint64_t& read_size_;
  const std::uint64_t& written_size_;
  std::deque<Bytes> read_ahead_;
  std::size_t read_ahead_size_ = 0;
  Instant last_read_time_;
  Instant settle_deadline_;  // Until then, the peer may hold data and a close that a full window kept back.
};

}  // namespace fhv
