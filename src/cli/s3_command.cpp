#include <nlohmann/json.hpp>

#include "cli/cluster_directory.h"
#include "cli/command.h"
#include "cli/metrics_server.h"
#include "cli/output.h"
#include "cli/server_options.h"
#include "cli/service_manager.h"
#include "cli/step_observer.h"
#include "gateway/s3/expiry_scan.h"
#include "gateway/s3/gateway.h"
#include "gateway/s3/text.h"
#include "io/stream.h"
#include "io/threads.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxDefaultThreadCount = 8;
constexpr std::size_t kMaxConnectionCount = 8192;

struct GatewayPlan {
  const Arguments& arguments;
  s3::GatewayOptions gateway;
  HttpServerOptions http;
  std::size_t thread_count = 1;
};

// Threads share the port through SO_REUSEPORT, which would also join another gateway's port. An exclusive bind first
// reports that conflict, and chooses the port if 0 was requested.
Status reserve_address(HttpServerOptions& http) {
  if (!http.is_shared) return {};
  FHV_TRY_VALUE(return, address, check_listen_address(http.address));
  http.address = std::move(address);
  return {};
}

Task<Status> serve_s3(GatewayPlan& plan, std::size_t thread_index) {
  const Arguments& arguments = plan.arguments;
  std::unique_ptr<HttpServer> metrics_server;
  if (thread_index == 0) {
    FHV_TRY(co_return, reserve_address(plan.http));
    FHV_TRY_VALUE(co_return, server, start_metrics_server(arguments));
    metrics_server = std::move(server);
  }
  FHV_TRY_VALUE(co_return, transport, open_transport(arguments.cluster_directory));
  const std::unique_ptr<Client> client = create_gateway_client(*transport, {arguments.get_duration("--retry-timeout")});
  s3::Gateway gateway(*transport, *client, plan.gateway);
  TaskScope scope;
  if (thread_index == 0) scope.spawn(s3::run_expiry_scans(gateway));
  FHV_TRY_VALUE(co_return, server,
                start_http_server(plan.http, [&](HttpExchange& exchange) { return serve_request(gateway, exchange); }));
  if (thread_index + 1 == plan.thread_count) {
    const std::string url = (plan.http.key_file.empty() ? "http://" : "https://") + server->get_address();
    print_result(arguments.is_json, {{"address", server->get_address()}, {"url", url}}, "Serving S3 on " + url);
    notify_readiness();
  }
  co_await sleep_until(Instant::max());
  co_return Status();
}

Status run_s3_gateway(const Arguments& arguments) {
  FHV_TRY(return, check_cluster_directory(arguments.cluster_directory, Identity::Role::administrator));
  FHV_TRY_VALUE(return, http, make_http_options(arguments, arguments.get_text("--listen")));
  FHV_TRY_VALUE(return, thread_count, get_thread_count(arguments, kMaxDefaultThreadCount));
  GatewayPlan plan{.arguments = arguments, .http = http, .thread_count = thread_count};
  if (plan.http.address.starts_with("unix:")) plan.thread_count = 1;
  plan.http.is_shared = plan.thread_count > 1;
  plan.http.max_connection_count = kMaxConnectionCount / plan.thread_count;
  plan.http.max_kept_connection_count = plan.http.max_connection_count / 2;

  FHV_TRY_VALUE(return, proxies, parse_networks(arguments, "--trusted-proxy"));
  Result<ClusterSecretFile> secret = ClusterSecretFile::load(arguments.cluster_directory);
  if (!secret) return make_failure(secret.error());
  plan.gateway = {std::move(*secret),
                  {},
                  arguments.get_number("--default-quota"),
                  std::make_shared<s3::ObjectCache>(arguments.get_number("--cache-size")),
                  {create_step_observer("s3")},
                  arguments.get_number("--max-buckets"),
                  arguments.has_value("--website"),
                  std::move(proxies)};
  // Tests of lifecycle rules shorten the day of the rules that are put through this gateway.
  if (const char* day_ms = std::getenv("FHV_TEST_LIFECYCLE_DAY_MS"))
    plan.gateway.lifecycle_day_ms = s3::parse_unsigned(day_ms).value_or(bucket::kDayMs);
  for (const std::string& domain : arguments.get_list("--domain")) {
    plan.gateway.domains.push_back(s3::convert_to_lower_case(domain));
  }
  block_termination_signals();
  Status status = run_on_threads(plan.thread_count, [&](std::size_t index) { return serve_s3(plan, index); });
  return status || status.error().code == ErrorCode::invalid_argument ? status : make_failure(status.error());
}

const CommandRegistration kGatewayS3({
    .name = "gateway s3",
    .summary = "Serve buckets over the S3 protocol",
    .parameters =
        {{.name = "--listen", .help = "HOST:PORT to listen on", .type = ValueType::address, .is_required = true},
         make_retry_parameter("answering 503 SlowDown"),
         kTlsCertificateParameter,
         kTlsKeyParameter,
         {.name = "--domain",
          .help = "A host name of this gateway; the Host BUCKET.DOMAIN names a bucket",
          .is_repeated = true,
          .default_value = "localhost"},
         {.name = "--website",
          .help = "Serve the buckets' websites instead of the S3 protocol; the Host is BUCKET.DOMAIN or BUCKET",
          .type = ValueType::flag},
         {.name = "--trusted-proxy",
          .help = "An address or network whose X-Forwarded-For and X-Forwarded-Proto bucket policies use",
          .type = ValueType::address,
          .is_repeated = true},
         {.name = "--default-quota",
          .help = "The quota of buckets that tenants create (default: none)",
          .type = ValueType::size},
         {.name = "--max-buckets",
          .help = "CreateBucket fails for a tenant with this many buckets",
          .type = ValueType::integer,
          .default_value = "10000"},
         {.name = "--cache-size",
          .help = "Memory for the data of small objects; 0 disables the cache",
          .type = ValueType::size,
          .default_value = "256M"},
         make_threads_parameter(kMaxDefaultThreadCount),
         kMetricsListenParameter,
         kMetricsAllowParameter},
    .run = run_s3_gateway,
});

}  // namespace
}  // namespace fhv
