#pragma once

#include <map>

#include "protocol/inventory_messages.h"

namespace fhv {

// Includes this process's time for the handshakes.
inline CallOptions make_broadcast_options(std::size_t node_count) {
  return {.timeout = 2500ms + static_cast<std::int64_t>(node_count) * 2ms};
}

using FleetStateReplies = std::map<std::string, Result<FleetStateReply>>;  // By node name.

// An answer from another node than the intended one is the error `wrong_node`.
template <typename Request>
Task<FleetStateReplies> broadcast_fleet_state(Transport& transport, std::vector<std::string> node_names,
                                              Request request) {
  std::vector<Task<Result<FleetStateReply>>> calls;
  calls.reserve(node_names.size());
  for (const std::string& name : node_names)
    calls.push_back(transport.call(name, request, make_broadcast_options(node_names.size())));
  FleetStateReplies replies;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    Result<FleetStateReply> reply = co_await calls[index];
    if (reply && reply->node_name != node_names[index])
      reply = make_error(ErrorCode::wrong_node, "its address belongs to node {:?}", reply->node_name);
    replies.emplace(node_names[index], std::move(reply));
  }
  co_return replies;
}

inline std::vector<std::string> list_entry_names(const std::vector<NodeEntry>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeEntry& node : nodes) names.push_back(node.name);
  return names;
}

}  // namespace fhv
