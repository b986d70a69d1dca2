// The commands that create and edit the cluster directory of a cluster on real hosts.

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/command.h"
#include "cli/local/local_cluster.h"
#include "cli/output.h"
#include "fleet/file_comparison.h"
#include "io/socket_address.h"
#include "orchestrator/node_removal.h"
#include "rpc/credential.h"

namespace fhv {
namespace {

Status print_inventory(const Arguments& arguments, const Inventory& inventory, const std::string& line) {
  Json nodes = Json::array();
  for (const NodeEntry& node : inventory.nodes) {
    nodes.push_back(
        {{"name", node.name}, {"host", get_host_name(node)}, {"rack", node.rack}, {"address", node.address}});
  }
  Json document = {{"nodes", nodes}};
  if (inventory.published_version != 0) document["published_version"] = inventory.published_version;
  print_result(arguments.is_json, document, line);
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
  if (created) created = assign_files_to_directory_owner(directory);
  if (!created) return make_failure(created.error());
  return print_inventory(arguments, inventory, "Created " + directory.string());
}

// Gets the position of the node NAME, or nodes.end().
using EntryEdit = std::function<Status(std::vector<NodeEntry>& nodes, std::vector<NodeEntry>::iterator entry)>;

// The local file can predate the publication, so the nodes are asked too.
bool is_published(const Arguments& arguments, const Inventory& inventory) {
  if (inventory.is_pinned || inventory.nodes.empty() || LocalCluster::exists(arguments.cluster_directory)) return false;
  std::uint64_t version = inventory.published_version;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const auto read_version = [&](Transport& transport) -> Task<Status> {
    version = transport.get_inventory_version();
    co_return Status();
  };
  return version != 0 || (run_on_cluster(arguments, Identity::Role::tenant, read_version) && version != 0);
}

// Publishes the edit if the inventory is published, and otherwise changes the file, which running processes reread.
Status edit_inventory(const Arguments& arguments, std::string_view outcome, const EntryEdit& edit,
                      bool is_checked_removal = false) {
  const std::string name = arguments.get_text("NAME");
  const auto change_nodes = [&](std::vector<NodeEntry> nodes) -> Result<std::vector<NodeEntry>> {
    FHV_TRY(return, edit(nodes, std::ranges::find(nodes, name, &NodeEntry::name)));
    return nodes;
  };
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const auto publish_edit = [&](Transport& transport) -> Task<Status> {
    const InventoryChange change = [&](const PublishedInventory& base) { return change_nodes(base.nodes); };
    auto publication =
        is_checked_removal ? publish_removal(transport, name, change) : publish_inventory(transport, change);
    FHV_TRY_VALUE(co_return, published, co_await publication);
    co_return print_inventory(arguments, {.nodes = published.nodes, .published_version = published.version},
                              fmt::format("{} {} in version {} of the inventory", outcome, name, published.version));
  };
  if (const Result<Inventory> local = load_inventory(arguments.cluster_directory);
      local && is_published(arguments, *local)) {
    return run_on_cluster(arguments, Identity::Role::administrator, [&](Transport& transport) {
      return run_audited(arguments, transport, publish_edit(transport));
    });
  }
  FHV_TRY_VALUE(return, lock, lock_cluster_directory(arguments.cluster_directory));
  Result<Inventory> inventory = load_inventory(arguments.cluster_directory);
  if (!inventory) return make_failure(inventory.error());
  FHV_TRY_VALUE(return, nodes, change_nodes(inventory->nodes));
  inventory->nodes = std::move(nodes);
  FHV_TRY(return, save_inventory(arguments.cluster_directory, *inventory));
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
    nodes.push_back({arguments.get_text("NAME"), arguments.get_text("--address"), arguments.get_text("--rack"),
                     arguments.get_text("--host")});
    return {};
  });
}

Status update_node(const Arguments& arguments) {
  return edit_inventory(arguments, "Updated", [&](std::vector<NodeEntry>& nodes, auto entry) -> Status {
    if (entry == nodes.end()) return refuse_unknown_node(arguments);
    if (!arguments.has_value("--address") && !arguments.has_value("--rack") && !arguments.has_value("--host")) {
      return make_error(ErrorCode::invalid_argument, "pass --address, --rack or --host");
    }
    if (arguments.has_value("--address")) entry->address = arguments.get_text("--address");
    if (arguments.has_value("--rack")) entry->rack = arguments.get_text("--rack");
    if (arguments.has_value("--host")) entry->host = arguments.get_text("--host");
    return {};
  });
}

