#include "simulation/name_faults.h"

#include <fmt/ranges.h>

#include "fleet/name_index_builder.h"
#include "fleet/names.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "ownership/bucket_names.h"
#include "simulation/oracle.h"
#include "simulation/reconciler.h"
#include "support/partial_inventory.h"

namespace fhv::simulation {
namespace {

constexpr std::size_t kCallerCount = 3;
constexpr std::size_t kDeadHostCount = 6;
constexpr int kRoundCount = 12;
constexpr const char* kTenant = "tenant";

SimulatedCluster::Options draw_fleet(std::uint64_t seed, std::size_t min_host_count) {
  Simulator random(seed);
  SimulatedCluster::Options options{.seed = random.draw_random(),
                                    .node_count = min_host_count + random.draw_below(11),
                                    .rack_count = 6 + random.draw_below(3)};
  options.network.min_latency = random.draw_duration(20us, 5ms);
  options.network.max_latency = 10 * options.network.min_latency;
  options.network.duplicate_probability = random.draw_chance(0.5) ? 0.02 : 0;
  options.network.reset_probability = random.draw_chance(0.3) ? 0.002 : 0;
  options.store.sync_latency = random.draw_duration(100us, 50ms);
  return options;
}

VolumeSpec make_bucket_spec(std::string name) { return {{std::move(name), VolumeKind::bucket, 0, kTenant}}; }

class NameFaults {
 public:
  NameFaults(std::uint64_t seed, std::size_t min_host_count, Report& report)
      : options_(draw_fleet(seed, min_host_count)), cluster_(options_), report_(report), oracle_(cluster_, report) {}
  ~NameFaults() {
    stop_callers();
    for (SimulatedHost& host : cluster_.hosts) {
      if (host.is_running()) host.crash(false);
    }
  }

  void run_rounds() {
    cluster_.start_hosts();
    {
      const std::unique_ptr<SimulatedCaller> caller = cluster_.create_caller("op");
      while (list_live_buckets().empty())
        std::ignore = caller->run_task(create_volume(caller->get_transport(), make_bucket_spec("first"), "operator"));
    }
    for (const SimulatedHost& host : cluster_.hosts) old_disks_.push_back(host.get_durable_image());
    if (random_.draw_chance(0.5)) start_orchestrator();
    for (std::size_t index = 0; index < kCallerCount; ++index) restart_caller(index);
    for (int round = 0; round < kRoundCount && report_.violation.empty(); ++round) {
      inject_fault();
      random_.run_for(random_.draw_duration(200ms, 40s));
      if (random_.draw_chance(0.6)) end_faults();
      if (random_.draw_chance(0.3)) restart_caller(random_.draw_below(kCallerCount));
      random_.run_for(random_.draw_duration(1ms, 5s));
    }
    end_faults();
    stop_callers();
  }

  void check_dead_hosts() {
    options_.network.reset_probability = 0;
    cluster_.network.set_options(options_.network);
    start_orchestrator();
    random_.run_for(2min);
    stop_callers();
    // Node i is in rack i modulo the rack count.
    const std::size_t first_index = random_.draw_below(options_.node_count / options_.rack_count) * options_.rack_count;
    for (std::size_t index = 0; index < kDeadHostCount; ++index)
      cluster_.hosts[first_index + index].crash(random_.draw_chance(0.5));
    const std::unique_ptr<SimulatedCaller> caller = cluster_.create_caller("op");
    Transport& transport = caller->get_transport();
    const Status listed = caller->run_task(check_listing(transport));
    const Status created = caller->run_task(create_volume(transport, make_bucket_spec("last"), "operator"));
    if (!listed || !created)
      report_.record_violation("six dead hosts stop the names: {}", (listed ? created : listed).error().message);
    for (const auto& [id, name] : list_live_buckets())
      std::ignore = caller->run_task(create_volume(transport, make_bucket_spec(name), "operator"));
    check_bucket_names();
    report_.increment_counter("names.runs");
  }

 private:
  struct Caller {
    std::unique_ptr<PartialInventory> transport;
    std::unique_ptr<SimulatedCaller> process;
  };

  void start_orchestrator() {
    orchestrator_ = cluster_.create_caller("orchestrator");
    orchestrator_->spawn(run_production_reconciler(orchestrator_->get_transport()));
  }

  void stop_callers() {
    orchestrator_.reset();
    for (Caller& caller : callers_) caller.process.reset();
  }

  void restart_caller(std::size_t index) {
    Caller& caller = callers_[index];
    caller.process.reset();
    caller.process = cluster_.create_caller(fmt::format("c{}", index));
    std::set<std::string> omitted_names;
    for (const SimulatedHost& host : cluster_.hosts) {
      if (random_.draw_chance(0.2 * static_cast<double>(index))) omitted_names.insert(host.get_name());
    }
    const bool has_whole_inventory = omitted_names.empty();
    caller.transport = std::make_unique<PartialInventory>(caller.process->get_transport(), std::move(omitted_names));
    caller.process->spawn(run_caller(*caller.transport, has_whole_inventory));
  }

