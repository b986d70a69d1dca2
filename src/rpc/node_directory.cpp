#include "rpc/node_directory.h"

#include <set>

#include "base/log.h"
#include "io/socket_address.h"
#include "rpc/crypto.h"

namespace fhv {
namespace {

// Shorter than the timeout after which a peer counts as failed.
constexpr CallOptions kLookupCall{.timeout = 1s};
constexpr Duration kEntryLifetime = 60s;
constexpr Duration kAbsenceLifetime = 2s;
constexpr int kDiscoveryInformantCount = 3;

std::string compute_names_digest(const std::vector<NodeEntry>& nodes) {
  std::string names;
  for (const NodeEntry& node : nodes) names += node.name + ' ';
  return std::string(view_as_bytes(compute_digest(names)));
}

void log_supplied_entry(const NodeEntry& entry, const std::string& informant) {
  log_message(LogLevel::warning, "cluster.toml lacks node '{}'; using its address {} from the file of node {}",
              entry.name, entry.address, informant);
}

Task<Result<ListNodesRequest::Reply>> list_differing_nodes(Transport& transport, ListNodesRequest request) {
  std::vector<NodeEntry> nodes = transport.list_nodes();
  if (compute_names_digest(nodes) == request.names_digest) nodes.clear();
  co_return ListNodesRequest::Reply{std::move(nodes)};
}

Task<Result<NodeEntry>> find_listed_node(Transport& transport, std::string name) {
  for (NodeEntry& entry : transport.list_nodes()) {
    if (entry.name == name) co_return std::move(entry);
  }
  co_return make_error(ErrorCode::not_found, "the node is not listed");
}

Task<> ask_informant(Transport& transport, std::string informant, std::string name, NodeDirectory::Lookup lookup) {
  Result<NodeEntry> entry = co_await transport.call(informant, FindNodeRequest{name}, kLookupCall);
  if (!entry || entry->name != name || !validate_address(entry->address) || lookup.is_ready()) co_return;
  log_supplied_entry(*entry, informant);
  lookup.set_value(std::move(*entry));
}

}  // namespace

void add_directory_handler(Dispatcher& dispatcher, Transport& transport) {
  dispatcher.add_handler<ListNodesRequest>(Identity::Role::tenant,
                                           [&transport](ListNodesRequest request, const Identity&) {
                                             return list_differing_nodes(transport, std::move(request));
                                           });
  dispatcher.add_handler<FindNodeRequest>(Identity::Role::tenant,
                                          [&transport](FindNodeRequest request, const Identity&) {
                                            return find_listed_node(transport, std::move(request.name));
                                          });
}

NodeDirectory::Lookup NodeDirectory::look_up_node(const std::string& name) {
  std::erase_if(lookups_, [](const auto& entry) { return entry.second.expiry_time <= get_time(); });
  const auto [entry, is_new] = lookups_.try_emplace(name, CachedLookup{{}, Instant::max()});
  const Lookup lookup = entry->second.lookup;
  if (is_new) scope_.spawn(run_lookup(name));
  return lookup;
}

void NodeDirectory::start_discovery() {
  if (get_time() < next_discovery_time_) return;
  next_discovery_time_ = get_time() + kAbsenceLifetime;
  const std::vector<NodeEntry> nodes = transport_.list_nodes();
  const ListNodesRequest request{compute_names_digest(nodes)};
  const std::size_t first_index = draw_random();
  for (std::size_t offset = 0; offset < std::min<std::size_t>(kDiscoveryInformantCount, nodes.size()); ++offset)
    scope_.spawn(compare_inventory(nodes[(first_index + offset) % nodes.size()].name, request));
}

Task<> NodeDirectory::compare_inventory(std::string informant, ListNodesRequest request) {
  const Result<ListNodesRequest::Reply> reply = co_await transport_.call(informant, request);
  if (!reply || reply->nodes.empty()) co_return;
  std::set<std::string> listed_names;
  for (NodeEntry& node : transport_.list_nodes()) listed_names.insert(std::move(node.name));
  for (const NodeEntry& node : reply->nodes) {
    if (listed_names.contains(node.name) || !validate_address(node.address)) continue;
    const auto [entry, is_new] = lookups_.try_emplace(node.name);
    if (is_new) log_supplied_entry(node, informant);
    // The maximum marks a lookup in progress.
    if (entry->second.expiry_time != Instant::max())
      entry->second = {Lookup::make_ready(node), get_time() + kEntryLifetime};
  }
}

std::vector<NodeEntry> NodeDirectory::list_supplied_nodes() const {
  std::vector<NodeEntry> nodes;
  for (const auto& [name, cached] : lookups_) {
    if (get_time() < cached.expiry_time && cached.lookup.is_ready() && cached.lookup.get_value())
      nodes.push_back(*cached.lookup.get_value());
  }
  return nodes;
}

Task<> NodeDirectory::run_lookup(std::string name) {
  const Lookup lookup = lookups_.at(name).lookup;
  TaskScope requests;
  for (std::string& informant : list_informants_())
    requests.spawn(ask_informant(transport_, std::move(informant), name, lookup));
  co_await requests.join();
  lookup.set_value(std::nullopt);
  lookups_.at(name).expiry_time = get_time() + (lookup.get_value() ? kEntryLifetime : kAbsenceLifetime);
}

}  // namespace fhv
