#include "client/locator.h"

#include <set>

#include "base/metrics.h"
#include "naming/name_index.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "rpc/handshake_refusal.h"

namespace fhv {
namespace {

constexpr std::size_t kWindowSize = 32;        // Nodes that are queried at a time.
constexpr Duration kWindowSlotTimeout = 50ms;  // A slower node no longer delays the sweep.
constexpr Duration kStragglerTimeout = 400ms;  // How long a conclusive search waits for the remaining nodes.
constexpr Duration kMinHolderTimeout = 300ms;
constexpr std::size_t kMemberCount = 3;
constexpr Duration kMinSweepPausePerNode = 100ms, kMaxSweepPausePerNode = 400ms;
constexpr Duration kMinSearchPause = 500ms, kMaxSearchPause = 4s;
constexpr Duration kInventoryReloadInterval = 1s;
constexpr Duration kHintPublicationTimeout = 200ms;  // For a volume that has just been created.

std::unexpected<Error> make_retired_error(const std::string& node_name) {
  return make_error(ErrorCode::unreachable, "node {} is retired", node_name);
}

}  // namespace

bool is_confirmed_owner(const VolumeStatus& status) {
  return status.node.id == status.configuration.owner.id &&
         (status.state == LocalState::attached || status.state == LocalState::detached ||
          status.state == LocalState::moving);
}

struct Locator::Search {
  std::string name;
  VolumeId volume;
  VolumeId root;
  std::size_t answer_count = 0;
  std::size_t handshake_refusal_count = 0;
  Error handshake_refusal;
  std::size_t unvisited_count = 0;
  std::size_t pending_count = 0;            // Requests in progress.
  std::set<std::string> unanswered;         // The nodes that were asked and have not answered.
  std::map<VolumeId, VolumeStatus> latest;  // The highest generation of each volume that has had the name.
  std::optional<Result<VolumeStatus>> result;
  bool may_lack_records = false;  // Some node that answered may have lost the record with its disk.
  // A retired node's report was discarded. It may have replaced those of other nodes, which count as answers.
  bool has_discarded_report = false;
  std::optional<NameEntries> registered;  // The volumes that have the name according to the name index.
  bool has_index = false;                 // The fleet has a name index, even if it could not be read.
  bool is_index_unreachable = false;
  Signal changed;

  // An outdated record can lead to a bucket that has been displaced from the name.
  bool is_match(const Configuration& configuration) const { return volume || configuration.properties.name == name; }

  // Two buckets never have one name at once (R25), so a later one proves the deletion that a stale record has missed.
  bool is_replaced_bucket(const Configuration& configuration) const {
    if (volume || !registered || configuration.properties.kind != VolumeKind::bucket ||
        registered->contains(configuration.volume))
      return false;
    return std::ranges::any_of(*registered, [&](const auto& entry) {
      return entry.second.state != NameState::claimed &&
             entry.second.created_unix_ms > configuration.properties.created_unix_ms;
    });
  }

  const VolumeStatus* find_live_status() const {
    const VolumeStatus* best = nullptr;
    for (const auto& [id, status] : latest) {
      const Configuration& configuration = status.configuration;
      if (configuration.is_deleted || configuration.generation == 0 || !is_match(configuration)) continue;
      if (is_replaced_bucket(configuration)) continue;
      if (best == nullptr ||
          configuration.properties.created_unix_ms > best->configuration.properties.created_unix_ms) {
        best = &status;
      }
    }
    return best;
  }

