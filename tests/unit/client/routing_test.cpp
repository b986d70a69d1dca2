// The client and the block commands against real nodes on a virtual clock.

#include <gtest/gtest.h>

#include "client/block_client.h"
#include "fleet/move.h"
#include "support/manual_connection.h"
#include "support/simulated_cluster.h"

namespace fhv::block {
namespace {

constexpr std::uint64_t kDiskSize = kMiB;

// Has the volume "disk", with owner n0 and mirror n1.
class RoutingTest : public testing::Test {
 protected:
  RoutingTest() {
    cluster_.start_hosts();
    const VolumeSpec spec{{.name = "disk", .size_bytes = kDiskSize}, "n0", "n1"};
    EXPECT_TRUE(operator_->run_task(create_volume(operator_->get_transport(), spec, "test")));
  }
  ~RoutingTest() override { caller_->cancel_tasks(); }

  void open_disk(Duration retry_timeout) {
    client_ = create_client(caller_->get_transport(), {retry_timeout});
    disk_ = caller_->run_task(DiskClient::open_disk(*client_, "disk", "", 1s)).value();
    volume_ = caller_->run_task(client_->open_volume("disk")).value();
    EXPECT_TRUE(write_text("initial"));
  }

  Status write_text(std::string_view text) { return caller_->run_task(disk_->write_range(0, Bytes::copy_from(text))); }
  std::string read_text(std::size_t length) {
    const Result<Bytes> data = caller_->run_task(disk_->read_range(0, length));
    return data ? std::string(data->view()) : data.error().message;
  }

  Duration time_write(std::string_view text) {
    const Instant start_time = cluster_.simulator.get_time();
    const Status status = write_text(text);
    EXPECT_TRUE(status) << status.error().message;
    return cluster_.simulator.get_time() - start_time;
  }

  Configuration move_copy(const std::string& source_name, const std::string& destination_name) {
    const MoveRequest request{.volume_name = "disk", .destination_name = destination_name, .source_name = source_name};
    return operator_->run_task(move_volume(operator_->get_transport(), request)).value().configuration;
  }

  Task<> write_continuously() {
    while (true) {
      const Instant start_time = get_time();
      EXPECT_TRUE(co_await disk_->write_range(0, Bytes::copy_from("written")));
      latencies_.push_back(get_time() - start_time);
    }
  }

