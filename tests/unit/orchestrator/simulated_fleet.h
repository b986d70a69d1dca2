#pragma once

#include <gtest/gtest.h>

#include "client/client.h"
#include "fleet/intent.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "orchestrator/operations.h"
#include "support/simulated_cluster.h"
#include "volume/block/commands.h"

namespace fhv {

// Production nodes and fleet code on a virtual clock. Each volume holds data_size bytes that depend on its name.
class SimulatedFleet : public testing::Test {
 protected:
  static constexpr std::size_t kDataSize = 256 * kKiB;
  std::size_t data_size = kDataSize;
  NodeOptions node_options;

  void start_cluster(std::size_t node_count, std::size_t rack_count, std::size_t volume_count) {
    caller.reset();
    cluster.reset();
    specs.clear();
    cluster = std::make_unique<SimulatedCluster>(
        SimulatedCluster::Options{.node_count = node_count, .rack_count = rack_count, .node = node_options});
    cluster->start_hosts();
    caller = cluster->create_caller("operator");
    for (std::size_t index = 0; index < volume_count; ++index) specs.push_back(make_spec(fmt::format("v{}", index)));
    for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test"))) {
      ASSERT_TRUE(status) << status.error().message;
    }
    ASSERT_EQ(caller->run_task(access_volumes(true)), volume_count);
  }

  static VolumeSpec make_spec(std::string name) { return {{.name = std::move(name), .size_bytes = kGiB}}; }
  Transport& get_transport() { return caller->get_transport(); }
  FleetView scan() { return caller->run_task(scan_fleet(get_transport())); }
  std::vector<NodeEntry> get_rack(const std::string& rack) { return select_nodes(get_transport(), rack, {}).value(); }

  std::unique_ptr<SimulatedCaller> start_orchestrator(std::string name) {
    std::unique_ptr<SimulatedCaller> process = cluster->create_caller(std::move(name));
    process->spawn(run_process(process->get_transport()));
    return process;
  }

  // Returns the number of roles that live volumes have on `nodes`.
  std::size_t count_roles(const std::vector<NodeEntry>& nodes) {
    std::size_t role_count = 0;
    const FleetView view = scan();
    for (const VolumeView* volume : list_live_volumes(view)) {
      for (const Role role : {Role::owner, Role::mirror, Role::witness}) {
        role_count += std::ranges::count(nodes, get_member(volume->configuration, role).name, &NodeEntry::name);
      }
    }
    return role_count;
  }

  void expect_redundant_data() {
    const FleetView view = scan();
    EXPECT_EQ(list_live_volumes(view).size(), specs.size());
    for (const VolumeView* volume : list_live_volumes(view)) {
      EXPECT_TRUE(is_redundant(*volume)) << volume->configuration.properties.name;
      const Result<VerifyReply> reply = caller->run_task(verify_volume(get_transport(), volume->configuration));
      EXPECT_EQ(reply ? reply->difference : reply.error().message, "");
    }
    EXPECT_EQ(caller->run_task(access_volumes(false)), specs.size());
  }

  // Checks that the rack is empty by cutting its power.
  void expect_drained(const std::string& rack) {
    for (const NodeEntry& node : get_rack(rack)) {
      if (cluster->get_host(node.name).is_running()) cluster->get_host(node.name).crash(false);
    }
    EXPECT_EQ(count_roles(get_rack(rack)), 0);
    expect_redundant_data();
  }

  std::unique_ptr<SimulatedCluster> cluster;
  std::unique_ptr<SimulatedCaller> caller;
  std::vector<VolumeSpec> specs;

  static Task<> run_process(Transport& transport) {
    Reconciler reconciler(transport, {.is_background = true});
    co_await run_orchestrator(reconciler);
  }

  // Writes, or reads and compares, each volume's data. Yields the number of volumes for which that succeeds.
  Task<std::size_t> access_volumes(bool is_write) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
    std::size_t success_count = 0;
    for (const VolumeSpec& spec : specs) {
      std::string data;
      while (data.size() < data_size) data += fmt::format("{} {} ", spec.properties.name, data.size());
      data.resize(data_size);
      const auto volume = co_await client->open_volume(spec.properties.name);
      if (!volume) continue;
      const block::Command command =
          is_write ? block::Command(block::Write{}) : block::Read{.length = static_cast<std::uint32_t>(data_size)};
      const Result<IoReply> reply =
          co_await (*volume)->execute({encode(command), is_write ? Bytes::copy_from(data) : Bytes(), is_write});
      if (reply && (is_write || Bytes::concatenate(reply->data).view() == data)) ++success_count;
    }
    co_return success_count;
  }
};

// The nodes of `Fixture` have no keepers, as among nodes of version 0.4. So two members can choose a successor although
// they reach no other node, and a restarted member always waits for the other two (R13).
template <typename Fixture>
class WithoutKeepers : public Fixture {
 protected:
  WithoutKeepers() { this->node_options.max_keeper_count = 0; }
};

}  // namespace fhv
