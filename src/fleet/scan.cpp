#include "fleet/scan.h"

#include <algorithm>

#include "base/try.h"
#include "fleet/key_ranges.h"
#include "fleet/names.h"
#include "fleet/peer_drains.h"
#include "fleet/shards.h"
#include "protocol/admin_messages.h"
#include "rpc/node_directory.h"

namespace fhv {
namespace {

// Above this many names, reading every record costs less than sending each name to each node.
constexpr std::size_t kMaxQueryNameCount = 256;
// A query continues past its timeout, and a query by name ends before it, once no reply has arrived for this long.
constexpr Duration kReplyGap = 500ms;
// Without any reply for this long, the missing reports of mirrors are no longer expected soon.
constexpr Duration kConfirmationDelay = 150ms;
constexpr Duration kCallTimeout = 60s;
constexpr int kMaxRepeatCount = 4;
constexpr Duration kRepeatBudget = 700ms;  // No repeated query starts later than this after the first.
constexpr Duration kRepeatTimeout = 1500ms;
// While most of the nodes have not answered, the cause is more likely this process or its link. It then waits this long
// per node, if that exceeds the timeout.
constexpr Duration kMajorityTimeoutPerNode = 20ms;
constexpr Duration kStallCheckInterval = 100ms;
constexpr int kMaxStalledAttemptCount = 4;
constexpr std::size_t kMemberCount = 3;
// Bounds the size of a reply, and the time for which a node serves nothing else.
constexpr std::uint32_t kRecordsPerPage = 8192;

void record_failure(NodeView& node, std::string error) {
  node.status.reset();
  node.error = std::move(error);
  node.is_retired = false;
}

void record_failure(NodeView& node, Error error) {
  record_failure(node, std::move(error.message));
  node.has_denied_access = error.code == ErrorCode::permission_denied;
}

// Returns false if `status` is from another node that listens on the address of `node`.
bool record_status(NodeView& node, NodeStatus status) {
  if (status.node.name != node.entry.name) {
    record_failure(node, fmt::format("address {} belongs to node {:?}", node.entry.address, status.node.name));
    return false;
  }
  // A repeated query about some volumes does not ask for them again.
  if (node.status && status.rack_shares.empty()) status.rack_shares = std::move(node.status->rack_shares);
  node.status = std::move(status);
  node.error.clear();
  node.is_retired = false;
  return true;
}

// A banned node may not know of its ban, and hold a generation of its own. Its peers refuse it, so it counts as
// unresponsive. Returns the ids of such nodes.
std::set<NodeId> exclude_retired_nodes(NodeTable& nodes) {
  std::set<NodeId> retired_ids;
  for (const NodeView& node : nodes) {
    if (!node.status) continue;
    retired_ids.insert(node.status->intent.banned_nodes.begin(), node.status->intent.banned_nodes.end());
  }
  std::set<NodeId> excluded_ids;
  for (const NodeView& node : nodes) {
    if (!node.status || !retired_ids.contains(node.status->node.id)) continue;
    excluded_ids.insert(node.status->node.id);
    NodeView& retired_node = *nodes.find_node(node.entry.name);
    record_failure(retired_node, "the node is retired: stop it and empty its data directory");
    retired_node.is_retired = true;
  }
  return excluded_ids;
}

// True if `owner` is an owner's report, and it and its mirror have both started that generation and not sealed it.
// Sealing is permanent, so the owner was authoritative at the earlier of the two reports (R15).
bool is_confirmed_by_mirror(const VolumeStatus& owner, const std::vector<VolumeStatus>& reports) {
  const Configuration& configuration = owner.configuration;
  const auto is_active = [&](const VolumeStatus& report, const Member& member) {
    return report.node == member && report.configuration.generation == configuration.generation &&
           (report.state == LocalState::attached || report.state == LocalState::detached);
  };
  return is_active(owner, configuration.owner) &&
         std::ranges::any_of(reports, [&](const auto& report) { return is_active(report, configuration.mirror); });
}

bool is_further_shard(const std::vector<VolumeStatus>& reports) {
  return !reports.empty() && has_parent(reports.front().configuration.properties);
}

class RecordQuery {
 public:
  RecordQuery(Transport& transport, FleetView& view, ScanOptions options)
      : transport_(transport), view_(view), options_(std::move(options)) {}

