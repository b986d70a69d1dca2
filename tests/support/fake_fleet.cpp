#include "support/fake_fleet.h"

#include "fleet/scan.h"
#include "rpc/node_directory.h"
#include "support/manual_scheduler.h"

namespace fhv {

FakeFleet::FakeFleet(std::size_t node_count, std::size_t rack_count) {
  for (std::size_t index = 0; index < node_count; ++index) {
    const std::string name = fmt::format("n{}", index);
    nodes.push_back({.entry = {name, name + ":1", fmt::format("r{}", index % rack_count)},
                     .status = {.node = {NodeId{index + 1}, BootId{1}, name},
                                .capacity_bytes = kTiB,
                                .free_bytes = kTiB,
                                .provisioned_bytes = 0}});
  }
}

Configuration FakeFleet::add_volume(std::size_t owner, std::size_t mirror, std::size_t witness,
                                    std::uint64_t allocated_bytes) {
  ++volume_count_;
  Configuration configuration =
      make_successor({.volume = VolumeId{volume_count_}, .properties = {.name = fmt::format("v{}", volume_count_)}},
                     owner, mirror, witness);
  store_records(configuration, allocated_bytes);
  ++nodes[owner].status.owner_count;
  ++nodes[mirror].status.mirror_count;
  ++nodes[witness].status.witness_count;
  for (const std::size_t index : {owner, mirror}) {
    nodes[index].status.allocated_bytes += allocated_bytes;
    nodes[index].status.free_bytes -= allocated_bytes;
  }
  return configuration;
}

void FakeFleet::store_records(const Configuration& configuration, std::uint64_t allocated_bytes) {
  for (const Role role : {Role::owner, Role::mirror, Role::witness}) {
    const Member& member = get_member(configuration, role);
    get_node(member.name).records[configuration.volume] = {
        .configuration = configuration,
        .node = member,
        .state = configuration.is_deleted ? LocalState::deleted : LocalState::attached,
        .has_data = is_copy(role),
        .is_complete = is_copy(role),
        .allocated_bytes = is_copy(role) ? allocated_bytes : 0};
  }
}

Configuration FakeFleet::make_successor(Configuration configuration, std::size_t owner, std::size_t mirror,
                                        std::size_t witness) const {
  ++configuration.generation;
  configuration.owner = nodes.at(owner).status.node;
  configuration.mirror = nodes.at(mirror).status.node;
  configuration.witness = nodes.at(witness).status.node;
  return configuration;
}

FleetView FakeFleet::scan() {
  ManualScheduler scheduler;
  return scheduler.run_task(scan_fleet(*this));
}

Future<Result<Bytes>> FakeFleet::start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                            CallOptions) {
  FakeNode& node = get_node(node_name);
  if (method == ListNodesRequest::kMethod) return Future<Result<Bytes>>::make_ready(encode(ListNodesRequest::Reply{}));
  ++node.request_count;
  if (node.is_unresponsive) return {};
  std::vector<VolumeId> ids;
  std::vector<std::string> names;
  if (method == std::to_underlying(Method::scan)) {
    ids = decode<ScanRequest>(Bytes::concatenate(body)).value().volumes;
  } else {
    FHV_CHECK(method == std::to_underlying(Method::find_names));
    names = decode<FindNamesRequest>(Bytes::concatenate(body)).value().names;
  }
  ScanReply reply{node.status};
  for (const auto& [id, record] : node.records) {
    if ((ids.empty() || std::ranges::count(ids, id) > 0) &&
        (names.empty() || std::ranges::count(names, record.configuration.properties.name) > 0)) {
      reply.volumes.push_back(record);
    }
  }
  if (const auto observer = std::exchange(node.reply_observer, {})) observer();
  return Future<Result<Bytes>>::make_ready(encode(reply));
}

std::vector<NodeEntry> FakeFleet::list_nodes() {
  std::vector<NodeEntry> entries;
  entries.reserve(nodes.size());
  for (const FakeNode& node : nodes) entries.push_back(node.entry);
  return entries;
}

}  // namespace fhv
