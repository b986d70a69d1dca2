#include "store/key_scanner.h"

#include <algorithm>
#include <iterator>

#include "base/try.h"
#include "io/scoped_amount.h"
#include "store/change_scan.h"
#include "store/snapshots.h"

namespace fhv::store {
namespace {

// Fewer keys take the event loop less time than the handoff to a worker, and can share a batch with extents.
constexpr std::size_t kMinKeyCount = 64;
// The part of the latest changes that an image copies, in about 0.1 ms.
constexpr Table::CopyLimit kImageLimit{.entry_count = 1024, .byte_count = 256 * kKiB};
// The receiver's event loop passes over the descriptors of a batch without a pause.
constexpr std::size_t kMaxChunkKeyCount = 8192;
// Of the bounded scans of change_scan.h, each of which examines up to 4,096 entries.
constexpr int kMaxListingStepCount = 4, kMaxSplitStepCount = 32;
constexpr std::size_t kMaxRunningCount = 4;

KeyRange make_key_range(KeyKind kind, CopyId copy, const ChangeRange& range) {
  const bool is_bounded = range.end.space == Address::Space::keys;
  return {std::string(IndexKey(kind, {copy}, range.start.key)),
          std::string(is_bounded ? IndexKey(kind, {copy}, range.end.key) : IndexKey(kind, {copy + 1}))};
}

}  // namespace

bool KeyScanner::has_many_keys(CopyId copy, const ChangeRange& range) {
  Table& table = index_.get_key_table();
  table.set_read_mode(ReadMode::cached);
  std::size_t key_count = 0;
  for (const KeyKind kind : {KeyKind::live_key, KeyKind::deleted_key}) {
    if (key_count >= kMinKeyCount) break;
    Table::Cursor cursor(table, make_key_range(kind, copy, range));
    for (; cursor.is_valid() && key_count < kMinKeyCount; cursor.advance()) ++key_count;
  }
  table.set_read_mode(ReadMode::counted);
  std::vector<Table::Miss> misses;
  table.take_misses(misses);
  return !table.take_status() || key_count >= kMinKeyCount;
}

std::optional<KeyScanner::CopyImage> KeyScanner::take_image(VolumeId volume, const ChangeRange& range) {
  const Copy& copy = catalog_.get_copy(volume);
  if (range.start.space != Address::Space::keys || range.start >= range.end || copy.content.id == 0 ||
      (range.is_flattened && !check_snapshot(copy.state, range.through)) || !has_many_keys(copy.content.id, range))
    return std::nullopt;
  const Table& table = index_.get_key_table();
  CopyImage image{table.start_image(), copy.content, copy.layers, range};
  image.content.change_intervals.clear();  // The image does not show their latest changes.
  image.range.end = std::min(range.end, {.space = Address::Space::extents});
  Table::CopyLimit limit = kImageLimit;
  const auto copy_changes = [&](CopyId id) {
    for (const KeyKind kind : {KeyKind::live_key, KeyKind::deleted_key}) {
      if (const auto omitted_key = table.copy_changes(make_key_range(kind, id, image.range), limit, image.table))
        image.range.end = {.key = std::string(get_key_text(*omitted_key, 1))};
    }
  };
  copy_changes(copy.content.id);
  // The head has a key wherever a layer has one, so it has already bounded the range.
  limit = {limit.entry_count / 4, limit.byte_count / 4};
  for (const Layer& layer : copy.layers.get_all()) copy_changes(layer.content.id);
  return image;
}

template <typename T>
Task<Result<T>> KeyScanner::run_scan(CopyImage image, std::function<Result<T>(ContentIndex&, const CopyImage&)> scan) {
  while (running_count_ >= kMaxRunningCount) co_await scan_ended_.wait();
  const ScopedAmount running(running_count_, 1, scan_ended_);
  const CopyId copy = image.content.id;
  auto job = [&database = database_, &layout = layout_, image = std::move(image), scan = std::move(scan)]() mutable {
    ContentIndex index(database, layout);
    index.get_key_table().show_image(std::move(image.table));
    return scan(index, image);
  };
  Result<T> result = co_await worker_.run(std::move(job), IoClass::drain);
  // The files of a dropped copy are deleted regardless of the database's snapshots.
  if (!catalog_.is_live(copy)) co_return make_error(ErrorCode::wrong_state, "the copy was dropped during a scan");
  co_return result;
}

std::optional<Future<Result<ChangeBatch>>> KeyScanner::start_key_listing(VolumeId volume, const ChangeRange& range,
                                                                         std::size_t max_bytes) {
  std::optional<CopyImage> taken = take_image(volume, range);
  if (!taken) return std::nullopt;
  const auto snapshots = range.is_flattened ? std::nullopt : export_snapshots(catalog_.get_copy(volume).state);
  const auto list_keys = [max_bytes, snapshots](ContentIndex& index, const CopyImage& image) -> Result<ChangeBatch> {
    ChangeBatch batch{.snapshots = snapshots};
    ChangeRange remainder = image.range;
    std::size_t byte_count = 0;
    int step_count = 0;
    do {
      FHV_TRY_VALUE(return, step, list_changes(index, image.content, image.layers, remainder, max_bytes - byte_count));
      for (const Change& change : step.changes) byte_count += get_payload_size(change.operation);
      batch.changes.insert(batch.changes.end(), std::make_move_iterator(step.changes.begin()),
                           std::make_move_iterator(step.changes.end()));
      remainder.start = std::move(step.next);
    } while (remainder.start < remainder.end && byte_count < max_bytes && ++step_count < kMaxListingStepCount);
    batch.next = std::move(remainder.start);
    return batch;
  };
  return start_task(scope_, run_scan<ChangeBatch>(std::move(*taken), list_keys));
}

std::optional<Future<Result<std::vector<ChangeChunk>>>> KeyScanner::start_key_split(VolumeId volume,
                                                                                    const ChangeRange& range,
                                                                                    std::size_t chunk_bytes,
                                                                                    std::size_t max_count) {
  using Chunks = std::vector<ChangeChunk>;
  std::optional<CopyImage> taken = take_image(volume, range);
  if (!taken) return std::nullopt;
  // The event loop's chunks have few keys, so each of these joins several.
  const auto split_keys = [chunk_bytes, max_count](ContentIndex& index, const CopyImage& image) -> Result<Chunks> {
    constexpr std::size_t kMaxPartCount = kMaxChunkKeyCount / kMaxScannedChunkKeyCount;
    Chunks chunks;
    std::size_t part_count = kMaxPartCount;  // Of the last chunk.
    ChangeRange remainder = image.range;
    for (int step_count = 0; step_count < kMaxSplitStepCount && remainder.start < remainder.end; ++step_count) {
      FHV_TRY_VALUE(return, parts,
                          split_changes(index, image.content, image.layers, remainder, chunk_bytes, max_count));
      remainder.start = parts.back().end;
      for (ChangeChunk& part : parts) {
        if (part_count == kMaxPartCount || chunks.back().byte_count + part.byte_count > chunk_bytes) {
          if (chunks.size() == max_count) return chunks;
          chunks.emplace_back();
          part_count = 0;
        }
        chunks.back() = {std::move(part.end), chunks.back().byte_count + part.byte_count};
        ++part_count;
      }
    }
    return chunks;
  };
  return start_task(scope_, run_scan<Chunks>(std::move(*taken), split_keys));
}

}  // namespace fhv::store
