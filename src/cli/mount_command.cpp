#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/metrics_server.h"
#include "cli/output.h"
#include "cli/server_options.h"
#include "cli/service_manager.h"
#include "cli/units.h"
#include "gateway/fuse/mount.h"

namespace fhv {
namespace {

Task<Status> run_mount(const Arguments& arguments, Transport& transport) {
  const file::MountOptions options{arguments.get_text("MOUNTPOINT"), arguments.get_duration("--session-timeout"),
                                   arguments.get_duration("--cache-timeout")};
  if (options.session_timeout < file::kMinSessionTimeoutMs * 1ms ||
      options.session_timeout > file::kMaxSessionTimeoutMs * 1ms) {
    co_return make_error(ErrorCode::invalid_argument, "--session-timeout {} is not between {} and {}",
                         arguments.get_text("--session-timeout"), format_duration(file::kMinSessionTimeoutMs * 1ms),
                         format_duration(file::kMaxSessionTimeoutMs * 1ms));
  }
  const auto metrics = start_metrics_server(arguments);
  if (!metrics) co_return make_failure(metrics.error());
  const std::unique_ptr<Client> client = create_client(transport, {arguments.get_duration("--retry-timeout")});
  const Result<file::FileClient> tree = co_await file::open_file_tree(*client, arguments.get_text("NAME"));
  if (!tree) co_return std::unexpected(tree.error());
  const std::shared_ptr<void> open_hold = tree->get_volume().hold_open(HoldMode::open);
  const auto mount = co_await file::mount_file_tree(*tree, options);
  if (!mount) co_return std::unexpected(mount.error());
  print_result(arguments.is_json, {{"mountpoint", options.mountpoint.string()}},
               fmt::format("Mounted {} on {}", arguments.get_text("NAME"), options.mountpoint.string()));
  notify_readiness();
  co_return co_await (*mount)->serve();
}

const CommandRegistration kMount({
    .name = "mount",
    .summary = "Mount a file tree through FUSE, in the foreground",
    .parameters =
        {{.name = "NAME", .help = "The file tree, or NAME@SNAPSHOT to mount a snapshot read-only", .is_required = true},
         {.name = "MOUNTPOINT", .help = "A directory", .type = ValueType::path, .is_required = true},
         make_retry_parameter("failing them with EAGAIN"),
         {.name = "--session-timeout",
          .help = "Other clients take over this mount's locks and open files once it is unresponsive for this long",
          .type = ValueType::duration,
          .default_value = "30s"},
         {.name = "--cache-timeout",
          .help = "Cache names and attributes for this long; other mounts' changes to them appear that late",
          .type = ValueType::duration,
          .default_value = "0"},
         kMetricsListenParameter,
         kMetricsAllowParameter},
    .run = run_server<run_mount>,
});

}  // namespace
}  // namespace fhv
