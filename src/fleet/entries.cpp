#include "fleet/entries.h"

#include "base/try.h"
#include "fleet/scan.h"
#include "io/task_pool.h"
#include "naming/entry_writer.h"

namespace fhv {
namespace {

constexpr Duration kReadTimeout = 2500ms;
constexpr Duration kHandshakeTime = 2ms;  // Of this process, per node.

Task<Status> read_node_entries(Transport& transport, std::string node_name, ReadEntriesRequest request,
                               Duration timeout, std::map<std::string, AdminEntry>& entries) {
  while (true) {
    Result<EntriesReply> reply = co_await transport.call(node_name, request, {.timeout = timeout});
    if (!reply) co_return std::unexpected(reply.error());
    request.max_count -= std::min<std::uint64_t>(request.max_count, reply->entries.size());
    if (reply->entries.empty()) co_return Status();
    request.end = reply->entries.back().key;
    for (AdminEntry& entry : reply->entries) {
      AdminEntry& known = entries[entry.key];
      if (known.version <= entry.version) known = std::move(entry);
    }
    if (!reply->is_truncated || request.max_count == 0) co_return Status();
  }
}

Task<std::vector<Status>> read_entries_from_nodes(Transport& transport, const std::vector<NodeEntry>& nodes,
                                                  ReadEntriesRequest request,
                                                  std::map<std::string, AdminEntry>& entries) {
  const Duration timeout = kReadTimeout + std::ssize(nodes) * kHandshakeTime;
  std::vector<Task<Status>> reads;
  reads.reserve(nodes.size());
  for (const NodeEntry& node : nodes)
    reads.push_back(read_node_entries(transport, node.name, request, timeout, entries));
  co_return co_await await_all(std::move(reads));
}

// Yields the nodes that other nodes' inventories list, and `known_nodes` lacks.
Task<std::vector<NodeEntry>> discover_further_nodes(Transport& transport, NodeTable known_nodes) {
  std::vector<NodeEntry> nodes;
  for (const NodeView& node : co_await discover_nodes(transport, kReadTimeout)) {
    if (known_nodes.find_node(node.entry.name) == nullptr) nodes.push_back(node.entry);
  }
  co_return nodes;
}

Task<Status> request_handover(Transport& transport, std::string node_name) {
  const Result<EmptyReply> reply = co_await transport.call(node_name, HandOverEntriesRequest{});
  if (reply) co_return Status();
  co_return make_error(ErrorCode::busy,
                       "node {} has yet to copy its audit events and usage counters to other nodes: {}", node_name,
                       reply.error().message);
}

}  // namespace

Task<Result<FleetEntries>> read_fleet_entries(Transport& transport, ReadEntriesRequest request) {
  std::vector<NodeEntry> nodes = transport.list_nodes();
  FleetEntries result;
  TaskScope scope;
  const auto discovery = start_task(scope, discover_further_nodes(transport, NodeTable(nodes)));
  std::vector<Status> statuses = co_await read_entries_from_nodes(transport, nodes, request, result.entries);
  const std::vector<NodeEntry> further_nodes = co_await discovery;
  for (Status& status : co_await read_entries_from_nodes(transport, further_nodes, request, result.entries))
    statuses.push_back(std::move(status));
  nodes.insert(nodes.end(), further_nodes.begin(), further_nodes.end());
  std::set<std::string> unreachable_hosts;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (statuses[index]) continue;
    result.unreachable_names.push_back(nodes[index].name);
    unreachable_hosts.insert(get_host_name(nodes[index]));
  }
  result.is_complete = unreachable_hosts.size() < EntryWriter::kCopyCount;
  if (nodes.empty() || result.unreachable_names.size() < nodes.size()) co_return result;
  const Error& error = statuses.front().error();
  co_return make_error(error.code == ErrorCode::permission_denied ? error.code : ErrorCode::unreachable,
                       "no node answered; {}: {}", nodes.front().name, error.message);
}

Task<Status> hand_over_entries(Transport& transport, const NodeTable& nodes, const std::set<std::string>& node_names) {
  std::vector<Task<Status>> calls;
  for (const std::string& name : node_names) {
    if (nodes.get_status(name)) calls.push_back(request_handover(transport, name));
  }
  co_return co_await await_first_failure(std::move(calls), node_names.size());
}

}  // namespace fhv
