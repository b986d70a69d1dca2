#include "cli/metrics_server.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "cli/server_options.h"
#include "io/socket_address.h"
#include "volume/file/export_rules.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxConnectionCount = 64;

// `peer_host` is empty for a Unix socket.
bool is_peer_allowed(const std::vector<file::ExportRule>& networks, const std::string& peer_host) {
  const std::string address = file::parse_export_address(peer_host).value_or("");
  return peer_host.empty() || std::ranges::any_of(networks, [&](const file::ExportRule& network) {
           return file::matches_address(network, address);
         });
}

Task<> serve_metrics(const std::vector<file::ExportRule>& networks, HttpExchange& exchange) {
  const HttpRequest& request = exchange.get_request();
  if (!is_peer_allowed(networks, request.peer_host)) {
    const std::string text = fmt::format("address {} is not in --metrics-allow\n", request.peer_host);
    std::ignore = co_await exchange.send_text(403, "text/plain", text);
  } else if (request.get_path() == "/metrics" && (request.method == "GET" || request.method == "HEAD")) {
    std::ignore = co_await exchange.send_text(200, "text/plain; version=0.0.4; charset=utf-8", format_metrics());
  } else {
    std::ignore = co_await exchange.send_text(404, "text/plain", "only GET /metrics is served here\n");
  }
}

}  // namespace

Result<std::unique_ptr<HttpServer>> start_metrics_server(const Arguments& arguments) {
  if (!arguments.has_value("--metrics-listen")) return nullptr;
  return start_metrics_server_at(arguments.get_text("--metrics-listen"), arguments);
}

Result<std::unique_ptr<HttpServer>> start_metrics_server_at(const std::string& address, const Arguments& arguments) {
  FHV_TRY_VALUE(return, networks, parse_networks(arguments, "--metrics-allow"));
  networks.insert(networks.end(), {*file::parse_network("127.0.0.0/8"), *file::parse_network("::1")});
  FHV_TRY_VALUE(return, addresses, resolve_address(address, true));
  if (!arguments.has_value("--metrics-allow") && !std::ranges::all_of(addresses, &SocketAddress::is_local)) {
    log_message(LogLevel::warning, "--metrics-listen {} refuses other machines until --metrics-allow names them",
                address);
  }
  return start_http_server({.address = address, .max_connection_count = kMaxConnectionCount},
                           std::bind_front(serve_metrics, std::move(networks)));
}

}  // namespace fhv
