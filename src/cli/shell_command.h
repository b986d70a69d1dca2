#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "io/scheduler.h"
#include "io/task.h"

namespace fhv {

inline constexpr Duration kShellHeartbeatTimeout = 10s;
inline constexpr Duration kShellTerminationTimeout = 2s;  // From SIGTERM to SIGKILL.

// Runs `command` in /bin/sh with the further `variables` (NAME=VALUE), without input and with its output on standard
// error, and yields its wait status. The shell and its descendants are killed if the task is cancelled, which blocks
// until then, or if this process ends, or does not run for kShellHeartbeatTimeout. They stay in this process group, so
// they can prompt on the terminal. A daemon whose parent has exited is no descendant.
Task<Result<int>> run_shell_command(std::string command, std::vector<std::string> variables);

}  // namespace fhv
