#include "support/memory_store.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/try.h"
#include "store/snapshots.h"
#include "store/space.h"

namespace fhv {
namespace {

void check_operation(const Operation& operation) {
  if (is_key_operation(operation)) {
    FHV_CHECK(operation.key.size() <= kMaxKeySize && operation.data.size() <= kMaxValueSize);
    return;
  }
  const std::uint64_t length = operation.data.empty() ? operation.length : operation.data.size();
  FHV_CHECK(!is_remote_extent(operation) || has_valid_descriptor(operation));
  FHV_CHECK(operation.offset <= kMaxObjectSize && length <= kMaxObjectSize - operation.offset);
}

std::unexpected<Error> make_corruption_error(VolumeId volume) {
  return make_error(ErrorCode::corrupt, "injected checksum mismatch in volume {:016x}", volume.value);
}

void visit_extents(const MemoryCopy& copy, Sequence snapshot, ExtentRange range,
                   const StampedContent::Visitor& visitor) {
  const Address start = make_extent_address(range.object, range.offset);
  const Address end = make_extent_address(range.object, range.offset + range.length);
  copy.flatten_layers(snapshot, start, end).visit_entries(start, end, [&](const auto& entry) {
    return is_tombstone(entry.change.operation) || visitor(entry);
  });
}

// Stores in its layer each part of `entry` that a head version of a later layer replaces.
void retain_entry(MemoryCopy& copy, const StampedContent::Entry& entry) {
  const Operation& operation = entry.change.operation;
  const Sequence layer = find_layer(copy.state.snapshots.sequences, get_version_stamp(entry.change));
  if (layer == kHead || is_reserved_key(operation.key)) return;
  StampedContent source;
  source.store_entry(entry);
  copy.content.visit_entries(get_start_address(operation), get_end_address(operation), [&](const auto& head) {
    if (get_version_stamp(head.change) <= layer) return true;
    source.visit_entries(get_start_address(head.change.operation), get_end_address(head.change.operation),
                         [&](const auto& part) {
                           copy.layers[layer].store_entry(part);
                           return true;
                         });
    return true;
  });
}

void change_snapshots(MemoryCopy& copy, SnapshotSet snapshots) {
  copy.state.snapshots = std::move(snapshots);
  for (const auto& [snapshot, content] : std::exchange(copy.layers, {})) {
    for (const auto& [address, entry] : content.get_entries()) retain_entry(copy, entry);
  }
}

void remove_expired_tombstones(MemoryCopy& copy, bool is_merging) {
  if (!copy.state.gaps.empty() || is_merging) return;
  copy.content.remove_tombstones(copy.state.tombstone_horizon, [&](const Change& change) {
    const Operation& tombstone = change.operation;
    if (tombstone.type == Operation::Type::punch_extent &&
        marks_change_since_snapshot(copy.state.snapshots.sequences, tombstone.object, change.sequence))
      return true;
    bool has_older_version = false;
    for (const auto& [snapshot, content] : copy.layers) {
      content.visit_entries(get_start_address(tombstone), get_end_address(tombstone),
                            [&](const auto&) { return !(has_older_version = true); });
    }
    return has_older_version;
  });
}

template <typename T>
Task<T> yield_after(Duration latency, T value) {
  co_await sleep_for(draw_jitter(latency));
  co_return value;
}

}  // namespace

void MemoryCopy::store_change(const Change& change) {
  if (is_snapshot_set_operation(change.operation) && change.sequence >= state.snapshots.stamp)
    change_snapshots(*this, {change.sequence, decode_snapshot_sequences(change.operation.data).value()});
  if (state.snapshots.sequences.empty()) return content.store_change(change);
  const StampedContent::Entry entry = make_entry(change);
  const Operation& operation = entry.change.operation;
  const StampedContent replaced = flatten_layers(kHead, get_start_address(operation), get_end_address(operation));
  content.store_entry(entry);
  for (const auto& [address, older] : replaced.get_entries()) retain_entry(*this, older);
  retain_entry(*this, entry);
}

StampedContent MemoryCopy::flatten_layers(Sequence snapshot, const Address& start, const Address& end) const {
  StampedContent result;
  const auto add_entry = [&](const auto& entry) {
    if (get_version_stamp(entry.change) <= snapshot) result.store_entry(entry);
    return true;
  };
  for (const auto& [layer, versions] : layers) {
    if (snapshot != kHead) versions.visit_entries(start, end, add_entry);
  }
  content.visit_entries(start, end, add_entry);
  return result;
}

const MemoryCopy& StoreImage::get_copy(VolumeId volume) const {
  static const MemoryCopy kEmptyCopy;
  const auto position = copies.find(volume);
  return position == copies.end() ? kEmptyCopy : position->second;
}

MemoryStore::MemoryStore(MemoryStoreOptions options, StoreImage image)
    : options_(options), image_(image), durable_image_(std::move(image)) {}

void MemoryStore::modify(Modification modification) {
  modification(image_);
  ++image_.log_offset;
  unsynced_.push_back(std::move(modification));
}

void MemoryStore::modify_copy(VolumeId volume, std::function<void(MemoryCopy&)> modification) {
  modify([this, volume, modification = std::move(modification)](StoreImage& image) {
    MemoryCopy& copy = image.copies[volume];
    modification(copy);
    copy.state.snapshot_bytes = 0;
    copy.state.extent_bytes = copy.content.get_extent_bytes();
    copy.state.remote_bytes = copy.state.remote_head_bytes = copy.content.get_remote_bytes();
    for (const auto& [snapshot, content] : copy.layers) {
      copy.state.snapshot_bytes += content.get_allocated_bytes();
      copy.state.extent_bytes += content.get_extent_bytes();
      copy.state.remote_bytes += content.get_remote_bytes();
    }
    copy.state.allocated_bytes = copy.content.get_allocated_bytes() + copy.state.snapshot_bytes;
    if (&image == &durable_image_ && observer_ != nullptr) observer_->observe_durable_copy(volume);
  });
}

void MemoryStore::make_durable(std::uint64_t modification_count) {
  for (; durable_count_ < modification_count; ++durable_count_) {
    unsynced_.front()(durable_image_);
    unsynced_.pop_front();
    ++durable_image_.log_offset;
  }
  if (sync_observer_) sync_observer_(durable_image_.log_offset);
}

Future<Done> MemoryStore::sync() {
  const std::uint64_t modification_count = durable_count_ + unsynced_.size();
  if (options_.sync_latency == Duration::zero() && !is_stalled_ && pending_syncs_.empty()) {
    make_durable(modification_count);
    return Future<Done>::make_ready({});
  }
  const Future<Done> result;
  pending_syncs_.push_back({result, modification_count, get_time(), get_time() + draw_jitter(options_.sync_latency)});
  if (pending_syncs_.size() == 1) tasks_.spawn(complete_syncs());
  return result;
}

Task<> MemoryStore::complete_syncs() {
  while (!pending_syncs_.empty()) {
    co_await sleep_until(pending_syncs_.front().end_time);
    while (is_stalled_) co_await stall_ended_.wait();
    do {
      make_durable(pending_syncs_.front().modification_count);
      pending_syncs_.front().result.set_value({});
      pending_syncs_.pop_front();
    } while (!pending_syncs_.empty() && pending_syncs_.front().end_time <= get_time());
  }
}

std::uint64_t MemoryStore::count_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [volume, copy] : image_.copies) used_bytes += copy.state.allocated_bytes;
  return used_bytes;
}

