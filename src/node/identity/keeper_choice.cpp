#include "node/identity/keeper_choice.h"

#include "node/node_context.h"
#include "placement/topology.h"
#include "protocol/keeper_limits.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxFailedProbeCount = 24, kMaxFailedProbesPerRack = 12;
// With this many, one keeper is neither a volume's other copy nor in its witness's rack, and so can be its recorder.
constexpr std::size_t kKeeperCountWithRecorder = kMaxKeepersPerRack + 2;
constexpr CallOptions kProbeCall{.timeout = 1s};

class KeeperChoice {
 public:
  KeeperChoice(NodeContext& node, KeeperSet fit_set)
      : node_(node),
        entries_(node.transport.list_nodes()),
        topology_(entries_),
        fit_keepers_(std::move(fit_set.keepers)) {
    for (const KeeperEpoch& epoch : fit_set.epochs) epochs_[epoch.node] = epoch.number;
  }

  Task<> add_keepers() {
    std::vector<std::string> candidates = list_candidates();
    while (true) {
      std::vector<Task<std::optional<Member>>> probes;
      for (std::size_t rack_limit = 1; rack_limit <= node_.options.max_keeper_count; ++rack_limit) {
        std::erase_if(candidates, [&](const std::string& name) {
          if (!can_add_name(name, rack_limit)) return false;
          if (!can_probe(name) && !find_fit_keeper(name)) return true;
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
      survivor_count = std::min(
          survivor_count, keepers_.size() - (can_rack_fail(keeper.name) ? count_in_rack(names_, keeper.name) : 1));
    }
    KeeperSet set{keepers_,
                  static_cast<std::uint32_t>(std::min(get_max_write_quorum(keepers_.size()), survivor_count))};
    std::ranges::sort(set.keepers, {}, &Member::name);
    for (const Member& keeper : set.keepers) {
      if (const auto epoch = epochs_.find(keeper.id); epoch != epochs_.end() && epoch->second != 0)
        set.epochs.push_back({keeper.id, epoch->second});
    }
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
    if (has_answered && !node_.disk_check.is_drained(name)) {
      epochs_[reply->node.id] = reply->epoch;
      co_return Member{.id = reply->node.id, .name = std::move(name)};
    }
    if (!is_discovery) failed_names_.push_back(std::move(name));
    co_return std::nullopt;
  }

  // A failover skips its recorder only if it knows that every possible one is drained.
  bool needs_every_drain() const { return std::max(keepers_.size(), fit_keepers_.size()) < kKeeperCountWithRecorder; }

  // The order differs between nodes, so that each is the keeper of only a few others.
  std::vector<std::string> list_candidates() const {
    std::vector<std::tuple<bool, std::size_t, std::string_view>> ranks;
    ranks.reserve(entries_.size());
    for (const NodeEntry& entry : entries_) {
      if (node_.disk_check.get_drains().is_drained(entry.name)) continue;
      ranks.emplace_back(needs_every_drain() && node_.disk_check.is_drained(entry.name),
                         std::hash<std::string>{}(node_.self.name + "/" + entry.name), entry.name);
    }
    std::ranges::sort(ranks);
    std::vector<std::string> names;
    names.reserve(ranks.size());
    for (const auto& rank : ranks) names.emplace_back(std::get<std::string_view>(rank));
    return names;
  }

  // True if the node's volumes must outlast the failure of the rack of `name`.
  bool can_rack_fail(const std::string& name) const {
    return topology_.get_rack_count() >= 3 && !topology_.is_same_failure_domain(name, node_.self.name);
  }

  std::size_t count_in_rack(const std::vector<std::string>& names, const std::string& name) const {
    return std::ranges::count_if(
        names, [&](const std::string& other) { return topology_.get_proximity(name, other) >= Proximity::same_rack; });
  }

  bool can_probe(const std::string& name) const {
    return failed_names_.size() < kMaxFailedProbeCount && count_in_rack(failed_names_, name) < kMaxFailedProbesPerRack;
  }

  bool can_add_name(const std::string& name, std::size_t rack_limit) const {
    const auto shares_host = [&](const std::string& other) { return topology_.is_same_host(name, other); };
    return names_.size() < node_.options.max_keeper_count && !shares_host(node_.self.name) &&
           (rack_limit <= kMaxKeepersPerRack || !can_rack_fail(name)) && std::ranges::none_of(names_, shares_host) &&
           count_in_rack(names_, name) < rack_limit;
  }

  NodeContext& node_;
  const std::vector<NodeEntry> entries_;
  const Topology topology_;
  const std::vector<Member> fit_keepers_;
  std::map<NodeId, std::uint64_t> epochs_;
  std::vector<std::string> failed_names_;
  std::vector<Member> keepers_;
  std::vector<std::string> names_;  // Of `keepers_`, and of the candidates that are being probed.
};

}  // namespace

std::uint64_t KeeperSet::get_epoch(NodeId keeper) const {
  const auto epoch = std::ranges::find(epochs, keeper, &KeeperEpoch::node);
  return epoch == epochs.end() ? 0 : epoch->number;
}

Task<KeeperSet> choose_keepers(NodeContext& node, KeeperSet fit_set) {
  KeeperChoice choice(node, std::move(fit_set));
  co_await choice.add_keepers();
  co_return choice.make_set();
}

}  // namespace fhv
