#include <nlohmann/json.hpp>

#include "base/try.h"
#include "fleet/completeness.h"
#include "fleet/lost_shards.h"
#include "fleet/move.h"
#include "fleet/names.h"
#include "fleet/retirement.h"
#include "fleet/snapshots.h"
#include "orchestrator/json.h"
#include "protocol/limit_messages.h"
#include "shard_fixture.h"
#include "support/function_filter.h"
#include "support/manual_connection.h"

namespace fhv {
namespace {

// The root's copies are on n0 and n1, and those of the two further shards on n2 to n5.
class ShardedDisk : public ShardFixture {
 protected:
  void SetUp() override { start_cluster_with_disk(0); }

  void start_cluster_with_disk(int skipped_draw_count) {
    start_cluster(12, 12, 0);
    for (int index = 0; index < skipped_draw_count; ++index) cluster->simulator.draw_random();
    VolumeSpec spec = make_sharded_spec(3 * kShardSize);
    spec.shard_nodes = {{"n0", "n1"}, {"n2", "n3"}, {"n4", "n5"}};
    ASSERT_TRUE(create_disk(spec));
  }

  void crash_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster->get_host(name).crash(/*loses_power=*/false);
  }
  void crash_members(const Configuration& shard) {
    crash_nodes({shard.owner.name, shard.mirror.name, shard.witness.name});
  }
  Json scan_volumes() { return Json::parse(dump_scan(scan()))["volumes"]; }
};

TEST_F(ShardedDisk, RefusesAWriteToAShardWithoutAnAttachment) {
  const Configuration shard = get_shard(1);
  const IoRequest request{.target = get_owner_target(shard),
                          .request_id = RequestId{},
                          .command = encode(block::Command(block::Write{})),
                          .data = Bytes::copy_from("x")};
  EXPECT_FALSE(caller->call_node(shard.owner.name, request).value().result.empty());
  EXPECT_EQ(read_text(open_disk(), kShardSize, 1), std::string(1, '\0'));
}

TEST_F(ShardedDisk, RefusesOffsetsOfOtherShardsAtTheRoot) {
  const IoRequest request{.target = get_owner_target(get_shard(0)),
                          .command = encode(block::Command(block::Read{kShardSize, 1}))};
  EXPECT_EQ(caller->call_node("n0", request).error().code, ErrorCode::invalid_argument);
}

TEST_F(ShardedDisk, KeepsAFrozenHolderWithAnOldMapFromEveryShard) {
  block::DiskClient& frozen = open_disk("first");
  ASSERT_TRUE(write_text(frozen, 0, "first"));
  ASSERT_TRUE(update_disk({.size_bytes = 5 * kShardSize}));
  block::DiskClient& unused = open_disk("first");
  ASSERT_TRUE(write_text(unused, 0, "first"));
  ASSERT_TRUE(caller->run_task(open_disk("second").take_volume()));

  EXPECT_EQ(write_text(frozen, 4 * kShardSize, "first").error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(write_text(unused, 4 * kShardSize, "first").error().code, ErrorCode::fenced);
  EXPECT_EQ(write_text(frozen, 2 * kShardSize, "first").error().code, ErrorCode::fenced);
  EXPECT_TRUE(write_text(open_disk("second"), 4 * kShardSize - 3, "second"));
}

TEST_F(ShardedDisk, ExecutesEachPartOfAnIdentifiedModificationOnce) {
  block::DiskClient &first = open_disk(), &other = open_disk();
  std::uint64_t last_number = 1;
  const auto write_with_id = [&](block::DiskClient& disk, std::string_view text) {
    const block::ModificationId id{{ClientId{1}, 0, 1}, &last_number};
    return caller->run_task(disk.write_range(kShardSize - 2, Bytes::copy_from(text), id));
  };
  // The second attachment makes the root reject the first attempt. The predecessor ends before the shard's part.
  ASSERT_TRUE(write_text(first, 0, "x"));
  ASSERT_TRUE(write_text(other, 0, "x"));
  ASSERT_TRUE(write_with_id(first, "AA"));
  ASSERT_EQ(last_number, 2U);
  ASSERT_TRUE(write_text(other, kShardSize - 2, "BB"));

  EXPECT_TRUE(write_with_id(open_disk(), "AAAA"));
  EXPECT_EQ(read_text(other, kShardSize - 2, 4), "BBAA");
  ASSERT_TRUE(write_text(other, kShardSize - 2, "CCCC"));
  EXPECT_TRUE(write_with_id(open_disk(), "AAAA"));
  EXPECT_EQ(read_text(other, kShardSize - 2, 4), "CCCC");
}

TEST_F(ShardedDisk, ServesOpenClientsFromTheShardsWhileTheRootIsDown) {
  block::DiskClient& disk = open_disk();
  ASSERT_TRUE(write_text(disk, 0, "root"));
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  crash_nodes({"n0", "n1"});
  cluster->simulator.run_for(10min);

  EXPECT_TRUE(write_text(disk, 2 * kShardSize - 2, "both"));
  EXPECT_FALSE(write_text(disk, 0, "lost"));
  EXPECT_FALSE(try_open_disk());
  EXPECT_EQ(scan_volumes().at(0)["state"], "unknown");

  cluster->start_hosts();
  block::DiskClient& later = open_disk();
  EXPECT_EQ(read_text(later, 0, 4) + read_text(later, 2 * kShardSize - 2, 4), "rootboth");
}

TEST_F(ShardedDisk, ServesTheOtherShardsWhileOneIsDownButAllowsNoTakeover) {
  crash_nodes({"n4", "n5"});
  block::DiskClient& disk = open_disk();
  EXPECT_TRUE(write_text(disk, kShardSize - 2, "both"));
  EXPECT_NE(read_text(disk, 2 * kShardSize, 1), std::string(1, '\0'));
  EXPECT_FALSE(caller->run_task(open_disk("second").take_volume()));
  EXPECT_FALSE(write_text(open_disk("second"), 0, "early"));

  cluster->start_hosts();
  EXPECT_TRUE(write_text(open_disk("second"), 0, "taken"));
  EXPECT_EQ(write_text(disk, 2 * kShardSize, "late").error().code, ErrorCode::fenced);
}

class LimitedDisk : public ShardFixture {
 protected:
  static constexpr std::uint32_t kShardCount = 40;
  static constexpr std::uint64_t kIopsLimit = 400;

  void SetUp() override {
    ShardFixture::SetUp();
    VolumeSpec spec = make_sharded_spec(kShardCount * kShardSize);
    spec.properties.iops_limit = kIopsLimit;
    spec.shard_nodes.assign(kShardCount, {"n2", "n3"});
    spec.shard_nodes.front() = {"n0", "n1"};
    ASSERT_TRUE(create_disk(spec));
    disk = &open_disk();
  }

  Task<> run_reads(std::uint32_t first_index, std::uint32_t end_index, std::uint64_t& read_count) {
    while (co_await disk->read_range((first_index + draw_random() % (end_index - first_index)) * kShardSize, 512))
      ++read_count;
  }

  // Reads random shards of [first_index, end_index) for 20 s.
  double measure_iops(std::uint32_t first_index, std::uint32_t end_index, int depth) {
    std::uint64_t read_count = 0;
    for (int count = 0; count < depth; ++count) caller->spawn(run_reads(first_index, end_index, read_count));
    cluster->simulator.run_for(20s);
    caller->cancel_tasks();
    return static_cast<double>(read_count) / 20;
  }

  block::DiskClient* disk = nullptr;
};

TEST_F(LimitedDisk, GetsItsLimitHoweverTheRequestsAreSpread) {
  for (const int depth : {1, 64}) {
    for (const auto& [first_index, end_index] : {std::pair(0U, kShardCount), {0, 1}, {7, 8}, {5, 8}}) {
      EXPECT_NEAR(measure_iops(first_index, end_index, depth), kIopsLimit, 0.05 * kIopsLimit)
          << "shards " << first_index << " to " << end_index << " at depth " << depth;
    }
  }
}

TEST_F(LimitedDisk, FollowsTheRootAndFallsBackToSharesWithoutIt) {
  ASSERT_GT(measure_iops(7, 8, 4), 0.9 * kIopsLimit);
  const MoveRequest move{.volume_name = "disk", .destination_name = "n5", .shard_index = 0};
  ASSERT_TRUE(caller->run_task(move_volume(get_transport(), move)));
  EXPECT_NEAR(measure_iops(7, 8, 4), kIopsLimit, 0.05 * kIopsLimit);
  for (const char* name : {"n5", "n1"}) cluster->get_host(name).crash(/*loses_power=*/false);
  EXPECT_NEAR(measure_iops(1, kShardCount, 256), kIopsLimit, 0.15 * kIopsLimit);
}

TEST_F(LimitedDisk, ShardsReportThroughAnotherMemberOfTheRoot) {
  ASSERT_GT(measure_iops(0, kShardCount, 64), 0.9 * kIopsLimit);
  cluster->network.block_link("n2", "n0");
  std::ignore = measure_iops(1, kShardCount, 64);  // Each shard's first report times out.
  std::uint64_t root_read_count = 0;
  for (int count = 0; count < 4; ++count) caller->spawn(run_reads(0, 1, root_read_count));
  const double shard_iops = measure_iops(1, kShardCount, 256);
  EXPECT_NEAR(shard_iops + static_cast<double>(root_read_count) / 20, kIopsLimit, 0.05 * kIopsLimit);
}

TEST_F(LimitedDisk, RootReservesTheSharesOfShardsThatCannotReport) {
  ASSERT_GT(measure_iops(0, kShardCount, 64), 0.9 * kIopsLimit);
  FunctionFilter filter;
  filter.is_rejected = [&](const ReceivedCall& call) {
    return call.method == std::to_underlying(Method::charge_limits) &&
           decode<ChargeLimitsRequest>(call.body).value().volume == disk->get_volume_id();
  };
  cluster->network.set_call_filter(&filter);
  const auto measure_total_iops = [&] {
    std::uint64_t root_read_count = 0;
    for (int count = 0; count < 4; ++count) caller->spawn(run_reads(0, 1, root_read_count));
    const double shard_iops = measure_iops(1, kShardCount, 256);
    return shard_iops + static_cast<double>(root_read_count) / 20;
  };
  std::ignore = measure_total_iops();  // The first poll follows after 2 s.
  EXPECT_NEAR(measure_total_iops(), kIopsLimit, 0.15 * kIopsLimit);
  cluster->network.set_call_filter(nullptr);
  std::ignore = measure_iops(0, 1, 4);
  EXPECT_NEAR(measure_iops(0, 1, 4), kIopsLimit, 0.05 * kIopsLimit);
}

TEST_F(LimitedDisk, RootReservesTheSharesOfShardsThatItCannotReach) {
  for (const char* name : {"n2", "n3"}) cluster->network.block_link("n0", name);
  std::ignore = measure_iops(0, 1, 4);
  EXPECT_NEAR(measure_iops(0, 1, 4), static_cast<double>(kIopsLimit) / kShardCount, 1);
}

TEST_F(ShardedDisk, ShowsAShardThatNoNodeReported) {
  crash_members(get_shard(2));
  const Json volumes = scan_volumes();
  ASSERT_EQ(volumes.size(), 1);
  EXPECT_EQ(volumes[0]["state"], "unknown");
  EXPECT_EQ(volumes[0]["shards"].at(2)["owner"], nullptr);
  const Json status = format_status(scan());
  EXPECT_EQ(status["volume_counts"]["unknown"], 1);
  EXPECT_TRUE(status["at_risk"].back()["cause"].get<std::string>().starts_with("shard 2: no node reported it"));
}

TEST_F(ShardedDisk, KeepsAndShowsTheShardsOfARootThatNoNodeReported) {
  crash_members(get_shard(0));
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  cluster->simulator.run_for(10min);
  EXPECT_FALSE(caller->run_task(delete_volume(get_transport(), "disk", "test")));
  EXPECT_EQ(count_live_shards(), 2);
  const Json volumes = scan_volumes();
  ASSERT_EQ(volumes.size(), 1);
  EXPECT_EQ(volumes[0]["name"], "disk");
  EXPECT_EQ(volumes[0]["state"], "unknown");
}

TEST_F(ShardedDisk, CollectsAShardThatMissedTheDeletionUntilTheRootWasArchived) {
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  crash_nodes({"n4", "n5"});
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "disk", "test")));
  ASSERT_TRUE(create_disk(make_sharded_spec(4 * kShardSize)));
  cluster->simulator.run_for(30min);
  EXPECT_EQ(scan_volumes().size(), 1);
  cluster->start_hosts();
  cluster->simulator.run_for(2min);
  EXPECT_EQ(count_live_shards(), 4);
}

