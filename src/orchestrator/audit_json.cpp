#include "orchestrator/audit_json.h"

#include <nlohmann/json.hpp>

namespace fhv {

std::string_view get_outcome_name(const AuditEvent& event) {
  if (!event.outcome) return "started";
  return event.outcome->error ? get_error_name(*event.outcome->error) : "done";
}

Json format_audit_page(const AuditPage& page) {
  const auto format_nullable = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  Json events = Json::array();
  for (const AuditEvent& event : page.events) {
    events.push_back({{"id", fmt::format("{:016x}", event.id.value)},
                      {"unix_ms", event.unix_ms},
                      {"end_unix_ms", event.outcome ? Json(event.outcome->unix_ms) : Json()},
                      {"credential", event.credential},
                      {"user", event.user},
                      {"token", format_nullable(event.token)},
                      {"tenant", format_nullable(event.tenant)},
                      {"action", event.action},
                      {"arguments", event.arguments},
                      {"outcome", get_outcome_name(event)},
                      {"message", format_nullable(event.outcome ? event.outcome->message : "")}});
  }
  return {{"events", std::move(events)}, {"unreachable", page.unreachable_names}, {"truncated", page.is_truncated}};
}

}  // namespace fhv
