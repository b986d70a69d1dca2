#include "orchestrator/api.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/try.h"
#include "fleet/scan.h"
#include "fleet/tenant_scope.h"
#include "http/percent_encoding.h"
#include "orchestrator/dashboard/assets.h"
#include "orchestrator/dashboard_data.h"
#include "orchestrator/summary.h"
#include "orchestrator/tenant_account.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxBodySize = 4 * kKiB;
constexpr std::size_t kMaxListBodySize = 128 * kKiB;  // For export rules, and the volumes of a credential.
constexpr std::size_t kMaxMessageLength = 2 * kKiB;
constexpr Duration kRetryTimeout = 10s;
// The dashboard and the metrics wait no longer for the revocations.
constexpr Duration kMonitorRefreshTimeout = 300ms;
constexpr std::size_t kMaxScanCount = 4;  // Each holds the records of the whole fleet in memory.

constexpr std::string_view kRevocationDetail = "revoked token";

// What a token that is limited to one tenant may do on a route.
enum class Tenancy : std::uint8_t {
  none,
  volume,    // The first parameter must name one of its volumes.
  tenant,    // The first parameter must be its name.
  filtered,  // The handler confines the request.
};

int get_http_status(const Error& error) {
  if (is_outcome_unknown(error.code)) return 504;
  if (is_tenant_refusal(error)) return 403;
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

// A message can quote the request.
Task<Status> send_error(HttpExchange& exchange, HttpResponse response, Error error) {
  if (error.message.size() > kMaxMessageLength) error.message.replace(kMaxMessageLength, std::string::npos, "...");
  return send_reply(exchange, std::move(response), kJsonType, dump_json(format_error(error)));
}

Task<Status> send_token_refusal(HttpExchange& exchange) {
  const char* message =
      exchange.get_request().find_header("authorization")
          ? "the bearer token is mistyped, revoked or of another cluster; 'fhv orchestrator token' prints a valid one"
          : "a bearer token from 'fhv orchestrator token' is required";
  return send_error(exchange, {401, {{"WWW-Authenticate", "Bearer"}}}, {ErrorCode::permission_denied, message});
}

// Returns the values of the `*` segments of `pattern`, or nullopt if `path` does not match.
std::optional<std::vector<std::string>> match_path(std::string_view pattern, std::string_view path) {
  std::vector<std::string> values;
  for (std::size_t star = pattern.find('*'); star != std::string_view::npos; star = pattern.find('*')) {
    if (!path.starts_with(pattern.substr(0, star))) return std::nullopt;
    const std::size_t end = std::min(path.find('/', star), path.size());
    std::optional<std::string> value = decode_percent(path.substr(star, end - star), false);
    if (!value || value->empty()) return std::nullopt;
    values.push_back(std::move(*value));
    pattern.remove_prefix(star + 1);
    path.remove_prefix(end);
  }
  return pattern == path ? std::optional(values) : std::nullopt;
}

}  // namespace

struct ApiHandler::Route {
  std::string_view method;  // GET includes HEAD.
  std::string_view pattern;
  Access access;
  Response (ApiHandler::*handle)(ApiRequest&);
  Tenancy tenancy = Tenancy::none;
  bool scans_fleet = false;
  std::size_t max_body_size = kMaxBodySize;
};

