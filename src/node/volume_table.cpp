#include "node/volume_table.h"

#include "node/metadata.h"
#include "node/moves/destination.h"
#include "ownership/bucket_names.h"
#include "placement/placement.h"

namespace fhv {
namespace {

std::size_t hash_name(const std::string& name) { return std::hash<std::string_view>{}(get_original_name(name)); }

}  // namespace

VolumeTable::VolumeTable(NodeContext& node) : node_(node) { scope_.spawn(run_archiving()); }

void VolumeTable::start_record(Record record) {
  Volume& volume = add_volume(std::move(record));
  if (!volume.can_archive()) return volume.start();
  volumes_.erase(VolumeId(volume.get_configuration().volume));
}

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
  name_hashes_.emplace(hash_name(volume.get_root_name()), id);
  return volume;
}

Task<> VolumeTable::run_archiving() {
  while (true) {
    for (const auto& [id, volume] : volumes_) {
      if (volume->can_archive()) unused_residual_ids_.insert(id);
    }
    const std::weak_ptr<const Done> earlier_pins = std::exchange(pin_, std::make_shared<Done>());
    do {
      co_await sleep_for(node_.options.archive_delay);
    } while (!earlier_pins.expired());
    for (const VolumeId id : std::exchange(unused_residual_ids_, {})) {
      if (volumes_.at(id)->can_archive()) volumes_.erase(id);
    }
  }
}

Volume* VolumeTable::find_volume(VolumeId id) {
  if (const auto entry = volumes_.find(id); entry != volumes_.end()) {
    if (entry->second->get_proposer() == nullptr) unused_residual_ids_.erase(id);
    return entry->second.get();
  }
  std::optional<Record> record = load_record(node_.store, id);
  return record ? &add_volume(std::move(*record)) : nullptr;
}

std::optional<VolumeStatus> VolumeTable::find_status(VolumeId id) const {
  if (const auto entry = volumes_.find(id); entry != volumes_.end()) return entry->second->get_status();
  std::optional<Record> record = load_record(node_.store, id);
  return record ? std::optional(Volume(node_, std::move(*record)).get_status()) : std::nullopt;
}

std::vector<VolumeId> VolumeTable::list_ids_by_name_hash(const std::string& name) const {
  std::vector<VolumeId> ids;
  const std::size_t hash = hash_name(name);
  for (auto entry = name_hashes_.lower_bound({hash, {}}); entry != name_hashes_.end() && entry->first == hash; ++entry)
    ids.push_back(entry->second);
  return ids;
}

std::vector<VolumeStatus> VolumeTable::list_by_name(const std::string& name) const {
  std::vector<VolumeStatus> matches;
  for (const VolumeId id : list_ids_by_name_hash(name)) {
    std::optional<VolumeStatus> status = find_status(id);
    if (status && get_original_name(status->configuration.properties.name) == get_original_name(name))
      matches.push_back(std::move(*status));
  }
  return matches;
}

