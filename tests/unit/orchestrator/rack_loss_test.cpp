// A rack stops responding during the drain of another, on hosts with finite links and CPUs.

#include "simulated_fleet.h"

namespace fhv {
namespace {

class RackLossDuringDrain : public SimulatedFleet {
 protected:
  static constexpr std::size_t kVolumeCount = 1200;
  static constexpr std::size_t kGatewayCount = 4;
  static constexpr std::uint32_t kBlockSize = 4 * kKiB, kBlockCount = 8;
  static constexpr Duration kWriteInterval = 4s;
  static constexpr std::uint64_t kLinkRate = 400'000;
  static constexpr CpuCosts kCpuCosts{.message = 600us, .handshake = 3ms};

  struct Tenant {
    std::string content;
    Duration max_latency{};
    std::size_t error_count = 0;
    bool is_verified = false;
  };

  void SetUp() override {
    cluster = std::make_unique<SimulatedCluster>(
        SimulatedCluster::Options{.node_count = 48, .rack_count = 8, .machine_count = 16});
    cluster->start_hosts();
    caller = cluster->create_caller("operator");
    for (std::size_t index = 0; index < kVolumeCount; ++index) specs.push_back(make_spec(fmt::format("v{}", index)));
    for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test"))) ASSERT_TRUE(status);
    for (std::size_t index = 0; index < kGatewayCount; ++index) {
      SimulatedCaller& gateway = *processes.emplace_back(cluster->create_caller(fmt::format("gateway{}", index)));
      gateway.spawn(run_gateway(gateway.get_transport(), index));
    }
    ASSERT_TRUE(cluster->simulator.run_until([&] { return tenants.size() == kVolumeCount; }, 60s));
    processes.push_back(start_orchestrator("orchestrator"));
    cluster->simulator.run_for(kWriteInterval);
    initial_view = scan();
    for (const SimulatedHost& host : cluster->hosts) {
      cluster->network.set_link_rate(host.get_name(), kLinkRate);
      cluster->network.set_cpu_costs(host.get_name(), kCpuCosts);
    }
  }
  void TearDown() override { processes.clear(); }

  Task<> run_gateway(Transport& transport, std::size_t first_index) {
    const std::unique_ptr<Client> client = create_client(transport, {60s});
    TaskScope writers;
    for (std::size_t index = first_index; index < kVolumeCount; index += kGatewayCount) {
      const std::shared_ptr<VolumeClient> volume = (co_await client->open_volume(specs[index].properties.name)).value();
      Tenant& tenant = tenants[volume->get_configuration().volume];
      co_await write_blocks(*volume, tenant, 0, kBlockCount);
      writers.spawn(run_tenant(volume, tenant));
    }
    co_await writers.join();
  }

  static Task<> write_blocks(VolumeClient& volume, Tenant& tenant, std::uint64_t first_block, std::size_t block_count) {
    std::string data = fmt::format("{:016x}", draw_random());
    while (data.size() < block_count * kBlockSize) data += data;
    tenant.content.replace(first_block * kBlockSize, data.size(), data);
    const block::Command command = block::Write{.offset = first_block * kBlockSize};
    if (!co_await volume.execute({encode(command), Bytes::copy_from(data), true})) ++tenant.error_count;
  }

  Task<> run_tenant(std::shared_ptr<VolumeClient> volume, Tenant& tenant) {
    const std::shared_ptr<void> hold = volume->hold_open(HoldMode::open);
    co_await sleep_for(Duration(draw_random() % kWriteInterval.count()));
    while (!is_stopping) {
      const Instant start_time = get_time();
      co_await write_blocks(*volume, tenant, draw_random() % kBlockCount, 1);
      tenant.max_latency = std::max(tenant.max_latency, get_time() - start_time);
      co_await sleep_for(kWriteInterval - (get_time() - start_time) % kWriteInterval);
    }
    const Result<IoReply> reply =
        co_await volume->execute({encode(block::Command(block::Read{.length = kBlockCount * kBlockSize}))});
    tenant.is_verified = reply && Bytes::concatenate(reply->data).view() == tenant.content;
    ++stopped_count;
  }

