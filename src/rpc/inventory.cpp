// Reads and writes cluster.toml.

#include <cctype>
#include <unordered_set>

#include "io/file.h"
#include "io/socket_address.h"
#include "rpc/cluster.h"
#include "rpc/toml_file.h"

namespace fhv {
namespace {

constexpr std::int64_t kFormatVersion = 1;
constexpr std::size_t kMaxNameLength = 255;

Status validate_name(std::string_view key, const std::string& name) {
  const bool has_separator = std::ranges::any_of(name, [](unsigned char byte) { return byte <= ' ' || byte == 0x7f; });
  if (!name.empty() && name.size() <= kMaxNameLength && !has_separator) return {};
  return make_error(ErrorCode::invalid_argument, "{} '{}' must have 1 to {} bytes and no space or control character",
                    key, name, kMaxNameLength);
}

// Checks the entries of one inventory, one at a time.
class NodeValidator {
 public:
  Status validate_node(const NodeEntry& node) {
    for (const Status& status :
         {validate_name("name", node.name), validate_name("rack", node.rack), validate_address(node.address)}) {
      if (!status) return status;
    }
    if (node.address.starts_with("0.0.0.0:") || node.address.starts_with("[::]:") || node.address.ends_with(":0")) {
      return make_error(ErrorCode::invalid_argument,
                        "address '{}' of node '{}' is a wildcard, to which no peer can connect", node.address,
                        node.name);
    }
    // A misspelled rack would let two copies share a real one, and hide the node from that rack's drain.
    std::string folded_rack = node.rack;
    for (char& character : folded_rack)
      character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
    if (const std::string& rack = racks_by_folded_name_.emplace(folded_rack, node.rack).first->second;
        rack != node.rack) {
      return make_error(ErrorCode::invalid_argument, "racks '{}' and '{}' differ only in letter case", rack, node.rack);
    }
    if (!names_.insert(node.name).second) {
      return make_error(ErrorCode::invalid_argument, "node name '{}' is listed twice", node.name);
    }
    if (const auto [other, is_new] = names_by_address_.emplace(node.address, node.name); !is_new) {
      return make_error(ErrorCode::invalid_argument, "nodes '{}' and '{}' have the same address '{}'", other->second,
                        node.name, node.address);
    }
    return {};
  }

 private:
  std::unordered_set<std::string> names_;
  std::unordered_map<std::string, std::string> names_by_address_;
  std::unordered_map<std::string, std::string> racks_by_folded_name_;
};

Status validate_orchestrator_address(const std::string& address) {
  return address.empty() ? Status{} : validate_address(address);
}

}  // namespace

Result<Inventory> load_inventory(const std::filesystem::path& cluster_directory) {
  TomlFile file(cluster_directory / kInventoryFileName, kFormatVersion);
  const toml::table& root = file.get_root();
  if (root.empty()) file.add_error(root, "the file is empty");
  file.check_keys(root, {"version", "orchestrator", "encrypt", "encrypt_loopback", "node"});
  Inventory inventory{.orchestrator_address = file.get_string(root, "orchestrator", ""),
                      .encrypt = file.get_boolean(root, "encrypt", true),
                      .encrypt_loopback = file.get_boolean(root, "encrypt_loopback", false)};
  if (const Status status = validate_orchestrator_address(inventory.orchestrator_address); !status) {
    file.add_error(*root.get("orchestrator"), status.error().message);
  }
  const std::vector<const toml::table*> tables = file.get_tables(root, "node");
  inventory.nodes.reserve(tables.size());
  NodeValidator validator;
  for (const toml::table* table : tables) {
    file.check_keys(*table, {"name", "address", "rack"});
    inventory.nodes.push_back(
        {file.get_string(*table, "name"), file.get_string(*table, "address"), file.get_string(*table, "rack")});
    if (const Status status = validator.validate_node(inventory.nodes.back()); !status) {
      file.add_error(*table, status.error().message);
    }
  }
  return file.make_result(std::move(inventory));
}

Status save_inventory(const std::filesystem::path& cluster_directory, const Inventory& inventory) {
  if (Status status = validate_orchestrator_address(inventory.orchestrator_address); !status) return status;
  std::string text = fmt::format("version = {}\nencrypt = {}\n", kFormatVersion, inventory.encrypt);
  if (inventory.encrypt_loopback) text += "encrypt_loopback = true\n";
  if (!inventory.orchestrator_address.empty()) {
    text += fmt::format("orchestrator = {}\n", format_toml_string(inventory.orchestrator_address));
  }
  NodeValidator validator;
  for (const NodeEntry& node : inventory.nodes) {
    if (Status status = validator.validate_node(node); !status) return status;
    text += fmt::format("\n[[node]]\nname = {}\naddress = {}\nrack = {}\n", format_toml_string(node.name),
                        format_toml_string(node.address), format_toml_string(node.rack));
  }
  return write_file_atomically(cluster_directory / kInventoryFileName, text, 0644);
}

}  // namespace fhv
