// A node fails after every copy of a clone is complete, and before the clone's activation.

#include "fleet/clones.h"
#include "fleet/snapshots.h"
#include "shard_fixture.h"

namespace fhv {
namespace {

class CloneActivation : public ShardFixture {
 protected:
  static constexpr std::size_t kNodeCount = 5;

  // Crashes each node in turn, in a new cluster.
  void crash_each_node(std::uint64_t shard_count, bool loses_power) {
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      const std::string node_name = fmt::format("n{}", index);
      SCOPED_TRACE(fmt::format("node {}, shard_count {}, loses_power {}", node_name, shard_count, loses_power));
      ASSERT_NO_FATAL_FAILURE(create_source(shard_count));
      caller->spawn(create_clone());
      cluster->simulator.run_until([&] { return complete_copy_count_ == 2 * shard_count; }, 1min);
      ASSERT_TRUE(results_.empty());
      cluster->get_host(node_name).crash(loses_power);
      cluster->simulator.run_until([&] { return !results_.empty(); }, 10min);
      cluster->start_hosts();
      expect_single_clone(shard_count);
    }
  }

 private:
  void create_source(std::uint64_t shard_count) {
    close_clients();
    start_cluster(kNodeCount, kNodeCount, 0);
    ASSERT_TRUE(create_disk(make_sharded_spec(shard_count * kShardSize)));
    block::DiskClient& disk = open_disk();
    for (std::uint64_t index = 0; index < shard_count; ++index)
      ASSERT_TRUE(write_text(disk, index * kShardSize, "data"));
    ASSERT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), {"disk", "base"})));
    results_.clear();
    complete_copy_count_ = 0;
  }

  Task<> create_clone() {
    std::vector<CloneSpec> specs(1);
    specs.front().volume.properties.name = "clone";
    const snapshot::SnapshotPath source{"disk", "base"};
    // Each copy is small enough to complete with its first progress report.
    const CloneObserver count_copy = [this](std::uint64_t, std::uint64_t) { ++complete_copy_count_; };
    results_ = co_await create_clones(get_transport(), source, std::move(specs), "test", count_copy);
  }

  // The claims of the first attempt must not survive the return of the crashed node.
  void expect_single_clone(std::uint64_t shard_count) {
    ASSERT_EQ(results_.size(), 1);
    ASSERT_TRUE(results_.front()) << results_.front().error().message;
    const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
    cluster->simulator.run_for(4min);
    EXPECT_EQ(count_live_shards(), 2 * shard_count);
    const Result<block::DiskClient*> clone = try_open_disk({}, "clone");
    ASSERT_TRUE(clone) << clone.error().message;
    for (std::uint64_t index = 0; index < shard_count; ++index)
      EXPECT_EQ(read_text(**clone, index * kShardSize, 4), "data");
  }

  std::vector<Status> results_;
  std::size_t complete_copy_count_ = 0;
};

TEST_F(CloneActivation, SurvivesANodeFailureAfterTheLastCopy) {
  for (const std::uint64_t shard_count : {1, 3}) {
    for (const bool loses_power : {false, true}) crash_each_node(shard_count, loses_power);
  }
}

}  // namespace
}  // namespace fhv
