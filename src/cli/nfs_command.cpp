#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/try.h"
#include "cli/command.h"
#include "cli/metrics_server.h"
#include "cli/output.h"
#include "cli/server_options.h"
#include "cli/service_manager.h"
#include "client/file_client.h"
#include "fleet/volumes.h"
#include "gateway/nfs/server.h"
#include "orchestrator/export_requests.h"
#include "rpc/cluster_secret.h"
#include "volume/file/export_rules.h"

namespace fhv {
namespace {

constexpr ClientOptions kExportClientOptions{.retry_timeout = 5s};
const Parameter kTreeParameter{.name = "NAME", .help = "The file tree", .is_required = true};

// Returns null for none. Clients ask port 111, which by default belongs to the gateway on the standard NFS port, unless
// another program has it.
Result<std::unique_ptr<Listener>> open_portmapper(const Arguments& arguments, const std::string& nfs_address) {
  if (arguments.has_value("--portmapper")) return open_listener(arguments.get_text("--portmapper"));
  if (arguments.has_value("--no-portmapper") || !nfs_address.ends_with(":2049")) return nullptr;
  Result<std::unique_ptr<Listener>> listener = open_listener(nfs_address.substr(0, nfs_address.rfind(':')) + ":111");
  if (listener) return listener;
  log_message(LogLevel::warning, "no portmapper, so clients must state the ports: {}", listener.error().message);
  return nullptr;
}

Task<Status> run_nfs_gateway(const Arguments& arguments, Transport& transport) {
  const std::string address = arguments.get_text("--listen");
  if (address.starts_with("unix:")) {
    co_return make_error(ErrorCode::invalid_argument, "--listen {} is a Unix socket; NFS needs HOST:PORT", address);
  }
  if (arguments.has_value("--portmapper") && arguments.has_value("--no-portmapper"))
    co_return make_error(ErrorCode::invalid_argument, "--portmapper and --no-portmapper exclude each other");
  file::TrustedLocalClients trusted;
  for (const std::string& uid : arguments.get_list("--allow-uid")) trusted.uids.insert(std::stoull(uid));
  for (const std::string& text : arguments.get_list("--allow-address")) {
    FHV_TRY_VALUE(co_return, network, file::parse_network(text));
    trusted.networks.push_back(std::move(network));
  }
  const Result<ClusterSecret> secret = load_cluster_secret(arguments.cluster_directory);
  if (!secret) co_return make_failure(secret.error());
  const auto metrics = start_metrics_server(arguments);
  if (!metrics) co_return make_failure(metrics.error());
  const Result<std::unique_ptr<Listener>> listener = open_listener(address);
  if (!listener) co_return std::unexpected(listener.error());

  const std::unique_ptr<Client> client = create_gateway_client(transport, {arguments.get_duration("--retry-timeout")});
  const std::string bound_address = (*listener)->get_address();
  FHV_TRY_VALUE(co_return, portmapper, open_portmapper(arguments, bound_address));
  const std::unique_ptr<Client> listing_client = create_client(transport, {});
  file::ExportList exports(*listing_client, [&transport] { return list_volumes(transport); });
  const auto port = static_cast<std::uint16_t>(std::stoul(bound_address.substr(bound_address.rfind(':') + 1)));
  const file::NfsService service{*client, file::FileHandleCodec(secret->nfs_secret), exports, port};
  TaskScope scope;
  scope.spawn(file::serve_nfs(service, **listener, trusted));
  if (portmapper) scope.spawn(file::serve_nfs(service, *portmapper, trusted));
  print_result(arguments.is_json, {{"address", bound_address}}, "Serving NFS on " + bound_address);
  notify_readiness();
  co_await EventLoop::get_current().wait_for_termination();
  co_return Status{};
}

void print_export_rules(const Arguments& arguments, const std::vector<std::string>& rules) {
  if (arguments.is_json) return print_json({{"name", arguments.get_text("NAME")}, {"rules", rules}});
  for (const std::string& rule : rules) print_line(rule);
  if (rules.empty()) print_line("No NFS client is admitted");
}

Task<Status> show_export(const Arguments& arguments, Transport& transport) {
  const std::unique_ptr<Client> client = create_client(transport, kExportClientOptions);
  FHV_TRY_VALUE(co_return, rules, co_await fetch_export_rules(*client, arguments.get_text("NAME")));
  print_export_rules(arguments, rules);
  co_return Status{};
}

Task<Status> set_export(const Arguments& arguments, Transport& transport) {
  const std::vector<std::string>& texts = arguments.get_list("RULE");
  if (texts.empty() != arguments.has_value("--none")) {
    co_return make_error(ErrorCode::invalid_argument, "expected either 1 to {} rules or --none, but got {} rules",
                         file::kMaxExportRuleCount, texts.size());
  }
  const std::unique_ptr<Client> client = create_client(transport, kExportClientOptions);
  FHV_TRY_VALUE(co_return, rules, co_await set_export_rules(*client, arguments.get_text("NAME"), texts));
  print_export_rules(arguments, rules);
  co_return Status{};
}

const CommandRegistration kNfsGateway({
    .name = "gateway nfs",
    .summary = "Serve each file tree as /NAME over NFSv3, to the clients that its export rules admit",
    .parameters = {{.name = "--listen",
                    .help = "HOST:PORT, for both MOUNT and NFS",
                    .type = ValueType::address,
                    .is_required = true},
                   make_retry_parameter("making the client retry"),
                   {.name = "--portmapper",
                    .help =
                        "HOST:PORT of the portmapper (default: port 111, if that is free and --listen has port 2049)",
                    .type = ValueType::address},
                   {.name = "--no-portmapper", .help = "Never listen on port 111", .type = ValueType::flag},
                   {.name = "--allow-uid",
                    .help = "A further user of this machine, such as a proxy's, who may connect and state any uid",
                    .type = ValueType::integer,
                    .is_repeated = true},
                   {.name = "--allow-address",
                    .help = "An ADDRESS[/PREFIX] of this machine, such as NAT's, from which any user may connect",
                    .is_repeated = true},
                   kMetricsListenParameter,
                   kMetricsAllowParameter},
    .run = run_server<run_nfs_gateway>,
});

const CommandRegistration kShowExport({
    .name = "export show",
    .summary = "Show which NFS clients may use a file tree",
    .parameters = {kTreeParameter},
    .run = run_with_transport<show_export>,
});

const CommandRegistration kSetExport({
    .name = "export set",
    .summary = "Replace the list of NFS clients that may use a file tree",
    .parameters = {kTreeParameter,
                   {.name = "RULE",
                    .help = "ADDRESS[/PREFIX][,ro][,no_root_squash]; the first rule that matches a client applies",
                    .is_repeated = true},
                   {.name = "--none", .help = "Admit no client", .type = ValueType::flag}},
    .run = run_with_transport<set_export>,
});

}  // namespace
}  // namespace fhv
