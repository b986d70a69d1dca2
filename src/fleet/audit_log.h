#pragma once

// Records who has requested each change, on the nodes.

#include "naming/entry_writer.h"
#include "protocol/audit_messages.h"

namespace fhv {

// One request's event. It is stored before the request can have any effect, and again with the outcome. If no node
// stores it, the request still runs, since an operator must be able to act during an outage.
class AuditRecorder {
 public:
  // It sets the id and the time of `event`. `writer` must outlive it.
  AuditRecorder(EntryWriter& writer, AuditEvent event, std::vector<std::string> subjects);

  Task<> record_start();
  // Logs a warning if the request may have had an effect and no node has its event.
  Task<> record_outcome(Status outcome);

 private:
  EntryWriter& writer_;
  AppendAuditEventRequest request_;
  Status start_status_;
};

struct AuditQuery {
  std::string subject;  // Unless empty, the name of a volume, tenant, node, user, token or the like.
  std::uint64_t start_unix_ms = 0;
  std::uint64_t end_unix_ms = UINT64_MAX;  // Exclusive.
  std::uint64_t max_count = 100;
};

struct AuditPage {
  std::vector<AuditEvent> events;  // The latest ones that the query selects, oldest first.
  std::vector<std::string> unreachable_names;
  bool is_truncated = false;  // The query selects earlier events too.
};

inline constexpr std::uint64_t kMaxAuditPageSize = 100'000;

Task<Result<AuditPage>> read_audit_log(Transport& transport, AuditQuery query);

}  // namespace fhv
