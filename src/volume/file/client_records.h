#pragma once

// What a tree stores about the clients that may use it without sending anything: a mount that is paused or cut off,
// and an idle NFS mount.

#include "volume/kind_traits.h"

namespace fhv::file {

// Fails with `busy` if a stored session has not expired. `time_without_renewal` is how long the tree has served since
// any session was opened or renewed.
Status check_no_sessions(Transaction& transaction, Duration time_without_renewal);

// Fails with `busy` if the tree has export rules that an operator has set or an NFS client has used.
Status check_not_exported(Transaction& transaction);

// Without its exemptions, a full node would end the sessions of healthy mounts, and keep those of dead ones with all
// that they retain. The session commands limit the total size of the sessions, and an orphan gains no holder.
RecordCharge get_record_charge(std::string_view key);

// True for the keys that a mount changes even if it only reads.
bool is_session_key(std::string_view key);

// The key whose presence records an export.
std::string make_export_rules_key();

}  // namespace fhv::file
