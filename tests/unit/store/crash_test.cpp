// The disk store on a file system that tears and reorders unsynced writes, and fails requests with EIO and ENOSPC (F21,
// F22, F25). Each test serves the file system, and runs this executable again for the CrashWorker that uses the store.
// A seed fixes the modifications and the faults, but not the interleaving of the store's threads.

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <atomic>
#include <fstream>

#include "base/log.h"
#include "crash_file_system.h"
#include "io/descriptor.h"
#include "random_workload.h"
#include "store/table.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;
using Request = CrashFileSystem::Request;
using Response = CrashFileSystem::Response;

constexpr std::size_t kCrashCount = 12;
constexpr const char* kRootVariable = "FHV_CRASH_TEST_ROOT";
// terminate_process and a failed assertion exit with EXIT_FAILURE.
constexpr int kOpenFailed = 2;
constexpr int kWrongState = 3;
constexpr int kKilled = 128 + SIGKILL;

// What the workers have done, in memory that they share with the test. A step is an atomic part of a modification.
struct History {
  // The store must hold from `min_step_count` to `max_step_count` steps of the round.
  struct Round {
    std::atomic<std::uint64_t> min_step_count, max_step_count;
  };

  static History& map_file(const fs::path& root) {
    const UniqueDescriptor file(::open((root / "history").c_str(), O_RDWR | O_CREAT, 0600));
    FHV_CHECK(::ftruncate(file.get(), sizeof(History)) == 0);
    return *static_cast<History*>(::mmap(nullptr, sizeof(History), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  }

  std::uint64_t seed;
  std::uint64_t modification_count;  // For the next worker.
  std::atomic<bool> is_committing;
  std::atomic<std::uint64_t> commit_count, round_count;
  std::array<Round, kCrashCount + 1> rounds;
};

class CrashWorker : public RandomWorkloadTest {
 protected:
  void SetUp() override {
    const char* root = std::getenv(kRootVariable);
    ASSERT_NE(root, nullptr) << "only CrashTest runs this";
    history_ = &History::map_file(root);
    options_.directory = fs::path(root) / "mount" / "data";
    options_.checkpoint_log_bytes = 128 * kKiB << history_->seed % 4;
    options_.maintenance_interval = history_->seed % 3 == 0 ? 30ms : 3ms;
  }

  void start_round(std::uint64_t round) { random_.seed(history_->seed * history_->rounds.size() + round); }

  // Applies the steps of `round` to the reference until `is_done(step_count)`. Returns nullopt if it never holds.
  std::optional<std::uint64_t> replay_round(std::uint64_t round, const std::function<bool(std::uint64_t)>& is_done) {
    start_round(round);
    std::deque<Modification::Call> steps;
    for (std::uint64_t step_count = 0; step_count <= history_->rounds[round].max_step_count; ++step_count) {
      if (step_count >= history_->rounds[round].min_step_count && is_done(step_count)) return step_count;
      if (steps.empty()) steps = draw_modification().steps;
      steps.front()(*reference_);
      steps.pop_front();
      std::ignore = reference_->sync();
    }
    return std::nullopt;
  }

  // Makes the reference equal to the recovered store, and from now on requires that state.
  bool find_recovered_state() {
    const std::uint64_t round_count = history_->round_count;
    const std::size_t positions = hash_positions(*store_), state = hash_state(*store_);
    if (round_count == 0) return state == hash_state(*reference_);

    for (std::uint64_t round = 0; round + 1 < round_count; ++round) {
      replay_round(round, [&](std::uint64_t count) { return count == history_->rounds[round].max_step_count; });
    }
    const auto step_count = replay_round(round_count - 1, [&](std::uint64_t) {
      return hash_positions(*reference_) == positions && hash_state(*reference_) == state;
    });
    if (!step_count) return false;
    history_->rounds[round_count - 1].min_step_count = *step_count;
    history_->rounds[round_count - 1].max_step_count = *step_count;
    return true;
  }

  static Task<> record_sync(Future<Done> sync, History::Round& round) {
    const std::uint64_t step_count = round.max_step_count;
    co_await sync;
    round.min_step_count = std::max(round.min_step_count.load(), step_count);
  }

  void run_round() {
    History::Round& round = history_->rounds[history_->round_count];
    start_round(history_->round_count++);
    std::mt19937_64 schedule(history_->seed + history_->round_count);
    const std::uint64_t sync_interval = 1 + schedule() % 12;
    for (std::uint64_t count = 0; count < history_->modification_count; ++count) {
      const Modification modification = draw_modification();
      round.max_step_count += modification.steps.size();
      execute_modification(modification);
      if (schedule() % sync_interval == 0) syncs_.spawn(record_sync(store_->sync(), round));
      if (schedule() % 40 == 0) loop_.run(syncs_.join());
      run_for(schedule() % 100 == 0 ? 4 * options_.maintenance_interval : 0s);
    }
    loop_.run(syncs_.join());
  }

  History* history_ = nullptr;
  TaskScope syncs_;
};

TEST_F(CrashWorker, DISABLED_ModifiesStore) {
  auto opened = open_disk_store(options_);
  if (!opened) {
    fmt::print(stderr, "{}\n", opened.error().message);
    std::_Exit(kOpenFailed);
  }
  store_ = std::move(*opened);
  try {
    if (!find_recovered_state()) throw std::runtime_error("the state is no prefix that holds the acknowledged steps");
    run_round();
    if (hash_state(*store_) != hash_state(*reference_)) throw std::runtime_error("the state differs without a crash");
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    std::_Exit(kWrongState);
  }
  std::_Exit(EXIT_SUCCESS);
}

// Checks the value of the previous worker, then commits several values, and exits as soon as the last commit returns.
TEST_F(CrashWorker, DISABLED_CommitsIndex) {
  const auto database = store::Database::open(options_.directory.parent_path(), /*should_create=*/true).value();
  store::Table extents(*database, store::Family::extents), keys(*database, store::Family::keys);
  const std::string key(512, 'k');  // A table's entry in the manifest then spans sectors.
  if (history_->round_count++ > 0) {
    const std::uint64_t stored = std::stoull(std::string(extents.find_value(key).value_or("0")));
    std::_Exit(stored == history_->commit_count || stored == history_->commit_count + 1 ? EXIT_SUCCESS : kWrongState);
  }

  for (; history_->commit_count < 8; ++history_->commit_count) {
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

class CrashTest : public DiskStoreTest {
 protected:
  explicit CrashTest(std::uint64_t seed = 0) : file_system_(seed) {
    random_.seed(history_.seed = seed);
    fs::create_directory(root_ / "mount");
  }
  ~CrashTest() override { ::munmap(&history_, sizeof history_); }

  void SetUp() override { require_mount_namespace(); }

  // Returns the exit status of the worker, or 128 plus its signal.
  int run_worker(std::string_view name, CrashFileSystem::Policy policy) {
    file_system_.mount(root_ / "mount", std::move(policy));
    std::string command = fmt::format(
        "{0}='{1}' TMPDIR='{1}' GTEST_TOTAL_SHARDS=1 GTEST_SHARD_INDEX=0 exec '{2}' "
        "--gtest_also_run_disabled_tests --gtest_filter=CrashWorker.DISABLED_{3} >>'{1}/log' 2>&1",
        kRootVariable, root_.string(), fs::read_symlink("/proc/self/exe").string(), name);
    std::string shell = "/bin/sh", option = "-c";
    std::array<char*, 4> arguments{shell.data(), option.data(), command.data()};
    FHV_CHECK(::posix_spawn(&worker_, shell.c_str(), nullptr, nullptr, arguments.data(), environ) == 0);

    const auto deadline = std::chrono::steady_clock::now() + 60s;
    int status = 0;
    while (::waitpid(worker_, &status, WNOHANG) == 0) {
      if (std::chrono::steady_clock::now() > deadline) ::kill(worker_, SIGTERM);
      file_system_.serve_requests();
    }
    file_system_.unmount();
    return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }

  void kill_worker() {
    ::kill(worker_, SIGKILL);
    file_system_.fail_requests();
  }

  static bool is_log_write(const Request& request) {
    return request.kind == Request::Kind::write && request.name.starts_with('0') && !request.name.contains('.');
  }

  // The worker requires every modification that a sync has covered, and every one that an earlier worker recovered.
  void expect_recovery() {
    history_.modification_count = 0;
    EXPECT_EQ(run_worker("ModifiesStore", [](const Request&) { return Response(); }), EXIT_SUCCESS)
        << read_worker_log();
  }

  std::string read_worker_log() const {
    std::ifstream log(root_ / "log");
    return {std::istreambuf_iterator<char>(log), {}};
  }

  History& history_ = History::map_file(root_);
  CrashFileSystem file_system_;
  pid_t worker_ = 0;
};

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

class RandomCrashTest : public CrashTest, public testing::WithParamInterface<int> {
 protected:
  // Each class has its own request count, so that a fault meets the rare ones too.
  enum class RequestClass : std::uint8_t { log, bulk, table, manifest, directory };

  // Strikes at one request of a class.
  struct Fault {
    RequestClass request_class = RequestClass::log;
    std::int64_t remaining_count = 0;

    bool count_request(RequestClass actual) { return actual == request_class && --remaining_count == 0; }
    bool has_occurred() const { return remaining_count <= 0; }
  };

  RandomCrashTest() : CrashTest(GetParam()) {}

  static RequestClass classify_request(const Request& request) {
    const std::string_view name = request.name;
    if (name.ends_with(".sst")) return RequestClass::table;
    if (name.starts_with("MANIFEST") || name.ends_with(".dbtmp") || name == "CURRENT") return RequestClass::manifest;
    if (request.kind != Request::Kind::write) return RequestClass::directory;
    return name.starts_with('1') ? RequestClass::bulk : RequestClass::log;
  }

  Fault draw_fault() {
    return {static_cast<RequestClass>(random_() % 5), static_cast<std::int64_t>(1 + random_() % (4 << random_() % 6))};
  }

  Response draw_response() {
    if (random_() % 4 != 0) return {};
    return {.delay = std::chrono::microseconds(random_() % (random_() % 20 == 0 ? 20'000 : 1000))};
  }

  // Runs a worker that may meet one error, until it exits or is killed.
  void run_faulty_round() {
    const int error_number = std::array{0, 0, EIO, ENOSPC}[random_() % 4];
    Fault error = draw_fault(), crash = draw_fault();
    if (error_number != 0) crash.remaining_count += 100;
    history_.modification_count = random_() % 600;

    // A request that stalls until after the crash shows whatever fails to wait for it.
    Fault stall = draw_fault();
    bool may_terminate = false;
    const int status = run_worker("ModifiesStore", [&](const Request& request) {
      Response response = draw_response();
      if (error.count_request(classify_request(request)) && error_number != 0) {
        response.error_number = error_number;
        // RocksDB cannot always resume after a full disk has kept it from replacing its manifest.
        may_terminate = error_number == EIO || error.request_class == RequestClass::manifest || request.name == "index";
        std::ofstream(root_ / "log", std::ios::app) << "errno " << error_number << " for " << request.name << '\n';
      }
      if (stall.count_request(classify_request(request))) response.delay = 150ms;
      if (crash.count_request(classify_request(request))) kill_worker();
      return response;
    });

    const bool has_error = error_number != 0 && error.has_occurred();
    ASSERT_TRUE(status == EXIT_SUCCESS || (status == kKilled && crash.has_occurred()) ||
                (status == kOpenFailed && has_error) || (status == EXIT_FAILURE && may_terminate))
        << "exit status " << status << '\n'
        << read_worker_log();
  }
};

TEST_P(RandomCrashTest, RecoversAPrefixThatHoldsEveryAcknowledgedModification) {
  for (std::size_t crash = 0; crash < kCrashCount; ++crash) {
    SCOPED_TRACE(crash);
    ASSERT_NO_FATAL_FAILURE(run_faulty_round());
    // Otherwise only the process has crashed, and a later power loss can still take what it left unsynced.
    if (random_() % 3 != 0) file_system_.lose_power();
  }
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCrashTest, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace fhv
