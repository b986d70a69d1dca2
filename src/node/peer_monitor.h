#pragma once

#include <functional>
#include <map>

#include "protocol/peer_messages.h"
#include "rpc/transport.h"

namespace fhv {

// How long a peer that answers echo requests may leave a call unanswered before it counts as failed.
inline constexpr Duration kSlowPeerTimeout = 20s;

// True if a call that failed with `error` after `call_duration` does not show whether a new connection is accepted.
bool is_transient_failure(const Error& error, Duration call_duration);

// Decides whether a peer is unresponsive. There are no heartbeats: a peer is probed only on suspicion, once for all
// volumes.
class PeerMonitor {
 public:
  // `on_result(peer, boot)` gets the peer's current boot, or nullopt if it is unresponsive or its log has stopped.
  using ResultHandler = std::function<void(NodeId, std::optional<BootId>)>;
  PeerMonitor(Store& store, Transport& transport, ResultHandler on_result)
      : store_(store), transport_(transport), on_result_(std::move(on_result)) {}

  // Starts a probe unless one is in progress. The handler is never called before this returns.
  // `has_waiting_client` shortens the time for which the peer's log may stall.
  void suspect_peer(const Member& peer, bool has_waiting_client = false);

  // Sends a probe that fills a packet of any MTU. Fails with `timeout` if it stays unanswered for well over
  // kSlowPeerTimeout. Concurrent calls share one probe, and an answer is reused for some seconds.
  Task<Result<ProbeReply>> probe_with_padding(std::string node_name);

 private:
  Task<> run_padded_probe(std::string node_name, Future<Result<ProbeReply>> answer);
  Task<> run_check(Member peer);
  Task<std::optional<BootId>> probe_peer(const Member& peer);
  Task<> wait_for_probe(const Member& peer, Future<Result<ProbeReply>> answer);

  Store& store_;
  Transport& transport_;
  ResultHandler on_result_;
  std::map<NodeId, Duration> sync_stall_limits_;  // Of the checks in progress.
  std::map<std::string, Future<Result<ProbeReply>>> padded_probes_;
  TaskScope scope_;
};

}  // namespace fhv
