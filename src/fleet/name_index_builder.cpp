// A rebuild is a Paxos ballot among the registrars of each roster that may be in use. If those lack a quorum, or there
// is none, the whole fleet takes their place: one member of every claim has then either promised first, and refuses
// the claim, or shows it in the scan.

#include "fleet/name_index_builder.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/log.h"
#include "base/try.h"
#include "fleet/scan.h"
#include "io/timeouts.h"
#include "ownership/shards.h"
#include "placement/registrars.h"

namespace fhv {
namespace {

constexpr int kEpochRandomBits = 36;  // They keep the epochs of concurrent builders apart.
constexpr std::size_t kMemberCount = 3;
constexpr std::uint32_t kPagesPerRequest = 256;
constexpr std::uint64_t kSmallFleetRoleCount = 20'000;  // Up to this many roles, one request carries all entries.
constexpr Duration kStepTimeout = 3s;
constexpr Duration kTimeoutPerNode = 2ms;  // This process's share of each new connection.
constexpr CallOptions kEntryCall{.timeout = 15s};

std::vector<std::string> list_names(const std::vector<Member>& members) {
  const auto names = std::views::transform(members, &Member::name);
  return {names.begin(), names.end()};
}

std::vector<Member> list_capable_nodes(const NodeTable& nodes) {
  std::vector<Member> members;
  for (const NodeView& node : nodes) {
    if (node.status && node.status->name_index && !has_hung_disk(*node.status)) members.push_back(node.status->node);
  }
  return members;
}

// True if every majority of `roster` includes one of `participants`, so that those have all of its entries.
bool has_all_entries(const NameRoster& roster, const std::vector<Member>& participants) {
  const std::size_t count = std::ranges::count_if(roster.registrars, [&](const Member& registrar) {
    return std::ranges::count(participants, registrar.id, &Member::id) > 0;
  });
  return 2 * count >= roster.registrars.size();
}

// Returns the nodes of the inventory and of `rosters` that are not among `participants`, unless those have every
// record that still exists or, like a creator's query, one record of every volume (R16).
std::set<std::string> list_blocking_nodes(const NodeTable& nodes, const std::vector<NameRoster>& rosters,
                                          const std::vector<Member>& participants) {
  std::set<std::string> missing_names;
  for (const NodeView& node : nodes) missing_names.insert(node.entry.name);
  for (const NameRoster& roster : rosters) {
    for (const Member& registrar : roster.registrars) missing_names.insert(registrar.name);
  }
  std::size_t lost_record_count = nodes.count_removed_nodes() > 0 ? 1 : 0;
  for (const Member& participant : participants) {
    missing_names.erase(participant.name);
    const NodeStatus* status = nodes.find_status(participant);
    if (status == nullptr || status->may_lack_records) lost_record_count = 1;
  }
  // A volume can have lost more records than that. Only its entry then shows that it exists on the missing nodes.
  const bool keeps_entries =
      std::ranges::all_of(rosters, [&](const NameRoster& roster) { return has_all_entries(roster, participants); });
  if (keeps_entries && missing_names.size() + lost_record_count < kMemberCount) return {};
  for (const std::string& name : nodes.list_vacant_names()) missing_names.erase(name);
  return missing_names;
}

std::unexpected<Error> make_unreachable_error(const std::set<std::string>& node_names) {
  constexpr std::size_t kMaxListedCount = 16;
  std::vector<std::string> names(node_names.begin(), node_names.end());
  if (names.size() > kMaxListedCount) {
    names.resize(kMaxListedCount);
    names.push_back(fmt::format("and {} more", node_names.size() - kMaxListedCount));
  }
  return make_error(ErrorCode::unreachable,
                    "the name index lacks a majority of its registrars, and cannot be rebuilt without the nodes {}: "
                    "start or retire them",
                    fmt::join(names, ", "));
}

class IndexBuilder {
 public:
  IndexBuilder(Transport& transport, NodeTable nodes, NameRoster current, std::vector<Member> registrars)
      : transport_(transport), nodes_(std::move(nodes)), chosen_(std::move(current)) {
    const NameEpoch counter = (nodes_.get_name_index_status().promise >> kEpochRandomBits) + 1;
    next_ = {counter << kEpochRandomBits | draw_random() >> (64 - kEpochRandomBits), std::move(registrars)};
  }

