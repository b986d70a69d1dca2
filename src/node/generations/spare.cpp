#include "node/generations/spare.h"

#include <deque>
#include <numeric>

#include "placement/placement.h"
#include "protocol/admin_messages.h"
#include "protocol/peer_drain.h"

namespace fhv {
namespace {

constexpr Duration kSpareQueryTimeout = 500ms;
// A failover waits only this long for a better spare than the first.
constexpr Duration kAlternativeWaitLimit = 20ms;
constexpr Duration kOptionalSpareTimeout = 100ms;  // For the query, and again for the reservation.
constexpr Duration kReservationTimeout = 2s;
constexpr std::size_t kSpareCandidateCount = 8;

struct Sample {
  std::vector<NodeView> nodes;  // Those to query, followed by the other members.
  std::size_t query_count = 0;
  // The other nodes on the hosts of superseded copies, which could not take over beside a mirror there (R12).
  std::set<std::string> avoided_names;
};

// A member's name can denote a new node with an empty disk, so members are queried too if few others exist.
// No queried node is closer to this one than `max_proximity`.
Sample sample_nodes(const NodeContext& node, const Configuration& current, Proximity max_proximity) {
  std::vector<NodeEntry> entries = node.transport.list_nodes();
  const Topology topology(entries);
  const auto is_member = [&](const NodeEntry& entry) {
    return entry.name == current.owner.name || entry.name == current.mirror.name || entry.name == current.witness.name;
  };
  // The rack of the replaced copy may have failed with it, and each silent candidate can cost kSpareQueryTimeout.
  const Member& other_copy = current.owner.id == node.self.id ? current.mirror : current.owner;
  std::vector<std::tuple<Proximity, bool, Proximity, Proximity, std::uint64_t, NodeEntry*>> ranks;
  ranks.reserve(entries.size());
  for (NodeEntry& entry : entries) {
    ranks.emplace_back(topology.get_proximity(entry.name, node.self.name), is_member(entry),
                       topology.get_proximity(entry.name, current.witness.name),
                       topology.get_proximity(entry.name, other_copy.name), draw_random(), &entry);
  }
  std::ranges::sort(ranks);
  std::vector<Member> holders = current.backfill_sources;
  holders.push_back(other_copy);
  Sample sample;
  auto& [nodes, query_count, avoided_names] = sample;
  for (const auto& rank : ranks) {
    NodeEntry& entry = *std::get<NodeEntry*>(rank);
    const bool is_queried = query_count < kSpareCandidateCount && std::get<0>(rank) <= max_proximity;
    query_count += is_queried ? 1 : 0;
    const auto is_sibling = [&](const Member& holder) {
      return holder.name != entry.name && topology.is_same_host(holder.name, entry.name);
    };
    if (is_queried && std::ranges::any_of(holders, is_sibling)) avoided_names.insert(entry.name);
    if (is_queried || is_member(entry)) nodes.push_back({.entry = std::move(entry)});
  }
  return sample;
}

const Candidate* choose_spare(Placement& placement, PlacementRequest request, const Member& witness) {
  request.other_member_name = witness.name;
  if (const Candidate* spare = placement.choose_node(request)) return spare;
  request.other_member_name = {};
  return placement.choose_node(request);
}

Task<std::optional<Member>> query_sample(NodeContext& node, const Configuration& current, Sample sample,
                                         bool may_use_headroom, std::vector<PeerDrain> witness_drains,
                                         Duration timeout) {
  auto& [nodes, query_count, avoided_names] = sample;
  const PlacementRequest request{
      .purpose = Purpose::moved_copy,
      .volume = current.volume,
      .copy = CopyLoad::from_volume(current.properties, node.store.get_copy(current.volume).allocated_bytes),
      .copy_name = node.self.name,
      .avoided_nodes = &avoided_names,
      .limits = {.max_fill = may_use_headroom ? 1 : kMaxPlacedFill}};
  std::vector<Future<Result<Bytes>>> queries;
  queries.reserve(query_count);
  for (const NodeView& candidate : std::span(nodes).first(query_count))
    queries.push_back(node.transport.start_request(candidate.entry.name, GetNodeRequest{}, {.timeout = timeout}));
  Instant deadline = get_time() + timeout;
  std::optional<Member> spare;
  std::deque<std::size_t> pending_indexes(query_count);
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  for (; !pending_indexes.empty(); pending_indexes.pop_front()) {
    const std::size_t index = pending_indexes.front();
    // A silent candidate must not hide the answers of the others.
    if (!co_await queries[index].wait_until(std::min(deadline, get_time() + kAlternativeWaitLimit))) {
      if (get_time() < deadline) pending_indexes.push_back(index);
      continue;
    }
    Result<NodeStatus> status = co_await Transport::decode_reply<NodeStatus>(queries[index]);
    if (!status || node.is_banned(status->node.id) || find_role(current, status->node.id) != Role::none) continue;
    if (status->node.name != nodes[index].entry.name) continue;  // Another node has that address now.
    if (node.disk_check.get_drains().is_drained(*status, witness_drains)) continue;
    nodes[index].status = std::move(*status);
    Placement placement(nodes);
    if (const Candidate* best = choose_spare(placement, request, current.witness)) {
      spare = best->node->status->node;
      deadline = std::min(deadline, get_time() + kAlternativeWaitLimit);
    }
  }
  if (spare || !may_use_headroom) co_return spare;
  // Without a mirror the volume serves nothing, which is worse than a slow one.
  for (NodeView& candidate : nodes) {
    if (candidate.status) candidate.status->intent.slowness = {};
  }
  Placement placement(nodes);
  const Candidate* slow_spare = choose_spare(placement, request, current.witness);
  co_return slow_spare != nullptr ? std::optional(slow_spare->node->status->node) : std::nullopt;
}

}  // namespace

Task<std::optional<Member>> find_spare(NodeContext& node, Configuration current, bool may_use_headroom,
                                       std::vector<PeerDrain> witness_drains) {
  co_return co_await query_sample(node, current, sample_nodes(node, current, Proximity::same_rack), may_use_headroom,
                                  std::move(witness_drains), kSpareQueryTimeout);
}

Task<std::optional<Member>> reserve_spare_in_other_rack(Volume& volume, std::vector<PeerDrain> witness_drains) {
  NodeContext& node = volume.get_node();
  const Configuration& current = volume.get_configuration();
  // With more racks a witness seldom shares one, and the orchestrator's move costs less than a longer failover.
  if (Topology(node.transport.list_nodes()).get_rack_count() != 2) co_return std::nullopt;
  const std::optional<Member> spare =
      co_await query_sample(node, current, sample_nodes(node, current, Proximity::different_racks),
                            /*may_use_headroom=*/false, std::move(witness_drains), kOptionalSpareTimeout);
  if (!spare) co_return std::nullopt;
  const std::optional<Status> reserved =
      co_await await_with_timeout(reserve_role(volume, *spare), kOptionalSpareTimeout);
  co_return reserved && *reserved ? spare : std::nullopt;
}

Task<Status> reserve_role(Volume& volume, Member candidate) {
  NodeContext& node = volume.get_node();
  const auto refuse = [&](ErrorCode code, std::string_view reason) {
    return make_error(code, "node {} cannot become a member of volume '{}': {}", candidate.name, volume.get_name(),
                      reason);
  };
  const Result<ExchangeReply> stored = co_await volume.get_peers().notify_peer(candidate);
  if (!stored) co_return refuse(ErrorCode::unreachable, stored.error().message);
  // The candidate was not cordoned when it had the record, so the scans of a later drain find that.
  if (stored->node == candidate && stored->accepts_roles && !node.disk_check.get_drains().is_drained(candidate.name))
    co_return Status();
  const Result<NodeStatus> status =
      co_await node.transport.call(candidate.name, GetNodeRequest{}, {.timeout = kReservationTimeout});
  if (!status) co_return refuse(ErrorCode::unreachable, status.error().message);
  if (status->node != candidate) co_return refuse(ErrorCode::unreachable, "it has restarted");
  const NodeIntent& intent = status->intent;
  if (intent.is_cordoned || intent.is_draining || node.disk_check.get_drains().is_drained(*status))
    co_return refuse(ErrorCode::wrong_state, "it is cordoned");
  co_return Status();
}

Task<bool> has_missed_drain_of(Volume& volume, std::string node_name) {
  constexpr CallOptions kStatusCall{.timeout = kConnectWaitLimit};
  NodeContext& node = volume.get_node();
  const Result<NodeStatus> mirror =
      co_await node.transport.call(volume.get_other_copy().name, GetNodeRequest{}, kStatusCall);
  const std::vector<PeerDrain> drains = mirror ? list_requested_drains(mirror->intent) : std::vector<PeerDrain>();
  // This node can have learned of the drain from a peer, after its end.
  if (!node.disk_check.get_drains().is_drained(node_name) &&
      std::ranges::count(drains, node_name, &PeerDrain::node_name) == 0)
    co_return false;
  const Result<NodeStatus> candidate = co_await node.transport.call(node_name, GetNodeRequest{}, kStatusCall);
  // Only the candidate's answer can show that the drain has ended.
  co_return !candidate || node.disk_check.get_drains().is_drained(*candidate, drains);
}

}  // namespace fhv