  void finish_request(const std::string& node_name, const Error* error) {
    if (error == nullptr || error->code == ErrorCode::not_found) {
      answer_count += unanswered.erase(node_name);
    } else if (is_handshake_refusal(*error)) {
      ++handshake_refusal_count;
      handshake_refusal = *error;
    } else if (error->code == ErrorCode::permission_denied && !result) {
      result = std::unexpected(*error);
    }
    if (--pending_count == 0 || unvisited_count == 0 || result) changed.notify_all();
  }
};

Task<Result<VolumeStatus>> Locator::locate_volume(std::string name, VolumeId volume, VolumeId root) {
  if (!root) root = volume;
  if (!has_hint_holders()) co_return co_await locate_by_sweep(name, volume, root);
  const Instant sweep_time = get_time() + get_sweep_delay();
  for (SharedBackoff backoff;; backoff.record_failure(kMinSearchPause, kMaxSearchPause)) {
    if (!co_await backoff.wait_for_turn(sweep_time)) break;
    const HintedSearch hinted = co_await locate_by_hints(name, volume, root);
    if (hinted.result) co_return *hinted.result;
    if (!hinted.lacks_answers || get_time() >= sweep_time) break;
  }
  co_await opening_sweep_backoff_.wait_for_turn();
  Result<VolumeStatus> status = co_await locate_by_sweep(name, volume, root);
  if (status || status.error().code != ErrorCode::unreachable) {
    opening_sweep_backoff_.record_success();
  } else {
    opening_sweep_backoff_.record_failure(kMinSearchPause, kMaxSearchPause);
  }
  co_return status;
}

Task<Locator::HintedSearch> Locator::locate_by_hints(const std::string& name, VolumeId volume, VolumeId root) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const auto hints = co_await fetch_hints(name, volume);
    const bool lacks_holder = (!hints || hints->empty()) && get_time() < holder_timeout_time_ + kMaxSearchPause;
    if (!hints) co_return HintedSearch{.lacks_answers = lacks_holder};
    const auto search = std::make_shared<Search>(name, volume, root);
    co_await query_hinted_members(search, *hints);
    co_await await_answers(*search);
    if (search->result) co_return HintedSearch{search->result};
    if (search->registered && search->find_live_status() == nullptr && !can_hide_volume(*search))
      co_return HintedSearch{conclude_search(*search)};
    // A former member's record can be older than the nodes that it names.
    const VolumeStatus* live = search->find_live_status();
    if (live != nullptr && find_role(live->configuration, live->node.id) != Role::none &&
        live->configuration.generation >= hints->at(live->configuration.volume).generation)
      co_return HintedSearch{*live};
    if (!search->unanswered.empty() || !is_first_attempt)
      co_return HintedSearch{.lacks_answers =
                                 lacks_holder || !search->unanswered.empty() || search->is_index_unreachable};
    co_await sleep_for(kHintPublicationTimeout);
  }
}

Task<std::optional<std::map<VolumeId, LocationHint>>> Locator::fetch_hints(std::string name, VolumeId volume) {
  std::vector<std::string> holder_names =
      volume ? hint_holders_.select_by_id(volume) : hint_holders_.select_by_name(name);
  const Instant start_time = get_time();
  std::vector<QueryHintsReply> replies = co_await hint_reader_.fetch_hints(std::move(holder_names), name, volume);
  // Holders that are down refuse at once. A timeout also ends the lookups that have only just joined that call.
  // A holder that has restarted or missed a publication lacks hints that the silent ones have.
  const bool has_hint = std::ranges::any_of(replies, [](const QueryHintsReply& reply) { return !reply.hints.empty(); });
  if (!has_hint && replies.size() < kHintCopyCount && get_time() >= start_time + kMinHolderTimeout)
    holder_timeout_time_ = get_time();
  std::erase_if(replies, [&](const QueryHintsReply& reply) { return !admit_report(reply.node, reply.banned_nodes); });
  if (replies.empty()) co_return std::nullopt;
  std::map<VolumeId, LocationHint> hints;
  for (const QueryHintsReply& reply : replies) {
    for (const LocationHint& hint : reply.hints) {
      if (hint.member_names.empty()) continue;
      LocationHint& latest = hints[hint.volume];
      if (hint.generation >= latest.generation) latest = hint;
    }
  }
  co_return hints;
}

// The other members are asked only if the owner does not confirm its role at once.
Task<> Locator::query_hinted_members(std::shared_ptr<Search> search, std::map<VolumeId, LocationHint> hints) {
  const auto start_query = [&](const std::string& node_name, VolumeId id) {
    search->unanswered.insert(node_name);
    ++search->pending_count;
    scope_.spawn(query_single(node_name, search, id));
  };
  for (const auto& [id, hint] : hints) start_query(hint.member_names.front(), id);
  const Instant deadline = get_time() + kWindowSlotTimeout;
  while (!search->result && search->pending_count > 0 && co_await search->changed.wait_until(deadline)) {
  }
  if (search->result) co_return;
  for (const auto& [id, hint] : hints) {
    for (std::size_t index = 1; index < hint.member_names.size(); ++index) start_query(hint.member_names[index], id);
  }
  while (!search->result && search->pending_count > 0 && search->find_live_status() == nullptr)
    co_await search->changed.wait();
}

