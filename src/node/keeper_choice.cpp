#include "node/keeper_choice.h"

#include "node/node_context.h"
#include "placement/topology.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxKeepersPerRack = 2;
constexpr std::size_t kMaxFailedProbeCount = 12;
// With this many, one keeper is neither a volume's other copy nor in its witness's rack, and so can be its recorder.
constexpr std::size_t kKeeperCountWithRecorder = kMaxKeepersPerRack + 2;
constexpr CallOptions kProbeCall{.timeout = 1s};

class KeeperChoice {
 public:
  KeeperChoice(NodeContext& node, std::vector<Member> fit_keepers)
      : node_(node), entries_(node.transport.list_nodes()), topology_(entries_), fit_keepers_(std::move(fit_keepers)) {}

  Task<> add_keepers() {
    std::vector<std::string> candidates = list_candidates();
    while (true) {
      std::vector<Task<std::optional<Member>>> probes;
      for (std::size_t rack_limit = 1; rack_limit <= kMaxKeepersPerRack; ++rack_limit) {
        std::erase_if(candidates, [&](const std::string& name) {
          if (!can_add_name(name, rack_limit)) return false;
          if (failed_count_ >= kMaxFailedProbeCount && !find_fit_keeper(name)) return true;
          names_.push_back(name);
          probes.push_back(probe_candidate(name));
          return true;
        });
      }
      if (probes.empty()) co_return;
      names_.resize(keepers_.size());
      for (std::optional<Member>& keeper : co_await await_all(std::move(probes))) {
        if (!keeper) continue;
        names_.push_back(keeper->name);
        keepers_.push_back(std::move(*keeper));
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
  std::optional<Member> find_fit_keeper(const std::string& name) const {
    const auto keeper = std::ranges::find(fit_keepers_, name, &Member::name);
    return keeper == fit_keepers_.end() ? std::nullopt : std::optional(*keeper);
  }

  Task<std::optional<Member>> probe_candidate(std::string name) {
    if (std::optional<Member> keeper = find_fit_keeper(name)) co_return keeper;
    const Result<KeepPositionReply> reply =
        co_await node_.transport.call(name, KeepPositionRequest{.sender = node_.self}, kProbeCall);
    const bool has_answered = reply && reply->node.name == name && !node_.is_banned(reply->node.id);
    const bool is_discovery = has_answered && needs_every_drain() && !node_.disk_check.is_drained(name);
    if (has_answered) node_.disk_check.record_drain_state(name, reply->is_draining);
    if (has_answered && !reply->is_draining) co_return Member{.id = reply->node.id, .name = std::move(name)};
    failed_count_ += is_discovery ? 0 : 1;
    co_return std::nullopt;
  }

  // A failover skips its recorder only if it knows that every possible one is drained.
  bool needs_every_drain() const { return std::max(keepers_.size(), fit_keepers_.size()) < kKeeperCountWithRecorder; }

  // The order differs between nodes, so that each is the keeper of only a few others. Of two racks, the node's own is
  // first, so that its failovers outlast the other.
  std::vector<std::string> list_candidates() const {
    std::vector<std::tuple<bool, bool, std::size_t, std::string_view>> ranks;
    ranks.reserve(entries_.size());
    for (const NodeEntry& entry : entries_) {
      const bool is_in_second_rack = topology_.get_rack_count() == 2 &&
                                     topology_.get_proximity(entry.name, node_.self.name) == Proximity::different_racks;
      ranks.emplace_back(needs_every_drain() && node_.disk_check.is_drained(entry.name), is_in_second_rack,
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
  const std::vector<Member> fit_keepers_;
  std::size_t failed_count_ = 0;
  std::vector<Member> keepers_;
  std::vector<std::string> names_;  // Of `keepers_`, and of the candidates that are being probed.
};

}  // namespace

Task<KeeperSet> choose_keepers(NodeContext& node, std::vector<Member> fit_keepers) {
  KeeperChoice choice(node, std::move(fit_keepers));
  co_await choice.add_keepers();
  co_return choice.make_set();
}

}  // namespace fhv
