#pragma once

#include "fleet/audit_log.h"
#include "orchestrator/json.h"

namespace fhv {

// "started" until the event has an outcome, and then "done" or the name of the error.
std::string_view get_outcome_name(const AuditEvent& event);
// {"events", "unreachable"}.
Json format_audit_page(const AuditPage& page);

}  // namespace fhv
