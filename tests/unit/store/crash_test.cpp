// The disk store on a file system that tears and reorders unsynced writes, and fails requests with EIO and ENOSPC.

#include "crash_fixture.h"
#include "store/table.h"

namespace fhv {
namespace {

TEST_F(CrashWorker, DISABLED_ModifiesStore) { modify_store(); }

// Checks the value of the previous worker, then commits several values, and exits as soon as the last commit returns.
TEST_F(CrashWorker, DISABLED_CommitsIndex) {
  const auto database = store::Database::open(options_.directory.parent_path(), /*should_create=*/true).value();
  store::Table extents(*database, store::Family::extents), keys(*database, store::Family::keys);
  const std::string key(512, 'k');  // A table's entry in the manifest then spans sectors.
  if (history_->round_count++ > 0) {
    const std::uint64_t stored = std::stoull(std::string(extents.find_value(key).value_or("0")));
    std::_Exit(stored == history_->commit_count || stored == history_->commit_count + 1 ? EXIT_SUCCESS : kWrongState);
  }

  for (; history_->commit_count < std::max<std::uint64_t>(8, history_->min_commit_count); ++history_->commit_count) {
    run_for(100ms);  // Lets a compaction start.
    history_->is_committing = true;
    extents.put_value(key, std::to_string(history_->commit_count + 1));
    const store::WriteBuffers buffers{extents.freeze(), keys.freeze()};
    Status status = database->commit(buffers);
    if (!status && status.error().code == ErrorCode::no_space) status = database->commit(buffers);
    ASSERT_TRUE(status) << status.error().message;
    history_->is_committing = false;
  }
  std::_Exit(EXIT_SUCCESS);
}

// After it has been resumed, RocksDB's Flush returns before the flush has ended.
TEST_F(CrashTest, CommitIsDurableAfterAnEarlierFullDisk) {
  bool has_failed = false;
  const auto fail_first_table = [&](const Request& request) -> Response {
    if (!request.name.ends_with(".sst") || request.kind != Request::Kind::create) return {};
    return std::exchange(has_failed, true) ? Response{.delay = 200ms} : Response{.error_number = ENOSPC};
  };
  ASSERT_EQ(run_worker("CommitsIndex", fail_first_table), EXIT_SUCCESS) << read_worker_log();
  ASSERT_TRUE(has_failed);
  file_system_.lose_power();
  EXPECT_EQ(run_worker("CommitsIndex", fail_first_table), EXIT_SUCCESS) << read_worker_log();
}

// RocksDB abandons a flush that ends after a compaction has failed, and Resume then waits for that flush for ever.
TEST_F(CrashTest, CommitEndsAfterACompactionMeetsAFullDisk) {
  bool has_failed = false, has_delayed = false;
  const auto fail_compaction = [&](const Request& request) -> Response {
    if (!request.name.ends_with(".sst") || request.kind != Request::Kind::write) return {};
    // A compaction's write can coincide with a commit, so the worker continues until one falls between two commits.
    if (!has_failed) history_.min_commit_count = history_.commit_count + 3;
    if (!history_.is_committing && !std::exchange(has_failed, true)) return {ENOSPC, 300ms};
    return {.delay = has_failed && !std::exchange(has_delayed, true) ? 600ms : 0ms};
  };
  ASSERT_EQ(run_worker("CommitsIndex", fail_compaction), EXIT_SUCCESS) << read_worker_log();
  ASSERT_TRUE(has_failed);
  file_system_.lose_power();
  EXPECT_EQ(run_worker("CommitsIndex", fail_compaction), EXIT_SUCCESS) << read_worker_log();
}

TEST_F(CrashTest, IndexOpensAfterATornManifestWrite) {
  const auto kill_at_long_sync = [&](const Request& request) {
    if (history_.is_committing && request.name.starts_with("MANIFEST") && request.dirty_sector_count > 1) kill_worker();
    return Response();
  };
  ASSERT_EQ(run_worker("CommitsIndex", kill_at_long_sync), kKilled) << read_worker_log();
  file_system_.lose_power(KeptState::first_sector);
  EXPECT_EQ(run_worker("CommitsIndex", [](const Request&) { return Response(); }), EXIT_SUCCESS) << read_worker_log();
}

// The index is slow, so a segment that was freed before its checkpoint is gone when that checkpoint is interrupted.
TEST_F(CrashTest, FreedSegmentIsNotNeededAfterAnInterruptedCheckpoint) {
  for (std::size_t round = 0; round < kCrashCount && !HasFailure(); ++round) {
    history_.modification_count = 600;
    std::size_t freed_count = 0;
    const int status = run_worker("ModifiesStore", [&](const Request& request) -> Response {
      const bool is_segment = request.name.size() == 9 && !request.name.contains('.');
      if (is_segment && (request.kind == Request::Kind::unlink || request.kind == Request::Kind::rename)) ++freed_count;
      if (request.kind != Request::Kind::sync || !request.name.ends_with(".sst")) return {};
      if (freed_count > round) kill_worker();
      return {.delay = 10ms};
    });
    ASSERT_TRUE(status == kKilled || status == EXIT_SUCCESS) << status << read_worker_log();
    file_system_.lose_power(KeptState::first_sector);
  }
  expect_recovery();
}

// Each round interrupts one write of the log, which the page cache then holds.
class InterruptedLogWrite : public CrashTest {
 protected:
  static constexpr int kRoundCount = 6;

  // The write fails after `stall`, and the worker then exits.
  void run_interrupted_round(int write_index, std::chrono::milliseconds stall) {
    history_.modification_count = 600;
    const int status = run_worker("ModifiesStore", [&](const Request& request) {
      return is_log_write(request) && write_index-- == 0 ? Response{EIO, stall} : Response();
    });
    ASSERT_EQ(status, EXIT_FAILURE) << read_worker_log();
  }
};

TEST_F(InterruptedLogWrite, WhatARestartRecoveredFromThePageCacheSurvivesAPowerLoss) {
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    run_interrupted_round(2 + round, 0ms);
    expect_recovery();
    file_system_.lose_power(KeptState::nothing);
  }
  expect_recovery();
}

TEST_F(InterruptedLogWrite, CheckpointDoesNotGetAheadOfTheLog) {
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    run_interrupted_round(2 + round, 300ms);
    file_system_.lose_power(KeptState::nothing);
    expect_recovery();
  }
}

TEST_P(RandomCrashTest, RecoversAPrefixThatHoldsEveryAcknowledgedModification) {
  for (std::size_t crash = 0; crash < kCrashCount; ++crash) {
    SCOPED_TRACE(crash);
    ASSERT_NO_FATAL_FAILURE(run_faulty_round("ModifiesStore", [](const Request&) { return std::nullopt; }));
    // Otherwise only the process has crashed, and a later power loss can still take what it left unsynced.
    if (random_() % 3 != 0) file_system_.lose_power();
  }
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCrashTest, testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Snapshots, RandomCrashTest, list_snapshot_seeds());

}  // namespace
}  // namespace fhv
