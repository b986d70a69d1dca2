#include "simulation/simulation.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "io/threads.h"
#include "simulation/campaign.h"

namespace fhv::simulation {
namespace {

class Simulation : public testing::Test {
 protected:
  Simulation() { set_log_level(LogLevel::off); }
};

// Without these, the seeds would pass without having tested the protocol.
constexpr std::array kRequiredCounters{
    "interrupted_moves.at_seed_or_detach",
    "interrupted_moves.at_prepare",
    "interrupted_moves.at_release",
    "interrupted_moves.at_fence",
    "interrupted_moves.at_activate",
    "generation.rollback",
    "generation.failover",
    "base_merges",
    "resynchronizations",
    "disk_loss.old_disk",
    "fault.reverted_proposer",
    "losses_shown_by_position_files",
    "exchanges_of_old_disks",
    "disk_loss.empty_disk",
    "disk_loss.corruption",
    "write.ok",
    "write.unknown",
    "write.wrong_state",
    "write.conflict",
    "write.fenced",
    "compared_copies",
    "compared_shard_blobs",
    "sweeps.during_faults",
    "ranges.split",
    "ranges.merged",
    "frozen_retirements.survivor_serves",
    "plain_retirements.accepted",
    "plain_retirements.refused",
    "partial_partitions",
    "growths.ok",
    "snapshots.created",
    "snapshots.deleted",
    "snapshots.read",
    "snapshots.compared",
    "disk_loss.corruption_of_a_snapshot",
    "requests_across_shards",
    "trees.offloaded_bytes",
    "trees.reads",
    "trees.restores",
    "trees.sharded_clones",
    "bucket_snapshots.created",
    "bucket_snapshots.evacuated_ranges",
    "bucket_snapshots.reads",
    "bucket_snapshots.restores",
    "bucket_backups.full_imports",
    "bucket_backups.sharded_increments",
    "bucket_backups.increments_without_effect",
    "bucket_backups.killed_commands",
    "bucket_backups.deleted_noncurrent_versions",
    "tree_backups.sharded_increments",
    "tree_backups.increments_without_effect",
    "restores.restores",
    "restores.increments",
    "restores.increments_without_effect",
    "restores.full_imports",
    "restores.killed_commands",
    "restores.refusals_in_use",
    "restores.refusals_by_lease",
    "sessions.locked_writes",
    "sessions.fenced_requests",
    "sessions.recalls",
    "sessions.reads_of_unlinked_files",
    "sessions.nfs_resends",
    "names.creations_with_dead_hosts",
    "names.forced_rebuilds",
    "names.listings",
    "space.refused_writes",
    "space.restores",
    "space.refused_restores",
    "slow_host_marked",
    "skip.resumed",
    "drains.erasures_by_command",
    "drains.erasures_by_api",
    "drains.erased_running_nodes",
    "drains.erased_nodes_without_roles",
    "drains.erased_stopped_nodes",
    "drains.erased_deletion_records",
    "upgrades",
};

// Any change of the code alters the seeds' runs, and the rarest counter takes about 130 seeds. So further batches run
// until every counter has occurred.
TEST_F(Simulation, FixedSeedsKeepEveryPromise) {
  constexpr std::uint64_t kBatchSize = 100, kMinSeedCount = 400, kMaxSeedCount = 1200;
  std::set<std::string> missing_counters(kRequiredCounters.begin(), kRequiredCounters.end());
  for (std::uint64_t seed_count = 0; seed_count < kMaxSeedCount && !missing_counters.empty();) {
    const CampaignOptions options{.first_seed = seed_count + 1,
                                  .seed_count = seed_count == 0 ? kMinSeedCount : kBatchSize,
                                  .job_count = static_cast<unsigned>(count_available_cpus())};
    const CampaignResult result = run_campaign(options);
    for (const auto& [seed, violation] : result.violations) {
      ADD_FAILURE() << violation << "; replay with: build/simulate --replay " << seed;
    }
    std::erase_if(missing_counters, [&](const std::string& counter) { return result.counters.contains(counter); });
    seed_count += options.seed_count;
  }
  EXPECT_EQ(missing_counters, std::set<std::string>());
}

TEST_F(Simulation, SeedDeterminesTheRun) {
  std::uint64_t previous_hash = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Report first = run_simulation(seed);
    const Report second = run_simulation(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
    EXPECT_NE(std::exchange(previous_hash, first.trace_hash), first.trace_hash) << "seed " << seed;
  }
}

TEST_F(Simulation, TracingDoesNotChangeTheRun) {
  const std::uint64_t expected_hash = run_simulation(1).trace_hash;
  set_log_level(LogLevel::debug);
  testing::internal::CaptureStderr();
  const std::uint64_t traced_hash = run_simulation(1).trace_hash;
  EXPECT_NE(testing::internal::GetCapturedStderr().find("FAULT"), std::string::npos);
  EXPECT_EQ(traced_hash, expected_hash);
}

}  // namespace
}  // namespace fhv::simulation
