#include "volume/snapshot_set.h"

#include "store/snapshots.h"

namespace fhv {
namespace {

void put_snapshot_sequences(Transaction& transaction, const std::vector<Sequence>& sequences) {
  Operation operation = make_snapshot_set_operation(sequences);
  transaction.put_value(std::move(operation.key), std::move(operation.data));
}

}  // namespace

std::vector<Sequence> list_snapshot_sequences(Transaction& transaction) {
  const std::optional<Bytes> value = transaction.get_value(kSnapshotSetKey);
  // The store refuses a malformed value.
  return value ? decode_snapshot_sequences(*value).value_or(std::vector<Sequence>()) : std::vector<Sequence>();
}

Result<Sequence> add_snapshot_sequence(Transaction& transaction) {
  std::vector<Sequence> sequences = list_snapshot_sequences(transaction);
  const Sequence snapshot = transaction.get_sequence();
  if (!sequences.empty() && sequences.back() == snapshot) return snapshot;
  if (sequences.size() == kMaxSnapshotCount) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' has reached the limit of {} snapshots",
                      transaction.get_properties().name, kMaxSnapshotCount);
  }
  sequences.push_back(snapshot);
  put_snapshot_sequences(transaction, sequences);
  return snapshot;
}

void remove_snapshot_sequence(Transaction& transaction, Sequence snapshot) {
  std::vector<Sequence> sequences = list_snapshot_sequences(transaction);
  if (std::erase(sequences, snapshot) > 0) put_snapshot_sequences(transaction, sequences);
}

}  // namespace fhv
