#pragma once

#include <set>

#include "client/client.h"

namespace fhv::file {

// Ends the sessions of killed FUSE mounts in trees that have no other mount to do so. Until then those sessions retain
// every file that NFS clients remove.
class SessionExpiry {
 public:
  explicit SessionExpiry(Client& client) : client_(client) {}

  // Call it when `volume` has retained a removed file, or lacks space. Sends ExpireSessions periodically, until nothing
  // is left to free or a mount renews its session.
  void start_expiry(VolumeId volume);

 private:
  Task<> run_expiry(VolumeId volume);

  Client& client_;
  std::set<VolumeId> active_volumes_;
  TaskScope scope_;
};

}  // namespace fhv::file
