#pragma once

// The sequences at which the store keeps a volume's content. Each change is one key, whatever the volume's size.

#include "volume/transaction.h"

namespace fhv {

// Ascending. A mutating request sees the uncommitted ones too.
std::vector<Sequence> list_snapshot_sequences(Transaction& transaction);
// Returns the transaction's own sequence. That snapshot holds every earlier mutation and all of this one. Fails with
// `invalid_argument` if the volume has kMaxSnapshotCount.
Result<Sequence> add_snapshot_sequence(Transaction& transaction);
// Each copy then frees in the background what no other snapshot sees. Has no effect if there is no such snapshot.
void remove_snapshot_sequence(Transaction& transaction, Sequence snapshot);

}  // namespace fhv
