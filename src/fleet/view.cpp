#include "fleet/view.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/try.h"

namespace fhv {

namespace {

constexpr std::size_t kMemberCount = 3;

}  // namespace

NodeTable::NodeTable(std::vector<NodeEntry> entries) {
  for (NodeEntry& entry : entries) add_node(std::move(entry));
}

NodeView& NodeTable::add_node(NodeEntry entry) {
  index_by_name_.emplace(entry.name, nodes_.size());
  return nodes_.emplace_back(NodeView{.entry = std::move(entry), .error = "no reply"});
}

const NodeView* NodeTable::find_node(const std::string& name) const {
  const auto found = index_by_name_.find(name);
  return found == index_by_name_.end() ? nullptr : &nodes_[found->second];
}

NodeView* NodeTable::find_node(const std::string& name) {
  return const_cast<NodeView*>(std::as_const(*this).find_node(name));
}

const NodeStatus* NodeTable::find_status(const Member& member) const {
  const NodeView* node = find_node(member.name);
  return node != nullptr && node->status && node->status->node.id == member.id ? &*node->status : nullptr;
}

Result<NodeStatus> NodeTable::get_status(const std::string& name) const {
  const NodeView* node = find_node(name);
  if (node == nullptr) return make_error(ErrorCode::not_found, "node {:?} is not in the inventory", name);
  if (!node->status) return make_error(ErrorCode::unreachable, "node '{}' is unreachable: {}", name, node->error);
  return *node->status;
}

std::vector<std::string> NodeTable::list_unreachable() const {
  std::vector<std::string> names;
  for (const NodeView& node : nodes_) {
    if (!node.status) names.push_back(node.entry.name);
  }
  return names;
}

std::set<std::string> NodeTable::list_vacant_names() const {
  // Only the nodes that took part in every retirement know all names, and each removes a name once it is in use.
  // A new node may have been heard from by only one of them.
  std::pair<std::size_t, bool> highest_rank;
  std::vector<const NodeIntent*> intents;
  for (const NodeView& node : nodes_) {
    if (!node.status) continue;
    const NodeIntent& intent = node.status->intent;
    const std::size_t retired_count = intent.retired_nodes.size() + intent.excluded_nodes.size();
    const std::pair rank(retired_count, retired_count > 0 || !intent.vacant_names.empty());
    if (rank > highest_rank) intents.clear();
    highest_rank = std::max(highest_rank, rank);
    if (rank == highest_rank) intents.push_back(&intent);
  }
  std::map<std::string_view, std::size_t> counts;
  for (const NodeIntent* intent : intents) {
    for (const std::string& name : intent->vacant_names) ++counts[name];
  }
  std::set<std::string> names;
  for (const auto& [name, count] : counts) {
    const NodeView* node = find_node(std::string(name));
    if (count == intents.size() && (node == nullptr || !node->status)) names.emplace(name);
  }
  return names;
}

std::vector<std::string> NodeTable::list_missing_names() const {
  std::vector<std::string> names = list_unreachable();
  if (names.empty()) return names;
  const std::set<std::string> vacant_names = list_vacant_names();
  std::erase_if(names, [&](const std::string& name) { return vacant_names.contains(name); });
  return names;
}

NameIndexStatus NodeTable::get_name_index_status() const {
  NameIndexStatus highest;
  for (const NodeView& node : nodes_) {
    if (!node.status || !node.status->name_index) continue;
    const NameIndexStatus& status = *node.status->name_index;
    if (status.promise > highest.promise) highest = {status.promise, highest.chosen_epoch};
    highest.chosen_epoch = std::max(highest.chosen_epoch, status.chosen_epoch);
    highest.is_rebuilding |= status.is_rebuilding && status.promise == highest.promise;
  }
  return highest;
}

void NodeTable::mark_as_draining(const std::set<std::string>& node_names) {
  for (const std::string& name : node_names) {
    if (NodeView* node = find_node(name); node != nullptr && node->status) node->status->intent.is_draining = true;
  }
}

Status NodeTable::check_access() const {
  const auto denying = std::ranges::find_if(nodes_, &NodeView::has_denied_access);
  if (denying == nodes_.end() || list_unreachable().size() < nodes_.size()) return {};
  return make_error(ErrorCode::permission_denied, "{}", denying->error);
}

Status NodeTable::require_any_answer() const {
  FHV_TRY(return, check_access());
  if (nodes_.empty() || list_unreachable().size() < nodes_.size()) return {};
  return make_error(ErrorCode::unreachable, "no node answered; {}", nodes_.front().error);
}

bool NodeTable::can_hide_volume() const {
  std::size_t unresponsive_count = 0;
  std::size_t lost_record_count = 0;
  std::set<std::string_view> unresponsive_racks;
  for (const NodeView& node : nodes_) {
    if (node.status && node.status->may_lack_records) lost_record_count = 1;
    if (node.status) continue;
    ++unresponsive_count;
    unresponsive_racks.insert(node.entry.rack);
  }
  if (unresponsive_count + lost_record_count < kMemberCount) return false;
  if (unresponsive_racks.size() + lost_record_count >= kMemberCount) return true;
  // Placement spans as many racks as it can, up to three, so it uses the schedulable racks beyond the unresponsive
  // ones.
  std::set<std::string_view> other_racks;
  for (const NodeView& node : nodes_) {
    if (is_schedulable(node) && !unresponsive_racks.contains(node.entry.rack)) other_racks.insert(node.entry.rack);
  }
  return other_racks.size() <= lost_record_count;
}

bool NodeTable::can_hide_confined_volume() const {
  std::map<std::string_view, std::size_t> unresponsive_counts;
  std::set<std::string_view> audited_racks;
  for (const NodeView& node : nodes_) {
    if (!node.status) ++unresponsive_counts[node.entry.rack];
    if (node.status && !node.status->may_lack_records) audited_racks.insert(node.entry.rack);
  }
  return std::ranges::any_of(unresponsive_counts, [&](const auto& entry) {
    return entry.second >= kMemberCount && audited_racks.size() == audited_racks.count(entry.first);
  });
}

bool NodeTable::can_hide_name() const {
  std::set<std::string_view> racks;
  std::set<std::string_view> unresponsive_racks;
  for (const NodeView& node : nodes_) {
    racks.insert(node.entry.rack);
    if (!node.status) unresponsive_racks.insert(node.entry.rack);
  }
  return can_hide_volume() || can_hide_confined_volume() ||
         (list_unreachable().size() >= kMemberCount && 2 * unresponsive_racks.size() >= racks.size());
}

bool NodeTable::can_hide_all_members() const {
  if (unreported_volumes_) return !unreported_volumes_->empty();
  std::set<std::string> unresponsive_hosts;
  for (const NodeView& node : nodes_) {
    if (!node.status) unresponsive_hosts.insert(get_host_name(node.entry));
  }
  return can_hide_volume() || unresponsive_hosts.size() + count_lost_records() >= kMemberCount;
}

bool NodeTable::can_prove_absence() const {
  if (get_name_index_status().chosen_epoch != 0) return !can_hide_all_members();
  // A fleet that has never had enough nodes running to build its name index has never been audited either.
  return !can_hide_name() && (count_removed_nodes() == 0 || !can_hide_all_members());
}

std::size_t NodeTable::count_removed_nodes() const {
  std::set<std::string_view> names;
  for (const NodeView& node : nodes_) {
    if (!node.status) continue;
    for (const std::string& name : node.status->intent.vacant_names) {
      if (find_node(name) == nullptr) names.insert(name);
    }
  }
  return names.size();
}

std::size_t NodeTable::count_lost_records() const {
  const bool has_unaudited_node =
      std::ranges::any_of(nodes_, [](const NodeView& node) { return node.status && node.status->may_lack_records; });
  return estimate_lost_records(has_unaudited_node, count_removed_nodes());
}

bool is_live(const VolumeView& volume) {
  return !volume.configuration.is_deleted &&
         (volume.configuration.generation > 0 || volume.state == VolumeState::unknown);
}

std::vector<const VolumeView*> list_live_volumes(const FleetView& view) {
  std::vector<const VolumeView*> volumes;
  for (const auto& [id, volume] : view.volumes) {
    if (is_live(volume)) volumes.push_back(&volume);
  }
  std::ranges::sort(volumes, {}, [](const VolumeView* volume) {
    return std::tie(volume->configuration.properties.name, volume->configuration.volume);
  });
  return volumes;
}

const RecordSummary* find_record(const VolumeView& volume, NodeId node) {
  const auto found =
      std::ranges::find(volume.records, node, [](const RecordSummary& record) { return record.node.id; });
  return found == volume.records.end() ? nullptr : &*found;
}

std::uint64_t get_backfill_bytes(const VolumeView& volume) {
  const Member& mirror = volume.configuration.mirror;
  const RecordSummary* record = find_record(volume, mirror.id);
  if (record == nullptr || std::ranges::count(volume.complete_copies, mirror.name) > 0) return 0;
  return volume.allocated_bytes - std::min(volume.allocated_bytes, record->allocated_bytes);
}

bool is_redundant(const VolumeView& volume) {
  return (volume.state == VolumeState::attached || volume.state == VolumeState::detached) &&
         volume.complete_copies.size() == 2 && volume.is_witness_confirmed;
}

bool has_only_former_members(const VolumeView& volume) {
  return volume.configuration.generation > 0 && !volume.configuration.is_deleted &&
         std::ranges::all_of(volume.records, [&](const RecordSummary& record) {
           return record.state == LocalState::superseded && !record.has_data &&
                  find_role(volume.configuration, record.node.id) == Role::none;
         });
}

bool has_redundant_deletion(const VolumeView& volume) {
  return std::cmp_greater_equal(std::ranges::count(volume.records, LocalState::deleted, &RecordSummary::state),
                                kMemberCount);
}

bool is_witness_displaced(const Configuration& configuration) {
  return configuration.displacement && configuration.displacement->node == configuration.witness.id;
}

std::string_view get_state_name(VolumeState state) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"attached", "detached", "moving", "degraded", "unknown"});
  return kNames.at(std::to_underlying(state));
}

}  // namespace fhv
