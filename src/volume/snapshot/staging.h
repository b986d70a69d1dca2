#pragma once

// A staged import changes no record that existed at its lock, and punches nothing. It stores those changes as reserved
// keys, which the nodes apply after the commit. So its rollback only removes what it has added, and undoes overwrites
// of extents, and neither needs space (journal/decisions/staged-imports.md).

#include <functional>

#include "volume/snapshot/records.h"

namespace fhv::snapshot {

// True if a restore gives `key` the value that it has in the snapshot.
bool is_restored_key(const Transaction& transaction, std::string_view key);

// Runs `write_import` on a view of `transaction` that stages the changes of import `number`. The view reads the staged
// records, but not the effect of the punches.
Result<Bytes> stage_changes(Transaction& transaction, CutNumber number,
                            const std::function<Result<Bytes>(Transaction&)>& write_import);

// Removes some of the staged changes at `cursor`, and with `is_committed` applies them. Yields the next cursor, or
// nullopt at the end.
Result<std::optional<StagingCursor>> resolve_staged_changes(Transaction& transaction, StagingCursor cursor,
                                                            bool is_committed);

bool is_staged_key(std::string_view key);

}  // namespace fhv::snapshot
