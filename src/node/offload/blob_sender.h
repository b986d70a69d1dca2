#pragma once

#include "node/roles/owner_work.h"
#include "protocol/blob_messages.h"

namespace fhv {

// A blob takes a data shard's event loop about as long as a tenant's large write.
inline constexpr std::uint64_t kMaxOffloadedBytes = 2 * kMiB;

// Sends the data of a copy of a file tree's root to the data shards, in one generation.
class BlobSender {
 public:
  explicit BlobSender(Volume& root) : root_(root) {}

  // Fails only if this copy cannot supply the data. The owner omits unreadable sectors, whereas the mirror fails.
  Task<Result<SentBlob>> send_blob(SendBlobRequest request);
  // The same for the mirror's request handler, which can outlast the generation.
  Future<Result<SentBlob>> serve_request(SendBlobRequest request);

  // Only the owner may send requests to the root itself.
  VolumeClient& get_root() { return root_client_; }

 private:
  Task<Result<PackedChanges>> read_versions(ChangeRange range);
  Task<Result<std::uint64_t>> append_blob(const SendBlobRequest& request, Bytes blob);

  Volume& root_;
  LocalVolume root_client_{root_};
};

}  // namespace fhv