// A change needs a token in a header. A page of another site can neither know it nor make a browser add it, and no
// response grants that page access through CORS.
std::span<const ApiHandler::Route> ApiHandler::list_routes() {
  static constexpr Route kRoutes[] = {
      {"GET", "/api/v1/openapi.yaml", Access::anonymous, &ApiHandler::get_asset, Tenancy::filtered},
      {"GET", "/api/v1/scan", Access::read, &ApiHandler::get_scan, Tenancy::none, true},
      {"GET", "/api/v1/status", Access::read, &ApiHandler::get_scan, Tenancy::none, true},
      {"GET", "/api/v1/moves", Access::read, &ApiHandler::get_scan, Tenancy::none, true},
      {"GET", "/api/v1/audit", Access::read, &ApiHandler::get_audit, Tenancy::none, true},
      {"GET", "/api/v1/nodes", Access::read, &ApiHandler::get_nodes},
      {"GET", "/api/v1/volumes", Access::read, &ApiHandler::get_volumes, Tenancy::filtered},
      {"POST", "/api/v1/volumes", Access::write, &ApiHandler::post_volume, Tenancy::filtered},
      {"GET", "/api/v1/volumes/*", Access::read, &ApiHandler::get_volume, Tenancy::volume},
      {"PATCH", "/api/v1/volumes/*", Access::write, &ApiHandler::patch_volume, Tenancy::volume},
      {"DELETE", "/api/v1/volumes/*", Access::write, &ApiHandler::delete_volume, Tenancy::volume},
      {"GET", "/api/v1/volumes/*/history", Access::read, &ApiHandler::get_history},
      {"POST", "/api/v1/volumes/*/verbs/*", Access::write, &ApiHandler::post_verb},
      {"POST", "/api/v1/volumes/*/attachment/reset", Access::write, &ApiHandler::post_attachment_reset,
       Tenancy::volume},
      {"GET", "/api/v1/volumes/*/snapshots", Access::read, &ApiHandler::get_snapshots, Tenancy::volume},
      {"POST", "/api/v1/volumes/*/snapshots", Access::write, &ApiHandler::post_snapshot, Tenancy::volume},
      {"DELETE", "/api/v1/volumes/*/snapshots/*", Access::write, &ApiHandler::delete_snapshot, Tenancy::volume},
      {"POST", "/api/v1/volumes/*/snapshots/*/restore", Access::write, &ApiHandler::post_restore, Tenancy::volume},
      {"GET", "/api/v1/volumes/*/attachment", Access::read, &ApiHandler::get_attachment, Tenancy::volume},
      {"POST", "/api/v1/volumes/*/attachment/take", Access::write, &ApiHandler::post_attachment_change,
       Tenancy::volume},
      {"POST", "/api/v1/volumes/*/attachment/share", Access::write, &ApiHandler::post_attachment_change,
       Tenancy::volume},
      {"POST", "/api/v1/volumes/*/attachment/release", Access::write, &ApiHandler::post_attachment_change,
       Tenancy::volume},
      {"GET", "/api/v1/volumes/*/export", Access::read, &ApiHandler::get_export, Tenancy::volume},
      {"PUT", "/api/v1/volumes/*/export", Access::write, &ApiHandler::put_export, Tenancy::volume, false,
       kMaxListBodySize},
      {"GET", "/api/v1/volumes/*/keys", Access::read, &ApiHandler::get_keys, Tenancy::volume},
      {"POST", "/api/v1/volumes/*/keys", Access::write, &ApiHandler::post_key, Tenancy::volume},
      {"DELETE", "/api/v1/volumes/*/keys/*", Access::write, &ApiHandler::delete_key, Tenancy::volume},
      {"GET", "/api/v1/tenants", Access::read, &ApiHandler::get_tenants, Tenancy::none, true},
      {"GET", "/api/v1/tenants/*", Access::read, &ApiHandler::get_tenants, Tenancy::tenant},
      {"GET", "/api/v1/tenants/*/usage", Access::read, &ApiHandler::get_tenants, Tenancy::tenant},
      {"POST", "/api/v1/tenants/*/suspend", Access::write, &ApiHandler::post_suspension},
      {"POST", "/api/v1/tenants/*/resume", Access::write, &ApiHandler::post_suspension},
      {"GET", "/api/v1/tenants/*/keys", Access::read, &ApiHandler::get_keys, Tenancy::tenant},
      {"POST", "/api/v1/tenants/*/keys", Access::write, &ApiHandler::post_key, Tenancy::tenant},
      {"DELETE", "/api/v1/tenants/*/keys/*", Access::write, &ApiHandler::delete_key, Tenancy::tenant},
      {"GET", "/api/v1/tenants/*/quota", Access::read, &ApiHandler::get_quota, Tenancy::tenant},
      {"PUT", "/api/v1/tenants/*/quota", Access::write, &ApiHandler::put_quota},
      {"POST", "/api/v1/credentials", Access::write, &ApiHandler::post_credential, Tenancy::none, false,
       kMaxListBodySize},
      {"DELETE", "/api/v1/credentials/*", Access::write, &ApiHandler::delete_credential},
      {"PUT", "/api/v1/maintenance/*/*", Access::write, &ApiHandler::put_maintenance, Tenancy::none, true},
      {"DELETE", "/api/v1/maintenance/*/*", Access::write, &ApiHandler::delete_maintenance, Tenancy::none, true},
      {"GET", "/api/v1/drains/*/*", Access::read, &ApiHandler::get_drain, Tenancy::none, true},
      {"PUT", "/api/v1/drains/*/*", Access::write, &ApiHandler::put_drain},
      {"PATCH", "/api/v1/drains/*/*", Access::write, &ApiHandler::patch_drain},
      {"DELETE", "/api/v1/drains/*/*", Access::write, &ApiHandler::delete_drain},
      {"GET", "/metrics", Access::monitor, &ApiHandler::get_metrics},
      {"GET", "/dashboard/fleet", Access::monitor, &ApiHandler::get_dashboard},
      {"GET", "/dashboard/history/*", Access::monitor, &ApiHandler::get_history},
      {"GET", "/", Access::anonymous, &ApiHandler::get_asset},
      {"GET", "/index.css", Access::anonymous, &ApiHandler::get_asset},
      {"GET", "/index.js", Access::anonymous, &ApiHandler::get_asset},
  };
  return kRoutes;
}

