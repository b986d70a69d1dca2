#pragma once

#include "orchestrator/api_access.h"
#include "orchestrator/reconciler.h"

namespace fhv {

// Serves the JSON API, the metrics and the dashboard (docs/api.md). The API asks the nodes for each request; the
// metrics and the dashboard show the reconciler's view. `transport` and `reconciler` must outlive it.
class ApiHandler {
 public:
  ApiHandler(Transport& transport, const Reconciler& reconciler, ClusterSecretFile cluster_secret,
             bool is_local_listener)
      : transport_(transport),
        reconciler_(reconciler),
        cluster_secret_(std::move(cluster_secret)),
        is_local_listener_(is_local_listener) {}

  Task<> handle_request(HttpExchange& exchange);

 private:
  struct Reply {
    std::string_view content_type;
    std::string body;
  };
  struct Route;

  static const Route* find_route(std::string_view path, std::vector<std::string>& parameters);
  using Parameters = const std::vector<std::string>&;
  Task<Result<Reply>> get_asset(HttpExchange& exchange, Parameters parameters);
  Task<Result<Reply>> get_metrics(HttpExchange& exchange, Parameters parameters);
  Task<Result<Reply>> get_dashboard(HttpExchange& exchange, Parameters parameters);
  Task<Result<Reply>> get_scan(HttpExchange& exchange, Parameters parameters);
  Task<Result<Reply>> get_nodes(HttpExchange& exchange, Parameters parameters);
  Task<Result<Reply>> get_volume(HttpExchange& exchange, Parameters parameters);
  Task<Result<Reply>> get_history(HttpExchange& exchange, Parameters parameters);
  Task<Result<Reply>> post_verb(HttpExchange& exchange, Parameters parameters);

  Transport& transport_;
  const Reconciler& reconciler_;
  ClusterSecretFile cluster_secret_;
  bool is_local_listener_;
  std::size_t scan_count_ = 0;
};

}  // namespace fhv
