// Selects the operation of a request, and reports errors.

#include <algorithm>

#include "base/log.h"
#include "base/metrics.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

enum class Resource : std::uint8_t { service, bucket, object, copy };  // `copy` is an object with x-amz-copy-source.

struct Route {
  std::string_view name;
  std::string_view method;
  Resource resource;
  std::string_view selector;    // A query parameter that must be present, or empty.
  std::string_view parameters;  // The other parameters that the handler implements, separated by spaces.
  Handler handler;
};

constexpr std::string_view kGetParameters =
    "partNumber versionId response-cache-control response-content-disposition response-content-encoding "
    "response-content-language response-content-type response-expires";

// The first match is taken.
constexpr Route kRoutes[] = {
    {"ListParts", "GET", Resource::object, "uploadId", "max-parts part-number-marker", list_parts},
    {"GetObjectAcl", "GET", Resource::object, "acl", "versionId", get_acl},
    {"GetObjectTagging", "GET", Resource::object, "tagging", "versionId", get_object_tagging},
    {"GetObject", "GET", Resource::object, "", kGetParameters, get_object},
    {"HeadObject", "HEAD", Resource::object, "", kGetParameters, get_object},
    {"UploadPart", "PUT", Resource::object, "uploadId", "partNumber", upload_part},
    {"PutObject", "PUT", Resource::object, "", "", put_object},
    {"UploadPartCopy", "PUT", Resource::copy, "uploadId", "partNumber", copy_part},
    {"CopyObject", "PUT", Resource::copy, "", "", copy_object},
    {"CreateMultipartUpload", "POST", Resource::object, "uploads", "", create_upload},
    {"CompleteMultipartUpload", "POST", Resource::object, "uploadId", "", complete_upload},
    {"AbortMultipartUpload", "DELETE", Resource::object, "uploadId", "", abort_upload},
    {"DeleteObject", "DELETE", Resource::object, "", "versionId", delete_object},
    {"ListObjectsV2", "GET", Resource::bucket, "list-type",
     "prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner", list_objects_v2},
    {"ListMultipartUploads", "GET", Resource::bucket, "uploads",
     "prefix delimiter encoding-type max-uploads key-marker upload-id-marker", list_uploads},
    {"ListObjectVersions", "GET", Resource::bucket, "versions",
     "prefix delimiter encoding-type max-keys key-marker version-id-marker", list_object_versions},
    {"GetBucketLocation", "GET", Resource::bucket, "location", "", get_bucket_location},
    {"GetBucketVersioning", "GET", Resource::bucket, "versioning", "", get_bucket_versioning},
    {"GetBucketAcl", "GET", Resource::bucket, "acl", "", get_acl},
    {"ListObjects", "GET", Resource::bucket, "", "prefix delimiter encoding-type max-keys marker", list_objects},
    {"HeadBucket", "HEAD", Resource::bucket, "", "", head_bucket},
    {"CreateBucket", "PUT", Resource::bucket, "", "", create_bucket},
    {"DeleteObjects", "POST", Resource::bucket, "delete", "", delete_objects},
    {"DeleteBucket", "DELETE", Resource::bucket, "", "", delete_bucket},
    {"ListBuckets", "GET", Resource::service, "", "prefix max-buckets continuation-token", list_buckets},
};

Resource get_resource(const S3Request& request) {
  if (request.bucket.empty()) return Resource::service;
  if (request.key.empty()) return Resource::bucket;
  return request.http->method == "PUT" && request.find_header("x-amz-copy-source") ? Resource::copy : Resource::object;
}

// Parameters that start with "x-" are signature fields, headers, or the client's own annotations, such as x-id.
bool is_parameter_supported(const Route& route, std::string_view name) {
  if (name == route.selector || name.starts_with("x-") || name.starts_with("X-")) return true;
  for (std::string_view names = route.parameters; !names.empty();) {
    if (take_token(names, ' ') == name) return true;
  }
  return false;
}

S3Result<const Route*> find_route(const S3Request& request) {
  const std::string& method = request.http->method;
  const Resource resource = get_resource(request);
  const auto* route = std::ranges::find_if(kRoutes, [&](const Route& candidate) {
    return candidate.resource == resource && candidate.method == method &&
           (candidate.selector.empty() || request.find_parameter(candidate.selector));
  });
  if (route == std::end(kRoutes)) {
    return make_s3_error(method == "POST" || method == "OPTIONS" ? kNotImplemented : kMethodNotAllowed,
                         "{} {} is not supported.", method, request.http->get_path());
  }
  // An unknown parameter can select another operation: PUT ?tagging must not replace the object with its body.
  for (const auto& [name, value] : request.query) {
    if (!is_parameter_supported(*route, name)) {
      return make_s3_error(kNotImplemented, "The query parameter '{}' is not supported with {}.", name, method);
    }
  }
  FHV_TRY(return, check_version_id(request.find_parameter("versionId").value_or("null")));
  return route;
}

void count_request(const Route& route) {
  static const auto counters = [] {
    std::vector<Metric*> metrics;
    for (const Route& counted : kRoutes) {
      metrics.push_back(&get_metric(MetricType::counter, "fhv_s3_requests_total", "Authenticated S3 requests",
                                    format_metric_label("operation", counted.name)));
    }
    return metrics;
  }();
  counters[&route - std::begin(kRoutes)]->fetch_add(1, std::memory_order_relaxed);
}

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

Task<S3Status> run_operation(Gateway& gateway, HttpExchange& exchange, std::string_view request_id) {
  FHV_TRY_VALUE(co_return, request, parse_request(exchange.get_request(), gateway.options.domains));
  FHV_TRY_VALUE(co_return, authentication,
                gateway.authenticator.authenticate_request(request, get_unix_milliseconds() / 1000));
  FHV_TRY_VALUE(co_return, route, find_route(request));
  if (authentication.key.is_read_only && route->method != "GET" && route->method != "HEAD") {
    co_return make_s3_error(kAccessDenied, "The access key is read-only, so it does not permit {}.", route->name);
  }
  FHV_TRY(co_return, check_supported_headers(request));
  count_request(*route);
  Context context{gateway, exchange, request, authentication, request_id};
  const S3Status status = co_await route->handler(context);
  if (status || !context.has_started_document) co_return status;
  co_return co_await context.send_document(report_error(status.error(), exchange.get_request(), request_id), {});
}

Task<> send_error(HttpExchange& exchange, S3Error error, std::string_view request_id) {
  const HttpRequest& http = exchange.get_request();
  HttpResponse response{error.kind.status, std::move(error.headers)};
  response.headers.push_back({"x-amz-request-id", std::string(request_id)});
  response.headers.push_back({"Content-Type", "application/xml"});
  if (error.has_kind(kSlowDown)) response.headers.push_back({"Retry-After", "1"});
  static_cast<void>(co_await exchange.send_response(response, {report_error(error, http, request_id)}));
}

}  // namespace

Task<> serve_request(Gateway& gateway, HttpExchange& exchange) {
  const std::string request_id = fmt::format("{:015X}", draw_random() >> 4);  // Short enough to need no allocation.
  S3Status status = co_await run_operation(gateway, exchange, request_id);
  if (!status) co_await send_error(exchange, std::move(status.error()), request_id);
}

}  // namespace fhv::s3
