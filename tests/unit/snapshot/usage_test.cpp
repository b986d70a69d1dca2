// A restore or a deletion needs evidence that no client uses the volume.

#include "orchestrator/volume_requests.h"
#include "snapshot_fixture.h"

namespace fhv::snapshot {
namespace {

class UsageTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    SnapshotFixture::SetUp();
    ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = kShardSize}}));
    write_all_counters(1);
    members = get_shard(0);
  }
  void TearDown() override {
    gateway.reset();
    SnapshotFixture::TearDown();
  }

  void open_idle_client() {
    gateway = cluster->create_caller("gateway");
    gateway->spawn([](Transport& transport) -> Task<> {
      const std::unique_ptr<Client> client = create_client(transport, {});
      const std::shared_ptr<VolumeClient> volume = (co_await client->open_volume("disk")).value();
      const std::shared_ptr<void> hold = volume->hold_open();
      co_await sleep_for(1h);
    }(gateway->get_transport()));
    cluster->simulator.run_for(100ms);
  }

  void partition_from_copies(const std::string& name) {
    for (const Member& copy : {members.owner, members.mirror}) {
      cluster->network.block_link(name, copy.name);
      cluster->network.block_link(copy.name, name);
    }
  }

  Status delete_disk(bool is_forced = false) {
    return caller->run_task(delete_user_volume(get_transport(), "disk", is_forced, "test"));
  }

  // Without a `writer`, the command is that of a gateway before version 0.4.
  void send_attach(const block::Attach& attach) {
    const IoCall call{.command = encode(block::Command{attach}), .is_mutation = true};
    ASSERT_TRUE(caller->run_task(open_disk().get_root().execute(call)));
  }

  template <typename T>
  static std::string_view get_outcome(const Result<T>& status) {
    return status ? "success" : get_error_name(status.error().code);
  }

  Configuration members;
  std::unique_ptr<SimulatedCaller> gateway;
};

TEST_F(UsageTest, ClientThatReachesOnlyTheWitnessCounts) {
  open_idle_client();
  partition_from_copies("gateway");
  cluster->simulator.run_for(20s);
  ASSERT_EQ(get_outcome(delete_disk()), "busy");
  ASSERT_TRUE(create("s"));
  EXPECT_EQ(get_outcome(restore("s")), "busy");
}

TEST_F(UsageTest, FailedQueryIsNoEvidence) {
  ASSERT_TRUE(create("s"));
  write_all_counters(2);
  cluster->network.block_link("gateway", members.witness.name);
  open_idle_client();
  partition_from_copies("operator");
  EXPECT_EQ(get_outcome(restore("s")), "unreachable");
  EXPECT_EQ(get_outcome(remove("s")), "unreachable");
  EXPECT_EQ(read_counters("disk"), Counters{2});
}

TEST_F(UsageTest, RestartedMembersAwaitTheNextRenewal) {
  open_idle_client();
  for (SimulatedHost& host : cluster->hosts) host.crash(/*loses_power=*/false);
  cluster->start_hosts();
  ASSERT_EQ(get_outcome(delete_disk()), "busy");
  gateway.reset();
  EXPECT_EQ(get_outcome(delete_disk()), "success");
}

TEST_F(UsageTest, UnusedVolumeIsDeletedAfterItsOwnerFailed) {
  cluster->get_host(members.owner.name).crash(/*loses_power=*/true);
  EXPECT_EQ(get_outcome(delete_disk()), "success");
}

TEST_F(UsageTest, UnusedVolumeIsDeletedAfterItsOwnerWasErased) {
  SimulatedHost& owner = cluster->get_host(members.owner.name);
  owner.crash(/*loses_power=*/false);
  owner.replace_disk({});
  cluster->start_hosts();
  EXPECT_EQ(get_outcome(delete_disk()), "success");
}

TEST_F(UsageTest, UnusedVolumeIsDeletedAfterItsWitnessFailed) {
  cluster->get_host(members.witness.name).crash(/*loses_power=*/true);
  EXPECT_EQ(get_outcome(delete_disk()), "success");
}

TEST_F(UsageTest, LostVolumeWithSnapshotsIsDeletedOnlyByForce) {
  ASSERT_TRUE(create("s"));
  for (const Member& copy : {members.owner, members.mirror}) cluster->get_host(copy.name).crash(/*loses_power=*/true);
  const Retirement retirement =
      caller
          ->run_task(prepare_retirement(get_transport(), {members.owner.name, members.mirror.name}, false,
                                        {.are_nodes_powered_off = true}))
          .value();
  ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  ASSERT_FALSE(delete_disk());
  EXPECT_EQ(get_outcome(delete_disk(/*is_forced=*/true)), "success");
}