  Task<> query_fleet() {
    is_fleet_query_ = true;
    view_.includes_archived = options_.includes_archived || !options_.names.empty();
    if (options_.proves_absence) {
      inventory_comparison_.emplace(transport_);
    } else {
      transport_.start_discovery();
    }
    co_await ask_all_nodes();
    co_await ask_discovered_nodes();
    const bool may_need_archived = options_.includes_residual && !view_.includes_archived;
    const bool may_miss_rack = options_.proves_absence && view_.nodes.list_unreachable().size() >= kMemberCount;
    if (may_need_archived && (may_miss_rack || view_.nodes.can_hide_volume())) {
      // An archived record can be the only sign of a volume whose members are all unresponsive.
      view_.includes_archived = true;
      co_await ask_answering_nodes({.confirms_authority = false, .includes_only_residual = true});
    }
    co_await resolve_and_repeat(list_reported_volumes());
    if (may_need_archived && !view_.includes_archived) co_await query_archived_records();
    if (!options_.names.empty()) co_return;
    co_await query_missing_relatives();
    co_await remove_unregistered_volumes(transport_, view_);
    if (options_.proves_absence ? !view_.nodes.list_unreachable().empty()
                                : options_.includes_residual && view_.nodes.can_hide_all_members()) {
      Result<std::vector<std::string>> names = co_await list_unreported_volumes(transport_, view_);
      if (names) view_.nodes.set_unreported_volumes(std::move(*names));
    }
  }

  Task<> query_volumes(std::vector<VolumeId> volumes) {
    co_await ask_involved_nodes(volumes, options_.timeout);
    co_await resolve_and_repeat(std::move(volumes));
  }

 private:
  bool uses_names() const { return !options_.names.empty() && options_.names.size() <= kMaxQueryNameCount; }

  std::vector<VolumeId> list_reported_volumes() const {
    std::vector<VolumeId> volumes;
    volumes.reserve(reports_.size());
    for (const auto& [id, reports] : reports_) volumes.push_back(id);
    std::ranges::sort(volumes);
    return volumes;
  }

  void send_fleet_request(const std::string& name) {
    if (inventory_comparison_) {
      inventory_replies_[name] =
          start_task(calls_, inventory_comparison_->fetch_differing_entries(name, {.timeout = kCallTimeout}));
    }
    uses_names() ? send_request(name, FindNamesRequest{options_.names, options_.includes_rack_shares})
                 : send_request(name, make_fleet_request());
  }

  // A timeout during which this process did not run says nothing about a node, so the unresponsive ones are then asked
  // again.
  Task<> ask_all_nodes() {
    TaskScope stall_watch;
    stall_watch.spawn(run_stall_watch());
    for (int attempt = 0; attempt < kMaxStalledAttemptCount; ++attempt) {
      for (const NodeView& node : view_.nodes) {
        if (!node.status && !options_.skipped_nodes.contains(node.entry.name)) send_fleet_request(node.entry.name);
      }
      if (options_.confirms_authority && !uses_names()) {
        co_await wait_and_confirm_authority();
      } else {
        co_await wait_for_replies(options_.timeout, !options_.names.empty() && !options_.proves_absence);
      }
      if (!std::exchange(has_stalled_, false)) break;
    }
  }

  // Adds the nodes that only other inventories list, and returns those that are not skipped.
  std::vector<NodeEntry> add_discovered_nodes() {
    std::vector<NodeEntry> entries;
    if (!inventory_comparison_) entries = transport_.list_unlisted_nodes();
    for (const NodeView& node : view_.nodes) {
      if (node.status) std::ranges::copy(node.differing_entries, std::back_inserter(entries));
    }
    std::vector<NodeEntry> added_entries;
    for (NodeEntry& entry : entries) {
      if (view_.nodes.find_node(entry.name) != nullptr) continue;
      view_.nodes.add_node(entry).is_unlisted = true;
      if (!options_.skipped_nodes.contains(entry.name)) added_entries.push_back(std::move(entry));
    }
    return added_entries;
  }