  Task<Result<NameRoster>> rebuild_index(std::vector<NameEntry> scanned_entries) {
    TaskScope heartbeat;
    heartbeat.spawn(send_heartbeats());
    FHV_TRY(co_return, co_await collect_promises());
    if (!has_quorums()) {
      uses_fleet_ = true;
      FHV_TRY(co_return, check_participants());
    }
    if (uses_fleet_ || !has_majority_in_listed_boots())
      std::ranges::move(co_await scan_entries(), std::back_inserter(scanned_entries));
    FHV_TRY(co_return, check_participants());
    std::uint64_t role_count = scanned_entries.size();
    for (const NodeView& node : nodes_) role_count += node.status ? count_roles(*node.status) : 0;
    const std::uint32_t page_count = role_count <= kSmallFleetRoleCount ? kNamePageCount : kPagesPerRequest;
    for (std::uint32_t page = 0; page < kNamePageCount; page += page_count)
      FHV_TRY(co_return, co_await copy_entries(page, page + page_count, scanned_entries));
    FHV_TRY(co_return, co_await send_step(list_names(participants_), {RebuildStep::propose, next_}));
    FHV_TRY(co_return, check_participants());
    heartbeat.cancel();
    log_message(LogLevel::debug, "the name index has epoch {:x} and the registrars {}", next_.epoch,
                fmt::join(list_names(next_.registrars), ", "));
    std::vector<Task<Result<NameIndexReply>>> announcements;
    announcements.reserve(participants_.size());
    for (const Member& node : participants_)
      announcements.push_back(transport_.call(node.name, QueryNamesRequest{next_}, get_step_options()));
    co_await await_all(std::move(announcements));
    co_return next_;
  }

 private:
  CallOptions get_step_options() const {
    return {.timeout = kStepTimeout + static_cast<std::int64_t>(nodes_.size()) * kTimeoutPerNode};
  }

  Task<> send_heartbeats() {
    while (true) {
      co_await sleep_for(kBuilderHeartbeatInterval);
      for (const Member& registrar : next_.registrars)
        std::ignore = transport_.start_request(registrar.name, RebuildNamesRequest{.roster = {next_.epoch}});
    }
  }

  // Yields the granted replies. A participant that fails, or has restarted since its promise, is one no longer.
  Task<Result<std::vector<NameIndexReply>>> send_step(std::vector<std::string> node_names,
                                                      RebuildNamesRequest request) {
    request.roster.epoch = next_.epoch;
    const bool carries_entries = request.step == RebuildStep::read || request.step == RebuildStep::load;
    std::vector<Task<Result<NameIndexReply>>> calls;
    calls.reserve(node_names.size());
    for (const std::string& name : node_names)
      calls.push_back(transport_.call(name, request, carries_entries ? kEntryCall : get_step_options()));
    std::vector<NameIndexReply> replies;
    for (std::size_t index = 0; index < calls.size(); ++index) {
      Result<NameIndexReply> reply = co_await calls[index];
      if (reply && !reply->is_granted) co_return make_error(ErrorCode::busy, "the name index is being rebuilt");
      std::erase_if(participants_, [&](const Member& participant) {
        return participant.name == node_names[index] && (!reply || reply->node != participant);
      });
      if (reply && reply->node.name == node_names[index]) replies.push_back(std::move(*reply));
    }
    co_return replies;
  }

  // Also asks the registrars that the inventory lacks.
  Task<Status> collect_promises() {
    std::set<std::string> asked_names;
    for (std::vector<std::string> names = list_names(list_capable_nodes(nodes_)); !names.empty();) {
      FHV_TRY_VALUE(co_return, replies, co_await send_step(std::exchange(names, {}), {}));
      for (NameIndexReply& reply : replies) {
        participants_.push_back(reply.node);
        if (reply.is_rolled_back) rolled_back_ids_.insert(reply.node.id);
        if (reply.record.chosen.epoch > chosen_.epoch) chosen_ = reply.record.chosen;
        for (NameRoster& proposal : reply.record.proposals) proposals_.emplace(proposal.epoch, std::move(proposal));
      }
      for (const NameRoster& roster : list_predecessors()) {
        for (const Member& registrar : roster.registrars) {
          if (nodes_.find_node(registrar.name) == nullptr && asked_names.insert(registrar.name).second)
            names.push_back(registrar.name);
        }
      }
    }
    co_return Status();
  }

  // The rosters that may have accepted an update which no later one holds. The first has the epoch 0 if none is chosen.
  std::vector<NameRoster> list_predecessors() const {
    std::vector<NameRoster> rosters{chosen_};
    for (auto entry = proposals_.upper_bound(chosen_.epoch); entry != proposals_.end(); ++entry)
      rosters.push_back(entry->second);
    return rosters;
  }

  // A quorum and a scan each tolerate one old disk, so further ones prove nothing (R28).
  std::vector<Member> list_credible_participants() const {
    std::vector<Member> credible = participants_;
    std::erase_if(credible, [&](const Member& participant) {
      return rolled_back_ids_.contains(participant.id) && participant.id != *rolled_back_ids_.begin();
    });
    return credible;
  }

