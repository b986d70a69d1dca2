#pragma once

#include "io/task.h"
#include "ownership/configuration.h"
#include "store/store.h"

namespace fhv {

// Yields false only if every mutation after `sequence` that the copy had logged at the call changed nothing but records
// of clients, requests, clocks and nodes. Those change in a volume that is idle or only read.
Task<bool> may_have_content_changes(Store& store, const Configuration& configuration, Sequence sequence);

}  // namespace fhv
