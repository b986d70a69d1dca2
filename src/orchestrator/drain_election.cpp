#include "orchestrator/drain_election.h"

#include "protocol/drain_bid_messages.h"

namespace fhv {
namespace {

constexpr Duration kBidInterval = kDrainBidLifetime / 3;
constexpr Duration kProgressTimeout = 5s;
constexpr std::uint64_t kCommandBit = std::uint64_t{1} << 63;

}  // namespace

void DrainElection::set_draining_nodes(const std::set<std::string>& node_names) {
  std::erase_if(nodes_, [&](const auto& entry) { return !node_names.contains(entry.first); });
  for (const std::string& name : node_names) {
    const auto [entry, is_new] = nodes_.try_emplace(name);
    if (!is_new) continue;
    if (bid_ == 0) bid_ = draw_random() / 2 | (is_command_ ? kCommandBit : 0);
    record_progress();
    entry->second.bids.spawn(run_bids(name, entry->second));
  }
}

// A command must see for itself why its volumes are blocked.
bool DrainElection::is_outbid(const std::string& node_name) const {
  const auto node = nodes_.find(node_name);
  return !is_command_ && node != nodes_.end() && get_time() < node->second.outbid_until;
}

Task<> DrainElection::run_bids(std::string node_name, Node& node) {
  for (;; co_await sleep_for(kBidInterval)) {
    const DrainBidRequest request{get_time() < progress_time_ + kProgressTimeout ? bid_ : 0};
    const Result<DrainBidReply> reply = co_await transport_.call(node_name, request);
    node.outbid_until = reply && reply->highest_bid > bid_ ? get_time() + kDrainBidLifetime : Instant::min();
  }
}

}  // namespace fhv