Task<> ApiHandler::handle_request(HttpExchange& exchange) {
  const HttpRequest& request = exchange.get_request();
  const Route* route = nullptr;
  std::vector<std::string> parameters;
  std::vector<std::string_view> allowed_methods;
  for (const Route& candidate : list_routes()) {
    auto values = match_path(candidate.pattern, request.get_path());
    if (!values) continue;
    allowed_methods.push_back(candidate.method == "GET" ? "GET, HEAD" : candidate.method);
    if (candidate.method != (request.method == "HEAD" ? "GET" : request.method)) continue;
    route = &candidate;
    parameters = std::move(*values);
  }
  cluster_secret_.refresh_if_due();
  ApiRequest call{.path = request.get_path(),
                  .parameters = std::move(parameters),
                  .query = FieldReader::from_query(request.get_query()),
                  .initiator = "api@" + request.peer_host,
                  .caller = authenticate_request(request, cluster_secret_.get_secret(), is_local_listener_),
                  .idempotency_key = std::string(request.find_header("idempotency-key").value_or(""))};
  if (!call.caller.token_name.empty()) std::ignore = co_await revocations_.refresh_revocations(kMonitorRefreshTimeout);
  if (is_revoked(call.caller)) call.caller = {};
  const Access access = call.caller.access;
  const std::string& tenant = call.caller.tenant;
  if (allowed_methods.empty()) {
    co_await send_error(exchange, {404},
                        {ErrorCode::not_found, fmt::format("no resource has the path {:?}", request.get_path())});
  } else if (route == nullptr) {
    co_await send_error(exchange, {405, {{"Allow", fmt::format("{}", fmt::join(allowed_methods, ", "))}}},
                        {ErrorCode::unsupported, fmt::format("method {:?} is not allowed here", request.method)});
  } else if (access == Access::read && route->access == Access::write) {
    co_await send_error(exchange, {403}, {ErrorCode::permission_denied, "the token is read-only"});
  } else if (access < route->access) {
    co_await send_token_refusal(exchange);
  } else if (!tenant.empty() &&
             (route->tenancy == Tenancy::none || (route->tenancy == Tenancy::tenant && call.parameters[0] != tenant))) {
    co_await send_error(exchange, {403}, make_tenant_refusal(call.caller, "this resource").error());
  } else if (Result<ApiReply> reply = co_await run_route(*route, exchange, call)) {
    co_await send_reply(exchange, {reply->status}, reply->content_type, std::move(reply->body));
  } else {
    const Error& error = reply.error();
    Task<Status> refusal = error.detail.view() == kRevocationDetail
                               ? send_token_refusal(exchange)
                               : send_error(exchange, {get_http_status(error)}, error);
    co_await refusal;
  }
}

bool ApiHandler::is_revoked(const ApiCaller& caller) const {
  return std::ranges::binary_search(revocations_.get_revocations().token_names, caller.token_name);
}

Task<Status> ApiHandler::confirm_token(const Route& route, const ApiCaller& caller) {
  if (route.access < Access::read) co_return Status();
  const Status refreshed = co_await revocations_.refresh_revocations();
  if (is_revoked(caller))
    co_return std::unexpected(Error{ErrorCode::permission_denied, {}, Bytes::copy_from(kRevocationDetail)});
  const bool describes_outage = route.pattern == "/api/v1/status" || route.pattern == "/api/v1/nodes";
  co_return describes_outage ? Status() : refreshed;
}

std::unique_ptr<Client> ApiHandler::create_caller_client(const ApiRequest& request) {
  return create_tenant_client(transport_, request.caller.tenant, {.retry_timeout = kRetryTimeout});
}

ApiHandler::Response ApiHandler::run_route(const Route& route, HttpExchange& exchange, ApiRequest& request) {
  Result<std::shared_ptr<void>> admission;
  if (!request.caller.tenant.empty())
    admission = co_await tenant_limiter_.admit_request(request.caller.tenant, transport_.list_nodes().size());
  FHV_TRY(co_return, admission);
  if (route.access == Access::write) {
    const Result<Bytes> body = co_await exchange.read_whole_body(route.max_body_size);
    if (!body) {
      co_return make_error(ErrorCode::invalid_argument, "cannot read a request body of at most {} bytes: {}",
                           route.max_body_size, body.error().message);
    }
    request.body = body->view();
    // An ignored option, such as dry_run, would let a change do what its caller did not ask for.
    if (route.method == "DELETE") {
      FHV_TRY(co_return, FieldReader::from_body(request.body).finish());
    } else {
      FHV_TRY(co_return, request.query.finish());
    }
  }
  // The admission and the body can each have taken a minute.
  FHV_TRY(co_return, co_await confirm_token(route, request.caller));
  if (route.access != Access::write) co_return co_await call_handler(route, request);
  co_return co_await run_audited(exchange.get_request(), request, call_handler(route, request));
}

