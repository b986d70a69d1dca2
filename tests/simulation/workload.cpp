#include "simulation/workload.h"

#include <fmt/ranges.h>

#include "simulation/modelled_volume.h"
#include "simulation/sharded_bucket.h"
#include "simulation/sharding.h"
#include "support/manual_connection.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;

Task<> run_after_delay(Duration delay, Task<bool> request) {
  co_await sleep_for(delay);
  co_await request;
}

std::uint64_t find_last_known_value(const std::vector<RegisterOperation>& history) {
  for (auto operation = history.rbegin(); operation != history.rend(); ++operation) {
    if (!operation->result || (operation->type == Type::compare_and_set && operation->result == 0)) continue;
    return operation->type == Type::read ? *operation->result : operation->value;
  }
  return 0;
}

}  // namespace

struct Workload::ClientProcess {
  ClientProcess(SimulatedCluster& cluster, std::string name, Duration retry_timeout)
      : caller(cluster.create_caller(std::move(name))),
        client(create_client(caller->get_transport(), {retry_timeout})) {
    const ProcessContext context(caller->get_process());
    s3.emplace(caller->get_transport(), *client);
  }
  ~ClientProcess() {
    const ProcessContext context(caller->get_process());
    caller->cancel_tasks();
    s3.reset();
    client.reset();
  }

  std::unique_ptr<SimulatedCaller> caller;
  std::unique_ptr<Client> client;
  std::optional<S3Process> s3;
  // The mutations that ended with an unknown outcome, as indexes into their histories.
  std::map<VolumeId, std::vector<std::pair<CellKey, std::size_t>>> unknown_mutations;
};

// One connection of a gateway's client.
struct Workload::Session {
  explicit Session(bool is_pipelined) : connection(is_pipelined) {}

  ManualConnection connection;
  std::unique_ptr<block::DiskClient> disk;
  std::uint64_t open_time = 0;
};

Workload::Workload(SimulatedCluster& cluster, const Scenario& scenario, Oracle& oracle, Report& report)
    : cluster_(cluster), scenario_(scenario), oracle_(oracle), report_(report), clients_(scenario.client_count) {}

Workload::~Workload() = default;

void Workload::restart_client(std::size_t index) {
  const std::array<Duration, 4> retry_timeouts{0s, 0s, 1s, 30s};
  clients_[index].reset();
  clients_[index] = std::make_unique<ClientProcess>(cluster_, fmt::format("c{}", index),
                                                    cluster_.simulator.draw_element(retry_timeouts));
  for (std::size_t count = 0; count < scenario_.workers_per_client; ++count) {
    clients_[index]->caller->spawn(run_worker(*clients_[index]));
  }
  if (ClientProcess& process = *clients_[index]; index == 0 && scenario_.snapshot_interval > 0s)
    process.caller->spawn(snapshots_.run_operator(process.caller->get_transport(), *process.client));
}

void Workload::stop_clients() {
  for (std::unique_ptr<ClientProcess>& client : clients_) client.reset();
}

SimulatedCaller& Workload::get_caller(std::size_t index) { return *clients_[index]->caller; }

Task<std::shared_ptr<VolumeClient>> Workload::open_volume(ClientProcess& process, std::string name) {
  const auto must_be_found = [&] {
    return name != scenario_.temporary_volumes.front().name &&
           std::ranges::any_of(oracle_.get_volumes(),
                               [&](const auto& entry) { return entry.second.get_latest().properties.name == name; });
  };
  const bool had_to_be_found = must_be_found();
  const Result<std::shared_ptr<VolumeClient>> volume = co_await process.client->open_volume(name);
  if (!volume && volume.error().code == ErrorCode::not_found && had_to_be_found && must_be_found()) {
    report_.record_violation("timeout taken for absence: {}", volume.error().message);
  }
  co_return volume.value_or(nullptr);
}

Task<> Workload::run_worker(ClientProcess& process) {
  Simulator& random = cluster_.simulator;
  while (true) {
    if (co_await burst_signal_.wait_for(draw_jitter(scenario_.think_time)) && random.draw_chance(0.7)) continue;
    const auto& candidates = random.draw_chance(0.05) ? scenario_.temporary_volumes : scenario_.volumes;
    const std::shared_ptr<VolumeClient> volume = co_await open_volume(process, random.draw_element(candidates).name);
    if (volume) co_await run_session(process, volume);
  }
}

