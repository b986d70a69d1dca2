#include "simulation/disk_loss.h"

#include "node/metadata.h"

namespace fhv::simulation {
namespace {

constexpr std::size_t kMaxSnapshotCount = 3;

bool has_deletion(const Record* record) { return record != nullptr && record->configuration.is_deleted; }

bool has_corrupt_entry(const StoreImage& image) {
  return std::ranges::any_of(image.copies, [](const auto& copy) {
    return std::ranges::any_of(copy.second.content.get_entries(),
                               [](const auto& entry) { return entry.second.is_corrupt; });
  });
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

// Nothing replaces the lost record of a deletion, so only one member of a deleted volume may ever lose it.
bool DiskLoss::is_deletion_redundant(const VolumeHistory& history, const SimulatedHost& host) {
  const Configuration& latest = history.get_latest();
  if (!latest.is_deleted || latest.generation == 1) return true;
  const std::set<std::string> names{latest.owner.name, latest.mirror.name, latest.witness.name};
  return !names.contains(host.get_name()) || std::ranges::all_of(names, [&](const std::string& name) {
    return name == host.get_name() ||
           has_deletion(oracle_.find_durable_record(cluster_.get_host(name), latest.volume).get());
  });
}

bool DiskLoss::has_budget(const SimulatedHost& host) {
  if (oracle_.damaged_host != nullptr && abandoned_host_ == nullptr && is_redundancy_restored())
    oracle_.damaged_host = nullptr;
  return oracle_.damaged_host == nullptr && std::ranges::all_of(oracle_.get_volumes(), [&](const auto& entry) {
           return is_deletion_redundant(entry.second, host);
         });
}

void DiskLoss::take_snapshot(const SimulatedHost& host) {
  if (!host.get_member() || has_corruption()) return;
  std::vector<StoreImage>& snapshots = snapshots_[host.get_name()];
  if (snapshots.size() == kMaxSnapshotCount) snapshots.erase(snapshots.begin() + cluster_.simulator.draw_below(2));
  snapshots.push_back(host.get_durable_image());
}

// An old disk revives its generations, so the budget applies to their members too. Nothing replaces a former member's
// lost tombstone: if another one has lost state, then one of them must still know a later generation.
bool DiskLoss::is_within_budget(const SimulatedHost& host, const StoreImage& snapshot) {
  MemoryStore store({}, {.metadata = snapshot.metadata});
  return std::ranges::all_of(load_node_metadata(store).value().records, [&](const Record& record) {
    const Configuration& revived = record.configuration;
    if (revived.generation == oracle_.get_volumes().at(revived.volume).get_latest().generation) return true;
    bool has_other_loss = false;
    for (const Member* member : {&revived.owner, &revived.mirror, &revived.witness}) {
      if (member->name == host.get_name()) continue;
      const SimulatedHost& other = cluster_.get_host(member->name);
      const auto known = oracle_.find_durable_record(other, revived.volume);
      const bool is_erased = std::ranges::count(erased_ids_, member->id) != 0;
      if (!is_erased && known && known->configuration.generation > revived.generation) return true;
      has_other_loss |= ever_damaged_hosts_.contains(member->name);
    }
    return !has_other_loss;
  });
}

void DiskLoss::restore_old_disk(SimulatedHost& host) {
  const std::vector<StoreImage>& snapshots = snapshots_[host.get_name()];
  if (snapshots.empty()) return;
  const StoreImage& snapshot =
      cluster_.simulator.draw_chance(0.5) ? snapshots.back() : cluster_.simulator.draw_element(snapshots);
  if (!is_within_budget(host, snapshot)) return;
  oracle_.damaged_host = &host;
  ever_damaged_hosts_.insert(host.get_name());
  host.replace_disk(snapshot);
  report_.increment_counter("disk_loss.old_disk");
}

void DiskLoss::record_erasure(SimulatedHost& host) {
  MemoryStore store({}, host.get_image());
  if (const LoadedMetadata metadata = load_node_metadata(store).value(); metadata.node)
    erased_ids_.push_back(metadata.node->id);
  oracle_.damaged_host = &host;
  ever_damaged_hosts_.insert(host.get_name());
  snapshots_.erase(host.get_name());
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
  abandoned_host_->crash(false);
  abandoned_host_->replace_disk({});
  std::exchange(abandoned_host_, nullptr)->start();
}

void DiskLoss::inject_corruption(SimulatedHost& host) {
  if (host.get_durable_image().copies.empty() || !is_redundancy_restored()) return;
  const auto& [volume, copy] = cluster_.simulator.draw_element(host.get_durable_image().copies);
  std::vector<Address> addresses;
  for (const auto& [address, entry] : copy.content.get_entries()) {
    if (entry.change.operation.type == Operation::Type::write_extent) addresses.push_back(address);
  }
  if (addresses.empty()) return;
  oracle_.damaged_host = &host;
  const ProcessContext context(host.get_process());
  host.get_store().inject_corruption(volume, cluster_.simulator.draw_element(addresses));
  report_.increment_counter("disk_loss.corruption");
}

}  // namespace fhv::simulation