TEST_F(ShardedDisk, DropsAWriteOfAClosedConnectionThatWouldOverwriteALaterOne) {
  ManualConnection connection = [&] {
    const ProcessContext context(caller->get_process());
    return ManualConnection(/*is_pipelined=*/true);
  }();
  block::DiskClient& disk = open_disk();
  caller->run_task([](block::DiskClient& opened, ManualConnection& bound) -> Task<Done> {
    co_await opened.prepare_shards(1s);
    opened.bind_connection(bound);
    co_return Done{};
  }(disk, connection));
  connection.is_closed = true;
  ASSERT_TRUE(write_text(open_disk(), kShardSize, "later"));

  EXPECT_EQ(write_text(disk, kShardSize, "early").error().code, ErrorCode::conflict);
  EXPECT_TRUE(write_text(disk, 2 * kShardSize, "last"));  // As before an orderly close.
  EXPECT_EQ(read_text(disk, kShardSize, 5), "later");
}

class LostShard : public ShardedDisk {
 protected:
  void retire_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      if (cluster->get_host(name).is_running()) cluster->get_host(name).crash(false);
    }
    const Retirement retirement =
        caller->run_task(prepare_retirement(get_transport(), names, false, {.are_nodes_powered_off = true})).value();
    ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  }
  Result<VolumeStatus> accept_loss() {
    FHV_TRY(return, caller->run_task(restart_lost_shards(get_transport(), "disk", "test")));
    return caller->run_task(accept_volume_loss(get_transport(), "disk", "test"));
  }
};

