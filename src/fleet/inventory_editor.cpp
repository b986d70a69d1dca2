#include "fleet/inventory_editor.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "base/try.h"
#include "fleet/fleet_broadcast.h"
#include "fleet/peer_drains.h"
#include "io/partial_effect.h"
#include "protocol/peer_drain.h"
#include "rpc/cluster.h"

namespace fhv {
namespace {

constexpr int kBallotRandomBits = 40;  // They keep the ballots of concurrent editors apart.
constexpr Duration kContentionTimeout = 30s;
constexpr Duration kMaxBackoff = 1s;
constexpr std::size_t kMaxListedCount = 16;
constexpr std::size_t kMinVoterCount = 3;  // No drain leaves fewer nodes.
constexpr std::size_t kInventorySampleSize = 3;

std::vector<std::string> list_voters(const PublishedInventory& inventory) {
  const std::set<std::string> non_voters(inventory.non_voters.begin(), inventory.non_voters.end());
  std::vector<std::string> names = list_entry_names(inventory.nodes);
  std::erase_if(names, [&](const std::string& name) { return non_voters.contains(name); });
  return names;
}

// True if the next edit would improve the voters of `inventory` in the way that update_voters states.
bool has_outdated_voters(const PublishedInventory& inventory, const NodeTable& nodes, const PeerDrains& drains) {
  const auto is_drained = [&](const std::string& name) { return drains.contains(name) && is_open(drains.at(name)); };
  const auto can_vote = [&](const std::string& name) {
    const NodeView* node = nodes.find_node(name);
    return node != nullptr && node->status && !has_drain(*node);
  };
  const auto has_returned = [&](const std::string& name) { return drains.contains(name) && can_vote(name); };
  if (std::ranges::any_of(inventory.non_voters, has_returned)) return true;
  const std::vector<std::string> voters = list_voters(inventory);
  const std::size_t remaining_count = voters.size() - std::ranges::count_if(voters, is_drained);
  const std::size_t candidate_count = std::ranges::count_if(inventory.nodes, can_vote, &NodeEntry::name);
  return candidate_count >= kMinVoterCount &&
         get_inventory_quorum(std::max(remaining_count, kMinVoterCount)) < get_inventory_quorum(voters.size());
}

Task<PublishedInventory> fetch_inventory(Transport& transport, const NodeTable& nodes) {
  PublishedInventory inventory;
  std::size_t request_count = 0;
  for (const NodeView& node : nodes) {
    if (!node.status) continue;
    auto later = co_await transport.call(node.entry.name, FetchInventoryRequest{inventory.version}, {.timeout = 2s});
    if (later && *later) inventory = std::move(**later);
    if (++request_count == kInventorySampleSize) break;
  }
  co_return inventory;
}

// A quorum promises a ballot before any voter accepts its edit. Ballot 0 changes no vote.
Task<bool> has_open_ballot(Transport& transport, const NodeTable& nodes, std::uint64_t base_version) {
  const VoteOnInventoryRequest request{.version = base_version + 1};
  std::vector<Task<Result<InventoryVoteReply>>> calls;
  for (const NodeView& node : nodes) {
    if (node.status) calls.push_back(transport.call(node.entry.name, request, make_broadcast_options(nodes.size())));
  }
  co_return std::ranges::any_of(co_await await_all(std::move(calls)), [&](const Result<InventoryVoteReply>& reply) {
    return reply && reply->vote.version >= request.version && reply->vote.promise > 0;
  });
}

class InventoryEditor {
 public:
  InventoryEditor(Transport& transport, InventoryChange change, bool ignores_missing_voters, ProposalCheck check)
      : transport_(transport),
        change_(std::move(change)),
        ignores_missing_voters_(ignores_missing_voters),
        check_(std::move(check)) {}

