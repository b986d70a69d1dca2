#pragma once

// Background processes of a local cluster, and the helper programs that set it up.

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace fhv {

struct ProgramCall {
  std::vector<std::string> arguments;  // The first one is a path, or a name to find in $PATH or the sbin directories.
  std::string network_namespace;       // A name under /run/netns; empty for the caller's.
  std::string input;
};

// Runs the programs concurrently. Fails with the output of the first one whose exit status is not 0.
Status run_programs(const std::vector<ProgramCall>& calls);

// A process that outlives the command that started it. Its pid file also holds the machine's boot id and the process's
// start time, so that another process with the same pid is never mistaken for it.
struct Daemon {
  std::string name;
  std::filesystem::path pid_file;
  std::filesystem::path log_file;
};

// Starts `call` in a new process group, with its output appended to the log and no other descriptor of the caller.
// The process ignores SIGHUP.
Status start_daemon(const Daemon& daemon, const ProgramCall& call);
// Returns nullopt if the process has exited, is a zombie, or has been killed and is exiting.
std::optional<pid_t> find_pid(const Daemon& daemon);
// Sends SIGTERM, and SIGKILL to those that remain after 10 s. Returns once every thread of every process has exited.
Status stop_daemons(const std::vector<Daemon>& daemons);
// Returns the last line of the log.
std::string read_last_log_line(const Daemon& daemon);

}  // namespace fhv