StoreUsage MemoryStore::measure_usage() {
  const std::uint64_t used_bytes = count_used_bytes();
  std::uint64_t tail_bytes = 0;
  for (const auto& [volume, copy] : image_.copies) {
    for (const Mutation& mutation : copy.state.tail) tail_bytes += get_payload_size(mutation.operations);
  }
  const std::uint64_t free_bytes = full_size_ ? 0 : store::subtract_saturating(options_.capacity_bytes, used_bytes);
  const std::uint64_t excess_bytes =
      options_.consumes_overwrite_bytes
          ? store::subtract_saturating(used_bytes, full_size_.value_or(options_.capacity_bytes))
          : 0;
  return {.capacity_bytes = options_.capacity_bytes,
          .free_bytes = free_bytes,
          .sync_stall = pending_syncs_.empty() ? Duration::zero() : get_time() - pending_syncs_.front().start_time,
          .overwrite_bytes = free_bytes + store::subtract_saturating(options_.overwrite_bytes, excess_bytes),
          .is_reserve_exhausted = is_reserve_exhausted_,
          .tail_bytes = tail_bytes};
}

std::optional<Bytes> MemoryStore::find_metadata(const std::string& key) {
  const auto found = image_.metadata.find(key);
  return found == image_.metadata.end() ? std::nullopt : std::optional(found->second);
}

