// The root's records of its data shards: which has room, which holds a range of a blob, and what each has yet to free.

#include "base/try.h"
#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

// Consecutive blobs rotate over this many shards with room.
constexpr std::size_t kMaxCandidateCount = 64;
// Shards that have room by their size can lack it on their nodes. If this many do, a further one would lack it too.
constexpr std::size_t kMaxUnusableCount = 8;
// A count that is too low is harmless unless it is 0, since a gateway then lists and frees all releases.
constexpr std::size_t kMaxRecountedReleases = kMaxPageSize;

std::string make_release_key(std::uint32_t shard, ShardBlobId id) {
  return make_key(Table::releases, shard, id.generation) + format_number(id.sequence);
}

// Returns the data shards after known_data_shard_count that one command treats as new and empty.
std::vector<std::uint32_t> list_new_shards(Bucket& bucket) {
  const VolumeProperties& properties = bucket.get_transaction().get_properties();
  std::vector<std::uint32_t> shards;
  for (std::uint32_t shard = bucket.get_state().known_data_shard_count + 1;
       shard < count_shards(properties) && shards.size() < kMaxCandidateCount; ++shard) {
    if (has_shard_type(properties, shard, ShardType::data)) shards.push_back(shard);
  }
  return shards;
}

// Returns 0 for no data shard. Writes nothing.
Handled<std::uint32_t> draw_shard(Bucket& bucket, const AssignShard& command) {
  Transaction& transaction = bucket.get_transaction();
  std::vector<std::uint32_t> candidates;
  const std::string table = make_key(Table::available_shards);
  const std::size_t max_count = kMaxCandidateCount + std::min(command.avoided_shards.size(), kMaxCandidateCount);
  for (const KeyValue& entry : transaction.scan_keys(table, get_prefix_end(table), max_count)) {
    candidates.push_back(static_cast<std::uint32_t>(parse_number(std::string_view(entry.key).substr(1))));
  }
  std::ranges::copy(list_new_shards(bucket), std::back_inserter(candidates));
  const auto is_avoided = [&](std::uint32_t shard) { return std::ranges::count(command.avoided_shards, shard) != 0; };
  const std::size_t unusable_count = std::erase_if(candidates, is_avoided);
  // Every put takes the same number of sequences, so the sequence itself could select one candidate forever.
  const std::uint64_t draw = transaction.get_sequence() * 0x9e3779b97f4a7c15 >> 32;
  if (!candidates.empty()) return candidates[draw % candidates.size()];
  if (!command.may_overfill && unusable_count < kMaxUnusableCount) return std::unexpected(Outcome::shards_full);
  std::vector<std::uint32_t> shards = list_shard_indexes(transaction.get_properties(), ShardType::data);
  shards.insert(shards.begin(), 0);
  const std::uint32_t shard = shards[draw % shards.size()];
  return is_avoided(shard) ? 0 : shard;
}

ShardUsageRecord load_usage(Bucket& bucket, std::uint32_t shard) {
  return bucket.load<ShardUsageRecord>(make_key(Table::shard_usage, shard)).value_or(ShardUsageRecord{});
}

bool has_room(Bucket& bucket, const ShardUsageRecord& usage) {
  return !usage.is_reported_full && usage.assigned_bytes < get_shard_size(bucket.get_transaction().get_properties());
}

void replace_usage(Bucket& bucket, std::uint32_t shard, const ShardUsageRecord& previous,
                   const ShardUsageRecord& usage) {
  bucket.get_state().shard_bytes += usage.assigned_bytes - previous.assigned_bytes;
  bucket.store(make_key(Table::shard_usage, shard), usage);
  // An accepted loss can leave a full shard in the table.
  if (!has_room(bucket, usage)) {
    bucket.get_transaction().delete_key(make_key(Table::available_shards, shard));
  } else if (!has_room(bucket, previous)) {
    bucket.get_transaction().put_value(make_key(Table::available_shards, shard), {});
  }
}

}  // namespace

void change_shard_usage(Bucket& bucket, std::uint32_t shard, std::uint64_t added_bytes, std::uint64_t freed_bytes) {
  const ShardUsageRecord previous = load_usage(bucket, shard);
  ShardUsageRecord usage = previous;
  usage.assigned_bytes += added_bytes - std::min(freed_bytes, usage.assigned_bytes);
  replace_usage(bucket, shard, previous, usage);
}

