// Mutations that the client resends after an attempt with an unknown outcome.

#include <gtest/gtest.h>

#include "client/block_client.h"
#include "fleet/move.h"
#include "support/manual_connection.h"
#include "support/simulated_cluster.h"

namespace fhv::block {
namespace {

// Has the volume "disk", with owner n0 and mirror n1, and a client without a retry timeout.
class ResendTest : public testing::Test {
 protected:
  ResendTest() {
    cluster_.start_hosts();
    const VolumeSpec spec{{.name = "disk", .size_bytes = kMiB}, "n0", "n1"};
    EXPECT_TRUE(caller_->run_task(create_volume(caller_->get_transport(), spec, "test")));
    client_ = create_client(caller_->get_transport(), {});
    disk_ = caller_->run_task(DiskClient::open_disk(*client_, "disk", "", 1s)).value();
    volume_ = caller_->run_task(client_->open_volume("disk")).value();
  }
  ~ResendTest() override { caller_->cancel_tasks(); }

  IoCall make_write(std::string_view text) const {
    return {encode(Command{Write{disk_->get_description().attachment.epoch, 0}}), Bytes::copy_from(text), true};
  }

  SimulatedCluster cluster_{{}};
  std::unique_ptr<SimulatedCaller> caller_ = cluster_.create_caller("gateway");
  std::unique_ptr<Client> client_;
  std::unique_ptr<DiskClient> disk_;
  std::shared_ptr<VolumeClient> volume_;
};

TEST_F(ResendTest, DelayedAttemptIsFencedAfterItsUnorderedSlotWasReused) {
  cluster_.network.block_link("gateway", "n0");
  for (std::uint64_t number = 0; const std::string_view text : {"delayed", "current"}) {
    IoCall call = make_write(text);
    call.request_id = RequestId{ClientId{1}, 0, ++number, /*is_ordered=*/false};
    ASSERT_TRUE(caller_->run_task(volume_->execute(call)));
  }
  cluster_.network.unblock_link("gateway", "n0");
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(caller_->run_task(disk_->read_range(0, 7)).value().view(), "current");
}

TEST_F(ResendTest, AwaitedMutationOutlastsAPartitionAndRunsOnce) {
  const std::uint64_t initial_epoch = disk_->get_description().attachment.epoch;
  for (const SimulatedHost& host : cluster_.hosts) cluster_.network.block_link(host.get_name(), "gateway");
  caller_->spawn([](SimulatedCluster& cluster) -> Task<> {
    co_await sleep_for(3min);
    for (const SimulatedHost& host : cluster.hosts) cluster.network.unblock_link(host.get_name(), "gateway");
  }(cluster_));
  const Result<IoReply> reply = caller_->run_task(
      volume_->execute({.command = encode(Command{Attach{}}), .is_mutation = true, .awaits_outcome = true}));
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(decode<DiskDescription>(reply->result).value().attachment.epoch, initial_epoch + 1);
}

TEST_F(ResendTest, AwaitedMutationThatCannotHaveRunIsRefused) {
  const RawVerb detach{"detach", "disk", "n0", volume_->get_configuration().generation};
  ASSERT_TRUE(caller_->run_task(send_raw_verb(caller_->get_transport(), detach)));
  IoCall call = make_write("refused");
  call.awaits_outcome = true;
  EXPECT_EQ(caller_->run_task(volume_->execute(call)).error().code, ErrorCode::wrong_state);
}

TEST_F(ResendTest, WriteBeforeACloseIsAppliedAfterSeveralIdleGenerations) {
  const ProcessContext context(caller_->get_process());
  ManualConnection connection(/*is_pipelined=*/true);
  disk_->bind_connection(connection);
  const auto write_text = [&](std::string_view text) {
    return caller_->run_task(disk_->write_range(0, Bytes::copy_from(text)));
  };
  const auto resize_twice = [&](std::uint64_t size) {
    for (const std::uint64_t size_bytes : {size, 2 * size})
      ASSERT_TRUE(
          caller_->run_task(update_volume(caller_->get_transport(), "disk", {.size_bytes = size_bytes}, "test")));
  };
  ASSERT_TRUE(write_text("initial"));
  resize_twice(2 * kMiB);
  connection.is_closed = true;
  EXPECT_TRUE(write_text("applied"));

  ASSERT_TRUE(caller_->run_task(volume_->execute(make_write("current"))));
  resize_twice(8 * kMiB);
  EXPECT_FALSE(write_text("delayed"));
  EXPECT_EQ(caller_->run_task(disk_->read_range(0, 7)).value().view(), "current");
}

}  // namespace
}  // namespace fhv::block