TEST_F(LostShard, ResumesEmptyAfterAnAcceptedLossAndKeepsTheFence) {
  block::DiskClient& first = open_disk("first");
  ASSERT_TRUE(write_text(first, 0, "kept"));
  ASSERT_TRUE(write_text(first, kShardSize, "lost"));
  ASSERT_TRUE(caller->run_task(open_disk("second").take_volume()));
  retire_nodes({"n2", "n3"});
  cluster->simulator.run_for(1min);
  ASSERT_EQ(scan().volumes.at(get_shard(1).volume).state, VolumeState::unknown);

  const Result<VolumeStatus> status = accept_loss();

  ASSERT_TRUE(status) << status.error().message;
  const Status late = write_text(first, kShardSize, "late");
  ASSERT_FALSE(late);
  EXPECT_EQ(late.error().code, ErrorCode::fenced) << late.error().message;
  ASSERT_TRUE(caller->run_task(open_disk("third").take_volume()));
  block::DiskClient& third = open_disk("third");
  EXPECT_EQ(read_text(third, 0, 4), "kept");
  EXPECT_EQ(read_text(third, kShardSize, 4), std::string(4, '\0'));
  const Status written = write_text(third, kShardSize, "next");
  EXPECT_TRUE(written) << written.error().message;
}

