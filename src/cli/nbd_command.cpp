#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/command.h"
#include "cli/metrics_server.h"
#include "cli/output.h"
#include "cli/server_options.h"
#include "cli/service_manager.h"
#include "gateway/nbd/server.h"
#include "io/threads.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxDefaultThreadCount = 4;

Status run_nbd_gateway(const Arguments& arguments) {
  FHV_TRY_VALUE(return, allowed_networks, parse_networks(arguments, "--allow"));
  FHV_TRY_VALUE(return, thread_count, get_thread_count(arguments, kMaxDefaultThreadCount));
  const Duration retry_timeout = arguments.get_duration("--retry-timeout");
  const nbd::ServerOptions options{
      .cluster_directory = arguments.cluster_directory,
      .address = arguments.get_text("--listen"),
      .start_metrics_server = [&] { return start_metrics_server(arguments); },
      .allowed_networks = std::move(allowed_networks),
      .exports = {.volume_names = arguments.get_list("--export"),
                  .holder = arguments.get_text("--exclusive"),
                  .is_read_only = arguments.has_value("--read-only"),
                  .is_proxied = arguments.has_value("--proxied"),
                  .attach_timeout = std::max(nbd::ExportOptions{}.attach_timeout, retry_timeout),
                  .waits_if_detached = retry_timeout > 0s},
      .client = {.retry_timeout = retry_timeout},
      .thread_count = thread_count,
      .max_connection_count = arguments.get_number("--max-connections")};
  if (arguments.has_value("--exclusive")) {
    if (Status status = block::validate_holder(options.exports.holder); !status) return status;
  }

  block_termination_signals();
  const Status status = nbd::run_server(options, [&](const std::string& address) {
    print_result(arguments.is_json, {{"address", address}}, "Serving NBD on " + address);
    notify_readiness();
  });
  return status || status.error().code == ErrorCode::invalid_argument ? status : make_failure(status.error());
}

const CommandRegistration kNbdGateway({
    .name = "gateway nbd",
    .summary = "Serve block volumes over NBD; the export name is NAME[@SNAPSHOT][/ID]",
    .parameters =
        {{.name = "--listen", .help = "HOST:PORT or unix:PATH", .type = ValueType::address, .is_required = true},
         make_retry_parameter("closing the connection"),
         {.name = "--allow",
          .help = "An address or network, such as 10.1.0.0/16, that may connect; required beyond loopback, and for "
                  "other users on it",
          .type = ValueType::address,
          .is_repeated = true},
         {.name = "--export", .help = "Serve only this volume and its snapshots (default: all)", .is_repeated = true},
         {.name = "--exclusive", .help = "Attach volumes exclusively under this holder name, such as the host name"},
         {.name = "--read-only", .help = "Refuse all modifications", .type = ValueType::flag},
         {.name = "--proxied",
          .help = "Clients connect through a proxy or a tunnel, so allow one writing connection per disk",
          .type = ValueType::flag},
         make_threads_parameter(kMaxDefaultThreadCount),
         {.name = "--max-connections",
          .help = "Close connections beyond this number",
          .type = ValueType::integer,
          .default_value = "4096"},
         kMetricsListenParameter,
         kMetricsAllowParameter},
    .run = run_nbd_gateway,
});

}  // namespace
}  // namespace fhv
