// The commands that run a cluster on this machine.

#include <nlohmann/json.hpp>
#include <thread>

#include "base/log.h"
#include "cli/local/local_cluster.h"
#include "cli/node_command.h"
#include "cli/output.h"

namespace fhv {
namespace {

constexpr std::uint64_t kMaxLocalNodeCount = 4096;

struct LockedCluster {
  UniqueDescriptor lock;
  LocalCluster cluster;
};

Result<LockedCluster> open_cluster(const std::filesystem::path& directory, bool may_create = false) {
  Result<UniqueDescriptor> lock = lock_cluster_directory(directory);
  if (!lock) return std::unexpected(lock.error());
  const bool is_new = may_create && !LocalCluster::exists(directory);
  Result<LocalCluster> cluster = is_new ? LocalCluster::create(directory) : LocalCluster::load(directory);
  if (!cluster) return std::unexpected(cluster.error());
  return LockedCluster{std::move(*lock), std::move(*cluster)};
}

Json find_pid_json(const LocalCluster& cluster, std::string_view name) {
  const std::optional<pid_t> pid = find_pid(cluster.get_daemon(std::string(name)));
  return pid ? Json(*pid) : Json();
}

Json describe_processes(const LocalCluster& cluster) {
  Json nodes = Json::array();
  for (const NodeEntry& node : cluster.inventory.nodes) {
    const std::string network_namespace = cluster.get_network_namespace(node.name);
    nodes.push_back({{"name", node.name},
                     {"host", get_host_name(node)},
                     {"rack", node.rack},
                     {"pid", find_pid_json(cluster, node.name)},
                     {"address", node.address},
                     {"data_directory", cluster.get_data_directory(node.name)},
                     {"log_file", cluster.get_daemon(node.name).log_file},
                     {"network_namespace", network_namespace.empty() ? Json() : Json(network_namespace)}});
  }
  return {{"nodes", nodes},
          {"orchestrator",
           {{"pid", find_pid_json(cluster, kOrchestratorName)},
            {"url", "http://" + cluster.inventory.orchestrator_address}}}};
}

// With --json, every command of this file prints the document of `cluster ps`.
Status print_outcome(const Arguments& arguments, const LocalCluster& cluster, const std::string& line) {
  print_result(arguments.is_json, describe_processes(cluster), line);
  return {};
}

Status validate_up_arguments(const Arguments& arguments) {
  const std::uint64_t node_limit = arguments.has_value("--link-rate") ? kMaxThrottledNodeCount : kMaxLocalNodeCount;
  for (const char* name : {"--nodes", "--racks", "--nodes-per-link"}) {
    const std::optional<std::uint64_t> count = arguments.find_number(name);
    if (count && (*count == 0 || *count > node_limit)) {
      return make_error(ErrorCode::invalid_argument, "{}: {} is not between 1 and {}", name, *count, node_limit);
    }
  }
  if (!arguments.has_value("--nodes") && !LocalCluster::exists(arguments.cluster_directory)) {
    return make_error(ErrorCode::invalid_argument, "--nodes is required to create the cluster {}",
                      arguments.cluster_directory.string());
  }
  return {};
}

Status check_compatibility(const Arguments& arguments, const LocalCluster& cluster) {
  const auto refuse = [&](const std::string& name, const std::string& cause) {
    return make_error(ErrorCode::invalid_argument, "{} {}: the existing cluster {}", name, arguments.get_text(name),
                      cause);
  };
  const LocalSettings& settings = cluster.settings;
  const std::size_t node_count = cluster.inventory.nodes.size();
  const std::uint64_t new_node_count = arguments.find_number("--nodes").value_or(node_count);
  const std::uint64_t rack_count = settings.rack_count == 0 ? new_node_count : settings.rack_count;
  if (new_node_count < node_count) return refuse("--nodes", fmt::format("has {} nodes", node_count));
  if (settings.link_rate != 0 && new_node_count > kMaxThrottledNodeCount) {
    return refuse("--nodes", fmt::format("is throttled, which allows {} nodes", kMaxThrottledNodeCount));
  }
  if (arguments.find_number("--racks").value_or(rack_count) != rack_count) {
    return refuse("--racks", fmt::format("has {} racks", rack_count));
  }
  if (arguments.find_number("--nodes-per-link").value_or(settings.nodes_per_link) != settings.nodes_per_link) {
    return refuse("--nodes-per-link", fmt::format("has {} nodes per link", settings.nodes_per_link));
  }
  if (arguments.has_value("--link-rate") && settings.link_rate == 0) return refuse("--link-rate", "is not throttled");
  if (arguments.has_value("--no-encryption") && cluster.inventory.encrypt) {
    return make_error(ErrorCode::invalid_argument, "--no-encryption: the existing cluster encrypts its connections");
  }
  return {};
}

Status configure_cluster(const Arguments& arguments, LocalCluster& cluster, bool is_new) {
  LocalSettings& settings = cluster.settings;
  if (is_new) {
    settings.rack_count = arguments.get_number("--racks");
    settings.nodes_per_link = arguments.find_number("--nodes-per-link").value_or(1);
    if (settings.nodes_per_link > 1 && settings.rack_count == 0) {
      return make_error(ErrorCode::invalid_argument, "--nodes-per-link {} needs --racks", settings.nodes_per_link);
    }
    cluster.inventory.encrypt = !arguments.has_value("--no-encryption");
  } else if (Status compatible = check_compatibility(arguments, cluster); !compatible) {
    return compatible;
  }
  for (const Parameter& parameter : list_node_tuning_parameters()) {
    if (arguments.has_value(parameter.name)) settings.node_options[parameter.name] = arguments.get_text(parameter.name);
  }
  if (arguments.has_value("--grace")) settings.orchestrator_options["--grace"] = arguments.get_text("--grace");
  Status status = cluster.add_nodes(arguments.get_number("--nodes"));
  if (status && arguments.has_value("--link-rate")) {
    status = ThrottledNetwork::check_privileges();
    settings.link_rate = arguments.get_number("--link-rate");
    settings.link_rate_overrides.clear();
    if (status) status = cluster.get_network().set_rates(cluster.list_links());
  }
  if (status) status = create_credentials(cluster.directory);
  if (status) status = cluster.save();
  return status ? status : make_failure(status.error());
}

// Starts those of `names` that are stopped, and returns their number. If no process of the cluster runs after a
// failure, nothing is left behind.
Result<std::size_t> start_and_wait(LockedCluster& locked, const std::vector<std::string>& names, bool is_new) {
  LocalCluster& cluster = locked.cluster;
  const Result<std::vector<std::string>> started = cluster.start_processes(names);
  if (!is_new && started) locked.lock = UniqueDescriptor();  // Lets several nodes restart concurrently.
  const Status status = started ? cluster.wait_until_serving(*started) : make_failure(started.error());
  if (status) return started->size();
  const auto is_running = [&](const std::string& name) { return find_pid(cluster.get_daemon(name)).has_value(); };
  if (is_new || std::ranges::none_of(cluster.list_process_names(), is_running)) std::ignore = cluster.stop_all();
  return std::unexpected(status.error());
}

Status start_cluster(const Arguments& arguments) {
  if (Status valid = validate_up_arguments(arguments); !valid) return valid;
  std::filesystem::create_directories(arguments.cluster_directory);
  Result<LockedCluster> locked = open_cluster(arguments.cluster_directory, true);
  if (!locked) return std::unexpected(locked.error());
  LocalCluster& cluster = locked->cluster;
  const bool is_new = !LocalCluster::exists(cluster.directory);
  if (Status configured = configure_cluster(arguments, cluster, is_new); !configured) return configured;
  std::vector<std::string> names = cluster.list_process_names();
  if (arguments.has_value("--no-orchestrator")) std::erase(names, kOrchestratorName);
  const Result<std::size_t> started_count = start_and_wait(*locked, names, is_new);
  if (!started_count) return std::unexpected(started_count.error());
  if (const Status chosen = is_new ? cluster.wait_for_keepers() : Status(); !chosen)
    log_message(LogLevel::warning, "the cluster may not survive a fault yet: {}", chosen.error().message);
  return print_outcome(
      arguments, cluster,
      fmt::format("Started {} of {} processes in {}{}", *started_count, names.size(), cluster.directory.string(),
                  arguments.has_value("--no-orchestrator")
                      ? ""
                      : "; orchestrator at http://" + cluster.inventory.orchestrator_address));
}

Result<LockedCluster> open_cluster_with_process(const Arguments& arguments) {
  Result<LockedCluster> locked = open_cluster(arguments.cluster_directory);
  if (!locked || arguments.get_text("NAME") == kOrchestratorName) return locked;
  const Result<std::size_t> index = locked->cluster.find_node_index(arguments.get_text("NAME"));
  return index ? std::move(locked) : std::unexpected(index.error());
}

Status start_process(const Arguments& arguments) {
  Result<LockedCluster> locked = open_cluster_with_process(arguments);
  if (!locked) return std::unexpected(locked.error());
  const std::string name = arguments.get_text("NAME");
  // A process that has just received SIGTERM is still running for a moment.
  for (int attempt = 0; attempt < 100 && find_pid(locked->cluster.get_daemon(name)); ++attempt) {
    std::this_thread::sleep_for(10ms);
  }
  const Result<std::size_t> started_count = start_and_wait(*locked, {name}, false);
  if (!started_count) return std::unexpected(started_count.error());
  return print_outcome(arguments, locked->cluster,
                       *started_count == 0 ? name + " is already running" : "Started " + name);
}

Status stop_process(const Arguments& arguments) {
  const Result<LockedCluster> locked = open_cluster_with_process(arguments);
  if (!locked) return std::unexpected(locked.error());
  const std::string name = arguments.get_text("NAME");
  if (Status stopped = stop_daemons({locked->cluster.get_daemon(name)}); !stopped) return stopped;
  return print_outcome(arguments, locked->cluster, "Stopped " + name);
}

Status stop_cluster(const Arguments& arguments) {
  const Result<LockedCluster> locked = open_cluster(arguments.cluster_directory);
  if (!locked) return std::unexpected(locked.error());
  if (Status stopped = locked->cluster.stop_all(); !stopped) return stopped;
  return print_outcome(arguments, locked->cluster,
                       "Stopped; the data remains in " + arguments.cluster_directory.string());
}

Status list_processes(const Arguments& arguments) {
  const Result<LocalCluster> cluster = LocalCluster::load(arguments.cluster_directory);
  if (!cluster) return std::unexpected(cluster.error());
  const Json document = describe_processes(*cluster);
  if (arguments.is_json) {
    print_json(document);
    return {};
  }
  const auto format_pid = [](const Json& process) {
    return process["pid"].is_null() ? "stopped" : process["pid"].dump();
  };
  std::vector<TableRow> rows;
  for (const Json& node : document["nodes"]) {
    rows.push_back({node["name"], node["rack"], format_pid(node), node["address"], node["data_directory"]});
  }
  const Json& orchestrator = document["orchestrator"];
  rows.push_back({std::string(kOrchestratorName), "-", format_pid(orchestrator), orchestrator["url"], "-"});
  print_table({"NAME", "RACK", "PID", "ADDRESS", "DATA DIRECTORY"}, rows);
  return {};
}

Status throttle_node(const Arguments& arguments) {
  Result<LockedCluster> locked = open_cluster(arguments.cluster_directory);
  if (!locked) return std::unexpected(locked.error());
  LocalCluster& cluster = locked->cluster;
  const std::string name = arguments.get_text("NODE");
  const Result<std::size_t> index = cluster.find_node_index(name);
  if (!index) return std::unexpected(index.error());
  if (cluster.settings.link_rate == 0) {
    return make_error(ErrorCode::io_error, "the cluster {} was not started with --link-rate",
                      cluster.directory.string());
  }
  const Link link{cluster.get_link_index(*index), arguments.get_number("RATE")};
  cluster.settings.link_rate_overrides[cluster.inventory.nodes[link.index].name] = link.bits_per_second;
  if (Status changed = cluster.get_network().set_rates({link}); !changed) return changed;
  if (Status saved = cluster.save(); !saved) return make_failure(saved.error());
  return print_outcome(arguments, cluster, fmt::format("The link of {} runs at {}", name, arguments.get_text("RATE")));
}

std::vector<Parameter> list_up_parameters() {
  std::vector<Parameter> parameters = {
      {.name = "--nodes",
       .help = "The number of nodes; a higher number adds nodes to an existing cluster",
       .type = ValueType::integer},
      {.name = "--racks", .help = "The number of racks (default: one per node)", .type = ValueType::integer},
      {.name = "--link-rate",
       .help = "Cap each node's traffic, each way, in the kernel; needs root",
       .type = ValueType::link_rate},
      {.name = "--nodes-per-link",
       .help = "How many nodes of a rack form one host, which has one link (default: 1)",
       .type = ValueType::integer},
      {.name = "--grace", .help = "The --grace of 'orchestrator run'", .type = ValueType::duration},
      {.name = "--no-orchestrator", .help = "Start only the nodes", .type = ValueType::flag},
      {.name = "--no-encryption", .help = "Authenticate connections, but do not encrypt them", .type = ValueType::flag},
  };
  std::ranges::copy(list_node_tuning_parameters(), std::back_inserter(parameters));
  return parameters;
}

const Parameter kProcessName{.name = "NAME", .help = "A node, or 'orchestrator'", .is_required = true};

const CommandRegistration kUp({
    .name = "cluster up",
    .summary = "Create a cluster on this machine, or start its stopped processes",
    .parameters = list_up_parameters(),
    .run = start_cluster,
    .uses_system_cluster = false,
});
const CommandRegistration kPs({.name = "cluster ps",
                               .summary = "List a local cluster's processes",
                               .run = list_processes});
const CommandRegistration kStart({
    .name = "cluster start",
    .summary = "Start one stopped process of a local cluster",
    .parameters = {kProcessName},
    .run = start_process,
});
const CommandRegistration kStop({
    .name = "cluster stop",
    .summary = "Stop one process of a local cluster",
    .parameters = {kProcessName},
    .run = stop_process,
});
const CommandRegistration kDown({.name = "cluster down",
                                 .summary = "Stop a local cluster and keep its data",
                                 .run = stop_cluster});
const CommandRegistration kThrottle({
    .name = "cluster throttle",
    .summary = "Change one node's link rate in a cluster started with --link-rate",
    .parameters =
        {{.name = "NODE", .help = "The node", .is_required = true},
         {.name = "RATE", .help = "The new rate, such as 10mbit", .type = ValueType::link_rate, .is_required = true}},
    .run = throttle_node,
});

}  // namespace
}  // namespace fhv
