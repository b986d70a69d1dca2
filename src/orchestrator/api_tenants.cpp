// The routes under /api/v1/tenants, except the keys.

#include "base/try.h"
#include "orchestrator/api.h"
#include "orchestrator/tenant_requests.h"

namespace fhv {

ApiHandler::Response ApiHandler::get_tenants(ApiRequest& request) {
  const bool is_list = request.parameters.empty();
  FHV_TRY_VALUE(co_return, report, co_await report_tenants(transport_, is_list ? "" : request.parameters[0]));
  co_return ApiReply{dump_json(is_list ? format_tenants(report) : format_tenant(report))};
}

ApiHandler::Response ApiHandler::post_suspension(ApiRequest& request) {
  FHV_TRY(co_return, FieldReader::from_body(request.body).finish());
  const bool is_suspended = request.path.ends_with("/suspend");
  FHV_TRY(co_return, co_await suspend_tenant(transport_, request.parameters[0], is_suspended, request.initiator));
  co_return ApiReply{dump_json({{"tenant", request.parameters[0]}, {"suspended", is_suspended}})};
}

ApiHandler::Response ApiHandler::get_quota(ApiRequest& request) {
  FHV_TRY_VALUE(co_return, document,
                co_await change_tenant_quota(transport_, request.parameters[0], {}, request.initiator));
  co_return ApiReply{dump_json(document)};
}

ApiHandler::Response ApiHandler::put_quota(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const QuotaChange change{body.read_size("size"), body.read_size("total_size")};
  FHV_TRY(co_return, body.finish());
  if (!change.bucket_quota && !change.total_quota)
    co_return make_error(ErrorCode::invalid_argument, "one of the keys total_size and size is required");
  FHV_TRY_VALUE(co_return, document,
                co_await change_tenant_quota(transport_, request.parameters[0], change, request.initiator));
  co_return ApiReply{dump_json(document)};
}

}  // namespace fhv
