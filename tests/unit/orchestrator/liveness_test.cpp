// Failures that are not crashes, with the default timeouts on a virtual clock.

#include "fleet/maintenance.h"
#include "simulated_fleet.h"

namespace fhv {
namespace {

class Liveness : public SimulatedFleet {
 protected:
  Configuration get_configuration() { return scan().volumes.begin()->second.configuration; }

  void block_both_directions(const std::string& first, const std::string& second) {
    cluster->network.block_link(first, second);
    cluster->network.block_link(second, first);
  }

  std::uint64_t count_transferred_bytes() {
    std::uint64_t byte_count = 0;
    for (const NodeView& node : scan().nodes) byte_count += node.status ? node.status->transfer_bytes_received : 0;
    return byte_count;
  }
};

// A client without a retry timeout.
class Tenant {
 public:
  explicit Tenant(SimulatedCluster& cluster) : caller_(cluster.create_caller("tenant")) {
    const ProcessContext context(caller_->get_process());
    client_ = create_client(caller_->get_transport(), {});
  }
  ~Tenant() {
    const ProcessContext context(caller_->get_process());
    client_.reset();
  }

  // Returns the duration of one write, or Duration::max() if it failed.
  Duration measure_write() { return caller_->run_task(run_write()); }

 private:
  Task<Duration> run_write() {
    const Instant start_time = get_time();
    const auto volume = co_await client_->open_volume("v0");
    if (!volume) co_return Duration::max();
    const block::Command command = block::Write{.offset = kMiB};
    const Result<IoReply> reply =
        co_await (*volume)->execute({encode(command), Bytes::copy_from(std::string(4096, 'x')), true});
    co_return reply ? get_time() - start_time : Duration::max();
  }

  std::unique_ptr<SimulatedCaller> caller_;
  std::unique_ptr<Client> client_;
};

TEST_F(Liveness, ClientThatIsCutOffFromTheOwnerUsesEitherOtherMemberUntilThePartitionEnds) {
  for (const Role remaining_role : {Role::mirror, Role::witness}) {
    start_cluster(4, 4, 1);
    const Configuration configuration = get_configuration();
    Tenant tenant(*cluster);
    ASSERT_LT(tenant.measure_write(), 1s);
    block_both_directions("tenant", configuration.owner.name);
    EXPECT_LT(tenant.measure_write(), 3s);
    EXPECT_LT(tenant.measure_write(), 10ms);
    block_both_directions("tenant",
                          remaining_role == Role::mirror ? configuration.witness.name : configuration.mirror.name);
    EXPECT_LT(tenant.measure_write(), 3s);
    EXPECT_LT(tenant.measure_write(), 10ms);

    cluster->network.unblock_link("tenant", configuration.owner.name);
    cluster->network.unblock_link(configuration.owner.name, "tenant");
    for (int count = 0; count < 10; ++count) {
      cluster->simulator.run_for(1s);
      EXPECT_LT(tenant.measure_write(), 10ms);
    }
    block_both_directions("tenant", get_member(configuration, remaining_role).name);
    EXPECT_LT(tenant.measure_write(), 10ms);
    EXPECT_EQ(get_configuration().generation, configuration.generation);
  }
}

Task<std::vector<ErrorCode>> relay_as_tenant(Transport& transport, Configuration configuration, StoreImage image) {
  MemoryStore store({}, std::move(image));
  const auto node = co_await start_node({.name = configuration.witness.name}, store, transport);
  const Dispatcher& dispatcher = node.value()->get_dispatcher();
  const Identity identity{.name = "tenant", .volumes = {"other"}};
  const RelayIoRequest io{
      {.target = get_owner_target(configuration), .command = encode(block::Command(block::Read{}))}};
  const RelayLocateRequest locate{{.name = "other", .volume = configuration.volume}};
  std::vector<ErrorCode> codes;
  for (const auto& [method, body] : {std::pair(Method::relay_io, encode(io)), {Method::relay_locate, encode(locate)}}) {
    const Result<ByteChain> reply = co_await dispatcher.dispatch(std::to_underlying(method), body, identity);
    if (!reply) codes.push_back(reply.error().code);
  }
  co_return codes;
}

TEST_F(Liveness, MemberRelaysOnlyForACredentialThatCoversTheVolume) {
  start_cluster(4, 4, 1);
  const Configuration configuration = get_configuration();
  SimulatedHost& witness = cluster->get_host(configuration.witness.name);
  witness.crash(false);
  EXPECT_EQ(caller->run_task(relay_as_tenant(get_transport(), configuration, witness.get_image())),
            std::vector(2, ErrorCode::permission_denied));
}

TEST_F(Liveness, DrainIsRefusedIfOnlyTheNodesReachTheCopyThatStays) {
  start_cluster(4, 4, 1);
  const Configuration configuration = get_configuration();
  block_both_directions("operator", configuration.mirror.name);
  const Status status = caller->run_task(
      drain_nodes(get_transport(), select_nodes(get_transport(), "", {configuration.owner.name}).value(), {}, {}));
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("but not this process")) << status.error().message;
}

TEST_F(Liveness, MaintenanceCopiesNothingForTenMinutesAndIsRepairedAfterFifteen) {
  start_cluster(8, 4, 20);
  const auto orchestrator = start_orchestrator("orchestrator");
  const NodeEntry node = get_rack("r0").front();
  ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), {node}, true)));
  cluster->get_host(node.name).crash(true);
  cluster->simulator.run_for(10min);
  EXPECT_EQ(count_transferred_bytes(), 0);
  cluster->simulator.run_for(6min);
  EXPECT_EQ(count_roles({node}), 0);
  expect_redundant_data();
}

TEST_F(Liveness, ScanOfALargeFleetOutwaitsADelayOfAllReplies) {
  start_cluster(200, 10, 20);
  for (SimulatedHost& host : cluster->hosts) cluster->network.block_link(host.get_name(), "operator");
  cluster->simulator.schedule(3s, [&] {
    for (SimulatedHost& host : cluster->hosts) cluster->network.unblock_link(host.get_name(), "operator");
  });
  EXPECT_EQ(list_live_volumes(scan()).size(), 20);
}

}  // namespace
}  // namespace fhv
