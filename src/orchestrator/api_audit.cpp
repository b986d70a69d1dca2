// The audit log of the API's changes, and the route that reads it.

#include "base/json_input.h"
#include "base/try.h"
#include "orchestrator/api.h"
#include "orchestrator/audit_json.h"

namespace fhv {
namespace {

// The parameters of the path, and the texts of the body.
std::vector<std::string> list_subjects(const ApiRequest& request) {
  std::vector<std::string> subjects = request.parameters;
  const Result<Json> body = parse_json_object<Json>("", request.body);
  if (!body) return subjects;
  for (const Json& value : *body) {
    for (const Json& element : value) {  // A scalar is its own only element.
      if (element.is_string()) subjects.push_back(element.get<std::string>());
    }
  }
  return subjects;
}

}  // namespace

ApiHandler::Response ApiHandler::run_audited(const HttpRequest& http, const ApiRequest& request, Response change) {
  AuditEvent event{.user = http.peer_host,
                   .token = request.caller.token_name,
                   .tenant = request.caller.tenant,
                   .action = fmt::format("{} {}", http.method, http.target)};
  if (!request.body.empty()) event.arguments.push_back(request.body);
  AuditRecorder recorder(entry_writer_, std::move(event), list_subjects(request));
  co_await recorder.record_start();
  Result<ApiReply> reply = co_await change;
  co_await recorder.record_outcome(reply ? Status() : std::unexpected(reply.error()));
  co_return reply;
}

ApiHandler::Response ApiHandler::get_audit(ApiRequest& request) {
  const AuditQuery defaults;
  const AuditQuery query{request.query.read_text("name"), request.query.read_integer("start_unix_ms").value_or(0),
                         request.query.read_integer("end_unix_ms").value_or(defaults.end_unix_ms),
                         request.query.read_integer("limit").value_or(defaults.max_count)};
  FHV_TRY(co_return, request.query.finish());
  FHV_TRY_VALUE(co_return, page, co_await read_audit_log(transport_, query));
  co_return ApiReply{dump_json(format_audit_page(page))};
}

}  // namespace fhv
