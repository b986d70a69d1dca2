#pragma once

namespace fhv {

// Makes the calling thread yield to the threads that serve tenants. It keeps a quarter of a CPU that it shares with
// one of them, so a drain advances on a busy host.
void lower_thread_priority();

}  // namespace fhv
