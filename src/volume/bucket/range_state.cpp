// A range's bounds and fill, their repair, and the root's directory of them.

#include "ownership/shards.h"
#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

// Longer than a gateway takes to prepare every range shard.
constexpr std::uint64_t kClosingTimeoutMs = 30'000;

// The store scans only forwards, so this bisects each byte of the key. No probe repeats a range that was found empty.
std::string find_last_key(Bucket& bucket, const KeyBounds& bounds) {
  std::string key = find_first_key(bucket, bounds.start, bounds.end).value_or("");
  std::string end = bounds.end;
  for (std::size_t position = 0; position <= key.size() && !key.empty(); ++position) {
    const auto get_byte = [&] { return position < key.size() ? static_cast<std::uint8_t>(key[position]) : 0; };
    // The first probe ends the search at a byte that all remaining keys share.
    for (int probe = get_byte() + 1, limit = 256; probe < limit; probe = (get_byte() + 1 + limit) / 2) {
      std::string start = key.substr(0, position) + static_cast<char>(probe);
      if (std::optional<std::string> found = find_first_key(bucket, start, end)) {
        key = std::move(*found);
      } else {
        end = std::min(end, start);
        limit = probe;
      }
    }
  }
  return key;
}

// Returns the parts of `bounds` below and above `kept`.
std::vector<KeyBounds> subtract_bounds(const KeyBounds& bounds, const KeyBounds& kept) {
  std::vector<KeyBounds> parts{bounds};
  if (!kept.is_empty())
    parts = {{bounds.start, std::min(bounds.end, kept.start)}, {std::max(bounds.start, kept.end), bounds.end}};
  std::erase_if(parts, std::mem_fn(&KeyBounds::is_empty));
  return parts;
}

}  // namespace

const RangeState& Bucket::get_range() {
  if (!range_) range_ = load<RangeRecord>(make_key(Table::range));
  if (!range_)
    range_.emplace().state.bounds = has_parent(transaction_.get_properties()) ? KeyBounds() : make_full_bounds();
  return range_->state;
}

bool Bucket::are_bounds_confirmed() {
  return !is_split(transaction_.get_properties()) || get_range().loss_generation == transaction_.get_loss_generation();
}

bool Bucket::serves_key(std::string_view key) {
  // The reader of a snapshot has compared all ranges, and knows whether the outgoing slice was accepted.
  if (transaction_.is_snapshot_selected())
    return get_range().bounds.contains(key) || get_range().outgoing.contains(key);
  return !is_split(transaction_.get_properties()) ||
         (are_bounds_confirmed() && !get_range().is_deleted && get_range().bounds.contains(key));
}

std::uint64_t get_fixed_bytes(Bucket& bucket) {
  const std::uint64_t allocated_bytes = bucket.get_transaction().get_allocated_bytes();
  return allocated_bytes - std::min(allocated_bytes, bucket.get_state().movable_bytes.value_or(0));
}

// The fixed bytes count for at most half of the shard size.
std::uint64_t get_split_size(Bucket& bucket) {
  const std::uint64_t shard_size = get_shard_size(bucket.get_transaction().get_properties());
  return shard_size - std::min(get_fixed_bytes(bucket), shard_size / 2);
}

std::uint64_t get_total_bytes(const Transaction& transaction) {
  return transaction.get_allocated_bytes() + transaction.get_snapshot_bytes();
}

// The lower limit spares a range that is full of fixed bytes, or of the versions of one key, a copy per snapshot.
bool needs_evacuation(const Transaction& transaction) {
  const std::uint64_t snapshot_bytes = transaction.get_snapshot_bytes();
  if (snapshot_bytes == 0 || transaction.get_properties().is_kept_whole) return false;
  const std::uint64_t shard_size = get_shard_size(transaction.get_properties());
  return snapshot_bytes >= shard_size / 8 && get_total_bytes(transaction) >= shard_size + shard_size / 2;
}

bool is_overfull(Bucket& bucket) {
  const RangeStatus status = describe_range(bucket);
  return status.fill_percent >= 100 || status.needs_evacuation;
}

RangeStatus describe_range(Bucket& bucket) {
  const Transaction& transaction = bucket.get_transaction();
  const VolumeProperties& properties = transaction.get_properties();
  const StateRecord& state = bucket.get_state();
  const SplitState split = state.split.value_or(SplitState{});
  const std::uint64_t now_ms = bucket.get_time_ms();
  RangeStatus status{
      .state = bucket.get_range(),
      .position = {transaction.get_generation(), transaction.get_sequence()},
      .loss_generation = is_split(properties) ? transaction.get_loss_generation() : Generation{},
      .object_count = state.object_count,
      .fill_percent = std::max(100 * state.movable_bytes.value_or(0) / get_split_size(bucket),
                               100 * state.object_count / get_split_object_count(get_shard_size(properties))),
      .ms_since_arrival = now_ms - std::min(now_ms, split.arrival_ms),
      .needs_recount = needs_recount(bucket),
      .has_space = transaction.get_free_bytes() >= std::min(get_shard_size(properties) / 2, kGiB),
      .closing_attempt = split.closing_attempt,
      .is_closed = state.is_closed || bucket.get_range().is_deleted,
      .needs_evacuation = needs_evacuation(transaction),
      .is_reusable = get_total_bytes(transaction) < get_shard_size(properties) / 2};
  if (!has_range_shards(properties)) return status;
  status.is_closing_abandoned = split.closing_attempt && now_ms >= split.closing_ms + kClosingTimeoutMs;
  status.has_unpublished_settings = split.published_settings_epoch < get_settings_epoch(bucket);
  status.is_metered = bucket.is_metered();
  status.needs_recall = status.is_metered && split.recalled_quota != properties.size_bytes;
  return status;
}