bool needs_data_shard(Bucket& bucket, std::uint64_t size) {
  const VolumeProperties& properties = bucket.get_transaction().get_properties();
  if (size <= kMaxRootOnlySize || properties.is_kept_whole) return false;
  if (is_split(properties)) return true;
  // The allocated bytes omit reservations, and the difference is too low while releases are pending.
  const StateRecord& state = bucket.get_state();
  const std::uint64_t reserved_bytes = state.used_bytes - std::min(state.used_bytes, state.shard_bytes);
  return std::max(reserved_bytes, get_total_bytes(bucket.get_transaction())) >= get_shard_size(properties);
}

Handled<std::optional<ShardBlob>> choose_shard(Bucket& bucket, const AssignShard& command) {
  FHV_TRY_VALUE(return, shard, draw_shard(bucket, command));
  if (shard == 0) return std::nullopt;
  Transaction& transaction = bucket.get_transaction();
  for (const std::uint32_t new_shard : list_new_shards(bucket)) {
    transaction.put_value(make_key(Table::available_shards, new_shard), {});
    bucket.get_state().known_data_shard_count = new_shard;
  }
  return ShardBlob{shard, {transaction.get_generation(), transaction.get_sequence()}};
}

Handled<BlobReply> handle_command(Bucket& bucket, AssignShard& command) {
  FHV_TRY_VALUE(return, shard_blob, choose_shard(bucket, command));
  return BlobReply{.shard_blob = shard_blob,
                   .shard_size = command.may_overfill ? 0 : get_shard_size(bucket.get_transaction().get_properties()),
                   .counts_snapshots = true};
}

Handled<ReportShardUsage::Reply> handle_command(Bucket& bucket, ReportShardUsage& command) {
  const VolumeProperties& properties = bucket.get_transaction().get_properties();
  if (!has_shard_type(properties, command.shard, ShardType::data))
    return bucket.reject("shard {} is not a data shard", command.shard);
  const ShardUsageRecord previous = load_usage(bucket, command.shard);
  const ShardUsageRecord usage{
      .assigned_bytes = is_split(properties) ? command.used_bytes : previous.assigned_bytes,
      .is_reported_full = command.used_bytes + command.snapshot_bytes >= get_shard_size(properties)};
  replace_usage(bucket, command.shard, previous, usage);
  return ReportShardUsage::Reply{has_room(bucket, usage)};
}

Handled<ListRetainingShards::Reply> handle_command(Bucket& bucket, ListRetainingShards& command) {
  Transaction& transaction = bucket.get_transaction();
  const std::vector<KeyValue> rows = transaction.scan_keys(make_key(Table::shard_usage, command.first_shard),
                                                           get_prefix_end(make_key(Table::shard_usage)), kMaxPageSize);
  ListRetainingShards::Reply reply;
  for (const KeyValue& row : rows) {
    const auto shard = static_cast<std::uint32_t>(parse_number(std::string_view(row.key).substr(1)));
    const ShardUsageRecord usage = bucket.parse<ShardUsageRecord>(row.value).value_or(ShardUsageRecord{});
    if (usage.is_reported_full && usage.assigned_bytes < get_shard_size(transaction.get_properties()))
      reply.shards.push_back(shard);
    if (rows.size() == kMaxPageSize) reply.next_shard = shard + 1;
  }
  return reply;
}

Handled<std::optional<ShardSegment>> attach_or_redirect(Bucket& bucket, const ExtentRange& range) {
  if (range.length == 0) return std::nullopt;
  Transaction& transaction = bucket.get_transaction();
  std::vector<KeyValue> entries;
  if (is_sharded(transaction.get_properties())) {
    entries = transaction.scan_keys(make_key(Table::locations, range.object, range.offset + 1),
                                    get_prefix_end(make_key(Table::locations, range.object)), 1);
  }
  const auto location = entries.empty() ? std::nullopt : bucket.parse<LocationRecord>(entries.front().value);
  const std::uint64_t end = location ? parse_number(std::string_view(entries.front().key).substr(9)) : 0;
  if (!location || end - location->length >= range.offset + range.length) {
    if (auto attached = attach_chunk(bucket, range); !attached) return std::unexpected(attached.error());
    return std::nullopt;
  }
  const std::uint64_t start = end - location->length;
  if (range.offset < start || range.offset + range.length > end) {
    return bucket.reject("{} bytes at offset {} are not within one part", range.length, range.offset);
  }
  transaction.charge_bandwidth(range.length);
  return ShardSegment{location->blob, {range.offset - start, range.length}};
}

