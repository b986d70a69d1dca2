#include "fleet/intent.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "fleet/scan.h"

namespace fhv {

Result<std::vector<NodeEntry>> select_nodes(Transport& transport, const std::string& rack,
                                            const std::vector<std::string>& node_names, const std::string& host) {
  std::vector<NodeEntry> entries = transport.list_nodes();
  if (!host.empty() && std::ranges::count(entries, host, get_host_name) == 0) {
    return make_error(ErrorCode::not_found, "host {:?} is not in the inventory; 'fhv node list' shows the hosts", host);
  }
  if (!rack.empty() && std::ranges::count(entries, rack, &NodeEntry::rack) == 0) {
    return make_error(ErrorCode::not_found, "rack {:?} is not in the inventory", rack);
  }
  for (const std::string& name : node_names) {
    if (std::ranges::count(entries, name, &NodeEntry::name) == 0) {
      return make_error(ErrorCode::not_found, "node {:?} is not in the inventory", name);
    }
  }
  std::erase_if(entries, [&](const NodeEntry& entry) {
    return entry.rack != rack && get_host_name(entry) != host && std::ranges::count(node_names, entry.name) == 0;
  });
  return entries;
}

Task<NodeTable> set_intent(Transport& transport, std::vector<NodeEntry> entries, SetIntentRequest request) {
  for (const NodeEntry& entry : entries) request.receiver_names.push_back(entry.name);
  co_return co_await broadcast_request(transport, std::move(entries), Method::set_intent, encode_chain(request), 3s);
}

SetIntentRequest make_drain_request(std::optional<std::uint64_t> rate_limit, bool keeps_racks_apart) {
  return {
      .is_cordoned = true, .is_draining = true, .drain_rate_limit = rate_limit, .keeps_racks_apart = keeps_racks_apart};
}

SetIntentRequest make_drain_cancellation() {
  return {.is_cordoned = false,
          .is_draining = false,
          .is_drain_paused = false,
          .drain_rate_limit = 0,
          .keeps_racks_apart = false,
          .slow_cause = SlowCause::none};
}

Status check_drain_intents(const NodeTable& nodes, const std::set<std::string>& node_names) {
  for (const std::string& name : node_names) {
    if (const Result<NodeStatus> status = nodes.get_status(name); status && !status->intent.is_draining)
      return make_error(ErrorCode::busy, "node {} has not stored its cordon: repair or stop it", name);
  }
  return {};
}

Status require_answers(const NodeTable& nodes) {
  const std::vector<std::string> names = nodes.list_unreachable();
  if (names.empty()) return {};
  return make_error(ErrorCode::unreachable, "the change is not confirmed on {}: {}", fmt::join(names, ", "),
                    nodes.find_node(names.front())->error);
}

std::vector<std::pair<std::string, InformRequest>> list_inform_requests(const VolumeView& volume,
                                                                        const NodeTable& nodes) {
  const Configuration& configuration = volume.configuration;
  const auto source = std::ranges::find(volume.records, configuration.generation, &RecordSummary::generation);
  if (source == volume.records.end() || configuration.generation == 0) return {};
  std::vector<std::pair<std::string, InformRequest>> requests;
  for (const RecordSummary& record : volume.records) {
    const bool is_seed =
        record.state == LocalState::superseded && volume.move && volume.move->plan.destination_name == record.node.name;
    const bool is_residual =
        record.state == LocalState::deleted || (record.state == LocalState::superseded && !record.has_data &&
                                                find_role(configuration, record.node.id) == Role::none);
    if (record.generation < configuration.generation && !is_seed && !is_residual) {
      requests.emplace_back(record.node.name, InformRequest{configuration.volume, source->node});
    }
  }
  // A new witness can have missed its record, and any member's old disk can predate it.
  for (const Member* member : {&configuration.owner, &configuration.mirror, &configuration.witness}) {
    if (is_live(volume) && nodes.find_status(*member) && !find_record(volume, member->id)) {
      requests.emplace_back(member->name, InformRequest{configuration.volume, source->node});
    }
  }
  return requests;
}

bool is_member_uninformed(const VolumeView& volume, const Member& member) {
  const RecordSummary* record = find_record(volume, member.id);
  return record == nullptr || (record->state == LocalState::superseded && !record->has_data);
}

}  // namespace fhv