  std::size_t count_members_in(const Configuration& configuration, const std::string& rack) const {
    return std::ranges::count_if(std::array{Role::owner, Role::mirror, Role::witness}, [&](Role role) {
      return initial_view.nodes.find_node(get_member(configuration, role).name)->entry.rack == rack;
    });
  }

  // Runs the simulation for `duration`, and returns the fleet's requests per second.
  std::uint64_t measure_request_rate(Duration duration) {
    const std::uint64_t initial_count = cluster->network.get_request_count();
    cluster->simulator.run_for(duration);
    return (cluster->network.get_request_count() - initial_count) / (duration / 1s);
  }

  void run_outage(bool does_rack_return) {
    const std::uint64_t normal_request_rate = measure_request_rate(kWriteInterval);
    SimulatedCaller& command = *processes.emplace_back(cluster->create_caller("command"));
    command.spawn(run_drain(command.get_transport()));
    cluster->simulator.run_for(4s);
    for (const NodeEntry& node : get_rack("r1")) cluster->get_host(node.name).get_process().freeze(false);
    const std::size_t pending_count_at_fault = pending_count;
    const std::uint64_t outage_request_rate = measure_request_rate(30s);
    fmt::print("{} and {} requests/s before and in the outage; pending volumes fell from {} to {}\n",
               normal_request_rate, outage_request_rate, pending_count_at_fault, pending_count);
    EXPECT_LT(outage_request_rate, 10 * kVolumeCount / (kWriteInterval / 1s));
    EXPECT_LT(pending_count, pending_count_at_fault * 3 / 4);
    if (does_rack_return) {
      for (const NodeEntry& node : get_rack("r1")) cluster->get_host(node.name).get_process().resume();
      cluster->simulator.run_for(20s);
    }
    ASSERT_TRUE(cluster->simulator.run_until([&] { return drain_status.has_value(); }, 120s));
    EXPECT_TRUE(*drain_status) << drain_status->error().message;
    is_stopping = true;
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), kGiB);
    ASSERT_TRUE(cluster->simulator.run_until([&] { return stopped_count == kVolumeCount; }, 120s));
    check_volumes();
  }

  Task<> run_drain(Transport& transport) {
    drain_status = co_await drain_nodes(transport, get_rack("r0"), {},
                                        [this](const Progress& progress) { pending_count = progress.pending_count; });
  }

  void check_volumes() {
    const FleetView view = scan();
    std::size_t failed_count = 0, remaining_role_count = 0, false_failover_count = 0;
    Duration max_latency{}, max_unrelated_latency{};
    for (const auto& [id, tenant] : tenants) {
      const Configuration& before = initial_view.volumes.at(id).configuration;
      const Configuration& after = view.volumes.at(id).configuration;
      failed_count += tenant.error_count > 0 || !tenant.is_verified ? 1 : 0;
      remaining_role_count += count_members_in(after, "r0");
      max_latency = std::max(max_latency, tenant.max_latency);
      if (count_members_in(before, "r0") + count_members_in(before, "r1") > 0) continue;
      max_unrelated_latency = std::max(max_unrelated_latency, tenant.max_latency);
      false_failover_count += after.generation != before.generation ? 1 : 0;
    }
    fmt::print("longest write: {} ms; of a volume outside both racks: {} ms\n", max_latency / 1ms,
               max_unrelated_latency / 1ms);
    EXPECT_EQ(failed_count, 0);
    EXPECT_EQ(remaining_role_count, 0);
    EXPECT_EQ(false_failover_count, 0);
    EXPECT_LT(max_latency / 1ms, 4000);
    EXPECT_LT(max_unrelated_latency / 1ms, 1000);
  }

  FleetView initial_view;
  std::map<VolumeId, Tenant> tenants;
  std::vector<std::unique_ptr<SimulatedCaller>> processes;
  std::optional<Status> drain_status;
  std::size_t pending_count = 0;
  std::size_t stopped_count = 0;
  bool is_stopping = false;
};

TEST_F(RackLossDuringDrain, RackReturnsAfterThirtySeconds) { run_outage(/*does_rack_return=*/true); }

TEST_F(RackLossDuringDrain, RackNeverReturns) { run_outage(/*does_rack_return=*/false); }

}  // namespace
}  // namespace fhv
