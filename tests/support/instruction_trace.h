#pragma once

#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>

namespace fhv {

// Runs `function` in a child process, and calls `observe` between each two of its instructions.
inline void trace_instructions(const std::function<void()>& function, const std::function<void()>& observe) {
  const pid_t child = ::fork();
  if (child == 0) {
    if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0 || ::raise(SIGSTOP) != 0) ::_exit(1);
    function();
    ::_exit(0);
  }
  int status = 0;
  while (::waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
    observe();
    const bool has_crashed = WSTOPSIG(status) != SIGSTOP && WSTOPSIG(status) != SIGTRAP;
    if (has_crashed || ::ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr) != 0) ::kill(child, SIGKILL);
  }
  EXPECT_EQ(status, 0) << "the traced process has failed";
}

}  // namespace fhv
