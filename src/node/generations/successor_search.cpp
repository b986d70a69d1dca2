#include "node/generations/successor_search.h"

namespace fhv {
namespace {

constexpr Duration kBatchDelay = 20ms;
constexpr CallOptions kScanCall{.timeout = 2s};

}  // namespace

Task<std::optional<std::string>> SuccessorSearch::find_holder(VolumeId volume, Generation generation) {
  if (!next_round_) next_round_ = std::make_shared<Round>();
  const std::shared_ptr<Round> round = next_round_;
  const LatestRecord& latest = round->records[volume];
  if (scope_.is_empty()) scope_.spawn(run_rounds());
  co_await round->finished;
  co_return latest.generation > generation ? std::optional(latest.node_name) : std::nullopt;
}

Task<> SuccessorSearch::run_rounds() {
  while (next_round_) {
    co_await sleep_for(kBatchDelay);
    const std::shared_ptr<Round> round = std::exchange(next_round_, nullptr);
    ScanRequest request{.confirms_authority = false};
    for (const auto& [volume, latest] : round->records) request.volumes.push_back(volume);
    std::vector<Task<Result<ScanReply>>> calls;
    for (const NodeEntry& entry : transport_.list_nodes())
      calls.push_back(transport_.call(entry.name, request, kScanCall));
    for (Task<Result<ScanReply>>& call : calls) {
      const Result<ScanReply> reply = co_await call;
      if (!reply || is_banned_(reply->node.node.id)) continue;
      for (const VolumeStatus& status : reply->volumes) {
        LatestRecord& latest = round->records[status.configuration.volume];
        if (status.configuration.generation > latest.generation)
          latest = {status.configuration.generation, status.node.name};
      }
    }
    round->finished.set_value({});
  }
}

}  // namespace fhv