Task<std::unique_ptr<Workload::Session>> Workload::open_session(VolumeClient& volume) {
  auto session = std::make_unique<Session>(cluster_.simulator.draw_chance(0.5));
  session->connection.loses_close = cluster_.simulator.draw_chance(0.5);
  if (volume.get_configuration().properties.kind == VolumeKind::block) {
    Result<std::unique_ptr<block::DiskClient>> disk = co_await open_shared_disk(volume);
    if (!disk) co_return nullptr;
    session->disk = std::move(*disk);
    if (may_have_shards(volume.get_configuration().properties)) co_await session->disk->prepare_shards(10ms);
    session->disk->bind_connection(session->connection);
  }
  session->open_time = ++event_count_;
  co_return session;
}

Task<> Workload::run_session(ClientProcess& process, std::shared_ptr<VolumeClient> volume) {
  Simulator& random = cluster_.simulator;
  const std::unique_ptr<Session> session = co_await open_session(*volume);
  if (!session) co_return;
  for (std::size_t count = 1 + random.draw_below(6); count > 0; --count) {
    session->connection.send_reply();
    co_await sleep_for(random.draw_duration(10us, 5ms));
    if (session->disk && random.draw_chance(0.02)) co_await fence_writers(volume);
    CellRequest request = draw_request(volume->get_configuration());
    request.connection = &session->connection;
    request.disk = session->disk.get();
    session->connection.has_unread_input = random.draw_chance(0.3);
    if (request.operation.type == Type::write && request.operation.value != 0 && random.draw_chance(0.1)) {
      co_return co_await abandon_write(process, *volume, *session, request);
    }
    const std::uint64_t start_time = ++event_count_;
    if (!co_await run_request(process, *volume, request) || request.operation.type == Type::read) continue;
    for (const auto& [takeover_start, takeover_end] : takeover_times_[volume->get_configuration().volume]) {
      if (session->open_time > takeover_start || start_time < takeover_end) continue;
      report_.record_violation("fenced writer accepted: {}", format_configuration(volume->get_configuration()));
    }
  }
}

// Closes the connection before or during `request`, and writes the same cells through a new one.
Task<> Workload::abandon_write(ClientProcess& process, VolumeClient& volume, Session& session, CellRequest request) {
  Simulator& random = cluster_.simulator;

  TaskScope gateway;
  const Duration delay = random.draw_chance(0.5) ? 0us : random.draw_duration(10us, 100ms);
  gateway.spawn(run_after_delay(delay, run_request(process, volume, request)));
  co_await sleep_for(random.draw_duration(10us, 5ms));
  session.connection.is_closed = true;
  close_times_[request.operation.value] = ++event_count_;
  report_.increment_counter("abandoned_writes");
  if (const std::unique_ptr<Session> successor = co_await open_session(volume)) {
    CellRequest later = request;
    later.operation.value = ++event_count_;
    later.connection = &successor->connection;
    later.disk = successor->disk.get();
    co_await run_request(process, volume, later);
  }
  co_await gateway.join();
  co_await run_request(process, volume, {.first_cell = request.first_cell, .cell_size = request.cell_size});
}

// The next session that opens the disk makes it shared again.
Task<> Workload::fence_writers(std::shared_ptr<VolumeClient> volume) {
  const std::uint64_t start_time = ++event_count_;
  const auto disk = co_await block::DiskClient::open_disk(volume, "holder");
  if (!disk || !co_await (*disk)->take_volume()) co_return;
  takeover_times_[volume->get_configuration().volume].emplace_back(start_time, ++event_count_);
  report_.increment_counter("takeovers");
}

