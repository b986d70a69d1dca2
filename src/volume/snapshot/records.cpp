#include "volume/snapshot/records.h"

#include <bit>

#include "ownership/shards.h"

namespace fhv::snapshot {

std::string make_key(KeyType type, std::string_view suffix) {
  return std::string{kReservedKeyPrefix, 's', std::to_underlying(type)}.append(suffix);
}

std::string make_cut_key(CutNumber cut) {
  const std::uint64_t big_endian = std::byteswap(cut);
  return make_key(KeyType::cut, {reinterpret_cast<const char*>(&big_endian), sizeof big_endian});
}

bool has_retained_snapshot(Transaction& transaction) {
  const auto snapshots = list_records<SnapshotInfo>(transaction, KeyType::name);
  return !snapshots || !std::ranges::all_of(*snapshots, &SnapshotInfo::is_backup_base);
}

Result<bool> is_locked_by_import(Transaction& transaction, CutNumber number) {
  FHV_TRY_VALUE(return, restore, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  return restore && restore->is_import && restore->number == number;
}

Result<Sequence> load_cut_sequence(Transaction& transaction, CutNumber cut) {
  FHV_TRY_VALUE(return, record, find_record<CutRecord>(transaction, make_cut_key(cut)));
  if (record) return record->sequence;
  FHV_TRY_VALUE(return, is_import, is_locked_by_import(transaction, cut));
  if (is_import) return kHead;
  return make_error(ErrorCode::not_found,
                    "the snapshot of volume '{}' was deleted, or lost data in `fhv volume accept-loss`",
                    get_display_name(transaction.get_properties()));
}

Result<std::optional<Sequence>> find_cut_sequence(Store& store, VolumeId volume, CutNumber cut) {
  FHV_TRY_VALUE(return, value, store.get_value(volume, make_cut_key(cut)));
  if (!value) return std::nullopt;
  FHV_TRY_VALUE(return, record, decode<CutRecord>(*value));
  return record.sequence;
}

Result<std::vector<SnapshotInfo>> list_stored_snapshots(Store& store, VolumeId volume) {
  const std::string prefix = make_key(KeyType::name);
  FHV_TRY_VALUE(return, rows, store.scan_keys(volume, prefix, prefix + '\xff', SIZE_MAX));
  std::vector<SnapshotInfo> snapshots;
  for (const KeyValue& row : rows) {
    FHV_TRY_VALUE(return, snapshot, decode<SnapshotInfo>(row.value));
    snapshots.push_back(std::move(snapshot));
  }
  return snapshots;
}

Result<bool> may_have_pending_work(Store& store, VolumeId volume) {
  FHV_TRY_VALUE(return, catalog_state, store.get_value(volume, make_key(KeyType::catalog_state)));
  FHV_TRY_VALUE(return, restore, store.get_value(volume, make_key(KeyType::restore)));
  return catalog_state || restore;
}

}  // namespace fhv::snapshot
