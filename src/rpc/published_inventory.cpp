#include "rpc/published_inventory.h"

namespace fhv {
namespace {

constexpr std::size_t kInformantCount = 4;
constexpr Duration kRefreshTimeout = 500ms;

Task<> ask_informant(Task<bool> fetch, std::size_t& pending_count, Future<Done> finished) {
  if (co_await fetch || --pending_count == 0) finished.set_value({});
}

}  // namespace

Task<bool> fetch_inventory(Transport& transport, std::string informant, bool includes_current_version) {
  FetchInventoryRequest request{transport.get_inventory_version()};
  if (includes_current_version && request.known_version > 0) --request.known_version;
  const auto reply = co_await transport.call(informant, request);
  if (reply && *reply) transport.adopt_inventory(**reply);
  co_return reply.has_value();
}

Task<> refresh_inventory(Transport& transport, bool includes_current_version) {
  std::vector<NodeEntry> nodes = transport.list_nodes();
  const std::size_t informant_count = std::min(kInformantCount, nodes.size());
  std::size_t pending_count = informant_count;
  const Future<Done> finished;
  TaskScope calls;
  for (std::size_t index = 0; index < informant_count; ++index) {
    std::swap(nodes[index], nodes[index + draw_random() % (nodes.size() - index)]);
    calls.spawn(ask_informant(fetch_inventory(transport, nodes[index].name, includes_current_version), pending_count,
                              finished));
  }
  if (informant_count > 0) co_await finished.wait_for(kRefreshTimeout);
}

}  // namespace fhv
