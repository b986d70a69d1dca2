// Reads the metrics of nodes over their RPC ports, which needs no --metrics-listen.

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/command.h"
#include "cli/output.h"
#include "fleet/intent.h"

namespace fhv {
namespace {

Task<Status> print_node_metrics(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, nodes, select_nodes(transport, {}, arguments.get_list("NODE")));
  const GetMetricsRequest request{arguments.get_text("--prefix")};
  std::vector<Task<Result<MetricsReply>>> calls;
  calls.reserve(nodes.size());
  for (const NodeEntry& node : nodes) calls.push_back(transport.call(node.name, request));
  Json document{{"nodes", Json::object()}};
  Status status;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const Result<MetricsReply> reply = co_await calls[index];
    if (!reply) {
      status = make_failure(reply.error());
    } else if (arguments.is_json) {
      document["nodes"][nodes[index].name] = reply->text;
    } else {
      std::fputs(fmt::format("# node {}\n{}", nodes[index].name, reply->text).c_str(), stdout);
    }
  }
  if (arguments.is_json) print_json(document);
  co_return status;
}

const CommandRegistration kNodeMetrics({
    .name = "node metrics",
    .summary = "Print the Prometheus metrics of nodes",
    .parameters =
        {{.name = "NODE", .help = "The nodes", .type = ValueType::node, .is_required = true, .is_repeated = true},
         {.name = "--prefix", .help = "Only the metrics whose names start with this text"}},
    .run = run_with_transport<print_node_metrics>,
});

}  // namespace
}  // namespace fhv
