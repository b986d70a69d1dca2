#pragma once

#include "volume/bucket/settings_commands.h"
#include "volume/transaction.h"

namespace fhv::bucket {

// The attempt of a forced CloseBucket whose sender has ruled out compliance locks, or overrides them. A command of
// release 0.5 states no attempt, and closes no range that may have such a lock.
inline constexpr SettingsEpoch kDecidedClosingAttempt{.generation = UINT64_MAX};

// Fails with `busy` if the bucket has objects or uploads that an access key reaches. An S3 client opens nothing, so
// its key is the only record of it.
Status check_no_accessible_objects(Transaction& transaction);

// Fails with `busy` if the root of a bucket that is not closed may have a retention in compliance mode. `is_searched`
// means that FindComplianceLock has found none in its versions.
Status check_no_compliance_locks(Transaction& transaction, bool is_searched);
// For a command of release 0.5, which does not search a split bucket for compliance locks.
std::unexpected<Error> make_unchecked_deletion_error(std::string_view bucket_name);
// The refusal of a deletion for a retention that lasts to `until_unix_ms`, or with 0 for one that cannot be ruled out.
std::unexpected<Error> make_compliance_error(std::string_view bucket_name, std::uint64_t until_unix_ms);

}  // namespace fhv::bucket