void MemoryStore::put_metadata(const std::string& key, Bytes value) {
  modify([this, key, value](StoreImage& image) {
    image.metadata[key] = value;
    if (&image == &durable_image_ && observer_ != nullptr) observer_->observe_durable_metadata(key);
  });
  if (observer_ != nullptr) observer_->observe_metadata(key);
}

void MemoryStore::append(VolumeId volume, Mutation mutation) {
  FHV_CHECK(mutation.sequence == get_copy(volume).get_last_sequence() + 1);
  FHV_CHECK(get_payload_size(mutation.operations) <= kMaxMutationSize);
  std::ranges::for_each(mutation.operations, check_operation);
  modify_copy(volume, [mutation = std::move(mutation)](MemoryCopy& copy) { copy.state.tail.push_back(mutation); });
}

void MemoryStore::apply(VolumeId volume, Sequence through) {
  FHV_CHECK(through <= get_copy(volume).get_last_sequence());
  if (through <= get_copy(volume).applied) return;
  for (const Mutation& mutation : get_copy(volume).tail) {
    if (observer_ == nullptr || mutation.sequence > through) break;
    observer_->observe_apply(volume, mutation);
  }
  modify_copy(volume, [through](MemoryCopy& copy) {
    for (; copy.state.applied < through; ++copy.state.applied) {
      const Mutation& mutation = copy.state.tail.front();
      for (const Operation& operation : mutation.operations) copy.store_change({mutation.sequence, operation});
      copy.state.tail.pop_front();
    }
  });
}

void MemoryStore::truncate(VolumeId volume, Sequence last_kept) {
  FHV_CHECK(last_kept >= get_copy(volume).applied);
  if (last_kept >= get_copy(volume).get_last_sequence()) return;
  modify_copy(volume, [last_kept](MemoryCopy& copy) { copy.state.tail.resize(last_kept - copy.state.applied); });
}

void MemoryStore::skip_to(VolumeId volume, Sequence through) {
  FHV_CHECK(get_copy(volume).tail.empty() && through > get_copy(volume).applied);
  modify_copy(volume, [through](MemoryCopy& copy) {
    copy.state.gaps.push_back({.after = copy.state.applied, .through = through});
    copy.state.applied = through;
  });
}

void MemoryStore::set_gaps(VolumeId volume, std::vector<Gap> gaps) {
  FHV_CHECK(std::ranges::is_sorted(gaps, {}, &Gap::after));
  modify_copy(volume, [gaps = std::move(gaps), is_merging = merge_count_ > 0](MemoryCopy& copy) {
    copy.state.gaps = gaps;
    remove_expired_tombstones(copy, is_merging);
  });
}

void MemoryStore::raise_tombstone_horizon(VolumeId volume, Sequence horizon) {
  if (horizon <= get_copy(volume).tombstone_horizon) return;
  modify_copy(volume, [horizon, is_merging = merge_count_ > 0](MemoryCopy& copy) {
    copy.state.tombstone_horizon = horizon;
    remove_expired_tombstones(copy, is_merging);
  });
}

void MemoryStore::merge_snapshots(VolumeId volume, const SnapshotSet& snapshots) {
  if (const auto change = plan_snapshot_merge(get_copy(volume), snapshots))
    modify_copy(volume, [change = *change](MemoryCopy& copy) { copy.store_change(change); });
}

Future<Done> MemoryStore::merge(VolumeId volume, std::vector<Change> changes) {
  for (const Change& change : changes) check_operation(change.operation);
  return start_task(tasks_, complete_merge(volume, std::move(changes)));
}

Task<Done> MemoryStore::complete_merge(VolumeId volume, std::vector<Change> changes) {
  const std::uint64_t drop_count = drop_counts_[volume];
  ++merge_count_;
  if (options_.merge_latency != Duration::zero()) co_await sleep_for(draw_jitter(options_.merge_latency));
  --merge_count_;
  if (drop_counts_[volume] != drop_count) co_return Done{};
  // A merge is not atomic: a crash can keep a part of it.
  for (Change& change : changes) {
    modify_copy(volume, [change = std::move(change)](MemoryCopy& copy) { copy.store_change(change); });
  }
  co_return Done{};
}

