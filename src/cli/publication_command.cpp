// The commands that publish the inventory, and that add a host to it with a token.

#include <fmt/ranges.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/local/local_cluster.h"
#include "cli/units.h"
#include "fleet/file_comparison.h"
#include "fleet/fleet_broadcast.h"
#include "fleet/inventory_editor.h"
#include "gateway/s3/text.h"
#include "io/file.h"
#include "naming/spread_nodes.h"
#include "rpc/credential.h"
#include "rpc/toml_file.h"
#include "rpc/unpublished_edit.h"

namespace fhv {
namespace {

constexpr Duration kMaxTokenLifetime = 24h;
constexpr std::size_t kTokenNodeCount = 5;
constexpr std::string_view kTokenPrefix = "fhv-join.";

struct JoinToken {
  Inventory inventory;     // With a few nodes.
  std::string credential;  // The text of a tenant's credential.toml that covers no volume.
  JoinClusterRequest request;
};

// Two first versions could otherwise have quorums that share no node.
Task<Status> check_first_publication(Transport& transport) {
  for (const FileComparison& node : co_await compare_cluster_files(transport)) {
    if (!node.has_other_inventory) continue;
    co_return make_error(ErrorCode::wrong_state,
                         "node {} has another {}: copy the current one there first; see 'fhv cluster check'",
                         node.node_name, kInventoryFileName);
  }
  co_return Status();
}

// The addresses of a pinned file are valid only on its machine.
Status check_not_pinned(const Inventory& inventory) {
  if (!inventory.is_pinned) return {};
  return make_error(ErrorCode::wrong_state,
                    "this {} has 'pinned = true', so its addresses must not reach other machines: run the command on "
                    "one without that setting",
                    kInventoryFileName);
}

// The operator's edit is then in that file, and not in the one that would be published.
Status check_no_replaced_edit(const std::filesystem::path& cluster_directory, std::uint64_t published_version) {
  const std::filesystem::path path = cluster_directory / kUnpublishedInventoryFileName;
  if (!std::filesystem::exists(path)) return {};
  return make_error(ErrorCode::stale_generation,
                    "a later version has replaced this {0}, which is kept as '{1}': repeat any edit of it in the "
                    "{0} of version {2}, delete that copy, and publish again",
                    kInventoryFileName, path.string(), published_version);
}

// Publishes the nodes of `local`, which was loaded before the transport could replace the file.
Task<Result<PublishedInventory>> publish_file(const Arguments& arguments, Transport& transport, Inventory local,
                                              bool is_forced) {
  if (LocalCluster::exists(arguments.cluster_directory))
    co_return make_error(ErrorCode::unsupported, "the processes of a local cluster already share one {}",
                         kInventoryFileName);
  FHV_TRY(co_return, check_not_pinned(local));
  if (transport.get_inventory_version() == 0) FHV_TRY(co_return, co_await check_first_publication(transport));
  const auto replace_nodes = [&](const PublishedInventory& base) -> Result<std::vector<NodeEntry>> {
    FHV_TRY(return, check_no_replaced_edit(arguments.cluster_directory, base.version));
    if (base.version != local.published_version && base.nodes != local.nodes) {
      return make_error(ErrorCode::stale_generation,
                        "this {} stems from version {}, but version {} is published: edit that one", kInventoryFileName,
                        local.published_version, base.version);
    }
    for (const NodeEntry& node : base.nodes) {
      if (is_forced || std::ranges::count(local.nodes, node.name, &NodeEntry::name) > 0) continue;
      return make_error(ErrorCode::invalid_argument,
                        "this {} lacks node '{}': remove it with 'fhv cluster remove-node'", kInventoryFileName,
                        node.name);
    }
    return local.nodes;
  };
  co_return co_await publish_inventory(transport, replace_nodes, is_forced);
}

Status run_publish(const Arguments& arguments) {
  FHV_TRY(return, check_cluster_directory(arguments.cluster_directory, Identity::Role::administrator));
  const Result<Inventory> local = load_inventory(arguments.cluster_directory);
  if (!local) return make_failure(local.error());
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const auto publish = [&](Transport& transport) -> Task<Status> {
    FHV_TRY_VALUE(co_return, published,
                  co_await publish_file(arguments, transport, *local, arguments.has_value("--force")));
    print_result(
        arguments.is_json, {{"published_version", published.version}},
        fmt::format("Published version {} with {}", published.version, format_count(published.nodes.size(), "node")));
    co_return Status();
  };
  return run_on_cluster(arguments, Identity::Role::administrator,
                        [&](Transport& transport) { return run_audited(arguments, transport, publish(transport)); });
}

Task<Status> create_join_token(const Arguments& arguments, Transport& transport) {
  const Duration lifetime = arguments.get_duration("--lifetime");
  if (lifetime > kMaxTokenLifetime)
    co_return make_error(ErrorCode::invalid_argument, "--lifetime {} exceeds 24h", arguments.get_text("--lifetime"));
  FHV_TRY_VALUE(co_return, administrator, load_administrator_credential(arguments.cluster_directory));
  FHV_TRY_VALUE(co_return, inventory, load_inventory(arguments.cluster_directory));
  FHV_TRY(co_return, check_not_pinned(inventory));
  if (transport.get_inventory_version() == 0)
    FHV_TRY(co_return, co_await publish_file(arguments, transport, inventory, false));
  const std::string name = fmt::format("join-{:016x}", draw_random());
  FHV_TRY_VALUE(co_return, files, create_issued_files(arguments.cluster_directory, {Identity::Role::tenant, name}));
  FHV_TRY(co_return, record_issued_name(arguments.cluster_directory, name));
  const std::uint64_t expiry_ms = get_unix_milliseconds() + lifetime / 1ms;
  const Block256& root_key =
      *std::ranges::find(administrator.root_keys, administrator.reference.root_key_id, compute_key_id);
  const JoinToken token{{select_spread_nodes(transport.list_nodes(), draw_random(), kTokenNodeCount),
                         inventory.orchestrator_address, inventory.encrypt, inventory.encrypt_loopback},
                        std::move(files.credential),
                        {expiry_ms, compute_join_proof(root_key, name, expiry_ms)}};
  const std::string text = std::string(kTokenPrefix) + s3::encode_base64(encode(token).view());
  print_result(arguments.is_json, {{"token", text}, {"name", name}, {"expiry_unix_ms", expiry_ms}}, text);
  co_return Status();
}

Result<JoinToken> read_join_token() {
  std::string text;
  std::cin >> text;
  const std::optional<std::string> bytes =
      text.starts_with(kTokenPrefix) ? s3::decode_base64(text.substr(kTokenPrefix.size())) : std::nullopt;
  if (Result<JoinToken> token = decode<JoinToken>(bytes.value_or(""))) return token;
  return make_error(ErrorCode::invalid_argument,
                    "standard input has {} characters, which are not the whole output of 'fhv cluster join-token'",
                    text.size());
}

Result<std::vector<NodeEntry>> parse_new_nodes(const Arguments& arguments) {
  std::vector<NodeEntry> nodes;
  for (const std::string& text : arguments.get_list("NODE")) {
    const std::size_t separator = text.find('=');
    if (separator == std::string::npos)
      return make_error(ErrorCode::invalid_argument, "node {:?} is not NAME=HOST:PORT", text);
    nodes.push_back({text.substr(0, separator), text.substr(separator + 1), arguments.get_text("--rack"),
                     arguments.get_text("--host")});
  }
  FHV_TRY(return, format_inventory({nodes}));
  return nodes;
}

// The reply has the root keys, so the connection is encrypted whatever the cluster's setting is.
Result<std::string> fetch_credential_file(const std::filesystem::path& scratch_directory, JoinToken token) {
  token.inventory.encrypt = token.inventory.is_pinned = true;
  std::filesystem::create_directories(scratch_directory);
  FHV_TRY(return, save_inventory(scratch_directory, token.inventory));
  FHV_TRY(return, write_file_atomically(scratch_directory / kCredentialFileName, token.credential, kSecretMode));
  EventLoop loop;
  FHV_TRY_VALUE(return, transport, open_transport(scratch_directory));
  Result<std::string> text = make_error(ErrorCode::invalid_argument, "the join token lists no node");
  for (const NodeEntry& node : token.inventory.nodes) {
    text = loop.run(transport->call(node.name, token.request));
    if (text || text.error().code == ErrorCode::permission_denied) break;
  }
  if (!text && is_outcome_unknown(text.error().code)) text.error().code = ErrorCode::unreachable;
  return text;
}

// Has no effect on a directory of the same cluster, so that the command can be repeated.
Status install_cluster_files(const std::filesystem::path& directory, const JoinToken& token) {
  std::filesystem::create_directories(directory);
  FHV_TRY_VALUE(return, lock, lock_cluster_directory(directory));
  const std::filesystem::path scratch_directory = directory / ".join";
  const Result<std::string> text = fetch_credential_file(scratch_directory, token);
  const Result<Credential> token_credential = load_credential(scratch_directory);
  std::filesystem::remove_all(scratch_directory);
  FHV_TRY(return, text);
  if (std::filesystem::exists(directory / kCredentialFileName)) {
    const Result<Credential> existing = load_administrator_credential(directory);
    if (!existing || !existing->derive_key(token_credential->reference)) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' is not the administrator's credential of this cluster, and is not replaced",
                        (directory / kCredentialFileName).string());
    }
  }
  FHV_TRY(return, write_file_atomically(directory / kCredentialFileName, *text, kSecretMode, ExistingFile::keep));
  if (!std::filesystem::exists(directory / kInventoryFileName))
    FHV_TRY(return, save_inventory(directory, token.inventory));
  return assign_files_to_directory_owner(directory);
}

