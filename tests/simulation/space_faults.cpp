#include "simulation/space_faults.h"

#include "base/try.h"
#include "fleet/snapshots.h"
#include "fleet/volumes.h"
#include "simulation/call_checker.h"
#include "simulation/cell_access.h"
#include "simulation/modelled_volume.h"
#include "simulation/reconciler.h"

namespace fhv::simulation {
namespace {

constexpr std::uint64_t kCapacity = kMiB, kMarginBytes = kCapacity / kGrowthMarginDivisor;
constexpr std::size_t kNodeCount = 5, kDiskCount = 16, kWritersPerDisk = 2, kCellsPerWriter = 6;
// The smallest fits into a mirror's allowance.
constexpr std::array<std::size_t, 4> kCellSizes{512, 16 * kKiB, 16 * kKiB, 16 * kKiB};
constexpr std::uint64_t kMaxTailBytes = kWritersPerDisk * kCellSizes.back();
constexpr std::size_t kRestoredCellCount = 8;
constexpr const char* kRestoredName = "restored";
constexpr Duration kFaultPhaseDuration = 20s, kRequestTimeout = 10min;

SimulatedCluster::Options draw_fleet(std::uint64_t seed) {
  Simulator random(seed);
  SimulatedCluster::Options options{.seed = random.draw_random(), .node_count = kNodeCount, .rack_count = kNodeCount};
  options.network.min_latency = random.draw_duration(100us, 20ms);
  options.network.max_latency = 4 * options.network.min_latency;
  options.store.sync_latency = random.draw_duration(1ms, 50ms);
  options.store.capacity_bytes = kCapacity;
  options.store.overwrite_bytes = kMarginBytes;
  return options;
}

class SpaceFaults {
 public:
  SpaceFaults(std::uint64_t seed, Report& report)
      : options_(draw_fleet(seed)), cluster_(options_), report_(report), oracle_(cluster_, report) {}
  ~SpaceFaults() {
    orchestrator_.reset();
    caller_.reset();
    for (SimulatedHost& host : cluster_.hosts) {
      if (host.is_running()) host.crash(false);
    }
  }

  void run_phases() {
    cluster_.start_hosts();
    caller_ = cluster_.create_caller("c0");
    const Status prepared = caller_->run_task(prepare_disks());
    if (!prepared) return report_.record_violation("no disks without faults: {}", prepared.error().message);
    NetworkOptions faulty_network = options_.network;
    faulty_network.max_delay = random_.draw_duration(100ms, 1s);
    faulty_network.delay_probability = faulty_network.duplicate_probability = random_.draw_chance(0.7) ? 0.01 : 0;
    faulty_network.reset_probability = random_.draw_chance(0.5) ? 0.005 : 0;
    cluster_.network.set_options(faulty_network);
    for (std::size_t index = 0; index < kDiskCount * kWritersPerDisk; ++index) start_task(run_writer(index));
    if (random_.draw_chance(0.5)) {
      start_task(run_restore());
      run_with_checks(kFaultPhaseDuration);
    } else {
      run_crashes();
    }
    cluster_.network.set_options(options_.network);
    is_stopping_ = true;
    if (!random_.run_until([&] { return task_count_ == 0; }, 2 * kRequestTimeout))
      report_.record_violation("{} tasks hang on full nodes", task_count_);
    orchestrator_.reset();
    // Unspent credit is given back long before it would expire. The release of a reservation can be lost.
    check_promises(SpaceLedger::kLifetime / 2, restored_id_);
    check_promises(SpaceLedger::kLifetime, {});
    report_.increment_counter("space.runs");
  }

 private:
  void start_task(Task<> task) {
    ++task_count_;
    caller_->spawn([](Task<> started, std::size_t& count) -> Task<> {
      co_await started;
      --count;
    }(std::move(task), task_count_));
  }

  // Most disks have n0 as their mirror, which thus fills before their owners do.
  Task<Status> prepare_disks() {
    Transport& transport = caller_->get_transport();
    for (std::size_t index = 0; index <= kDiskCount; ++index) {
      const bool is_restored = index == kDiskCount;
      VolumeSpec spec{{is_restored ? kRestoredName : fmt::format("v{}", index), VolumeKind::block, kMiB}};
      spec.owner_name = fmt::format("n{}", 1 + index % (kNodeCount - 1));
      if (is_restored || random_.draw_chance(0.8)) spec.mirror_name = "n0";
      FHV_TRY(co_return, co_await create_volume(transport, spec, "operator"));
    }
    const std::unique_ptr<Client> client = create_client(transport, {kRequestTimeout});
    FHV_TRY_VALUE(co_return, volume, co_await client->open_volume(kRestoredName));
    restored_id_ = volume->get_configuration().volume;
    CellRequest request{{RegisterOperation::Type::write, 1}, 0, kRestoredCellCount, kCellSizes.back()};
    FHV_TRY(co_return, co_await access_cells(*volume, request));
    FHV_TRY(co_return, co_await snapshot::create_snapshot(transport, {kRestoredName, "base"}));
    request.operation.value = 0;
    FHV_TRY(co_return, co_await access_cells(*volume, request));
    co_return Status();
  }

