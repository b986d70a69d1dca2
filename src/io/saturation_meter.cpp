#include "io/saturation_meter.h"

#include <fstream>
#include <sstream>

#include "io/file.h"

namespace fhv {
namespace {

constexpr Duration kMinSampleInterval = 1s;
constexpr std::uint64_t kMaxIdlePercent = 25;
constexpr std::int64_t kMinRetransmissionsPerSecond = 100;

std::optional<std::uint64_t> find_retransmission_count(std::string_view snmp) {
  // One line of each protocol has the names of its counters, and the next their values.
  const std::size_t start = snmp.find("Tcp: ");
  if (start == std::string_view::npos) return std::nullopt;
  std::istringstream values{std::string(snmp.substr(start))};
  std::string header;
  std::getline(values, header);
  std::istringstream names(header);
  for (std::string name, skipped_value; names >> name; values >> skipped_value) {
    if (std::uint64_t count = 0; name == "RetransSegs" && values >> count) return count;
  }
  return std::nullopt;
}

}  // namespace

std::optional<HostCounters> parse_host_counters(Instant time, std::string_view stat, std::string_view snmp) {
  constexpr int kIdleColumn = 3, kIoWaitColumn = 4, kStealColumn = 7;
  const std::optional<std::uint64_t> retransmission_count = find_retransmission_count(snmp);
  std::istringstream columns{std::string(stat)};
  if (std::string label; !(columns >> label) || label != "cpu" || !retransmission_count) return std::nullopt;
  HostCounters counters{.time = time, .retransmission_count = *retransmission_count};
  for (int column = 0; column <= kStealColumn; ++column) {
    std::uint64_t tick_count = 0;
    if (!(columns >> tick_count)) return std::nullopt;
    counters.total_cpu_ticks += tick_count;
    if (column == kIdleColumn || column == kIoWaitColumn) counters.idle_cpu_ticks += tick_count;
  }
  return counters;
}

bool is_saturated_between(const HostCounters& start, const HostCounters& end) {
  const auto retransmission_count = static_cast<std::int64_t>(end.retransmission_count - start.retransmission_count);
  return 100 * (end.idle_cpu_ticks - start.idle_cpu_ticks) <
             kMaxIdlePercent * (end.total_cpu_ticks - start.total_cpu_ticks) &&
         retransmission_count * 1s >= kMinRetransmissionsPerSecond * (end.time - start.time);
}

bool is_host_saturated() {
  thread_local std::optional<HostCounters> previous;
  thread_local Instant next_sample_time = Instant::min();
  thread_local bool is_saturated = false;
  if (get_time() < next_sample_time) return is_saturated;
  next_sample_time = get_time() + kMinSampleInterval;
  std::string cpu_line;
  std::getline(std::ifstream("/proc/stat"), cpu_line);
  const std::optional<HostCounters> current =
      parse_host_counters(get_time(), cpu_line, read_small_file("/proc/net/snmp", 64 * kKiB).value_or(""));
  is_saturated = previous && current && is_saturated_between(*previous, *current);
  previous = current;
  return is_saturated;
}

}  // namespace fhv
