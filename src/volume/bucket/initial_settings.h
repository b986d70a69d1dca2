#pragma once

#include "store/store.h"
#include "volume/bucket/settings_commands.h"

namespace fhv::bucket {

inline constexpr Sequence kInitialSequence = 1;

// Returns the records of an empty bucket with `settings`, stamped with kInitialSequence, for a WriteClaimRequest.
ChangeBatch make_initial_records(std::vector<Setting> settings);

}  // namespace fhv::bucket
