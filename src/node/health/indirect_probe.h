#pragma once

// A third node's view of a peer that answers no echo request of this one.

#include "protocol/echo_messages.h"
#include "rpc/transport.h"

namespace fhv {

struct IndirectProbe {
  enum class Finding : std::uint8_t {
    unanswered,   // The third node is silent too, so the fault may be this node's.
    congested,    // It hears the peer, and loses or delays packets to the peer or to this node.
    partitioned,  // Both of its paths are healthy, so only the direct one has failed.
    silent,       // It does not hear the peer either, or its version cannot tell.
  };
  Finding finding = Finding::unanswered;
  bool is_udp_blocked = false;  // The third node has answered the call, but no echo request.

  bool is_peer_heard() const { return finding == Finding::congested || finding == Finding::partitioned; }
};

// Sends echo requests for up to 0.2 s.
Task<bool> is_echo_answered(Transport& transport, std::string node_name);

// Sends kEchoSeriesLength echo requests, and yields the number of timely answers after 0.65 s.
Task<std::uint32_t> count_echoes(Transport& transport, std::string node_name);

Task<IndirectProbe> probe_indirectly(Transport& transport, std::string peer_name, std::string third_name);

}  // namespace fhv
