#pragma once

// A CrashTest serves a CrashFileSystem, and runs this executable again for the CrashWorker that uses the store there.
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

namespace fhv {

namespace fs = std::filesystem;
using Request = CrashFileSystem::Request;
using Response = CrashFileSystem::Response;

inline constexpr std::size_t kCrashCount = 12;
inline constexpr const char* kRootVariable = "FHV_CRASH_TEST_ROOT";
// terminate_process and a failed assertion exit with EXIT_FAILURE.
inline constexpr int kOpenFailed = 2;
inline constexpr int kWrongState = 3;
inline constexpr int kKilled = 128 + SIGKILL;

// What the workers have done, in memory that they share with the test. A step is an atomic part of a modification.
struct History {
  // The store must hold from `min_step_count` to `max_step_count` steps of the round.
  struct Round {
    std::atomic<std::uint64_t> min_step_count, max_step_count;
  };

  enum class Phase : std::uint8_t { opening, verifying, modifying };

  static History& map_file(const fs::path& root) {
    const UniqueDescriptor file(::open((root / "history").c_str(), O_RDWR | O_CREAT, 0600));
    FHV_CHECK(::ftruncate(file.get(), sizeof(History)) == 0);
    return *static_cast<History*>(::mmap(nullptr, sizeof(History), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  }

  std::uint64_t seed;
  std::uint64_t modification_count;  // For the next worker.
  // FUSE turns a short write into EIO if it is asynchronous and direct.
  bool has_blocking_writes;
  std::atomic<Phase> phase;
  std::atomic<std::uint64_t> write_count;  // Of the file system.
  // The log records in the file system's earlier writes have durable duplicates, or are in a checkpoint.
  std::atomic<std::uint64_t> protected_write_count;
  std::atomic<bool> is_committing;
  std::atomic<std::uint64_t> commit_count, round_count;
  std::atomic<std::uint64_t> min_commit_count;  // A test can raise it while its worker runs.
  std::array<Round, kCrashCount + 1> rounds;
};

class CrashWorker : public RandomWorkloadTest {
 protected:
  void SetUp() override {
    const char* root = std::getenv(kRootVariable);
    ASSERT_NE(root, nullptr) << "only CrashTest runs this";
    history_ = &History::map_file(root);
    if (history_->has_blocking_writes) ::setenv("FHV_IO_URING", "off", 1);
    has_snapshots_ = history_->seed >= kFirstSnapshotSeed;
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

  // Reads the store, and returns a function that tells whether the reference is equal to it.
  virtual std::function<bool()> create_comparison() {
    return [this, positions = hash_positions(*store_), state = hash_state(*store_)] {
      return hash_positions(*reference_) == positions && hash_state(*reference_) == state;
    };
  }
  // Called once the reference has been found equal.
  virtual void finish_comparison() {}

  // Makes the reference equal to the recovered store, and from now on requires that state.
  bool find_recovered_state() {
    const std::uint64_t round_count = history_->round_count;
    const std::function<bool()> is_equal = create_comparison();
    if (round_count == 0) return is_equal();

    for (std::uint64_t round = 0; round + 1 < round_count; ++round) {
      replay_round(round, [&](std::uint64_t count) { return count == history_->rounds[round].max_step_count; });
    }
    const auto step_count = replay_round(round_count - 1, [&](std::uint64_t) { return is_equal(); });
    if (!step_count) return false;
    history_->rounds[round_count - 1].min_step_count = *step_count;
    history_->rounds[round_count - 1].max_step_count = *step_count;
    return true;
  }

  std::size_t count_tail_mutations() {
    std::size_t count = 0;
    for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value)
      count += store_->get_copy(volume).tail.size();
    return count;
  }

  Task<> record_sync(Future<Done> sync, History::Round& round) {
    const std::uint64_t step_count = round.max_step_count;
    const std::uint64_t write_count = history_->write_count, logged_write_count = logged_write_count_;
    co_await sync;
    synced_write_count_ = std::max(synced_write_count_, write_count);
    history_->protected_write_count = std::max(history_->protected_write_count.load(), logged_write_count);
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
      const std::size_t tail_count = count_tail_mutations();
      execute_modification(modification);
      if (count_tail_mutations() > tail_count) logged_write_count_ = synced_write_count_;
      if (schedule() % sync_interval == 0) syncs_.spawn(record_sync(store_->sync(), round));
      if (schedule() % 40 == 0) loop_.run(syncs_.join());
      run_for(schedule() % 100 == 0 ? 4 * options_.maintenance_interval : 0s);
    }
    loop_.run(syncs_.join());
  }

  [[noreturn]] void modify_store() {
    auto opened = open_disk_store(options_);
    if (!opened) {
      fmt::print(stderr, "{}\n", opened.error().message);
      std::_Exit(kOpenFailed);
    }
    store_ = std::move(*opened);
    try {
      history_->protected_write_count = history_->write_count.load();
      history_->phase = History::Phase::verifying;
      if (!find_recovered_state()) throw std::runtime_error("the state is no prefix that holds the acknowledged steps");
      finish_comparison();
      history_->phase = History::Phase::modifying;
      run_round();
      history_->phase = History::Phase::verifying;
      if (!create_comparison()()) throw std::runtime_error("the state differs without a crash");
      finish_comparison();
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}\n", error.what());
      std::_Exit(kWrongState);
    }
    std::_Exit(EXIT_SUCCESS);
  }

  History* history_ = nullptr;
  // Values of History::write_count: at the start of the last completed sync, and that value at the last append.
  std::uint64_t synced_write_count_ = 0, logged_write_count_ = 0;
  TaskScope syncs_;
};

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
    history_.phase = History::Phase::opening;
    file_system_.mount(root_ / "mount", [this, policy = std::move(policy)](const Request& request) {
      history_.write_count = file_system_.get_write_count();
      return policy(request);
    });
    std::string command = fmt::format(
        "{0}='{1}' TMPDIR='{1}' GTEST_TOTAL_SHARDS=1 GTEST_SHARD_INDEX=0 exec '{2}' "
        "--gtest_also_run_disabled_tests --gtest_filter='*Worker.DISABLED_{3}' >>'{1}/log' 2>&1",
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
  void expect_recovery(std::string_view worker_name = "ModifiesStore") {
    history_.modification_count = 0;
    EXPECT_EQ(run_worker(worker_name, [](const Request&) { return Response(); }), EXIT_SUCCESS) << read_worker_log();
  }

  std::string read_worker_log() const {
    std::ifstream log(root_ / "log");
    return {std::istreambuf_iterator<char>(log), {}};
  }

  History& history_ = History::map_file(root_);
  CrashFileSystem file_system_;
  pid_t worker_ = 0;
};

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

  // Runs a worker that may meet one error, until it exits or is killed. `intercept` can answer a request first.
  void run_faulty_round(std::string_view worker_name,
                        const std::function<std::optional<Response>(const Request&)>& intercept) {
    const int error_number = std::array{0, 0, EIO, ENOSPC}[random_() % 4];
    Fault error = draw_fault(), crash = draw_fault();
    if (error_number != 0) crash.remaining_count += 100;
    history_.modification_count = random_() % 600;

    // A request that stalls until after the crash shows whatever fails to wait for it.
    Fault stall = draw_fault();
    bool may_terminate = false;
    const int status = run_worker(worker_name, [&](const Request& request) {
      if (const std::optional<Response> intercepted = intercept(request)) return *intercepted;
      Response response = draw_response();
      if (error.count_request(classify_request(request)) && error_number != 0) {
        response.error_number = error_number;
        may_terminate = error_number == EIO;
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

}  // namespace fhv