TEST_F(LostShard, RefusesItsRangeOfAnEarlierSnapshot) {
  ASSERT_TRUE(write_text(open_disk(), kShardSize, "lost"));
  close_clients();
  ASSERT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), {"disk", "earlier"})));
  retire_nodes({"n2", "n3"});
  ASSERT_TRUE(accept_loss());
  cluster->simulator.run_for(1min);

  block::DiskClient& snapshot = *try_open_disk({}, "disk@earlier").value();
  EXPECT_TRUE(caller->run_task(snapshot.read_range(0, 4)));
  EXPECT_FALSE(caller->run_task(snapshot.read_range(kShardSize, 4)));
  EXPECT_TRUE(write_text(open_disk(), kShardSize, "next"));
  EXPECT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), {"disk", "later"})));
}

TEST_F(LostShard, StaysStoppedWhileAnUnresponsiveNodeMayHaveALaterGeneration) {
  const Configuration shard = get_shard(1);
  retire_nodes({"n2", "n3"});
  const std::string other_name = shard.witness.name == "n7" ? "n6" : "n7";
  cluster->get_host(other_name).crash(false);
  EXPECT_FALSE(accept_loss());
  EXPECT_EQ(get_shard(1).generation, shard.generation);
  cluster->get_host(other_name).start();
  cluster->simulator.run_for(1min);
  EXPECT_TRUE(accept_loss());
}