  bool has_quorums() const {
    const std::vector<Member> credible = list_credible_participants();
    return std::ranges::all_of(list_predecessors(),
                               [&](const NameRoster& roster) { return has_quorum(roster, credible); });
  }

  Status check_participants() const {
    for (const Member& registrar : next_.registrars) {
      if (std::ranges::count(participants_, registrar) == 0)
        return make_error(ErrorCode::busy, "node '{}' failed during a rebuild of the name index", registrar.name);
    }
    if (!uses_fleet_ && !has_quorums())
      return make_error(ErrorCode::busy, "the name index lost the majority of its registrars during a rebuild");
    if (!uses_fleet_) return {};
    std::set<std::string> blocking_names =
        list_blocking_nodes(nodes_, list_predecessors(), list_credible_participants());
    for (const Member& participant : participants_) blocking_names.erase(participant.name);
    return blocking_names.empty() ? Status() : make_unreachable_error(blocking_names);
  }

  // Otherwise each registrar that had an entry may have returned with an old disk, one after the other.
  bool has_majority_in_listed_boots() const {
    const std::size_t count = std::ranges::count_if(
        chosen_.registrars, [&](const Member& registrar) { return std::ranges::count(participants_, registrar) > 0; });
    return 2 * count > chosen_.registrars.size();
  }

  Task<std::vector<NameEntry>> scan_entries() {
    const std::vector<std::string> skipped_names = nodes_.list_unreachable();
    FleetView view = co_await scan_fleet(
        transport_, {.skipped_nodes = {skipped_names.begin(), skipped_names.end()}, .includes_archived = true});
    nodes_ = std::move(view.nodes);
    std::erase_if(participants_, [&](const Member& participant) {
      const NodeStatus* status = nodes_.find_status(participant);
      return status == nullptr || status->node != participant;
    });
    co_return list_name_entries(view, /*includes_unknown=*/uses_fleet_);
  }

  // Most registrars have the same entries, so only one of those sends them, and none of those receives them.
  Task<Status> copy_entries(std::uint32_t first_page, std::uint32_t end_page,
                            const std::vector<NameEntry>& scanned_entries) {
    std::set<std::string> source_names;
    for (const NameRoster& roster : list_predecessors()) {
      for (const Member& registrar : roster.registrars) {
        if (std::ranges::count(participants_, registrar.id, &Member::id) > 0) source_names.insert(registrar.name);
      }
    }
    RebuildNamesRequest request{.step = RebuildStep::read, .first_page = first_page, .end_page = end_page};
    std::vector<NameIndexReply> reads;
    while (!source_names.empty()) {
      std::vector<std::string> names(source_names.begin(), reads.empty() ? ++source_names.begin() : source_names.end());
      for (const std::string& name : names) source_names.erase(name);
      FHV_TRY_VALUE(co_return, replies, co_await send_step(std::move(names), request));
      std::ranges::move(replies, std::back_inserter(reads));
      if (!reads.empty()) request.known_digest = reads.front().digest;
    }
    FHV_TRY(co_return, check_participants());

    NameEntries merged;
    for (const NameIndexReply& read : reads) merge_entries(merged, read.entries);
    for (const NameEntry& entry : scanned_entries) {
      const std::uint32_t page = get_name_page(entry.volume);
      if (page >= first_page && page < end_page && (entry.state != NameState::deleted || merged.contains(entry.volume)))
        merge_entries(merged, {entry});
    }
    request.step = RebuildStep::load;
    std::ranges::move(std::views::values(merged), std::back_inserter(request.entries));
    std::vector<std::string> destination_names = list_names(next_.registrars);
    if (!reads.empty() && reads.front().entries == request.entries) {
      for (const NameIndexReply& read : reads) {
        if (read.digest == request.known_digest) std::erase(destination_names, read.node.name);
      }
    }
    FHV_TRY(co_return, co_await send_step(std::move(destination_names), std::move(request)));
    co_return check_participants();
  }