CellRequest Workload::draw_request(const Configuration& configuration) {
  Simulator& random = cluster_.simulator;
  // Low cells are contended. High cells keep their values for long, so a lost write is not overwritten.
  CellRequest request{.first_cell = random.draw_below(1 + random.draw_below(scenario_.cell_count)),
                      .cell_size = scenario_.cell_size};
  const VolumeKind kind = configuration.properties.kind;
  if (kind == VolumeKind::block) {
    request.cell_count = 1 + random.draw_below(std::min<std::size_t>(4, scenario_.cell_count - request.first_cell));
  }
  if (random.draw_chance(0.4)) return request;
  RegisterOperation& operation = request.operation;
  operation.type = kind == VolumeKind::file ? Type::increment : Type::write;
  if (kind != VolumeKind::file && random.draw_chance(0.2)) return request;
  operation.value = ++event_count_;
  if (kind == VolumeKind::bucket && random.draw_chance(0.5)) {
    operation.type = Type::compare_and_set;
    operation.expected_value = find_last_known_value(histories_[{configuration.volume, request.first_cell}]);
  }
  return request;
}

Task<bool> Workload::run_request(ClientProcess& process, VolumeClient& volume, CellRequest request) {
  const VolumeId id = volume.get_configuration().volume;
  const bool is_mutation = request.operation.type != Type::read;
  request.operation.start_time = ++event_count_;
  std::vector<std::pair<CellKey, std::size_t>> entries;
  for (std::size_t index = 0; index < request.cell_count; ++index) {
    const CellKey key{id, request.first_cell + index};
    entries.emplace_back(key, histories_[key].size());
    histories_[key].push_back(request.operation);
  }
  const auto earlier_unknown_mutations = process.unknown_mutations[id];
  // A gateway cancels a request when its own caller disconnects.
  const Duration timeout = cluster_.simulator.draw_chance(0.05) ? cluster_.simulator.draw_duration(10us, 100ms) : 24h;
  auto access = is_sharded_bucket(volume.get_configuration().properties) ? process.s3->access_object(volume, request)
                                                                         : access_cells(volume, request);
  const auto results =
      (co_await await_with_timeout(std::move(access), timeout)).value_or(make_error(ErrorCode::unknown, "cancelled"));
  const std::uint64_t end_time = ++event_count_;
  const std::string_view outcome = results ? "ok" : get_error_name(results.error().code);
  log_message(LogLevel::debug, "{} cells {}+{} operation {} value {} in [{}, {}]: {} {}",
              volume.get_configuration().properties.name, request.first_cell, request.cell_count,
              std::to_underlying(request.operation.type), request.operation.value, request.operation.start_time,
              end_time, outcome, results ? fmt::to_string(fmt::join(*results, " ")) : results.error().message);
  report_.increment_counter(fmt::format("{}.{}", is_mutation ? "write" : "read", outcome));

  const auto find_shard = [&](std::size_t cell) -> std::size_t {
    const VolumeProperties& properties = oracle_.get_volumes().at(id).get_latest().properties;
    if (has_range_shards(properties)) return cell;  // Any two objects can be in different shards.
    return properties.kind == VolumeKind::block ? find_shard_range(properties, cell * request.cell_size, 1).index : 0;
  };
  // One shard's refusal says nothing about the other parts.
  const bool spans_shards = find_shard(request.first_cell) != find_shard(request.first_cell + request.cell_count - 1);
  if (spans_shards && results) report_.increment_counter("requests_across_shards");
  for (std::size_t index = 0; index < entries.size(); ++index) {
    RegisterOperation& operation = histories_[entries[index].first][entries[index].second];
    if (results) {
      operation.result = (*results)[index];
      operation.end_time = end_time;
    } else if (is_mutation && (is_outcome_unknown(results.error().code) || spans_shards)) {
      process.unknown_mutations[id].push_back(entries[index]);
    } else {
      operation.type = Type::read;  // A read without a result has no effect, as a refusal must not (R10).
    }
  }
  if (results && is_mutation) {
    // An abandoned mutation cannot take effect after a later one of the same client in its shard (R11).
    for (const auto& entry : earlier_unknown_mutations) {
      if (find_shard(entry.first.second) != find_shard(request.first_cell)) continue;
      if (std::erase(process.unknown_mutations[id], entry) != 0)
        histories_[entry.first][entry.second].end_time = ++event_count_;
    }
  }
  if (!results && results.error().code == ErrorCode::not_found && oracle_.get_volumes().at(id).is_live()) {
    report_.record_violation("timeout taken for absence: {}", results.error().message);
  }
  co_return results.has_value();
}

