#include "simulation/campaign.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "io/descriptor.h"
#include "simulation/simulation.h"
#include "support/sanitizers.h"

namespace fhv::simulation {
namespace {

// Ends a livelock. Most seeds take under 2 s, but one with an hour of faults takes 20 s, and over 120 s with ASan.
constexpr rlim_t kCpuLimitSeconds = kHasSanitizer ? 600 : 120;

struct Child {
  std::uint64_t seed = 0;
  UniqueDescriptor output;
};

[[noreturn]] void run_child(std::uint64_t seed, int output) {
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds};
  const rlimit core_limit{};
  FHV_CHECK(setrlimit(RLIMIT_CPU, &cpu_limit) == 0 && setrlimit(RLIMIT_CORE, &core_limit) == 0);
  const Report report = run_simulation(seed);
  std::string text = report.violation + '\n';
  for (const auto& [name, count] : report.counters) text += fmt::format("{} {}\n", name, count);
  _exit(write(output, text.data(), text.size()) == std::ssize(text) ? 0 : 1);
}

void collect_result(const Child& child, int wait_status, CampaignResult& result) {
  if (wait_status != 0) {
    result.violations[child.seed] =
        fmt::format("process ended: {}", WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status)) : "exit status 1");
    return;
  }
  std::string text(lseek(child.output.get(), 0, SEEK_END), '\0');
  FHV_CHECK(pread(child.output.get(), text.data(), text.size(), 0) == std::ssize(text));
  std::istringstream lines(text);
  std::string name;
  std::getline(lines, name);
  if (!name.empty()) result.violations[child.seed] = name;
  for (std::uint64_t count = 0; lines >> name >> count;) result.counters[name] += count;
}

}  // namespace

CampaignResult run_campaign(const CampaignOptions& options, const SeedObserver& observer) {
  CampaignResult result;
  std::map<pid_t, Child> children;
  for (std::uint64_t run_count = 0;;) {
    const std::uint64_t seed = options.first_seed + run_count * options.seed_step;
    const bool is_finished = run_count >= options.seed_count || result.violations.size() >= options.failure_count ||
                             result.counters["interrupted_moves"] >= options.interrupted_move_count;
    if (!is_finished && children.size() < options.job_count) {
      UniqueDescriptor output(memfd_create("report", 0));
      const pid_t pid = fork();
      FHV_CHECK(output.get() >= 0 && pid >= 0);
      if (pid == 0) run_child(seed, output.get());
      children.emplace(pid, Child{seed, std::move(output)});
      ++run_count;
      continue;
    }
    if (children.empty()) return result;
    int wait_status = 0;
    const auto child = children.extract(wait(&wait_status));
    FHV_CHECK(!child.empty());
    collect_result(child.mapped(), wait_status, result);
    if (observer) observer(child.mapped().seed, result);
  }
}

}  // namespace fhv::simulation
