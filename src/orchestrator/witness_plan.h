#pragma once

#include "orchestrator/plan.h"

namespace fhv {

inline constexpr std::string_view kWitnessBalanceInitiator = "witness balance";

// A witness receives the volume's data when a copy's host fails. This bounds the bytes that any host receives from the
// failure of any other, by replacing witnesses, which copies nothing (journal/decisions/witness-balance.md). It leaves
// the volumes alone that already have an action.
void plan_witness_balance(Planner& planner);

}  // namespace fhv
