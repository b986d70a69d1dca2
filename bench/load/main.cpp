// The tenants of bench/drain and bench/outage. Reads one JSON command per line from standard input, answers each with
// one line, and exits at the end of the input. Times are nanoseconds of CLOCK_MONOTONIC.

#include <iostream>
#include <nlohmann/json.hpp>

#include "io/event_loop.h"
#include "tenant.h"

namespace fhv::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeSpecification, name, kind, address, access_key, secret_key, data_bytes,
                                   is_aged, has_large_objects, seed, mean_iops, burst_iops)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Totals, arrived_count, ended_count, error_count, wrong_block_count, verified_bytes,
                                   messages)

namespace {

using Json = nlohmann::json;
using RangeOperation = Task<> (Tenant::*)(Tenant::Range);
using RangeQueue = std::vector<std::pair<Tenant*, Tenant::Range>>;

constexpr std::size_t kBulkDepth = 64;
constexpr std::size_t kAgeingDepth = 512;
constexpr std::size_t kConnectBatchSize = 512;

class LoadGenerator {
 public:
  Task<> serve_commands() {
    while (true) {
      const auto line = std::make_shared<std::string>();
      co_await EventLoop::get_current().run_blocking([line] { std::getline(std::cin, *line); });
      if (line->empty()) break;
      Json reply = co_await execute_command(Json::parse(*line));
      reply["totals"] = totals_;
      std::cout << reply.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n' << std::flush;
    }
    tenants_.clear();
  }

 private:
  Task<Json> execute_command(Json command) {
    const std::string name = command.at("command");
    Json reply = Json::object();
    if (name == "fill") {
      for (const VolumeSpecification volume : command.at("volumes")) tenants_.try_emplace(volume.name, volume, totals_);
      co_await process_segments(&Tenant::write_range);
    } else if (name == "age") {
      co_await overwrite_ranges(&Tenant::draw_ageing_ranges);
    } else if (name == "change") {
      const double fraction = command.at("fraction");
      co_await overwrite_ranges([fraction](Tenant& tenant) { return tenant.draw_changed_ranges(fraction); });
    } else if (name == "start") {
      for (auto& [volume_name, tenant] : tenants_) tenant.start_load(command.value("rate_factor", 1.0));
    } else if (name == "request") {
      for (auto& [volume_name, tenant] : tenants_) tenant.start_request();
    } else if (name == "probe") {
      reply["longest_gaps"] = update_probes(command);
    } else if (name == "stop") {
      reply["samples"] = co_await stop_tenants();
    } else if (name == "verify") {
      totals_.verified_bytes = 0;
      co_await process_segments(&Tenant::verify_range);
    }
    co_return reply;
  }

  Json update_probes(const Json& command) {
    Json gaps = Json::object();
    for (const std::string name : command.at("measure")) gaps[name] = tenants_.at(name).take_longest_gap().count();
    for (const std::string name : command.at("stop")) tenants_.at(name).stop_probe();
    for (const std::string name : command.at("start"))
      tenants_.at(name).start_probe(Duration(command.at("interval").get<std::int64_t>()));
    return gaps;
  }

  Task<Json> stop_tenants() {
    for (auto& [name, tenant] : tenants_) {
      tenant.stop_load();
      tenant.stop_probe();
    }
    for (auto& [name, tenant] : tenants_) co_await tenant.join_transfers();
    Json samples = Json::object();
    for (const auto& [name, tenant] : tenants_) {
      for (const Sample& sample : tenant.get_samples()) {
        samples[name].push_back(
            {sample.intended_time.time_since_epoch().count(), sample.send_delay.count(), sample.latency.count()});
      }
    }
    co_return samples;
  }

  // Connects every volume anew, then applies `operation` to all their segments, interleaved.
  Task<> process_segments(RangeOperation operation) {
    RangeQueue queue;
    for (auto next = tenants_.begin(); next != tenants_.end();) {
      auto entry = next;
      std::vector<Task<bool>> connections;
      for (; next != tenants_.end() && connections.size() < kConnectBatchSize; ++next) {
        connections.push_back(next->second.connect_volume());
      }
      for (const bool is_connected : co_await await_all(std::move(connections))) {
        Tenant& tenant = entry++->second;
        if (!is_connected) continue;
        for (const Tenant::Range& segment : tenant.get_segments()) queue.emplace_back(&tenant, segment);
      }
    }
    std::ranges::sort(queue, std::greater{}, [](const auto& item) { return item.second.segment; });
    co_await process_ranges(std::move(queue), operation, kBulkDepth);
  }

  // The order is random across the volumes too, so a node's log interleaves them.
  Task<> overwrite_ranges(const std::function<std::vector<Tenant::Range>(Tenant&)>& draw_ranges) {
    RangeQueue queue;
    for (auto& [name, tenant] : tenants_) {
      for (const Tenant::Range& range : draw_ranges(tenant)) queue.emplace_back(&tenant, range);
    }
    std::ranges::shuffle(queue, std::mt19937_64(queue.size()));
    return process_ranges(std::move(queue), &Tenant::write_range, kAgeingDepth);
  }

  static Task<> process_ranges(RangeQueue queue, RangeOperation operation, std::size_t depth) {
    TaskScope workers;
    for (std::size_t index = 0; index < depth; ++index) workers.spawn(process_queue(queue, operation));
    co_await workers.join();
  }

  static Task<> process_queue(RangeQueue& queue, RangeOperation operation) {
    while (!queue.empty()) {
      const auto [tenant, range] = queue.back();
      queue.pop_back();
      co_await (tenant->*operation)(range);
    }
  }

  Totals totals_;
  std::map<std::string, Tenant> tenants_;
};

}  // namespace
}  // namespace fhv::load

int main() {
  fhv::EventLoop loop;
  fhv::load::LoadGenerator generator;
  loop.run(generator.serve_commands());
}
