#include "node/spare.h"

namespace fhv {
namespace {

constexpr Duration kSpareProbeTimeout = 500ms;
constexpr std::size_t kSpareCandidateCount = 8;

}  // namespace

Task<std::optional<Member>> find_spare(NodeContext& node, Configuration current) {
  std::vector<NodeEntry> nodes = node.transport.list_nodes();
  const auto self = std::ranges::find(nodes, node.self.name, &NodeEntry::name);
  const std::string own_rack = self == nodes.end() ? "" : self->rack;
  std::vector<std::tuple<bool, std::uint64_t, std::string>> candidates;
  for (NodeEntry& entry : nodes) {
    if (entry.name != node.self.name)
      candidates.emplace_back(entry.rack == own_rack, draw_random(), std::move(entry.name));
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), kSpareCandidateCount));
  std::vector<Task<Result<ProbeReply>>> probes;
  probes.reserve(candidates.size());
  for (const auto& candidate : candidates) {
    probes.push_back(
        node.transport.call(std::get<std::string>(candidate), ProbeRequest{}, {.timeout = kSpareProbeTimeout}));
  }
  for (Task<Result<ProbeReply>>& probe : probes) {
    const Result<ProbeReply> reply = co_await probe;
    if (!reply || !reply->can_host_copy || node.is_banned(reply->node.id)) continue;
    if (find_role(current, reply->node.id) == Role::none) co_return reply->node;
  }
  co_return std::nullopt;
}

}  // namespace fhv