TEST_F(LostShard, AcceptLossAwaitsTheCatchUpOfARestartedWitness) {
  const std::string witness_name = get_shard(1).witness.name;
  ASSERT_TRUE(write_text(open_disk(), kShardSize, "lost"));
  close_clients();
  crash_nodes({"n2", "n3", witness_name});
  cluster->get_host(witness_name).start();
  cluster->simulator.run_for(1min);
  retire_nodes({"n2", "n3"});
  const Result<VolumeStatus> status = accept_loss();
  EXPECT_TRUE(status) << status.error().message;
}

TEST_F(LostShard, AcceptLossNamesARootWhoseCopiesAreRetired) {
  retire_nodes({"n0", "n1"});
  const Result<VolumeStatus> status = accept_loss();
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("'disk' cannot resume")) << status.error().message;
}

class LostRoot : public LostShard {
 protected:
  std::vector<std::string> list_member_names(std::uint32_t shard_index) {
    const Configuration shard = get_shard(shard_index);
    return {shard.owner.name, shard.mirror.name, shard.witness.name};
  }

  // True if the loss of the root's nodes leaves another shard one member.
  bool has_dependent_shard() {
    const std::vector<std::string> root_names = list_member_names(0);
    const auto is_root_member = [&](const std::string& name) { return std::ranges::count(root_names, name) > 0; };
    return std::ranges::any_of(std::array{1U, 2U}, [&](std::uint32_t index) {
      return std::ranges::count_if(list_member_names(index), is_root_member) >= 2;
    });
  }

  // Draws the witnesses until has_dependent_shard returns `is_shard_dependent`. Returns the root's nodes.
  std::vector<std::string> select_placement(bool is_shard_dependent) {
    for (int count = 1; has_dependent_shard() != is_shard_dependent; ++count) start_cluster_with_disk(count);
    return list_member_names(0);
  }

  void erase_nodes(const std::vector<std::string>& names) {
    crash_nodes(names);
    for (const std::string& name : names) cluster->get_host(name).replace_disk({});
    cluster->start_hosts();
  }
  Status delete_disk() { return caller->run_task(delete_volume(get_transport(), "disk", "test")); }
  // A file tree is not subject to the reservation that a disk's deletion leaves.
  Status reuse_name() { return create_disk({{.name = "disk", .kind = VolumeKind::file}}); }

  void expect_failure(std::string_view remedy) {
    const Status status = delete_disk();
    ASSERT_FALSE(status);
    EXPECT_TRUE(status.error().message.contains(remedy)) << status.error().message;
  }
  void expect_deletion() {
    const Status status = delete_disk();
    EXPECT_TRUE(status) << status.error().message;
    EXPECT_EQ(count_live_shards(), 0);
    EXPECT_TRUE(reuse_name());
  }
};

TEST_F(LostRoot, DeletesTheShardsOfARootWhoseRecordsAreAllErased) {
  erase_nodes(select_placement(/*is_shard_dependent=*/false));
  expect_deletion();
}