ApiHandler::Response ApiHandler::call_handler(const Route& route, ApiRequest& request) {
  if (route.access == Access::write && !request.caller.tenant.empty()) {
    FHV_TRY_VALUE(co_return, account, co_await TenantAccount::open_account(transport_, request.caller.tenant));
    if (account->is_suspended()) co_return make_tenant_refusal(request.caller, "a change during its suspension");
  }
  if (route.tenancy == Tenancy::volume && !request.caller.tenant.empty()) {
    FHV_TRY_VALUE(co_return, located,
                  co_await find_tenant_volume(transport_, request.caller.tenant, request.parameters[0]));
    request.volume_id = located.id;
    // S3 decides which objects a tenant may remove.
    const bool removes_content =
        route.handle == &ApiHandler::delete_volume || route.handle == &ApiHandler::post_restore;
    if (removes_content && located.get_configuration().properties.kind == VolumeKind::bucket)
      co_return make_tenant_refusal(request.caller, "the deletion or restore of a bucket outside S3");
  }
  if (!route.scans_fleet) co_return co_await (this->*route.handle)(request);
  if (scan_count_ == kMaxScanCount)
    co_return make_error(ErrorCode::busy, "{} scans are already in progress", scan_count_);
  ++scan_count_;
  Result<ApiReply> reply = co_await (this->*route.handle)(request);
  --scan_count_;
  co_return reply;
}

ApiHandler::Response ApiHandler::get_asset(ApiRequest& request) {
  const auto make_reply = [](std::string_view content, std::string_view type) {
    return ApiReply{.body = std::string(content), .content_type = type};
  };
  if (request.path.ends_with(".yaml")) co_return make_reply(kOpenApiDescription, "application/yaml");
  if (request.path.ends_with(".css")) co_return make_reply(kDashboardCss, "text/css; charset=utf-8");
  if (request.path.ends_with(".js")) co_return make_reply(kDashboardScript, "text/javascript; charset=utf-8");
  co_return make_reply(kDashboardHtml, "text/html; charset=utf-8");
}

ApiHandler::Response ApiHandler::get_metrics(ApiRequest&) {
  ApiReply reply{.content_type = "text/plain; version=0.0.4; charset=utf-8"};
  if (const std::optional<Instant> scan_time = reconciler_.get_scan_time()) {
    get_metric(MetricType::gauge, "fhv_orchestrator_scan_age_seconds", "Time since the last full scan") =
        (get_time() - *scan_time) / 1s;
    reply.body = format_fleet_metrics(reconciler_.get_view());
  }
  reply.body += format_metrics();
  co_return reply;
}

ApiHandler::Response ApiHandler::get_dashboard(ApiRequest& request) {
  const DashboardQuery query{.search_text = request.query.read_text("search"),
                             .selected_name = request.query.read_text("volume"),
                             .volume_page = request.query.read_integer("volumes").value_or(0),
                             .problem_page = request.query.read_integer("problems").value_or(0),
                             .move_page = request.query.read_integer("moves").value_or(0),
                             .shard_page = request.query.read_integer("shards").value_or(0)};
  FHV_TRY(co_return, request.query.finish());
  const std::optional<Instant> scan_time = reconciler_.get_scan_time();
  if (!scan_time) co_return make_error(ErrorCode::unreachable, "the first scan is in progress");
  Json document = format_dashboard(reconciler_.get_view(), query);
  document["drains"] = format_dashboard_drains(reconciler_, drain_confirmations_);
  document["maintenance"] = format_dashboard_maintenance(reconciler_);
  document["scan_age_seconds"] = (get_time() - *scan_time) / 1s;
  co_return ApiReply{dump_json(document)};
}

ApiHandler::Response ApiHandler::get_scan(ApiRequest& request) {
  const std::string_view path = request.path;
  const FleetView view =
      co_await scan_fleet(transport_, {.confirms_authority = path.ends_with("scan"), .proves_absence = true});
  // An empty list would state an absence, whereas a status describes the unreachable nodes.
  FHV_TRY(co_return, path.ends_with("status") ? view.nodes.check_access() : view.nodes.require_any_answer());
  if (path.ends_with("scan")) co_return ApiReply{dump_scan(view)};
  co_return ApiReply{dump_json(path.ends_with("moves") ? format_moves(view) : format_status(view))};
}

ApiHandler::Response ApiHandler::get_nodes(ApiRequest&) {
  const NodeTable nodes = co_await query_nodes(transport_, transport_.list_nodes());
  FHV_TRY(co_return, nodes.check_access());
  co_return ApiReply{dump_json(format_nodes(nodes))};
}

}  // namespace fhv
