#include "fleet/record_audit.h"

#include <algorithm>

#include "fleet/scan.h"

namespace fhv {
namespace {

constexpr std::size_t kRecordCount = 3;
constexpr std::size_t kMaxDeletionCopyCount = 1000;  // Per audit.
constexpr CallOptions kAuditCall{.timeout = 5s};

// True if the outage of one rack would leave no trace of `volume`, as after a cluster of one rack has grown.
bool is_confined_to_rack(const VolumeView& volume, const NodeTable& nodes) {
  const std::string* rack = nullptr;
  for (const RecordSummary& record : volume.records) {
    const std::string& record_rack = nodes.find_node(record.node.name)->entry.rack;
    if (rack != nullptr && *rack != record_rack) return false;
    rack = &record_rack;
  }
  return rack != nullptr && std::ranges::any_of(nodes, [&](const NodeView& node) { return node.entry.rack != *rack; });
}

template <typename Request>
void start_calls(Transport& transport, const std::vector<std::pair<std::string, Request>>& requests, TaskScope& calls) {
  for (const auto& [name, request] : requests) {
    static_cast<void>(start_task(calls, transport.call(name, request, kAuditCall)));
  }
}

}  // namespace

std::size_t add_deletion_copies(const VolumeView& volume, const NodeTable& nodes, DeletionCopies& copies) {
  const Configuration& deletion = volume.configuration;
  const Member* source = nullptr;
  std::set<std::string> hosts;
  std::set<std::string_view> racks;
  for (const RecordSummary& record : volume.records) {
    if (record.state != LocalState::deleted || nodes.find_status(record.node) == nullptr) continue;
    if (hosts.empty()) source = &record.node;
    const NodeView& node = *nodes.find_node(record.node.name);
    if (has_drain(node) || has_hung_disk(*node.status)) continue;
    hosts.insert(get_host_name(node.entry));
    racks.insert(node.entry.rack);
  }
  if (source == nullptr) return 0;
  const auto add_holder = [&](const NodeView& node, bool needs_new_rack) {
    if (!node.status || has_drain(node) || has_hung_disk(*node.status) || hosts.size() >= kRecordCount) return;
    if ((needs_new_rack && racks.contains(node.entry.rack)) || !hosts.insert(get_host_name(node.entry)).second) return;
    racks.insert(node.entry.rack);
    copies.emplace_back(node.entry.name, InformRequest{deletion.volume, *source});
  };
  for (const Member* member : {&deletion.owner, &deletion.mirror, &deletion.witness}) {
    if (nodes.find_status(*member) != nullptr) add_holder(*nodes.find_node(member->name), /*needs_new_rack=*/false);
  }
  for (const bool needs_new_rack : {true, false}) {
    for (std::size_t offset = 0; offset < nodes.size() && hosts.size() < kRecordCount; ++offset) {
      const auto index = static_cast<std::ptrdiff_t>((deletion.volume.value + offset) % nodes.size());
      add_holder(nodes.begin()[index], needs_new_rack);
    }
  }
  return hosts.size();
}

RecordAudit plan_record_audit(const FleetView& view, const std::vector<Member>& running_boots) {
  RecordAudit audit;
  bool has_all_records =
      view.includes_archived && !view.nodes.can_hide_volume() && !view.nodes.can_hide_confined_volume();
  for (const auto& [id, volume] : view.volumes) {
    if (!volume.configuration.is_deleted) {
      has_all_records &= volume.records.size() >= kRecordCount && !is_confined_to_rack(volume, view.nodes);
    } else if (audit.deletion_copies.size() < kMaxDeletionCopyCount) {
      add_deletion_copies(volume, view.nodes, audit.deletion_copies);
    }
  }
  const std::uint64_t name_epoch = view.nodes.get_name_index_status().chosen_epoch;
  for (const Member& boot : running_boots) {
    const NodeStatus* status = view.nodes.find_status(boot);
    if (has_all_records && status != nullptr && status->may_lack_records) {
      audit.confirmations.emplace_back(boot.name, ConfirmRecordsRequest{boot, name_epoch});
    }
  }
  return audit;
}

Task<> send_record_audit(Transport& transport, RecordAudit audit) {
  TaskScope calls;
  start_calls(transport, audit.deletion_copies, calls);
  start_calls(transport, audit.confirmations, calls);
  co_await calls.join();
}

Task<> audit_records(Transport& transport, NodeTable nodes) {
  std::vector<Member> running_boots;
  for (const NodeView& node : nodes) {
    if (!node.status) co_return;
    if (node.status->may_lack_records) running_boots.push_back(node.status->node);
  }
  if (running_boots.empty()) co_return;
  co_await send_record_audit(
      transport, plan_record_audit(co_await scan_fleet(transport, {.includes_archived = true}), running_boots));
}

}  // namespace fhv
