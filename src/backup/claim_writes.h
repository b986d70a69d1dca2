#pragma once

// Fills the claims of a new volume from this process. The references must outlive each task.

#include "fleet/initial_content.h"
#include "store/store.h"
#include "volume/snapshot/commands.h"

namespace fhv::backup {

class ClaimWriter {
 public:
  // The volume's history continues from `sequence`.
  ClaimWriter(Transport& transport, const VolumeClaims& claims, Sequence sequence)
      : transport_(transport), claims_(claims), sequence_(sequence), allocated_bytes_(claims.size()) {}

  const VolumeClaims& get_claims() const { return claims_; }
  // Each of `operations` is a put_key, or a write_extent whose bytes are in `payload`. No address is written twice.
  Task<Status> write_operations(std::uint32_t shard, std::vector<Operation> operations, ByteChain payload);
  // Call it once all writes have succeeded. With `snapshot`, the volume gets a snapshot of its content.
  Task<Status> complete_claims(std::optional<snapshot::SnapshotInfo> snapshot);

 private:
  Task<Status> write_claim(const Configuration& claim, PackedChanges changes, bool is_last);

  Transport& transport_;
  const VolumeClaims& claims_;
  const Sequence sequence_;
  std::vector<std::uint64_t> allocated_bytes_;  // By shard.
};

// Creates one volume, whose claims `fill_claims` writes. That is called at most once, since a stream cannot be reread.
Task<Status> create_written_volume(Transport& transport, VolumeSpec spec,
                                   std::function<Task<Status>(const VolumeClaims&)> fill_claims, std::string initiator);

}  // namespace fhv::backup