std::size_t release_locations(Bucket& bucket, const ExtentRange& range, std::size_t max_count) {
  Transaction& transaction = bucket.get_transaction();
  if (range.length == 0 || !is_sharded(transaction.get_properties())) return 0;
  const std::vector<KeyValue> entries =
      transaction.scan_keys(make_key(Table::locations, range.object, range.offset + 1),
                            make_key(Table::locations, range.object, range.offset + range.length + 1), max_count);
  for (const KeyValue& entry : entries) {
    const auto location = bucket.parse<LocationRecord>(entry.value);
    if (!location) continue;
    transaction.delete_key(entry.key);
    bucket.store(make_release_key(location->blob.shard, location->blob.id), *location);
    bucket.get_state().release_count += 1;
  }
  return entries.size();
}

Handled<Releases> handle_command(Bucket& bucket, ListReleases& command) {
  Releases releases{.last_restore = bucket.get_state().last_restore};
  for (const KeyValue& entry :
       bucket.get_transaction().scan_keys(make_key(Table::releases, command.first_shard),
                                          get_prefix_end(make_key(Table::releases)), kMaxReleaseCount)) {
    const auto release = bucket.parse<LocationRecord>(entry.value);
    if (!release || (!releases.ids.empty() && release->blob.shard != releases.shard)) break;
    releases.shard = release->blob.shard;
    releases.ids.push_back(release->blob.id);
  }
  return releases;
}

Handled<NoReply> handle_command(Bucket& bucket, ConfirmReleases& command) {
  const auto& [shard, ids, last_restore] = command.releases;
  if (ids.size() > kMaxReleaseCount) {
    return bucket.reject("cannot confirm {} releases at once; the limit is {}", ids.size(), kMaxReleaseCount);
  }
  if (!ids.empty() && last_restore != bucket.get_state().last_restore) return std::unexpected(Outcome::restored);
  std::uint64_t& release_count = bucket.get_state().release_count;
  std::uint64_t freed_bytes = 0;
  for (const ShardBlobId id : ids) {
    const auto release = bucket.load<LocationRecord>(make_release_key(shard, id));
    if (!release) continue;
    bucket.get_transaction().delete_key(make_release_key(shard, id));
    release_count -= std::min<std::uint64_t>(release_count, 1);
    freed_bytes += release->length;
  }
  if (freed_bytes != 0 && !is_split(bucket.get_transaction().get_properties()))
    change_shard_usage(bucket, shard, 0, freed_bytes);
  if (ids.empty()) {
    // An accepted loss can leave a count that differs from the table.
    const std::string table = make_key(Table::releases);
    release_count = bucket.get_transaction().scan_keys(table, get_prefix_end(table), kMaxRecountedReleases).size();
  }
  return {};
}

Handled<ListShardBlobs::Reply> handle_command(Bucket& bucket, ListShardBlobs& command) {
  const std::uint32_t shard = get_shard_index(bucket.get_transaction().get_properties());
  const bool lists_own = command.lists_pinned || is_data_shard(bucket.get_transaction().get_properties());
  const std::string table = make_key(lists_own ? Table::shard_blobs : Table::locations);
  const std::vector<KeyValue> entries =
      bucket.get_transaction().scan_keys(table + command.cursor, get_prefix_end(table), kMaxPageSize);
  ListShardBlobs::Reply reply;
  for (const KeyValue& entry : entries) {
    if (lists_own) {
      const std::string_view id = std::string_view(entry.key).substr(1);
      reply.blobs.push_back({shard, {parse_number(id), parse_number(id.substr(sizeof(Generation)))}});
    } else if (const auto location = bucket.parse<LocationRecord>(entry.value)) {
      reply.blobs.push_back(location->blob);
    }
  }
  if (entries.size() == kMaxPageSize) reply.next_cursor = entries.back().key.substr(1) + '\0';
  return reply;
}

}  // namespace fhv::bucket