Task<Locator::HintedSuccessor> Locator::look_up_successor(Configuration cached) {
  if (!has_hint_holders()) co_return HintedSuccessor{};
  co_await successor_lookup_backoff_.wait_for_turn();
  const auto hints = co_await fetch_hints(cached.properties.name, cached.volume);
  if (!hints || hints->empty() || hints->at(cached.volume).generation <= cached.generation) {
    successor_lookup_backoff_.record_failure(kMinSearchPause, kMaxSearchPause);
    co_return HintedSuccessor{.is_cache_current = hints && !hints->empty(), .is_fleet_unreachable = !hints};
  }
  successor_lookup_backoff_.record_success();
  const auto search = std::make_shared<Search>(cached.properties.name, cached.volume);
  co_await query_hinted_members(search, *hints);
  HintedSuccessor successor;
  if (search->latest.contains(cached.volume)) successor.status = search->latest.at(cached.volume);
  co_return successor;
}

Task<Result<VolumeStatus>> Locator::locate_by_sweep(std::string name, VolumeId volume, VolumeId root) {
  static Metric& search_count = get_metric(MetricType::counter, "fhv_client_fleet_searches_total",
                                           "Fleet-wide searches for a volume to which no member or hint led.");
  ++search_count;
  for (bool is_first_search = true;; is_first_search = false) {
    transport_.start_discovery();
    if (!is_sweep_running_) reload_inventory();
    const std::size_t node_count = nodes_.size();
    const auto search = std::make_shared<Search>(name, volume, root);
    co_await run_search(search);
    if (search->result) co_return *search->result;
    const Result<VolumeStatus>& result = search->result.emplace(conclude_search(*search));
    if (result) co_return result;
    // The volume may have been created during the search, or be on nodes that were discovered during it.
    const bool is_absence_unexplained = result.error().code == ErrorCode::unreachable && search->unanswered.empty();
    if (!is_sweep_running_) reload_inventory();
    if (nodes_.size() <= node_count && !(is_first_search && is_absence_unexplained)) co_return result;
  }
}

Task<Result<VolumeStatus>> Locator::sweep_for_successor(Configuration cached) {
  Result<VolumeStatus> status = co_await locate_by_sweep(cached.properties.name, cached.volume, get_root_id(cached));
  if (status ? status->configuration.generation > cached.generation : status.error().code == ErrorCode::not_found) {
    successor_sweep_backoff_.record_success();
  } else {
    successor_sweep_backoff_.record_failure(kMinSweepPausePerNode * std::ssize(nodes_),
                                            kMaxSweepPausePerNode * std::ssize(nodes_));
  }
  co_return status;
}

Task<> Locator::run_search(std::shared_ptr<Search> search) {
  search->unvisited_count = nodes_.size();
  sweeping_.push_back(search);
  if (!std::exchange(is_sweep_running_, true)) scope_.spawn(run_sweep());

  while (!search->result && search->unvisited_count > 0) co_await search->changed.wait();
  co_await await_answers(*search);
}

Task<> Locator::await_answers(Search& search) {
  const Instant straggler_deadline = get_time() + kStragglerTimeout;
  while (!search.result && search.pending_count > 0 && co_await search.changed.wait_until(straggler_deadline)) {
  }
  const VolumeStatus* live = search.find_live_status();
  const bool needs_index =
      live == nullptr || (!search.volume && live->configuration.properties.kind == VolumeKind::bucket);
  if (!search.result && needs_index) co_await query_name_index(search);
  while (!search.result && search.pending_count > 0) {
    const bool is_conclusive = search.find_live_status() != nullptr || !can_hide_volume(search);
    if (is_conclusive && get_time() >= straggler_deadline) break;
    co_await search.changed.wait_until(is_conclusive ? straggler_deadline : Instant::max());
  }
  discard_banned_reports(search);
}

Task<> Locator::query_name_index(Search& search) {
  std::vector<std::string> answering_names;
  for (const NodeEntry& node : nodes_) {
    if (!search.unanswered.contains(node.name)) answering_names.push_back(node.name);
  }
  QueryNamesRequest request{.names = {search.name}};
  if (search.volume && search.name.empty())
    request = {.first_page = get_name_page(search.root), .end_page = get_name_page(search.root) + 1};
  request.roster = co_await discover_roster(transport_, std::move(answering_names));
  Result<NameEntries> entries = co_await query_names(transport_, std::move(request));
  search.has_index = entries || entries.error().code != ErrorCode::not_found;
  search.is_index_unreachable = !entries && entries.error().code == ErrorCode::unreachable;
  if (entries) search.registered = std::move(*entries);
}

