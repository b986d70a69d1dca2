#pragma once

#include "orchestrator/operations.h"

namespace fhv::simulation {

// The loop of `fhv orchestrator run`.
inline Task<> run_production_reconciler(Transport& transport) {
  Reconciler reconciler(transport, {.grace = 20s, .is_background = true});
  co_await run_orchestrator(reconciler);
}

}  // namespace fhv::simulation
