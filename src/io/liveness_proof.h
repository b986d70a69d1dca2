#pragma once

#include <functional>
#include <memory>

#include "io/peer_watch.h"

namespace fhv {

enum class ProbeKind : std::uint8_t {
  required,
  acceleration,  // Linux delays the acknowledgement of one small segment by 40 ms, but not that of two.
};

// Queues one byte of output, or returns false if the protocol has none to send. `required` can also succeed because
// other output is still queued.
using ProbeSender = std::function<bool(ProbeKind)>;

// Proves that the peer of a TCP socket had not closed it at a given time. The absence of a FIN is no proof, since the
// network can delay or drop it. The acknowledgement of a byte that was written after that time is one, since a closed
// socket answers new data with a reset (RFC 1122, 4.2.2.13).
class LivenessProof {
 public:
  struct Unlocker {
    void operator()(LivenessProof* proof) const;
  };
  // The right to send probes. A protocol has only a few bytes for them between two replies, so one request keeps this
  // until it ends. The others rely on its probes and its reply.
  using ProbeLock = std::unique_ptr<LivenessProof, Unlocker>;

  // `watch` must outlive this, and this must outlive its lock.
  LivenessProof(PeerWatch& watch, ProbeSender send_probe) : watch_(watch), send_probe_(std::move(send_probe)) {}
  LivenessProof(const LivenessProof&) = delete;

  // Yields true once the peer has acknowledged a byte that was written after the call, which has no time limit. Yields
  // false if the connection ends first, or if no byte can be sent for 5 s. It acquires `lock` in order to send one.
  Task<bool> await_proof(ProbeLock& lock);

 private:
  PeerWatch& watch_;
  const ProbeSender send_probe_;
  bool is_locked_ = false;
  Signal progress_;  // The lock was released, or its holder got an acknowledgement.
};

}  // namespace fhv
