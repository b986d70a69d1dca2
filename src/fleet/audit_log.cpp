#include "fleet/audit_log.h"

#include "base/log.h"
#include "base/try.h"
#include "fleet/entries.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxMessageLength = 1024;
constexpr std::size_t kMaxListBytes = kMaxAuditEventSize / 3;
// All tenants share one retention limit, so a large request must not displace more events than a few small ones do.
constexpr std::size_t kMaxTenantTextBytes = kKiB;
constexpr std::size_t kTextOverhead = 8;

// Returns the number of texts that it has removed from the end.
std::size_t truncate_list(std::vector<std::string>& texts, std::size_t max_bytes) {
  std::size_t byte_count = 0;
  return std::erase_if(texts, [&](const std::string& text) {
    byte_count += kTextOverhead + text.size();
    return byte_count > max_bytes;
  });
}

}  // namespace

AuditRecorder::AuditRecorder(EntryWriter& writer, AuditEvent event, std::vector<std::string> subjects)
    : writer_(writer), request_{std::move(event)} {
  AuditEvent& stored = request_.event;
  stored.id = draw_id<AuditEventId>();
  stored.unix_ms = get_unix_milliseconds();
  if (!stored.tenant.empty()) {
    const auto truncate_text = [](std::string& text) {
      if (text.size() > kMaxTenantTextBytes) text.replace(kMaxTenantTextBytes, std::string::npos, "...");
    };
    truncate_text(stored.action);
    std::ranges::for_each(stored.arguments, truncate_text);
  }
  if (const std::size_t removed_count = truncate_list(stored.arguments, kMaxListBytes); removed_count > 0)
    stored.arguments.push_back(fmt::format("({} further arguments)", removed_count));
  subjects.insert(subjects.begin(), {stored.user, stored.token, stored.tenant});
  std::set<std::string> known_subjects{""};
  for (const std::string& subject : subjects) {
    // NAME@SNAPSHOT and USER@HOST are also selected by their first part.
    for (const std::string& label : {subject, subject.substr(0, subject.find('@'))}) {
      if (known_subjects.insert(label).second) request_.subjects.push_back(label);
    }
  }
  truncate_list(request_.subjects, stored.tenant.empty() ? kMaxListBytes : kMaxTenantTextBytes);
}

Task<> AuditRecorder::record_start() {
  const auto stored = co_await writer_.send_request(get_entry_group(request_.event.id), request_);
  if (!stored) start_status_ = std::unexpected(stored.error());
}

Task<> AuditRecorder::record_outcome(Status outcome) {
  const bool may_have_effect = outcome || is_outcome_unknown(outcome.error().code);
  if (!start_status_ && (!may_have_effect || start_status_.error().code == ErrorCode::unsupported)) co_return;
  AuditEvent& event = request_.event;
  event.outcome = {get_unix_milliseconds()};
  if (!outcome) {
    event.outcome->error = outcome.error().code;
    event.outcome->message = outcome.error().message.substr(0, kMaxMessageLength);
  }
  const auto stored = co_await writer_.send_request(get_entry_group(event.id), request_);
  if (!stored && !start_status_)
    log_message(LogLevel::warning, "the audit log lacks {:?} by {:?}: {}", event.action, event.user,
                stored.error().message);
}

Task<Result<AuditPage>> read_audit_log(Transport& transport, AuditQuery query) {
  if (query.max_count == 0 || query.max_count > kMaxAuditPageSize) {
    co_return make_error(ErrorCode::invalid_argument, "the limit must be 1 to {}, not {}", kMaxAuditPageSize,
                         query.max_count);
  }
  std::vector<Task<Result<FleetEntries>>> reads;
  for (const EntryType type : {EntryType::operator_audit, EntryType::tenant_audit}) {
    reads.push_back(
        read_fleet_entries(transport, {make_audit_key(type, query.start_unix_ms),
                                       make_audit_key(type, query.end_unix_ms), query.subject, query.max_count + 1}));
  }
  AuditPage page;
  std::set<std::string> unreachable_names;
  for (const Result<FleetEntries>& read : co_await await_all(std::move(reads))) {
    FHV_TRY(co_return, read);
    unreachable_names.insert(read->unreachable_names.begin(), read->unreachable_names.end());
    for (const auto& [key, entry] : read->entries) {
      FHV_TRY_VALUE(co_return, event, decode<AuditEvent>(entry.value));
      page.events.push_back(std::move(event));
    }
  }
  std::ranges::sort(page.events, {}, [](const AuditEvent& event) { return std::pair(event.unix_ms, event.id); });
  page.is_truncated = page.events.size() > query.max_count;
  if (page.is_truncated)
    page.events.erase(page.events.begin(), page.events.end() - static_cast<std::ptrdiff_t>(query.max_count));
  page.unreachable_names.assign(unreachable_names.begin(), unreachable_names.end());
  co_return page;
}

}  // namespace fhv