bool Locator::admit_report(const Member& reporter, const std::vector<NodeId>& banned_nodes) {
  if (!is_banned(reporter.id)) add_node_ids(banned_nodes_, banned_nodes);
  return !is_banned(reporter.id);
}

// Retired nodes may have answered before any other node did, with a generation of their own.
void Locator::discard_banned_reports(Search& search) const {
  std::erase_if(search.latest, [&](const auto& entry) {
    const Member& reporter = entry.second.node;
    if (!is_banned(reporter.id)) return false;
    search.unanswered.insert(reporter.name);
    search.has_discarded_report = true;
    return true;
  });
}

bool Locator::has_hint_holders() {
  if (!is_sweep_running_ && get_time() >= next_reload_time_) reload_inventory();
  return !hint_holders_.is_empty();
}

void Locator::reload_inventory() {
  next_reload_time_ = get_time() + kInventoryReloadInterval;
  std::vector<NodeEntry> nodes = transport_.list_nodes();
  const auto listed_count = std::ssize(nodes);
  std::ranges::move(transport_.list_unlisted_nodes(), std::back_inserter(nodes));
  const auto get_location = [](const NodeEntry& node) { return std::tie(node.name, node.rack, node.host); };
  if (std::ranges::equal(nodes, nodes_, {}, get_location, get_location)) return;
  nodes_ = std::move(nodes);
  hint_holders_ = HintHolders({nodes_.begin(), nodes_.begin() + listed_count});
  for (const auto& search : sweeping_) {
    search->unvisited_count = nodes_.size();
    search->changed.notify_all();
  }
}

Task<> Locator::run_sweep() {
  co_await defer_until_idle();  // Lets the searches of this scheduler pass share the first requests.
  // Otherwise the sweeps of all processes would reach each node at the same time.
  const std::size_t first_index = nodes_.size() > kWindowSize ? draw_random() % nodes_.size() : 0;
  for (std::size_t node_index = first_index;; ++node_index) {
    while (window_used_ >= kWindowSize) co_await window_freed_.wait();
    if (node_index == nodes_.size()) {
      reload_inventory();
      node_index = 0;
    }
    std::erase_if(sweeping_, [](const auto& search) { return search->result || search->unvisited_count == 0; });
    if (sweeping_.empty()) break;
    scope_.spawn(hold_window_slot(nodes_[node_index], sweeping_));
  }
  is_sweep_running_ = false;
}

Task<> Locator::hold_window_slot(NodeEntry node, Searches searches) {
  ++window_used_;
  const Future<Done> query = start_task(scope_, query_node(std::move(node), std::move(searches)));
  co_await query.wait_for(kWindowSlotTimeout);
  --window_used_;
  window_freed_.notify_all();
}

Task<Done> Locator::query_node(NodeEntry node, Searches searches) {
  for (const auto& search : searches) {
    search->unanswered.insert(node.name);
    ++search->pending_count;
    if (--search->unvisited_count == 0) search->changed.notify_all();
  }
  const bool have_names = std::ranges::none_of(searches, [](const auto& search) { return search->name.empty(); });
  if (may_batch_ && have_names && searches.size() > 1) {
    std::set<std::string> names;
    std::vector<VolumeId> ids;
    for (const auto& search : searches) {
      names.insert(search->name);
      if (search->volume) ids.push_back(search->volume);
    }
    // The name of a shard selects all shards of its volume, which can be thousands.
    const bool selects_shards = ids.size() == searches.size() && names.size() < searches.size();
    Task<Result<ScanReply>> call =
        selects_shards ? transport_.call(node.name, ScanRequest{.volumes = std::move(ids), .confirms_authority = false})
                       : transport_.call(node.name, FindNamesRequest{{names.begin(), names.end()}});
    Result<ScanReply> reply = co_await call;
    if (reply && !admit_report(reply->node.node, reply->node.intent.banned_nodes))
      reply = make_retired_error(node.name);
    if (reply || reply.error().code != ErrorCode::permission_denied || is_handshake_refusal(reply.error())) {
      std::multimap<std::string_view, const VolumeStatus*> statuses;
      if (reply) {
        for (const VolumeStatus& status : reply->volumes)
          statuses.emplace(get_original_name(status.configuration.properties.name), &status);
      }
      for (const auto& search : searches) {
        search->may_lack_records |= reply && reply->node.may_lack_records;
        for (auto [entry, end] = statuses.equal_range(get_original_name(search->name)); entry != end; ++entry) {
          record_status(search, *entry->second);
        }
        search->finish_request(node.name, reply ? nullptr : &reply.error());
      }
      co_return Done{};
    }
    may_batch_ = false;
  }
  TaskScope requests;
  for (const auto& search : searches) requests.spawn(query_single(node.name, search, search->volume));
  co_await requests.join();
  co_return Done{};
}

