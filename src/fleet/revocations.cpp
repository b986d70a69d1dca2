#include "fleet/revocations.h"

#include "fleet/fleet_broadcast.h"

namespace fhv {
namespace {

constexpr Duration kMaxAge = 1s;
// Bounds what a process that is cut off from the nodes has missed before that.
constexpr Duration kRefreshInterval = 10s;
// A query asks this many random nodes, and after each kBatchTimeout as many more.
constexpr std::size_t kBatchSize = 5;
constexpr Duration kBatchTimeout = 100ms;
constexpr std::size_t kMaxInformantCount = 50;
constexpr std::size_t kAwaitedAnswerCount = 2;  // One of them can have just returned from an outage.

}  // namespace

Task<Result<RevocationReport>> spread_revocations(Transport& transport, Revocations revocations) {
  RevocationReport report;
  std::string cause = "the inventory is empty";
  const SyncFleetStateRequest request{.revocations = std::move(revocations)};
  for (const auto& [name, reply] :
       co_await broadcast_fleet_state(transport, list_entry_names(transport.list_nodes()), request)) {
    if (reply) {
      ++report.stored_count;
    } else {
      report.unreachable_names.push_back(name);
      cause = fmt::format("{}: {}", name, reply.error().message);
    }
  }
  if (report.stored_count > 0) co_return report;
  co_return make_error(ErrorCode::unknown, "no node has confirmed the revocation, so repeat the request; {}", cause);
}

Task<Result<Revocations>> fetch_revocations(Transport& transport) {
  RevocationCache cache(transport);
  if (const Status status = co_await cache.refresh_revocations(); !status) co_return std::unexpected(status.error());
  co_return cache.get_revocations();
}

Task<Status> RevocationCache::refresh_revocations(Duration timeout) {
  const Instant min_start_time = get_time() - kMaxAge;
  if (confirmed_time_ >= min_start_time) co_return Status();
  if (last_query_->start_time < min_start_time || last_query_->ended.is_ready()) {
    last_query_ = std::make_shared<Query>(Query{.start_time = get_time()});
    calls_.spawn(run_query(last_query_));
  }
  const std::shared_ptr<Query> query = last_query_;
  co_await query->ended.wait_until(query->start_time + timeout);
  if (confirmed_time_ >= min_start_time) co_return Status();
  co_return make_error(ErrorCode::unreachable, "cannot check for revocations, since fewer than {} nodes have answered",
                       kAwaitedAnswerCount);
}

Task<> RevocationCache::run_periodic_refreshes() {
  while (true) {
    std::ignore = co_await refresh_revocations();
    co_await sleep_for(kRefreshInterval);
  }
}

Task<> RevocationCache::run_query(std::shared_ptr<Query> query) {
  std::vector<NodeEntry> nodes = transport_.list_nodes();
  const std::size_t informant_count = std::min(kMaxInformantCount, nodes.size());
  query->awaited_count = std::min(kAwaitedAnswerCount, informant_count);
  query->running_count = informant_count;
  for (std::size_t index = 0; index < informant_count; ++index) {
    if (index > 0 && index % kBatchSize == 0 && co_await query->ended.wait_for(kBatchTimeout)) break;
    std::swap(nodes[index], nodes[index + draw_random() % (nodes.size() - index)]);
    calls_.spawn(ask_node(nodes[index].name, query));
  }
}

Task<> RevocationCache::ask_node(std::string name, std::shared_ptr<Query> query) {
  const auto reply =
      co_await transport_.call(name, SyncFleetStateRequest{.known_digest = compute_revocations_digest(revocations_)});
  if (reply && reply->revocations) add_revocations(*reply->revocations);
  if (reply && query->awaited_count > 0) --query->awaited_count;
  if (query->awaited_count == 0) confirmed_time_ = std::max(confirmed_time_, query->start_time);
  if (--query->running_count == 0 || query->awaited_count == 0) query->ended.set_value({});
}

}  // namespace fhv
