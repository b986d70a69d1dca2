#pragma once

#include "orchestrator/reconciler.h"

namespace fhv {

// Completes each suspension that a scan of `reconciler` shows to be partial. It never ends.
Task<> run_suspension_repairs(Transport& transport, const Reconciler& reconciler);

}  // namespace fhv
