#include "simulation/unnoticed_loss.h"

#include "fleet/history_choice.h"
#include "fleet/volumes.h"
#include "simulation/cell_access.h"
#include "support/function_filter.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;
using CellValues = std::vector<std::uint64_t>;

constexpr Duration kRetryTimeout = 60s;
// Exceeds the longest hold-down of a returning copy.
constexpr Duration kResynchronizationTimeout = 15min;

class UnnoticedLoss {
 public:
  UnnoticedLoss(SimulatedCluster& cluster, const Scenario& scenario, VolumeHistory& history, Report& report)
      : cluster_(cluster), scenario_(scenario), history_(history), report_(report) {}

  void run_check(FunctionFilter& filter) {
    history_.may_branch = true;
    std::array<SimulatedHost*, 2> copies{&cluster_.get_host(initial_.owner.name),
                                         &cluster_.get_host(initial_.mirror.name)};
    if (random_.draw_chance(0.5)) std::swap(copies[0], copies[1]);
    filter.is_rejected = [](const ReceivedCall& call) { return is_commit_report(call) || is_keeper_request(call); };
    const std::array old_disks{copies[0]->get_durable_image(), copies[1]->get_durable_image()};
    const std::shared_ptr<Client> writer = create_client(caller_->get_transport(), {kRetryTimeout});
    if (!caller_->run_task(write_cells(1, writer))) return;
    const std::array later_disks{copies[0]->get_durable_image(), copies[1]->get_durable_image()};
    const std::size_t later_write_count = random_.draw_below(4);
    if (!caller_->run_task(write_cells(later_write_count, writer))) return;
    random_.run_for(random_.draw_duration(1ms, 2s));
    for (SimulatedHost* host : copies) host->crash(false);
    const StoreImage diverged_disk = copies[0]->get_durable_image();
    const bool keeps_position_files = random_.draw_chance(0.25);
    const bool has_other_holder = history_.get_latest().generation != initial_.generation;
    for (std::size_t index = 0; index < copies.size(); ++index) {
      keeps_position_files ? copies[index]->replace_data_disk(old_disks[index])
                           : copies[index]->replace_disk(old_disks[index]);
    }
    filter.is_rejected = is_commit_report;
    const bool has_surviving_writer = random_.draw_chance(0.5);
    if (has_surviving_writer && random_.draw_chance(0.5)) std::ignore = caller_->run_task(is_served(*writer));
    cluster_.start_hosts();
    random_.run_for(30s);
    if (keeps_position_files && !has_other_holder && later_write_count > 0) {
      if (caller_->run_task(is_served(*create_client(caller_->get_transport(), {kRetryTimeout}))))
        return report_.record_violation("two old data disks serve: {}", format_configuration(history_.get_latest()));
      for (std::size_t index = 0; index < copies.size(); ++index) {
        copies[index]->crash(false);
        copies[index]->replace_data_disk(later_disks[index]);
      }
      cluster_.start_hosts();
      random_.run_for(30s);
      report_.increment_counter("exchanges_of_old_disks");
    }
    if (has_surviving_writer && caller_->run_task(is_served(*writer)))
      return report_.record_violation("loss hidden from its writer: {}", format_configuration(history_.get_latest()));
    // There is nothing to accept unless a position, the witness or the owner shows the writes.
    const auto accepted = caller_->run_task(accept_volume_loss(caller_->get_transport(), get_name(), "operator"));
    if (keeps_position_files && !has_other_holder) {
      if (!accepted) return report_.record_violation("two old data disks are unnoticed: {}", accepted.error().message);
      report_.increment_counter("losses_shown_by_position_files");
    }
    if (has_surviving_writer && !caller_->run_task(write_cells(1, writer))) return;

    if (!change_generations(random_.draw_below(80)) || !wait_for_equal_copies()) return;
    const std::optional<CellValues> expected = caller_->run_task(read_cells());
    copies[0]->crash(false);
    copies[0]->replace_disk(diverged_disk);
    cluster_.start_hosts();
    const bool is_loss_unknown = !accepted && !has_other_holder;
    if (!discard_other_history(expected) && is_loss_unknown)
      return report_.record_violation("returning writes are erased: {}", format_configuration(history_.get_latest()));
    if (caller_->run_task(read_cells()) != expected)
      return report_.record_violation("diverged disk is read: {}", format_configuration(history_.get_latest()));
    if (wait_for_equal_copies()) report_.increment_counter("returns_of_diverged_disks");
  }

 private:
  const std::string& get_name() const { return history_.get_latest().properties.name; }

  Task<bool> is_served(Client& client) {
    const auto volume = co_await client.open_volume_by_id(initial_.volume);
    co_return volume&& co_await access_cells(**volume, {.cell_size = scenario_.cell_size});
  }

  // Returns true if the volume has stopped because of a returning disk (R46). Until then it may serve only `expected`.
  bool discard_other_history(const std::optional<CellValues>& expected) {
    const std::optional<CellValues> values = caller_->run_task(read_cells(/*may_stop=*/true));
    if (values && values != expected)
      report_.record_violation("diverged disk is read: {}", format_configuration(history_.get_latest()));
    random_.run_for(1min);
    Transport& transport = caller_->get_transport();
    const Result<LocatedVolume> located = caller_->run_task(inspect_volume(transport, get_name()));
    if (!located || located->get_volume().conflicting_nodes.empty()) {
      if (!values) report_.record_violation("I/O does not resume after an unnoticed loss, without a conflict");
      return false;
    }
    report_.increment_counter("conflicts_of_histories");
    if (caller_->run_task(accept_volume_loss(transport, get_name(), "operator"))) return true;
    const Result<VolumeStatus> kept = caller_->run_task(
        keep_history(transport, get_name(), {history_.get_latest().owner.name}, /*allows_mix=*/false, "operator"));
    if (!kept) report_.record_violation("no history can be chosen: {}", kept.error().message);
    return true;
  }