  // A volume can lie entirely on nodes that the inventory lacks, whether or not they answer.
  Task<> ask_discovered_nodes() {
    for (std::vector<NodeEntry> entries = add_discovered_nodes(); !entries.empty(); entries = add_discovered_nodes()) {
      for (const NodeView& node : co_await query_nodes(transport_, entries, kRepeatTimeout)) {
        if (node.status) {
          send_fleet_request(node.entry.name);
        } else {
          (*view_.nodes.find_node(node.entry.name) = node).is_unlisted = true;
        }
      }
      co_await wait_for_replies(options_.timeout, false);
      confirm_authority_by_mirrors();
    }
  }

  Task<> run_stall_watch() {
    while (true) {
      const Instant due_time = get_time() + kStallCheckInterval;
      co_await sleep_until(due_time);
      has_stalled_ |= get_time() > due_time + options_.timeout / 2;
    }
  }

  // Adds the members and destinations of `volumes` that the inventory lacks, if another node's has them, and returns
  // their names.
  Task<std::vector<std::string>> add_unlisted_nodes(const std::vector<VolumeId>& volumes) {
    std::vector<Future<std::optional<NodeEntry>>> lookups;
    const auto look_up = [&](const std::string& name) {
      if (view_.nodes.find_node(name) == nullptr && unlisted_names_.insert(name).second)
        lookups.push_back(transport_.look_up_node(name));
    };
    for (const VolumeId id : volumes) {
      const VolumeView& volume = view_.volumes.at(id);
      if (volume.configuration.is_deleted) continue;
      for (const Role role : {Role::owner, Role::mirror, Role::witness})
        look_up(get_member(volume.configuration, role).name);
      if (volume.move) look_up(volume.move->plan.destination_name);
    }
    std::vector<std::string> names;
    for (const Future<std::optional<NodeEntry>>& lookup : lookups) {
      co_await lookup.wait_until(Instant::max());
      if (!lookup.get_value()) continue;
      view_.nodes.add_node(*lookup.get_value()).is_unlisted = true;
      names.push_back(lookup.get_value()->name);
    }
    co_return names;
  }

  // Like resolve_all. A node that is missing from the local inventory has not failed, so it is asked first.
  Task<std::vector<VolumeId>> resolve_with_unlisted_nodes(std::vector<VolumeId> volumes) {
    while (true) {
      std::vector<VolumeId> disputed = resolve_all(volumes);
      const std::vector<std::string> names = co_await add_unlisted_nodes(volumes);
      if (names.empty()) co_return disputed;
      for (const std::string& name : names) {
        if (options_.skipped_nodes.contains(name)) continue;
        is_fleet_query_ ? send_fleet_request(name)
                        : send_request(name, ScanRequest{volumes, options_.confirms_authority});
      }
      co_await wait_for_replies(options_.timeout, false);
      if (inventory_comparison_) co_await ask_discovered_nodes();
      if (is_fleet_query_) volumes = list_reported_volumes();
    }
  }

  ScanRequest make_fleet_request() const {
    return {.confirms_authority = false,
            .includes_residual = options_.includes_residual,
            .includes_rack_shares = options_.includes_rack_shares,
            .includes_archived = view_.includes_archived,
            .tenant = options_.tenant,
            .selects_buckets = options_.selects_buckets};
  }

  Task<> ask_answering_nodes(ScanRequest request) {
    for (const NodeView& node : view_.nodes) {
      if (node.status) send_request(node.entry.name, request);
    }
    co_await wait_for_replies(options_.timeout, false);
  }

  // Any node can have archived the record that refutes an outdated one, or the missing record of a deletion.
  Task<> query_archived_records() {
    std::vector<VolumeId> volumes;
    for (const auto& [id, volume] : view_.volumes) {
      const bool is_settled = volume.configuration.is_deleted
                                  ? has_redundant_deletion(volume)
                                  : volume.state != VolumeState::unknown && !volume.has_disagreement;
      if (!is_settled) volumes.push_back(id);
    }
    if (volumes.empty()) co_return;
    for (const VolumeId id : volumes) reports_[id].clear();
    co_await ask_answering_nodes({.volumes = volumes, .confirms_authority = options_.confirms_authority});
    resolve_all(volumes);
  }

