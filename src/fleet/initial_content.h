#pragma once

#include "fleet/volumes.h"

namespace fhv {

// The claims of one new volume, by shard index.
using VolumeClaims = std::vector<Configuration>;

// Fills new volumes between their claims and their activation, with the requests of protocol/claim_messages.h.
class InitialContent {
 public:
  virtual ~InitialContent() = default;

  // For placement: an upper bound of what that shard of each volume will hold, or 0 if that is unknown.
  virtual std::uint64_t estimate_bytes(std::uint32_t /*shard_index*/) const { return 0; }
  // Yields one result per volume. Success means that both copies of each claim are complete. After `busy`, the volume
  // is claimed on other nodes and passed to a further call.
  virtual Task<std::vector<Status>> fill_claims(const std::vector<VolumeClaims>& volumes) = 0;
};

// As create_volumes. If the task is cancelled or its process ends, the volumes that are not filled yet never appear.
Task<std::vector<Status>> create_filled_volumes(Transport& transport, std::vector<VolumeSpec> specs,
                                                InitialContent& content, std::string initiator);

}  // namespace fhv
