#pragma once

#include <functional>

#include "simulation/report.h"

namespace fhv::simulation {

inline constexpr std::uint64_t kUnlimited = ~0ULL;

struct CampaignOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_step = 1;
  // The campaign ends when it reaches any of these.
  std::uint64_t seed_count = 1000;
  std::uint64_t interrupted_move_count = kUnlimited;
  std::uint64_t failure_count = 100;
  unsigned job_count = 1;
};

struct CampaignResult {
  Counters counters;
  std::map<std::uint64_t, std::string> violations;  // By seed.
};

// Is called after each seed, with the result so far.
using SeedObserver = std::function<void(std::uint64_t seed, const CampaignResult& result)>;

// Runs consecutive seeds in child processes, so that an abort or an endless loop is reported with its seed.
CampaignResult run_campaign(const CampaignOptions& options, const SeedObserver& observer = {});

}  // namespace fhv::simulation
