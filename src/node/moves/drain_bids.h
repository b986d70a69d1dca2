#pragma once

#include "rpc/transport.h"

namespace fhv {

void add_drain_bid_handler(Dispatcher& dispatcher);

}  // namespace fhv