TEST_F(UsageTest, MergingOwnerIsNoEvidenceOfAbsentSnapshots) {
  SimulatedProcess& outdated_owner = cluster->get_host(members.owner.name).get_process();
  outdated_owner.freeze(false);
  ASSERT_TRUE(write_text(open_disk(), 0, std::string(kShardSize, 'a')));
  ASSERT_TRUE(create("s"));
  cluster->network.set_link_rate(members.owner.name, 50 * kKiB);
  cluster->get_host(members.mirror.name).crash(/*loses_power=*/false);
  outdated_owner.resume();
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  for (int step = 0; step < 100 && get_shard(0).owner.name != members.owner.name; ++step)
    cluster->simulator.run_for(500ms);
  ASSERT_EQ(get_shard(0).owner.name, members.owner.name);
  ASSERT_FALSE(cluster->get_host(members.owner.name).get_store().get_copy(members.volume).gaps.empty());
  ASSERT_EQ(get_outcome(delete_disk()), "wrong_state");
  cluster->simulator.run_for(2min);
  EXPECT_EQ(list().snapshots.size(), 1);
}

TEST_F(UsageTest, ReaderWithoutAnEpochIsFencedByARestore) {
  VolumeClient& root = open_disk().get_root();
  const auto read_sector = [&] {
    return caller->run_task(root.execute({encode(block::Command{block::Read{0, 512}})}));
  };
  ASSERT_TRUE(create("s"));
  EXPECT_EQ(get_outcome(read_sector()), "success");
  ASSERT_TRUE(restore("s"));
  EXPECT_EQ(get_outcome(read_sector()), "fenced");
  ASSERT_TRUE(create("later"));
  EXPECT_EQ(read_counters("disk@later"), Counters{1});
}

TEST_F(UsageTest, UnrecordedWriterCountsUntilAReset) {
  const SnapshotInfo snapshot = create("s").value();
  send_attach({});
  send_attach({.writer = block::Writer{}, .predates_gateway = true});
  ASSERT_EQ(get_outcome(restore("s")), "busy");
  const Restore unchecked{snapshot.name, snapshot.id};
  ASSERT_EQ(get_outcome(caller->run_task(execute_command(open_disk().get_root(), unchecked))), "fenced");
  ASSERT_TRUE(caller->run_task(open_disk().reset_writers()));
  EXPECT_EQ(get_outcome(restore("s")), "success");
}

TEST_F(UsageTest, OwnerRefusesADeletionForAWriterThatAttachedAfterTheCheck) {
  send_attach({.writer = block::Writer{.id = {1}}});
  ASSERT_EQ(get_outcome(caller->run_task(delete_volume(get_transport(), "disk", "test"))), "busy");
  EXPECT_EQ(get_outcome(delete_disk(/*is_forced=*/true)), "success");
}

TEST_F(UsageTest, UnrecordedWriterCountsUntilItsHolderIsFenced) {
  send_attach({.holder = "h1"});
  ASSERT_TRUE(caller->run_task(open_disk("h2").share_volume()));
  ASSERT_TRUE(caller->run_task(open_disk("h2").take_volume()));
  ASSERT_EQ(get_outcome(delete_disk()), "busy");
  ASSERT_TRUE(caller->run_task(open_disk("h3").take_volume()));
  EXPECT_EQ(get_outcome(delete_disk()), "success");
}

TEST_F(UsageTest, UnrecordedWriterCountsUntilTheGuestOfItsHolderWritesAgain) {
  send_attach({.holder = "h1"});
  send_attach({.holder = "h1", .writer = block::Writer{}});
  ASSERT_EQ(get_outcome(delete_disk()), "busy");
  send_attach({.holder = "h1", .writer = block::Writer{}, .predates_gateway = true});
  EXPECT_EQ(get_outcome(delete_disk()), "success");
}

TEST_F(UsageTest, RestoreDoesNotQueueBehindAnother) {
  ASSERT_TRUE(create("first"));
  write_all_counters(2);
  const SnapshotInfo second = create("second").value();
  VolumeClient& root = open_disk().get_root();
  const CutNumber last_restore = caller->run_task(execute_command(root, DescribeShard{})).value().last_restore;
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(/*loses_power=*/false);
    host.store_options.sync_latency = 50ms;
  }
  cluster->start_hosts();
  ASSERT_TRUE(caller->run_task(begin_restore(get_transport(), make_path("first"))));
  EXPECT_EQ(get_outcome(restore("second")), "busy");
  ASSERT_TRUE(restore("first"));
  const Restore delayed{second.name, second.id, last_restore};
  EXPECT_EQ(get_outcome(caller->run_task(execute_command(root, delayed))), "fenced");
  EXPECT_EQ(read_counters("disk"), Counters{1});
}

}  // namespace
}  // namespace fhv::snapshot