std::optional<std::string> find_first_key(Bucket& bucket, std::string_view start, std::string_view end) {
  std::optional<std::string> key;
  for (const Table table : kObjectTables) {
    const std::vector<KeyValue> rows =
        bucket.get_transaction().scan_keys(make_key(table, start), make_key(table, key ? *key : end), 1);
    if (!rows.empty()) key = get_object_key(rows.front().key);
  }
  return key;
}

bool has_object(Bucket& bucket, const KeyBounds& bounds) {
  return find_first_key(bucket, bounds.start, bounds.end).has_value();
}

Handled<RangeStatus> handle_command(Bucket& bucket, DescribeRange&) { return describe_range(bucket); }

Handled<KeyBounds> handle_command(Bucket& bucket, FindBounds&) { return bucket.get_range().bounds; }

Handled<FindLastKey::Reply> handle_command(Bucket& bucket, FindLastKey& command) {
  const KeyBounds& bounds = bucket.get_range().bounds;
  FindLastKey::Reply reply{find_last_key(bucket, bounds)};
  if (command.previous_key.empty()) return reply;
  const std::string start = make_key(Table::objects, std::max(bounds.start, get_next_key(command.previous_key)));
  reply.appended_count =
      bucket.get_transaction().scan_keys(start, make_key(Table::objects, bounds.end), kMaxAppendedCount).size();
  return reply;
}

Handled<RangeStatus> handle_command(Bucket& bucket, FenceRange& command) {
  const Transaction& transaction = bucket.get_transaction();
  if (!has_parent(transaction.get_properties())) {
    if (bucket.get_range().is_fenced() && !command.restarts) return describe_range(bucket);
    command.epoch = {transaction.get_generation(), transaction.get_sequence()};
  }
  if (command.epoch > bucket.get_range().fence) bucket.edit_range().fence = command.epoch;
  return describe_range(bucket);
}

Handled<RangeStatus> handle_command(Bucket& bucket, SetBounds& command) {
  const RangeState& range = bucket.get_range();
  if (range.is_deleted || !range.is_fenced() || range.fence != command.epoch ||
      command.loss_generation != bucket.get_transaction().get_loss_generation())
    return describe_range(bucket);
  // A loss can have restored records anywhere. The others spare the scan of their tombstones.
  std::vector<KeyBounds> held = range.stale;
  held.insert(held.end(), {range.bounds, range.outgoing, range.incoming});
  if (!bucket.are_bounds_confirmed()) held = {make_full_bounds()};
  std::vector<KeyBounds> stale;
  for (const KeyBounds& bounds : held)
    std::ranges::move(subtract_bounds(bounds, command.bounds), std::back_inserter(stale));
  bucket.edit_range() = {.bounds = std::move(command.bounds),
                         .version = {command.epoch},
                         .fence = command.epoch,
                         .loss_generation = command.loss_generation,
                         .stale = std::move(stale)};
  // A loss can leave departures without their arrivals. Every range starts again from what it holds, and from a recall.
  SplitState& split = bucket.get_split_state();
  split.departed_bytes = split.departed_object_count = 0;
  split.arrival_ms = bucket.get_time_ms();
  split.recalled_quota.reset();
  if (bucket.get_state().allowance) bucket.get_state().is_allowance_suspended = true;
  return describe_range(bucket);
}

Handled<RangeStatus> handle_command(Bucket& bucket, PublishRange& command) {
  const std::string key = make_key(Table::ranges, command.entry.shard);
  const auto stored = bucket.load<DirectoryRecord>(key);
  if (!stored || stored->entry.version <= command.entry.version)
    bucket.store(key, DirectoryRecord{.entry = std::move(command.entry)});
  return describe_range(bucket);
}

Handled<ListRanges::Reply> handle_command(Bucket& bucket, ListRanges& command) {
  ListRanges::Reply reply;
  for (const KeyValue& row : bucket.get_transaction().scan_keys(
           make_key(Table::ranges, command.first_shard), get_prefix_end(make_key(Table::ranges)), kMaxPageSize)) {
    if (auto record = bucket.parse<DirectoryRecord>(row.value)) reply.entries.push_back(std::move(record->entry));
  }
  return reply;
}

Handled<RangeStatus> handle_command(Bucket& bucket, RecordProgress& command) {
  const RangeState& range = bucket.get_range();
  if (command.published_version == range.version) bucket.edit_range().is_published = true;
  if (command.ends_split) bucket.edit_range().is_splitting = false;
  if (command.requested_range_shard_count > range.requested_range_shard_count)
    bucket.edit_range().requested_range_shard_count = command.requested_range_shard_count;
  if (command.suspends_grants) suspend_grants(bucket);
  SplitState& split = bucket.get_split_state();
  split.published_settings_epoch = std::max(split.published_settings_epoch, command.published_settings_epoch);
  if (command.recall && command.recall->epoch == range.version.epoch) {
    if (!split.recalled_quota) recount_allowances(bucket);
    split.recalled_quota = command.recall->quota;
  }
  return describe_range(bucket);
}

}  // namespace fhv::bucket
