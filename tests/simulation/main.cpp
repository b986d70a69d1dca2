#include <CLI/CLI.hpp>
#include <chrono>

#include "io/threads.h"
#include "simulation/campaign.h"
#include "simulation/simulation.h"

namespace fhv::simulation {
namespace {

int replay_seed(std::uint64_t seed) {
  set_log_level(LogLevel::debug);
  const Report report = run_simulation(seed);
  fmt::print("seed {}: {}\n", seed, report.violation.empty() ? "passed" : report.violation);
  return report.violation.empty() ? 0 : 1;
}

void print_progress(std::uint64_t seed, const CampaignResult& result) {
  constexpr std::uint64_t kProgressInterval = 2000;
  if (result.violations.contains(seed)) {
    fmt::print("seed {}: {}\n", seed, result.violations.at(seed));
  } else if (seed % kProgressInterval == 0 && result.counters.contains("interrupted_moves")) {
    fmt::print("at seed {}: {} interrupted moves\n", seed, result.counters.at("interrupted_moves"));
  }
  std::fflush(stdout);
}

int report_campaign(const CampaignOptions& options) {
  set_log_level(LogLevel::off);
  const auto start_time = std::chrono::steady_clock::now();
  const CampaignResult result = run_campaign(options, print_progress);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  for (const auto& [name, count] : result.counters) fmt::print("{:<44}{:>14}\n", name, count);
  fmt::print("{} failed seeds in {:.1f} s\n", result.violations.size(), elapsed.count());
  return result.violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace fhv::simulation

int main(int argument_count, char** arguments) {
  fhv::simulation::CampaignOptions options{.job_count = static_cast<unsigned>(fhv::count_available_cpus())};
  std::uint64_t replayed_seed = 0;
  CLI::App app("Runs the production nodes and clients on a simulated network, disk and clock, and checks P1 to P5.");
  const auto* replay = app.add_option("--replay", replayed_seed, "Run this seed alone, with a trace on standard error");
  app.add_option("--first-seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--seed-step", options.seed_step, "The difference between seeds")->capture_default_str();
  const auto* seeds =
      app.add_option("--seeds", options.seed_count, "Stop after this many seeds")->capture_default_str();
  const auto* moves = app.add_option("--interrupted-moves", options.interrupted_move_count,
                                     "Run until this many moves were interrupted");
  app.add_option("--max-failures", options.failure_count, "Stop after this many failed seeds")->capture_default_str();
  app.add_option("--jobs", options.job_count, "The number of processes")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  if (*moves && !*seeds) options.seed_count = fhv::simulation::kUnlimited;
  return *replay ? fhv::simulation::replay_seed(replayed_seed) : fhv::simulation::report_campaign(options);
}