std::vector<VolumeId> VolumeTable::list_archived_ids() const {
  std::vector<VolumeId> ids;
  for (const auto& [hash, id] : name_hashes_) {
    if (!volumes_.contains(id)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

Status VolumeTable::check_receiver(NodeId receiver) const {
  if (receiver == node_.self.id) return {};
  return make_error(ErrorCode::wrong_node, "node {} has id {:016x}, not {:016x}", node_.self.name, node_.self.id.value,
                    receiver.value);
}

Result<Volume*> VolumeTable::find_target(const Target& target) {
  if (Status checked = check_receiver(target.node); !checked) return std::unexpected(std::move(checked.error()));
  if (Volume* volume = find_volume(target.volume)) return volume;
  return make_error(ErrorCode::not_found, "node {} has no record of volume {:016x}", node_.self.name,
                    target.volume.value);
}

namespace {

std::uint64_t get_provisioned_bytes(const Volume& volume, std::uint64_t allocated_bytes) {
  return CopyLoad::from_volume(volume.get_configuration().properties, allocated_bytes).provisioned_bytes;
}

}  // namespace

NodeStatus VolumeTable::get_node_status() const {
  const StoreUsage usage = node_.store.get_usage();
  NodeStatus status{.node = node_.self,
                    .intent = node_.intent,
                    .capacity_bytes = usage.capacity_bytes,
                    .free_bytes = usage.free_bytes,
                    .transfer_bytes_sent = node_.transfers.get_source().get_sent_bytes(),
                    .transfer_bytes_received = node_.transfers.get_received_bytes(),
                    .failover_count = node_.failover_count,
                    .may_lack_records = node_.may_lack_records,
                    .version = node_.options.version,
                    .feature_level = kFeatureLevel};
  status.reserved_bytes = usage.promised_bytes;
  status.write_limit = usage.get_write_limit();
  status.drain_digest = node_.disk_check.get_drains().get_digest();
  status.drained_keeper_names = node_.disk_check.list_awaited_drained_keepers();
  status.has_uncopied_entries = node_.disk_check.get_drains().has_uncopied_entries();
  status.name_index = node_.registrar.get_status();
  status.outdated_caller = node_.transport.find_outdated_caller();
  status.disk_stall_ms = node_.get_disk_stall_ms();
  status.recent_latency_us = node_.health.get_recent_latency() / 1us;
  status.slowest_mirror_name = node_.health.get_slowest_mirror_name();
  const Traffic traffic = node_.transport.get_foreground_traffic();
  status.foreground_bytes_received = traffic.received_bytes;
  status.recent_foreground_rate = measure_foreground_rate(traffic.received_bytes);
  status.bulk_bytes_received = traffic.bulk_received_bytes;
  const Totals& totals = update_totals(usage.free_bytes);
  status.allocated_bytes = totals.allocated_bytes;
  status.provisioned_bytes = totals.provisioned_bytes;
  status.owner_count = totals.owner_count;
  status.mirror_count = totals.mirror_count;
  status.witness_count = totals.witness_count;
  status.incoming_move_count = totals.incoming_move_count;
  const std::uint64_t reserved_bytes = std::min(status.free_bytes, totals.reserved_bytes);
  status.free_bytes -= reserved_bytes;
  status.reserved_bytes += reserved_bytes;
  return status;
}

// An orchestrator asks every second, and on an idle node the visit would be most of the work. The store frees bytes
// without a modification, which shows in `free_bytes` unless that is 0, and the size of a move changes without one.
const VolumeTable::Totals& VolumeTable::update_totals(std::uint64_t free_bytes) const {
  const std::pair version(node_.store.get_modification_count(), free_bytes);
  if (std::exchange(totals_version_, version) == version && free_bytes > 0 && totals_.incoming_move_count == 0)
    return totals_;
  totals_ = {};
  for (const auto& [id, volume] : volumes_) {
    const std::uint64_t allocated_bytes = volume->get_copy().allocated_bytes;
    const bool has_incoming_move = volume->get_record().incoming_move.has_value();
    totals_.allocated_bytes += allocated_bytes;
    // The visit's time is that of its cache misses, and the destination's state would be another.
    if (has_incoming_move) totals_.reserved_bytes += volume->get_destination().get_reserved_bytes();
    const Role role = volume->get_role();
    if (is_copy(role) || has_incoming_move)
      totals_.provisioned_bytes += get_provisioned_bytes(*volume, allocated_bytes);
    totals_.owner_count += role == Role::owner ? 1 : 0;
    totals_.mirror_count += role == Role::mirror ? 1 : 0;
    totals_.witness_count += role == Role::witness ? 1 : 0;
    totals_.incoming_move_count += has_incoming_move ? 1 : 0;
  }
  return totals_;
}

Task<NodeStatus> VolumeTable::fetch_node_status() {
  if (deferred_status_.is_ready()) deferred_status_ = start_task(scope_, compute_deferred_status());
  const Future<NodeStatus> status = deferred_status_;
  co_await status.wait_until(Instant::max());
  co_return status.get_value();
}

Task<NodeStatus> VolumeTable::compute_deferred_status() const {
  co_await defer_until_idle();
  co_return get_node_status();
}

VolumeTable::SeedCapacity VolumeTable::get_seed_capacity() {
  SeedCapacity capacity{.free_bytes = node_.store.get_usage().free_bytes};
  for (const VolumeId id : node_.seeded_volumes) {
    Volume& volume = *volumes_.at(id);
    capacity.incoming_move_count += is_return(*volume.get_record().incoming_move) ? 0 : 1;
    capacity.free_bytes -= std::min(capacity.free_bytes, volume.get_destination().get_reserved_bytes());
  }
  return capacity;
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
    const std::uint64_t allocated_bytes = volume->get_copy().allocated_bytes;
    share.allocated_bytes += allocated_bytes;
    share.provisioned_bytes += get_provisioned_bytes(*volume, allocated_bytes);
    ++share.copy_count;
  }
  return shares;
}

}  // namespace fhv
