#include "cli/local/local_cluster.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "base/json_input.h"
#include "base/try.h"
#include "cli/command.h"
#include "io/file.h"
#include "io/socket_address.h"
#include "io/stream.h"
#include "io/task_pool.h"
#include "protocol/admin_messages.h"
#include "protocol/keeper_messages.h"

namespace fhv {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalSettings, id, loopback_host, rack_count, link_rate, nodes_per_link,
                                   subnet_index, link_rate_overrides, node_options, orchestrator_options)

namespace {

constexpr int kSettingsVersion = 1;
constexpr std::string_view kSettingsFileName = "local.json";
// Below Linux's default range of ephemeral ports.
constexpr std::uint16_t kFirstPort = 17400, kLastPort = 32767;
constexpr std::uint16_t kThrottledNodePort = 7400;
constexpr std::size_t kProbeConcurrency = 32;
constexpr Duration kStartTimeout = 60s;

bool can_bind(const std::string& address) {
  const Result<std::vector<SocketAddress>> resolved = resolve_address(address, false);
  const UniqueDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return resolved && bind(probe.get(), resolved->front().get_pointer(), resolved->front().length) == 0;
}

// Advances `port` to the next one on `host` that is neither in `used_addresses` nor bound.
Result<std::string> find_free_address(const std::string& host, std::uint16_t& port,
                                      const std::set<std::string>& used_addresses) {
  while (++port <= kLastPort) {
    std::string address = fmt::format("{}:{}", host, port);
    if (!used_addresses.contains(address) && can_bind(address)) return address;
  }
  return make_error(ErrorCode::io_error, "no free port on {} between {} and {}", host, kFirstPort, kLastPort);
}

Task<Status> probe_process(const LocalCluster& cluster, Transport& transport, std::string name) {
  if (name == kOrchestratorName) {
    const auto stream = co_await connect_stream(cluster.inventory.orchestrator_address);
    co_return stream ? Status{} : std::unexpected(stream.error());
  }
  const Result<NodeStatus> status = co_await transport.call(name, GetNodeRequest{});
  transport.disconnect(name);
  co_return status ? Status{} : std::unexpected(status.error());
}

struct StartProgress {
  std::vector<std::string> pending_names;
  Instant last_success = get_time();
  Status result;
};

Task<> probe_pending(const LocalCluster& cluster, Transport& transport, StartProgress& progress) {
  while (progress.result && !progress.pending_names.empty()) {
    const Daemon daemon = cluster.get_daemon(progress.pending_names.back());
    progress.pending_names.pop_back();
    for (Duration delay = 2ms; progress.result; delay = std::min<Duration>(2 * delay, 50ms)) {
      const Status probed = co_await probe_process(cluster, transport, daemon.name);
      if (!find_pid(daemon)) {
        progress.result = make_error(ErrorCode::io_error, "{} exited during start-up; {} ends with: {}", daemon.name,
                                     daemon.log_file.string(), read_last_log_line(daemon));
      } else if (probed) {
        progress.last_success = get_time();
        break;
      } else if (get_time() > progress.last_success + kStartTimeout) {
        progress.result = make_error(ErrorCode::timeout, "{} does not serve after {} s: {}; see {}", daemon.name,
                                     kStartTimeout / 1s, probed.error().message, daemon.log_file.string());
      }
      co_await sleep_for(delay);
    }
  }
}

Task<Status> await_keeper_review(Transport& transport, std::string node_name) {
  FHV_TRY(co_return,
          co_await transport.call(node_name, AnnounceKeeperRequest{.awaits_review = true}, {.timeout = 15s}));
  co_return Status();
}

}  // namespace

bool LocalCluster::exists(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kSettingsFileName);
}

