#include "rpc/node_directory.h"

#include "base/log.h"
#include "io/socket_address.h"
#include "io/timeouts.h"
#include "rpc/crypto.h"

namespace fhv {
namespace {

constexpr CallOptions kLookupCall{.timeout = kAddressLookupTimeout};
constexpr Duration kEntryLifetime = 60s;
constexpr Duration kAbsenceLifetime = 2s;
constexpr int kDiscoveryInformantCount = 3;

std::vector<NodeEntry> sort_by_name(std::vector<NodeEntry> nodes) {
  std::ranges::sort(nodes, {}, &NodeEntry::name);
  return nodes;
}

std::string format_location(const NodeEntry& node) {
  return fmt::format("{} {} {}\n", node.name, get_host_name(node), node.rack);
}

std::string compute_names_digest(const std::vector<NodeEntry>& nodes) {
  std::string locations;
  for (const NodeEntry& node : nodes) locations += format_location(node);
  return std::string(view_as_bytes(compute_digest(locations)));
}

void log_supplied_entry(const NodeEntry& entry, const std::string& informant) {
  log_message(LogLevel::warning, "cluster.toml lacks node '{}'; using its address {} from the file of node {}",
              entry.name, entry.address, informant);
}

Task<Result<ListNodesRequest::Reply>> list_differing_nodes(Transport& transport, ListNodesRequest request) {
  std::vector<NodeEntry> nodes = sort_by_name(transport.list_nodes());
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

InventoryComparison::InventoryComparison(Transport& transport)
    : transport_(transport), nodes_(sort_by_name(transport.list_nodes())), request_{compute_names_digest(nodes_)} {}

Task<InventoryComparison::Entries> InventoryComparison::fetch_differing_entries(const std::string& informant,
                                                                                CallOptions options) const {
  return receive_entries(informant, transport_.call(informant, request_, options));
}

Task<InventoryComparison::Entries> InventoryComparison::receive_entries(
    std::string informant, Task<Result<ListNodesRequest::Reply>> call) const {
  Result<ListNodesRequest::Reply> reply = co_await call;
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  std::vector<NodeEntry> entries;
  for (NodeEntry& entry : reply->nodes) {
    const auto local = std::ranges::lower_bound(nodes_, entry.name, {}, &NodeEntry::name);
    if (local == nodes_.end() || format_location(*local) != format_location(entry)) entries.push_back(std::move(entry));
  }
  transport_.supply_nodes(entries, informant);
  co_return entries;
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
  scope_.spawn(run_discovery());
}

Task<> NodeDirectory::run_discovery() {
  const std::vector<NodeEntry> nodes = transport_.list_nodes();
  const InventoryComparison comparison(transport_);
  const std::size_t first_index = draw_random();
  TaskScope replies;
  for (std::size_t offset = 0; offset < std::min<std::size_t>(kDiscoveryInformantCount, nodes.size()); ++offset) {
    const std::string& informant = nodes[(first_index + offset) % nodes.size()].name;
    std::ignore = start_task(replies, comparison.fetch_differing_entries(informant));
  }
  co_await replies.join();
}

void NodeDirectory::supply_node(const NodeEntry& node, const std::string& informant) {
  if (!validate_address(node.address)) return;
  const auto [entry, is_new] = lookups_.try_emplace(node.name);
  if (is_new) log_supplied_entry(node, informant);
  // The maximum marks a lookup in progress.
  if (entry->second.expiry_time != Instant::max())
    entry->second = {Lookup::make_ready(node), get_time() + kEntryLifetime};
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
