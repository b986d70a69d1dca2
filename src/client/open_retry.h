#pragma once

#include "client/client.h"
#include "client/shared_backoff.h"

namespace fhv {

// Repeats `open_volume()` for up to `timeout` while it fails with `unreachable`, so that a first request for a volume
// waits for an outage as long as later ones do.
template <typename Function>
Task<Result<std::shared_ptr<VolumeClient>>> retry_while_unreachable(Duration timeout, Function open_volume) {
  const Instant deadline = get_time() + timeout;
  for (SharedBackoff backoff;;) {
    auto volume = co_await open_volume();
    if (volume || volume.error().code != ErrorCode::unreachable || get_time() >= deadline) co_return volume;
    backoff.record_failure(100ms, 4s);
    co_await backoff.wait_for_turn(deadline);
  }
}

}  // namespace fhv
