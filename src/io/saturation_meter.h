#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "io/scheduler.h"

namespace fhv {

struct HostCounters {
  Instant time;
  std::uint64_t total_cpu_ticks = 0;
  std::uint64_t idle_cpu_ticks = 0;  // Without those that a hypervisor has stolen.
  std::uint64_t retransmission_count = 0;
};

// Parses the texts of /proc/stat and /proc/net/snmp.
std::optional<HostCounters> parse_host_counters(Instant time, std::string_view stat, std::string_view snmp);

// True if the CPUs were mostly busy while TCP lost many packets. Such a host can fall silent for seconds
// (journal/decisions/saturated-hosts.md). A computation causes only the first, and a dead peer only the second.
bool is_saturated_between(const HostCounters& start, const HostCounters& end);

// Compares the calling thread's last two samples, of which it takes at most one a second. Returns false before the
// second, and if /proc does not tell.
bool is_host_saturated();

}  // namespace fhv