  Task<> run_caller(Transport& transport, bool has_whole_inventory) {
    while (true) {
      co_await sleep_for(random_.draw_duration(10ms, 5s));
      const std::string name = fmt::format("b{}", random_.draw_below(6));
      const std::uint64_t action = random_.draw_below(8);
      if (action < 4) {
        const bool has_dead_hosts = count_stopped_hosts() >= 3;
        const VolumeSpec spec = action == 0 ? VolumeSpec{{name, VolumeKind::block, kMiB}} : make_bucket_spec(name);
        const Status created = co_await create_volume(transport, spec, "operator");
        check_bucket_names();
        if (created) report_.increment_counter(has_dead_hosts ? "names.creations_with_dead_hosts" : "names.creations");
      } else if (action == 4) {
        if (co_await update_name_index(transport, co_await query_nodes(transport, transport.list_nodes()),
                                       {.may_shrink = true, .scanned_entries = std::vector<NameEntry>()}))
          report_.increment_counter("names.forced_rebuilds");
      } else if (action == 5) {
        if (has_whole_inventory) std::ignore = co_await check_listing(transport);
      } else {
        const std::string deleted_name = random_.draw_chance(0.3) ? make_displaced_name(name) : name;
        const Result<LocatedVolume> located = co_await find_volume(transport, deleted_name);
        if (located) std::ignore = co_await delete_volume(transport, deleted_name, "operator", located->id);
      }
    }
  }

  std::map<VolumeId, std::string> list_live_buckets() {
    std::map<VolumeId, std::string> names;
    for (const auto& [id, history] : oracle_.get_volumes()) {
      const VolumeProperties& properties = history.get_latest().properties;
      if (history.is_live() && properties.kind == VolumeKind::bucket) names[id] = get_original_name(properties.name);
    }
    return names;
  }

  // The oracle compares the names of volumes, which differ for a displaced bucket.
  void check_bucket_names() {
    std::set<std::string> names;
    for (const auto& [id, name] : list_live_buckets()) {
      if (!names.insert(name).second) report_.record_violation("bucket name owned twice: {}", name);
    }
  }

  Task<Status> check_listing(Transport& transport) {
    const std::map<VolumeId, std::string> expected = list_live_buckets();
    const Result<std::vector<NameEntry>> listed = co_await list_tenant_buckets(transport, kTenant);
    if (!listed) co_return std::unexpected(listed.error());
    report_.increment_counter("names.listings");
    for (const auto& [id, name] : expected) {
      if (oracle_.get_volumes().at(id).is_live() && std::ranges::count(*listed, name, &NameEntry::name) == 0)
        report_.record_violation("a listing omits a bucket: {}", name);
    }
    co_return Status();
  }

  std::size_t count_stopped_hosts() const {
    return cluster_.hosts.size() - std::ranges::count_if(cluster_.hosts, &SimulatedHost::is_running);
  }

  // The members of one volume, which then hide it, and any further hosts.
  std::set<std::string> draw_hosts() {
    std::set<std::string> names;
    if (random_.draw_chance(0.7)) {
      const Configuration& latest = random_.draw_element(oracle_.get_volumes()).second.get_latest();
      names = {latest.owner.name, latest.mirror.name, latest.witness.name};
    }
    for (std::uint64_t count = random_.draw_below(options_.node_count * 2 / 3); count > 0; --count)
      names.insert(random_.draw_element(cluster_.hosts).get_name());
    return names;
  }

  void inject_fault() {
    std::set<std::string> side = draw_hosts();
    const bool is_partition = random_.draw_chance(0.5);
    log_message(LogLevel::info, "FAULT {} of {}", is_partition ? "partition" : "crash", fmt::join(side, " "));
    if (is_partition) {
      side.insert(fmt::format("c{}", random_.draw_below(kCallerCount)));
      std::vector<std::string> others{"orchestrator", "c0", "c1", "c2"};
      for (const SimulatedHost& host : cluster_.hosts) others.push_back(host.get_name());
      std::erase_if(others, [&](const std::string& name) { return side.contains(name); });
      for (const std::string& inner : side) {
        for (const std::string& outer : others) {
          for (const auto& link : {std::pair(inner, outer), std::pair(outer, inner)}) {
            cluster_.network.block_link(link.first, link.second);
            blocked_links_.push_back(link);
          }
        }
      }
      return;
    }
    for (std::size_t index = 0; index < cluster_.hosts.size(); ++index) {
      SimulatedHost& host = cluster_.hosts[index];
      if (!side.contains(host.get_name()) || !host.is_running()) continue;
      host.crash(random_.draw_chance(0.5));
      if (oracle_.damaged_host != nullptr || !random_.draw_chance(0.1)) continue;
      oracle_.damaged_host = &host;
      host.replace_disk(random_.draw_chance(0.7) ? old_disks_[index] : StoreImage());
      report_.increment_counter("names.lost_disks");
    }
  }

  void end_faults() {
    for (const auto& [from, to] : std::exchange(blocked_links_, {})) cluster_.network.unblock_link(from, to);
    cluster_.start_hosts();
  }

  SimulatedCluster::Options options_;
  SimulatedCluster cluster_;
  Simulator& random_ = cluster_.simulator;
  Report& report_;
  Oracle oracle_;
  std::array<Caller, kCallerCount> callers_;
  std::unique_ptr<SimulatedCaller> orchestrator_;
  std::vector<StoreImage> old_disks_;
  std::vector<std::pair<std::string, std::string>> blocked_links_;
};

}  // namespace

void run_name_faults(std::uint64_t seed, std::size_t min_host_count, Report& report) {
  NameFaults faults(seed, min_host_count, report);
  faults.run_rounds();
  if (report.violation.empty()) faults.check_dead_hosts();
}

}  // namespace fhv::simulation
