#include "fleet/restore_space.h"

#include "client/snapshot_client.h"
#include "fleet/scan.h"
#include "fleet/volumes.h"
#include "io/task_pool.h"
#include "ownership/shards.h"

namespace fhv::snapshot {
namespace {

// A store adds about this fraction to the content, for checksums and parity.
constexpr std::int64_t kStoreOverheadDivisor = 32;
// RestoreDemand::index_bytes for a tree of empty files, and for a disk of single sectors, relative to their content.
constexpr std::uint64_t kTreeIndexFactor = 16;
constexpr std::uint64_t kDiskIndexDivisor = 2;

std::int64_t compute_growth(const RestoreDemand& demand) {
  const auto growth = static_cast<std::int64_t>(demand.written_bytes + demand.index_bytes - demand.freed_bytes);
  return growth + growth / kStoreOverheadDivisor;
}

// A restore writes at most what the shard holds.
RestoreDemand get_max_demand(const VolumeView& shard) {
  const std::uint64_t byte_count = shard.allocated_bytes;
  const bool is_disk = shard.configuration.properties.kind == VolumeKind::block;
  return {.written_bytes = byte_count,
          .added_bytes = byte_count,
          .index_bytes = is_disk ? byte_count / kDiskIndexDivisor : byte_count * kTreeIndexFactor};
}

Task<Status> measure_shard(VolumeClient& root, std::uint32_t index, const SnapshotInfo& source, RestoreDemand& demand) {
  const Configuration& configuration = root.get_configuration();
  std::shared_ptr<VolumeClient> shard;
  if (index != 0) {
    FHV_TRY_VALUE(co_return, opened,
                  co_await root.open_shard(get_shard_id(configuration.volume, configuration.properties, index)));
    shard = std::move(opened);
  }
  FHV_TRY_VALUE(co_return, total,
                co_await measure_restore(shard ? *shard : root, {index < source.shard_count ? source.cut : 0}));
  demand = std::move(total);
  co_return Status();
}

RestorePlan make_plan(const NodeTable& nodes, const std::vector<const VolumeView*>& shards,
                      const std::vector<RestoreDemand>& demands) {
  RestorePlan plan;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    const VolumeView& shard = *shards[index];
    for (const Member& copy : {shard.configuration.owner, shard.configuration.mirror}) {
      const NodeStatus* status = nodes.find_status(copy);
      if (status == nullptr) continue;
      NodeDemand& node = plan[copy.name];
      node.space = {status->capacity_bytes, status->free_bytes, status->write_limit};
      RestoreDemand& demand = node.demands.emplace_back(demands[index]);
      node.reservations.push_back({shard.configuration.volume, compute_target_bytes(shard.allocated_bytes, demand)});
      if (std::ranges::count(shard.complete_copies, copy.name) > 0) continue;
      // An incomplete copy can lack the replaced data, and receives the rest while the restore runs.
      const std::uint64_t missing_bytes = copy == shard.configuration.mirror ? get_backfill_bytes(shard) : 0;
      node.backfill_bytes += missing_bytes - std::min(missing_bytes, demand.freed_bytes);
      demand.freed_bytes = 0;
      demand.added_bytes = demand.written_bytes;
    }
  }
  return plan;
}

// Fails unless each step of a restore can pass check_space on the node.
Status check_node_space(const std::string& name, const NodeDemand& node) {
  const NodeSpace& space = node.space;
  std::int64_t growth = compute_growth({.written_bytes = node.backfill_bytes});
  std::uint64_t step_bytes = 0;
  bool adds_content = false;
  for (const RestoreDemand& demand : node.demands) {
    growth += compute_growth(demand);
    step_bytes = std::max(step_bytes, std::min(demand.written_bytes, ReadDifference::kMaxBytes));
    adds_content |= demand.added_bytes > 0;
  }
  step_bytes += step_bytes / kStoreOverheadDivisor;
  if (space.free_bytes == 0 && space.write_limit) {
    if (step_bytes > *space.write_limit) {
      return make_error(ErrorCode::no_space,
                        "the restore writes {} bytes at a time on node {}, which can reclaim only {} bytes: free "
                        "space there, or move the volume",
                        step_bytes, name, *space.write_limit);
    }
    // What the restore frees first refills the node's room for garbage.
    const std::uint64_t margin_bytes = space.capacity_bytes / kGrowthMarginDivisor;
    growth += static_cast<std::int64_t>(margin_bytes - std::min(margin_bytes, *space.write_limit));
  }
  if (!adds_content || std::cmp_less_equal(growth, space.free_bytes)) return {};
  return make_error(ErrorCode::no_space,
                    "the restore needs {} bytes{} on node {}, which has {} bytes free: free space there, move the "
                    "volume, or delete other snapshots",
                    growth, node.backfill_bytes > 0 ? ", with the volume's backfill," : "", name, space.free_bytes);
}

Status check_plan(const RestorePlan& plan) {
  for (const auto& [name, node] : plan) FHV_TRY(return, check_node_space(name, node));
  return {};
}

Task<Status> send_node_reservations(Transport& transport, const std::string& name, NodeDemand& node, bool is_dry_run) {
  const ReserveSpaceRequest request{node.reservations, is_dry_run};
  if (const Result<NodeSpace> space = co_await transport.call(name, request)) node.space = *space;
  co_return Status();
}

// Updates NodeDemand::space of the nodes that answer.
Task<> send_reservations(Transport& transport, RestorePlan& plan, bool is_dry_run) {
  std::vector<Task<Status>> calls;
  calls.reserve(plan.size());
  for (auto& [name, node] : plan) calls.push_back(send_node_reservations(transport, name, node, is_dry_run));
  co_await await_all(std::move(calls));
}

}  // namespace

