// A range records a location before a shard opens its blob, never changes the location's key, and removes it only to
// release the blob (R23) or after another range has stored it (R31). So a blob that a shard lists, and that later
// listings of all ranges lack, is never read again, unless a range has received a slice since its listing began.

#include "gateway/s3/shard_sweep.h"

#include <map>

#include "base/try.h"
#include "client/shard_reclaimer.h"

namespace fhv::s3 {
namespace {

using bucket::ShardBlobId;

constexpr Duration kRepairTimeout = 60s;
constexpr Duration kRepairPollInterval = 100ms;
constexpr int kMaxMarkingPassCount = 64;

struct Candidate {
  ShardBlobId id;
  bool is_referenced = false;
};
struct ShardCandidates {
  std::uint64_t last_restore = 0;
  std::vector<Candidate> blobs;  // Sorted by id.
};
using Candidates = std::map<std::uint32_t, ShardCandidates>;  // By shard index.

template <typename Visitor>
Task<Status> visit_blobs(VolumeClient& volume, bool lists_pinned, Visitor visit_blob) {
  bucket::ListShardBlobs command{.lists_pinned = lists_pinned};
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

// Until then, a range that has lost writes can list locations that it will discard.
Task<Status> wait_for_repaired_bounds(VolumeClient& root) {
  for (const Instant deadline = get_time() + kRepairTimeout; get_time() < deadline;
       co_await sleep_for(kRepairPollInterval)) {
    FHV_TRY_VALUE(co_return, statuses, co_await bucket::describe_ranges(root));
    const auto is_repaired = [](const auto& entry) { return entry.second.is_repaired(); };
    if (std::ranges::all_of(statuses, is_repaired)) co_return Status();
  }
  co_return make_error(ErrorCode::busy, "bucket '{}' is still repairing the bounds of its ranges",
                       root.get_configuration().properties.name);
}

// Yields an id that no blob has, above those of the blobs that were staged in a lost history.
Task<Result<ShardBlobId>> make_fence_id(VolumeClient& root) {
  if (!has_range_shards(root.get_configuration().properties))
    co_return ShardBlobId{root.get_configuration().generation, 0};
  FHV_TRY_VALUE(co_return, status, co_await bucket::run_operation(root, bucket::RecordProgress{}));
  co_return ShardBlobId{status.position.generation, status.position.sequence};
}

Task<Result<ShardCandidates>> list_candidates(VolumeClient& root, std::uint32_t index, ShardBlobId fence_id) {
  FHV_TRY_VALUE(co_return, shard, co_await bucket::open_bucket_shard(root, index));
  FHV_TRY_VALUE(co_return, last_restore, co_await bucket::fetch_last_restore(*shard));
  // Freeing it keeps a gateway that staged a blob in the lost history from opening it later.
  if (is_data_shard(shard->get_configuration().properties))
    FHV_TRY(co_return, co_await bucket::free_shard_blobs(*shard, std::vector(1, fence_id), last_restore));
  std::vector<Candidate> candidates;
  FHV_TRY(co_return, co_await visit_blobs(*shard, /*lists_pinned=*/true,
                                          [&](const bucket::ShardBlob& blob) { candidates.push_back({blob.id}); }));
  co_return ShardCandidates{last_restore, std::move(candidates)};
}

Task<Status> mark_referenced_blobs(VolumeClient& root, Candidates& candidates) {
  const auto mark_blob = [&](const bucket::ShardBlob& blob) {
    const auto shard = candidates.find(blob.shard);
    if (shard == candidates.end()) return;
    const auto found = std::ranges::lower_bound(shard->second.blobs, blob.id, {}, &Candidate::id);
    if (found != shard->second.blobs.end() && found->id == blob.id) found->is_referenced = true;
  };
  if (!has_range_shards(root.get_configuration().properties))
    FHV_TRY(co_return, co_await visit_blobs(root, false, mark_blob));
  if (!has_range_shards(root.get_configuration().properties)) co_return Status();

  std::map<std::uint32_t, bucket::BoundsVersion> listed_versions;
  bool has_listed = true;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor mark_range = [&](std::uint32_t index, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, status, co_await bucket::run_operation(range, bucket::DescribeRange{}));
    if (listed_versions.contains(index) && listed_versions[index] == status.state.version) co_return Status();
    listed_versions[index] = status.state.version;
    has_listed = true;
    co_return co_await visit_blobs(range, /*lists_pinned=*/false, mark_blob);
  };
  for (int pass_count = 0; std::exchange(has_listed, false); ++pass_count) {
    if (pass_count == kMaxMarkingPassCount)
      co_return make_error(ErrorCode::busy, "bucket '{}' is splitting", root.get_configuration().properties.name);
    FHV_TRY(co_return, co_await bucket::visit_ranges(root, mark_range));
  }
  co_return Status();
}

Task<Result<std::uint64_t>> free_unreferenced_blobs(VolumeClient& root, Candidates candidates) {
  FHV_TRY(co_return, co_await mark_referenced_blobs(root, candidates));
  std::uint64_t freed_count = 0;
  for (const auto& [index, listed] : candidates) {
    std::vector<ShardBlobId> ids;
    for (const Candidate& blob : listed.blobs) {
      if (!blob.is_referenced) ids.push_back(blob.id);
    }
    if (ids.empty()) continue;
    freed_count += ids.size();
    FHV_TRY_VALUE(co_return, shard, co_await bucket::open_bucket_shard(root, index));
    FHV_TRY(co_return, co_await bucket::free_shard_blobs(*shard, std::move(ids), listed.last_restore));
    FHV_TRY(co_return, co_await bucket::report_freed_blobs(root, *shard));
  }
  co_return freed_count;
}

}  // namespace

Task<Result<std::uint64_t>> sweep_data_shards(VolumeClient& root, std::size_t batch_size) {
  // The root's reply also makes its map and generation current.
  const bucket::RangeVisitor recount_releases = [](std::uint32_t, VolumeClient& range) -> Task<Status> {
    FHV_TRY(co_return, co_await bucket::execute_operation(range, bucket::ConfirmReleases{}));
    co_return Status();
  };
  FHV_TRY(co_return, co_await bucket::visit_ranges(root, recount_releases));
  const bool has_ranges = has_range_shards(root.get_configuration().properties);
  if (has_ranges) FHV_TRY(co_return, co_await wait_for_repaired_bounds(root));
  FHV_TRY_VALUE(co_return, fence_id, co_await make_fence_id(root));
  const std::uint32_t shard_count = count_shards(root.get_configuration().properties);
  std::uint64_t freed_count = 0;
  Status shard_status;  // An unavailable data shard does not keep the others from being swept.
  for (std::uint32_t index = has_ranges ? 0 : 1; index < shard_count;) {
    Candidates candidates;
    for (std::size_t blob_count = 0; index < shard_count && blob_count < batch_size; ++index) {
      Result<ShardCandidates> listed = co_await list_candidates(root, index, fence_id);
      if (!listed) shard_status = std::unexpected(std::move(listed.error()));
      if (listed) blob_count += (candidates[index] = std::move(*listed)).blobs.size();
    }
    FHV_TRY_VALUE(co_return, count, co_await free_unreferenced_blobs(root, std::move(candidates)));
    freed_count += count;
  }
  FHV_TRY(co_return, shard_status);
  co_return freed_count;
}

}  // namespace fhv::s3