  // The deletion of a root can be archived, and a shard can be newer than the answers of its members.
  Task<> query_missing_relatives() {
    std::vector<VolumeId> volumes = list_missing_relatives(view_);
    if (volumes.empty()) co_return;
    co_await ask_answering_nodes({.volumes = volumes, .confirms_authority = options_.confirms_authority});
    std::erase_if(volumes, [&](VolumeId id) { return !reports_.contains(id); });
    resolve_all(volumes);
  }

  template <typename Request>
  void send_request(const std::string& name, const Request& request) {
    pending_nodes_.insert(name);
    calls_.spawn(receive_reply(name, fetch_all_pages(name, request)));
  }

  Task<Result<ScanReply>> fetch_page(const std::string& name, const FindNamesRequest& request) {
    return transport_.call(name, request, {.timeout = kCallTimeout});
  }

  Task<Result<ScanReply>> fetch_page(std::string name, ScanRequest request) {
    ScanCache* cache = options_.caches != nullptr ? &(*options_.caches)[name] : nullptr;
    const auto known_entries = cache != nullptr ? cache->prepare_request(request) : std::vector<ScanCache::Entry>();
    Result<ScanReply> reply = co_await transport_.call(name, request, {.timeout = kCallTimeout});
    if (reply && cache != nullptr) cache->complete_reply(request, known_entries, *reply);
    co_return reply;
  }

  // The result has the node's status from the first page.
  template <typename Request>
  Task<Result<ScanReply>> fetch_all_pages(std::string name, Request request) {
    request.page.max_count = kRecordsPerPage;
    FHV_TRY_VALUE(co_return, reply, co_await fetch_page(name, request));
    while (reply.next_volume) {
      last_page_time_ = last_reply_time_ = get_time();
      replied_.notify_all();
      request.page.first_volume = *reply.next_volume;
      FHV_TRY_VALUE(co_return, page, co_await fetch_page(name, request));
      if (page.node.node != reply.node.node) co_return make_error(ErrorCode::unknown, "it restarted during the scan");
      std::ranges::move(page.volumes, std::back_inserter(reply.volumes));
      reply.next_volume = page.next_volume;
    }
    co_return std::move(reply);
  }

  Task<> receive_reply(std::string name, Task<Result<ScanReply>> call) {
    Result<ScanReply> reply = co_await call;
    if (auto inventory_reply = inventory_replies_.extract(name); inventory_reply && reply) {
      InventoryComparison::Entries entries = co_await inventory_reply.mapped();
      if (entries) {
        view_.nodes.find_node(name)->differing_entries = std::move(*entries);
      } else {
        reply = std::unexpected(std::move(entries.error()));
      }
    }
    NodeView& node = *view_.nodes.find_node(name);
    if (!reply) {
      record_failure(node, std::move(reply.error()));
    } else if (record_status(node, std::move(reply->node))) {
      for (VolumeStatus& report : reply->volumes) {
        std::vector<VolumeStatus>& reports = reports_[report.configuration.volume];
        if (reports.empty()) reports.reserve(3);
        const auto is_same_node = [&](const VolumeStatus& other) { return other.node.id == report.node.id; };
        if (std::ranges::none_of(reports, is_same_node)) reports.push_back(std::move(report));
      }
    }
    pending_nodes_.erase(name);
    last_reply_time_ = get_time();
    replied_.notify_all();
  }

  Task<> wait_for_replies(Duration timeout, bool may_end_early) {
    last_reply_time_ = get_time();
    const Instant deadline = get_time() + timeout;
    const std::size_t asked_count = pending_nodes_.size();
    const Instant majority_deadline =
        std::max(deadline, get_time() + static_cast<std::int64_t>(asked_count) * kMajorityTimeoutPerNode);
    while (!pending_nodes_.empty() &&
           !(may_end_early && !options_.waits_for_all && has_required_replies() && is_volume_found(true))) {
      if (co_await replied_.wait_until(last_reply_time_ + kReplyGap)) continue;
      // This process may have been too busy to poll, so replies may be waiting in its sockets.
      if (co_await replied_.wait_for(10ms) || get_time() < last_reply_time_ + kReplyGap) continue;
      if (may_end_early && has_required_replies() && (is_volume_found(false) || is_absence_proven())) break;
      const Instant end_time = 2 * pending_nodes_.size() > asked_count ? majority_deadline : deadline;
      if (!co_await replied_.wait_until(std::max(end_time, last_page_time_ + timeout))) break;
    }
    calls_.cancel();
    for (const std::string& name : std::exchange(pending_nodes_, {})) {
      record_failure(*view_.nodes.find_node(name), "no reply");
    }
    for (const NodeId node : exclude_retired_nodes(view_.nodes)) discard_reports(node);
    if (is_fleet_query_ && may_hide_drain(view_.nodes, /*includes_unresponsive=*/options_.names.empty()))
      co_await fetch_drain_tables(transport_, view_.nodes);
    apply_peer_cordons(view_.nodes);
  }

