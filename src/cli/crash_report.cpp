#include "cli/crash_report.h"

#include <execinfo.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <string_view>
#include <tuple>

namespace fhv {
namespace {

[[maybe_unused]] void report_crash(int signal_number) {
  for (const std::string_view text : {"fatal signal SIG", sigabbrev_np(signal_number), "\n"}) {
    std::ignore = write(STDERR_FILENO, text.data(), text.size());
  }
  std::array<void*, 64> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::raise(signal_number);
}

}  // namespace

void install_crash_report() {
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)  // The sanitizers print a better report.
  void* frame = nullptr;
  backtrace(&frame, 1);  // The first call loads the unwinder, which is not async-signal-safe.
  struct sigaction action{};
  action.sa_handler = report_crash;
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) sigaction(signal_number, &action, nullptr);
#endif
}

}  // namespace fhv
