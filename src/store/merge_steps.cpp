#include "store/merge_steps.h"

#include "base/codec.h"
#include "store/snapshots.h"

namespace fhv::store {
namespace {

constexpr std::size_t kMaxStepChangeCount = 256;
constexpr std::size_t kMaxStepBytes = 128 * kKiB;
constexpr std::size_t kMinPreparedKeyCount = 2 * kMaxStepChangeCount;

bool is_key_run(std::span<const Change> changes) {
  const auto is_plain_put = [](const Operation& operation) {
    return operation.type == Operation::Type::put_key && !is_snapshot_set_operation(operation);
  };
  const auto is_out_of_order = [](const Operation& first, const Operation& second) { return first.key >= second.key; };
  return std::ranges::all_of(changes, is_plain_put, &Change::operation) &&
         std::ranges::adjacent_find(changes, is_out_of_order, &Change::operation) == changes.end();
}

}  // namespace

std::vector<MergeStep> split_merge(VolumeId volume, std::vector<Change> changes, Position data_position) {
  std::vector<MergeStep> steps;
  for (std::span<Change> remaining = changes; !remaining.empty();) {
    MergeRecord record{volume, {}, data_position};
    record.changes.reserve(std::min(remaining.size(), kMaxStepChangeCount));
    for (std::size_t size = 0;
         !remaining.empty() && record.changes.size() < kMaxStepChangeCount && size < kMaxStepBytes;
         remaining = remaining.subspan(1)) {
      size += get_payload_size(remaining.front().operation);
      data_position += get_extent_size(remaining.front().operation);
      record.changes.push_back(std::move(remaining.front()));
    }
    steps.push_back({std::move(record)});
  }
  return steps;
}

// Keys sort before extents.
bool has_many_keys(std::span<const Change> changes) {
  if (changes.size() < kMinPreparedKeyCount) return false;
  const Operation::Type type = changes[kMinPreparedKeyCount - 1].operation.type;
  return type == Operation::Type::put_key || type == Operation::Type::delete_key;
}

void prepare_merge_step(MergeStep& step, CopyId copy) {
  step.encoded_record = {encode(step.record)};
  const std::span<const Change> changes = step.get_changes();
  if (copy == 0 || !is_key_run(changes)) return;
  KeyRun& keys = step.keys.emplace(copy, changes.front().operation.key, changes.back().operation.key + '\0');
  keys.entries = std::make_unique<WriteBuffer>();
  for (const auto& [stamp, operation] : changes) {
    keys.entries->put_value(IndexKey(KeyKind::live_key, {copy}, operation.key), view_object(stamp),
                            operation.data.view());
    keys.key_bytes += get_payload_size(operation);
    keys.highest_stamp = std::max(keys.highest_stamp, stamp);
  }
}

}  // namespace fhv::store
