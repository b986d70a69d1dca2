#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/peer_messages.h"
#include "rpc/transport.h"

namespace fhv {

// How long a host counts as saturated after it was last reported so.
inline constexpr Duration kSaturationLifetime = 20s;

// True if a call that failed with `error` after `call_duration` does not show whether a new connection is accepted.
bool is_transient_failure(const Error& error, Duration call_duration);

// Decides whether a peer is unresponsive. There are no heartbeats: a peer is probed only on suspicion, once for all
// volumes.
class PeerMonitor {
 public:
  struct Verdict {
    Member peer;
    std::optional<BootId> boot;  // The current one, or nullopt if the peer is unresponsive or its log has stopped.
    bool is_silent = false;      // It has not even refused a connection.
  };
  using ResultHandler = std::function<void(const Verdict&)>;
  PeerMonitor(Store& store, Transport& transport, ResultHandler on_result, std::function<bool(NodeId)> is_banned)
      : store_(store), transport_(transport), on_result_(std::move(on_result)), is_banned_(std::move(is_banned)) {}

  // Starts a probe unless one is in progress. The handler is never called before this returns.
  // `witness` is that of the volume, and is asked to probe a silent peer too. `has_waiting_client` shortens the time
  // for which the peer's log may stall.
  void suspect_peer(const Member& peer, const Member& witness, bool has_waiting_client);
  // Checks a peer that no volume suspects yet, without calling the handler. Like any check that finds the peer silent,
  // it shortens the later ones until the peer answers again.
  // Yields whether the peer is silent.
  Task<bool> anticipate_verdict(Member peer, Member witness);
  bool is_silent(NodeId peer) const { return silent_peers_.contains(peer); }

  // These let a peer stay silent for longer, unless the rest of its rack is silent too.
  void record_saturation(NodeId peer);
  bool is_saturated(NodeId peer) const;
  void record_own_saturation() { own_saturation_end_ = get_time() + kSaturationLifetime; }

  // For a peer that has left a call unanswered. Yields once a node answers under its name, with Verdict::boot,
  // and with nullopt at `deadline` or the peer's ban. All callers share one series of probes.
  Task<std::optional<BootId>> wait_for_answer(Member peer, Instant deadline = Instant::max());

  // Sends a probe that fills a packet of any MTU. Fails with `timeout` if it stays unanswered for 30 s in which small
  // probes are answered. Concurrent calls share one probe, and its result is reused for some seconds.
  Task<Result<ProbeReply>> probe_with_padding(std::string node_name);

  // Returns a probe of `node_name` that is in progress, or that ended within the last half second. It causes no
  // verdict.
  Future<Result<ProbeReply>> share_probe(const std::string& node_name);

 private:
  struct Check {
    bool is_anticipated = true;
    bool has_waiting_client = false;
    std::vector<std::string> witness_names;
    Future<Done> ended;
  };
  struct Watch {
    Future<std::optional<BootId>> boot;
  };

  Task<> run_padded_probe(std::string node_name, Future<Result<ProbeReply>> answer);
  Task<> run_shared_probe(std::string node_name, Future<Result<ProbeReply>> answer);
  Check& start_check(const Member& peer, const Member& witness);
  Task<> remember_silence(Member peer);
  Task<> run_check(Member peer, const Check& check);
  Task<> wait_for_probe(const Member& peer, const Check& check, Future<Result<ProbeReply>> answer);
  Task<> run_watch(Member peer, const std::shared_ptr<Watch>& watch);
  std::optional<BootId> evaluate_reply(const Member& peer, const Result<ProbeReply>& reply, Duration stall_limit) const;

  Store& store_;
  Transport& transport_;
  ResultHandler on_result_;
  std::function<bool(NodeId)> is_banned_;
  std::map<NodeId, Check> checks_;
  std::map<NodeId, std::shared_ptr<Watch>> watches_;  // Each waiting caller holds another reference.
  std::set<NodeId> unresponsive_peers_;               // By their last verdicts, of which only the first is logged.
  std::set<NodeId> silent_peers_;                     // By a recent verdict, and every probe since.
  std::map<NodeId, Instant> saturation_ends_;
  Instant own_saturation_end_ = Instant::min();
  Instant next_padded_probe_time_;
  std::map<std::string, Future<Result<ProbeReply>>> padded_probes_;
  std::map<std::string, Future<Result<ProbeReply>>> shared_probes_;
  TaskScope scope_;
};

}  // namespace fhv
