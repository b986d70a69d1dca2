// Keeps snapshots exact across an accepted loss. A shard's first snapshot mutation after the acceptance removes what
// the loss has invalidated, and no snapshot command reads the shard before that.

#include <algorithm>

#include "ownership/shards.h"
#include "volume/snapshot/executor.h"

namespace fhv::snapshot {
namespace {

struct LossState {
  Generation recovered_generation = 0;  // Every loss that was accepted up to this generation has been handled.
};

// Returns the highest sequence up to which the losses after `recovered_generation` have removed no mutation. A loss
// without a discarded range is a suffix of the history, so it has also removed the cuts that contained it.
Sequence find_intact_sequence(const Configuration& configuration, Generation recovered_generation) {
  Sequence intact_sequence = kHead;
  for (const DiscardedRange& range : configuration.discarded_ranges) {
    if (range.is_accepted_loss && range.generation > recovered_generation)
      intact_sequence = std::min(intact_sequence, range.after);
  }
  return intact_sequence;
}

Status drop_cuts_after(Transaction& transaction, Sequence intact_sequence) {
  FHV_TRY_VALUE(return, records, list_records<CutRecord>(transaction, KeyType::cut));
  for (const CutRecord& record : records) {
    if (record.sequence <= intact_sequence) continue;
    FHV_TRY(return, drop_cut(transaction, record.cut));
  }
  return {};
}

// The shard may lack some of the importer's writes, so it must take no more of them and must not make the cut. It may
// also lack earlier writes, so a rollback must undo every change since the base. That of one shard of a bucket cannot,
// since the others keep their key ranges.
Status revoke_import_lock(Transaction& transaction) {
  FHV_TRY_VALUE(return, restore, find_record<ShardRestore>(transaction, make_key(KeyType::restore)));
  if (!restore || (!restore->is_import && restore->start_sequence == 0)) return {};
  if (!restore->keeps_layout) restore->start_sequence = 0;
  restore->is_import = false;
  transaction.put_value(make_key(KeyType::restore), encode(*restore));
  return {};
}

}  // namespace

Status recover_from_accepted_loss(Transaction& transaction, const Configuration& configuration) {
  const Generation accepted_generation = configuration.reported_loss.accepted_generation;
  if (accepted_generation == 0) return {};
  FHV_TRY_VALUE(return, state, load_state<LossState>(transaction, KeyType::loss_state));
  if (state.recovered_generation >= accepted_generation) return {};
  if (transaction.is_read_only()) {
    const bool has_snapshot_records =
        !transaction.scan_keys(make_key(KeyType::catalog_state), make_key(KeyType::shard_state, "\xff"), 1).empty();
    if (!has_snapshot_records) return {};
    return make_error(ErrorCode::busy, "volume '{}' is checking its snapshots after `fhv volume accept-loss`",
                      get_display_name(configuration.properties));
  }
  FHV_TRY(return, drop_cuts_after(transaction, find_intact_sequence(configuration, state.recovered_generation)));
  FHV_TRY(return, revoke_import_lock(transaction));
  if (!has_parent(configuration.properties)) {
    FHV_TRY(return, abandon_creations(transaction));
  }
  transaction.put_value(make_key(KeyType::loss_state), encode(LossState{accepted_generation}));
  return {};
}

}  // namespace fhv::snapshot
