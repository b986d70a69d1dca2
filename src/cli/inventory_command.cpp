// The commands that create and edit the cluster directory of a cluster on real hosts.

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/local/local_cluster.h"
#include "cli/output.h"
#include "io/socket_address.h"

namespace fhv {
namespace {

Status print_inventory(const Arguments& arguments, const Inventory& inventory, const std::string& line) {
  Json nodes = Json::array();
  for (const NodeEntry& node : inventory.nodes) {
    nodes.push_back({{"name", node.name}, {"rack", node.rack}, {"address", node.address}});
  }
  print_result(arguments.is_json, {{"nodes", nodes}}, line);
  return {};
}

Status initialize_cluster(const Arguments& arguments) {
  const std::filesystem::path& directory = arguments.cluster_directory;
  const Inventory inventory{.orchestrator_address = arguments.get_text("--orchestrator-address"),
                            .encrypt = !arguments.has_value("--no-encryption")};
  if (!inventory.orchestrator_address.empty()) {
    if (Status valid = validate_address(inventory.orchestrator_address); !valid) return valid;
  }
  std::filesystem::create_directories(directory);
  const Result<UniqueDescriptor> lock = lock_cluster_directory(directory);
  if (!lock) return std::unexpected(lock.error());
  if (std::filesystem::exists(directory / "cluster.toml")) {
    return make_error(ErrorCode::io_error, "{}/cluster.toml already exists", directory.string());
  }
  Status created = create_credentials(directory);
  if (created) created = save_inventory(directory, inventory);
  if (!created) return make_failure(created.error());
  return print_inventory(arguments, inventory, "Created " + directory.string());
}

// `edit(nodes, entry)` gets the position of the node NAME, or nodes.end(). Running processes reread the file.
template <typename Edit>
Status edit_inventory(const Arguments& arguments, std::string_view outcome, Edit edit) {
  const Result<UniqueDescriptor> lock = lock_cluster_directory(arguments.cluster_directory);
  if (!lock) return std::unexpected(lock.error());
  Result<Inventory> inventory = load_inventory(arguments.cluster_directory);
  if (!inventory) return make_failure(inventory.error());
  const std::string name = arguments.get_text("NAME");
  Status edited = edit(inventory->nodes, std::ranges::find(inventory->nodes, name, &NodeEntry::name));
  if (edited) edited = save_inventory(arguments.cluster_directory, *inventory);
  if (!edited) return edited;
  return print_inventory(arguments, *inventory, fmt::format("{} {}", outcome, name));
}

Status refuse_unknown_node(const Arguments& arguments) {
  return make_error(ErrorCode::invalid_argument, "node '{}' is not in cluster.toml", arguments.get_text("NAME"));
}

Status add_node(const Arguments& arguments) {
  return edit_inventory(arguments, "Added", [&](std::vector<NodeEntry>& nodes, auto entry) -> Status {
    if (entry != nodes.end()) {
      return make_error(ErrorCode::invalid_argument, "node '{}' is already in cluster.toml", entry->name);
    }
    nodes.push_back({arguments.get_text("NAME"), arguments.get_text("--address"), arguments.get_text("--rack")});
    return {};
  });
}

Status update_node(const Arguments& arguments) {
  return edit_inventory(arguments, "Updated", [&](std::vector<NodeEntry>& nodes, auto entry) -> Status {
    if (entry == nodes.end()) return refuse_unknown_node(arguments);
    if (!arguments.has_value("--address") && !arguments.has_value("--rack")) {
      return make_error(ErrorCode::invalid_argument, "pass --address, --rack or both");
    }
    if (arguments.has_value("--address")) entry->address = arguments.get_text("--address");
    if (arguments.has_value("--rack")) entry->rack = arguments.get_text("--rack");
    return {};
  });
}

Status remove_node(const Arguments& arguments) {
  if (LocalCluster::exists(arguments.cluster_directory)) {
    return make_error(ErrorCode::unsupported, "a node's index in a local cluster is fixed: use 'fhv cluster stop'");
  }
  return edit_inventory(arguments, "Removed", [&](std::vector<NodeEntry>& nodes, auto entry) -> Status {
    if (entry == nodes.end()) return refuse_unknown_node(arguments);
    nodes.erase(entry);
    return {};
  });
}

const Parameter kNodeName{.name = "NAME", .help = "The node's name", .is_required = true};

std::vector<Parameter> list_entry_parameters(bool is_required) {
  return {kNodeName,
          {.name = "--address", .help = "HOST:PORT at which the node is reached", .is_required = is_required},
          {.name = "--rack", .help = "The node's failure domain", .is_required = is_required}};
}

const CommandRegistration kInit({
    .name = "cluster init",
    .summary = "Create a cluster directory with new credentials and an empty inventory",
    .parameters = {{.name = "--orchestrator-address", .help = "HOST:PORT of the orchestrator's HTTP API"},
                   {.name = "--no-encryption",
                    .help = "Authenticate connections, but do not encrypt them",
                    .type = ValueType::flag}},
    .run = initialize_cluster,
});
const CommandRegistration kAddNode({
    .name = "cluster add-node",
    .summary = "Add a node to the inventory",
    .parameters = list_entry_parameters(true),
    .run = add_node,
});
const CommandRegistration kUpdateNode({
    .name = "cluster update-node",
    .summary = "Change a node's address or rack in the inventory",
    .parameters = list_entry_parameters(false),
    .run = update_node,
});
const CommandRegistration kRemoveNode({
    .name = "cluster remove-node",
    .summary = "Remove a drained or retired node from the inventory",
    .parameters = {kNodeName},
    .run = remove_node,
});

}  // namespace
}  // namespace fhv
