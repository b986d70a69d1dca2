#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/command.h"
#include "cli/metrics_server.h"
#include "cli/output.h"
#include "cli/server_options.h"
#include "cli/service_manager.h"
#include "gateway/nbd/export_name.h"
#include "gateway/nbd/server.h"
#include "gateway/vhost/server.h"
#include "io/threads.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxDefaultThreadCount = 4;

const Parameter kExclusiveParameter{.name = "--exclusive",
                                    .help = "Attach volumes exclusively under this holder name, such as the host name"};
const Parameter kReadOnlyParameter{.name = "--read-only", .help = "Refuse all modifications", .type = ValueType::flag};
const Parameter kMaxConnectionsParameter{.name = "--max-connections",
                                         .help = "Close connections beyond this number",
                                         .type = ValueType::integer,
                                         .default_value = "4096"};

Result<nbd::WorkerOptions> parse_worker_options(const Arguments& arguments) {
  FHV_TRY_VALUE(return, thread_count, get_thread_count(arguments, kMaxDefaultThreadCount));
  const nbd::ExportOptions exports{.holder = arguments.get_text("--exclusive"),
                                   .is_read_only = arguments.has_value("--read-only")};
  if (arguments.has_value("--exclusive")) FHV_TRY(return, block::validate_holder(exports.holder));
  const Duration retry_timeout = arguments.get_duration("--retry-timeout");
  return nbd::WorkerOptions{.cluster_directory = arguments.cluster_directory,
                            .exports = nbd::apply_retry_timeout(exports, retry_timeout),
                            .client = {.retry_timeout = retry_timeout},
                            .thread_count = thread_count,
                            .max_connection_count = arguments.get_number("--max-connections")};
}

Status convert_server_status(const Status& status) {
  return status || status.error().code == ErrorCode::invalid_argument ? status : make_failure(status.error());
}

Status run_nbd_gateway(const Arguments& arguments) {
  FHV_TRY_VALUE(return, allowed_networks, parse_networks(arguments, "--allow"));
  FHV_TRY_VALUE(return, workers, parse_worker_options(arguments));
  workers.exports.volume_names = arguments.get_list("--export");
  workers.exports.is_proxied = arguments.has_value("--proxied");
  const nbd::ServerOptions options{.workers = std::move(workers),
                                   .address = arguments.get_text("--listen"),
                                   .start_metrics_server = [&] { return start_metrics_server(arguments); },
                                   .allowed_networks = std::move(allowed_networks)};
  block_termination_signals();
  return convert_server_status(nbd::run_server(options, [&](const std::string& address) {
    print_result(arguments.is_json, {{"address", address}}, "Serving NBD on " + address);
    notify_readiness();
  }));
}

Status run_vhost_gateway(const Arguments& arguments) {
  constexpr std::string_view kPrefix = "unix:";
  const std::string address = arguments.get_text("--listen"), export_name = arguments.get_text("--export");
  if (!address.starts_with(kPrefix))
    return make_error(ErrorCode::invalid_argument, "--listen {} must be unix:PATH", address);
  const std::string path = address.substr(kPrefix.size());
  if (std::error_code ignored_error; export_name.empty() && !std::filesystem::is_directory(path, ignored_error))
    return make_error(ErrorCode::invalid_argument, "--listen {} is not a directory, so --export is required", address);
  FHV_TRY(return, nbd::parse_export_name(export_name));
  FHV_TRY_VALUE(return, workers, parse_worker_options(arguments));
  const vhost::ServerOptions options{std::move(workers), path, export_name,
                                     [&] { return start_metrics_server(arguments); }};
  block_termination_signals();
  return convert_server_status(vhost::run_server(options, [&] {
    print_result(arguments.is_json, {{"address", address}}, "Serving vhost-user-blk on " + address);
    notify_readiness();
  }));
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
         kExclusiveParameter,
         kReadOnlyParameter,
         {.name = "--proxied",
          .help = "Clients connect through a proxy or a tunnel, so allow one writing connection per disk",
          .type = ValueType::flag},
         make_threads_parameter(kMaxDefaultThreadCount),
         kMaxConnectionsParameter,
         kMetricsListenParameter,
         kMetricsAllowParameter},
    .run = run_nbd_gateway,
});

const CommandRegistration kVhostGateway({
    .name = "gateway vhost",
    .summary = "Serve block volumes to QEMU as vhost-user-blk devices",
    .parameters = {{.name = "--listen",
                    .help = "unix:PATH of the socket; or, without --export, of a directory in which each file "
                            "NAME.export gets the socket NAME.sock",
                    .type = ValueType::address,
                    .is_required = true},
                   {.name = "--export", .help = "The disk of the socket: NAME[@SNAPSHOT][/ID]"},
                   make_retry_parameter("failing them in the guest"),
                   kExclusiveParameter,
                   kReadOnlyParameter,
                   make_threads_parameter(kMaxDefaultThreadCount),
                   kMaxConnectionsParameter,
                   kMetricsListenParameter,
                   kMetricsAllowParameter},
    .run = run_vhost_gateway,
});

}  // namespace
}  // namespace fhv
