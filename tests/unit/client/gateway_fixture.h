#pragma once

#include <gtest/gtest.h>

#include "client/client.h"
#include "fleet/intent.h"
#include "fleet/move.h"
#include "orchestrator/operations.h"
#include "support/simulated_cluster.h"
#include "volume/block/commands.h"

namespace fhv {

// Counts the calls that a process starts, including those that never reach their node.
class CountingTransport final : public Transport {
 public:
  explicit CountingTransport(Transport& transport) : transport_(transport) {}

  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override {
    ++call_counts[static_cast<Method>(method)];
    called_nodes.insert(node_name);
    if (is_offline) return Future<Result<Bytes>>::make_ready(make_error(ErrorCode::unreachable, "no route"));
    return transport_.start_call(node_name, method, std::move(body), options);
  }
  void disconnect(const std::string& node_name) override { transport_.disconnect(node_name); }
  std::vector<NodeEntry> list_nodes() override { return transport_.list_nodes(); }

  std::size_t count_control_calls() const {
    std::size_t total = 0;
    for (const auto& [method, count] : call_counts) total += method == Method::io ? 0 : count;
    return total;
  }
  void reset_counts() {
    call_counts.clear();
    called_nodes.clear();
  }

  std::map<Method, std::size_t> call_counts;
  std::set<std::string> called_nodes;
  bool is_offline = false;  // Every call fails at once.

 private:
  Transport& transport_;
};

// A gateway with the disks d0, d1, ..., whose owner is n0, whose mirror is n1 and whose witness is n2.
class GatewayFixture : public testing::Test {
 protected:
  explicit GatewayFixture(std::size_t node_count) : cluster({.node_count = node_count, .rack_count = node_count}) {
    cluster.start_hosts();
  }
  ~GatewayFixture() override {
    if (!gateway) return;
    gateway->cancel_tasks();
    close_client();
  }

  void create_disks(std::size_t count) {
    const std::vector<NodeEntry>& nodes = cluster.network.get_inventory();
    cluster.network.set_inventory("operator", {nodes.begin(), nodes.begin() + 3});
    for (std::size_t index = 0; index < count; ++index) {
      const VolumeSpec spec{{.name = fmt::format("d{}", index), .size_bytes = kMiB}, "n0", "n1"};
      ASSERT_TRUE(admin->run_task(create_volume(admin->get_transport(), spec, "test")));
    }
    cluster.network.set_inventory("operator", nodes);
  }

  void open_disks(std::size_t count) {
    create_disks(count);
    for (std::size_t index = 0; index < count; ++index)
      disks.push_back(gateway->run_task(client->open_volume(fmt::format("d{}", index))).value());
    start_writes();
    wait_for_writes();
    transport.reset_counts();
  }

  void drain_node(const std::string& name, bool is_erased) {
    const std::vector<NodeEntry> nodes = select_nodes(admin->get_transport(), "", {name}).value();
    const Status status = admin->run_task(drain_nodes(admin->get_transport(), nodes, {}, {}));
    ASSERT_TRUE(status) << status.error().message;
    if (is_erased) cluster.get_host(name).crash(/*loses_power=*/false);
  }

  void close_client() {
    const ProcessContext context(gateway->get_process());
    holds.clear();
    disks.clear();
    client.reset();
  }

  // Starts one write to each disk, evenly spread over `period`.
  void start_writes(Duration period = {}) {
    for (std::size_t index = 0; index < disks.size(); ++index)
      gateway->spawn(write_disk(*disks[index], period * index / disks.size()));
  }

  // Returns the time until the last one has ended.
  Duration wait_for_writes() {
    const Instant start_time = cluster.simulator.get_time();
    while (pending_write_count > 0 && cluster.simulator.get_time() < start_time + 10min) cluster.simulator.run_for(1ms);
    EXPECT_EQ(pending_write_count, 0);
    return cluster.simulator.get_time() - start_time;
  }

  SimulatedCluster cluster;
  std::unique_ptr<SimulatedCaller> admin = cluster.create_caller("operator");
  std::unique_ptr<SimulatedCaller> gateway = cluster.create_caller("gateway");
  CountingTransport transport{gateway->get_transport()};
  std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = 5min});
  std::vector<std::shared_ptr<VolumeClient>> disks;
  std::vector<std::shared_ptr<void>> holds;
  std::size_t pending_write_count = 0;

 private:
  Task<> write_disk(VolumeClient& disk, Duration delay) {
    ++pending_write_count;
    co_await sleep_for(delay);
    const IoCall call{encode(block::Command{block::Write{}}), Bytes::copy_from(std::string(4096, 'x')), true};
    const Result<IoReply> reply = co_await disk.execute(call);
    EXPECT_TRUE(reply) << reply.error().message;
    --pending_write_count;
  }
};

}  // namespace fhv
