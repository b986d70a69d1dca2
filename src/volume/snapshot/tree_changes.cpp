// Lists what has changed in a file tree from the store's stamps, so the cost follows the change and not the tree.

#include "ownership/shards.h"
#include "volume/file/snapshot_support.h"
#include "volume/snapshot/executor.h"

namespace fhv::snapshot {
namespace {

constexpr std::size_t kMaxListedBytes = 256 * kKiB;

bool is_record(const Operation& operation) {
  return operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key;
}

// Compares `operation` with the selected snapshot, which precedes it. Written ranges count as different.
bool is_equal_to_snapshot(Transaction& transaction, const Operation& operation) {
  if (operation.type == Operation::Type::punch_extent)
    return transaction.list_extents({operation.object, operation.offset, operation.length}, 1).empty();
  if (!is_record(operation)) return false;
  const auto value = operation.type == Operation::Type::put_key ? std::optional(operation.data) : std::nullopt;
  return file::is_equal_record(operation.key, value, transaction.get_replaced_value(operation.key));
}

// Hides where the bytes are stored, and joins adjacent ranges.
void append_range(std::vector<Operation>& operations, const Operation& range) {
  const auto type = range.type == Operation::Type::punch_extent ? range.type : Operation::Type::write_extent;
  Operation* last = operations.empty() ? nullptr : &operations.back();
  if (last != nullptr && last->type == type && last->object == range.object &&
      last->offset + last->length == range.offset) {
    last->length += range.length;
  } else {
    operations.push_back({.type = type, .object = range.object, .offset = range.offset, .length = range.length});
  }
}

}  // namespace

Result<CutInterval> load_cut_interval(Transaction& transaction, CutNumber earlier_cut, CutNumber later_cut) {
  if (later_cut != 0 && earlier_cut > later_cut)
    return make_error(ErrorCode::invalid_argument, "cut {} is not earlier than cut {}", earlier_cut, later_cut);
  if (later_cut == 0) FHV_TRY(return, check_not_restoring(transaction));
  FHV_TRY_VALUE(return, after, earlier_cut != 0 ? load_cut_sequence(transaction, earlier_cut) : 0);
  FHV_TRY_VALUE(return, through, later_cut != 0 ? load_cut_sequence(transaction, later_cut) : kHead);
  return CutInterval{after, through};
}

Result<TreeChanges> run_command(Transaction& transaction, const ListTreeChanges& command) {
  const VolumeProperties& properties = transaction.get_properties();
  if (properties.kind != VolumeKind::file || has_parent(properties)) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' is not the root of a file tree",
                      get_display_name(properties));
  }
  FHV_TRY_VALUE(return, cuts, load_cut_interval(transaction, command.earlier_cut, command.later_cut));
  const auto [after, through] = cuts;
  FHV_TRY_VALUE(return, id_bound, file::get_id_bound(transaction));
  if (command.start.space == Address::Space::end) return TreeChanges{{}, command.start, id_bound};
  transaction.select_snapshot(through);
  ChangeBatch batch = transaction.list_changes(after, command.start, kMaxListedBytes);
  const bool compares_content = command.omits_equal_content && after != 0;
  if (compares_content) transaction.select_snapshot(after);
  TreeChanges changes{{}, std::move(batch.next), id_bound};
  for (auto& [stamp, operation] : batch.changes) {
    if (is_record(operation) && !file::is_backup_key(operation.key)) continue;
    if (compares_content && is_equal_to_snapshot(transaction, operation)) continue;
    if (is_record(operation)) {
      changes.operations.push_back(std::move(operation));
    } else {
      append_range(changes.operations, operation);
    }
  }
  return changes;
}

}  // namespace fhv::snapshot
