#include "gateway/nbd/server.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "io/peer_user.h"
#include "io/socket_address.h"

namespace fhv::nbd {
namespace {

// The mode of a Unix socket restricts its peers. On loopback, root and the gateway's user can read its credential
// anyway.
Status check_peer_allowed(const ServerOptions& options, const Stream& stream) {
  const std::string host = stream.get_peer_host();
  const std::string address = file::parse_export_address(host).value_or("");
  const auto has_address = [&](const file::ExportRule& network) { return file::matches_address(network, address); };
  if (std::ranges::any_of(options.allowed_networks, has_address)) return {};
  if (!is_peer_local(stream)) return make_error(ErrorCode::permission_denied, "it is not local");
  if (host.empty()) return {};
  FHV_TRY_VALUE(return, user, find_peer_user(stream));
  if (user == 0 || user == ::geteuid()) return {};
  return make_error(ErrorCode::permission_denied, "uid {} is neither root nor the gateway's user", user);
}

Task<> serve_counted_connection(SessionContext& context, Stream& stream) {
  static Metric& open_count = get_metric(MetricType::gauge, "fhv_nbd_connections", "Open NBD connections.");
  ++open_count;
  co_await serve_connection(context, stream);
  --open_count;
}

void dispatch_connection(const ServerOptions& options, ConnectionWorkers& workers, const Stream& stream) {
  const Status allowed = check_peer_allowed(options, stream);
  if (allowed) return workers.submit_connection(stream, serve_counted_connection);
  log_message(LogLevel::warning, "refusing NBD connection from {}: not in --allow, and {}", stream.get_peer_host(),
              allowed.error().message);
}

Task<Status> accept_connections(const ServerOptions& options, ConnectionWorkers& workers,
                                const std::function<void(const std::string&)>& report_address) {
  const Result<std::vector<SocketAddress>> addresses = resolve_address(options.address, true);
  if (!addresses) co_return std::unexpected(addresses.error());
  if (!std::ranges::all_of(*addresses, &SocketAddress::is_local) && options.allowed_networks.empty()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "--listen {} is not a loopback address and NBD has no authentication, so --allow is required",
                         options.address);
  }
  const Result<std::unique_ptr<Listener>> listener = open_listener(options.address);
  if (!listener) co_return std::unexpected(listener.error());
  const Result<std::unique_ptr<HttpServer>> metrics_server = options.start_metrics_server();
  if (!metrics_server) co_return std::unexpected(metrics_server.error());
  report_address((*listener)->get_address());
  while (true) dispatch_connection(options, workers, *co_await (*listener)->accept_stream());
}

}  // namespace

Status run_server(const ServerOptions& options, const std::function<void(const std::string&)>& report_address) {
  ConnectionWorkers workers(options.workers);
  return workers.run_with_listener([&] { return accept_connections(options, workers, report_address); });
}

}  // namespace fhv::nbd
