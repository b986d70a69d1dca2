#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/try.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/revocation_output.h"
#include "cli/server_options.h"
#include "cli/service_manager.h"
#include "fleet/tenant_scope.h"
#include "io/socket_address.h"
#include "orchestrator/api.h"
#include "orchestrator/operations.h"
#include "orchestrator/suspension_repair.h"

namespace fhv {
namespace {

// Returns the options of the HTTP server, whose address is empty if there is to be none.
Result<HttpServerOptions> make_server_options(const Arguments& arguments, const Inventory& inventory) {
  const std::string address =
      arguments.has_value("--listen") ? arguments.get_text("--listen") : inventory.orchestrator_address;
  FHV_TRY_VALUE(return, options, make_http_options(arguments, address));
  options.max_connection_count = 256;
  if (options.address == "none") options.address.clear();
  return options;
}

Result<bool> is_local_address(const std::string& address) {
  const Result<std::vector<SocketAddress>> addresses = resolve_address(address, true);
  if (!addresses) return std::unexpected(addresses.error());
  return std::ranges::all_of(*addresses, &SocketAddress::is_local);
}

struct ApiServer {
  std::unique_ptr<ApiHandler> handler;
  std::unique_ptr<HttpServer> server;
};

Result<ApiServer> start_api_server(const Arguments& arguments, Transport& transport, const Reconciler& reconciler) {
  const Result<Inventory> inventory = load_inventory(arguments.cluster_directory);
  if (!inventory) return make_failure(inventory.error());
  const Result<HttpServerOptions> options = make_server_options(arguments, *inventory);
  if (!options) return std::unexpected(options.error());
  if (options->address.empty()) return {};
  const Result<bool> is_local = is_local_address(options->address);
  if (!is_local) return std::unexpected(is_local.error());
  if (!*is_local && options->key_file.empty() && inventory->encrypt) {
    return make_error(
        ErrorCode::invalid_argument,
        "address {} is not loopback, so tokens would cross the network in clear text: give --tls-certificate "
        "and --tls-key, or set encrypt = false in cluster.toml",
        options->address);
  }
  Result<ClusterSecretFile> secret = ClusterSecretFile::load(arguments.cluster_directory);
  if (!secret) return make_failure(secret.error());
  auto handler =
      std::make_unique<ApiHandler>(transport, reconciler, arguments.cluster_directory, std::move(*secret), *is_local);
  auto server = start_http_server(*options, std::bind_front(&ApiHandler::handle_request, handler.get()));
  if (server) {
    log_message(LogLevel::info, "API, metrics and dashboard on {}", (*server)->get_address());
    return ApiServer{std::move(handler), std::move(*server)};
  }
  if (arguments.has_value("--listen") || !options->key_file.empty()) return make_failure(server.error());
  // Any number of orchestrators may run, but only one can have the inventory's address.
  log_message(LogLevel::warning, "running without the HTTP server: {}", server.error().message);
  return {};
}

Task<Status> run_process(const Arguments& arguments, Transport& transport) {
  FHV_TRY(co_return, check_cluster_directory(arguments.cluster_directory, Identity::Role::administrator));
  Reconciler reconciler(transport, {.grace = arguments.get_duration("--grace"),
                                    .is_background = true,
                                    .marks_slow_hosts = !arguments.has_value("--ignore-slow-hosts")});
  const Result<ApiServer> server = start_api_server(arguments, transport, reconciler);
  if (!server) co_return std::unexpected(server.error());
  TaskScope scope;
  scope.spawn(run_orchestrator(reconciler));
  scope.spawn(run_suspension_repairs(transport, reconciler));
  notify_readiness();
  co_await EventLoop::get_current().wait_for_termination();
  co_return Status();
}

Status print_token(const Arguments& arguments) {
  const std::string name = arguments.get_text("--name");
  FHV_TRY(return, validate_token_name(name));
  const Result<ClusterSecret> secret = load_cluster_secret(arguments.cluster_directory);
  if (!secret) return make_failure(secret.error());
  if (std::ranges::count(secret->revoked_token_names, name) > 0) {
    return make_error(ErrorCode::invalid_argument, "token name '{}' is revoked; choose another with --name", name);
  }
  const std::string tenant = arguments.get_text("--tenant");
  if (!tenant.empty()) FHV_TRY(return, validate_tenant_name(tenant));
  const Access access = arguments.has_value("--read-only") ? Access::read : Access::write;
  const std::string token = derive_api_token(secret->get_active(), {access, name, tenant});
  print_result(arguments.is_json, {{"token", token}}, token);
  return {};
}

Task<Status> revoke_token(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  FHV_TRY(co_return, validate_token_name(name));
  FHV_TRY_VALUE(co_return, lock, lock_cluster_directory(arguments.cluster_directory));
  if (Status status = revoke_api_token(arguments.cluster_directory, name); !status)
    co_return make_failure(status.error());
  const Revocations revocations{.token_names = {name}};
  FHV_TRY_VALUE(co_return, report, co_await spread_revocations(transport, revocations));
  print_revocation(arguments, report);
  co_return Status();
}

const CommandRegistration kRun({
    .name = "orchestrator run",
    .summary = "Finish drains, restore redundancy, and serve the API, the metrics and the dashboard",
    .parameters = {{.name = "--listen",
                    .help = "HOST:PORT of the HTTP server, or none; by default the one in cluster.toml",
                    .type = ValueType::address},
                   {.name = "--grace",
                    .help = "How long an unresponsive node may take to return before it loses its witness roles",
                    .type = ValueType::duration,
                    .default_value = "60s"},
                   {.name = "--ignore-slow-hosts",
                    .help = "Mark no host as slow, for a fleet in which a few hosts are meant to be much slower",
                    .type = ValueType::flag},
                   kTlsCertificateParameter,
                   kTlsKeyParameter},
    .run = run_server<run_process>,
});

const CommandRegistration kToken({
    .name = "orchestrator token",
    .summary = "Print the bearer token of the HTTP API",
    .parameters = {{.name = "--name",
                    .help = "The token's holder, by which it can be revoked",
                    .default_value = std::string(kDefaultTokenName)},
                   {.name = "--read-only", .help = "A token that can change nothing", .type = ValueType::flag},
                   {.name = "--tenant", .help = "A token for this tenant's volumes and keys alone"}},
    .run = print_token,
});

const CommandRegistration kRevokeToken({
    .name = "orchestrator revoke-token",
    .summary = "Refuse the API tokens with a name",
    .parameters = {{.name = "NAME", .help = "The name given to 'orchestrator token'", .is_required = true}},
    .run = run_with_transport<revoke_token>,
});

}  // namespace
}  // namespace fhv
