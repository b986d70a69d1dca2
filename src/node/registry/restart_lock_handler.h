#pragma once

#include "rpc/transport.h"

namespace fhv {

void add_restart_lock_handler(Dispatcher& dispatcher);

}  // namespace fhv
