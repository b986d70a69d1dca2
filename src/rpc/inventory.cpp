// Reads and writes cluster.toml.

#include <cctype>
#include <unordered_set>

#include "base/try.h"
#include "base/visible_text.h"
#include "io/file.h"
#include "io/socket_address.h"
#include "rpc/cluster.h"
#include "rpc/toml_file.h"
#include "rpc/unpublished_edit.h"

namespace fhv {
namespace {

constexpr std::int64_t kFormatVersion = 1;
constexpr std::size_t kMaxNameLength = 255;

Status validate_name(std::string_view key, const std::string& name) {
  const bool has_separator = std::ranges::any_of(name, [](unsigned char byte) { return byte <= ' ' || byte == 0x7f; });
  if (!name.empty() && name.size() <= kMaxNameLength && !has_separator) return validate_visible_text(key, name);
  return make_error(ErrorCode::invalid_argument, "{} '{}' must have 1 to {} bytes and no space or control character",
                    key, name, kMaxNameLength);
}

// Racks and hosts group nodes by equal names, so a second encoding of a name would split its group without any error.
Status validate_domain_name(std::string_view key, const std::string& name) {
  if (!has_combining_accent(name)) return validate_name(key, name);
  return make_error(ErrorCode::invalid_argument, "{} '{}' has a combining accent; use the precomposed letter", key,
                    name);
}

// Returns nullopt if `address` identifies no machine.
std::optional<std::string> find_address_host(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string_view::npos || address.starts_with("unix:")) return std::nullopt;
  std::string host =
      fold_lookalikes(address.starts_with('[') ? address.substr(1, colon - 2) : address.substr(0, colon));
  if (host.starts_with("127.") || host == "localhost" || host == "::1") return std::nullopt;
  return host;
}

// Checks the entries of one inventory, one at a time.
class NodeValidator {
 public:
  Status validate_node(const NodeEntry& node) {
    for (const Status& status : {validate_name("name", node.name), validate_domain_name("rack", node.rack),
                                 validate_address(node.address), validate_visible_text("address", node.address)}) {
      if (!status) return status;
    }
    if (node.address.starts_with("0.0.0.0:") || node.address.starts_with("[::]:") || node.address.ends_with(":0")) {
      return make_error(ErrorCode::invalid_argument,
                        "address '{}' of node '{}' is a wildcard, to which no peer can connect", node.address,
                        node.name);
    }
    // A misspelled rack would let two copies share a real one, and hide the node from that rack's drain.
    if (const std::string& rack = racks_by_folded_name_.emplace(fold_lookalikes(node.rack), node.rack).first->second;
        rack != node.rack) {
      return make_error(ErrorCode::invalid_argument,
                        "racks '{}' and '{}' differ only in letter case or in characters that look alike", rack,
                        node.rack);
    }
    if (!names_.insert(node.name).second) {
      return make_error(ErrorCode::invalid_argument, "node name '{}' is listed twice", node.name);
    }
    if (const auto [other, is_new] = names_by_address_.emplace(node.address, node.name); !is_new) {
      return make_error(ErrorCode::invalid_argument, "nodes '{}' and '{}' have the same address '{}'", other->second,
                        node.name, node.address);
    }
    return validate_host(node);
  }

 private:
  // Refuses the entries that probably split one machine into two hosts, or merge two machines.
  Status validate_host(const NodeEntry& node) {
    if (!node.host.empty()) FHV_TRY(return, validate_domain_name("host", node.host));
    const std::string host = get_host_name(node);
    const NodeEntry& sibling = first_nodes_by_folded_host_.emplace(fold_lookalikes(host), node).first->second;
    if (!node.host.empty() || !sibling.host.empty()) {
      if (get_host_name(sibling) != host) {
        return make_error(ErrorCode::invalid_argument,
                          "hosts '{}' and '{}' differ only in letter case or in characters that look alike",
                          get_host_name(sibling), host);
      }
      if (sibling.rack != node.rack) {
        return make_error(ErrorCode::invalid_argument,
                          "host '{}' has node '{}' in rack '{}' and node '{}' in rack '{}'", host, sibling.name,
                          sibling.rack, node.name, node.rack);
      }
    }
    const std::optional<std::string> address_host = find_address_host(node.address);
    if (!address_host) return {};
    const NodeEntry& other = first_nodes_by_address_host_.emplace(*address_host, node).first->second;
    if (other.host.empty() == node.host.empty() || get_host_name(other) == host) return {};
    return make_error(ErrorCode::invalid_argument,
                      "nodes '{}' and '{}' share the address '{}', but only '{}' has a host: give both one", other.name,
                      node.name, *address_host, node.host.empty() ? other.name : node.name);
  }

