#pragma once

#include "ownership/configuration.h"
#include "store/store.h"

namespace fhv {

// Returns the space that both copies of a volume have.
StoreUsage intersect_usage(const StoreUsage& left, const StoreUsage& right);

// Returns the bytes that `operations` add to the live content of a copy. Small changes of keys count as none.
Result<std::uint64_t> measure_allocation(Store& store, const Configuration& configuration,
                                         const std::vector<Operation>& operations, bool charges_overwrites);

// Fails with `no_space` unless `operations` may be logged on copies that have `usage`:
// - What they add to the live content must fit into the free bytes. Keys may add a little more, so that a deletion, a
//   rename or a session works on a full node; the volume kinds refuse the small requests that add content.
// - What they overwrite must fit into the write limit. Only small changes of keys may use the reserve instead.
// - Each put counts as its RecordCharge says.
Status check_space(Store& store, const Configuration& configuration, const std::vector<Operation>& operations,
                   const StoreUsage& usage);

}  // namespace fhv
