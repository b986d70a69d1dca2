#pragma once

#include "rpc/transport.h"

namespace fhv {

// A thread of low priority with an event loop and a transport of its own. A transport without threads, such as the
// simulator's, calls each function at once instead. The destructor waits for the functions that have been posted.
class TransportThread {
 public:
  virtual ~TransportThread() = default;

  // Calls `function` on the thread, in the order of the calls.
  virtual void post(std::move_only_function<void(Transport&)> function) = 0;
  // For the thread. Calls `function` on the event loop that started it, which may have destroyed this object by then.
  virtual void post_reply(std::move_only_function<void()> function) = 0;
  // For the thread. As ThreadLoadMeter::measure_load.
  virtual double measure_load(Instant now) = 0;
};

// `open_transport` is called on the thread, and `on_stop` by the result's destructor. Returns nullptr if the process
// lacks descriptors.
std::unique_ptr<TransportThread> start_transport_thread(
    std::move_only_function<std::unique_ptr<Transport>()> open_transport, std::move_only_function<void()> on_stop);

}  // namespace fhv
