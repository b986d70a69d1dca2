#include "rpc/node_directory.h"

#include "base/log.h"
#include "io/socket_address.h"

namespace fhv {
namespace {

// Shorter than the silence after which a peer counts as failed.
constexpr CallOptions kLookupCall{.timeout = 1s};
constexpr Duration kEntryLifetime = 60s;
constexpr Duration kAbsenceLifetime = 2s;

Task<Result<NodeEntry>> find_listed_node(Transport& transport, std::string name) {
  for (NodeEntry& entry : transport.list_nodes()) {
    if (entry.name == name) co_return std::move(entry);
  }
  co_return make_error(ErrorCode::not_found, "the node is not listed");
}

Task<> ask_informant(Transport& transport, std::string informant, std::string name, NodeDirectory::Lookup lookup) {
  Result<NodeEntry> entry = co_await transport.call(informant, FindNodeRequest{name}, kLookupCall);
  if (!entry || entry->name != name || !validate_address(entry->address) || lookup.is_ready()) co_return;
  log_message(LogLevel::warning, "cluster.toml lacks node '{}'; using its address {} from the file of node {}", name,
              entry->address, informant);
  lookup.set_value(std::move(*entry));
}

}  // namespace

void add_directory_handler(Dispatcher& dispatcher, Transport& transport) {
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
