// The commands that make, compare and drop the cuts of one shard.

#include <algorithm>

#include "ownership/shards.h"
#include "volume/block/snapshot_support.h"
#include "volume/bucket/snapshot_support.h"
#include "volume/snapshot/executor.h"
#include "volume/snapshot_set.h"

namespace fhv::snapshot {

Result<std::vector<ChangedExtent>> run_command(Transaction& transaction, const MapChanges& command) {
  if (transaction.get_properties().kind != VolumeKind::block) {
    return make_error(ErrorCode::invalid_argument, "volume '{}' is not a disk", transaction.get_properties().name);
  }
  if (command.later_cut != 0 && command.earlier_cut > command.later_cut) {
    return make_error(ErrorCode::invalid_argument, "cut {} is not earlier than cut {}", command.earlier_cut,
                      command.later_cut);
  }
  FHV_TRY_VALUE(return, after, command.earlier_cut != 0 ? load_cut_sequence(transaction, command.earlier_cut) : 0);
  if (command.later_cut == 0) {
    FHV_TRY(return, check_not_restoring(transaction));
  } else {
    FHV_TRY_VALUE(return, sequence, load_cut_sequence(transaction, command.later_cut));
    transaction.select_snapshot(sequence);
  }
  FHV_TRY_VALUE(return, extents, block::map_changed_extents(transaction, command.range, after));
  std::vector<ChangedExtent> changes;
  changes.reserve(extents.size());
  for (const block::Extent& extent : extents) changes.push_back({extent.length, extent.is_allocated});
  return changes;
}

Result<EmptyReply> run_command(Transaction& transaction, const Synchronize& command) {
  FHV_TRY_VALUE(return, state, load_state<ShardState>(transaction, KeyType::shard_state));
  FHV_TRY_VALUE(return, records, list_records<CutRecord>(transaction, KeyType::cut));
  for (const CutRecord& record : records) {
    if (record.cut > command.horizon || std::ranges::binary_search(command.retained_cuts, record.cut)) continue;
    FHV_TRY(return, drop_cut(transaction, record.cut));
  }
  state.horizon = std::max(state.horizon, command.horizon);
  transaction.put_value(make_key(KeyType::shard_state), encode(state));
  return EmptyReply{};
}

Result<EmptyReply> run_command(Transaction& transaction, const Cut& command) {
  FHV_TRY(return, check_not_restoring(transaction));
  FHV_TRY_VALUE(return, state, load_state<ShardState>(transaction, KeyType::shard_state));
  if (command.cut <= state.horizon) {
    return make_error(ErrorCode::fenced, "cut {} of volume '{}' was abandoned", command.cut,
                      get_display_name(transaction.get_properties()));
  }
  if (transaction.get_properties().kind == VolumeKind::bucket)
    FHV_TRY(return, bucket::check_bounds_confirmed(transaction));
  FHV_TRY(return, add_cut(transaction, command.cut));
  state.horizon = command.cut;
  transaction.put_value(make_key(KeyType::shard_state), encode(state));
  return EmptyReply{};
}

Result<bool> run_command(Transaction& transaction, const CheckCut& command) {
  FHV_TRY_VALUE(return, record, find_record<CutRecord>(transaction, make_cut_key(command.cut)));
  return record && record->sequence + 1 == transaction.get_sequence();
}

Result<CutDescription> run_command(Transaction& transaction, const DescribeCut& command) {
  FHV_TRY_VALUE(return, sequence, load_cut_sequence(transaction, command.cut));
  FHV_TRY_VALUE(return, record, find_record<CutRecord>(transaction, make_cut_key(command.cut)));
  return CutDescription{sequence,
                        record.value_or(CutRecord{}).allocated_bytes.value_or(transaction.get_allocated_bytes())};
}

Status add_cut(Transaction& transaction, CutNumber cut) {
  FHV_TRY_VALUE(return, sequence, add_snapshot_sequence(transaction));
  transaction.put_value(make_cut_key(cut), encode(CutRecord{cut, sequence, transaction.get_allocated_bytes()}));
  return {};
}

Status drop_cut(Transaction& transaction, CutNumber cut) {
  FHV_TRY_VALUE(return, record, find_record<CutRecord>(transaction, make_cut_key(cut)));
  if (!record) return {};
  remove_snapshot_sequence(transaction, record->sequence);
  transaction.delete_key(make_cut_key(cut));
  return {};
}

}  // namespace fhv::snapshot
