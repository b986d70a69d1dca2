#include "io/saturation_meter.h"

#include <gtest/gtest.h>

#include <fstream>

#include "io/file.h"

namespace fhv {
namespace {

constexpr std::string_view kSnmp =
    "Ip: Forwarding DefaultTTL\nIp: 1 64\n"
    "Tcp: RtoAlgorithm MaxConn OutSegs RetransSegs InErrs\nTcp: 1 -1 9000 77 3\n";

TEST(SaturationMeter, CountsStolenTimeAsBusyAndGuestTimeOnce) {
  const HostCounters counters = parse_host_counters({}, "cpu  1 2 4 8 16 32 64 128 256 512", kSnmp).value();
  EXPECT_EQ(counters.total_cpu_ticks, 255);
  EXPECT_EQ(counters.idle_cpu_ticks, 24);
  EXPECT_EQ(counters.retransmission_count, 77);
}

TEST(SaturationMeter, RejectsIncompleteFiles) {
  EXPECT_FALSE(parse_host_counters({}, "cpu  1 2 4", kSnmp));
  EXPECT_FALSE(parse_host_counters({}, "cpu  1 2 4 8 16 32 64 128", "Tcp: OutSegs RetransSegs\nTcp: 1\n"));
  EXPECT_FALSE(parse_host_counters({}, "", ""));
}

TEST(SaturationMeter, ParsesTheFilesOfThisKernel) {
  std::string cpu_line;
  std::getline(std::ifstream("/proc/stat"), cpu_line);
  EXPECT_TRUE(parse_host_counters({}, cpu_line, read_small_file("/proc/net/snmp", 64 * kKiB).value()));
}

TEST(SaturationMeter, NeedsBothBusyCpusAndRetransmissions) {
  const auto is_saturated = [](std::uint64_t idle_ticks, std::uint64_t retransmission_count) {
    return is_saturated_between({}, {Instant() + 2s, 800, idle_ticks, retransmission_count});
  };
  EXPECT_TRUE(is_saturated(40, 1000));
  EXPECT_FALSE(is_saturated(400, 1000));
  EXPECT_FALSE(is_saturated(0, 50));
}

}  // namespace
}  // namespace fhv
