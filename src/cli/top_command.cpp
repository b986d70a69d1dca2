#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/io_sample.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxNodeNameCount = 2;

double get_sort_value(const VolumeActivity& volume, std::string_view order) {
  if (order == "bytes") return volume.reads.bytes_per_second + volume.writes.bytes_per_second;
  const double request_rate = volume.reads.requests_per_second + volume.writes.requests_per_second;
  if (order == "requests") return request_rate;
  // A volume that completed none of its requests is the slowest.
  if (request_rate == 0) return std::numeric_limits<double>::infinity();
  return static_cast<double>(
      std::max(volume.reads.latency.get_quantile_us(0.99), volume.writes.latency.get_quantile_us(0.99)));
}

Json format_rates(const IoRates& rates) {
  const std::uint64_t count = rates.latency.get_count();
  const auto format_latency = [&](std::uint64_t microseconds) { return count == 0 ? Json() : Json(microseconds); };
  return {{"requests_per_second", rates.requests_per_second},
          {"bytes_per_second", rates.bytes_per_second},
          {"mean_us", format_latency(rates.latency.total_ns / 1000 / std::max<std::uint64_t>(count, 1))},
          {"p50_us", format_latency(rates.latency.get_quantile_us(0.5))},
          {"p99_us", format_latency(rates.latency.get_quantile_us(0.99))},
          {"max_us", format_latency(rates.latency.get_quantile_us(1))}};
}

Json format_activity(const FleetActivity& fleet) {
  Json volumes = Json::array();
  for (const VolumeActivity& volume : fleet.volumes) {
    volumes.push_back({{"name", volume.name},
                       {"tenant", volume.tenant},
                       {"nodes", volume.node_names},
                       {"running_requests", volume.running_count},
                       {"read", format_rates(volume.reads)},
                       {"write", format_rates(volume.writes)}});
  }
  return {{"volumes", std::move(volumes)}, {"missing_nodes", fleet.missing_nodes}};
}

std::string describe_latency(std::uint64_t microseconds) {
  if (microseconds == 0) return "-";
  if (microseconds < 10'000) return fmt::format("{:.2f} ms", static_cast<double>(microseconds) / 1000);
  return format_duration(microseconds * 1us);
}

void print_activity(const FleetActivity& fleet) {
  std::vector<TableRow> rows;
  for (const VolumeActivity& volume : fleet.volumes) {
    TableRow& row = rows.emplace_back(TableRow{volume.name, volume.tenant.empty() ? "-" : volume.tenant});
    for (const IoRates* rates : {&volume.reads, &volume.writes}) {
      row.insert(row.end(), {fmt::format("{:.0f}", rates->requests_per_second),
                             format_size(static_cast<std::uint64_t>(rates->bytes_per_second)) + "/s",
                             describe_latency(rates->latency.get_quantile_us(0.5)),
                             describe_latency(rates->latency.get_quantile_us(0.99))});
    }
    row.insert(row.end(), {std::to_string(volume.running_count), join_names(volume.node_names, kMaxNodeNameCount)});
  }
  print_table(
      {"VOLUME", "TENANT", "READS/S", "READ", "P50", "P99", "WRITES/S", "WRITTEN", "P50", "P99", "RUNNING", "OWNER"},
      rows);
  if (rows.empty()) print_line("No request in this interval.");
  if (!fleet.missing_nodes.empty()) print_line("No figures from " + join_names(fleet.missing_nodes));
}

Task<Status> run_top(const Arguments& arguments, Transport& transport) {
  const bool repeats = !arguments.is_json && !arguments.has_value("--once") && isatty(STDOUT_FILENO) != 0;
  const std::vector<std::string>& names = arguments.get_list("NAME");
  const std::string order = arguments.get_text("--sort");
  while (true) {
    FHV_TRY_VALUE(co_return, fleet, co_await sample_fleet_io(transport, arguments.get_duration("--interval")));
    std::erase_if(fleet.volumes, [&](const VolumeActivity& volume) {
      return (!names.empty() && std::ranges::count(names, volume.name) == 0) ||
             (arguments.has_value("--tenant") && volume.tenant != arguments.get_text("--tenant"));
    });
    std::ranges::sort(fleet.volumes, {}, [&](const VolumeActivity& volume) {
      return std::pair(-get_sort_value(volume, order), std::string_view(volume.name));
    });
    fleet.volumes.resize(std::min<std::uint64_t>(fleet.volumes.size(), arguments.get_number("--rows")));
    if (repeats) std::fputs("\x1b[H\x1b[2J", stdout);  // Clears the terminal.
    if (arguments.is_json) {
      print_json(format_activity(fleet));
    } else {
      print_activity(fleet);
    }
    std::fflush(stdout);
    if (!repeats) co_return Status();
  }
}

const CommandRegistration kTop({
    .name = "top",
    .summary = "Show the busiest volumes, with their rates and their latencies at the owner",
    .parameters =
        {{.name = "NAME", .help = "Only these volumes", .is_repeated = true},
         {.name = "--tenant", .help = "Only this tenant's volumes"},
         {.name = "--sort",
          .help = "What ranks the volumes",
          .default_value = "requests",
          .choices = {"requests", "bytes", "latency"}},
         {.name = "--rows", .help = "The number of volumes", .type = ValueType::integer, .default_value = "20"},
         {.name = "--interval",
          .help = "The period to measure, up to 1m",
          .type = ValueType::duration,
          .default_value = "2s"},
         {.name = "--once", .help = "Print one table, also on a terminal", .type = ValueType::flag}},
    .run = run_with_transport<run_top>,
});

}  // namespace
}  // namespace fhv
