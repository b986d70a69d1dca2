#pragma once

// A reader over TCP reconnects with only the name of its snapshot, and must not continue in a later snapshot of that
// name. The deletion of a disk's snapshot therefore reserves its name for as long as one of the reader records
// (Writer::is_reader) of that time remains. A later snapshot can take the name, but such readers must state its id.

#include "volume/transaction.h"

namespace fhv::block {

// For the deletion of the snapshot `name` on a root. It also removes some reservations that have ended.
Status reserve_snapshot_name(Transaction& transaction, const std::string& name);
// Fails with `fenced` if `name` is reserved.
Status check_snapshot_name_unreserved(Transaction& transaction, const std::string& name);

}  // namespace fhv::block