  // If every owner asked its mirror, a scan would open a connection per volume. So the mirror's own report is the
  // confirmation, and only the other owners ask, while the scan waits for the unresponsive nodes.
  Task<> wait_and_confirm_authority() {
    TaskScope early_requests;
    early_requests.spawn(ask_owners_between_replies());
    co_await wait_for_replies(options_.timeout, false);
    early_requests.cancel();
    ask_unconfirmed_owners();
    co_await confirmations_.join();
    confirm_authority_by_mirrors();
  }

  void confirm_authority_by_mirrors() {
    if (!options_.confirms_authority) return;
    for (auto& [id, reports] : reports_) {
      for (VolumeStatus& report : reports) report.is_authoritative |= is_confirmed_by_mirror(report, reports);
    }
  }

  Task<> ask_owners_between_replies() {
    while (true) {
      co_await replied_.wait();
      while (co_await replied_.wait_for(kConfirmationDelay)) {
      }
      ask_unconfirmed_owners();
    }
  }

  // Asks each node at most once.
  void ask_unconfirmed_owners() {
    std::map<std::string, std::vector<VolumeId>> volumes_by_owner;
    for (const auto& [id, reports] : reports_) {
      for (const VolumeStatus& report : reports) {
        const bool is_owner = report.node == report.configuration.owner && !report.configuration.is_deleted;
        if (is_owner && !is_confirmed_by_mirror(report, reports)) volumes_by_owner[report.node.name].push_back(id);
      }
    }
    for (auto& [name, ids] : volumes_by_owner) {
      if (asked_owners_.insert(name).second) confirmations_.spawn(ask_for_authority(name, std::move(ids)));
    }
  }

  Task<> ask_for_authority(std::string owner_name, std::vector<VolumeId> volumes) {
    std::ranges::sort(volumes);
    const ScanRequest request{.volumes = std::move(volumes), .confirms_authority = true};
    const Result<ScanReply> reply = co_await transport_.call(owner_name, request, {.timeout = kRepeatTimeout});
    if (!reply) co_return;
    for (const VolumeStatus& claim : reply->volumes) {
      const auto entry = reports_.find(claim.configuration.volume);
      if (!claim.is_authoritative || entry == reports_.end()) continue;
      std::ranges::replace_if(
          entry->second, [&](const VolumeStatus& report) { return report.node == claim.node; }, claim);
    }
  }

  void discard_reports(NodeId node) {
    for (auto& [id, reports] : reports_) {
      std::erase_if(reports, [&](const VolumeStatus& report) { return report.node.id == node; });
    }
    std::erase_if(reports_, [](const auto& entry) { return entry.second.empty(); });
  }

  bool has_required_replies() const {
    return std::ranges::none_of(options_.required_nodes,
                                [&](const std::string& name) { return pending_nodes_.contains(name); });
  }

  // True if the query is for one name, and the current generations of a volume with that name and of its shards are
  // known.
  bool is_volume_found(bool needs_all_members) {
    if (options_.names.size() != 1) return false;
    return std::ranges::any_of(reports_, [&](const auto& entry) {
      if (is_further_shard(entry.second) || !is_generation_found(entry.first, needs_all_members)) return false;
      const VolumeProperties& root = view_.volumes.at(entry.first).configuration.properties;
      if (root.name != options_.names.front()) return false;
      for (std::uint32_t index = 1; index < count_shards(root); ++index) {
        if (!is_generation_found(get_shard_id(entry.first, root, index), needs_all_members)) return false;
      }
      return true;
    });
  }

