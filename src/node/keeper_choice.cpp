#include "node/keeper_choice.h"

#include "node/node_context.h"
#include "placement/topology.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxKeepersPerRack = 2;
constexpr std::size_t kMaxFailedProbeCount = 12;
constexpr CallOptions kProbeCall{.timeout = 1s};

class KeeperChoice {
 public:
  explicit KeeperChoice(NodeContext& node) : node_(node), entries_(node.transport.list_nodes()), topology_(entries_) {}

  void retain_keeper(Member keeper) {
    if (!topology_.find_location(keeper.name) || !can_add_name(keeper.name, kMaxKeepersPerRack)) return;
    names_.push_back(keeper.name);
    keepers_.push_back(std::move(keeper));
  }

  Task<> add_keepers() {
    if (keepers_.size() == node_.options.max_keeper_count) co_return;
    std::vector<std::string> candidates = list_candidates();
    for (std::size_t failed_count = 0; failed_count < kMaxFailedProbeCount;) {
      std::vector<std::pair<std::string, Task<Result<KeepPositionReply>>>> probes;
      for (std::size_t rack_limit = 1; rack_limit <= kMaxKeepersPerRack; ++rack_limit) {
        std::erase_if(candidates, [&](const std::string& name) {
          if (!can_add_name(name, rack_limit)) return false;
          names_.push_back(name);
          probes.emplace_back(name, node_.transport.call(name, KeepPositionRequest{.sender = node_.self}, kProbeCall));
          return true;
        });
      }
      if (probes.empty()) co_return;
      for (auto& [name, probe] : probes) {
        const Result<KeepPositionReply> reply = co_await probe;
        const bool has_answered = reply && reply->node.name == name && !node_.is_banned(reply->node.id);
        if (has_answered) node_.disk_check.record_drain_state(name, reply->is_draining);
        failed_count += has_answered ? 0 : 1;
        if (has_answered && !reply->is_draining) {
          keepers_.push_back({.id = reply->node.id, .name = name});
        } else {
          std::erase(names_, name);
        }
      }
    }
  }

  KeeperSet make_set() const {
    std::size_t survivor_count = keepers_.size();
    for (const Member& keeper : keepers_) {
      const bool shares_own_rack = topology_.is_same_failure_domain(keeper.name, node_.self.name);
      survivor_count = std::min(survivor_count, keepers_.size() - (shares_own_rack ? 1 : count_in_domain(keeper.name)));
    }
    KeeperSet set{keepers_, static_cast<std::uint32_t>(std::min((keepers_.size() + 1) / 2, survivor_count))};
    std::ranges::sort(set.keepers, {}, &Member::name);
    return set;
  }

 private:
  // The order differs between nodes, so that each is the keeper of only a few others.
  std::vector<std::string> list_candidates() const {
    std::vector<std::tuple<bool, std::size_t, std::string_view>> ranks;
    ranks.reserve(entries_.size());
    for (const NodeEntry& entry : entries_) {
      ranks.emplace_back(node_.disk_check.is_drained(entry.name),
                         std::hash<std::string>{}(node_.self.name + "/" + entry.name), entry.name);
    }
    std::ranges::sort(ranks);
    std::vector<std::string> names;
    names.reserve(ranks.size());
    for (const auto& rank : ranks) names.emplace_back(std::get<std::string_view>(rank));
    return names;
  }

  std::size_t count_in_domain(const std::string& name) const {
    return std::ranges::count_if(
        names_, [&](const std::string& other) { return topology_.is_same_failure_domain(name, other); });
  }

  bool can_add_name(const std::string& name, std::size_t rack_limit) const {
    const auto shares_host = [&](const std::string& other) { return topology_.is_same_host(name, other); };
    return names_.size() < node_.options.max_keeper_count && !shares_host(node_.self.name) &&
           std::ranges::none_of(names_, shares_host) && count_in_domain(name) < rack_limit;
  }

  NodeContext& node_;
  const std::vector<NodeEntry> entries_;
  const Topology topology_;
  std::vector<Member> keepers_;
  std::vector<std::string> names_;  // Of `keepers_`, and of the candidates that are being probed.
};

}  // namespace

Task<KeeperSet> choose_keepers(NodeContext& node, std::vector<Member> retained) {
  KeeperChoice choice(node);
  for (Member& keeper : retained) choice.retain_keeper(std::move(keeper));
  co_await choice.add_keepers();
  co_return choice.make_set();
}

}  // namespace fhv