void MemoryStore::drop(VolumeId volume) {
  if (observer_ != nullptr) observer_->observe_drop(volume);
  ++drop_counts_[volume];
  modify([volume](StoreImage& image) { image.copies.erase(volume); });
}

void MemoryStore::rename_copy(VolumeId volume, VolumeId target) {
  FHV_CHECK(volume != target && get_copy(volume).tail.empty());
  for (const VolumeId id : {volume, target}) {
    if (observer_ != nullptr) observer_->observe_drop(id);
    ++drop_counts_[id];
  }
  modify([volume, target](StoreImage& image) {
    image.copies[target] = std::move(image.copies[volume]);
    image.copies.erase(volume);
  });
}

Result<std::optional<Bytes>> MemoryStore::get_value(ContentView view, std::string_view key) {
  const VolumeId volume = view.volume;
  if (is_index_missing_) return make_error(ErrorCode::busy, "injected index miss in volume {:016x}", volume.value);
  if (view.snapshot != kHead) {
    FHV_TRY_VALUE(return, rows, scan_keys(view, key, std::string(key) + '\0', 1));
    return rows.empty() ? std::nullopt : std::optional(rows.front().value);
  }
  const auto& entries = image_.get_copy(volume).content.get_entries();
  const auto position = entries.find(make_key_address(key));
  if (position == entries.end() || is_tombstone(position->second.change.operation)) return std::nullopt;
  if (position->second.is_corrupt) return make_corruption_error(volume);
  return position->second.change.operation.data;
}

Result<std::vector<KeyValue>> MemoryStore::scan_keys(ContentView view, std::string_view start, std::string_view end,
                                                     std::size_t max_count) {
  if (view.snapshot != kHead) return scan_snapshot_keys(*this, view, start, end, max_count);
  const VolumeId volume = view.volume;
  std::vector<KeyValue> pairs;
  bool has_corruption = false;
  image_.get_copy(volume).content.visit_entries(make_key_address(start), make_key_address(end), [&](const auto& entry) {
    if (pairs.size() == max_count) return false;
    const Operation& operation = entry.change.operation;
    if (!is_tombstone(operation)) pairs.push_back({operation.key, operation.data});
    has_corruption |= entry.is_corrupt;
    return true;
  });
  if (has_corruption) return make_corruption_error(volume);
  return pairs;
}

template <typename T>
Future<T> MemoryStore::delay_read(T value) {
  if (options_.read_latency == Duration::zero()) return Future<T>::make_ready(std::move(value));
  return start_task(tasks_, yield_after(options_.read_latency, std::move(value)));
}

bool MemoryStore::draw_index_miss() const {
  return options_.index_miss_interval != 0 && draw_random() % options_.index_miss_interval == 0;
}

Future<Done> MemoryStore::prefetch_tail(VolumeId) {
  return draw_index_miss() ? delay_read(Done{}) : Future<Done>::make_ready({});
}

std::optional<Future<Done>> MemoryStore::end_cached_reads() {
  return std::exchange(is_index_missing_, false) ? std::optional(delay_read(Done{})) : std::nullopt;
}

Future<Result<Bytes>> MemoryStore::read_extent(ContentView view, ExtentRange range) {
  const VolumeId volume = view.volume;
  if (Status status = check_snapshot(get_copy(volume), view.snapshot); !status)
    return delay_read(Result<Bytes>(std::unexpected(status.error())));
  Result<Bytes> result = Bytes::allocate_zeroed(range.length);
  visit_extents(image_.get_copy(volume), view.snapshot, range, [&](const auto& entry) {
    const Operation& operation = entry.change.operation;
    std::ranges::copy(operation.data.view(), result->mutable_data() + (operation.offset - range.offset));
    if (entry.is_corrupt) result = make_corruption_error(volume);
    if (is_remote_extent(operation) && !view.skips_remote_extents) result = make_remote_read_error(range);
    return result.has_value();
  });
  return delay_read(std::move(result));
}