  SimulatedCluster cluster_{{.node_count = 8, .rack_count = 8}};
  std::unique_ptr<SimulatedCaller> operator_ = cluster_.create_caller("operator");
  std::unique_ptr<SimulatedCaller> caller_ = cluster_.create_caller("gateway");
  std::unique_ptr<Client> client_;
  std::unique_ptr<DiskClient> disk_;
  std::shared_ptr<VolumeClient> volume_;
  std::vector<Duration> latencies_;
};

TEST_F(RoutingTest, HandoffsCostRoundTripsButNoTimer) {
  open_disk(10s);
  caller_->spawn(write_continuously());
  move_copy("n0", "n5");
  move_copy("n1", "n6");
  const Configuration configuration = move_copy("n5", "n6");
  cluster_.simulator.run_for(100ms);
  ASSERT_GT(latencies_.size(), 50);
  EXPECT_EQ(volume_->get_configuration().generation, configuration.generation);
  EXPECT_LT(std::ranges::max(latencies_) / 1us, 10'000);
}

// Moves the owner to a node whose syncs take 2 s, and returns the causes of the generations after the creation.
class SlowDestinationTest : public RoutingTest {
 protected:
  std::vector<Cause> move_to_slow_node() {
    const std::string witness_name = volume_->get_configuration().witness.name;
    SimulatedHost& destination = cluster_.get_host(witness_name == "n7" ? "n6" : "n7");
    destination.crash(false);
    destination.store_options.sync_latency = 2s;
    destination.start();
    cluster_.simulator.run_for(10s);
    const MoveRequest request{.volume_name = "disk", .destination_name = destination.get_name()};
    operator_->spawn([](Transport& transport, MoveRequest move) -> Task<> {
      co_await move_volume(transport, std::move(move));
    }(operator_->get_transport(), request));
    cluster_.simulator.run_for(30s);
    const LocateRequest locate{.name = "disk", .includes_history = true};
    const VolumeStatus status = operator_->call_node("n1", locate).value();
    std::vector<Cause> causes;
    for (const HistoryEntry& entry : status.configuration.history) {
      if (entry.generation > 1) causes.push_back(entry.cause);
    }
    return causes;
  }
};

TEST_F(SlowDestinationTest, HandoffOfAnIdleVolumeWaits) {
  open_disk(1min);
  EXPECT_EQ(move_to_slow_node(), std::vector{Cause::move});
}

TEST_F(SlowDestinationTest, HandoffRollsBackForAWaitingClient) {
  open_disk(1min);
  caller_->spawn(write_continuously());
  const std::vector<Cause> causes = move_to_slow_node();
  ASSERT_FALSE(causes.empty());
  EXPECT_EQ(causes.front(), Cause::rollback);
}

TEST_F(RoutingTest, FollowsRedirectsWithoutARetryTimeout) {
  open_disk(0s);
  move_copy("n0", "n5");
  move_copy("n5", "n6");
  EXPECT_EQ(read_text(7), "initial");
}

TEST_F(RoutingTest, DetachedVolumeRefusesAtOnceWithoutARetryTimeout) {
  open_disk(0s);
  const RawVerb detach{"detach", "disk", "n0", volume_->get_configuration().generation};
  ASSERT_TRUE(operator_->run_task(send_raw_verb(operator_->get_transport(), detach)));
  const Instant start_time = cluster_.simulator.get_time();
  EXPECT_EQ(write_text("refused").error().code, ErrorCode::wrong_state);
  EXPECT_LT(cluster_.simulator.get_time() - start_time, 1ms);
  EXPECT_EQ(caller_->run_task(volume_->wait_until_attached(1s)).error().code, ErrorCode::wrong_state);
}

TEST_F(RoutingTest, OpensADiskWhoseOwnerAnswersLaterThanTheAttachTimeout) {
  open_disk(0s);
  cluster_.get_host("n0").get_process().freeze(false);
  caller_->spawn([](SimulatedCluster& cluster) -> Task<> {
    co_await sleep_for(1500ms);
    cluster.get_host("n0").get_process().resume();
  }(cluster_));
  EXPECT_TRUE(caller_->run_task(DiskClient::open_disk(*client_, "disk", "", 1s)));
}

TEST_F(RoutingTest, ResumesAfterACrashOfTheOwner) {
  open_disk(0s);
  cluster_.get_host("n0").crash(false);
  EXPECT_LT(time_write("resumed") / 1ms, 500);
  EXPECT_EQ(read_text(7), "resumed");
}

TEST_F(RoutingTest, ResumesWithoutAFrozenOwnerWhoseWriteThenHasNoEffect) {
  open_disk(0s);
  cluster_.get_host("n0").get_process().freeze(true);
  EXPECT_LT(time_write("delayed") / 1ms, 3000);
  time_write("current");
  cluster_.get_host("n0").get_process().resume();
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(read_text(7), "current");
}

TEST_F(RoutingTest, WaitsForAnOwnerThatIsSlowButAnswersPolls) {
  constexpr std::uint64_t kIopsLimit = 1, kWriteCount = 20;
  open_disk(0s);
  ASSERT_TRUE(
      operator_->run_task(update_volume(operator_->get_transport(), "disk", {.iops_limit = kIopsLimit}, "test")));
  std::vector<Task<Status>> writes;
  writes.reserve(kWriteCount);
  for (std::size_t index = 0; index < kWriteCount; ++index) writes.push_back(disk_->zero_range(index, 1));
  const Instant start_time = cluster_.simulator.get_time();
  for (const Status& status : caller_->run_task(await_all(std::move(writes))))
    EXPECT_TRUE(status) << status.error().message;
  EXPECT_GT(cluster_.simulator.get_time() - start_time, 10s);
  EXPECT_EQ(volume_->get_configuration().owner.name, "n0");
}

TEST_F(RoutingTest, WaitsForASlowOwnerWhoseDirectPathStallsRepeatedly) {
  constexpr std::uint64_t kWriteCount = 90;
  open_disk(10s);
  ASSERT_TRUE(operator_->run_task(update_volume(operator_->get_transport(), "disk", {.iops_limit = 1}, "test")));
  operator_->spawn([](SimulatedNetwork& network) -> Task<> {
    while (true) {
      network.block_link("gateway", "n0");
      co_await sleep_for(4s);
      network.unblock_link("gateway", "n0");
      co_await sleep_for(4s);
    }
  }(cluster_.network));
  std::size_t attempt_count = 0;
  cluster_.network.set_call_observer([&](const ReceivedCall& call) {
    attempt_count += call.method == std::to_underlying(Method::io) ? 1 : 0;
    return nullptr;
  });
  std::vector<Task<Status>> writes;
  writes.reserve(kWriteCount);
  for (std::size_t index = 0; index < kWriteCount; ++index) writes.push_back(disk_->zero_range(index, 1));
  for (const Status& status : caller_->run_task(await_all(std::move(writes))))
    ASSERT_TRUE(status) << status.error().message;
  EXPECT_LT(attempt_count, 6 * kWriteCount);
  cluster_.network.set_call_observer({});
}

TEST_F(RoutingTest, OpenWaitsForUnreachableMembersUntilTheRetryTimeout) {
  for (SimulatedHost& host : cluster_.hosts) host.crash(/*loses_power=*/false);
  operator_->spawn([](SimulatedCluster& cluster) -> Task<> {
    co_await sleep_for(20s);
    cluster.start_hosts();
  }(cluster_));
  client_ = create_client(caller_->get_transport(), {60s});
  EXPECT_FALSE(caller_->run_task(DiskClient::open_disk(*client_, "disk", "", 5s)));
  const auto disk = caller_->run_task(DiskClient::open_disk(*client_, "disk", "", 60s));
  EXPECT_TRUE(disk) << disk.error().message;
}

TEST_F(RoutingTest, FindsTheVolumeAfterEveryCachedMemberIsGone) {
  open_disk(10s);
  const Configuration cached = volume_->get_configuration();
  std::vector<std::string> spare_names = {"n2", "n3", "n4"};
  std::erase(spare_names, cached.witness.name);
  move_copy("n0", spare_names[0]);
  move_copy("n1", spare_names[1]);
  for (const Member& member : {cached.owner, cached.mirror, cached.witness})
    cluster_.get_host(member.name).crash(false);
  EXPECT_LT(time_write("located") / 1ms, 1000);
}

TEST_F(RoutingTest, ReportsAnUnknownOutcomeWhenCutOffFromEveryMember) {
  open_disk(0s);
  for (const SimulatedHost& host : cluster_.hosts) cluster_.network.block_link("gateway", host.get_name());
  const Status delayed = write_text("delayed");
  ASSERT_FALSE(delayed);
  EXPECT_EQ(delayed.error().code, ErrorCode::unknown);
  for (const SimulatedHost& host : cluster_.hosts) cluster_.network.unblock_link("gateway", host.get_name());
  time_write("current");
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(read_text(7), "current");
}

TEST_F(RoutingTest, AttemptThatArrivesAfterItsRelayedRepetitionOverwritesNothing) {
  open_disk(0s);
  cluster_.network.block_link("gateway", "n0");
  time_write("delayed");
  time_write("current");
  cluster_.network.unblock_link("gateway", "n0");
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(read_text(7), "current");
}

TEST_F(RoutingTest, ResentMutationsTakeEffectOnceOverResettingConnections) {
  constexpr std::uint64_t kAttachCount = 300;
  open_disk(60s);
  const std::uint64_t initial_epoch = disk_->get_description().attachment.epoch;
  cluster_.network.set_options({.reset_probability = 0.02, .max_delay = 50ms});
  for (std::uint64_t count = 1; count <= kAttachCount; ++count) {
    const Status status = caller_->run_task(disk_->attach_writer());
    ASSERT_TRUE(status) << status.error().message;
    ASSERT_EQ(disk_->get_description().attachment.epoch, initial_epoch + count);
  }
}

TEST_F(RoutingTest, MoreConcurrentMutationsThanSlotsAllSucceed) {
  open_disk(10s);
  std::vector<Task<Status>> writes;
  writes.reserve(kMaxSlotCount + 100);
  for (std::size_t offset = 0; offset < kMaxSlotCount + 100; ++offset) {
    writes.push_back(disk_->write_range(offset, Bytes::copy_from("w")));
  }
  for (const Status& status : caller_->run_task(await_all(std::move(writes)))) ASSERT_TRUE(status);
  EXPECT_EQ(read_text(kMaxSlotCount + 100), std::string(kMaxSlotCount + 100, 'w'));
}

TEST_F(RoutingTest, RecreatedNameGetsANewHandle) {
  open_disk(0s);
  ASSERT_TRUE(operator_->run_task(delete_volume(operator_->get_transport(), "disk", "test")));
  ASSERT_TRUE(operator_->run_task(create_volume(operator_->get_transport(), {{"disk", {}, kSectorSize}}, "test")));
  EXPECT_EQ(write_text("deleted").error().code, ErrorCode::not_found);
  const auto reopened = caller_->run_task(client_->open_volume("disk"));
  EXPECT_EQ(reopened.value()->get_configuration().properties.size_bytes, kSectorSize);
}

TEST_F(RoutingTest, OwnerRefusesInvalidBlockCommandsAndRejectsAnOldEpoch) {
  open_disk(0s);
  const Bytes data = Bytes::copy_from("invalid");
  const std::uint64_t epoch = disk_->get_description().attachment.epoch;
  const std::vector<IoCall> invalid_calls = {
      {Bytes::copy_from("\xff"), data, true},
      {encode(Command{Write{epoch, kDiskSize - 1}}), data, true},
      {encode(Command{Write{epoch, ~0ULL}}), data, true},
      {encode(Command{Write{epoch, 0}}), {}, true},
      {encode(Command{Write{epoch, 0}}), data, false},
      {encode(Command{Zero{epoch, 1, ~0ULL}}), {}, true},
      {encode(Command{Read{0, kDiskSize + 1}}), {}, false},
      {encode(Command{Read{0, 1}}), {}, true},
      {encode(Command{Attach{std::string(kMaxHolderLength + 1, 'h')}}), {}, true},
  };
  for (const IoCall& call : invalid_calls) {
    const Result<IoReply> reply = caller_->run_task(volume_->execute(call));
    EXPECT_EQ(reply ? ErrorCode::unknown : reply.error().code, ErrorCode::invalid_argument)
        << &call - &invalid_calls[0];
  }
  const IoReply reply = caller_->run_task(volume_->execute({encode(Command{Write{epoch - 1, 0}}), data, true})).value();
  EXPECT_EQ(decode<Attachment>(reply.result).value().epoch, epoch);
  EXPECT_EQ(read_text(7), "initial");
}

TEST_F(RoutingTest, RejectedWriteIsNotResentOnceItsClientHasLeft) {
  open_disk(0s);
  const ProcessContext context(caller_->get_process());
  ManualConnection connection(/*is_pipelined=*/true);
  disk_->bind_connection(connection);
  const auto successor = caller_->run_task(DiskClient::open_disk(*client_, "disk", "", 1s)).value();
  ASSERT_TRUE(caller_->run_task(successor->write_range(0, Bytes::copy_from("current"))));
  connection.is_closed = true;
  EXPECT_EQ(write_text("delayed").error().code, ErrorCode::conflict);
  EXPECT_EQ(read_text(7), "current");
}

}  // namespace
}  // namespace fhv::block