// The caller has counted the request in search->pending_count.
Task<> Locator::query_single(std::string node_name, std::shared_ptr<Search> search, VolumeId volume) {
  Result<VolumeStatus> status =
      co_await transport_.call(node_name, LocateRequest{.name = search->name, .volume = volume});
  const VolumeStatus report = status ? *status : get_refusal_status(status.error()).value_or(VolumeStatus());
  if (!admit_report(report.node, report.banned_nodes)) status = make_retired_error(node_name);
  if (status) record_status(search, *status);
  search->may_lack_records |= report.may_lack_records;
  search->finish_request(node_name, status ? nullptr : &status.error());
}

void Locator::record_status(const std::shared_ptr<Search>& search, const VolumeStatus& status) {
  const Configuration& configuration = status.configuration;
  if (search->result ||
      (search->volume ? search->volume != configuration.volume : has_parent(configuration.properties)))
    return;
  discard_banned_reports(*search);
  const auto [entry, is_first] = search->latest.try_emplace(configuration.volume, status);
  const Generation known_generation = entry->second.configuration.generation;
  if (configuration.generation < known_generation) return;
  entry->second = status;
  if (!search->is_match(configuration)) return;
  if (configuration.is_deleted ? static_cast<bool>(search->volume) : is_confirmed_owner(status)) {
    search->result = status;
    search->changed.notify_all();
  } else if (!configuration.is_deleted && (is_first || configuration.generation > known_generation)) {
    ++search->pending_count;
    scope_.spawn(query_single(configuration.owner.name, search, configuration.volume));
  }
}

bool Locator::can_hide_volume(const Search& search) const {
  if (search.has_discarded_report) return true;
  // The caller has seen this volume. A member may have lost its disk, or be missing from the inventory.
  if (search.volume)
    return !search.unanswered.empty() || !search.registered || search.registered->contains(search.root);
  if (search.is_index_unreachable && search.unanswered.empty()) return true;  // The inventory lacks the registrars.
  if (search.registered) {
    return std::ranges::any_of(*search.registered, [&](const auto& entry) {
      const auto reported = search.latest.find(entry.first);
      if (reported == search.latest.end()) return may_have_name(entry.second, search.name);
      const Configuration& configuration = reported->second.configuration;
      if (!may_have_name(make_name_entry(configuration, entry.second.state), search.name)) return false;
      return !configuration.is_deleted && (search.unanswered.contains(configuration.owner.name) ||
                                           search.unanswered.contains(configuration.mirror.name));
    });
  }
  for (const auto& [id, status] : search.latest) {
    // A witness can still hold the claim of a volume that its two unresponsive copies have activated.
    const Configuration& configuration = status.configuration;
    if (configuration.generation == 0 && search.unanswered.contains(configuration.owner.name)) return true;
  }
  // The remaining records of a volume that has lost one can share a rack. A ban does not show whether its node is
  // still in the inventory.
  if (search.has_index &&
      search.unanswered.size() + estimate_lost_records(search.may_lack_records, get_ban_count()) >= kMemberCount)
    return true;
  const std::size_t lost_record_count = search.may_lack_records && !search.unanswered.empty() ? 1 : 0;
  // Racks prove nothing, since members can share one after a drain or an outage.
  return search.unanswered.size() + lost_record_count >= std::min(kMemberCount, nodes_.size());
}

Result<VolumeStatus> Locator::conclude_search(const Search& search) const {
  if (const VolumeStatus* status = search.find_live_status()) return *status;
  if (search.handshake_refusal_count > search.answer_count) return std::unexpected(search.handshake_refusal);
  if (!can_hide_volume(search)) return make_error(ErrorCode::not_found, "volume '{}' does not exist", search.name);
  if (search.unanswered.empty()) {
    return make_error(
        ErrorCode::unreachable,
        "volume '{}' is on none of the {} known nodes, but the name index does not exclude it; update cluster.toml",
        search.name, nodes_.size());
  }
  return make_error(ErrorCode::unreachable, "volume '{}' was not found, but {} of {} nodes did not answer", search.name,
                    search.unanswered.size(), nodes_.size());
}

}  // namespace fhv