  Task<Result<PublishedInventory>> publish_change() {
    const Instant deadline = get_time() + kContentionTimeout;
    for (Duration backoff = 10ms;; backoff = std::min(2 * backoff, kMaxBackoff)) {
      Status status = co_await read_latest_version();
      if (status && std::ranges::count(base_.edit_ids, edit_id_) == 0) status = co_await run_ballot();
      if (std::ranges::count(base_.edit_ids, edit_id_) > 0) co_return base_;
      if (!status && (status.error().code != ErrorCode::busy || get_time() >= deadline)) {
        if (proposed_version_ <= base_.version) co_return std::unexpected(std::move(status.error()));
        co_return make_partial_failure(status.error(), "the next change of the inventory may still publish this one");
      }
      if (!status) co_await sleep_for(draw_jitter(backoff));
    }
  }

 private:
  struct Round {
    std::size_t granted_count = 0;
    std::size_t pending_count = 0;
    bool is_refused = false;
    InventoryVote highest_vote;
    Signal answered;
  };

  bool has_answered(const std::string& name) const { return replies_.contains(name) && replies_.at(name).has_value(); }

  std::vector<std::string> list_answering_names() const {
    std::vector<std::string> names;
    std::ranges::copy_if(std::views::keys(replies_), std::back_inserter(names),
                         [this](const std::string& name) { return has_answered(name); });
    return names;
  }

  // Sends the whole base to those of `replies` that have an earlier version.
  Task<> update_lagging_nodes(const FleetStateReplies& replies) {
    std::vector<std::string> names;
    for (const auto& [name, reply] : replies) {
      if (reply && reply->inventory_version < base_.version) names.push_back(name);
    }
    co_await broadcast_fleet_state(transport_, std::move(names), SyncFleetStateRequest{.inventory = base_});
  }

  // Every voter has answered the editor of the base, so one that has failed here may have started since.
  void discard_failures_if_below_quorum() {
    std::vector<std::string> names = list_voters(base_);
    const std::size_t quorum = get_inventory_quorum(names.size());
    if (std::erase_if(names, [this](const std::string& name) { return has_answered(name); }) >= quorum) return;
    for (const std::string& name : names) replies_.erase(name);
  }

  // A later version can list further nodes, which can have a later one still.
  Task<Status> read_latest_version() {
    std::erase_if(replies_, [](const auto& entry) { return entry.second.has_value(); });
    for (std::vector<std::string> names = list_entry_names(transport_.list_nodes());;
         names = list_entry_names(base_.nodes)) {
      std::erase_if(names, [this](const std::string& name) { return replies_.contains(name); });
      replies_.merge(co_await broadcast_fleet_state(transport_, std::move(names), SyncFleetStateRequest{}));
      const std::uint64_t known_version = base_.version;
      for (const auto& [name, reply] : replies_) {
        if (!reply || reply->inventory_version <= base_.version) continue;
        const auto later = co_await transport_.call(name, FetchInventoryRequest{base_.version});
        if (later && *later) base_ = **later;
      }
      if (base_.version == known_version) break;
      transport_.adopt_inventory(base_);
      discard_failures_if_below_quorum();
    }
    if (base_.version >= transport_.get_inventory_version()) co_return Status();
    if (!ignores_missing_voters_) {
      co_return make_error(ErrorCode::unreachable, "no node that answers has version {} of the inventory",
                           transport_.get_inventory_version());
    }
    base_ = {transport_.get_inventory_version(), transport_.list_nodes(), {}, {draw_id<InventoryEditId>()}};
    co_return Status();
  }

  // A node that is silent or draining would only weaken later quorums.
  Result<InventoryEdit> make_edit() const {
    FHV_TRY_VALUE(return, nodes, change_(base_));
    FHV_TRY(return, format_inventory({nodes}));
    InventoryEdit edit{edit_id_};
    std::map<std::string, NodeEntry> remaining;
    for (const NodeEntry& node : base_.nodes) remaining.emplace(node.name, node);
    std::vector<std::string> draining_names;
    for (const NodeEntry& node : nodes) {
      if (const auto previous = remaining.extract(node.name); !previous || previous.mapped() != node)
        edit.stored_nodes.push_back(node);
      if (!has_answered(node.name)) {
        edit.non_voters.push_back(node.name);
      } else if (replies_.at(node.name)->is_draining) {
        draining_names.push_back(node.name);
      }
    }
    std::ranges::copy(std::views::keys(remaining), std::back_inserter(edit.removed_names));
    if (edit.non_voters.size() == nodes.size())
      return make_error(ErrorCode::unreachable, "none of the {} nodes of the new inventory answers", nodes.size());
    if (nodes.size() - edit.non_voters.size() - draining_names.size() >=
        std::min(draining_names.size() + 1, kMinVoterCount))
      std::ranges::move(draining_names, std::back_inserter(edit.non_voters));
    return edit;
  }

