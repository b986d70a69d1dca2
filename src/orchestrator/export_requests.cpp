#include "orchestrator/export_requests.h"

#include "base/try.h"
#include "client/file_client.h"
#include "volume/file/export_rules.h"

namespace fhv {
namespace {

template <typename Request>
Task<Result<typename Request::Reply>> send_export_command(Client& client, std::string name, Request command) {
  FHV_TRY_VALUE(co_return, tree, co_await file::open_file_tree(client, name));
  auto reply = co_await tree.execute({}, std::move(command));
  if (!reply) co_return file::describe_failure(name, reply.error());
  co_return std::move(*reply);
}

std::vector<std::string> format_rules(const std::vector<file::ExportRule>& rules) {
  std::vector<std::string> texts;
  texts.reserve(rules.size());
  for (const file::ExportRule& rule : rules) texts.push_back(file::format_export_rule(rule));
  return texts;
}

}  // namespace

Task<Result<std::vector<std::string>>> fetch_export_rules(Client& client, std::string name) {
  FHV_TRY_VALUE(co_return, rules, co_await send_export_command(client, std::move(name), file::GetExportRules{}));
  co_return format_rules(rules);
}

Task<Result<std::vector<std::string>>> set_export_rules(Client& client, std::string name,
                                                        std::vector<std::string> texts) {
  if (texts.size() > file::kMaxExportRuleCount) {
    co_return make_error(ErrorCode::invalid_argument, "expected at most {} rules, but got {}",
                         file::kMaxExportRuleCount, texts.size());
  }
  file::SetExportRules command;
  for (const std::string& text : texts) {
    FHV_TRY_VALUE(co_return, rule, file::parse_export_rule(text));
    command.rules.push_back(std::move(rule));
  }
  FHV_TRY(co_return, co_await send_export_command(client, std::move(name), command));
  co_return format_rules(command.rules);
}

}  // namespace fhv