  Task<> run_writer(std::size_t index) {
    const std::size_t disk_index = index / kWritersPerDisk, first_cell = index % kWritersPerDisk * kCellsPerWriter;
    const std::size_t cell_size = kCellSizes[disk_index / 2 % kCellSizes.size()];
    const std::unique_ptr<Client> client = create_client(caller_->get_transport(), {kRequestTimeout});
    const std::shared_ptr<VolumeClient> volume = co_await open_until_success(*client, fmt::format("v{}", disk_index));
    const auto disk = co_await open_shared_disk(*volume);
    if (!disk) co_return report_.record_violation("a disk does not open: {}", disk.error().message);
    std::vector<std::set<std::uint64_t>> possible_values(kCellsPerWriter, {0});
    for (std::uint64_t next_value = 1; !is_stopping_; ++next_value) {
      // The writers start together, so that they compete for the last bytes.
      co_await sleep_for(kRoundInterval - get_time().time_since_epoch() % kRoundInterval);
      // Passes of writes alternate with passes of trims, so that the nodes fill up repeatedly.
      const std::size_t round = get_time().time_since_epoch() / kRoundInterval, cell = round % kCellsPerWriter;
      const std::uint64_t value = random_.draw_chance(round / kCellsPerWriter % 2 == 0 ? 0.1 : 0.8) ? 0 : next_value;
      const Instant start_time = get_time();
      const auto written = co_await access_cells(
          *volume, {{RegisterOperation::Type::write, value}, first_cell + cell, 1, cell_size, nullptr, disk->get()});
      if (get_time() >= start_time + kRequestTimeout)
        co_return report_.record_violation("a write hangs on a full node");
      if (written) possible_values[cell].clear();
      // The refusal of a repetition leaves the outcome of the first attempt unknown.
      if (written || is_outcome_unknown(written.error().code)) {
        possible_values[cell].insert(value);
      } else if (written.error().code != ErrorCode::no_space) {
        co_return report_.record_violation("a write to a full node fails: {}", written.error().message);
      }
      report_.increment_counter(written ? "space.writes" : "space.refused_writes");
    }
    const auto stored =
        co_await access_cells(*volume, {{RegisterOperation::Type::read}, first_cell, kCellsPerWriter, cell_size});
    for (std::size_t cell = 0; cell < kCellsPerWriter; ++cell) {
      if (!stored || !possible_values[cell].contains(stored->at(cell)))
        report_.record_violation("disk v{} lacks a write or has a refused one", disk_index);
    }
  }

  // A restore either has its space to the end, or is refused before it begins.
  Task<> run_restore() {
    Transport& transport = caller_->get_transport();
    for (; !is_stopping_; co_await sleep_for(1s)) {
      co_await sleep_for(random_.draw_duration(1s, kFaultPhaseDuration / 2));
      const Status restored = co_await snapshot::restore_snapshot(transport, {kRestoredName, "base"});
      if (restored) co_return report_.increment_counter("space.restores");
      if (restored.error().code != ErrorCode::no_space) continue;
      report_.increment_counter("space.refused_restores");
    }
    const auto catalog = co_await snapshot::list_snapshots(transport, kRestoredName);
    if (catalog && catalog->state.restore) report_.record_violation("a restore has stopped midway");
  }

  void run_crashes() {
    orchestrator_ = cluster_.create_caller("orchestrator");  // It moves copies off the fullest nodes.
    orchestrator_->spawn(run_production_reconciler(orchestrator_->get_transport()));
    for (const Instant end_time = random_.get_time() + kFaultPhaseDuration; random_.get_time() < end_time;) {
      run_with_checks(random_.draw_duration(3s, 10s));
      random_.draw_element(cluster_.hosts).crash(random_.draw_chance(0.5));
      run_with_checks(random_.draw_duration(10ms, 5s));
      cluster_.start_hosts();
    }
  }

  void run_with_checks(Duration duration) {
    random_.run_until(
        [&] {
          for (SimulatedHost& host : cluster_.hosts) check_capacity(host);
          return !report_.violation.empty();
        },
        duration);
  }

  // The ledger does not cover the allowances, one volume's own tail, and the tail with which a generation starts.
  void check_capacity(SimulatedHost& host) {
    std::uint64_t byte_count = 0, limit = kCapacity + kMarginBytes / 2 + kMaxTailBytes;
    for (const auto& [id, copy] : host.get_image().copies) byte_count += copy.state.allocated_bytes;
    if (byte_count <= limit) return;
    for (const auto& [id, history] : oracle_.get_volumes()) {
      for (const auto& [generation, configuration] : history.configurations)
        limit += generation > 1 && has_copy_on(configuration, host.get_name()) ? kMaxTailBytes : 0;
    }
    if (byte_count > limit)
      report_.record_violation("node {} is overfilled: {} bytes exceed {}", host.get_name(), byte_count, limit);
  }

  void check_promises(Duration delay, VolumeId exempt_volume) {
    random_.run_for(delay);
    for (SimulatedHost& host : cluster_.hosts) {
      const ProcessContext context(host.get_process());
      Store& store = host.get_store();
      const StoreUsage usage = store.get_usage(exempt_volume);
      if (usage.promised_bytes > usage.tail_bytes)
        report_.record_violation("node {} has promised {} bytes to idle disks", host.get_name(), usage.promised_bytes);
    }
  }

  static constexpr Duration kRoundInterval = 400ms;
  const SimulatedCluster::Options options_;
  SimulatedCluster cluster_;
  Simulator& random_ = cluster_.simulator;
  Report& report_;
  Oracle oracle_;
  const CallChecker call_checker_{cluster_, oracle_, report_};
  std::unique_ptr<SimulatedCaller> caller_, orchestrator_;
  VolumeId restored_id_;
  std::size_t task_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace

void run_space_faults(std::uint64_t seed, Report& report) {
  Report fleet_report;
  SpaceFaults(seed, fleet_report).run_phases();
  report.violation = fleet_report.violation;
  std::erase_if(fleet_report.counters, [](const auto& counter) { return !counter.first.starts_with("space."); });
  report.counters.merge(fleet_report.counters);
}

}  // namespace fhv::simulation