TEST_F(LostRoot, DeletionReservesANameThatHasNoIndexEntry) {
  const std::vector<std::string> node_names = select_placement(/*is_shard_dependent=*/false);
  const FleetView view = scan();
  const Configuration root = get_shard(0);
  ASSERT_TRUE(caller->run_task(record_name_state(get_transport(), view.nodes, root, NameState::deleted)));
  erase_nodes(node_names);
  ASSERT_TRUE(delete_disk());
  const Status creation = create_disk(make_sharded_spec(kShardSize));
  ASSERT_FALSE(creation);
  EXPECT_TRUE(creation.error().message.contains("fhv attachment reset disk")) << creation.error().message;
  ASSERT_TRUE(caller->run_task(release_reserved_name(get_transport(), "disk")).value());
  EXPECT_TRUE(create_disk(make_sharded_spec(kShardSize)));
}

TEST_F(LostRoot, KeepsItsNameUntilAShardWithOneMemberIsDeleted) {
  const std::vector<std::string> node_names = select_placement(/*is_shard_dependent=*/true);
  erase_nodes(node_names);
  expect_failure("--powered-off");
  ASSERT_FALSE(reuse_name());
  const FleetView view = scan();
  ASSERT_EQ(list_live_volumes(view).size(), 1);
  const Result<Retirement> retirement = caller->run_task(prepare_retirement(
      get_transport(), list_live_volumes(view).front()->needed_nodes, false, {.are_nodes_powered_off = true}));
  ASSERT_TRUE(retirement) << retirement.error().message;
  ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), *retirement)));
  cluster->simulator.run_for(1min);
  expect_deletion();
}

TEST_F(LostRoot, DeletionLetsItsRetiredNodesLeaveTheInventory) {
  const std::vector<std::string> node_names = select_placement(/*is_shard_dependent=*/false);
  retire_nodes(node_names);
  expect_deletion();
  EXPECT_TRUE(check_unreported_volumes(caller->run_task(scan_fleet(get_transport(), {.proves_absence = true}))));
}

TEST_F(LostRoot, KeepsItsShardsWhileItsNodesAreOnlyStopped) {
  crash_nodes(select_placement(/*is_shard_dependent=*/false));
  expect_failure("may exist on the unreachable nodes");
  EXPECT_EQ(count_live_shards(), 2);
}

class RewoundRoot : public ShardedDisk {
 protected:
  // Returns a writer that attached before both copies of the root lost their attachments.
  block::DiskClient& lose_attachments() {
    cluster->simulator.run_for(1s);
    const std::array old_disks = {cluster->get_host("n0").get_durable_image(),
                                  cluster->get_host("n1").get_durable_image()};
    for (int count = 0; count < 5; ++count) EXPECT_TRUE(caller->run_task(open_disk("first").take_volume()));
    block::DiskClient& first = open_disk("first");
    EXPECT_TRUE(write_text(first, kShardSize, "first"));
    cluster->simulator.run_for(1min);
    crash_nodes({"n0", "n1"});
    cluster->get_host("n0").replace_disk(old_disks[0]);
    cluster->get_host("n1").replace_disk(old_disks[1]);
    cluster->start_hosts();
    cluster->simulator.run_for(1min);
    EXPECT_TRUE(caller->run_task(accept_volume_loss(get_transport(), "disk", "test")));
    return first;
  }
};

TEST_F(RewoundRoot, StillFencesEveryShard) {
  block::DiskClient& first = lose_attachments();
  ASSERT_TRUE(caller->run_task(open_disk("second").take_volume()));
  EXPECT_EQ(write_text(first, kShardSize, "first").error().code, ErrorCode::fenced);
  EXPECT_TRUE(write_text(open_disk("second"), kShardSize, "second"));
}

TEST_F(RewoundRoot, LetsAnOpenWriterAttachAgain) {
  Task<Status> write = lose_attachments().write_range(0, Bytes::copy_from("again"));
  const std::optional<Status> status = caller->run_task(await_with_timeout(std::move(write), 20s));
  EXPECT_TRUE(status && *status);
}

}  // namespace
}  // namespace fhv
