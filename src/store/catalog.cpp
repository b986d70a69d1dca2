#include "store/catalog.h"

#include "base/log.h"
#include "base/try.h"
#include "store/layer_merge.h"
#include "store/merge_steps.h"
#include "store/snapshots.h"

namespace fhv::store {
namespace {

// Part of the stored format: append only.
struct StoredMutation {
  Mutation mutation;  // In the form of a log record.
  Position data_position = 0;
  WriteChecksums checksums;
};
struct StoredCopy {
  static constexpr std::size_t kBaseFieldCount = 6;
  ContentSummary content;
  Sequence applied = 0;
  Sequence tombstone_horizon = 0;
  std::vector<Gap> gaps;
  std::vector<StoredMutation> tail;
  std::vector<Extent> deferred_punches;  // Since format 2.
  Sequence snapshot_stamp = 0;
  std::vector<Layer> layers;
  std::vector<Extent> deferred_writes;  // Apart from the punches, which an earlier release would take them for.
};

Bytes encode_copy(const Copy& copy) {
  StoredCopy stored{copy.content, copy.state.applied, copy.state.tombstone_horizon, copy.state.gaps};
  for (const Extent& extent : copy.punches.get_extents())
    (extent.is_allocated() ? stored.deferred_writes : stored.deferred_punches).push_back(extent);
  stored.snapshot_stamp = copy.state.snapshots.stamp;
  stored.layers.assign(copy.layers.get_all().begin(), copy.layers.get_all().end());
  ByteChain data;
  for (std::size_t index = 0; index < copy.state.tail.size(); ++index) {
    const TailData& tail_data = copy.tail_data[index];
    stored.tail.push_back({copy.state.tail[index], tail_data.pin.get_range().position, tail_data.checksums});
    for (Operation& operation : stored.tail.back().mutation.operations) detach_extent_data(operation, data);
  }
  return encode(stored);
}

bool is_valid_operation(const Operation& operation) {
  if (is_snapshot_set_operation(operation)) return decode_snapshot_sequences(operation.data).has_value();
  if (operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key) return true;
  const bool has_no_data = operation.type == Operation::Type::punch_extent ||
                           operation.type == Operation::Type::lose_extent ||
                           (is_remote_extent(operation) && has_valid_descriptor(operation));
  const std::uint64_t length = has_no_data ? operation.length : get_extent_size(operation);
  return (has_no_data || (operation.type == Operation::Type::write_extent && length <= kMaxMutationSize)) &&
         operation.offset <= kMaxObjectSize && length <= kMaxObjectSize - operation.offset;
}

bool has_expired_tombstones(const Copy& copy) {
  const Sequence lowest = copy.content.lowest_queued_stamp;
  return copy.state.gaps.empty() && !copy.state.is_punching && !copy.state.is_merging_layers &&
         lowest <= copy.state.tombstone_horizon && lowest != std::numeric_limits<Sequence>::max();
}

}  // namespace

std::vector<ContentSummary*> Copy::list_contents() {
  std::vector<ContentSummary*> contents{&content};
  for (Layer& layer : layers.get_all()) contents.push_back(&layer.content);
  return contents;
}

void Copy::update_byte_counts() {
  state.snapshot_bytes = 0;
  state.extent_bytes = content.allocated_bytes - content.key_bytes;
  state.remote_bytes = state.remote_head_bytes = content.remote_bytes;
  for (const Layer& layer : layers.get_all()) {
    state.snapshot_bytes += layer.content.allocated_bytes;
    state.extent_bytes += layer.content.allocated_bytes - layer.content.key_bytes;
    state.remote_bytes += layer.content.remote_bytes;
  }
  state.allocated_bytes = content.allocated_bytes + state.snapshot_bytes;
}

Result<std::vector<CopyId>> decode_copy_ids(std::string_view value) {
  FHV_TRY_VALUE(return, stored, decode<StoredCopy>(value));
  std::vector<CopyId> ids{stored.content.id};
  for (const Layer& layer : stored.layers) ids.push_back(layer.content.id);
  return ids;
}

Result<CheckpointRecord> Catalog::load() {
  const auto value = table_.find_value(IndexKey(KeyKind::checkpoint, {}));
  Result<CheckpointRecord> checkpoint = make_error(ErrorCode::corrupt, "the store index has no checkpoint");
  if (value) checkpoint = decode<CheckpointRecord>(*value);
  if (const Status status = table_.take_status(); !status) return std::unexpected(status.error());
  if (!checkpoint) return checkpoint;
  checkpoint_ = *checkpoint;
  index_.get_segment_usage().load(checkpoint_.number);
  // Reads every value, so that damage fails the start.
  for (Table::Cursor cursor(table_, get_key_range(KeyKind::metadata)); cursor.is_valid(); cursor.advance())
    has_metadata_ = true;
  for (Table::Cursor cursor(table_, get_key_range(KeyKind::dropped_copy)); cursor.is_valid(); cursor.advance()) {
    dropped_copies_.emplace(get_key_number(cursor.get_key(), 0), checkpoint_.number);
  }
  const Status status = load_copies();
  return make_result(status ? table_.take_status() : status, checkpoint_);
}

Result<std::map<std::string, Bytes>> Catalog::load_metadata() {
  std::map<std::string, Bytes> values;
  for (Table::Cursor cursor(table_, get_key_range(KeyKind::metadata)); cursor.is_valid(); cursor.advance())
    values.emplace(get_key_text(cursor.get_key(), 0), Bytes::copy_from(cursor.get_value()));
  return make_result(table_.take_status(), std::move(values));
}

Result<std::optional<Bytes>> Catalog::find_metadata(const std::string& key) {
  std::optional<Bytes> value;
  if (const auto found = table_.find_value(IndexKey(KeyKind::metadata, {}, key))) value = Bytes::copy_from(*found);
  return make_result(table_.take_status(), std::move(value));
}

Status Catalog::load_copies() {
  for (Table::Cursor cursor(table_, get_key_range(KeyKind::copy)); cursor.is_valid(); cursor.advance()) {
    Result<StoredCopy> stored = decode<StoredCopy>(cursor.get_value());
    if (!stored) return std::unexpected(stored.error());
    const VolumeId volume{get_key_number(cursor.get_key(), 0)};
    Copy& copy = copies_[volume];
    copy.content = stored->content;
    copy.state = {
        stored->applied, {}, std::move(stored->gaps), stored->tombstone_horizon, copy.content.allocated_bytes};
    for (StoredMutation& entry : stored->tail)
      push_mutation(copy, std::move(entry.mutation), entry.data_position, std::move(entry.checksums));
    for (const auto* extents : {&stored->deferred_writes, &stored->deferred_punches}) {
      for (const Extent& extent : *extents) copy.punches.defer_extent(index_.get_segment_usage(), extent);
    }
    copy.layers = Layers(std::move(stored->layers));
    copy.state.snapshots = {stored->snapshot_stamp, copy.layers.get_snapshots()};
    update_state(volume, copy);
    for (const ContentSummary* content : copy.list_contents()) live_copies_.insert(content->id);
  }
  return {};
}

std::uint64_t Catalog::save(Position replay_start, SegmentId next_bulk_segment, std::optional<Position> recovered_end) {
  for (auto& [volume, copy] : copies_) {
    if (!std::exchange(copy.is_dirty, false)) continue;
    table_.put_value(IndexKey(KeyKind::copy, {volume.value}), encode_copy(copy).view());
  }
  if (!recovered_end && replay_start == checkpoint_.replay_start) recovered_end = checkpoint_.recovered_end;
  checkpoint_ = {checkpoint_.number + 1, replay_start, checkpoint_.next_copy_id, next_bulk_segment, recovered_end};
  index_.get_extent_index().save_pages();
  index_.get_segment_usage().save(checkpoint_.number);
  table_.put_value(IndexKey(KeyKind::checkpoint, {}), encode(checkpoint_).view());
  return checkpoint_.number;
}

const Copy& Catalog::get_copy(VolumeId volume) const {
  static const Copy empty_copy;
  const auto found = copies_.find(volume);
  return found == copies_.end() ? empty_copy : found->second;
}

Copy& Catalog::modify_copy(VolumeId volume) {
  Copy& copy = copies_[volume];
  if (copy.content.id == 0) copy.content.id = allocate_copy_id();
  copy.is_dirty = true;
  return copy;
}

void Catalog::push_mutation(Copy& copy, Mutation mutation, Position data_position, WriteChecksums checksums) {
  const StreamRange data{data_position, get_extent_size(mutation)};
  if (data.length > 0) log_data_end_ = std::max(log_data_end_, data.position + data.length);
  copy.tail_data.push_back({{index_.get_segment_usage(), data}, std::move(checksums)});
  copy.state.tail.push_back(std::move(mutation));
}

CopyId Catalog::allocate_copy_id() {
  live_copies_.insert(checkpoint_.next_copy_id);
  return checkpoint_.next_copy_id++;
}

void Catalog::update_snapshots(Copy& copy, const Operation& operation, Sequence stamp) {
  if (!is_snapshot_set_operation(operation) || stamp < copy.state.snapshots.stamp) return;
  copy.state.snapshots = {stamp, decode_snapshot_sequences(operation.data).value()};
  copy.layers.change_snapshots(copy.state.snapshots.sequences, [this] { return allocate_copy_id(); });
  add_change_intervals(copy.content.change_intervals, copy.state.snapshots.sequences, copy.content.highest_stamp,
                       [this] { return checkpoint_.next_copy_id++; });
}

void Catalog::drop_entries(CopyId id) {
  dropped_copies_.emplace(id, checkpoint_.number + 1);
  table_.put_value(IndexKey(KeyKind::dropped_copy, {id}), {});
}

void Catalog::drop_change_intervals(Copy& copy, std::size_t count) {
  ChangeIntervals& intervals = copy.content.change_intervals;
  for (const ChangeInterval& interval : std::span(intervals).first(count)) {
    if (interval.was_written) drop_entries(interval.id);
  }
  intervals.erase(intervals.begin(), intervals.begin() + static_cast<std::ptrdiff_t>(count));
}

void Catalog::update_state(VolumeId volume, Copy& copy) {
  const std::uint64_t old_snapshot_bytes = copy.state.snapshot_bytes;
  copy.update_byte_counts();
  // A loaded copy stays as it is stored.
  if (copy.is_dirty) drop_change_intervals(copy, count_obsolete_intervals(copy.content.change_intervals, copy.state));
  copy.state.is_overwriting = copy.punches.has_writes();
  copy.state.is_merging_layers = copy.layers.has_deleted_layer();
  if (copy.state.snapshot_bytes != old_snapshot_bytes) layer_checkpoint_number_ = get_next_checkpoint_number();
  if (copy.state.is_punching != copy.punches.is_empty()) return;
  copy.state.is_punching = !copy.punches.is_empty();
  if (copy.state.is_punching) {
    punching_volumes_.push_back(volume);
    punch_deferred_.notify_all();
  } else {
    std::erase(punching_volumes_, volume);
  }
}

Status Catalog::execute_record(LogRecord&& record, Position data_position) {
  const bool is_valid = std::visit(
      [&]<typename Record>(Record& alternative) {
        if constexpr (std::is_same_v<Record, AppendRecord>) {
          return execute(alternative, data_position);
        } else {
          return execute(alternative);
        }
      },
      record);
  if (is_valid) return index_.take_status();
  return make_error(ErrorCode::invalid_argument, "the log record of type {} before position {} violates a precondition",
                    record.index(), data_position);
}

bool Catalog::execute(AppendRecord& record, Position data_position) {
  Copy& copy = modify_copy(record.volume);
  if (record.mutation.sequence != copy.state.get_last_sequence() + 1 ||
      !std::ranges::all_of(record.mutation.operations, is_valid_operation)) {
    return false;
  }
  push_mutation(copy, std::move(record.mutation), data_position, std::move(record.checksums));
  return true;
}

bool Catalog::execute(const ApplyRecord& record) {
  Copy& copy = modify_copy(record.volume);
  CopyState& state = copy.state;
  if (record.through > state.get_last_sequence()) return false;
  copy.punches.renew_budget();
  for (; state.applied < record.through; ++state.applied) {
    Position position = copy.tail_data.front().pin.get_range().position;
    std::span<const std::uint32_t> checksums = copy.tail_data.front().checksums;
    for (const Operation& operation : state.tail.front().operations) {
      update_snapshots(copy, operation, state.applied + 1);
      index_.store_operation(copy.content, copy.layers, copy.punches, operation, state.applied + 1, position,
                             checksums);
      position += get_extent_size(operation);
    }
    state.tail.pop_front();
    copy.tail_data.pop_front();
  }
  update_state(record.volume, copy);
  return true;
}

bool Catalog::execute(const TruncateRecord& record) {
  Copy& copy = modify_copy(record.volume);
  if (record.last_kept < copy.state.applied) return false;
  while (copy.state.get_last_sequence() > record.last_kept) {
    copy.state.tail.pop_back();
    copy.tail_data.pop_back();
  }
  copy.prefetched_sequence = std::min(copy.prefetched_sequence, record.last_kept);
  return true;
}

bool Catalog::execute(const SkipRecord& record) {
  CopyState& state = modify_copy(record.volume).state;
  if (!state.tail.empty() || record.through <= state.applied) return false;
  state.gaps.push_back({.after = state.applied, .through = record.through});
  state.applied = record.through;
  return true;
}

bool Catalog::execute(GapsRecord& record) {
  modify_copy(record.volume).state.gaps = std::move(record.gaps);
  return true;
}

bool Catalog::execute(const HorizonRecord& record) {
  Sequence& horizon = modify_copy(record.volume).state.tombstone_horizon;
  horizon = std::max(horizon, record.horizon);
  return true;
}

bool Catalog::execute(const MergeRecord& record) {
  if (record.data_position > kMaxObjectSize ||
      !std::ranges::all_of(record.changes, is_valid_operation, &Change::operation)) {
    return false;
  }
  Copy& copy = modify_copy(record.volume);
  copy.punches.renew_budget();
  for (const auto& [stamp, operation] : record.changes) update_snapshots(copy, operation, stamp);
  index_.store_changes(copy.content, copy.layers, copy.punches, record.changes, record.data_position);
  update_state(record.volume, copy);
  return true;
}

void Catalog::adopt_keys(VolumeId volume, KeyRun keys) {
  Copy& copy = modify_copy(volume);
  index_.adopt_keys(copy.content, std::move(keys));
  update_state(volume, copy);
}

bool Catalog::execute(const DropRecord& record) {
  Copy& copy = modify_copy(record.volume);
  drop_change_intervals(copy, copy.content.change_intervals.size());
  for (const ContentSummary* content : copy.list_contents()) {
    live_copies_.erase(content->id);
    drop_entries(content->id);
  }
  copies_.erase(record.volume);
  std::erase(punching_volumes_, record.volume);
  table_.delete_key(IndexKey(KeyKind::copy, {record.volume.value}));
  return true;
}

bool Catalog::execute(const RenameRecord& record) {
  if (record.volume == record.target || !modify_copy(record.volume).state.tail.empty()) return false;
  if (copies_.contains(record.target)) execute(DropRecord{record.target});
  auto entry = copies_.extract(record.volume);
  entry.key() = record.target;
  copies_.insert(std::move(entry));
  std::ranges::replace(punching_volumes_, record.volume, record.target);
  table_.delete_key(IndexKey(KeyKind::copy, {record.volume.value}));
  return true;
}

bool Catalog::execute(const MetadataRecord& record) {
  has_metadata_ = true;
  table_.put_value(IndexKey(KeyKind::metadata, {}, record.key), record.value.view());
  return true;
}

std::optional<CopyId> Catalog::find_dropped_copy(std::uint64_t committed_number) const {
  for (const auto& [copy, number] : dropped_copies_) {
    if (number <= committed_number) return copy;
  }
  return std::nullopt;
}

bool Catalog::has_uncommitted_drop(std::uint64_t committed_number) const {
  return std::ranges::any_of(dropped_copies_, [&](const auto& entry) { return entry.second > committed_number; });
}

void Catalog::forget_dropped_copy(CopyId copy) {
  dropped_copies_.erase(copy);
  table_.delete_key(IndexKey(KeyKind::dropped_copy, {copy}));
}

std::shared_ptr<const MergeToken> Catalog::start_merge(VolumeId volume) {
  std::shared_ptr<MergeToken>& token = merge_tokens_[volume];
  if (!token) token = std::make_shared<MergeToken>();
  return token;
}

void Catalog::discard_merges(VolumeId volume) {
  if (const auto node = merge_tokens_.extract(volume)) node.mapped()->is_discarded = true;
}

void Catalog::prefetch_punch_step() {
  if (!has_deferred_punches()) return;
  const Copy& copy = get_copy(punching_volumes_.front());
  copy.punches.prefetch_step(index_.get_extent_index(), copy.content.id, copy.layers);
}

Status Catalog::run_punch_step() {
  const VolumeId volume = punching_volumes_.front();
  punching_volumes_.pop_front();
  punching_volumes_.push_back(volume);
  Copy& copy = modify_copy(volume);
  copy.content.add_growth(copy.punches.run_step(index_.get_extent_index(), copy.content.id, copy.layers));
  update_state(volume, copy);
  return index_.take_status();
}

Result<ChangeRange> Catalog::complete_punches(VolumeId volume, ChangeRange range) {
  if (!get_copy(volume).state.is_punching) return range;
  Copy& copy = modify_copy(volume);
  copy.content.add_growth(copy.punches.complete_prefix(index_.get_extent_index(), copy.content.id, copy.layers, range));
  update_state(volume, copy);
  return make_result(index_.take_status(), std::move(range));
}

std::vector<VolumeId> Catalog::find_deleted_layers() const {
  std::vector<VolumeId> volumes;
  for (const auto& [volume, copy] : copies_) {
    if (copy.state.is_merging_layers) volumes.push_back(volume);
  }
  return volumes;
}

void Catalog::prefetch_deleted_layer(VolumeId volume) {
  const Copy& copy = get_copy(volume);
  if (copy.state.is_merging_layers) prefetch_layer_merge_step(index_, copy.content, copy.layers);
}

Result<bool> Catalog::merge_deleted_layer(VolumeId volume) {
  if (!get_copy(volume).state.is_merging_layers) return false;
  Copy& copy = modify_copy(volume);
  FHV_TRY_VALUE(return, is_empty, run_layer_merge_step(index_, copy.content, copy.layers));
  if (is_empty) {
    const Layer& layer = copy.layers.get_deleted_layer();
    // The tombstones that stayed because they followed the oldest snapshot have left the queue.
    if (&layer == &copy.layers.get_all().front() && layer.snapshot < copy.state.tombstone_horizon) {
      index_.queue_tombstone(copy.content, {Operation::Type::punch_extent, {}, kDiskObject, 0, kMaxObjectSize},
                             layer.snapshot);
    }
    live_copies_.erase(layer.content.id);
    copy.layers.remove_deleted_layer();
  }
  layer_checkpoint_number_ = get_next_checkpoint_number();
  update_state(volume, copy);
  return true;
}

std::vector<VolumeId> Catalog::find_expired_tombstones() const {
  std::vector<VolumeId> volumes;
  for (const auto& [volume, copy] : copies_) {
    if (has_expired_tombstones(copy)) volumes.push_back(volume);
  }
  return volumes;
}

void Catalog::prefetch_tombstones(VolumeId volume) {
  const Copy& copy = get_copy(volume);
  if (has_expired_tombstones(copy)) index_.prefetch_tombstones(copy.content, copy.layers, copy.state.tombstone_horizon);
}

Result<bool> Catalog::remove_tombstones(VolumeId volume) {
  const auto token = merge_tokens_.find(volume);
  const bool is_merging = token != merge_tokens_.end() && token->second.use_count() > 1;
  if (is_merging || !has_expired_tombstones(get_copy(volume))) return false;
  Copy& copy = modify_copy(volume);
  index_.remove_tombstones(copy.content, copy.layers, copy.state.tombstone_horizon);
  return make_result(index_.take_status(), true);
}

}  // namespace fhv::store
