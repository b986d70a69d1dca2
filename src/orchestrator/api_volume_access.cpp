// The routes that admit clients to a volume: attachments, NFS exports and credentials.

#include "base/log.h"
#include "base/try.h"
#include "base/visible_text.h"
#include "orchestrator/api.h"
#include "orchestrator/attachment_requests.h"
#include "orchestrator/credential_requests.h"
#include "orchestrator/export_requests.h"
#include "orchestrator/volume_requests.h"
#include "rpc/cluster.h"
#include "rpc/credential.h"

namespace fhv {
namespace {

// No revocation applies to the administrator's own credential, and the audit log must tell it from an issued one.
Status check_issued_name(const std::string& name) {
  if (name != "administrator") return {};
  return make_error(
      ErrorCode::invalid_argument,
      "'administrator' names the administrator's credential, which only 'fhv credential rotate' replaces");
}

}  // namespace

ApiHandler::Response ApiHandler::get_attachment(ApiRequest& request) {
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, report, co_await change_attachment(*client, request.parameters[0], AttachmentChange::none));
  co_return ApiReply{dump_json(format_attachment(report))};
}

ApiHandler::Response ApiHandler::post_attachment_change(ApiRequest& request) {
  AttachmentChange change = AttachmentChange::release;
  if (request.path.ends_with("/take")) change = AttachmentChange::take;
  if (request.path.ends_with("/share")) change = AttachmentChange::share;
  FieldReader body = FieldReader::from_body(request.body);
  const std::string holder = change == AttachmentChange::release ? "" : body.read_text("holder");
  FHV_TRY(co_return, body.finish());
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, report, co_await change_attachment(*client, request.parameters[0], change, holder));
  co_return ApiReply{dump_json(format_attachment(report))};
}

ApiHandler::Response ApiHandler::post_attachment_reset(ApiRequest& request) {
  FHV_TRY(co_return, FieldReader::from_body(request.body).finish());
  FHV_TRY(co_return, co_await reset_disk_clients(transport_, request.parameters[0], request.caller.tenant));
  co_return ApiReply{dump_json({{"reset", request.parameters[0]}})};
}

ApiHandler::Response ApiHandler::get_export(ApiRequest& request) {
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, rules, co_await fetch_export_rules(*client, request.parameters[0]));
  co_return ApiReply{dump_json({{"name", request.parameters[0]}, {"rules", rules}})};
}

ApiHandler::Response ApiHandler::put_export(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const std::optional<std::vector<std::string>> texts = body.read_texts("rules");
  FHV_TRY(co_return, body.finish());
  if (!texts) co_return make_error(ErrorCode::invalid_argument, "the key rules is required");
  const std::unique_ptr<Client> client = create_caller_client(request);
  FHV_TRY_VALUE(co_return, rules, co_await set_export_rules(*client, request.parameters[0], *texts));
  co_return ApiReply{dump_json({{"name", request.parameters[0]}, {"rules", rules}})};
}

// It issues no operator's credential, which would outlast the revocation of the token.
ApiHandler::Response ApiHandler::post_credential(ApiRequest& request) {
  FieldReader body = FieldReader::from_body(request.body);
  const std::string name = body.read_text("name");
  const std::vector<std::string> volumes = body.read_texts("volumes").value_or(std::vector<std::string>());
  FHV_TRY(co_return, body.finish());
  if (name.empty() || volumes.empty())
    co_return make_error(ErrorCode::invalid_argument, "the keys name and volumes are required");
  FHV_TRY(co_return, check_issued_name(name));
  if (!load_administrator_credential(cluster_directory_)) {
    co_return make_error(ErrorCode::unsupported,
                         "this orchestrator issues no credentials, since it does not run with the administrator's");
  }
  if (std::ranges::binary_search(revocations_.get_revocations().credential_names, name))
    co_return make_error(ErrorCode::invalid_argument, "credential name '{}' is revoked; choose another name", name);
  FHV_TRY_VALUE(co_return, bound_names, co_await bind_volume_names(transport_, volumes));
  FHV_TRY_VALUE(co_return, files,
                create_issued_files(cluster_directory_, {Identity::Role::tenant, name, std::move(bound_names)}));
  // The record only detects a misspelled revocation, and a service's directory can be read-only.
  if (const Status recorded = record_issued_name(cluster_directory_, name); !recorded)
    log_message(LogLevel::info, "revoking credential {:?} will need --force: {}", name, recorded.error().message);
  const Json texts = {{kInventoryFileName, files.inventory}, {kCredentialFileName, files.credential}};
  co_return ApiReply{dump_json({{"name", name}, {"role", "tenant"}, {"volumes", volumes}, {"files", texts}}), 201};
}

ApiHandler::Response ApiHandler::delete_credential(ApiRequest& request) {
  FHV_TRY(co_return, request.query.finish());
  const std::string& name = request.parameters[0];
  FHV_TRY(co_return, validate_visible_text("credential name", name));
  FHV_TRY(co_return, check_issued_name(name));
  const Revocations revocations{.credential_names = {name}};
  FHV_TRY_VALUE(co_return, report, co_await spread_revocations(transport_, revocations));
  revocations_.add_revocations(revocations);
  co_return ApiReply{dump_json(format_revocation(name, report))};
}

}  // namespace fhv
