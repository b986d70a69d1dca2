#pragma once

// What a tree stores about the clients that may use it without sending anything: a mount that is paused or cut off,
// and an idle NFS mount.

#include "volume/transaction.h"

namespace fhv::file {

// Fails with `busy` if a stored session has not expired. `time_without_renewal` is how long the tree has served since
// any session was opened or renewed.
Status check_no_sessions(Transaction& transaction, Duration time_without_renewal);

// Fails with `busy` if the tree has export rules that an operator has set or an NFS client has used.
Status check_not_exported(Transaction& transaction);

// The key whose presence records an export.
std::string make_export_rules_key();

}  // namespace fhv::file