Status remove_node(const Arguments& arguments) {
  if (LocalCluster::exists(arguments.cluster_directory)) {
    return make_error(ErrorCode::unsupported, "a node's index in a local cluster is fixed: use 'fhv cluster stop'");
  }
  const bool is_checked = !arguments.has_value("--force");
  const auto check_removal = [&](Transport& transport) {
    return prepare_removal(transport, arguments.get_text("NAME"));
  };
  if (is_checked) FHV_TRY(return, run_on_cluster(arguments, Identity::Role::administrator, check_removal));
  const auto erase_entry = [&](std::vector<NodeEntry>& nodes, auto entry) -> Status {
    if (entry == nodes.end()) return refuse_unknown_node(arguments);
    nodes.erase(entry);
    return {};
  };
  return edit_inventory(arguments, "Removed", erase_entry, is_checked);
}

Task<Status> check_cluster_files(const Arguments& arguments, Transport& transport) {
  FHV_TRY(co_return, load_administrator_credential(arguments.cluster_directory));
  const std::vector<FileComparison> comparisons = co_await compare_cluster_files(transport);
  Json nodes = Json::array();
  std::vector<TableRow> rows;
  for (const FileComparison& node : comparisons) {
    std::vector<std::string_view> files;
    if (node.has_other_inventory) files.push_back(kInventoryFileName);
    if (node.has_other_credential) files.push_back(kCredentialFileName);
    const std::string error = node.error ? node.error->message : node.reload_error;
    nodes.push_back(
        {{"name", node.node_name}, {"different_files", files}, {"error", error.empty() ? Json() : Json(error)}});
    if (!error.empty()) {
      rows.push_back({node.node_name, error});
    } else if (!files.empty()) {
      rows.push_back({node.node_name, fmt::format("has another {}", fmt::join(files, " and "))});
    }
  }
  if (arguments.is_json || rows.empty()) {
    print_result(
        arguments.is_json, {{"nodes", nodes}},
        fmt::format("All {} nodes use this {} and {}.", comparisons.size(), kInventoryFileName, kCredentialFileName));
  } else {
    print_table({"NODE", "PROBLEM"}, rows);
  }
  if (rows.empty()) co_return Status();
  co_return make_error(ErrorCode::io_error, "{} of {} nodes have other files or did not answer", rows.size(),
                       comparisons.size());
}

const Parameter kNodeName{.name = "NAME", .help = "The node's name", .is_required = true};

std::vector<Parameter> list_entry_parameters(bool is_required) {
  return {
      kNodeName,
      {.name = "--address",
       .help = "HOST:PORT at which the node is reached",
       .type = ValueType::address,
       .is_required = is_required},
      {.name = "--rack", .help = "The node's rack, the second failure domain", .is_required = is_required},
      {.name = "--host", .help = "The node's machine, the first failure domain (default: the host of its address)"}};
}

const CommandRegistration kInit({
    .name = "cluster init",
    .summary = "Create a cluster directory with new credentials and an empty inventory",
    .parameters = {{.name = "--orchestrator-address",
                    .help = "HOST:PORT of the orchestrator's HTTP API",
                    .type = ValueType::address},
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
    .summary = "Change a node's address, rack or host in the inventory",
    .parameters = list_entry_parameters(false),
    .run = update_node,
});
const CommandRegistration kRemoveNode({
    .name = "cluster remove-node",
    .summary = "Remove a drained or retired node from the inventory",
    .parameters = {kNodeName,
                   {.name = "--force", .help = "Do not check that the node can be erased", .type = ValueType::flag}},
    .run = remove_node,
});
const CommandRegistration kCheck({
    .name = "cluster check",
    .summary = "Check that every node uses this cluster.toml and credential.toml; exit 1 otherwise",
    .run = run_with_transport<check_cluster_files>,
});

}  // namespace
}  // namespace fhv
