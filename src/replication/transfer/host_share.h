#pragma once

#include "protocol/peer_messages.h"
#include "replication/transfer/pull_window.h"
#include "rpc/transport.h"

namespace fhv {

// A repair weighs this many times as much as all transfers that compete with it.
inline constexpr double kRepairWeight = 16;

// The parameters are those of PullWindow::set_share.
using ShareObserver = std::function<void(double share, std::uint64_t sibling_rate, TenantLoad tenant_load)>;

// The nodes of a host are processes that share one link. While this runs, it polls the host's other nodes, and gives
// `set_share` this node's share of the link. `get_state` describes this node.
Task<> run_host_share(Transport& transport, std::string node_name, std::function<WindowState()> get_state,
                      ShareObserver set_share);

}  // namespace fhv
