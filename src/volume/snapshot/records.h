#pragma once

// The stored form of the catalog and the cuts. The keys start with kReservedKeyPrefix, so no snapshot contains them.
//
//   on the root     sn NAME   SnapshotInfo     sc   CatalogState    so CUT LEASE   Reader
//   on each shard   sk CUT    CutRecord        ss   ShardState      sr   ShardRestore      sl   LossState
//                   sp SEQUENCE INDEX   DeferredPunches
//                   sq IMPORT NAME      StagedChange       st   a bucket's StateRecord at the lock of a staged import

#include "base/codec.h"
#include "base/try.h"
#include "volume/snapshot/commands.h"
#include "volume/transaction.h"

namespace fhv::snapshot {

enum class KeyType : char {
  catalog_state = 'c',
  cut = 'k',
  loss_state = 'l',
  name = 'n',
  reader = 'o',
  punches = 'p',
  staged_change = 'q',
  restore = 'r',
  shard_state = 's',
  locked_totals = 't'
};

struct CutRecord {
  CutNumber cut = 0;
  Sequence sequence = 0;                         // An element of the store's snapshot set.
  std::optional<std::uint64_t> allocated_bytes;  // Of the content that it sees. Version 0.3 stored none.
};

struct DeferredPunches {
  CutNumber import_number = 0;
  std::vector<ExtentRange> ranges;
};

struct ShardState {
  CutNumber horizon = 0;  // No cut up to this one is made any more.
  CutNumber last_restore = 0;
};

std::string make_key(KeyType type, std::string_view suffix = {});
std::string make_cut_key(CutNumber cut);

template <typename Record>
Result<std::optional<Record>> find_record(Transaction& transaction, const std::string& key) {
  const std::optional<Bytes> value = transaction.get_value(key);
  if (!value) return std::nullopt;
  return decode<Record>(*value);
}

// For CatalogState and ShardState, which start with their default values.
template <typename Record>
Result<Record> load_state(Transaction& transaction, KeyType type) {
  FHV_TRY_VALUE(return, record, find_record<Record>(transaction, make_key(type)));
  return record.value_or(Record{});
}

// Returns the records of `type` in key order.
template <typename Record>
Result<std::vector<Record>> list_records(Transaction& transaction, KeyType type) {
  std::vector<Record> records;
  for (const KeyValue& row : transaction.scan_keys(make_key(type), make_key(type, "\xff\xff"), kMaxSnapshotCount)) {
    FHV_TRY_VALUE(return, record, decode<Record>(row.value));
    records.push_back(std::move(record));
  }
  return records;
}

// For a root. True if it has a snapshot, possibly an incomplete one, that is no backup's base or is unreadable.
bool has_retained_snapshot(Transaction& transaction);
Result<bool> is_locked_by_import(Transaction& transaction, CutNumber number);
// Fails with `not_found` if the shard lacks `cut`. The number of the import that has locked it gives kHead.
Result<Sequence> load_cut_sequence(Transaction& transaction, CutNumber cut);

// The following read any copy's applied state.

// Returns nullopt from the mutation on that drops the cut.
Result<std::optional<Sequence>> find_cut_sequence(Store& store, VolumeId volume, CutNumber cut);
// Returns a root's snapshots by name.
Result<std::vector<SnapshotInfo>> list_stored_snapshots(Store& store, VolumeId volume);
// False if the volume has never had a snapshot, and is not being restored.
Result<bool> may_have_pending_work(Store& store, VolumeId volume);

}  // namespace fhv::snapshot
