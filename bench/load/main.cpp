// The tenants of bench/drain. Reads one JSON command per line from standard input, answers each with one line, and
// exits at the end of the input. Times are nanoseconds of CLOCK_MONOTONIC.

#include <iostream>
#include <nlohmann/json.hpp>

#include "io/event_loop.h"
#include "tenant.h"

namespace fhv::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeSpecification, name, kind, address, access_key, secret_key, data_bytes, seed,
                                   mean_iops, burst_iops)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Totals, error_count, wrong_block_count, verified_bytes, messages)

namespace {

using Json = nlohmann::json;
using SegmentOperation = Task<> (Tenant::*)(std::size_t);

constexpr std::size_t kBulkDepth = 16;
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
      co_await process_segments(&Tenant::fill_segment);
    } else if (name == "locate") {
      co_await process_segments(&Tenant::verify_segment, 1);
    } else if (name == "start") {
      for (auto& [volume_name, tenant] : tenants_) tenant.start_load();
    } else if (name == "probe") {
      reply["longest_gaps"] = update_probes(command);
    } else if (name == "stop") {
      reply["samples"] = co_await stop_tenants();
    } else if (name == "verify") {
      totals_.verified_bytes = 0;
      co_await process_segments(&Tenant::verify_segment);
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

  // Connects every volume anew, then applies `operation` to the first `segment_limit` segments of each, interleaved.
  Task<> process_segments(SegmentOperation operation, std::size_t segment_limit = SIZE_MAX) {
    std::vector<std::pair<std::size_t, Tenant*>> queue;
    for (auto next = tenants_.begin(); next != tenants_.end();) {
      auto entry = next;
      std::vector<Task<bool>> connections;
      for (; next != tenants_.end() && connections.size() < kConnectBatchSize; ++next) {
        connections.push_back(next->second.connect_volume());
      }
      for (const bool is_connected : co_await await_all(std::move(connections))) {
        Tenant& tenant = entry++->second;
        for (std::size_t index = 0; is_connected && index < std::min(tenant.get_segment_count(), segment_limit);
             ++index)
          queue.emplace_back(index, &tenant);
      }
    }
    std::ranges::sort(queue, std::greater{}, [](const auto& item) { return item.first; });
    TaskScope workers;
    for (std::size_t index = 0; index < kBulkDepth; ++index) workers.spawn(process_queue(queue, operation));
    co_await workers.join();
  }

  static Task<> process_queue(std::vector<std::pair<std::size_t, Tenant*>>& queue, SegmentOperation operation) {
    while (!queue.empty()) {
      const auto [segment, tenant] = queue.back();
      queue.pop_back();
      co_await (tenant->*operation)(segment);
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
