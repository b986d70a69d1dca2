#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/shell_command.h"
#include "cli/units.h"
#include "fleet/erasure.h"
#include "fleet/intent.h"
#include "orchestrator/restart_lock.h"
#include "orchestrator/rolling_restart.h"

namespace fhv {
namespace {

static_assert(kRestartLockRenewalTimeout + kShellHeartbeatTimeout + kShellTerminationTimeout < kRestartLockLifetime,
              "a command must be killed before another restart can acquire the lock");

std::string describe_process() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), HOST_NAME_MAX);
  return fmt::format("process {} on {}", ::getpid(), host_name.data());
}

// The names reach the shell only as variables, so none is interpreted.
Task<Status> run_restart_command(std::string command, std::vector<NodeEntry> nodes) {
  const std::string host = get_host_name(nodes.front());
  std::vector<std::string> variables{"FHV_HOST=" + host, "FHV_RACK=" + nodes.front().rack,
                                     fmt::format("FHV_NODES={}", fmt::join(get_node_names(nodes), " "))};
  const Result<int> result = co_await run_shell_command(std::move(command), std::move(variables));
  if (!result)
    co_return make_error(result.error().code, "--command for host {} failed: {}", host, result.error().message);
  const int status = *result;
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
       .process_name = describe_process(),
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
