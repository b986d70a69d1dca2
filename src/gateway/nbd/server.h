#pragma once

#include "gateway/nbd/connection_workers.h"
#include "http/server.h"
#include "volume/file/export_rules.h"

namespace fhv::nbd {

struct ServerOptions {
  WorkerOptions workers;
  std::string address;
  std::function<Result<std::unique_ptr<HttpServer>>()> start_metrics_server;  // Called on the listening thread.
  std::vector<file::ExportRule> allowed_networks;  // Root and the gateway's user need none on loopback.
};

// Serves NBD until SIGINT or SIGTERM, and calls `report_address` once it listens.
// Precondition: block_termination_signals has run.
Status run_server(const ServerOptions& options, const std::function<void(const std::string&)>& report_address);

}  // namespace fhv::nbd