Task<Result<RestoreDemand>> measure_restore(VolumeClient& shard, MeasureRestore command) {
  RestoreDemand total;
  while (command.start.space != Address::Space::end) {
    FHV_TRY_VALUE(co_return, demand, co_await execute_command(shard, command));
    total.written_bytes += demand.written_bytes;
    total.freed_bytes += demand.freed_bytes;
    total.added_bytes += demand.added_bytes;
    total.index_bytes += demand.index_bytes;
    command.start = std::move(demand.next);
  }
  co_return total;
}

std::uint64_t compute_target_bytes(std::uint64_t allocated_bytes, const RestoreDemand& demand) {
  return std::max<std::int64_t>(static_cast<std::int64_t>(allocated_bytes) + compute_growth(demand), 1);
}

Task<Result<RestorePlan>> plan_restore(Transport& transport, VolumeClient& root, SnapshotInfo source) {
  const Configuration configuration = root.get_configuration();
  FHV_TRY_VALUE(co_return, located, co_await find_volume(transport, configuration.properties.name));
  std::vector<const VolumeView*> shards;
  std::vector<RestoreDemand> demands;
  for (std::uint32_t index = 0; index < count_cut_shards(configuration.properties); ++index) {
    const auto shard = located.view.volumes.find(get_shard_id(configuration.volume, configuration.properties, index));
    if (shard == located.view.volumes.end())
      co_return make_error(ErrorCode::unreachable, "no node reported shard {}", index);
    shards.push_back(&shard->second);
    demands.push_back(get_max_demand(shard->second));
  }
  // The upper bound needs no measurement, but its reservation must leave the other volumes half of the free bytes.
  RestorePlan plan = make_plan(located.view.nodes, shards, demands);
  for (auto& [name, node] : plan) node.space.free_bytes /= 2;
  if (check_plan(plan)) co_return plan;
  std::vector<Task<Status>> measurements;
  measurements.reserve(shards.size());
  for (std::uint32_t index = 0; index < shards.size(); ++index)
    measurements.push_back(measure_shard(root, index, source, demands[index]));
  FHV_TRY(co_return, co_await await_first_failure(std::move(measurements), kMaxConcurrentShardCount));
  plan = make_plan(located.view.nodes, shards, demands);
  // A status does not count the space that an earlier restore of this volume has reserved.
  if (!check_plan(plan)) co_await send_reservations(transport, plan, /*is_dry_run=*/true);
  FHV_TRY(co_return, check_plan(plan));
  co_return plan;
}

Task<Status> reserve_restore_space(Transport& transport, RestorePlan plan) {
  co_await send_reservations(transport, plan, /*is_dry_run=*/false);
  const Status status = check_plan(plan);
  if (status) co_return status;
  for (auto& [name, node] : plan) {
    for (SpaceReservation& reservation : node.reservations) reservation.target_bytes = 0;
  }
  co_await send_reservations(transport, plan, /*is_dry_run=*/false);
  co_return status;
}

}  // namespace fhv::snapshot
