#pragma once

#include <optional>

#include "protocol/methods.h"

namespace fhv {

// What a node does on purpose during a sample, since a host can be slow only under load.
struct SampleLoad {
  std::uint64_t cpu_us_per_second = 0;
  std::uint64_t sync_rate = 0;  // Per second.

  bool operator==(const SampleLoad&) const = default;
};

// What a node has measured during about one second.
struct HealthSample {
  std::uint64_t duration_us = 0;
  // The median time of a small durable write, without the event loop's delays. Absent if the disk is full.
  std::optional<std::uint64_t> sync_latency_us;
  std::uint64_t cpu_time_us = 0;        // In which the event loop ran.
  std::uint64_t starved_time_us = 0;    // In which it had a due timer, and neither ran nor read the index.
  std::uint64_t max_loop_delay_us = 0;  // The longest delay of a timer, for any cause.
  // Per second, of tenants and transfers together.
  std::uint64_t sent_byte_rate = 0;
  std::uint64_t received_byte_rate = 0;
  std::uint64_t work_rate = 0;        // Replication requests, plus one for each 64 KiB of that traffic.
  std::uint64_t usual_work_rate = 0;  // Its mean over the recent seconds with a low latency.
  SampleLoad added_load{};
};

struct SampleHealthRequest {
  static constexpr Method kMethod = Method::sample_health;
  using Reply = HealthSample;
  SampleLoad load{};  // A marked node adds that of its former tenants instead.
};

// A host is slow only if it is worse than its peers' median by this factor.
inline constexpr int kSlownessFactor = 4;
// From this NodeStatus::recent_latency_us on, an orchestrator examines the node's host.
inline constexpr std::uint64_t kSuspectLatencyUs = 4000;
// A disk whose small durable writes take less is marked only if that lasts.
inline constexpr std::uint64_t kGrossSyncLatencyUs = 9000;

}  // namespace fhv
