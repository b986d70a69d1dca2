#pragma once

#include "client/client.h"
#include "fleet/revocations.h"
#include "naming/entry_writer.h"
#include "orchestrator/api_access.h"
#include "orchestrator/api_request.h"
#include "orchestrator/drain_confirmations.h"
#include "orchestrator/reconciler.h"
#include "orchestrator/shared_scan.h"
#include "orchestrator/tenant_limiter.h"

namespace fhv {

// Serves the JSON API (openapi.yaml), the metrics and the dashboard. The API asks the nodes for each request; the
// metrics and the dashboard show the reconciler's view. `transport` and `reconciler` must outlive it.
class ApiHandler {
 public:
  ApiHandler(Transport& transport, const Reconciler& reconciler, std::filesystem::path cluster_directory,
             ClusterSecretFile cluster_secret, bool is_local_listener)
      : transport_(transport),
        reconciler_(reconciler),
        cluster_directory_(std::move(cluster_directory)),
        cluster_secret_(std::move(cluster_secret)),
        is_local_listener_(is_local_listener) {}

  Task<> handle_request(HttpExchange& exchange);

 private:
  struct Route;
  using Response = Task<Result<ApiReply>>;

  static std::span<const Route> list_routes();
  bool is_revoked(const ApiCaller& caller) const;
  // Fails unless the caller's token is known not to be revoked, or `route` describes an outage.
  Task<Status> confirm_token(const Route& route, const ApiCaller& caller);
  Response run_route(const Route& route, HttpExchange& exchange, ApiRequest& request);
  Response call_handler(const Route& route, ApiRequest& request);
  // The only client that a handler may use: it hides the volumes of other tenants than the caller's.
  std::unique_ptr<Client> create_caller_client(const ApiRequest& request);

  Response get_asset(ApiRequest& request);
  Response get_metrics(ApiRequest& request);
  Response get_dashboard(ApiRequest& request);
  Response get_scan(ApiRequest& request);
  Response get_nodes(ApiRequest& request);

  // In api_volumes.cpp.
  Response get_volumes(ApiRequest& request);
  Response post_volume(ApiRequest& request);
  Response get_volume(ApiRequest& request);
  Response patch_volume(ApiRequest& request);
  Response delete_volume(ApiRequest& request);
  Response get_history(ApiRequest& request);
  Response post_verb(ApiRequest& request);

  // In api_snapshots.cpp.
  Response get_snapshots(ApiRequest& request);
  Response post_snapshot(ApiRequest& request);
  Response delete_snapshot(ApiRequest& request);
  Response post_restore(ApiRequest& request);

  // In api_volume_access.cpp.
  Response get_attachment(ApiRequest& request);
  Response post_attachment_change(ApiRequest& request);
  Response post_attachment_reset(ApiRequest& request);
  Response get_export(ApiRequest& request);
  Response put_export(ApiRequest& request);
  Response post_credential(ApiRequest& request);
  Response delete_credential(ApiRequest& request);

  // In api_keys.cpp. Each serves both a bucket and a tenant.
  Response get_keys(ApiRequest& request);
  Response post_key(ApiRequest& request);
  Response delete_key(ApiRequest& request);

  // In api_tenants.cpp.
  Response get_tenants(ApiRequest& request);
  Response post_suspension(ApiRequest& request);
  Response get_quota(ApiRequest& request);
  Response put_quota(ApiRequest& request);

  // In api_audit.cpp.
  Response run_audited(const HttpRequest& http, const ApiRequest& request, Response change);
  Response get_audit(ApiRequest& request);

  // In api_drains.cpp.
  Response put_maintenance(ApiRequest& request);
  Response delete_maintenance(ApiRequest& request);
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
  const std::filesystem::path cluster_directory_;
  ClusterSecretFile cluster_secret_;
  bool is_local_listener_;
  std::size_t scan_count_ = 0;
  TenantLimiter tenant_limiter_;
  SharedScan shared_scan_{transport_};
  EntryWriter entry_writer_{transport_};
  RevocationCache revocations_{transport_};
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
