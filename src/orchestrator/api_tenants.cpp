// The routes under /api/v1/tenants, except the keys.

#include "base/try.h"
#include "gateway/s3/key_management.h"
#include "orchestrator/api.h"

namespace fhv {

ApiHandler::Response ApiHandler::get_quota(ApiRequest& request) {
  const std::string& tenant = request.parameters[0];
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, usage, co_await s3::fetch_tenant_usage(transport_, *client, tenant));
  co_return ApiReply{dump_json({{"tenant", tenant}, {"quota", usage.quota}, {"used_bytes", usage.used_bytes}})};
}

ApiHandler::Response ApiHandler::put_quota(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const std::optional<std::uint64_t> size = body.read_size("size");
  FHV_TRY(co_return, body.finish());
  if (!size) co_return make_error(ErrorCode::invalid_argument, "the key size is required");
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY(co_return, co_await s3::set_tenant_quota(transport_, *client, request.parameters[0], *size));
  Result<ApiReply> reply = co_await get_quota(request);
  if (!reply) co_return make_error(ErrorCode::unknown, "the quota is set, but: {}", reply.error().message);
  co_return reply;
}

}  // namespace fhv
