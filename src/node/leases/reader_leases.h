#pragma once

#include <map>

#include "protocol/lease_messages.h"

namespace fhv {

// What this node has seen of the leases with Lease::is_reader, for the volumes of which it is a member. An owner stores
// that in the volume. A lease that is absent here keeps its record, since its client may be frozen.
class ReaderLeases {
 public:
  struct Entry {
    std::uint64_t cut = 0;
    std::string user_name;
    Instant end_time;  // The maximum while the lease is open and has a connection.
  };
  using Entries = std::map<ClientId, Entry>;

  void update_lease(const Lease& lease, const std::string& user_name, Instant end_time);
  // For a node that has lost its role. The clients then end their leases here without having closed the volume.
  void forget_volume(VolumeId volume) { volumes_.erase(volume); }
  // For an owner whose volume has no record of the leases that ended `before` this time.
  void forget_leases(VolumeId volume, Instant before);
  const Entries& get_entries(VolumeId volume) const;
  bool has_ended(VolumeId volume, ClientId lease) const;

 private:
  void erase_old_entries();

  std::map<VolumeId, Entries> volumes_;
  std::size_t update_count_ = 0;  // Since the last sweep.
  std::size_t retained_count_ = 0;
  Instant sweep_time_ = Instant::min();
};

}  // namespace fhv
