// A restore or a deletion needs evidence that no client uses the volume.

#include "orchestrator/volume_requests.h"
#include "replication/owner_transaction.h"
#include "snapshot_fixture.h"
#include "support/function_filter.h"
#include "volume/block/snapshot_support.h"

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
    cluster->network.set_call_filter(nullptr);
    SnapshotFixture::TearDown();
  }

  void open_idle_client() {
    gateway = cluster->create_caller("gateway");
    gateway->spawn([](Transport& transport) -> Task<> {
      const std::unique_ptr<Client> client = create_client(transport, {});
      const std::shared_ptr<VolumeClient> volume = (co_await client->open_volume("disk")).value();
      const std::shared_ptr<void> hold = volume->hold_open(HoldMode::open);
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
    return caller->run_task(
        delete_user_volume(get_transport(), "disk", is_forced ? DeletionMode::forced : DeletionMode::plain, "test"));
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
  FunctionFilter filter;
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
  // The merge must outlast the deletion's retries.
  filter.is_rejected = [&](const ReceivedCall& call) {
    return call.client_name == members.owner.name && call.method == std::to_underlying(Method::pull_changes);
  };
  cluster->network.set_call_filter(&filter);
  cluster->get_host(members.mirror.name).crash(/*loses_power=*/false);
  outdated_owner.resume();
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  for (int step = 0; step < 100 && get_shard(0).owner.name != members.owner.name; ++step)
    cluster->simulator.run_for(500ms);
  ASSERT_EQ(get_shard(0).owner.name, members.owner.name);
  ASSERT_FALSE(cluster->get_host(members.owner.name).get_store().get_copy(members.volume).gaps.empty());
  ASSERT_EQ(get_outcome(delete_disk()), "wrong_state");
  ASSERT_FALSE(cluster->get_host(members.owner.name).get_store().get_copy(members.volume).gaps.empty());
  cluster->network.set_call_filter(nullptr);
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
  send_attach({.writer = block::Writer{}});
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

TEST_F(UsageTest, UnrecordedSharedWriterCountsAfterATakeAndARelease) {
  send_attach({});
  ASSERT_TRUE(caller->run_task(open_disk("h1").take_volume()));
  ASSERT_TRUE(caller->run_task(open_disk().take_volume()));
  EXPECT_EQ(get_outcome(delete_disk()), "busy");
}

TEST_F(UsageTest, UnrecordedWriterCountsAfterAnyChangeOfItsHolder) {
  send_attach({.holder = "h1"});
  send_attach({.holder = "h1", .writer = block::Writer{}});
  ASSERT_EQ(get_outcome(delete_disk()), "busy");
  ASSERT_TRUE(caller->run_task(open_disk("h2").share_volume()));
  ASSERT_TRUE(caller->run_task(open_disk("h2").take_volume()));
  ASSERT_EQ(get_outcome(delete_disk()), "busy");
  ASSERT_TRUE(caller->run_task(open_disk("h3").take_volume()));
  ASSERT_EQ(get_outcome(delete_disk()), "busy");
  ASSERT_TRUE(caller->run_task(open_disk().reset_writers()));
  EXPECT_EQ(get_outcome(delete_disk()), "success");
}

TEST_F(UsageTest, ImportOfAnEarlierReleaseIsNoUnrecordedWriter) {
  const auto check_attachment = [&](const block::Attachment& attachment) {
    const PendingKeys pending;
    OwnerTransaction transaction(cluster->get_host(members.owner.name).get_store(), members, &pending, kMiB);
    transaction.put_value("attachment", encode(attachment));
    transaction.put_value("attachment_restore", encode(std::uint64_t{2}));
    return get_outcome(block::check_no_writers(transaction));
  };
  EXPECT_EQ(check_attachment({.epoch = 2}), "success");
  EXPECT_EQ(check_attachment({.epoch = 3}), "fenced");
  EXPECT_EQ(check_attachment({.epoch = 2, .holder = "h1"}), "fenced");
}

TEST_F(UsageTest, OwnerRefusesADeletionForAWriterWhoseRecordIsNotCommittedYet) {
  const IoCall call{.command = encode(block::Command{block::RecordWriter{{.id = {1}, .is_process = true}}}),
                    .is_mutation = true};
  std::optional<bool> is_recorded;
  caller->spawn([](VolumeClient& root, IoCall record, std::optional<bool>& result) -> Task<> {
    result = (co_await root.execute(std::move(record))).has_value();
  }(open_disk().get_root(), call, is_recorded));
  cluster->network.block_link(members.mirror.name, members.owner.name);
  cluster->simulator.run_for(20ms);
  ASSERT_EQ(is_recorded, std::nullopt);
  caller->spawn([](SimulatedNetwork& network, Configuration disk) -> Task<> {
    co_await sleep_for(50ms);
    network.unblock_link(disk.mirror.name, disk.owner.name);
  }(cluster->network, members));
  EXPECT_EQ(get_outcome(caller->run_task(delete_volume(get_transport(), "disk", "test"))), "busy");
  EXPECT_EQ(is_recorded, true);
  EXPECT_EQ(read_counters("disk"), Counters{1});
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
