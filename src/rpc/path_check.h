#pragma once

#include "io/stream.h"

namespace fhv {

// Yields true if the network drops the packets of `socket` although it carries a new connection to `address`, as after
// a firewall has lost its state. Yields false as soon as the socket has no retransmission pending. It opens one
// connection at a time, at doubling intervals, and sends nothing on it.
Task<bool> is_connection_dropped(const Stream& socket, std::string address);

}  // namespace fhv