Result<LocalCluster> LocalCluster::load(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kSettingsFileName;
  if (!exists(directory)) {
    return make_error(ErrorCode::io_error, "{} was not created by 'fhv cluster up': it has no {}", directory.string(),
                      kSettingsFileName);
  }
  const Result<std::string> text = read_small_file(path, kMiB);
  if (!text) return make_failure(text.error());
  LocalCluster cluster{.directory = directory};
  Result<nlohmann::json> parsed = parse_json_object<nlohmann::json>(path.string(), *text);
  if (!parsed) return make_error(ErrorCode::corrupt, "{}", parsed.error().message);
  try {
    nlohmann::json& document = *parsed;
    if (document.at("version") != kSettingsVersion) {
      return make_error(ErrorCode::unsupported, "{} has version {}, expected {}", path.string(),
                        document.at("version").dump(), kSettingsVersion);
    }
    document.emplace("nodes_per_link", 1);  // Absent from the files of earlier releases.
    document.get_to(cluster.settings);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::corrupt, "{}: {}", path.string(), error.what());
  }
  Result<Inventory> inventory = load_inventory(directory);
  if (!inventory) return make_failure(inventory.error());
  cluster.inventory = std::move(*inventory);
  return cluster;
}

Result<LocalCluster> LocalCluster::create(const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory / "cluster.toml")) {
    return make_error(ErrorCode::io_error, "{} holds the inventory of a cluster that 'fhv cluster up' did not create",
                      directory.string());
  }
  std::random_device random;
  const auto draw_octet = [&] { return random() % 254 + 1; };
  LocalCluster cluster{directory,
                       {.id = fmt::format("{:08x}", random()),
                        .loopback_host = fmt::format("127.{}.{}.{}", draw_octet(), draw_octet(), draw_octet()),
                        .subnet_index = random()}};
  std::uint16_t port = kFirstPort;
  Result<std::string> address = find_free_address(cluster.settings.loopback_host, port, {});
  if (!address) return std::unexpected(address.error());
  cluster.inventory.orchestrator_address = std::move(*address);
  return cluster;
}

Status LocalCluster::save() const {
  nlohmann::json document = settings;
  document["version"] = kSettingsVersion;
  if (Status saved = save_inventory(directory, inventory); !saved) return saved;
  return write_file_atomically(directory / kSettingsFileName, document.dump(2) + "\n", 0644);
}

Status LocalCluster::add_nodes(std::size_t node_count) {
  std::set<std::string> used_addresses = {inventory.orchestrator_address};
  for (const NodeEntry& node : inventory.nodes) used_addresses.insert(node.address);
  std::uint16_t port = kFirstPort;
  for (std::size_t index = inventory.nodes.size(); index < node_count; ++index) {
    const Result<std::string> address = find_free_address(settings.loopback_host, port, used_addresses);
    if (!address) return std::unexpected(address.error());
    inventory.nodes.push_back(
        {.name = fmt::format("n{}", index),
         .address = *address,
         .rack = fmt::format("r{}", settings.rack_count == 0 ? index : index % settings.rack_count)});
  }
  if (settings.nodes_per_link == 1) return {};
  for (std::size_t index = 0; index < inventory.nodes.size(); ++index) {
    if (std::string& host = inventory.nodes[index].host; host.empty()) host = fmt::format("h{}", get_link_index(index));
  }
  return {};
}

Result<std::size_t> LocalCluster::find_node_index(const std::string& name) const {
  const auto node = std::ranges::find(inventory.nodes, name, &NodeEntry::name);
  if (node != inventory.nodes.end()) return node - inventory.nodes.begin();
  return make_error(ErrorCode::invalid_argument, "node '{}' is not in {}/cluster.toml", name, directory.string());
}

std::size_t LocalCluster::get_link_index(std::size_t node_index) const {
  if (settings.rack_count == 0) return node_index;
  return node_index - node_index / settings.rack_count % settings.nodes_per_link * settings.rack_count;
}

std::vector<std::string> LocalCluster::list_process_names() const {
  std::vector<std::string> names;
  names.reserve(inventory.nodes.size() + 1);
  for (const NodeEntry& node : inventory.nodes) names.push_back(node.name);
  names.emplace_back(kOrchestratorName);
  return names;
}

Daemon LocalCluster::get_daemon(const std::string& name) const {
  return {name, directory / "run" / (name + ".pid"), directory / "logs" / (name + ".log")};
}

