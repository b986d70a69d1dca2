#include "node/identity/ban_fetcher.h"

#include "protocol/admin_messages.h"

namespace fhv {
namespace {

constexpr Duration kFetchTimeout = 1s;
constexpr std::size_t kInitialRequestCount = 8;
constexpr std::size_t kSufficientAnswerCount = 3;  // Two retired nodes may answer, and know of no ban.

}  // namespace

void BanFetcher::fetch_from(const std::string& node_name) {
  if (pending_names_.insert(node_name).second) scope_.spawn(run_fetch(node_name));
}

Task<> BanFetcher::run_initial_fetch(std::string own_name) {
  std::vector<NodeEntry> entries = transport_.list_nodes();
  std::erase_if(entries, [&](const NodeEntry& entry) { return entry.name == own_name; });
  TaskScope fetches;
  for (std::size_t index = 0; index < std::min(kInitialRequestCount, entries.size()); ++index) {
    std::swap(entries[index], entries[index + draw_random() % (entries.size() - index)]);
    fetches.spawn(run_fetch(entries[index].name));
  }
  co_await fetches.join();
  initial_fetch_.set_value({});
}

Task<> BanFetcher::run_fetch(std::string node_name) {
  const Result<NodeStatus> status = co_await transport_.call(node_name, GetNodeRequest{}, {.timeout = kFetchTimeout});
  pending_names_.erase(node_name);
  if (!status) co_return;
  on_status_(*status);
  if (++answer_count_ == kSufficientAnswerCount) initial_fetch_.set_value({});
}

}  // namespace fhv
