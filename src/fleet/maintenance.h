#pragma once

#include <functional>

#include "fleet/view.h"

namespace fhv {

using MaintenanceObserver = std::function<void(const std::vector<std::string>& pending_volume_names)>;

// Starts or ends the maintenance of `nodes`. The nodes rotate the copies themselves. A start yields once they are no
// volume's owner or mirror, and the orchestrators have had time to see that, so that they can be stopped; an end yields
// once their volumes have two complete copies again. A start is refused with `busy` while another member of one of
// their volumes is unresponsive, incomplete, in maintenance or among `nodes`. It awaits the creation of a volume with a
// copy on them, and fails with `unknown` if the other copy keeps refusing to take over, or another member becomes
// unavailable. Both fail with `unreachable` if a node stops answering, and with `io_error` if another call reverses the
// intent.
Task<Status> set_maintenance(Transport& transport, std::vector<NodeEntry> nodes, bool is_enabled,
                             MaintenanceObserver observer = {});

}  // namespace fhv