  bool is_generation_found(VolumeId id, bool needs_all_members) {
    if (!reports_.contains(id)) return false;
    const VolumeView& volume = resolve(id);
    const Configuration& configuration = volume.configuration;
    const bool has_all_members =
        std::ranges::none_of(std::array{&configuration.owner, &configuration.mirror, &configuration.witness},
                             [&](const Member* member) { return pending_nodes_.contains(member->name); });
    return is_live(volume) && volume.state != VolumeState::unknown && (has_all_members || !needs_all_members);
  }

  bool is_absence_proven() {
    const bool has_index = options_.relies_on_name_index && view_.nodes.get_name_index_status().chosen_epoch != 0 &&
                           2 * pending_nodes_.size() < view_.nodes.size();
    return (has_index || !view_.nodes.can_hide_name()) && std::ranges::none_of(reports_, [&](const auto& entry) {
             const VolumeView& volume = resolve(entry.first);
             return is_live(volume) && volume.state == VolumeState::unknown;
           });
  }

  VolumeView& resolve(VolumeId id) {
    const auto [entry, is_new] = view_.volumes.try_emplace(id);
    const std::vector<VolumeStatus>& reports = reports_[id];
    const Configuration* latest = is_new ? &reports.front().configuration : &entry->second.configuration;
    for (const VolumeStatus& report : reports) {
      if (report.configuration.generation > latest->generation) latest = &report.configuration;
    }
    entry->second = resolve_volume(*latest, reports, view_.nodes);
    return entry->second;
  }

  // Returns the volumes whose reports disagree.
  std::vector<VolumeId> resolve_all(const std::vector<VolumeId>& volumes) {
    std::vector<VolumeId> disputed;
    for (const VolumeId id : volumes) {
      VolumeView& volume = resolve(id);
      if (options_.confirms_authority && volume.state == VolumeState::attached && volume.authoritative.empty()) {
        volume.state = VolumeState::degraded;
        volume.has_disagreement = true;
      }
      if (volume.has_disagreement) disputed.push_back(id);
    }
    return disputed;
  }

  Task<> resolve_and_repeat(std::vector<VolumeId> volumes) {
    volumes = co_await resolve_with_unlisted_nodes(std::move(volumes));
    const Instant end_time = get_time() + kRepeatBudget;
    for (int round = 0; round < kMaxRepeatCount && !volumes.empty() && get_time() < end_time; ++round) {
      co_await sleep_for(round * round * 5ms);
      co_await ask_involved_nodes(volumes, std::min(options_.timeout, kRepeatTimeout));
      volumes = co_await resolve_with_unlisted_nodes(std::move(volumes));
    }
  }

  // Replaces the reports of `volumes`.
  Task<> ask_involved_nodes(const std::vector<VolumeId>& volumes, Duration timeout) {
    std::map<std::string, std::vector<VolumeId>> volumes_by_node;
    for (const VolumeId id : volumes) {
      const VolumeView& volume = view_.volumes.at(id);
      const Configuration& configuration = volume.configuration;
      std::set<std::string> names = {configuration.owner.name, configuration.mirror.name, configuration.witness.name};
      for (const RecordSummary& record : volume.records) names.insert(record.node.name);
      if (volume.move) names.insert(volume.move->plan.destination_name);
      for (const std::string& name : names) volumes_by_node[name].push_back(id);
      reports_[id].clear();
    }
    for (auto& [name, ids] : volumes_by_node) {
      const NodeView* node = view_.nodes.find_node(name);
      if (node == nullptr || !node->status) continue;
      send_request(name, ScanRequest{.volumes = std::move(ids), .confirms_authority = options_.confirms_authority});
    }
    co_await wait_for_replies(timeout, false);
  }