  Transport& transport_;
  NodeTable nodes_;
  NameRoster chosen_;
  std::map<NameEpoch, NameRoster> proposals_;
  NameRoster next_;
  std::vector<Member> participants_;  // They have granted every step that they were sent, in one boot.
  std::set<NodeId> rolled_back_ids_;
  bool uses_fleet_ = false;
};

std::size_t count_racks(const NodeTable& nodes, const std::vector<Member>& members) {
  std::set<std::string_view> racks;
  for (const Member& member : members) {
    if (const NodeView* node = nodes.find_node(member.name)) racks.insert(node->entry.rack);
  }
  return racks.size();
}

// An outage must not leave the index on fewer hosts or racks, where the next one could take its majority.
bool is_improvement(const NodeTable& nodes, const NameRoster& current, const std::vector<Member>& registrars,
                    const NameIndexUpdate& update) {
  const auto is_awaited = [&](const Member& registrar) { return update.awaited_names.contains(registrar.name); };
  std::vector<Member> remaining = current.registrars;
  const std::set<std::string> vacant_names = nodes.list_vacant_names();
  std::erase_if(remaining, [&](const Member& registrar) { return vacant_names.contains(registrar.name); });
  if (registrars == current.registrars || std::ranges::any_of(remaining, is_awaited)) return false;
  const auto is_answering = [&](const Member& registrar) { return nodes.get_status(registrar.name).has_value(); };
  return update.may_shrink || std::ranges::all_of(remaining, is_answering) ||
         (registrars.size() >= remaining.size() && count_racks(nodes, registrars) >= count_racks(nodes, remaining));
}

// A registrar that the inventory lacks may answer too.
bool may_have_quorum(const NodeTable& nodes, const NameRoster& roster) {
  std::vector<Member> members = list_capable_nodes(nodes);
  std::ranges::copy_if(roster.registrars, std::back_inserter(members),
                       [&](const Member& registrar) { return nodes.find_node(registrar.name) == nullptr; });
  return has_quorum(roster, members);
}

}  // namespace

Task<NameRoster> fetch_roster(Transport& transport, const NodeTable& nodes) {
  const NameEpoch epoch = nodes.get_name_index_status().chosen_epoch;
  std::vector<std::string> names;
  for (const NodeView& node : nodes) {
    if (epoch != 0 && node.status && node.status->name_index && node.status->name_index->chosen_epoch == epoch)
      names.push_back(node.entry.name);
  }
  return discover_roster(transport, std::move(names));
}

Task<Result<NameRoster>> fetch_latest_roster(Transport& transport, const NodeTable& nodes) {
  NameRoster roster = co_await fetch_roster(transport, nodes);
  if (roster.epoch >= nodes.get_name_index_status().chosen_epoch) co_return roster;
  co_return make_error(ErrorCode::busy, "no node sent the name index's roster");
}

Task<Result<NameRoster>> update_name_index(Transport& transport, NodeTable nodes, NameIndexUpdate update) {
  const NameIndexStatus status = nodes.get_name_index_status();
  FHV_TRY_VALUE(co_return, current, co_await fetch_latest_roster(transport, nodes));
  const bool is_sealed = status.promise > current.epoch;
  if (is_sealed && status.is_rebuilding) co_return make_error(ErrorCode::busy, "the name index is being rebuilt");
  const bool has_majority = may_have_quorum(nodes, current);
  const bool is_usable = has_majority && !is_sealed;
  std::vector<Member> registrars = choose_registrars({nodes.begin(), nodes.end()}, current.registrars);
  if (is_usable &&
      (registrars.empty() || (!update.scanned_entries && !is_improvement(nodes, current, registrars, update)))) {
    for (const Member& node : list_capable_nodes(nodes)) {
      if (nodes.find_status(node)->name_index->chosen_epoch < current.epoch)
        std::ignore = transport.start_request(node.name, QueryNamesRequest{current});
    }
    co_return current;
  }
  const std::set<std::string> blocking_names =
      has_majority ? std::set<std::string>() : list_blocking_nodes(nodes, {current}, list_capable_nodes(nodes));
  const auto is_outdated = [](const NodeView& node) { return node.status && !node.status->name_index; };
  if (status.promise == 0 && (registrars.empty() || !blocking_names.empty() || std::ranges::any_of(nodes, is_outdated)))
    co_return NameRoster{};
  if (!blocking_names.empty()) co_return make_unreachable_error(blocking_names);
  if (registrars.empty()) {
    co_return make_error(ErrorCode::unreachable,
                         "the name index must be rebuilt, which needs 3 reachable hosts that are not draining");
  }
  IndexBuilder builder(transport, std::move(nodes), current, std::move(registrars));
  co_return co_await builder.rebuild_index(std::move(update.scanned_entries).value_or(std::vector<NameEntry>()));
}

std::vector<NameEntry> list_name_entries(const FleetView& view, bool includes_unknown) {
  std::vector<NameEntry> entries;
  for (const auto& [id, volume] : view.volumes) {
    const Configuration& configuration = volume.configuration;
    if (has_parent(configuration.properties)) continue;
    if (configuration.is_deleted || includes_unknown || volume.state != VolumeState::unknown)
      entries.push_back(
          make_name_entry(configuration, configuration.is_deleted ? NameState::deleted : NameState::claimed));
  }
  return entries;
}

}  // namespace fhv