  Task<> request_vote(std::string name, Task<Result<InventoryVoteReply>> call, Round& round) {
    Result<InventoryVoteReply> reply = co_await call;
    --round.pending_count;
    round.answered.notify_all();
    if (!reply || reply->node_name != name) co_return;
    highest_ballot_ = std::max(highest_ballot_, reply->vote.promise);
    round.is_refused |= !reply->is_granted;
    if (!reply->is_granted) co_return;
    ++round.granted_count;
    if (reply->vote.accepted_ballot > round.highest_vote.accepted_ballot) round.highest_vote = std::move(reply->vote);
  }

  // Yields the vote with the highest accepted ballot in a quorum.
  Task<Result<InventoryVote>> collect_votes(const std::vector<std::string>& voters, VoteOnInventoryRequest request) {
    Round round;
    const std::size_t quorum = get_inventory_quorum(voters.size());
    TaskScope calls;
    for (const std::string& name : voters) {
      if (!has_answered(name)) continue;
      ++round.pending_count;
      calls.spawn(request_vote(name, transport_.call(name, request, make_broadcast_options(voters.size())), round));
    }
    while (round.granted_count < quorum && round.pending_count > 0) co_await round.answered.wait();
    if (round.granted_count >= quorum) co_return std::move(round.highest_vote);
    if (round.is_refused) co_return make_error(ErrorCode::busy, "other commands keep changing the inventory");
    co_return make_quorum_error(voters, round.granted_count);
  }

  std::unexpected<Error> make_quorum_error(const std::vector<std::string>& voters, std::size_t answer_count) const {
    std::vector<std::string> missing_names = voters;
    std::erase_if(missing_names, [this](const std::string& name) { return has_answered(name); });
    missing_names.resize(std::min(missing_names.size(), kMaxListedCount));
    return make_error(
        ErrorCode::unreachable,
        "a change of the inventory needs {} of its {} voters, but {} answered: start the others ({}), or run "
        "'fhv cluster publish --force' if they never run again",
        get_inventory_quorum(voters.size()), voters.size(), answer_count, fmt::join(missing_names, ", "));
  }

  // Success means that a version was published, possibly with the edit of an earlier ballot.
  Task<Status> run_ballot() {
    std::vector<std::string> voters =
        base_.version == 0 ? list_entry_names(transport_.list_nodes()) : list_voters(base_);
    if (ignores_missing_voters_) voters = list_answering_names();
    FHV_TRY_VALUE(co_return, own_edit, make_edit());
    co_await update_lagging_nodes(replies_);
    // A ballot that cannot succeed must leave no promise, which complete_pending_edit would have to resolve.
    const std::size_t answer_count =
        std::ranges::count_if(voters, [this](const auto& name) { return has_answered(name); });
    if (answer_count < get_inventory_quorum(voters.size())) co_return make_quorum_error(voters, answer_count);
    highest_ballot_ =
        ((highest_ballot_ >> kBallotRandomBits) + 1) << kBallotRandomBits | draw_random() >> (64 - kBallotRandomBits);
    VoteOnInventoryRequest request{base_.version + 1, highest_ballot_};
    FHV_TRY_VALUE(co_return, vote, co_await collect_votes(voters, request));
    if (!vote.accepted_edit && check_) FHV_TRY(co_return, co_await check_());
    request.edit = vote.accepted_edit.value_or(own_edit);
    if (request.edit->id == edit_id_) proposed_version_ = request.version;
    FHV_TRY(co_return, co_await collect_votes(voters, request));
    co_await announce_edit(*request.edit);
    co_return Status();
  }