Task<> Workload::access_all_cells(ClientProcess& process, VolumeId id) {
  const std::string volume_name = oracle_.get_volumes().at(id).get_latest().properties.name;
  std::shared_ptr<VolumeClient> volume;
  while (!(volume = co_await open_volume(process, volume_name)) || volume->get_configuration().volume != id) {
    // A node that has missed a deletion can offer an earlier volume with this name. Its first request reveals that.
    if (volume) co_await run_request(process, *volume, {.cell_size = scenario_.cell_size});
    co_await sleep_for(1s);
  }
  const VolumeProperties properties = oracle_.get_volumes().at(id).get_latest().properties;
  const std::size_t disk_cell_count = properties.size_bytes / scenario_.cell_size;
  const bool is_bounded =
      properties.kind == VolumeKind::block && (is_sharded(properties) || disk_cell_count < scenario_.cell_count);
  const std::size_t cell_count = is_bounded ? disk_cell_count : scenario_.cell_count;
  for (std::size_t cell = 0; cell < cell_count; ++cell) {
    while (!co_await run_request(process, *volume, {.first_cell = cell, .cell_size = scenario_.cell_size}))
      co_await sleep_for(1s);
  }
  co_await snapshots_.read_all_snapshots(volume);
  const Type type = volume->get_configuration().properties.kind == VolumeKind::file ? Type::increment : Type::write;
  const std::size_t cell_step = may_have_shards(properties) ? properties.shard_size / scenario_.cell_size : cell_count;
  for (std::size_t cell = 0; cell < cell_count; cell += cell_step) {
    while (!co_await run_request(
        process, *volume, {.operation = {type, ++event_count_}, .first_cell = cell, .cell_size = scenario_.cell_size}))
      co_await sleep_for(1s);
  }
  unavailable_volumes_.erase(id);
}

void Workload::check_availability(Duration timeout, const std::set<VolumeId>& stopped_volumes) {
  ClientProcess process(cluster_, "c9", 1s);
  std::set<VolumeId> stopped_roots;
  for (const VolumeId id : stopped_volumes)
    stopped_roots.insert(get_root_id(oracle_.get_volumes().at(id).get_latest()));
  for (const auto& [id, history] : oracle_.get_volumes()) {
    if (!history.is_live() || has_parent(history.get_latest().properties) || stopped_roots.contains(id)) continue;
    if (history.get_latest().properties.name.starts_with(kReservedVolumePrefix)) continue;
    unavailable_volumes_.insert(id);
    process.caller->spawn(access_all_cells(process, id));
  }
  const auto is_finished = [&] {
    // A deletion can be chosen only now.
    std::erase_if(unavailable_volumes_, [&](VolumeId id) { return !oracle_.get_volumes().at(id).is_live(); });
    return unavailable_volumes_.empty() || !report_.violation.empty();
  };
  if (cluster_.simulator.run_until(is_finished, timeout)) return;
  report_.record_violation("I/O does not resume: {}",
                           format_configuration(oracle_.get_volumes().at(*unavailable_volumes_.begin()).get_latest()));
}

// R11: once a write that began after the close is acknowledged, no read returns the abandoned write's value.
void Workload::check_abandoned_writes(const CellKey& key, const std::vector<RegisterOperation>& history) {
  for (const RegisterOperation& read : history) {
    const auto close = read.type == Type::read && read.result ? close_times_.find(*read.result) : close_times_.end();
    if (close == close_times_.end()) continue;
    for (const RegisterOperation& later : history) {
      if (later.type != Type::write || !later.result || later.value == close->first) continue;
      if (later.start_time < close->second || later.end_time > read.start_time) continue;
      report_.record_violation("closed connection overwrote a later write: cell {} of {}: {}", key.second,
                               oracle_.get_volumes().at(key.first).get_latest().properties.name,
                               format_operation(read));
    }
  }
}

void Workload::check_histories() {
  snapshots_.add_reads(histories_);
  for (const auto& [key, history] : histories_) {
    check_abandoned_writes(key, history);
    if (const std::optional<std::size_t> index = find_nonlinearizable_operation(history)) {
      report_.record_violation("not linearizable: cell {} of {}: {}", key.second,
                               oracle_.get_volumes().at(key.first).get_latest().properties.name,
                               format_operation(history[*index]));
    }
  }
}

}  // namespace fhv::simulation
