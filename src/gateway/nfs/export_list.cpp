#include "gateway/nfs/export_list.h"

#include "base/try.h"
#include "client/file_client.h"
#include "io/task_pool.h"

namespace fhv::file {
namespace {

constexpr int kReuseFactor = 20;
constexpr Duration kMinReuseTime = 1s;
constexpr Duration kRefreshTimeout = 3s;  // Then the previous list is used. Monitors allow about 10 s.
constexpr std::size_t kMaxConcurrentTreeCount = 16;

}  // namespace

// A tree that is unavailable keeps its previous rules.
Task<Status> ExportList::load_rules(std::string name, RulesByName& rules) {
  if (rules_ && rules_->contains(name)) rules[name] = rules_->at(name);
  FHV_TRY_VALUE(co_return, tree, co_await open_file_tree(client_, name));
  if (auto reply = co_await tree.execute({}, GetExportRules{})) rules[name] = std::move(*reply);
  co_return Status();
}

Task<Status> ExportList::load_list() {
  const Instant start_time = get_time();
  expiry_time_ = Instant::max();
  const Result<std::vector<Configuration>> volumes = co_await list_volumes_();
  if (volumes) {
    RulesByName rules;
    std::vector<Task<Status>> tasks;
    for (const Configuration& volume : *volumes) {
      if (volume.properties.kind == VolumeKind::file) tasks.push_back(load_rules(volume.properties.name, rules));
    }
    std::ignore = co_await await_first_failure(std::move(tasks), kMaxConcurrentTreeCount);
    rules_ = std::move(rules);
  }
  expiry_time_ = get_time() + std::max(kMinReuseTime, kReuseFactor * (get_time() - start_time));
  co_return volumes ? Status() : std::unexpected(volumes.error());
}

Task<Result<std::map<std::string, ExportRule>>> ExportList::list_exports(std::string address) {
  if (get_time() >= expiry_time_) loading_ = start_task(scope_, load_list());
  const Future<Status> loading = *loading_;
  co_await loading.wait_until(rules_ ? get_time() + kRefreshTimeout : Instant::max());
  if (!rules_) co_return std::unexpected(loading.get_value().error());
  std::map<std::string, ExportRule> exports;
  for (const auto& [name, rules] : *rules_) {
    const auto rule =
        std::ranges::find_if(rules, [&](const ExportRule& entry) { return matches_address(entry, address); });
    if (rule != rules.end()) exports[name] = *rule;
  }
  co_return exports;
}

}  // namespace fhv::file
