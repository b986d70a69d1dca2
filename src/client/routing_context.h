#pragma once

#include "client/lease_sessions.h"
#include "client/limited_traffic.h"
#include "client/locator.h"
#include "client/node_poller.h"
#include "client/path_prober.h"

namespace fhv {

// What the volumes of one client share, so that its traffic is bounded per node. It must outlive them.
struct RoutingContext {
  Transport& transport;
  Locator locator{transport};
  NodePoller poller{transport};
  PathProber path_prober{transport};
  LeaseSessions leases{transport};
  LimitedTraffic limited_traffic{};
};

}  // namespace fhv