Result<std::vector<ExtentRange>> MemoryStore::list_extents(ContentView view, ExtentRange range, std::size_t max_count) {
  FHV_TRY(return, check_snapshot(get_copy(view.volume), view.snapshot));
  std::vector<ExtentRange> extents;
  visit_extents(image_.get_copy(view.volume), view.snapshot, range, [&](const auto& entry) {
    const Operation& operation = entry.change.operation;
    if (extents.empty() || extents.back().offset + extents.back().length != operation.offset) {
      if (extents.size() == max_count) return false;
      extents.push_back({operation.object, operation.offset, 0});
      if (extents.size() > max_listed_range_count) return false;
    }
    extents.back().length += operation.data.size() + operation.length;
    return true;
  });
  return extents;
}

Result<std::vector<RemoteExtent>> MemoryStore::list_remote_extents(ContentView view, ExtentRange range) {
  FHV_TRY(return, check_snapshot(get_copy(view.volume), view.snapshot));
  std::vector<RemoteExtent> extents;
  visit_extents(image_.get_copy(view.volume), view.snapshot, range, [&](const auto& entry) {
    const Operation& operation = entry.change.operation;
    if (is_remote_extent(operation)) append_remote_extent(extents, get_remote_extent(operation));
    return true;
  });
  return extents;
}

ChangeBatch MemoryStore::select_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes,
                                        bool& has_corruption) const {
  const MemoryCopy& copy = image_.get_copy(volume);
  if (range.is_flattened) {
    StampedContent content;
    const StampedContent visible = copy.flatten_layers(range.through, range.start, range.end);
    for (const auto& [address, entry] : visible.get_entries()) {
      if (!is_reserved_key(address.key) && (range.after > 0 || !is_tombstone(entry.change.operation)))
        content.store_entry({{get_version_stamp(entry.change), entry.change.operation}, entry.is_corrupt});
    }
    return select_layer_changes(content, range, max_bytes, has_corruption);
  }
  std::vector<const StampedContent*> sources{&copy.content};
  for (const auto& [snapshot, content] : copy.layers | std::views::reverse) sources.push_back(&content);
  bool is_ignored = false;
  const std::size_t share_count = std::ranges::count_if(sources, [&](const StampedContent* source) {
    return !select_layer_changes(*source, range, 1, is_ignored).changes.empty();
  });
  ChangeRange prefix = range;
  for (const StampedContent* source : sources)
    prefix.end = select_layer_changes(*source, prefix, max_bytes / std::max(share_count, 1UL), is_ignored).next;
  ChangeBatch batch{.next = prefix.end, .snapshots = export_snapshots(copy.state)};
  std::vector<Change> extents;
  for (const StampedContent* source : sources) {
    for (Change& change : select_layer_changes(*source, prefix, kMaxObjectSize, has_corruption).changes)
      (is_key_operation(change.operation) ? batch.changes : extents).push_back(std::move(change));
  }
  std::ranges::sort(batch.changes, {}, [](const Change& change) {
    return std::pair(std::string_view(change.operation.key), ~change.sequence);
  });
  std::ranges::move(extents, std::back_inserter(batch.changes));
  return batch;
}

Status MemoryStore::check_range(VolumeId volume, const ChangeRange& range) const {
  return check_snapshot(image_.get_copy(volume).state, range.is_flattened ? range.through : kHead);
}

ChangeBatch MemoryStore::select_layer_changes(const StampedContent& content, const ChangeRange& range,
                                              std::size_t max_bytes, bool& has_corruption) const {
  ChangeBatch batch{.next = range.end};
  std::size_t remaining_bytes = std::max<std::size_t>(max_bytes, 1);
  std::size_t examined_count = 0;
  content.visit_entries(range.start, range.end, [&](const auto& entry) {
    const Operation& operation = entry.change.operation;
    if (remaining_bytes == 0 || examined_count++ == options_.max_examined_entries) {
      batch.next = get_start_address(operation);
      return false;
    }
    const auto is_selected = [&](Sequence stamp) { return stamp > range.after && stamp <= range.through; };
    if (!is_selected(entry.change.sequence) && !is_selected(get_version_stamp(entry.change))) return true;
    has_corruption |= entry.is_corrupt;
    if (operation.type == Operation::Type::write_extent && operation.data.size() > remaining_bytes) {
      batch.changes.push_back(clip_extent_change(entry.change, operation.offset, operation.offset + remaining_bytes));
      batch.next = get_end_address(batch.changes.back().operation);
      return false;
    }
    batch.changes.push_back(entry.change);
    remaining_bytes -= std::min(remaining_bytes, get_payload_size(operation));
    return true;
  });
  return batch;
}