std::string LocalCluster::get_network_namespace(const std::string& name) const {
  if (settings.link_rate == 0) return {};
  const Result<std::size_t> index = find_node_index(name);
  return index ? get_network().get_node_namespace(get_link_index(*index)) : "";
}

std::vector<Link> LocalCluster::list_links() const {
  std::vector<Link> links;
  for (std::size_t index = 0; index < inventory.nodes.size(); ++index) {
    if (get_link_index(index) != index) continue;
    const auto rate = settings.link_rate_overrides.find(inventory.nodes[index].name);
    links.push_back({index, rate == settings.link_rate_overrides.end() ? settings.link_rate : rate->second});
  }
  return links;
}

Status LocalCluster::prepare_network() {
  if (settings.link_rate == 0) return {};
  ThrottledNetwork network = get_network();
  if (Status created = network.create(list_links()); !created) return created;
  settings.subnet_index = network.get_subnet_index();
  for (std::size_t index = 0; index < inventory.nodes.size(); ++index) {
    const std::size_t link_index = get_link_index(index);
    inventory.nodes[index].address =
        fmt::format("{}:{}", network.get_node_host(link_index), kThrottledNodePort + index - link_index);
  }
  return save();
}

ProgramCall LocalCluster::get_program_call(const std::string& name) const {
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  const bool is_orchestrator = name == kOrchestratorName;
  ProgramCall call{{executable, is_orchestrator ? "orchestrator" : "node", "run", "--cluster", directory},
                   get_network_namespace(name)};
  if (!is_orchestrator) {
    call.arguments.insert(call.arguments.end(), {"--name", name, "--data-directory", get_data_directory(name)});
  }
  for (const auto& [option, value] : is_orchestrator ? settings.orchestrator_options : settings.node_options) {
    call.arguments.insert(call.arguments.end(), {option, value});
  }
  return call;
}

Result<std::vector<std::string>> LocalCluster::start_processes(const std::vector<std::string>& names) {
  for (const char* name : {"data", "logs", "run"}) std::filesystem::create_directories(directory / name);
  if (Status prepared = prepare_network(); !prepared) return std::unexpected(prepared.error());
  std::vector<std::string> started_names;
  for (const std::string& name : names) {
    const Daemon daemon = get_daemon(name);
    if (find_pid(daemon)) continue;
    Status started = stop_daemons({daemon});  // Waits for a killed process that is still exiting.
    if (started) started = start_daemon(daemon, get_program_call(name));
    if (!started) return std::unexpected(started.error());
    started_names.push_back(name);
  }
  return started_names;
}

Status LocalCluster::wait_until_serving(const std::vector<std::string>& names) const {
  EventLoop loop;
  const Result<std::unique_ptr<Transport>> transport = open_transport(directory);
  if (!transport) return make_failure(transport.error());
  StartProgress progress{.pending_names = {names.rbegin(), names.rend()}};
  TaskScope scope;
  for (std::size_t index = 0; index < kProbeConcurrency; ++index) {
    scope.spawn(probe_pending(*this, **transport, progress));
  }
  loop.run(scope.join());
  return progress.result;
}

Status LocalCluster::wait_for_keepers() const {
  EventLoop loop;
  FHV_TRY_VALUE(return, transport, open_transport(directory));
  std::vector<Task<Status>> reviews;
  for (const NodeEntry& node : transport->list_nodes()) reviews.push_back(await_keeper_review(*transport, node.name));
  return loop.run(await_first_failure(std::move(reviews), kProbeConcurrency));
}

Status LocalCluster::stop_all() const {
  // The pid files, not the inventory, list the processes: a running node may have been removed from the inventory.
  std::vector<Daemon> daemons;
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(directory / "run", absent)) {
    if (entry.path().extension() == ".pid") daemons.push_back(get_daemon(entry.path().stem()));
  }
  if (Status stopped = stop_daemons(daemons); !stopped) return stopped;
  return settings.link_rate == 0 ? Status{} : get_network().remove();
}

}  // namespace fhv
