// Lists the rows of a bucket's objects and versions that differ between two cuts, from the store's stamps.

#include "ownership/shards.h"
#include "volume/bucket/records.h"
#include "volume/snapshot/executor.h"

namespace fhv::snapshot {
namespace {

constexpr std::size_t kMaxListedBytes = 256 * kKiB;
constexpr std::size_t kScanBatchSize = 128;

void list_all_rows(Transaction& transaction, const ListObjectChanges& command, ObjectChanges& changes) {
  changes.next = command.start;
  for (std::size_t byte_count = 0; byte_count < kMaxListedBytes && changes.next < command.end;) {
    std::vector<KeyValue> rows = transaction.scan_keys(changes.next, command.end, kScanBatchSize);
    changes.next = rows.size() < kScanBatchSize ? command.end : rows.back().key + '\0';
    for (KeyValue& row : rows) {
      byte_count += row.key.size() + row.value.size();
      changes.rows.push_back({std::move(row.key), {}, std::move(row.value)});
    }
  }
}

void list_changed_rows(Transaction& transaction, const ListObjectChanges& command, Sequence after,
                       ObjectChanges& changes) {
  ChangeBatch batch = transaction.list_changes(after, {.key = command.start}, kMaxListedBytes);
  changes.next = std::min(batch.next, Address{.key = command.end}).key;
  transaction.select_snapshot(after);
  std::size_t byte_count = 0;
  for (auto& [stamp, operation] : batch.changes) {
    const bool is_row = operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key;
    if (!is_row || operation.key >= command.end) break;
    if (byte_count >= kMaxListedBytes) {
      changes.next = std::move(operation.key);
      break;
    }
    Bytes earlier = transaction.get_replaced_value(operation.key).value_or(Bytes());
    byte_count += earlier.size();
    if (earlier != operation.data)
      changes.rows.push_back({std::move(operation.key), std::move(earlier), std::move(operation.data)});
  }
}

}  // namespace

Result<ObjectChanges> run_command(Transaction& transaction, const ListObjectChanges& command) {
  const VolumeProperties& properties = transaction.get_properties();
  const bucket::Table table = bucket::get_table(command.start);
  if (properties.kind != VolumeKind::bucket || is_data_shard(properties) || !bucket::is_object_table(table) ||
      bucket::get_table(command.end) != table) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' has no rows of objects between {:?} and {:?}",
                      get_display_name(properties), command.start.substr(0, 40), command.end.substr(0, 40));
  }
  FHV_TRY_VALUE(return, cuts, load_cut_interval(transaction, command.earlier_cut, command.later_cut));
  transaction.select_snapshot(cuts.through);
  FHV_TRY_VALUE(return, state, find_record<bucket::StateRecord>(transaction, bucket::make_key(bucket::Table::state)));
  ObjectChanges changes;
  if (state) {
    const std::uint64_t small_bytes =
        std::max(state->movable_bytes.value_or(0), state->object_count * bucket::kMinimumCharge);
    changes.large_object_bytes = state->used_bytes - std::min(state->used_bytes, small_bytes);
    changes.have_settings_changed = state->settings_epoch.sequence > cuts.after;
  }
  if (command.earlier_cut == 0) {
    list_all_rows(transaction, command, changes);
  } else {
    list_changed_rows(transaction, command, cuts.after, changes);
  }
  return changes;
}

}  // namespace fhv::snapshot