  // Without `client`, uses a new one, which knows of no earlier write.
  Task<std::optional<CellValues>> run_requests(std::vector<CellRequest> requests, std::shared_ptr<Client> client = {},
                                               bool may_stop = false) {
    if (!client) client = create_client(caller_->get_transport(), {kRetryTimeout});
    const auto volume = co_await client->open_volume_by_id(history_.get_latest().volume);
    CellValues values;
    for (const CellRequest& request : requests) {
      Result<CellValues> result = volume ? co_await access_cells(**volume, request) : std::unexpected(volume.error());
      if (!result) {
        if (!may_stop)
          report_.record_violation("I/O does not resume after an unnoticed loss: {}", result.error().message);
        co_return std::nullopt;
      }
      values.push_back(result->front());
    }
    co_return values;
  }

  Task<std::optional<CellValues>> write_cells(std::size_t count, std::shared_ptr<Client> client = {}) {
    const bool is_file = history_.get_latest().properties.kind == VolumeKind::file;
    std::vector<CellRequest> requests(count);
    for (CellRequest& request : requests) {
      request = {.operation = {is_file ? Type::increment : Type::write, ++last_value_},
                 .first_cell = random_.draw_below(scenario_.cell_count),
                 .cell_size = scenario_.cell_size};
    }
    return run_requests(std::move(requests), std::move(client));
  }

  Task<std::optional<CellValues>> read_cells(bool may_stop = false) {
    std::vector<CellRequest> requests(scenario_.cell_count);
    for (std::size_t cell = 0; cell < requests.size(); ++cell)
      requests[cell] = {.first_cell = cell, .cell_size = scenario_.cell_size};
    return run_requests(std::move(requests), {}, may_stop);
  }

  bool change_generations(std::size_t count) {
    const bool has_power_losses = random_.draw_chance(0.2);
    for (std::size_t index = 0; index <= count; ++index) {
      if (!caller_->run_task(write_cells(1))) return false;
      if (has_power_losses && random_.draw_chance(0.8)) {
        for (SimulatedHost& host : cluster_.hosts) host.crash(false);
        cluster_.start_hosts();
      } else {
        std::ignore = caller_->run_task(
            update_volume(caller_->get_transport(), get_name(), {.iops_limit = 100'000 + index}, "operator"));
      }
    }
    return true;
  }

  // Also waits until a returning disk has taken its role back.
  bool wait_for_equal_copies() {
    for (const Instant deadline = random_.get_time() + kResynchronizationTimeout; random_.get_time() < deadline;) {
      random_.run_for(10s);
      const std::optional<Displacement>& displacement = history_.get_latest().displacement;
      if (displacement && displacement != initial_.displacement) continue;
      const Result<VerifyReply> reply =
          caller_->run_task(verify_volume(caller_->get_transport(), history_.get_latest()));
      if (!reply) continue;
      if (!reply->difference.empty())
        report_.record_violation("copies differ after an unnoticed loss: {}: {}", get_name(), reply->difference);
      return reply->difference.empty();
    }
    report_.record_violation("no convergence after an unnoticed loss: {}", format_configuration(history_.get_latest()));
    return false;
  }

  SimulatedCluster& cluster_;
  Simulator& random_ = cluster_.simulator;
  const Scenario& scenario_;
  VolumeHistory& history_;
  Report& report_;
  const Configuration initial_ = history_.get_latest();
  const std::unique_ptr<SimulatedCaller> caller_ = cluster_.create_caller("op");
  std::uint64_t last_value_ = 1ULL << 40;
};

}  // namespace

void check_unnoticed_loss(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report) {
  const VolumeId id = cluster.simulator.draw_element(oracle.get_volumes()).first;
  VolumeHistory& history = oracle.get_volumes().at(id);
  const VolumeProperties properties = history.get_latest().properties;
  if (!history.is_live() || properties.shard_size != 0 || properties.parent) return;
  log_message(LogLevel::info, "PHASE unnoticed loss in {}", format_configuration(history.get_latest()));
  cluster.network.set_call_observer({});
  // A disk of a sharded scenario is whole if its creator named an owner, and can then be smaller than all cells.
  Scenario bounded = scenario;
  if (properties.kind == VolumeKind::block)
    bounded.cell_count = std::min(scenario.cell_count, properties.size_bytes / scenario.cell_size);
  // The witness notices almost every loss unless it misses the owner's reports, and so do the keepers.
  FunctionFilter filter;
  const bool drops_reports = scenario.released_node_probability == 0 && cluster.simulator.draw_chance(0.8);
  if (drops_reports) cluster.network.set_call_filter(&filter);
  UnnoticedLoss(cluster, bounded, history, report).run_check(filter);
  if (drops_reports) cluster.network.set_call_filter(nullptr);
}

}  // namespace fhv::simulation