  // The nodes that miss this fetch the version from others.
  Task<> announce_edit(InventoryEdit edit) {
    const ApplyInventoryEditRequest request{get_last_edit_id(base_), edit};
    base_ = apply_edit(std::move(base_), edit);
    const FleetStateReplies replies = co_await broadcast_fleet_state(transport_, list_answering_names(), request);
    co_await update_lagging_nodes(replies);
    transport_.adopt_inventory(base_);
  }

  Transport& transport_;
  const InventoryChange change_;
  const bool ignores_missing_voters_;
  const ProposalCheck check_;
  const InventoryEditId edit_id_ = draw_id<InventoryEditId>();
  PublishedInventory base_;
  FleetStateReplies replies_;  // A node that has failed is asked again only if a later version's quorum needs it.
  std::uint64_t highest_ballot_ = 0;
  std::uint64_t proposed_version_ = 0;  // The last one for which a voter may have accepted this editor's edit.
};

}  // namespace

std::size_t get_inventory_quorum(std::size_t voter_count) {
  const std::size_t lost_vote_count = std::max<std::size_t>(voter_count / 10, 1);
  return std::clamp<std::size_t>((voter_count + lost_vote_count) / 2 + 1, 1, std::max<std::size_t>(voter_count, 1));
}

Task<Result<PublishedInventory>> publish_inventory(Transport& transport, InventoryChange change,
                                                   bool ignores_missing_voters, ProposalCheck check) {
  InventoryEditor editor(transport, std::move(change), ignores_missing_voters, std::move(check));
  co_return co_await editor.publish_change();
}

Task<Status> complete_pending_edit(Transport& transport, const NodeTable& nodes, std::set<std::string> node_names) {
  if (node_names.empty() || transport.get_inventory_version() == 0) co_return Status();
  // A completed removal leaves no open ballot, and `transport` may lack its version.
  Result<PublishedInventory> published = co_await fetch_inventory(transport, nodes);
  if (published->version < transport.get_inventory_version())
    published = PublishedInventory{transport.get_inventory_version(), transport.list_nodes()};
  if (co_await has_open_ballot(transport, nodes, published->version))
    published = co_await publish_inventory(transport, [](const PublishedInventory& base) { return base.nodes; });
  if (!published) {
    co_return make_error(published.error().code == ErrorCode::unreachable ? ErrorCode::unreachable : ErrorCode::busy,
                         "an interrupted change of the inventory may remove node '{}', and must be completed first: {}",
                         *node_names.begin(), published.error().message);
  }
  for (const NodeEntry& node : published->nodes) node_names.erase(node.name);
  if (node_names.empty()) co_return Status();
  co_return make_error(ErrorCode::io_error,
                       "another command has removed {}, so version {} of the inventory lacks it; "
                       "'fhv cluster add-node' lists a node again",
                       fmt::join(node_names, ", "), published->version);
}

Task<Status> update_voters(Transport& transport, NodeTable nodes) {
  co_await fetch_drain_tables(transport, nodes);
  const PeerDrains drains = list_latest_drains(nodes);
  if (drains.empty() || !has_outdated_voters(co_await fetch_inventory(transport, nodes), nodes, drains))
    co_return Status();
  bool is_outdated = true;
  const Result<PublishedInventory> published =
      co_await publish_inventory(transport, [&](const PublishedInventory& base) -> Result<std::vector<NodeEntry>> {
        is_outdated = has_outdated_voters(base, nodes, drains);
        if (is_outdated) return base.nodes;
        return make_error(ErrorCode::wrong_state, "another process has updated the voters");
      });
  if (published || !is_outdated) co_return Status();
  co_return make_error(published.error().code == ErrorCode::unreachable ? ErrorCode::unreachable : ErrorCode::busy,
                       "the voters of the inventory cannot be updated: {}", published.error().message);
}

}  // namespace fhv
