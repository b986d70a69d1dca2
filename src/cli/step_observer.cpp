#include "cli/step_observer.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/log.h"

namespace fhv {

std::function<void(std::string_view)> create_step_observer(const std::string& process_name) {
  const char* directory = std::getenv("FHV_BREAKPOINT_DIRECTORY");
  if (directory == nullptr) return nullptr;
  return [prefix = fmt::format("{}/{}.", directory, process_name)](std::string_view step) {
    const bool has_breakpoint = unlink((prefix + std::string(step)).c_str()) == 0;
    log_message(LogLevel::info, "{} step {}", has_breakpoint ? "stopping at" : "passing", step);
    if (has_breakpoint) std::raise(SIGSTOP);
  };
}

}  // namespace fhv
