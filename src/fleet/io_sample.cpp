#include "fleet/io_sample.h"

#include <algorithm>
#include <map>

namespace fhv {
namespace {

constexpr Duration kReplyTimeout = 2500ms;

void add_counts(IoRates& rates, const IoCounts& counts, double seconds) {
  rates.requests_per_second += static_cast<double>(counts.latency.get_count()) / seconds;
  rates.bytes_per_second += static_cast<double>(counts.byte_count) / seconds;
  rates.latency.add_histogram(counts.latency);
}

// A node that has only running requests ranks as the slowest.
std::uint64_t get_mean_latency_ns(const VolumeIo& io) {
  const std::uint64_t count = io.reads.latency.get_count() + io.writes.latency.get_count();
  return count == 0 ? UINT64_MAX : (io.reads.latency.total_ns + io.writes.latency.total_ns) / count;
}

}  // namespace

Task<Result<FleetActivity>> sample_fleet_io(Transport& transport, Duration duration) {
  if (duration < 1ms || duration > kMaxIoSampleMs * 1ms) {
    co_return make_error(ErrorCode::invalid_argument, "the interval of {} ms is not between 1 ms and {} s",
                         duration / 1ms, kMaxIoSampleMs / 1000);
  }
  const std::vector<NodeEntry> nodes = transport.list_nodes();
  const SampleIoRequest request{static_cast<std::uint32_t>(duration / 1ms)};
  std::vector<Task<Result<IoSample>>> calls;
  calls.reserve(nodes.size());
  for (const NodeEntry& node : nodes)
    calls.push_back(transport.call(node.name, request, {.timeout = duration + kReplyTimeout}));
  const std::vector<Result<IoSample>> samples = co_await await_all(std::move(calls));

  FleetActivity fleet;
  struct Part {
    std::uint64_t mean_latency_ns;
    std::size_t node_index;
    const VolumeIo* io;
  };
  std::map<std::string_view, std::vector<Part>> parts_by_name;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!samples[index]) {
      fleet.missing_nodes.push_back(nodes[index].name);
      continue;
    }
    for (const VolumeIo& io : samples[index]->volumes)
      parts_by_name[io.name].push_back({get_mean_latency_ns(io), index, &io});
  }
  if (!nodes.empty() && fleet.missing_nodes.size() == nodes.size()) {
    co_return make_error(samples.front().error().code, "no node reported its I/O; {}: {}", nodes.front().name,
                         samples.front().error().message);
  }
  for (auto& [name, parts] : parts_by_name) {
    std::ranges::sort(parts, std::greater(), &Part::mean_latency_ns);
    VolumeActivity& volume = fleet.volumes.emplace_back(VolumeActivity{std::string(name), parts.front().io->tenant});
    for (const Part& part : parts) {
      const double seconds =
          static_cast<double>(std::max<std::uint64_t>(samples[part.node_index]->duration_us, 1)) / 1e6;
      volume.node_names.push_back(nodes[part.node_index].name);
      add_counts(volume.reads, part.io->reads, seconds);
      add_counts(volume.writes, part.io->writes, seconds);
      volume.running_count += part.io->running_count;
    }
  }
  co_return fleet;
}

}  // namespace fhv
