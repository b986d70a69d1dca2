#include "node/offload/data_shards.h"

#include <ranges>

#include "client/data_shard_client.h"
#include "client/snapshot_client.h"
#include "fleet/volumes.h"
#include "io/scoped_amount.h"
#include "node/volume.h"
#include "ownership/shards.h"
#include "store/cached_reads.h"

namespace fhv {
namespace {

constexpr Duration kRetryDelay = 2s;
// Outlasts the mirror's retries at a data shard.
constexpr CallOptions kSendOptions{Channel::data, 30s};
constexpr std::size_t kMaxDescriptionCount = 32;
// Consecutive blobs go to this many shards in turn. It bounds the links that serve data which was written at one time.
constexpr std::uint32_t kMinGrowthCount = 6;
// Each growth adds a group to the root's configuration, so the shard count grows geometrically, by this fraction.
constexpr std::uint32_t kGrowthDivisor = 8;
// If this many shards are unavailable or on full nodes, further ones would be too. A growth step's worth is tolerated.
constexpr std::size_t kMaxUnusableCount = 8;
// A node with less room takes no blob. A smaller shard size replaces it.
constexpr std::uint64_t kMinFreeBytes = 16 * kMiB;

}  // namespace

DataShards::DataShards(Volume& root)
    : root_(root),
      shard_size_(get_shard_size(root.get_configuration().properties)),
      shards_(count_shards(root.get_configuration().properties)) {}

bool DataShards::has_room(const Shard& shard) const {
  return shard.status && shard.status->has_unused_addresses && shard.status->allocated_bytes < shard_size_;
}

std::uint32_t DataShards::choose_shard() const {
  const auto get_rank = [&](std::uint32_t index) {
    return std::pair(shards_[index].reservation_count, shards_[index].last_turn);
  };
  std::uint32_t best = 0;
  for (std::uint32_t index = 1; index < shards_.size(); ++index) {
    if (has_room(shards_[index]) && (best == 0 || get_rank(index) < get_rank(best))) best = index;
  }
  return best;
}

Task<Result<std::uint64_t>> DataShards::load_min_offset(std::uint32_t index) {
  Store& store = root_.get_node().store;
  const auto load_blob_end = [&] {
    return store.get_value(root_.get_configuration().volume, file::make_blob_end_key(index));
  };
  FHV_TRY_VALUE(co_return, blob_end, co_await run_cached_read(store, load_blob_end));
  co_return blob_end ? decode<std::uint64_t>(*blob_end).value_or(file::kShardOffsetLimit) : 0;
}

Task<Result<file::DataShardStatus>> DataShards::fetch_status(std::uint32_t index) {
  FHV_TRY_VALUE(co_return, min_offset, co_await load_min_offset(index));
  FHV_TRY_VALUE(co_return, shard, co_await file::open_data_shard(get_root(), index));
  co_return co_await snapshot::execute_command(*shard, file::DescribeDataShard{min_offset});
}

// The newest shards are the likeliest to have room.
bool DataShards::start_descriptions() {
  for (auto index = static_cast<std::uint32_t>(shards_.size() - 1);
       index > 0 && description_count_ < kMaxDescriptionCount; --index) {
    const Shard& shard = shards_[index];
    if (!shard.status && !shard.is_describing && shard.retry_time <= get_time()) root_.spawn(describe_shard(index));
  }
  return description_count_ > 0;
}

Task<> DataShards::describe_shard(std::uint32_t index) {
  Shard& shard = shards_[index];
  const ScopedAmount description(description_count_, 1, changed_);
  shard.is_describing = true;
  const Result<file::DataShardStatus> status = co_await fetch_status(index);
  shard.is_describing = false;
  shard.retry_time = get_time() + kRetryDelay;
  if (status) shard.status = *status;
  if (has_room(shard) && shard.status->free_bytes < std::min(kMinFreeBytes, shard_size_)) shard.status.reset();
}

Task<Result<std::uint32_t>> DataShards::reserve_room(std::uint64_t byte_count) {
  const auto is_undescribed = [](const Shard& shard) { return shard.retry_time == Instant::min(); };
  start_descriptions();
  // It awaits one description of each shard, and not the repetitions for those that fail.
  while (choose_shard() == 0 && std::ranges::any_of(shards_ | std::views::drop(1), is_undescribed)) {
    if (start_descriptions()) co_await changed_.wait();
  }
  const std::uint32_t index = choose_shard();
  if (index == 0) {
    FHV_TRY(co_return, co_await add_shards());
    co_return root_.refuse_in_state("offload");
  }
  Shard& shard = shards_[index];
  ++shard.reservation_count;
  shard.last_turn = ++turn_;
  shard.status->allocated_bytes += byte_count;
  co_return index;
}

void DataShards::end_reservation(std::uint32_t index, std::uint64_t unused_bytes) {
  --shards_[index].reservation_count;
  record_freed_bytes(index, unused_bytes);
}

Task<Status> DataShards::add_shards() {
  const auto shard_count = static_cast<std::uint32_t>(shards_.size());
  const std::uint32_t growth_count = std::max(kMinGrowthCount, shard_count / kGrowthDivisor);
  const std::size_t unusable_count =
      std::ranges::count_if(shards_ | std::views::drop(1), [](const Shard& shard) { return !shard.status; });
  if (unusable_count >= kMaxUnusableCount + growth_count || shard_count == kMaxShardCount) {
    co_return make_error(ErrorCode::no_space,
                         "{} of {} data shards are unavailable or on full nodes, and the others are full",
                         unusable_count, shard_count - 1);
  }
  NodeContext& node = root_.get_node();
  const PropertyChange change{.min_shard_count = std::min(shard_count + growth_count, kMaxShardCount),
                              .expected_id = root_.get_configuration().volume};
  is_adding_shards_ = true;
  const auto updated = co_await update_volume(node.transport, root_.get_root_name(), change, node.self.name);
  is_adding_shards_ = false;
  FHV_TRY(co_return, updated);
  co_return Status();
}

// The owner's link already carries each written byte to the mirror, whose own outgoing link is idle.
Task<std::optional<SentBlob>> DataShards::send_from_mirror(SendBlobRequest request) {
  if (get_time() < mirror_retry_time_) co_return std::nullopt;
  const Configuration& configuration = root_.get_configuration();
  request.target = {configuration.volume, configuration.mirror.id, configuration.generation};
  Result<SentBlob> sent = co_await root_.get_node().transport.call(configuration.mirror.name, request, kSendOptions);
  if (sent) co_return std::move(*sent);
  unreported_blob_count_ += is_outcome_unknown(sent.error().code) ? 1 : 0;
  mirror_retry_time_ = get_time() + kRetryDelay;
  co_return std::nullopt;
}

Task<Result<SentBlob>> DataShards::send_blob(std::uint32_t index, ChangeRange range) {
  FHV_TRY_VALUE(co_return, min_offset, co_await load_min_offset(index));
  const SendBlobRequest request{.range = std::move(range), .shard_index = index, .min_offset = min_offset};
  Result<SentBlob> sent;
  if (std::optional<SentBlob> from_mirror = co_await send_from_mirror(request)) {
    sent = std::move(*from_mirror);
  } else {
    sent = co_await sender_.send_blob(request);
  }
  if (sent && sent->shard_error) {
    shards_[index].status.reset();
    shards_[index].retry_time = get_time() + kRetryDelay;
  }
  co_return sent;
}

void DataShards::record_freed_bytes(std::uint32_t index, std::uint64_t byte_count) {
  if (auto& status = shards_[index].status) status->allocated_bytes -= std::min(status->allocated_bytes, byte_count);
}

}  // namespace fhv
