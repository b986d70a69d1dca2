#pragma once

#include <map>

#include "io/peer_watch.h"
#include "protocol/client_messages.h"

namespace fhv {

// The connection over which a gateway's own client sent a mutation. That client may close it and write again elsewhere,
// and the mutation must then not overwrite the later write (R11).
class CallerConnection {
 public:
  CallerConnection() = default;
  CallerConnection(const CallerConnection&) = delete;
  virtual ~CallerConnection() = default;

  // As in PeerWatch.
  virtual bool is_open() const = 0;
  virtual Task<bool> confirm_open() = 0;

  const ConnectionId id = draw_id<ConnectionId>();
  // Whether a mutation is sent with an earlier base while is_open() is false. A protocol that pipelines needs that,
  // since its socket is seldom empty, and its last requests can be followed by an orderly close.
  bool reuses_bases = false;
  // What the gateway knew of a volume before it last saw the connection open, as in WriteBase.
  struct Base {
    HistoryPosition position;
    std::uint64_t known_number = 0;
  };
  std::map<VolumeId, Base> bases;
};

class SocketConnection final : public CallerConnection {
 public:
  // `watch` must outlive this. It is null for a stream without a socket, which is always open.
  SocketConnection(PeerWatch* watch, bool is_pipelined) : watch_(watch) { reuses_bases = is_pipelined; }
  bool is_open() const override { return watch_ == nullptr || watch_->is_open(); }
  Task<bool> confirm_open() override { co_return watch_ == nullptr || co_await watch_->confirm_open(); }

 private:
  PeerWatch* watch_;
};

}  // namespace fhv
