#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "orchestrator/rolling_restart.h"

namespace fhv {
namespace {

constexpr Duration kExitPollInterval = 20ms;

// The names reach the shell only as variables, so none is interpreted. Its output goes to standard error.
Task<Status> run_restart_command(std::string command, std::vector<NodeEntry> nodes) {
  const std::string host = get_host_name(nodes.front());
  std::vector<std::string> words{"env",
                                 "FHV_HOST=" + host,
                                 "FHV_RACK=" + nodes.front().rack,
                                 fmt::format("FHV_NODES={}", fmt::join(get_node_names(nodes), " ")),
                                 "/bin/sh",
                                 "-c",
                                 std::move(command)};
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, "/usr/bin/env", &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) co_return make_system_error(error_number, "start --command");
  int status = 0;
  while (waitpid(pid, &status, WNOHANG) == 0) co_await sleep_for(kExitPollInterval);
  if (status == 0) co_return Status();
  co_return make_error(ErrorCode::io_error, "--command for host {} ended with {} {}", host,
                       WIFEXITED(status) ? "status" : "signal",
                       WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
}

Task<Status> run_restart(const Arguments& arguments, Transport& transport) {
  const std::string rack = arguments.get_text("--rack");
  const std::string host = arguments.get_text("--host");
  FHV_TRY_VALUE(co_return, nodes, select_nodes(transport, rack, arguments.get_list("NODE"), host));
  if (nodes.empty()) nodes = transport.list_nodes();
  RestartProgress progress;
  const Status status = co_await restart_in_turn(
      transport,
      {.nodes = std::move(nodes),
       .is_by_host = arguments.has_value("--by-host"),
       .version = arguments.get_text("--to-version"),
       .timeout = arguments.get_duration("--timeout"),
       .restart_host = std::bind_front(run_restart_command, arguments.get_text("--command")),
       .report_step = [](const std::string& step) { log_message(LogLevel::info, "{}", step); }},
      progress);
  Json document = status ? Json::object() : format_error(status.error());
  document["restarted"] = progress.restarted_names;
  document["unreachable"] = progress.unreachable_names;
  const std::string skipped =
      progress.unreachable_names.empty() ? "" : "; skipped the unreachable " + join_names(progress.unreachable_names);
  print_result(arguments.is_json, document,
               fmt::format("Restarted {}{}", format_count(progress.restarted_names.size(), "node"), skipped));
  co_return status;
}

const CommandRegistration kRestart({
    .name = "node restart",
    .summary = "Restart or upgrade the nodes rack by rack, and stop if anything is at risk",
    .parameters =
        {{.name = "NODE", .help = "Only these nodes (default: all)", .is_repeated = true},
         {.name = "--host", .help = "Only the nodes of this host"},
         {.name = "--rack", .help = "Only the nodes of this rack"},
         {.name = "--command", .help = "A shell command that restarts $FHV_NODES on $FHV_HOST", .is_required = true},
         {.name = "--to-version", .help = "Skip the nodes with this version, and require it of the restarted ones"},
         {.name = "--by-host", .help = "Restart one host at a time", .type = ValueType::flag},
         {.name = "--timeout", .help = "The limit of each step", .type = ValueType::duration, .default_value = "10m"}},
    .run = run_with_transport<run_restart>,
});

}  // namespace
}  // namespace fhv
