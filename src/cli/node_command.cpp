#include "cli/node_command.h"

#include <ctime>

#include "base/log.h"
#include "base/metrics.h"
#include "cli/metrics_server.h"
#include "cli/service_manager.h"
#include "cli/step_observer.h"
#include "cli/units.h"
#include "io/disk_probe.h"
#include "io/file.h"
#include "io/saturation_meter.h"
#include "io/socket_address.h"
#include "io/thread_load.h"
#include "node/node.h"
#include "rpc/credential.h"
#include "store/blocking_read.h"
#include "store/disk_store.h"

namespace fhv {
namespace {

// `cluster down` kills a node that has not exited after 10 s.
constexpr Duration kStopCheckpointTimeout = 5s;

// The kernel releases a killed predecessor's file lock and ports only after cancelling its asynchronous I/O.
constexpr Duration kPredecessorExitTimeout = 2s;

// Repeats `open` while it fails with `retried_code`.
template <typename Open>
auto open_with_retry(ErrorCode retried_code, Open open) -> Task<decltype(open())> {
  const Instant deadline = get_time() + kPredecessorExitTimeout;
  while (true) {
    auto result = open();
    if (result || result.error().code != retried_code || get_time() >= deadline) co_return result;
    co_await sleep_for(20ms);
  }
}

// Returns once a name server has answered for `address`, or false at a termination signal. An exit instead would
// exhaust the service manager's start limit, which exists for failing disks.
Task<bool> wait_for_name_server(std::string address) {
  for (bool is_first_attempt = true; !is_termination_pending(); is_first_attempt = false) {
    const auto resolved = co_await look_up_address(address);
    if (resolved || resolved.error().code != ErrorCode::unreachable) co_return true;
    if (is_first_attempt) log_message(LogLevel::warning, "{}; waiting for the name server", resolved.error().message);
    co_await sleep_for(100ms);
  }
  co_return false;
}

// A service's cluster directory can be read-only, so only a directory that the operator has named is required.
Result<std::shared_ptr<PositionFile>> open_node_position_file(const Arguments& arguments, NodeId id) {
  const bool is_default = !arguments.has_value("--position-directory");
  const std::filesystem::path directory = is_default
                                              ? arguments.cluster_directory / "positions"
                                              : std::filesystem::path(arguments.get_text("--position-directory"));
  auto file = open_position_file(directory / fmt::format("{}.{:016x}", arguments.get_text("--name"), id.value));
  if (file) return file;
  if (!is_default) return make_error(file.error().code, "--position-directory: {}", file.error().message);
  log_message(
      LogLevel::warning,
      "{}; until --position-directory names a directory on another disk, only the keepers notice an old data disk",
      file.error().message);
  return nullptr;
}

NodeOptions get_node_options(const Arguments& arguments) {
  NodeOptions options{.name = arguments.get_text("--name"), .version = FHV_VERSION};
  if (timespec uptime{}; ::clock_gettime(CLOCK_BOOTTIME, &uptime) == 0) options.host_uptime = uptime.tv_sec * 1s;
  if (arguments.has_value("--backfill-grace")) {
    const auto default_ratio = options.backfill_grace / options.backfill_delay;
    options.backfill_grace = arguments.get_duration("--backfill-grace");
    options.backfill_delay = options.backfill_grace / default_ratio;
  }
  if (arguments.has_value("--scrub-period")) options.scrub_period = arguments.get_duration("--scrub-period");
  options.accepts_new_keys = arguments.has_value("--accept-new-keys");
  options.open_position_file = [&arguments](NodeId id) { return open_node_position_file(arguments, id); };
  options.load_root_keys = [&arguments] {
    return load_administrator_credential(arguments.cluster_directory).value_or(Credential{}).root_keys;
  };
  options.read_credential_file = [&arguments] {
    return read_small_file(arguments.cluster_directory / kCredentialFileName, 16 * kMiB);
  };
  options.step_observer = create_step_observer(options.name);
  return options;
}

// Replaces the +N of HOST:+N with the port that lies N above that of `node_address`.
Result<std::string> resolve_metrics_address(const std::string& text, const std::string& node_address) {
  constexpr std::uint64_t kMaxPort = 65535;
  const std::size_t separator = text.rfind(":+");
  if (separator == std::string::npos) return text;
  const Result<std::uint64_t> offset = parse_integer(text.substr(separator + 2));
  const Result<std::uint64_t> port = parse_integer(node_address.substr(node_address.rfind(':') + 1));
  if (!offset || !port || *offset == 0 || *offset > kMaxPort || *port + *offset > kMaxPort) {
    return make_error(
        ErrorCode::invalid_argument,
        "--metrics-listen {}: the offset must be positive, and give a port up to {} when added to that of {}", text,
        kMaxPort, node_address);
  }
  return fmt::format("{}:{}", text.substr(0, separator), *port + *offset);
}

// A node's volumes do not depend on its metrics, so it starts although their port is taken.
Task<Result<std::unique_ptr<HttpServer>>> start_node_metrics(const Arguments& arguments, std::string address) {
  if (address.empty()) co_return nullptr;
  auto server =
      co_await open_with_retry(ErrorCode::io_error, [&] { return start_metrics_server_at(address, arguments); });
  if (server || server.error().code != ErrorCode::io_error) co_return server;
  log_message(LogLevel::error,
              "serving no metrics: {}; --metrics-listen HOST:+N gives each node of a host its own port",
              server.error().message);
  co_return nullptr;
}

// The blocks that a store frees from its reserve can count towards those that the file system keeps for root.
Error explain_reserved_blocks(Error error, const std::filesystem::path& directory) {
  std::error_code failure;
  const std::filesystem::space_info space = std::filesystem::space(directory, failure);
  if (error.code == ErrorCode::no_space && !failure && space.available == 0 && space.free > 0) {
    error.message +=
        fmt::format("; {} free bytes are reserved for root, which 'tune2fs -m 0 DEVICE' ends on ext4", space.free);
  }
  return error;
}

Task<Status> run_node(const Arguments& arguments, Transport& transport) {
  if (const auto credential = load_administrator_credential(arguments.cluster_directory); !credential) {
    co_return make_failure(credential.error());
  }
  const std::string name = arguments.get_text("--name");
  const std::vector<NodeEntry> entries = transport.list_nodes();
  const auto entry = std::ranges::find(entries, name, &NodeEntry::name);
  if (entry == entries.end()) {
    co_return make_error(ErrorCode::invalid_argument, "--name: node '{}' is not in {}/cluster.toml", name,
                         arguments.cluster_directory.string());
  }
  const std::string address = arguments.has_value("--listen") ? arguments.get_text("--listen") : entry->address;
  const Result<std::string> metrics_address = resolve_metrics_address(arguments.get_text("--metrics-listen"), address);
  if (!metrics_address) co_return std::unexpected(metrics_address.error());
  if (!co_await wait_for_name_server(address)) co_return Status{};
  get_metric(MetricType::gauge, "fhv_node_start_time_seconds", "Unix time at which this process started.") =
      std::time(nullptr);

  const DiskStoreOptions store_options{.directory = arguments.get_text("--data-directory"),
                                       .capacity_bytes = arguments.get_number("--capacity")};
  const auto store = co_await open_with_retry(ErrorCode::busy, [&] { return open_disk_store(store_options); });
  if (!store) co_return make_failure(explain_reserved_blocks(store.error(), store_options.directory));
  const DiskProbe disk_probe(store_options.directory);
  NodeOptions options = get_node_options(arguments);
  options.get_probe_stall = [&disk_probe] { return disk_probe.get_stall(); };
  options.get_cpu_time = get_thread_cpu_time;
  options.consume_cpu_time = consume_thread_cpu_time;
  options.get_disk_wait_time = store::BlockingRead::get_total_time;
  // Peers on the same host share its CPUs, and no network lies between them.
  if (const auto local = co_await look_up_address(address); local && !local->front().is_local())
    options.measure_saturation = is_host_saturated;
  auto node = co_await start_node(std::move(options), **store, transport);
  if (!node) co_return make_failure(node.error());
  auto server = co_await open_with_retry(ErrorCode::io_error, [&] {
    return start_rpc_server(arguments.cluster_directory, address, (*node)->get_dispatcher());
  });
  if (!server) co_return make_failure(server.error());
  const auto metrics_server = co_await start_node_metrics(arguments, *metrics_address);
  if (!metrics_server) co_return make_failure(metrics_server.error());

  log_message(LogLevel::info, "node {} listens on {} with version {}", name, address, FHV_VERSION);
  notify_readiness();
  co_await EventLoop::get_current().wait_for_termination();
  log_message(LogLevel::info, "node {} stops", name);
  server->reset();
  node->reset();
  if (!co_await (*store)->take_checkpoint().wait_for(kStopCheckpointTimeout)) {
    log_message(LogLevel::warning, "the final checkpoint timed out, so the next start replays the log");
  }
  co_return Status{};
}

std::vector<Parameter> list_run_parameters() {
  std::vector<Parameter> parameters = {
      {.name = "--name", .help = "The node's name in cluster.toml", .is_required = true},
      {.name = "--data-directory",
       .help = "Where the node stores its data; an empty or absent directory becomes a new node",
       .type = ValueType::path,
       .is_required = true},
      {.name = "--position-directory",
       .help = "Where the node keeps its log position, on another disk (default: positions in the cluster directory)",
       .type = ValueType::path},
      {.name = "--listen",
       .help = "HOST:PORT to listen on (default: the node's address in cluster.toml)",
       .type = ValueType::address},
      {.name = "--metrics-listen",
       .help = "Serve Prometheus metrics on HOST:PORT; HOST:+N is the port N above the node's own",
       .type = ValueType::address},
      kMetricsAllowParameter,
      {.name = "--accept-new-keys",
       .help = "Assert that the data directory belongs to this cluster, whose root keys were replaced",
       .type = ValueType::flag},
  };
  std::ranges::copy(list_node_tuning_parameters(), std::back_inserter(parameters));
  return parameters;
}

const CommandRegistration kRun({
    .name = "node run",
    .summary = "Run one storage node in the foreground",
    .parameters = list_run_parameters(),
    .run = run_server<run_node>,
});

}  // namespace
}  // namespace fhv
