#pragma once

#include "orchestrator/api_access.h"
#include "orchestrator/api_request.h"
#include "orchestrator/drain_confirmations.h"
#include "orchestrator/reconciler.h"

namespace fhv {

// Serves the JSON API (openapi.yaml), the metrics and the dashboard. The API asks the nodes for each request; the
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
  struct Route;
  using Response = Task<Result<ApiReply>>;

  static std::span<const Route> list_routes();
  Response run_route(const Route& route, HttpExchange& exchange, std::vector<std::string> parameters);

  Response get_asset(ApiRequest& request);
  Response get_metrics(ApiRequest& request);
  Response get_dashboard(ApiRequest& request);
  Response get_scan(ApiRequest& request);
  Response get_nodes(ApiRequest& request);

  // In api_volumes.cpp.
  Response post_volume(ApiRequest& request);
  Response get_volume(ApiRequest& request);
  Response patch_volume(ApiRequest& request);
  Response delete_volume(ApiRequest& request);
  Response post_attachment_reset(ApiRequest& request);
  Response get_history(ApiRequest& request);
  Response post_verb(ApiRequest& request);

  // In api_snapshots.cpp.
  Response get_snapshots(ApiRequest& request);
  Response post_snapshot(ApiRequest& request);
  Response delete_snapshot(ApiRequest& request);
  Response post_restore(ApiRequest& request);

  // In api_drains.cpp.
  Response put_drain(ApiRequest& request);
  Response get_drain(ApiRequest& request);
  Response patch_drain(ApiRequest& request);
  Response delete_drain(ApiRequest& request);
  // Fails with `busy` while the drain `label` is requested, and neither admitted nor refused.
  Status check_drain_is_settled(const std::string& label) const;
  // Ends the task of the drain `label`, if there is one. Fails like check_drain_is_settled.
  Status remove_drain(const std::string& label);

  Transport& transport_;
  const Reconciler& reconciler_;
  ClusterSecretFile cluster_secret_;
  bool is_local_listener_;
  std::size_t scan_count_ = 0;
  // By label, the drains that were requested here. Each runs as it would in `fhv drain`, so that it also covers the
  // nodes that are unreachable and cannot store an intent.
  struct RequestedDrain {
    Future<Status> admitted;
    bool is_running = true;
    bool is_complete = false;  // It has succeeded, and none of its nodes has answered without the intent since.
    TaskScope scope;

    bool is_admitted() const { return admitted.is_ready() && admitted.get_value(); }
  };
  std::map<std::string, RequestedDrain> drains_;
  DrainConfirmations drain_confirmations_{transport_};
};

}  // namespace fhv