  std::unordered_map<std::string, NodeEntry> first_nodes_by_folded_host_;
  std::unordered_map<std::string, NodeEntry> first_nodes_by_address_host_;
  std::unordered_set<std::string> names_;
  std::unordered_map<std::string, std::string> names_by_address_;
  std::unordered_map<std::string, std::string> racks_by_folded_name_;
};

Status validate_orchestrator_address(const std::string& address) {
  return address.empty() ? Status{} : validate_address(address);
}

}  // namespace

std::string get_host_name(const NodeEntry& entry) {
  return entry.host.empty() ? find_address_host(entry.address).value_or(entry.name) : entry.host;
}

Result<Inventory> load_inventory(const std::filesystem::path& cluster_directory) {
  TomlFile file(cluster_directory / kInventoryFileName, kFormatVersion);
  const toml::table& root = file.get_root();
  if (root.empty()) file.add_error(root, "the file is empty");
  file.check_keys(root,
                  {"version", "orchestrator", "encrypt", "encrypt_loopback", "published_version", "pinned", "node"});
  Inventory inventory{.orchestrator_address = file.get_string(root, "orchestrator", ""),
                      .encrypt = file.get_boolean(root, "encrypt", true),
                      .encrypt_loopback = file.get_boolean(root, "encrypt_loopback", false),
                      .published_version = file.get_count(root, "published_version"),
                      .is_pinned = file.get_boolean(root, "pinned", false)};
  if (const Status status = validate_orchestrator_address(inventory.orchestrator_address); !status) {
    file.add_error(*root.get("orchestrator"), status.error().message);
  }
  const std::vector<const toml::table*> tables = file.get_tables(root, "node");
  inventory.nodes.reserve(tables.size());
  NodeValidator validator;
  for (const toml::table* table : tables) {
    file.check_keys(*table, {"name", "address", "rack", "host"});
    inventory.nodes.push_back({file.get_string(*table, "name"), file.get_string(*table, "address"),
                               file.get_string(*table, "rack"), file.get_string(*table, "host", "")});
    if (const Status status = validator.validate_node(inventory.nodes.back()); !status) {
      file.add_error(*table, status.error().message);
    }
  }
  return file.make_result(std::move(inventory));
}

Result<std::string> format_inventory(const Inventory& inventory) {
  FHV_TRY(return, validate_orchestrator_address(inventory.orchestrator_address));
  std::string text = fmt::format("version = {}\nencrypt = {}\n", kFormatVersion, inventory.encrypt);
  if (inventory.encrypt_loopback) text += "encrypt_loopback = true\n";
  if (inventory.published_version != 0)
    text +=
        fmt::format("published_version = {}\n{}\n", inventory.published_version, format_nodes_digest(inventory.nodes));
  if (inventory.is_pinned) text += "pinned = true\n";
  if (!inventory.orchestrator_address.empty()) {
    text += fmt::format("orchestrator = {}\n", format_toml_string(inventory.orchestrator_address));
  }
  NodeValidator validator;
  for (const NodeEntry& node : inventory.nodes) {
    FHV_TRY(return, validator.validate_node(node));
    text += fmt::format("\n[[node]]\nname = {}\naddress = {}\nrack = {}\n", format_toml_string(node.name),
                        format_toml_string(node.address), format_toml_string(node.rack));
    if (!node.host.empty()) text += fmt::format("host = {}\n", format_toml_string(node.host));
  }
  return text;
}

Status save_inventory(const std::filesystem::path& cluster_directory, const Inventory& inventory) {
  FHV_TRY_VALUE(return, text, format_inventory(inventory));
  return write_file_atomically(cluster_directory / kInventoryFileName, text, kInventoryMode);
}

}  // namespace fhv
