// Authenticates a request, runs its operation, and reports errors.

#include <algorithm>

#include "base/log.h"
#include "base/metrics.h"
#include "gateway/s3/form_upload.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/routes.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/text.h"
#include "gateway/s3/website.h"

namespace fhv::s3 {
namespace {

// A message can quote any bytes of the request, and must stay well-formed XML.
std::string make_printable(std::string_view text) {
  const auto is_control = [](char character) { return static_cast<std::uint8_t>(character) < ' '; };
  const bool keeps_non_ascii = is_valid_utf8(text);
  std::string result;
  for (const char character : text) {
    const bool is_escaped = is_control(character) || (!keeps_non_ascii && (character & 0x80) != 0);
    result += is_escaped ? encode_percent({&character, 1}, false) : std::string(1, character);
  }
  return result;
}

// It is short enough to need no allocation.
std::string draw_request_id() {
  std::string id(15, '\0');
  std::uint64_t bits = draw_random();
  for (char& digit : id) digit = "0123456789ABCDEF"[std::exchange(bits, bits >> 4) & 0xf];
  return id;
}

// Counts and logs `error`, and returns its document.
Bytes report_error(const S3Error& error, const HttpRequest& http, std::string_view request_id) {
  get_metric(MetricType::counter, "fhv_s3_errors_total", "S3 error responses",
             format_metric_label("code", error.kind.code)) += 1;
  // The query is left out, because a presigned one grants access.
  log_message(error.has_kind(kInternalError) ? LogLevel::warning : LogLevel::debug, "S3 request {}, {} {}: {}: {}",
              request_id, http.method, http.get_path(), error.kind.code, error.message);
  XmlWriter writer("Error", false);
  writer.add_text("Code", error.kind.code).add_text("Message", make_printable(error.message));
  writer.add_text("Resource", make_printable(http.get_path())).add_text("RequestId", request_id);
  return writer.finish();
}

// Some load balancers forward ADDRESS:PORT, or [ADDRESS]:PORT in IPv6.
std::string_view remove_port(std::string_view host) {
  if (host.starts_with('[')) return host.substr(1, host.find(']') - 1);
  return std::ranges::count(host, ':') == 1 ? host.substr(0, host.find(':')) : host;
}

// The address of a request that came through trusted proxies is the last one that they did not add for each other.
void apply_forwarded_headers(S3Request& request, const std::vector<file::ExportRule>& proxies) {
  const auto is_trusted = [&](std::string_view host) {
    const std::string address = file::parse_export_address(std::string(host)).value_or("");
    return std::ranges::any_of(proxies, [&](const auto& network) { return file::matches_address(network, address); });
  };
  if (proxies.empty() || !is_trusted(request.client_host)) return;
  std::vector<std::string_view> hosts;
  for (const auto& [name, value] : request.http->headers) {
    if (name == "x-forwarded-proto") request.is_secure = value.ends_with("https");
    for (std::string_view rest = value; name == "x-forwarded-for" && !rest.empty();)
      hosts.push_back(remove_port(trim_spaces(take_token(rest, ','))));
  }
  for (; !hosts.empty() && is_trusted(request.client_host); hosts.pop_back()) request.client_host = hosts.back();
}

// Adds the CORS headers for `request`, and yields whether a rule matches it. Without `needs_current_rules`, the rules
// are those of the cache.
Task<S3Result<bool>> apply_cors_rules(Gateway& gateway, const S3Request& request, bool needs_current_rules,
                                      std::vector<HttpHeader>& headers) {
  const AccessKey anonymous_key;
  BucketHandle bucket(gateway, anonymous_key, request.bucket);
  if (needs_current_rules) {
    FHV_TRY(co_return, co_await bucket.refresh_settings());
  } else {
    FHV_TRY(co_return, co_await bucket.locate_volume());
  }
  co_return add_cors_headers(bucket.get_settings().cors_rules, *request.http, headers);
}

Task<S3Status> answer_preflight(Gateway& gateway, HttpExchange& exchange, const S3Request& request) {
  if (request.bucket.empty() || !request.find_header("origin") || !request.find_header("access-control-request-method"))
    co_return make_s3_error(kBadRequest,
                            "OPTIONS needs a bucket, and the headers Origin and Access-Control-Request-Method.");
  HttpResponse response;
  FHV_TRY_VALUE(co_return, is_allowed, co_await apply_cors_rules(gateway, request, true, response.headers));
  if (!is_allowed)
    co_return make_s3_error(kAccessForbidden, "No CORS rule of the bucket '{}' allows the request.", request.bucket);
  std::ignore = co_await exchange.send_response(response);
  co_return S3Status();
}

Task<S3Status> run_operation(Gateway& gateway, HttpExchange& exchange, S3Request& request,
                             std::string_view request_id) {
  FHV_TRY_VALUE(co_return, authentication,
                gateway.authenticator.authenticate_request(request, get_unix_milliseconds() / 1000));
  FHV_TRY_VALUE(co_return, route, find_route(request));
  if (authentication.key.is_read_only && route->method != "GET" && route->method != "HEAD") {
    co_return make_s3_error(kAccessDenied, "The access key is read-only, so it does not permit {}.", route->name);
  }
  FHV_TRY(co_return, check_supported_headers(request));
  // An anonymous read has neither a signature nor a payload.
  if (!authentication.key.is_anonymous() || route->method == "PUT" || route->method == "POST")
    request.payload_hash = authentication.payload_hash;
  request.is_copy = route->resource == Resource::copy;
  count_request(*route);
  if (route->handler == nullptr)
    co_return co_await receive_form(gateway, exchange, request, authentication, request_id);
  if (authentication.key.is_anonymous() && route->action.empty())
    co_return make_s3_error(kAccessDenied, "{} needs a signature.", route->name);
  Context context{gateway, exchange, request, authentication, request_id};
  const std::optional<std::string_view> version_id = request.find_parameter("versionId");
  if (!route->action.empty()) {
    context.require_permission({version_id && !route->version_action.empty() ? route->version_action : route->action,
                                request.key, version_id});
  }
  const S3Status status = co_await route->handler(context);
  if (status || !context.has_started_document) co_return status;
  co_return co_await context.send_document(report_error(status.error(), exchange.get_request(), request_id), {});
}

Task<> send_error(HttpExchange& exchange, S3Error error, std::string_view request_id, bool is_website) {
  const HttpRequest& http = exchange.get_request();
  HttpResponse response{error.kind.status, std::move(error.headers)};
  response.headers.push_back({"x-amz-request-id", std::string(request_id)});
  response.headers.push_back({"Content-Type", is_website ? "text/plain; charset=utf-8" : "application/xml"});
  if (error.has_kind(kSlowDown)) response.headers.push_back({"Retry-After", "1"});
  Bytes body = report_error(error, http, request_id);
  if (is_website) {
    response.headers.push_back({"X-Content-Type-Options", "nosniff"});
    body =
        Bytes::copy_from(fmt::format("{} {}\n{}\n", error.kind.status, error.kind.code, make_printable(error.message)));
  }
  static_cast<void>(co_await exchange.send_response(response, {std::move(body)}));
}

}  // namespace

Task<> serve_request(Gateway& gateway, HttpExchange& exchange) {
  const std::string request_id = draw_request_id();
  const HttpRequest& http = exchange.get_request();
  const GatewayOptions& options = gateway.options;
  S3Result<S3Request> request = parse_request(http, options.domains, options.is_website);
  if (!request) co_return co_await send_error(exchange, std::move(request.error()), request_id, options.is_website);
  if (request->path == kHealthPath && request->bucket == "-") co_return co_await gateway.health.serve_request(exchange);
  apply_forwarded_headers(*request, options.trusted_proxies);
  const bool is_preflight = http.method == "OPTIONS";
  S3Status status = co_await (is_preflight         ? answer_preflight(gateway, exchange, *request)
                              : options.is_website ? serve_website(gateway, exchange, *request, request_id)
                                                   : run_operation(gateway, exchange, *request, request_id));
  if (status) co_return;
  S3Error& error = status.error();
  // A script can read an error only with these headers.
  if (!is_preflight && !request->bucket.empty() && http.find_header("origin"))
    std::ignore = co_await apply_cors_rules(gateway, *request, error.kind.status < 500, error.headers);
  co_await send_error(exchange, std::move(error), request_id, options.is_website);
}

}  // namespace fhv::s3
