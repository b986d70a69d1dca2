#include "node/generations/planned_failover.h"

#include "node/generations/spare.h"
#include "placement/placement.h"
#include "protocol/admin_messages.h"
#include "protocol/peer_drain.h"
#include "protocol/space_messages.h"

namespace fhv {
namespace {

constexpr CallOptions kPeerCall{.timeout = 2s};

// Yields true if the copy leaves the headroom of `node_name` free. Unless `is_dry_run`, it is then reserved there.
Task<bool> request_copy_space(Volume& volume, std::string node_name, bool is_dry_run) {
  const auto reserve = [&](std::uint64_t target_bytes) {
    const ReserveSpaceRequest request{{{volume.get_configuration().volume, target_bytes}}, is_dry_run};
    return volume.get_node().transport.call(node_name, request, kPeerCall);
  };
  const std::uint64_t byte_count = volume.get_copy().allocated_bytes;
  const Result<NodeSpace> space = co_await reserve(byte_count);
  if (space && static_cast<double>(byte_count) + (1 - kMaxPlacedFill) * static_cast<double>(space->capacity_bytes) <=
                   static_cast<double>(space->free_bytes))
    co_return true;
  if (!is_dry_run) std::ignore = reserve(0);
  co_return false;
}

// Even a brief reservation beyond the free bytes would fail the writes of that node's tenants.
Task<bool> check_copy_space(Volume& volume, std::string node_name, bool needs_reservation) {
  if (!co_await request_copy_space(volume, node_name, /*is_dry_run=*/true)) co_return false;
  if (!needs_reservation) co_return true;
  co_return co_await request_copy_space(volume, node_name, /*is_dry_run=*/false);
}

// Like a ballot, it skips the nodes whose drain the witness stores. A spare that fails the ballot's reserve_role would
// cost a generation per attempt, so it gets that request in advance.
Task<std::optional<Member>> find_tested_spare(Volume& volume, Configuration configuration) {
  NodeContext& node = volume.get_node();
  const Result<NodeStatus> witness =
      co_await node.transport.call(configuration.witness.name, GetNodeRequest{}, kPeerCall);
  if (!witness) co_return std::nullopt;
  const std::optional<Member> spare =
      co_await find_spare(node, configuration, false, list_requested_drains(witness->intent));
  if (!spare) co_return std::nullopt;
  const Result<ExchangeReply> stored =
      co_await node.transport.call(spare->name, volume.get_peers().make_exchange(*spare, Action::notify), kPeerCall);
  co_return stored ? spare : std::nullopt;
}

}  // namespace

Task<std::optional<Member>> choose_planned_mirror(Volume& volume, bool can_witness_host_copy, bool is_copy_slow) {
  const Configuration configuration = volume.get_configuration();
  // Otherwise two nodes in maintenance would rotate each other in without end.
  if (can_witness_host_copy) {
    if (co_await check_copy_space(volume, configuration.witness.name, is_copy_slow)) co_return configuration.witness;
  }
  const std::optional<Member> spare = co_await find_tested_spare(volume, configuration);
  if (!is_copy_slow) co_return spare || !can_witness_host_copy ? spare : configuration.witness;
  if (!spare) co_return std::nullopt;
  co_return co_await check_copy_space(volume, spare->name, /*needs_reservation=*/true) ? spare : std::nullopt;
}

}  // namespace fhv
