// The root records a location before a shard opens its blob, never changes the location's key, and removes it only to
// release the blob (R23). So a blob that a shard lists, and that a later listing of the root lacks, is never read
// again.

#include "gateway/s3/shard_sweep.h"

#include <map>

#include "base/try.h"
#include "gateway/s3/shard_reclaimer.h"

namespace fhv::s3 {
namespace {

using bucket::ShardBlobId;

struct Candidate {
  ShardBlobId id;
  bool is_referenced = false;
};
// By shard index. Each list is sorted by id.
using Candidates = std::map<std::uint32_t, std::vector<Candidate>>;

template <typename Visitor>
Task<Status> visit_blobs(VolumeClient& volume, Visitor visit_blob) {
  bucket::ListShardBlobs command;
  do {
    FHV_TRY_VALUE(co_return, page, co_await bucket::execute_operation(volume, command));
    if (page.outcome != bucket::Outcome::ok) {
      co_return make_error(ErrorCode::wrong_state, "bucket '{}' is being deleted",
                           volume.get_configuration().properties.name);
    }
    std::ranges::for_each(page.reply.blobs, visit_blob);
    command.cursor = std::move(page.reply.next_cursor);
  } while (!command.cursor.empty());
  co_return Status();
}

Task<Result<std::vector<Candidate>>> list_candidates(VolumeClient& root, std::uint32_t index) {
  FHV_TRY_VALUE(co_return, shard, co_await bucket::open_data_shard(root, index));
  // No blob has this id. Freeing it keeps a gateway that staged a blob in the lost history from opening it later.
  FHV_TRY(co_return, co_await free_shard_blobs(*shard, {{root.get_configuration().generation, 0}}));
  std::vector<Candidate> candidates;
  FHV_TRY(co_return,
          co_await visit_blobs(*shard, [&](const bucket::ShardBlob& blob) { candidates.push_back({blob.id}); }));
  co_return candidates;
}

Task<Result<std::uint64_t>> free_unreferenced_blobs(VolumeClient& root, Candidates candidates) {
  const auto mark_blob = [&](const bucket::ShardBlob& blob) {
    const auto shard = candidates.find(blob.shard);
    if (shard == candidates.end()) return;
    const auto found = std::ranges::lower_bound(shard->second, blob.id, {}, &Candidate::id);
    if (found != shard->second.end() && found->id == blob.id) found->is_referenced = true;
  };
  FHV_TRY(co_return, co_await visit_blobs(root, mark_blob));
  std::uint64_t freed_count = 0;
  for (const auto& [index, blobs] : candidates) {
    std::vector<ShardBlobId> ids;
    for (const Candidate& blob : blobs) {
      if (!blob.is_referenced) ids.push_back(blob.id);
    }
    if (ids.empty()) continue;
    freed_count += ids.size();
    FHV_TRY_VALUE(co_return, shard, co_await bucket::open_data_shard(root, index));
    FHV_TRY(co_return, co_await free_shard_blobs(*shard, std::move(ids)));
  }
  co_return freed_count;
}

}  // namespace

Task<Result<std::uint64_t>> sweep_data_shards(VolumeClient& root, std::size_t batch_size) {
  // Corrects the root's count of releases. The reply also makes its map and generation current.
  FHV_TRY(co_return, co_await bucket::execute_operation(root, bucket::ConfirmReleases{}));
  const std::uint32_t shard_count = count_shards(root.get_configuration().properties);
  std::uint64_t freed_count = 0;
  Status shard_status;  // An unavailable shard does not keep the others from being swept.
  for (std::uint32_t index = 1; index < shard_count;) {
    Candidates candidates;
    for (std::size_t blob_count = 0; index < shard_count && blob_count < batch_size; ++index) {
      Result<std::vector<Candidate>> listed = co_await list_candidates(root, index);
      if (!listed) shard_status = std::unexpected(std::move(listed.error()));
      if (listed) blob_count += (candidates[index] = std::move(*listed)).size();
    }
    FHV_TRY_VALUE(co_return, count, co_await free_unreferenced_blobs(root, std::move(candidates)));
    freed_count += count;
  }
  FHV_TRY(co_return, shard_status);
  co_return freed_count;
}

}  // namespace fhv::s3
