// The audit log of the commands, and the command that reads it.

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/log.h"
#include "base/try.h"
#include "base/visible_text.h"
#include "cli/fleet_output.h"
#include "orchestrator/audit_json.h"

namespace fhv {
namespace {

// A command is recorded unless it is known to change nothing, so a new one needs no entry here.
bool is_audited(const Arguments& arguments) {
  static const std::set<std::string_view> kLastWords = {"audit", "check", "history", "list", "metrics", "ranges",
                                                        "scan",  "show",  "status",  "top",  "usage",   "verify"};
  const std::string_view name = arguments.command_name;
  const auto has_option = [&](const std::string& option) {
    return arguments.values.contains(option) && arguments.has_value(option);
  };
  const bool is_query = kLastWords.contains(name.substr(name.rfind(' ') + 1)) || has_option("--dry-run") ||
                        (name == "tenant quota" && !has_option("--size") && !has_option("--total-size")) ||
                        (name == "move" && arguments.get_text("NAME") == "list" && !has_option("--to"));
  return !is_query;
}

std::string describe_actor(const AuditEvent& event) {
  if (event.token.empty()) return fmt::format("{} as {}", event.user, event.credential);
  return fmt::format("token {}{} from {}", event.token, event.tenant.empty() ? "" : " of tenant " + event.tenant,
                     event.user);
}

// A tenant chooses the bytes of its request.
std::string describe_request(const AuditEvent& event) {
  std::string text = event.action;
  for (const std::string& argument : event.arguments) text += ' ' + argument;
  return validate_visible_text("request", text) ? text : fmt::format("{:?}", text);
}

Task<Status> run_audit(const Arguments& arguments, Transport& transport) {
  const auto get_time_before = [&](const std::string& option) {
    const std::uint64_t now_ms = get_unix_milliseconds();
    return now_ms - std::min<std::uint64_t>(now_ms, arguments.get_duration(option) / 1ms);
  };
  AuditQuery query{.subject = arguments.get_text("NAME")};
  query.max_count =
      arguments.find_number("--limit").value_or(arguments.has_value("--since") ? kMaxAuditPageSize : query.max_count);
  if (arguments.has_value("--since")) query.start_unix_ms = get_time_before("--since");
  if (arguments.has_value("--until")) query.end_unix_ms = get_time_before("--until");
  FHV_TRY_VALUE(co_return, page, co_await read_audit_log(transport, query));
  if (page.is_truncated && arguments.has_value("--since") && !arguments.has_value("--limit")) {
    log_message(LogLevel::warning, "these are only the latest {} events of the period: list the others with --until",
                query.max_count);
  }
  if (arguments.is_json) {
    print_json(format_audit_page(page));
    co_return Status();
  }
  std::vector<TableRow> rows;
  rows.reserve(page.events.size());
  for (const AuditEvent& event : page.events) {
    rows.push_back({fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(event.unix_ms / 1000))),
                    describe_actor(event), std::string(get_outcome_name(event)), describe_request(event)});
  }
  print_table({"TIME", "WHO", "OUTCOME", "REQUEST"}, rows);
  if (page.is_truncated) print_line("Earlier events are omitted: see --limit");
  if (!page.unreachable_names.empty()) print_line("Unreachable: " + join_names(page.unreachable_names));
  co_return Status();
}

const CommandRegistration kAudit({
    .name = "audit",
    .summary = "Show who has requested the latest changes, through commands or the HTTP API",
    .parameters = {{.name = "NAME", .help = "Only the events that mention this volume, node, tenant, user or token"},
                   {.name = "--since", .help = "Only those of this last period", .type = ValueType::duration},
                   {.name = "--until", .help = "Only those that are older than this", .type = ValueType::duration},
                   {.name = "--limit",
                    .help = "The number of events; by default 100, or 100000 with --since",
                    .type = ValueType::integer}},
    .run = run_with_transport<run_audit>,
});

}  // namespace

Task<Status> run_audited(const Arguments& arguments, Transport& transport, Task<Status> command) {
  if (!is_audited(arguments)) co_return co_await command;
  AuditEvent event{.user = get_initiator(), .action = arguments.command_name};
  std::vector<std::string> subjects;
  for (const Parameter& parameter : get_commands().at(arguments.command_name).parameters) {
    const bool is_secret = parameter.name.contains("secret") || parameter.name.contains("token");
    for (const std::string& value : arguments.get_list(parameter.name)) {
      if (value == parameter.default_value) continue;
      if (parameter.name.starts_with("--")) event.arguments.push_back(parameter.name);
      if (parameter.type == ValueType::flag) continue;
      event.arguments.push_back(is_secret ? "(secret)" : value);
      if (!is_secret) subjects.push_back(value);
    }
  }
  EntryWriter writer(transport);
  AuditRecorder recorder(writer, std::move(event), std::move(subjects));
  co_await recorder.record_start();
  Status status = co_await command;
  co_await recorder.record_outcome(status);
  co_return status;
}

}  // namespace fhv
