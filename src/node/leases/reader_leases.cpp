#include "node/leases/reader_leases.h"

#include <utility>

namespace fhv {
namespace {

constexpr std::size_t kMinSweepUpdateCount = 4096;

}  // namespace

void ReaderLeases::update_lease(const Lease& lease, const std::string& user_name, Instant end_time) {
  if (++update_count_ > std::max(kMinSweepUpdateCount, retained_count_ / 2)) erase_old_entries();
  volumes_[lease.volume][lease.id] = {lease.scope.cut, user_name, end_time};
}

void ReaderLeases::forget_leases(VolumeId volume, Instant before) {
  Entries& entries = volumes_[volume];
  std::erase_if(entries, [&](const auto& entry) { return entry.second.end_time < before; });
  if (entries.empty()) forget_volume(volume);
}

const ReaderLeases::Entries& ReaderLeases::get_entries(VolumeId volume) const {
  static const Entries kNoEntries;
  const auto found = volumes_.find(volume);
  return found == volumes_.end() ? kNoEntries : found->second;
}

bool ReaderLeases::has_ended(VolumeId volume, ClientId lease) const {
  const Entries& entries = get_entries(volume);
  const auto found = entries.find(lease);
  return found != entries.end() && found->second.end_time <= get_time();
}

// An ended lease outlasts one sweep, since this node can become the owner that has to remove its record.
void ReaderLeases::erase_old_entries() {
  const Instant previous_sweep_time = std::exchange(sweep_time_, get_time());
  update_count_ = retained_count_ = 0;
  for (auto& [volume, entries] : volumes_) {
    std::erase_if(entries, [&](const auto& entry) { return entry.second.end_time < previous_sweep_time; });
    retained_count_ += entries.size();
  }
  std::erase_if(volumes_, [](const auto& volume) { return volume.second.empty(); });
}

}  // namespace fhv
