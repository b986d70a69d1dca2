#include "node/volume_table.h"

#include "node/destination.h"

namespace fhv {

void VolumeTable::load_record(Record record) { add_volume(std::move(record)).start(); }

Volume& VolumeTable::install(const Configuration& configuration) {
  Volume* volume = find_volume(configuration.volume);
  if (volume == nullptr) {
    // A node without a record is treated as having missed everything since the claim.
    const bool is_claim = configuration.generation == 0;
    volume =
        &add_volume({is_claim ? configuration
                              : Configuration{.volume = configuration.volume, .properties = configuration.properties}});
    if (is_claim) {
      volume->update_record([&](Record& record) { record.is_relearned = !volume->is_in_listed_boot(); });
      volume->start();
    }
  }
  volume->install(configuration);
  return *volume;
}

Volume& VolumeTable::add_volume(Record record) {
  const VolumeId id = record.configuration.volume;
  Volume& volume = *(volumes_[id] = std::make_unique<Volume>(node_, std::move(record)));
  names_.emplace(volume.get_name(), &volume);
  return volume;
}

Volume* VolumeTable::find_volume(VolumeId id) const {
  const auto entry = volumes_.find(id);
  return entry == volumes_.end() ? nullptr : entry->second.get();
}

std::vector<Volume*> VolumeTable::find_by_name(const std::string& name) const {
  std::vector<Volume*> matches;
  for (auto [entry, end] = names_.equal_range(name); entry != end; ++entry) matches.push_back(entry->second);
  return matches;
}

Status VolumeTable::check_receiver(NodeId receiver) const {
  if (receiver == node_.self.id) return {};
  return make_error(ErrorCode::wrong_node, "node {} has id {:016x}, not {:016x}", node_.self.name, node_.self.id.value,
                    receiver.value);
}

Result<Volume*> VolumeTable::find_target(const Target& target) const {
  if (Status checked = check_receiver(target.node); !checked) return std::unexpected(std::move(checked.error()));
  if (Volume* volume = find_volume(target.volume)) return volume;
  return make_error(ErrorCode::not_found, "node {} has no record of volume {:016x}", node_.self.name,
                    target.volume.value);
}

NodeStatus VolumeTable::get_node_status() const {
  const StoreUsage usage = node_.store.get_usage();
  NodeStatus status{.node = node_.self,
                    .intent = node_.intent,
                    .capacity_bytes = usage.capacity_bytes,
                    .free_bytes = usage.free_bytes,
                    .transfer_bytes_sent = node_.transfers.get_source().get_sent_bytes(),
                    .transfer_bytes_received = node_.transfers.get_received_bytes(),
                    .failover_count = node_.failover_count,
                    .may_lack_records = node_.may_lack_records};
  const Traffic traffic = node_.transport.get_foreground_traffic();
  status.foreground_bytes_received = traffic.received_bytes;
  status.recent_foreground_rate = measure_foreground_rate(traffic.received_bytes);
  status.bulk_bytes_received = traffic.bulk_received_bytes;
  for (const auto& [id, volume] : volumes_) {
    status.allocated_bytes += volume->get_copy().allocated_bytes;
    status.free_bytes -= std::min(status.free_bytes, volume->get_destination().get_reserved_bytes());
    const Role role = volume->get_role();
    status.owner_count += role == Role::owner ? 1 : 0;
    status.mirror_count += role == Role::mirror ? 1 : 0;
    status.witness_count += role == Role::witness ? 1 : 0;
    status.incoming_move_count += volume->get_record().incoming_move ? 1 : 0;
  }
  return status;
}

std::uint64_t VolumeTable::measure_foreground_rate(std::uint64_t received_bytes) const {
  constexpr Duration kMinWindow = 2s;
  const Instant now = get_time();
  if (now - newer_sample_.time >= kMinWindow) older_sample_ = std::exchange(newer_sample_, {now, received_bytes});
  return (received_bytes - older_sample_.received_bytes) * 1000 /
         (std::max(now - older_sample_.time, kMinWindow) / 1ms);
}

std::vector<RackShare> VolumeTable::list_rack_shares() const {
  const std::vector<NodeEntry> entries = node_.transport.list_nodes();
  std::unordered_map<std::string_view, std::string_view> rack_by_node_name;
  for (const NodeEntry& entry : entries) rack_by_node_name.emplace(entry.name, entry.rack);
  std::vector<RackShare> shares;
  for (const auto& [id, volume] : volumes_) {
    if (!is_copy(volume->get_role())) continue;
    const std::string_view rack = rack_by_node_name[volume->get_other_copy().name];
    const auto found = std::ranges::find(shares, rack, &RackShare::rack);
    RackShare& share = found == shares.end() ? shares.emplace_back(RackShare{std::string(rack)}) : *found;
    share.allocated_bytes += volume->get_copy().allocated_bytes;
    ++share.copy_count;
  }
  return shares;
}

}  // namespace fhv
