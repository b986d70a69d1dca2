#pragma once

namespace fhv {

// Makes the calling thread yield to the threads that serve tenants. It keeps a quarter of a CPU that it shares with
// one of them, so a drain advances on a busy host.
void lower_thread_priority();
bool has_low_priority();

// Lets the calling thread preempt others when it wakes, which needs no privilege. Its share of the CPU does not change.
void shorten_time_slice();

// Calls sched_yield at most every 50 µs. Long work calls this between its steps: Linux may queue a thread that serves
// tenants behind it although other CPUs are idle, and then switches only at the next tick, up to 4 ms later. It has no
// effect after lower_thread_priority, or without spare CPUs, where each yield would cost the caller a tick.
void yield_cpu_periodically();

}  // namespace fhv
