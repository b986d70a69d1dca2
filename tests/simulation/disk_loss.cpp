#include "simulation/disk_loss.h"

#include "node/metadata.h"

namespace fhv::simulation {
namespace {

constexpr std::size_t kMaxImageCount = 3;

// Returns each entry of the head and of the layers, with its layer.
std::vector<std::pair<Sequence, const StampedContent::Entry*>> list_entries(const MemoryCopy& copy) {
  std::vector<std::pair<Sequence, const StampedContent::Entry*>> entries;
  for (const auto& [address, entry] : copy.content.get_entries()) entries.emplace_back(kHead, &entry);
  for (const auto& [layer, content] : copy.layers) {
    for (const auto& [address, entry] : content.get_entries()) entries.emplace_back(layer, &entry);
  }
  return entries;
}

bool has_corrupt_entry(const StoreImage& image) {
  return std::ranges::any_of(image.copies, [](const auto& copy) {
    return std::ranges::any_of(list_entries(copy.second), [](const auto& entry) { return entry.second->is_corrupt; });
  });
}

bool share_sector(const Operation& first, const Operation& second) {
  const auto precedes = [](const Operation& earlier, const Operation& later) {
    return (earlier.offset + earlier.data.size() - 1) / kSectorSize < later.offset / kSectorSize;
  };
  return !second.data.empty() && first.object == second.object && !precedes(first, second) && !precedes(second, first);
}

}  // namespace

bool DiskLoss::has_corruption() const {
  for (const SimulatedHost& host : cluster_.hosts) {
    if (has_corrupt_entry(host.get_image()) || has_corrupt_entry(host.get_durable_image())) return true;
  }
  return false;
}

bool DiskLoss::is_redundant(const VolumeHistory& history) {
  const Configuration& latest = history.get_latest();
  if (oracle_.damaged_host != nullptr) {
    const auto record = oracle_.find_durable_record(*oracle_.damaged_host, latest.volume);
    const std::optional<Member> member = oracle_.damaged_host->get_member();
    if (!member) return false;
    const bool is_member =
        record && !record->configuration.is_deleted && find_role(record->configuration, member->id) != Role::none;
    if (is_member && record->configuration.generation < latest.generation) return false;
  }
  if (latest.is_deleted) return oracle_.count_deletion_records(latest.volume) >= 3;
  return std::ranges::all_of(std::array{Role::owner, Role::mirror, Role::witness}, [&](Role role) {
    const Member& member = get_member(latest, role);
    const SimulatedHost& host = cluster_.get_host(member.name);
    const auto record = oracle_.find_durable_record(host, latest.volume);
    if (!history.is_live()) return !record || record->configuration.is_deleted;
    const CopyState& copy = host.get_durable_image().get_copy(latest.volume).state;
    return record && record->configuration.generation == latest.generation && host.get_member() == member &&
           !is_sealed(*oracle_.find_record(host, latest.volume)) &&
           (role == Role::witness || (copy.gaps.empty() && copy.get_last_sequence() >= latest.start_sequence));
  });
}

bool DiskLoss::is_redundancy_restored() {
  return std::ranges::all_of(oracle_.get_volumes(), [&](const auto& entry) { return is_redundant(entry.second); }) &&
         !has_corruption();
}

bool DiskLoss::has_budget() {
  if (oracle_.damaged_host != nullptr && abandoned_host_ == nullptr && is_redundancy_restored())
    oracle_.damaged_host = nullptr;
  return oracle_.damaged_host == nullptr && !is_suspended_;
}

void DiskLoss::take_snapshot(const SimulatedHost& host) {
  if (!host.get_member() || has_corruption()) return;
  std::vector<StoreImage>& snapshots = snapshots_[host.get_name()];
  if (snapshots.size() == kMaxImageCount) snapshots.erase(snapshots.begin() + cluster_.simulator.draw_below(2));
  snapshots.push_back(host.get_durable_image());
}

void DiskLoss::restore_old_disk(SimulatedHost& host) {
  const std::vector<StoreImage>& snapshots = snapshots_[host.get_name()];
  if (snapshots.empty()) return;
  const StoreImage& snapshot =
      cluster_.simulator.draw_chance(0.5) ? snapshots.back() : cluster_.simulator.draw_element(snapshots);
  oracle_.damaged_host = &host;
  cluster_.simulator.draw_chance(0.75) ? host.replace_disk(snapshot) : host.replace_data_disk(snapshot);
  lost_disk_names_.push_back(host.get_name());
  report_.increment_counter("disk_loss.old_disk");
}

void DiskLoss::record_erasure(SimulatedHost& host) {
  MemoryStore store({}, host.get_image());
  if (const LoadedMetadata metadata = load_node_metadata(store).value(); metadata.node)
    erased_ids_.push_back(metadata.node->id);
  oracle_.damaged_host = &host;
  lost_disk_names_.push_back(host.get_name());
  snapshots_.erase(host.get_name());
}

void DiskLoss::erase_drained_disk(SimulatedHost& host) {
  const bool was_running = host.is_running();
  if (was_running) host.crash(false);
  host.replace_disk({});
  snapshots_.erase(host.get_name());
  if (was_running) host.start();
}

void DiskLoss::erase_disk(SimulatedHost& host) {
  record_erasure(host);
  host.replace_disk({});
  report_.increment_counter("disk_loss.empty_disk");
}

void DiskLoss::abandon_disk(SimulatedHost& host) {
  record_erasure(host);
  abandoned_host_ = &host;
  report_.increment_counter("disk_loss.false_retirement");
}

void DiskLoss::erase_abandoned_disk() {
  if (abandoned_host_ == nullptr) return;
  if (abandoned_host_->is_running()) abandoned_host_->crash(false);
  abandoned_host_->replace_disk({});
  snapshots_.erase(abandoned_host_->get_name());
  std::exchange(abandoned_host_, nullptr)->start();
}

std::optional<Operation> DiskLoss::corrupt_extent(SimulatedHost& host, VolumeId volume, const Operation& excluded) {
  std::vector<std::pair<Sequence, Operation>> extents;
  for (const auto& [layer, entry] : list_entries(host.get_durable_image().get_copy(volume))) {
    const Operation& operation = entry->change.operation;
    if (operation.type == Operation::Type::write_extent && !share_sector(operation, excluded))
      extents.emplace_back(layer, operation);
  }
  if (extents.empty()) return std::nullopt;
  const auto [layer, extent] = cluster_.simulator.draw_element(extents);
  const ProcessContext context(host.get_process());
  host.get_store().inject_corruption(volume, get_start_address(extent), layer);
  if (layer != kHead) report_.increment_counter("disk_loss.corruption_of_a_snapshot");
  return extent;
}

void DiskLoss::inject_corruption(SimulatedHost& host) {
  if (host.get_durable_image().copies.empty() || !is_redundancy_restored()) return;
  const VolumeId volume = cluster_.simulator.draw_element(host.get_durable_image().copies).first;
  if (!oracle_.get_volumes().contains(volume)) return;  // A quarantined copy.
  const std::optional<Operation> extent = corrupt_extent(host, volume, {});
  if (!extent) return;
  oracle_.damaged_host = &host;
  report_.increment_counter("disk_loss.corruption");

  const Configuration& latest = oracle_.get_volumes().at(volume).get_latest();
  if (!has_copy_on(latest, host.get_name()) || cluster_.simulator.draw_chance(0.5)) return;
  SimulatedHost& other =
      cluster_.get_host(latest.owner.name == host.get_name() ? latest.mirror.name : latest.owner.name);
  if (other.get_member() && corrupt_extent(other, volume, *extent))
    report_.increment_counter("disk_loss.corruption_of_both_copies");
}

}  // namespace fhv::simulation
