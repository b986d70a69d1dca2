#pragma once

#include <functional>

#include "fleet/view.h"

namespace fhv {

using MaintenanceObserver = std::function<void(const std::vector<std::string>& pending_volume_names)>;

// Starts or ends the maintenance of `node`. The nodes rotate the copies themselves. A start yields once the node is no
// volume's owner or mirror, so that it can be stopped; an end yields once its volumes have two complete copies again.
// A start is refused with `busy` while another member of one of its volumes is silent, incomplete or in maintenance.
// Both fail with `unreachable` if the node stops answering.
Task<Status> set_maintenance(Transport& transport, NodeEntry node, bool is_enabled, MaintenanceObserver observer = {});

}  // namespace fhv
