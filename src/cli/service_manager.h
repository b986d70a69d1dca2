#pragma once

namespace fhv {

// Tells systemd that this process accepts connections, as sd_notify(3) does. Has no effect without $NOTIFY_SOCKET.
void notify_readiness();

}  // namespace fhv