Future<Result<ChangeBatch>> MemoryStore::read_changes(VolumeId volume, const ChangeRange& range,
                                                      std::size_t max_bytes) {
  bool has_corruption = false;
  Result<ChangeBatch> result = select_changes(volume, range, max_bytes, has_corruption);
  if (has_corruption) result = make_corruption_error(volume);
  if (Status status = check_range(volume, range); !status) result = std::unexpected(status.error());
  return delay_read(std::move(result));
}

Result<ChangeBatch> MemoryStore::list_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes) {
  FHV_TRY(return, check_range(volume, range));
  ChangeRange keys = range, extents = range;
  keys.end = std::min(range.end, make_extent_address(0, 0));
  extents.start = std::max(range.start, keys.end);
  bool has_corruption = false;
  ChangeBatch batch = select_changes(volume, keys, max_bytes, has_corruption);
  if (has_corruption) return make_corruption_error(volume);
  if (batch.next < keys.end) return batch;
  ChangeBatch listed = select_changes(volume, extents, kMaxObjectSize, has_corruption);
  for (Change& change : listed.changes) {
    if (!change.operation.data.empty()) change.operation.length = std::exchange(change.operation.data, {}).size();
    batch.changes.push_back(std::move(change));
  }
  batch.next = std::move(listed.next);
  return batch;
}

Result<std::vector<ChangeChunk>> MemoryStore::split_changes(VolumeId volume, const ChangeRange& range,
                                                            std::size_t chunk_bytes, std::size_t max_count) {
  FHV_CHECK(max_count > 0);
  FHV_TRY(return, check_range(volume, range));
  std::vector<ChangeChunk> chunks;
  ChangeRange remainder = range;
  do {
    bool has_corruption = false;
    const ChangeBatch batch = select_changes(volume, remainder, chunk_bytes, has_corruption);
    chunks.push_back({.end = batch.next});
    for (const Change& change : batch.changes) chunks.back().byte_count += get_payload_size(change.operation);
    remainder.start = batch.next;
  } while (chunks.size() < max_count && remainder.start < range.end);
  return chunks;
}

std::optional<ChangeRange> MemoryStore::select_many_keys(VolumeId volume, ChangeRange range) const {
  constexpr std::size_t kMinKeyCount = 8;
  range.end = std::min(range.end, make_extent_address(0, 0));
  std::size_t key_count = 0;
  if (range.start < range.end) {
    image_.get_copy(volume).content.visit_entries(range.start, range.end,
                                                  [&](const auto&) { return ++key_count < kMinKeyCount; });
  }
  return key_count == kMinKeyCount ? std::optional(std::move(range)) : std::nullopt;
}

std::optional<Future<Result<ChangeBatch>>> MemoryStore::start_key_listing(VolumeId volume, const ChangeRange& range,
                                                                          std::size_t max_bytes) {
  return select_many_keys(volume, range).transform([&](const ChangeRange& keys) {
    return delay_read(list_changes(volume, keys, max_bytes));
  });
}

std::optional<Future<Result<std::vector<ChangeChunk>>>> MemoryStore::start_key_split(VolumeId volume,
                                                                                     const ChangeRange& range,
                                                                                     std::size_t chunk_bytes,
                                                                                     std::size_t max_count) {
  return select_many_keys(volume, range).transform([&](const ChangeRange& keys) {
    return delay_read(split_changes(volume, keys, chunk_bytes, max_count));
  });
}

StoreImage MemoryStore::get_crash_image(std::uint64_t random) const {
  StoreImage image = durable_image_;
  const std::size_t kept_count = random % (unsynced_.size() + 1);
  for (std::size_t index = 0; index < kept_count; ++index) unsynced_[index](image);
  image.log_offset += kept_count;
  return image;
}

void MemoryStore::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  stall_ended_.notify_all();
}

void MemoryStore::inject_corruption(VolumeId volume, const Address& address, Sequence layer) {
  modify_copy(volume, [address, layer](MemoryCopy& copy) {
    (copy.layers.contains(layer) ? copy.layers.at(layer) : copy.content).mark_corrupt(address);
  });
  // Otherwise a crash after the repair could bring back damage that neither image shows.
  make_durable(durable_count_ + unsynced_.size());
}

}  // namespace fhv