  Transport& transport_;
  FleetView& view_;
  ScanOptions options_;
  std::unordered_map<VolumeId, std::vector<VolumeStatus>> reports_;
  std::set<std::string> pending_nodes_;
  Instant last_reply_time_;
  Instant last_page_time_ = Instant::min();  // When a further page was last requested. Each has its own timeout.
  Signal replied_;
  bool is_fleet_query_ = false;
  bool has_stalled_ = false;
  std::set<std::string> unlisted_names_;  // Those that were looked up.
  std::set<std::string> asked_owners_;
  std::optional<InventoryComparison> inventory_comparison_;
  std::map<std::string, Future<InventoryComparison::Entries>> inventory_replies_;
  TaskScope confirmations_;
  TaskScope calls_;
};

}  // namespace

Task<FleetView> scan_fleet(Transport& transport, ScanOptions options) {
  FleetView view{.nodes = NodeTable(transport.list_nodes())};
  co_await RecordQuery(transport, view, options).query_fleet();
  if (options.confirms_authority) co_await mark_overlapping_ranges(transport, view, options.timeout);
  co_return view;
}

Task<> refresh_volumes(Transport& transport, FleetView& view, std::vector<VolumeId> volumes, ScanOptions options) {
  co_await RecordQuery(transport, view, std::move(options)).query_volumes(std::move(volumes));
}

Task<std::vector<VolumeId>> poll_moves(Transport& transport, FleetView& view, std::vector<VolumeId> volumes) {
  std::map<std::string, std::vector<VolumeId>> volumes_by_destination;
  for (const VolumeId id : volumes)
    volumes_by_destination[view.volumes.at(id).move->plan.destination_name].push_back(id);
  std::vector<std::pair<NodeView*, Task<Result<ScanReply>>>> calls;
  for (auto& [name, ids] : volumes_by_destination) {
    NodeView* node = view.nodes.find_node(name);
    if (node == nullptr || !node->status) continue;
    const ScanRequest request{.volumes = std::move(ids), .confirms_authority = false};
    calls.emplace_back(node, transport.call(name, request, {.timeout = kRepeatTimeout}));
  }
  std::set<VolumeId> outdated(volumes.begin(), volumes.end());
  for (auto& [node, call] : calls) {
    Result<ScanReply> reply = co_await call;
    if (!reply) record_failure(*node, std::move(reply.error()));
    if (!reply || !record_status(*node, std::move(reply->node))) continue;
    for (VolumeStatus& report : reply->volumes) {
      const auto found = view.volumes.find(report.configuration.volume);
      if (found == view.volumes.end() || !found->second.move || !report.move) continue;
      VolumeView& volume = found->second;
      if (report.move->plan.id != volume.move->plan.id ||
          report.configuration.generation > volume.configuration.generation)
        continue;
      volume.move = std::move(report.move);
      outdated.erase(found->first);
    }
  }
  co_return std::vector(outdated.begin(), outdated.end());
}

Task<NodeTable> discover_nodes(Transport& transport, Duration timeout) {
  // No volume has an empty name, so no record is read.
  ScanOptions options{.names = {std::string()}, .proves_absence = true, .timeout = timeout};
  co_return (co_await scan_fleet(transport, std::move(options))).nodes;
}

Task<NodeTable> query_nodes(Transport& transport, std::vector<NodeEntry> entries, Duration timeout) {
  return broadcast_request(transport, std::move(entries), Method::get_node, encode_chain(GetNodeRequest{}), timeout);
}

Task<NodeTable> broadcast_request(Transport& transport, std::vector<NodeEntry> entries, Method method, ByteChain body,
                                  Duration timeout) {
  // A connection's handshake takes about a millisecond of this process's time.
  timeout += static_cast<std::int64_t>(entries.size()) * 2ms;
  std::vector<Task<Result<NodeStatus>>> calls;
  calls.reserve(entries.size());
  for (const NodeEntry& entry : entries) {
    calls.push_back(Transport::decode_reply<NodeStatus>(
        transport.start_call(entry.name, std::to_underlying(method), body, {.timeout = timeout})));
  }
  NodeTable nodes(entries);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    Result<NodeStatus> status = co_await calls[index];
    NodeView& node = *nodes.find_node(entries[index].name);
    if (status) {
      record_status(node, std::move(*status));
    } else {
      record_failure(node, std::move(status.error()));
    }
  }
  exclude_retired_nodes(nodes);
  if (method == Method::get_node && may_hide_drain(nodes, /*includes_unresponsive=*/true))
    co_await fetch_drain_tables(transport, nodes);
  apply_peer_cordons(nodes);
  co_return nodes;
}

}  // namespace fhv