Task<Status> publish_new_nodes(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, new_nodes, parse_new_nodes(arguments));
  const auto add_nodes = [&](const PublishedInventory& base) -> Result<std::vector<NodeEntry>> {
    if (base.version == 0)
      return make_error(ErrorCode::unreachable, "no node that answers has the published inventory");
    std::vector<NodeEntry> nodes = base.nodes;
    for (const NodeEntry& node : new_nodes) {
      const auto listed = std::ranges::find(base.nodes, node.name, &NodeEntry::name);
      if (listed == base.nodes.end()) {
        nodes.push_back(node);
      } else if (*listed != node) {
        return make_error(ErrorCode::exists, "node '{}' is already listed, at {} in rack {}", node.name,
                          listed->address, listed->rack);
      }
    }
    return nodes;
  };
  FHV_TRY_VALUE(co_return, published, co_await publish_inventory(transport, add_nodes));
  const std::vector<std::string> names = list_entry_names(new_nodes);
  print_result(
      arguments.is_json, {{"nodes", names}, {"published_version", published.version}},
      fmt::format("Version {} of the inventory has {}. Start them now.", published.version, fmt::join(names, ", ")));
  co_return Status();
}

Status run_join(const Arguments& arguments) {
  FHV_TRY(return, parse_new_nodes(arguments));
  FHV_TRY_VALUE(return, token, read_join_token());
  FHV_TRY(return, install_cluster_files(arguments.cluster_directory, token));
  return run_with_transport<publish_new_nodes>(arguments);
}

const CommandRegistration kPublish({
    .name = "cluster publish",
    .summary = "Make the nodes store this cluster.toml's nodes, and spread them to every process",
    .parameters = {{.name = "--force",
                    .help = "Assert that the nodes which do not answer never run again; also allow removals",
                    .type = ValueType::flag}},
    .run = run_publish,
});

const CommandRegistration kJoinToken({
    .name = "cluster join-token",
    .summary = "Print a token with which new hosts get the administrator's credential; publishes the inventory",
    .parameters = {{.name = "--lifetime",
                    .help = "For how long the token works",
                    .type = ValueType::duration,
                    .default_value = "15m"}},
    .run = run_with_transport<create_join_token>,
});

const CommandRegistration kJoin({
    .name = "cluster join",
    .summary = "On a new host: fetch the cluster's files with the token on standard input, and add the host's nodes",
    .parameters = {{.name = "NODE", .help = "NAME=HOST:PORT of each node", .is_required = true, .is_repeated = true},
                   {.name = "--rack", .help = "The host's rack", .is_required = true},
                   {.name = "--host", .help = "The host's name (default: the host of the addresses)"}},
    .run = run_join,
});

}  // namespace
}  // namespace fhv
