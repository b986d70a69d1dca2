#include "orchestrator/host_sample.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

struct Measurements {
  std::uint64_t sync_latency_us = 200;
  std::uint64_t cpu_time_us = 100'000;
  std::uint64_t starved_time_us = 10'000;
  std::uint64_t max_loop_delay_us = 1000;
  std::uint64_t byte_rate = 10'000'000;
  std::uint64_t work_rate = 500;
  std::uint64_t usual_work_rate = 500;
  std::optional<EchoSample> echo = EchoSample{0, 0.0001};

  HostSample make_sample() const {
    return {{{"node",
              {1'000'000, sync_latency_us, cpu_time_us, starved_time_us, max_loop_delay_us, byte_rate, byte_rate,
               work_rate, usual_work_rate}}},
            echo};
  }
};

TEST(HostSample, SeparatesSlowHostsFromBusyOnes) {
  struct TestCase {
    const char* name;
    Measurements host;
    Measurements peer;
    SlowCause expected_cause;
  };
  using enum SlowCause;
  const EchoSample lossy{0.04, 0.0001};
  const TestCase test_cases[] = {
      {"healthy", {}, {}, none},
      {"slow disk", {.sync_latency_us = 10'000}, {}, disk},
      {"slower but harmless disk", {.sync_latency_us = 2000}, {}, none},
      {"slow disks everywhere", {.sync_latency_us = 30'000}, {.sync_latency_us = 10'000}, none},
      {"saturated disk", {.sync_latency_us = 30'000, .work_rate = 8000}, {}, none},
      {"saturated rotating disk",
       {.sync_latency_us = 300'000, .work_rate = 150, .usual_work_rate = 20},
       {.sync_latency_us = 10'000, .work_rate = 20},
       none},
      {"slow disk under its usual high load",
       {.sync_latency_us = 30'000, .work_rate = 8000, .usual_work_rate = 8000},
       {},
       disk},
      {"starved", {.sync_latency_us = 30'000, .starved_time_us = 600'000, .max_loop_delay_us = 20'000}, {}, cpu},
      {"starved for several passes of a sync",
       {.sync_latency_us = 800'000, .starved_time_us = 950'000, .max_loop_delay_us = 190'000},
       {},
       cpu},
      {"slow disk on a starved host",
       {.sync_latency_us = 400'000, .starved_time_us = 400'000, .max_loop_delay_us = 60'000},
       {},
       disk},
      {"slow disk in a starved fleet",
       {.sync_latency_us = 400'000, .starved_time_us = 400'000, .max_loop_delay_us = 60'000},
       {.starved_time_us = 400'000},
       disk},
      {"packet loss on a starved host",
       {.starved_time_us = 400'000, .max_loop_delay_us = 30'000, .echo = lossy},
       {},
       packet_loss},
      {"starved everywhere", {.starved_time_us = 600'000}, {.starved_time_us = 200'000}, none},
      {"starved by its own load", {.cpu_time_us = 500'000, .starved_time_us = 400'000, .work_rate = 5000}, {}, none},
      {"packet loss", {.echo = lossy}, {}, packet_loss},
      {"packet loss at the observer", {.echo = lossy}, {.echo = lossy}, none},
      {"full queue", {.echo = EchoSample{0.04, 0.02}}, {}, none},
      {"small switch buffer", {.byte_rate = 1'000'000'000, .work_rate = 40'000, .echo = lossy}, {}, none},
      {"blocked event loop", {.max_loop_delay_us = 400'000, .echo = lossy}, {}, none},
      {"UDP is blocked", {.echo = std::nullopt}, {}, none},
  };
  for (const TestCase& test_case : test_cases) {
    const std::vector<HostSample> peers(3, test_case.peer.make_sample());
    const std::vector<SlowNode> nodes = find_slow_nodes(test_case.host.make_sample(), peers);
    EXPECT_EQ(nodes.empty() ? none : nodes[0].cause, test_case.expected_cause) << test_case.name;
  }
}

}  // namespace
}  // namespace fhv
