#pragma once

#include "client/caller_connection.h"

namespace fhv::nbd {

// A connection whose peer is a proxy, which stays open and acknowledges bytes after its own client has closed. Only the
// handshake proves anything, since a client sends requests after it has received the last reply. A write that needs a
// later base fails, which ends the connection, and only a running client resends it
// (journal/decisions/closed-connections.md).
class ProxiedConnection final : public CallerConnection {
 public:
  // `watch` must outlive this. Precondition: the next output is the last reply of the handshake.
  explicit ProxiedConnection(const PeerWatch& watch) : watch_(watch), handshake_size_(watch.get_written_size()) {
    reuses_bases = true;
  }

  bool is_open() const override { return watch_.get_written_size() == handshake_size_ && watch_.is_open(); }
  Task<bool> confirm_open() override { co_return false; }

 private:
  const PeerWatch& watch_;
  const std::uint64_t handshake_size_;
};

}  // namespace fhv::nbd
