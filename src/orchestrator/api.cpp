#include "orchestrator/api.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/metrics.h"
#include "fleet/move.h"
#include "fleet/scan.h"
#include "orchestrator/dashboard/assets.h"
#include "orchestrator/json.h"
#include "orchestrator/summary.h"

namespace fhv {
namespace {

constexpr std::string_view kJsonType = "application/json";
constexpr std::size_t kMaxBodySize = 4 * kKiB;
constexpr std::size_t kMaxScanCount = 4;  // Each holds the records of the whole fleet in memory.
constexpr std::size_t kMaxDashboardMoveCount = 100;

int get_http_status(const Error& error) {
  if (is_outcome_unknown(error.code)) return 504;
  switch (error.code) {
    case ErrorCode::invalid_argument:
      return 400;
    case ErrorCode::not_found:
      return 404;
    case ErrorCode::unreachable:
    case ErrorCode::permission_denied:  // A node rejected the orchestrator's credential, not the caller's.
      return 503;
    default:
      return 409;
  }
}

Task<Status> send_reply(HttpExchange& exchange, HttpResponse response, std::string_view content_type,
                        std::string body) {
  response.headers.insert(response.headers.end(),
                          {{"Content-Type", std::string(content_type)},
                           {"Cache-Control", "no-store"},
                           {"X-Content-Type-Options", "nosniff"},
                           {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"}});
  if (content_type == kJsonType) body += '\n';
  co_return co_await exchange.send_response(response, {Bytes::copy_from(body)});
}

Task<Status> send_error(HttpExchange& exchange, HttpResponse response, const Error& error) {
  return send_reply(exchange, std::move(response), kJsonType, dump_json(format_error(error)));
}

// Returns the values of the `*` segments of `pattern`, or nullopt if `path` does not match.
std::optional<std::vector<std::string>> match_path(std::string_view pattern, std::string_view path) {
  std::vector<std::string> values;
  for (std::size_t star = pattern.find('*'); star != std::string_view::npos; star = pattern.find('*')) {
    if (!path.starts_with(pattern.substr(0, star))) return std::nullopt;
    const std::size_t end = std::min(path.find('/', star), path.size());
    values.emplace_back(path.substr(star, end - star));
    pattern.remove_prefix(star + 1);
    path.remove_prefix(end);
  }
  return pattern == path ? std::optional(values) : std::nullopt;
}

Result<RawVerb> parse_verb(std::string_view body, RawVerb verb) {
  const Json object = Json::parse(body, nullptr, false);
  if (!object.is_object()) return make_error(ErrorCode::invalid_argument, "the request body is not a JSON object");
  const std::map<std::string, std::string*> text_fields = {{"node", &verb.node_name},
                                                           {"to", &verb.destination_name},
                                                           {"from", &verb.source_name},
                                                           {"move_id", &verb.move_id}};
  for (const auto& [key, value] : object.items()) {
    if (key == "generation" && value.is_number_unsigned()) {
      verb.generation = value.get<Generation>();
    } else if (text_fields.contains(key) && value.is_string()) {
      *text_fields.at(key) = value.get<std::string>();
    } else {
      return make_error(ErrorCode::invalid_argument,
                        "unexpected key {:?} of type {}: expected the strings node, to, from and move_id, and the "
                        "unsigned integer generation",
                        key, value.type_name());
    }
  }
  if (verb.node_name.empty() || !object.contains("generation")) {
    return make_error(ErrorCode::invalid_argument, "the keys node and generation are required");
  }
  return verb;
}

}  // namespace

struct ApiHandler::Route {
  std::string_view pattern;
  Access access;  // `write` routes take POST, and the others GET or HEAD.
  Task<Result<Reply>> (ApiHandler::*handle)(HttpExchange&, Parameters);
};

const ApiHandler::Route* ApiHandler::find_route(std::string_view path, std::vector<std::string>& parameters) {
  static constexpr Route kRoutes[] = {
      {"/api/v1/scan", Access::read, &ApiHandler::get_scan},
      {"/api/v1/status", Access::read, &ApiHandler::get_scan},
      {"/api/v1/moves", Access::read, &ApiHandler::get_scan},
      {"/api/v1/nodes", Access::read, &ApiHandler::get_nodes},
      {"/api/v1/volumes/*", Access::read, &ApiHandler::get_volume},
      {"/api/v1/volumes/*/history", Access::read, &ApiHandler::get_history},
      {"/api/v1/volumes/*/verbs/*", Access::write, &ApiHandler::post_verb},
      {"/metrics", Access::monitor, &ApiHandler::get_metrics},
      {"/dashboard/fleet", Access::monitor, &ApiHandler::get_dashboard},
      {"/dashboard/history/*", Access::monitor, &ApiHandler::get_history},
      {"/", Access::anonymous, &ApiHandler::get_asset},
      {"/index.css", Access::anonymous, &ApiHandler::get_asset},
      {"/index.js", Access::anonymous, &ApiHandler::get_asset},
  };
  for (const Route& route : kRoutes) {
    if (auto values = match_path(route.pattern, path)) {
      parameters = std::move(*values);
      return &route;
    }
  }
  return nullptr;
}

Task<> ApiHandler::handle_request(HttpExchange& exchange) {
  const HttpRequest& request = exchange.get_request();
  std::vector<std::string> parameters;
  const Route* route = find_route(request.get_path(), parameters);
  cluster_secret_.refresh_if_due();
  const Access access = authenticate_request(request, cluster_secret_.get_secret(), is_local_listener_);
  const bool is_post = route != nullptr && route->access == Access::write;
  if (route == nullptr) {
    co_await send_error(exchange, {404},
                        {ErrorCode::not_found, fmt::format("no resource has the path {:?}", request.get_path())});
  } else if (is_post ? request.method != "POST" : request.method != "GET" && request.method != "HEAD") {
    co_await send_error(exchange, {405, {{"Allow", is_post ? "POST" : "GET, HEAD"}}},
                        {ErrorCode::unsupported, fmt::format("method {:?} is not allowed here", request.method)});
  } else if (access == Access::read && is_post) {
    co_await send_error(exchange, {403}, {ErrorCode::permission_denied, "the token is read-only"});
  } else if (access < route->access) {
    co_await send_error(exchange, {401, {{"WWW-Authenticate", "Bearer"}}},
                        {ErrorCode::permission_denied, "a bearer token from 'fhv orchestrator token' is required"});
  } else if (Result<Reply> reply = co_await (this->*route->handle)(exchange, parameters)) {
    co_await send_reply(exchange, {}, reply->content_type, std::move(reply->body));
  } else {
    co_await send_error(exchange, {get_http_status(reply.error())}, reply.error());
  }
}

Task<Result<ApiHandler::Reply>> ApiHandler::get_asset(HttpExchange& exchange, Parameters) {
  const std::string_view path = exchange.get_request().get_path();
  if (path.ends_with(".css")) co_return Reply{"text/css; charset=utf-8", std::string(kDashboardCss)};
  if (path.ends_with(".js")) co_return Reply{"text/javascript; charset=utf-8", std::string(kDashboardScript)};
  co_return Reply{"text/html; charset=utf-8", std::string(kDashboardHtml)};
}

Task<Result<ApiHandler::Reply>> ApiHandler::get_metrics(HttpExchange&, Parameters) {
  Reply reply{"text/plain; version=0.0.4; charset=utf-8"};
  if (const std::optional<Instant> scan_time = reconciler_.get_scan_time()) {
    get_metric(MetricType::gauge, "fhv_orchestrator_scan_age_seconds", "Time since the last full scan") =
        (get_time() - *scan_time) / 1s;
    reply.body = format_fleet_metrics(reconciler_.get_view());
  }
  reply.body += format_metrics();
  co_return reply;
}

Task<Result<ApiHandler::Reply>> ApiHandler::get_dashboard(HttpExchange&, Parameters) {
  const std::optional<Instant> scan_time = reconciler_.get_scan_time();
  if (!scan_time) co_return make_error(ErrorCode::unreachable, "the first scan is in progress");
  const FleetView& view = reconciler_.get_view();
  Json document = format_nodes(view.nodes);
  document.update(format_moves(view, kMaxDashboardMoveCount));
  document["status"] = format_status(view);
  document["scan_age_seconds"] = (get_time() - *scan_time) / 1s;
  co_return Reply{kJsonType, dump_json(document)};
}

Task<Result<ApiHandler::Reply>> ApiHandler::get_scan(HttpExchange& exchange, Parameters) {
  if (scan_count_ == kMaxScanCount)
    co_return make_error(ErrorCode::busy, "{} scans are already in progress", scan_count_);
  const std::string_view path = exchange.get_request().get_path();
  ++scan_count_;
  const FleetView view =
      co_await scan_fleet(transport_, {.confirms_authority = path.ends_with("scan"), .proves_absence = true});
  --scan_count_;
  // An empty list would state an absence, whereas a status describes the unreachable nodes.
  const Status status = path.ends_with("status") ? view.nodes.check_access() : view.nodes.require_any_answer();
  if (!status) co_return std::unexpected(status.error());
  if (path.ends_with("scan")) co_return Reply{kJsonType, dump_scan(view)};
  co_return Reply{kJsonType, dump_json(path.ends_with("moves") ? format_moves(view) : format_status(view))};
}

Task<Result<ApiHandler::Reply>> ApiHandler::get_nodes(HttpExchange&, Parameters) {
  co_return Reply{kJsonType, dump_json(format_nodes(co_await query_nodes(transport_, transport_.list_nodes())))};
}

Task<Result<ApiHandler::Reply>> ApiHandler::get_volume(HttpExchange&, Parameters parameters) {
  const Result<LocatedVolume> volume = co_await inspect_volume(transport_, parameters[0]);
  if (!volume) co_return std::unexpected(volume.error());
  co_return Reply{kJsonType, dump_json(format_volume(volume->view, volume->get_volume()))};
}

Task<Result<ApiHandler::Reply>> ApiHandler::get_history(HttpExchange&, Parameters parameters) {
  const Result<LocatedVolume> located = co_await find_volume(transport_, parameters[0]);
  if (!located) co_return std::unexpected(located.error());
  const Result<Configuration> configuration = co_await fetch_history(transport_, located->get_volume());
  if (!configuration) co_return std::unexpected(configuration.error());
  co_return Reply{kJsonType, dump_json(format_history(*configuration))};
}

Task<Result<ApiHandler::Reply>> ApiHandler::post_verb(HttpExchange& exchange, Parameters parameters) {
  const Result<Bytes> body = co_await exchange.read_whole_body(kMaxBodySize);
  if (!body) {
    co_return make_error(ErrorCode::invalid_argument, "cannot read a request body of at most {} bytes: {}",
                         kMaxBodySize, body.error().message);
  }
  const Result<RawVerb> verb = parse_verb(
      body->view(),
      {.verb = parameters[1], .volume_name = parameters[0], .initiator = "api@" + exchange.get_request().peer_host});
  if (!verb) co_return std::unexpected(verb.error());
  const Result<VolumeStatus> status = co_await send_raw_verb(transport_, *verb);
  if (!status) co_return std::unexpected(status.error());
  co_return Reply{kJsonType, dump_json(format_record(*status))};
}

}  // namespace fhv
