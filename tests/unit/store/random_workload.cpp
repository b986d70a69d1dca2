#include "random_workload.h"

#include "base/codec.h"
#include "store/packed_changes.h"
#include "store/snapshots.h"

namespace fhv {
namespace {

constexpr std::uint64_t kObjectSpan = 512 * kKiB;

// Extends `previous` if `next` continues it.
bool join_changes(Change& previous, const Change& next) {
  Operation& left = previous.operation;
  const Operation& right = next.operation;
  if (is_key_operation(left) || left.key != right.key || previous.sequence != next.sequence ||
      left.type != right.type || left.object != right.object ||
      left.offset + left.length + left.data.size() != right.offset) {
    return false;
  }
  left.length += right.length;
  left.data = Bytes::concatenate(ByteChain{left.data, right.data});
  return true;
}

}  // namespace

int get_seed_count() {
  const char* count = std::getenv("FHV_STORE_SEEDS");
  return count == nullptr ? 5 : std::stoi(count);
}

ContentView RandomWorkloadTest::draw_view(VolumeId volume) {
  const std::vector<Sequence>& snapshots = reference_->get_copy(volume).snapshots.sequences;
  if (snapshots.empty() || draw_below(4) == 0) return volume;
  return {volume, snapshots[draw_below(snapshots.size())]};
}

Operation RandomWorkloadTest::draw_snapshot_change(const CopyState& copy) {
  std::vector<Sequence> snapshots = copy.snapshots.sequences;
  for (const Mutation& mutation : copy.tail) {
    if (mutation.changes_snapshots) snapshots = decode_snapshot_sequences(mutation.operations.back().data).value();
  }
  while (draw_below(12) < snapshots.size()) snapshots.erase(snapshots.begin() + draw_below(snapshots.size()));
  if (draw_below(4) != 0) snapshots.push_back(copy.get_last_sequence() + 1);
  return make_snapshot_set_operation(snapshots);
}

std::string RandomWorkloadTest::draw_key() {
  std::string key(draw_below(4), '\0');
  for (char& byte : key) byte = "\x00\x01\x61\x62\xff"[draw_below(5)];
  return draw_below(20) == 0 ? key + std::string(200, 'x') : key;
}

ExtentRange RandomWorkloadTest::draw_range() {
  const std::uint64_t object = std::array{0ULL, 7ULL, ~0ULL}[draw_below(3)];
  const std::uint64_t base = object == ~0ULL ? kMaxObjectSize - kObjectSpan : object * kObjectSpan / 2;
  const std::uint64_t unit = draw_below(2) == 0 ? 1 : 4 * kKiB;
  const std::uint64_t offset = draw_below(kObjectSpan / unit) * unit;
  const std::uint64_t max_length = draw_below(30) == 0 ? kObjectSpan : 12 * kKiB;
  return {object, base + offset, std::min(draw_below(max_length / unit) * unit, kObjectSpan - offset)};
}

Address RandomWorkloadTest::draw_address() {
  if (draw_below(3) == 0) return {.key = draw_key()};
  const ExtentRange range = draw_range();
  return {Address::Space::extents, {}, range.object, range.offset};
}

Operation RandomWorkloadTest::draw_operation() {
  const std::uint64_t choice = draw_below(10);
  if (choice < 2) return make_put(draw_key(), make_random_bytes(draw_below(3) * draw_below(1500)));
  if (choice < 3) return make_delete(draw_key());
  const ExtentRange range = draw_range();
  return choice < 4 ? make_punch(range) : make_write(range.offset, make_random_bytes(range.length), range.object);
}

std::vector<Operation> RandomWorkloadTest::draw_offload(VolumeId volume) {
  const Sequence sequence = reference_->get_copy(volume).get_last_sequence() + 1;
  std::vector operations{make_remote_operation({draw_range(), draw_below(kRemoteAddressLimit)}, sequence)};
  const auto [object, offset, length] = draw_range();
  const ChangeRange range{.start = make_extent_address(object, offset),
                          .end = make_extent_address(object, offset + length)};
  std::uint64_t address = draw_below(kRemoteAddressLimit / 2);
  for (const ChangeBatch batch = reference_->list_changes(volume, range, kMiB).value();
       const auto& [stamp, version] : batch.changes) {
    if (version.type != Operation::Type::write_extent || stamp >= sequence) continue;
    operations.push_back(make_remote_operation({{object, version.offset, version.length}, address}, stamp));
    address += version.length;
  }
  return operations;
}

RandomWorkloadTest::Modification RandomWorkloadTest::make_merge(VolumeId volume, const std::vector<Change>& changes) {
  Modification merge = [=, this](Store& store) { wait_for_result(store.merge(volume, changes)); };
  if (changes.size() > 1) {
    merge.steps.clear();
    for (const Change& change : changes) merge.steps.push_back(make_merge(volume, {change}).call);
  }
  return merge;
}

RandomWorkloadTest::Modification RandomWorkloadTest::draw_modification() {
  const VolumeId volume = draw_volume();
  const CopyState& copy = reference_->get_copy(volume);
  const Sequence in_tail = copy.applied + draw_below(copy.tail.size() + 1);
  const std::uint64_t choice = draw_below(1000);
  if (choice < 2) return [=](Store& store) { store.drop(volume); };
  if (choice < 5 && copy.tail.empty())
    return [=](Store& store) { store.rename_copy(volume, VolumeId{volume.value % kVolumeCount + 1}); };
  if (choice < 10 && copy.tail.empty()) return [=](Store& store) { store.skip_to(volume, in_tail + 5); };
  if (choice < 30) return [=](Store& store) { store.set_gaps(volume, {}); };
  if (choice < 40) return [=](Store& store) { store.truncate(volume, in_tail); };
  if (choice < 45) {
    return
        [=, horizon = draw_below(copy.applied + 1)](Store& store) { store.raise_tombstone_horizon(volume, horizon); };
  }
  if (choice < 70) {
    return [key = draw_key(), value = make_random_bytes(100)](Store& store) { store.put_metadata(key, value); };
  }
  if (choice < 150) {
    // A change at or below the horizon would take effect or not depending on when tombstones are removed.
    std::vector<Change> changes(draw_below(8));
    const Sequence horizon = copy.tombstone_horizon;
    for (Change& change : changes) change = {horizon + 1 + draw_below(in_tail - horizon + 5), draw_operation()};
    // A later snapshot could not see what such a change has replaced. No transfer merges one.
    if (has_snapshots_) std::erase_if(changes, [&](const Change& change) { return change.sequence > copy.applied; });
    return make_merge(volume, changes);
  }
  if (choice < 500) return [=](Store& store) { store.apply(volume, in_tail); };
  if (has_remote_extents_ && copy.tail.empty() && choice < 750) {
    // It is applied at once, before a tombstone above one of its versions can expire.
    return [=, mutation = Mutation{copy.applied + 1, draw_offload(volume)}](Store& store) {
      store.append(volume, mutation);
      store.apply(volume, mutation.sequence);
    };
  }
  Mutation mutation{copy.get_last_sequence() + 1, std::vector<Operation>(draw_below(4))};
  for (Operation& operation : mutation.operations) operation = draw_operation();
  mutation.changes_snapshots = has_snapshots_ && draw_below(15) == 0;
  if (mutation.changes_snapshots) mutation.operations.push_back(draw_snapshot_change(copy));
  return [=](Store& store) { store.append(volume, mutation); };
}

void RandomWorkloadTest::execute_modification(const Modification& modification) {
  modification.call(*reference_);
  modification.call(*store_);
  std::ignore = reference_->sync();
}

std::vector<Bytes> RandomWorkloadTest::collect_changes(Store& store, VolumeId volume, ChangeRange range,
                                                       std::size_t max_bytes) {
  std::vector<Change> changes;
  while (range.start < range.end) {
    const ChangeBatch batch = wait_for_result(store.read_changes(volume, range, max_bytes)).value();
    if (batch.next <= range.start) throw std::runtime_error("read_changes did not advance");
    range.start = batch.next;
    changes.insert(changes.end(), batch.changes.begin(), batch.changes.end());
  }
  // The order of layers within a batch depends on where the batches end.
  if (!range.is_flattened && !store.get_copy(volume).snapshots.sequences.empty())
    std::ranges::sort(changes, {}, [](const Change& change) {
      return std::pair(get_version_stamp(change), get_start_address(change.operation));
    });
  return normalize_changes(changes, store.get_copy(volume).tombstone_horizon);
}

std::vector<Bytes> RandomWorkloadTest::normalize_changes(const std::vector<Change>& stored, Sequence horizon) {
  std::vector<Change> changes;
  for (Change change : stored) {
    const auto type = change.operation.type;
    // Only a disk store keeps checksums.
    if (const std::uint32_t checksum = std::exchange(change.operation.checksum, 0);
        checksum != 0 && !change.operation.data.empty()) {
      EXPECT_EQ(checksum, compute_extent_checksum(compute_payload_checksum({&change.operation.data, 1})));
    }
    const bool is_tombstone = type == Operation::Type::delete_key || type == Operation::Type::punch_extent;
    if (is_tombstone && change.sequence <= horizon) continue;
    if (changes.empty() || !join_changes(changes.back(), change)) changes.push_back(change);
  }
  std::vector<Bytes> encoded;
  encoded.reserve(changes.size());
  for (const Change& change : changes) encoded.push_back(encode(change));
  return encoded;
}

std::size_t RandomWorkloadTest::hash_positions(Store& store, bool includes_tails) {
  ByteChain parts;
  for (const auto& [key, value] : store.load_metadata()) parts.push_back(encode(KeyValue{key, value}));
  for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) {
    const CopyState& copy = store.get_copy(volume);
    parts.push_back(encode(
        std::vector<Sequence>{copy.applied, copy.tombstone_horizon, copy.allocated_bytes - copy.snapshot_bytes}));
    parts.push_back(encode(copy.snapshots));
    parts.push_back(encode(copy.gaps));
    if (!includes_tails) continue;
    for (const Mutation& mutation : copy.tail) parts.push_back(encode(mutation));
  }
  return std::hash<std::string_view>()(Bytes::concatenate(parts).view());
}

std::size_t RandomWorkloadTest::hash_state(Store& store) {
  std::size_t hash = hash_positions(store);
  for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) {
    hash =
        hash * 31 + std::hash<std::string_view>()(Bytes::concatenate(collect_changes(store, volume, {}, kMiB)).view());
  }
  return hash;
}

}  // namespace fhv
