#pragma once

#include "cli/command.h"
#include "http/server.h"

namespace fhv {

inline const Parameter kMetricsListenParameter{
    .name = "--metrics-listen", .help = "Serve Prometheus metrics on HOST:PORT", .type = ValueType::address};
inline const Parameter kMetricsAllowParameter{
    .name = "--metrics-allow",
    .help = "An address or network, such as 10.1.0.0/16, that may read the metrics; loopback always may",
    .type = ValueType::address,
    .is_repeated = true};

// Serves GET /metrics on the current EventLoop. The result is null if --metrics-listen is not set.
Result<std::unique_ptr<HttpServer>> start_metrics_server(const Arguments& arguments);
// The same on `address` instead.
Result<std::unique_ptr<HttpServer>> start_metrics_server_at(const std::string& address, const Arguments& arguments);

}  // namespace fhv
