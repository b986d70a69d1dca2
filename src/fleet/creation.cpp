// Creates volumes in batches: place, claim on all three members, register the names (R24), then activate (R16). A large
// fleet is asked about the names only if the name index cannot show that they are free. The shards of a volume are
// created just before its activation, which adopts them (R22). Initial content is written while the root and the shards
// are still claims.

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <span>
#include <unordered_set>

#include "base/try.h"
#include "fleet/activation.h"
#include "fleet/feature_level.h"
#include "fleet/initial_content.h"
#include "fleet/name_index_builder.h"
#include "fleet/names.h"
#include "fleet/node_sample.h"
#include "fleet/record_audit.h"
#include "fleet/scan.h"
#include "fleet/shards.h"
#include "fleet/volumes.h"
#include "io/partial_effect.h"
#include "io/timeouts.h"
#include "ownership/bucket_names.h"
#include "placement/placement.h"
#include "protocol/claim_messages.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

// A batch must finish well before its claims expire, and each batch reads all records of the fleet twice.
constexpr std::size_t kBatchSizePerNode = 500;
constexpr std::size_t kMaxBatchSize = 25'000;
constexpr std::size_t kMaxItemsPerRequest = 1000;
constexpr std::size_t kBaseSampleSize = 12;
constexpr std::size_t kSampleSizePerClaim = 4;
constexpr std::size_t kSampleGrowthFactor = 4;
constexpr CallOptions kBatchCall{.timeout = 40s};
constexpr Duration kRetryTimeout = 15s;  // From the end of the first attempt.
constexpr Duration kMaxBackoff = 2s;
// Another creator's claim that lasts this long counts as abandoned, and is cancelled if its owner still can.
constexpr Duration kAbandonedClaimAge = 3s;
constexpr CallOptions kConfirmationCall{.timeout = 20s};

struct Item {
  const VolumeSpec* spec = nullptr;
  Status* result = nullptr;
  Configuration claim;
  bool has_renamed_bucket = false;
  bool was_claimed = false;  // In the last attempt.
};

using Items = std::vector<Item*>;

bool is_retryable_failure(const Item& item) {
  if (*item.result) return false;
  const ErrorCode code = item.result->error().code;
  return code == ErrorCode::busy || code == ErrorCode::wrong_node || code == ErrorCode::stale_generation;
}

Items select_items(const Items& items, bool is_successful) {
  Items selected;
  std::ranges::copy_if(items, std::back_inserter(selected),
                       [&](const Item* item) { return item->result->has_value() == is_successful; });
  return selected;
}

// No claim of `items` has been activated, so a failure is safe to retry with other nodes.
void make_failures_retryable(const Items& items) {
  for (Item* item : select_items(items, false)) {
    Error& error = item->result->error();
    if (error.code <= ErrorCode::wrong_state) error.code = ErrorCode::busy;
  }
}

// Adds the names of `items`, and the nodes that they request.
ScanOptions add_names(const Items& items, ScanOptions options) {
  for (const Item* item : items) {
    options.names.push_back(item->spec->properties.name);
    options.required_nodes.insert({item->spec->owner_name, item->spec->mirror_name});
    for (const RequestedNodes& requested : item->spec->shard_nodes)
      options.required_nodes.insert({requested.owner_name, requested.mirror_name});
  }
  return options;
}

std::set<std::string_view> list_member_racks(const Configuration& claim, const NodeTable& nodes) {
  std::set<std::string_view> racks;
  for (const Member* member : {&claim.owner, &claim.mirror, &claim.witness})
    racks.insert(nodes.find_node(member->name)->entry.rack);
  return racks;
}

// True if each of `items` is placed, in three racks or in all that the inventory has.
bool are_spread_over_racks(const Items& items, const NodeTable& nodes) {
  std::set<std::string_view> racks;
  for (const NodeView& node : nodes) racks.insert(node.entry.rack);
  return std::ranges::all_of(items, [&](const Item* item) {
    return *item->result && list_member_racks(item->claim, nodes).size() >= std::min<std::size_t>(3, racks.size());
  });
}

using NodesByRack = std::map<std::string_view, std::vector<const NodeView*>>;

NodesByRack group_answering_nodes(const NodeTable& nodes) {
  NodesByRack nodes_by_rack;
  for (const NodeView& node : nodes) {
    if (node.status) nodes_by_rack[node.entry.rack].push_back(&node);
  }
  return nodes_by_rack;
}

// See may_predate_client_records.
VolumeId draw_volume_id(const VolumeSpec& spec) {
  const VolumeId id = apply_creation_tag(draw_id<VolumeId>(), spec.creation_tag);
  return spec.properties.kind == VolumeKind::block && id.value != 1 ? VolumeId{id.value - 1} : id;
}

// Returns one node in each of enough further racks that the records of `claim` span three, as far as racks answer.
std::vector<std::string> choose_record_holders(const Configuration& claim, const NodeTable& nodes,
                                               const NodesByRack& nodes_by_rack) {
  std::set<std::string_view> racks = list_member_racks(claim, nodes);
  std::vector<std::string> names;
  for (auto rack = nodes_by_rack.begin(); rack != nodes_by_rack.end() && racks.size() < 3; ++rack) {
    if (racks.insert(rack->first).second)
      names.push_back(rack->second[get_drawn_value(claim.volume) % rack->second.size()]->entry.name);
  }
  return names;
}

Result<Candidate*> find_requested_node(const NodeTable& nodes, Placement& placement, const std::string& name) {
  FHV_TRY_VALUE(return, status, nodes.get_status(name));
  FHV_TRY(return, check_member_level(nodes, status));
  if (is_slow(status.intent))
    return make_error(ErrorCode::wrong_state, "node '{0}' is slow; 'fhv node uncordon {0}' clears that mark", name);
  if (Candidate* candidate = placement.find_candidate(name)) return candidate;
  return make_error(ErrorCode::wrong_state, "node '{}' is cordoned or in maintenance, and accepts no new volume", name);
}

Error describe_placement_failure(const VolumeSpec& spec, const NodeTable& nodes, Placement& placement) {
  const std::size_t node_count = placement.get_candidates().size();
  const std::size_t host_count = placement.get_host_count();
  if (node_count >= 3 && host_count < 3) {
    return make_error(ErrorCode::unreachable,
                      "volume '{}' needs 3 hosts, but the {} reachable, uncordoned nodes are on {}; a node's host is "
                      "its 'host' in cluster.toml, or else the host of its address",
                      spec.properties.name, node_count, host_count)
        .error();
  }
  return make_error(node_count < 3 ? ErrorCode::unreachable : ErrorCode::no_space,
                    "volume '{}' needs 3 reachable, uncordoned nodes, 2 of them on different hosts and at most {:.0f}% "
                    "full; {} of {} nodes are reachable and uncordoned",
                    spec.properties.name, 100 * kMaxPlacedFill, node_count, nodes.size())
      .error();
}

Result<Configuration> place_volume(const VolumeSpec& spec, VolumeId id, const NodeTable& nodes, Placement& placement,
                                   const InitialContent* content) {
  const std::uint64_t byte_count = content != nullptr ? content->estimate_bytes(get_shard_index(spec.properties)) : 0;
  PlacementRequest request{.volume = id,
                           .copy = CopyLoad::from_volume(spec.properties, byte_count),
                           .root = find_shard_root({.volume = id, .properties = spec.properties})};
  const std::array<const std::string*, 2> requested_names = {&spec.owner_name, &spec.mirror_name};
  std::array<Candidate*, 2> copies{};
  for (std::size_t index = 0; index < copies.size(); ++index) {
    if (requested_names[index]->empty()) continue;
    const Result<Candidate*> candidate = find_requested_node(nodes, placement, *requested_names[index]);
    if (!candidate) return std::unexpected(candidate.error());
    if (index > 0 && copies[0] != nullptr && copies[0]->host == (*candidate)->host) {
      return make_error(ErrorCode::wrong_state, "owner {} and mirror {} of volume '{}' are both on host '{}'",
                        spec.owner_name, spec.mirror_name, spec.properties.name, get_host_name(copies[0]->node->entry));
    }
    copies[index] = *candidate;
    request.copy_name = *requested_names[index];
  }
  const bool chooses_roles = request.copy_name.empty();
  for (Candidate*& copy : copies) {
    if (copy != nullptr) continue;
    copy = placement.choose_node(request);
    if (copy == nullptr) return std::unexpected(describe_placement_failure(spec, nodes, placement));
    request.copy_name = copy->get_name();
  }
  auto [owner, mirror] = copies;
  request.purpose = Purpose::witness;
  request.copy_name = owner->get_name();
  request.other_member_name = mirror->get_name();
  Candidate* witness = placement.choose_node(request);
  if (witness == nullptr) return std::unexpected(describe_placement_failure(spec, nodes, placement));
  if (chooses_roles && mirror->owner_count < owner->owner_count) std::swap(owner, mirror);
  placement.assign_new_volume(*owner, *mirror, request.copy, request.root);
  ++owner->owner_count;
  ++witness->witness_count;
  Configuration claim{.volume = id,
                      .properties = spec.properties,
                      .owner = owner->node->status->node,
                      .mirror = mirror->node->status->node,
                      .witness = witness->node->status->node};
  claim.properties.created_unix_ms = get_unix_milliseconds();
  return claim;
}

// Returns the number of shards that `spec` asks for.
std::uint64_t count_requested_shards(const VolumeSpec& spec) {
  VolumeProperties initial = spec.properties;
  initial.size_bytes = spec.min_root_size;
  if (!spec.owner_name.empty()) return 1;
  return std::max(spec.min_shard_count, count_needed_shards(initial, spec.properties.size_bytes));
}

// Adds the shard map and the root's requested nodes.
VolumeSpec make_root_spec(const VolumeSpec& spec) {
  Configuration root{.properties = spec.properties};
  VolumeProperties& properties = root.properties;
  const std::uint64_t shard_count = count_requested_shards(spec);
  if (!spec.owner_name.empty()) {
    properties.shard_size = 0;
    properties.is_kept_whole = true;
  } else if (shard_count > 1) {
    properties.size_bytes = spec.min_root_size;
    append_shard_group(root, static_cast<std::uint32_t>(shard_count), draw_random());
    properties.size_bytes = spec.properties.size_bytes;
  }
  if (spec.shard_nodes.empty()) return VolumeSpec{std::move(properties), spec.owner_name, spec.mirror_name};
  return VolumeSpec{std::move(properties), spec.shard_nodes[0].owner_name, spec.shard_nodes[0].mirror_name};
}

// The shards of the last group in a root's map.
struct NewShards {
  NewShards(const Configuration& root, const std::vector<RequestedNodes>& shard_nodes, const NodeTable& nodes,
            Placement& placement, const InitialContent* content = nullptr) {
    const std::vector<ShardGroup>& groups = root.properties.shard_groups;
    const std::uint32_t first_index = groups.size() > 1 ? groups[groups.size() - 2].end_index : 1;
    for (std::uint32_t index = first_index; index < groups.back().end_index && result; ++index) {
      const RequestedNodes requested = shard_nodes.empty() ? RequestedNodes{} : shard_nodes[index % shard_nodes.size()];
      const VolumeSpec spec{make_shard_properties(root.volume, root.properties, index), requested.owner_name,
                            requested.mirror_name};
      Result<Configuration> claim =
          place_volume(spec, get_shard_id(root.volume, root.properties, index), nodes, placement, content);
      if (claim) {
        items.push_back({.result = &result, .claim = std::move(*claim)});
      } else {
        result = std::unexpected(std::move(claim.error()));
      }
    }
  }
  NewShards(const NewShards&) = delete;

  Items list_items() {
    Items pointers;
    for (Item& item : items) pointers.push_back(&item);
    return pointers;
  }

  std::vector<Item> items;
  Status result;  // Shared by `items`, since one failure ends them all.
};

class BatchCreator {
 public:
  BatchCreator(Transport& transport, std::string initiator, InitialContent* content = nullptr)
      : transport_(transport), initiator_(std::move(initiator)), content_(content) {}

  Task<> create_batch(Items items) {
    co_await run_attempts(items);
    for (Item* item : select_items(items, false)) {
      if (!item->has_renamed_bucket) continue;
      *item->result = make_partial_failure(
          item->result->error(), fmt::format("a tenant's bucket is now the volume '{}', but the creation failed",
                                             make_displaced_name(item->spec->properties.name)));
    }
  }

  Task<> run_attempts(Items items) {
    std::optional<Instant> deadline;
    for (Duration backoff = 10ms;; backoff = std::min(2 * backoff, kMaxBackoff)) {
      const Instant start_time = get_time();
      for (Item* item : items) *item->result = {};
      fill_time_ = {};
      const auto attempted_count = std::ssize(items);
      co_await run_attempt(items);
      std::erase_if(items, [](const Item* item) { return !is_retryable_failure(*item); });
      deadline = deadline.value_or(get_time() + kRetryTimeout);
      if (items.empty() || start_time >= *deadline) co_return;
      // Racing creators that see each other's claims all cancel. One attempt has to fit between the others' retries.
      // An item that has met a claim before it made its own obstructs nobody.
      const auto claimed_count = std::ranges::count_if(items, &Item::was_claimed);
      backoff = std::max(backoff, (get_time() - start_time - fill_time_) * claimed_count / attempted_count);
      co_await sleep_for(Duration(draw_random() % (2 * backoff).count()));
    }
  }

  // Precondition: shards.result is a success.
  Task<> claim_shards(NewShards& shards, const NodeTable& nodes) {
    const Items items = shards.list_items();
    co_await send_claims(items);
    co_await spread_claims(select_items(items, true), nodes);
  }

  // Cancels them instead after a failure.
  Task<> activate_shards(NewShards& shards) {
    const Items items = shards.list_items();
    const bool activates = shards.result.has_value();
    co_await resolve_claims(items, activates);
    if (activates) make_failures_retryable(items);
  }

 private:
  using ShardsByRoot = std::map<VolumeId, NewShards>;

  // Places `items` on a sample of the nodes, which grows until their members span as many racks as they can. Yields
  // nullopt, with no item changed, if they need the whole fleet.
  Task<std::optional<NodeTable>> place_on_sample(const Items& items, ShardsByRoot& shards_by_root) {
    std::size_t node_count = kBaseSampleSize;
    for (const Item* item : items) node_count += kSampleSizePerClaim * count_requested_shards(*item->spec);
    const ScanOptions options = add_names(items, {.includes_rack_shares = true, .relies_on_name_index = true});
    for (;; node_count *= kSampleGrowthFactor) {
      Result<std::optional<NodeSample>> sample = co_await query_node_sample(transport_, node_count, options);
      if (!sample) {
        fail_items(items, sample.error());
        co_return NodeTable();
      }
      if (!*sample) co_return std::nullopt;
      NodeTable& nodes = (*sample)->nodes;
      roster_ = std::move((*sample)->roster);
      shards_by_root = place_items(items, nodes);
      if (are_spread_over_racks(items, nodes) &&
          std::ranges::all_of(std::views::values(shards_by_root),
                              [&](NewShards& shards) { return are_spread_over_racks(shards.list_items(), nodes); }))
        co_return std::move(nodes);
      for (Item* item : items) *item->result = {};
    }
  }

  // Also fails the items whose names are in use, and maintains the name index.
  Task<NodeTable> place_on_fleet(const Items& items, ShardsByRoot& shards_by_root) {
    FleetView view = co_await find_conflicts(items, {.includes_rack_shares = true, .relies_on_name_index = true});
    co_await displace_buckets(items, view);
    if (!std::exchange(has_audited_, true)) co_await audit_records(transport_, view.nodes);
    co_await open_name_index(select_items(items, true), view.nodes);
    shards_by_root = place_items(items, view.nodes);
    co_return std::move(view.nodes);
  }

  Task<> run_attempt(Items items) {
    ShardsByRoot shards_by_root;
    std::optional<NodeTable> sample = co_await place_on_sample(items, shards_by_root);
    const bool is_sampled = sample.has_value();
    const NodeTable nodes = is_sampled ? std::move(*sample) : co_await place_on_fleet(items, shards_by_root);
    for (Item* item : items) item->was_claimed = item->result->has_value();
    items = select_items(items, true);
    co_await send_claims(items);
    co_await spread_claims(select_items(items, true), nodes);
    co_await check_claims(select_items(items, true), is_sampled);
    Items sharded_items = select_items(items, true);
    std::erase_if(sharded_items, [&](const Item* item) { return !shards_by_root.contains(item->claim.volume); });
    const auto get_shards = [&](const Item* item) -> NewShards& { return shards_by_root.at(item->claim.volume); };
    TaskScope shard_steps;
    for (const Item* item : sharded_items) shard_steps.spawn(claim_shards(get_shards(item), nodes));
    co_await shard_steps.join();
    for (Item* item : sharded_items) *item->result = get_shards(item).result;
    if (content_ != nullptr) co_await fill_claims(select_items(items, true), shards_by_root);
    for (const Item* item : sharded_items) {
      get_shards(item).result = *item->result;
      shard_steps.spawn(activate_shards(get_shards(item)));
    }
    co_await shard_steps.join();
    for (Item* item : sharded_items) *item->result = get_shards(item).result;
    Items failed_items = select_items(items, false);
    const Items claimed_items = select_items(items, true);
    co_await resolve_claims(claimed_items, true);
    co_await settle_activations(claimed_items, nodes);
    // Safe to retry: the activation was not sent, or a competing creator or the members cancelled the claim first.
    for (Item* item : select_items(claimed_items, false)) {
      ErrorCode& code = item->result->error().code;
      if (code == ErrorCode::unreachable) failed_items.push_back(item);
      if (code == ErrorCode::unreachable || code == ErrorCode::wrong_state) code = ErrorCode::busy;
    }
    co_await resolve_claims(failed_items, false);
    co_await record_outcomes(items, failed_items);
    for (const Item* item : select_items(sharded_items, false))
      std::ignore = co_await correct_shards(transport_, item->spec->properties.name, initiator_);
  }

  // Replaces each unknown outcome by the members' decision.
  Task<> settle_activations(const Items& items, const NodeTable& nodes) {
    std::vector<Configuration> claims;
    for (const Item* item : select_items(items, false)) {
      if (is_outcome_unknown(item->result->error().code)) claims.push_back(item->claim);
    }
    const std::map<VolumeId, bool> outcomes =
        co_await await_activations(transport_, nodes, std::move(claims), initiator_);
    for (Item* item : items) {
      const auto outcome = outcomes.find(item->claim.volume);
      if (outcome == outcomes.end()) continue;
      *item->result = {};
      if (outcome->second) continue;
      *item->result = make_error(ErrorCode::busy, "the claim of name '{}' was cancelled", item->claim.properties.name);
      name_updates_.push_back(make_name_entry(item->claim, NameState::deleted));
    }
  }

  Task<> fill_claims(Items items, const ShardsByRoot& shards_by_root) {
    if (items.empty()) co_return;
    std::vector<VolumeClaims> volumes;
    for (const Item* item : items) {
      VolumeClaims& claims = volumes.emplace_back(1, item->claim);
      if (const auto shards = shards_by_root.find(item->claim.volume); shards != shards_by_root.end())
        std::ranges::transform(shards->second.items, std::back_inserter(claims), &Item::claim);
    }
    const Instant start_time = get_time();
    TaskScope renewal;
    renewal.spawn(renew_claims(volumes));
    std::vector<Status> results = co_await content_->fill_claims(volumes);
    co_await confirm_copies(volumes, results);
    for (std::size_t index = 0; index < items.size(); ++index) *items[index]->result = std::move(results[index]);
    fill_time_ = get_time() - start_time;
  }

  // A copy's node can fail while other copies are still being filled. An activation would then have an unknown outcome,
  // which cannot be retried, so this sets the `results` of that node's volumes to `busy` beforehand.
  Task<> confirm_copies(const std::vector<VolumeClaims>& volumes, std::vector<Status>& results) {
    std::map<std::string, std::vector<Status*>> results_by_node;
    for (std::size_t index = 0; index < volumes.size(); ++index) {
      if (!results[index]) continue;
      for (const Configuration& claim : volumes[index]) {
        for (const Member* copy : {&claim.owner, &claim.mirror}) results_by_node[copy->name].push_back(&results[index]);
      }
    }
    TaskScope probes;
    for (const auto& [name, node_results] : results_by_node) probes.spawn(confirm_node(name, node_results));
    co_await probes.join();
  }

  Task<> confirm_node(const std::string& node_name, const std::vector<Status*>& results) {
    const RenewClaimsRequest probe;
    const Result<EmptyReply> reply = co_await transport_.call(node_name, probe, kConfirmationCall);
    if (reply) co_return;
    for (Status* result : results) {
      *result = make_error(ErrorCode::busy, "node {} failed after its copy was complete: {}", node_name,
                           reply.error().message);
    }
  }

  Task<> renew_claims(const std::vector<VolumeClaims>& volumes) {
    std::map<std::string, RenewClaimsRequest> requests_by_node;
    for (const Configuration& claim : std::views::join(volumes)) {
      for (const Member* copy : {&claim.owner, &claim.mirror})
        requests_by_node[copy->name].volumes.push_back(claim.volume);
    }
    while (true) {
      for (const auto& [name, request] : requests_by_node) std::ignore = transport_.start_request(name, request);
      co_await sleep_for(kClaimRenewalInterval);
    }
  }

  ShardsByRoot place_items(const Items& items, const NodeTable& nodes) {
    Placement placement(nodes);
    ShardsByRoot shards_by_root;
    const auto place_item = [&](Item& item) -> Status {
      const VolumeSpec spec = make_root_spec(*item.spec);
      FHV_TRY_VALUE(return, claim, place_volume(spec, draw_volume_id(*item.spec), nodes, placement, content_));
      item.claim = std::move(claim);
      own_claims_.insert(item.claim.volume);
      if (!is_sharded(spec.properties)) return {};
      std::vector<RequestedNodes> shard_nodes = item.spec->shard_nodes;
      if (shard_nodes.empty()) shard_nodes.push_back({.mirror_name = spec.mirror_name});
      return shards_by_root.try_emplace(item.claim.volume, item.claim, shard_nodes, nodes, placement, content_)
          .first->second.result;
    };
    for (Item* item : select_items(items, true)) *item->result = place_item(*item);
    return shards_by_root;
  }

  static void fail_items(const Items& items, const Error& error) {
    for (Item* item : items) *item->result = std::unexpected(error);
  }

  static void refuse_hidden_name(Item& item, const std::vector<std::string>& node_names) {
    *item.result = make_error(ErrorCode::unreachable, "name '{}' may be in use on the unreachable nodes {}",
                              item.spec->properties.name, fmt::join(node_names, ", "));
  }

  void check_absence_without_index(const Items& items, const NodeTable& nodes) const {
    if (roster_.epoch != 0 || nodes.can_prove_absence()) return;
    for (Item* item : items) refuse_hidden_name(*item, nodes.list_unreachable());
  }

  // Frees the names that tenants' buckets hold for the next attempt of those `items` that are no buckets. A shard
  // counts too, since the name also authorizes access to it.
  Task<> displace_buckets(Items items, const FleetView& view) {
    std::unordered_map<std::string_view, Item*> items_by_name;
    for (Item* item : items) {
      if (item->spec->properties.kind != VolumeKind::bucket && item->spec->displaces_bucket)
        items_by_name.emplace(item->spec->properties.name, item);
    }
    for (const auto& [id, volume] : view.volumes) {
      const auto found = items_by_name.find(volume.configuration.properties.name);
      const auto root = view.volumes.find(get_root_id(volume.configuration));
      if (found == items_by_name.end() || !is_live(volume) || root == view.volumes.end()) continue;
      const Configuration& bucket = root->second.configuration;
      const bool is_in_use = bucket.generation > 0 && !bucket.is_deleted && root->second.state != VolumeState::unknown;
      if (!is_in_use || !(can_displace(bucket.properties) || is_displaced_name(bucket.properties.name))) continue;
      Item& item = *found->second;
      Placement placement(view.nodes);
      const Result<Configuration> placed = place_volume(*item.spec, id, view.nodes, placement, nullptr);
      Status displaced = placed ? Status() : std::unexpected(placed.error());
      if (placed)
        displaced = co_await displace_bucket(transport_, view, bucket.volume, initiator_, item.has_renamed_bucket);
      *item.result = displaced ? make_error(ErrorCode::busy, "a tenant's bucket still has the name '{}'", found->first)
                               : displaced;
      items_by_name.erase(found);
    }
  }

  Task<> open_name_index(Items items, const NodeTable& nodes) {
    if (items.empty()) co_return;
    Result<NameRoster> roster = co_await update_name_index(transport_, nodes);
    if (!roster) co_return fail_items(items, roster.error());
    roster_ = std::move(*roster);
    check_absence_without_index(items, nodes);
  }

  // Yields the entries of other creators with the names of `items`.
  Task<Result<NameEntries>> register_names(Items items) {
    if (roster_.epoch == 0) co_return NameEntries();
    QueryNamesRequest request{.roster = roster_, .includes_reservations = true};
    for (const Item* item : items) {
      request.names.push_back(item->claim.properties.name);
      request.updates.push_back(make_name_entry(item->claim, NameState::claimed));
      request.updates.back().requires_activation = !request.updates.back().tenant.empty();
    }
    FHV_TRY_VALUE(co_return, entries, co_await query_names(transport_, std::move(request)));
    std::erase_if(entries, [&](const auto& entry) { return own_claims_.contains(entry.first); });
    co_return std::move(entries);
  }

  // Of two creators of a name, at least one finds the other's entry, or without an index its claim.
  Task<> check_claims(Items items, bool is_sampled) {
    if (items.empty()) co_return;
    TaskScope scope;
    const Future<Result<NameEntries>> registration = start_task(scope, register_names(items));
    ScanOptions options{.relies_on_name_index = roster_.epoch != 0};
    for (const Item* item : items)
      options.required_nodes.insert({item->claim.owner.name, item->claim.mirror.name, item->claim.witness.name});
    if (is_sampled) {
      co_await registration.wait_until(Instant::max());
      const Result<NameEntries>& entries = registration.get_value();
      if (!entries || std::ranges::all_of(std::views::values(*entries), &NameEntry::is_reservation))
        options.skipped_nodes = list_other_names(transport_, add_names(items, options).required_nodes);
    }
    FleetView view = co_await find_conflicts(items, options);
    Result<NameEntries> others = co_await registration;
    if (!others) co_return fail_items(select_items(items, true), {ErrorCode::busy, others.error().message});
    check_reservations(select_items(items, true), *others);
    std::erase_if(*others, [](const auto& entry) { return entry.second.is_reservation(); });
    // A claim precedes its entry, so only a query that follows the registration must find it.
    if (std::ranges::any_of(*others, [&](const auto& entry) { return !view.volumes.contains(entry.first); })) {
      options.relies_on_name_index = false;
      view = co_await find_conflicts(items, std::move(options));
    }
    check_absence_without_index(select_items(items, true), view.nodes);
    check_registered_volumes(select_items(items, true), *others, view);
    check_own_claims(select_items(items, true), view);
  }

  // An NBD client cannot open a volume of another kind.
  static void check_reservations(const Items& items, const NameEntries& others) {
    for (const auto& [id, entry] : others) {
      if (!entry.is_reservation()) continue;
      for (Item* item : items) {
        if (item->claim.properties.name != entry.name || item->claim.properties.kind != VolumeKind::block) continue;
        *item->result =
            make_error(ErrorCode::wrong_state,
                       "an NBD client of the deleted volume '{0}' may reconnect over TCP, and would use a new "
                       "disk of that name; once it has stopped, run `fhv attachment reset {0}`",
                       entry.name);
      }
    }
  }

  // Fails each item whose name is registered for a volume that no node reported.
  void check_registered_volumes(const Items& items, const NameEntries& others, const FleetView& view) {
    std::unordered_set<std::string_view> hidden_names;
    for (const auto& [id, entry] : others) {
      const auto volume = view.volumes.find(id);
      if (volume == view.volumes.end()) {
        hidden_names.insert(entry.name);
      } else if (volume->second.configuration.is_deleted) {
        name_updates_.emplace_back(entry).state = NameState::deleted;
      }
    }
    for (Item* item : items) {
      const std::string& name = item->claim.properties.name;
      const bool is_bucket = item->claim.properties.kind == VolumeKind::bucket;
      if (!hidden_names.contains(name) && !(is_bucket && hidden_names.contains(make_displaced_name(name)))) continue;
      if (const std::vector<std::string> missing_names = view.nodes.list_missing_names(); !missing_names.empty()) {
        refuse_hidden_name(*item, missing_names);
      } else {
        *item->result =
            make_error(ErrorCode::exists,
                       "name '{0}' belongs to a volume of which no node in cluster.toml has a record; if its "
                       "nodes are lost for good, `fhv volume delete {0}` frees the name",
                       name);
      }
    }
  }

  // No process activates the claims of `cancelled_items`. An entry that misses its update is verified when it is read.
  // A tenant's bucket is acknowledged only once a listing must include it.
  Task<> record_outcomes(Items items, Items cancelled_items) {
    Items buckets;
    for (Item* item : select_items(items, true)) {
      NameEntry entry = make_name_entry(item->claim, NameState::active);
      if (entry.tenant.empty()) continue;
      name_updates_.push_back(std::move(entry));
      buckets.push_back(item);
    }
    for (const Item* item : cancelled_items) name_updates_.push_back(make_name_entry(item->claim, NameState::deleted));
    const QueryNamesRequest request{.roster = roster_, .updates = std::exchange(name_updates_, {})};
    if (request.updates.empty() || roster_.epoch == 0) co_return;
    const auto recorded = co_await (buckets.empty() ? query_names : query_current_index)(transport_, request);
    if (!recorded)
      fail_items(buckets,
                 {ErrorCode::unknown, "the bucket exists, but may not be listed yet: " + recorded.error().message});
  }

  // Fails each item whose name a node reports for another volume or claim.
  Task<FleetView> find_conflicts(Items items, ScanOptions options) {
    std::unordered_map<std::string_view, Item*> items_by_name;
    for (Item* item : items) items_by_name.emplace(item->spec->properties.name, item);
    const bool may_use_index = options.relies_on_name_index || roster_.epoch != 0;
    FleetView view = co_await scan_fleet(transport_, add_names(items, std::move(options)));
    // Former members do not hear of a deletion, so the index decides whether such a volume still exists.
    if (may_use_index && view.nodes.get_name_index_status().chosen_epoch != 0)
      std::erase_if(view.volumes, [](const auto& entry) { return has_only_former_members(entry.second); });
    for (const auto& [id, volume] : view.volumes) {
      const auto found = items_by_name.find(get_original_name(volume.configuration.properties.name));
      if (found == items_by_name.end() || volume.configuration.is_deleted) continue;
      if (has_parent(volume.configuration.properties) ||
          !is_name_conflict(found->second->spec->properties, volume.configuration.properties.name))
        continue;
      if (volume.configuration.generation == 0 && own_claims_.contains(id)) continue;
      Status& result = *found->second->result;
      if (result || result.error().code != ErrorCode::exists) result = report_conflict(volume);
    }
    co_return view;
  }

  // A member that lost its claim before the others stored theirs could have passed an audit without it.
  static void check_own_claims(const Items& items, const FleetView& view) {
    for (Item* item : items) {
      const auto volume = view.volumes.find(item->claim.volume);
      for (const Member* member : {&item->claim.owner, &item->claim.mirror, &item->claim.witness}) {
        if (volume != view.volumes.end() && find_record(volume->second, member->id) != nullptr) continue;
        *item->result = make_error(ErrorCode::busy, "node '{}' did not report its claim of name '{}'", member->name,
                                   item->spec->properties.name);
      }
    }
  }

  Status report_conflict(const VolumeView& volume) {
    const Configuration& other = volume.configuration;
    if (other.generation == 0) {
      if (get_time() >=
          competing_claim_times_.try_emplace(other.volume, get_time()).first->second + kAbandonedClaimAge) {
        static_cast<void>(transport_.call(
            other.owner.name, ResolveClaimsRequest{{other.volume}, false, initiator_, /*is_from_competitor=*/true}));
        // If the owner is dead or has a new id, the mirror's recovery cancels the claim.
        std::ignore =
            transport_.start_request(other.mirror.name, ReportUnresponsiveRequest{{other.volume, other.mirror.id}});
      }
      return make_error(ErrorCode::busy,
                        "name '{}' is claimed by another creator, such as a running clone or import; an abandoned "
                        "claim expires within a minute",
                        other.properties.name);
    }
    if (volume.state == VolumeState::unknown) {
      return make_error(ErrorCode::unreachable, "name '{}' may be in use on the unreachable nodes {}",
                        other.properties.name, fmt::join(volume.needed_nodes, ", "));
    }
    return make_refusal(ErrorCode::exists, volume, fmt::format("volume '{}' already exists", other.properties.name));
  }

  Task<> send_claims(const Items& items) {
    std::map<std::string, Items> items_by_node;
    for (Item* item : items) {
      for (const Member* member : {&item->claim.owner, &item->claim.mirror, &item->claim.witness}) {
        items_by_node[member->name].push_back(item);
      }
    }
    co_await send_batches(items_by_node, ClaimRequest{.name_epoch = roster_.epoch});
    make_failures_retryable(items);
  }

  // A query tolerates unresponsive racks, so a claim whose members share a rack also needs records in other racks.
  Task<> spread_claims(Items items, const NodeTable& nodes) {
    std::map<std::string, Items> items_by_node;
    const NodesByRack nodes_by_rack = group_answering_nodes(nodes);
    for (Item* item : items) {
      for (const std::string& name : choose_record_holders(item->claim, nodes, nodes_by_rack))
        items_by_node[name].push_back(item);
    }
    co_await send_batches(items_by_node, ClaimRequest{.is_for_name_only = true, .name_epoch = roster_.epoch});
    make_failures_retryable(items);
  }

  Task<> resolve_claims(Items items, bool activates) {
    std::map<std::string, Items> items_by_node;
    for (Item* item : items) items_by_node[item->claim.owner.name].push_back(item);
    co_await send_batches(items_by_node, ResolveClaimsRequest{.activates = activates, .initiator = initiator_});
  }

  static void add_item(ClaimRequest& request, const Item& item) { request.claims.push_back(item.claim); }
  static void add_item(ResolveClaimsRequest& request, const Item& item) {
    request.volumes.push_back(item.claim.volume);
  }

  template <typename Request>
  Task<> send_batches(const std::map<std::string, Items>& items_by_node, Request empty_request) {
    TaskScope senders;
    for (const auto& [name, items] : items_by_node) senders.spawn(send_to_node(name, items, empty_request));
    co_await senders.join();
  }

  // Keeps each item's first error.
  template <typename Request>
  Task<> send_to_node(const std::string& node_name, std::span<Item* const> items, const Request& empty_request) {
    while (!items.empty()) {
      const std::span<Item* const> part = items.first(std::min(items.size(), kMaxItemsPerRequest));
      items = items.subspan(part.size());
      Request request = empty_request;
      for (const Item* item : part) add_item(request, *item);
      Result<BatchReply> reply = co_await transport_.call(node_name, request, kBatchCall);
      if (reply && reply->errors.size() != part.size()) {
        reply = make_error(ErrorCode::unknown, "node '{}' returned {} results for {} claims", node_name,
                           reply->errors.size(), part.size());
      }
      for (std::size_t index = 0; index < part.size(); ++index) {
        const std::optional<Error> error = reply ? reply->errors[index] : reply.error();
        if (error && *part[index]->result) *part[index]->result = std::unexpected(*error);
      }
    }
  }

  Transport& transport_;
  std::string initiator_;
  InitialContent* content_;  // Null for empty volumes.
  Duration fill_time_{};     // Of the last attempt.
  bool has_audited_ = false;
  NameRoster roster_;                    // Its epoch is 0 if the fleet has no name index.
  std::vector<NameEntry> name_updates_;  // Not yet sent.
  std::unordered_set<VolumeId> own_claims_;
  std::unordered_map<VolumeId, Instant> competing_claim_times_;  // When each was first seen.
};

Task<std::vector<Status>> create_in_batches(Transport& transport, std::vector<VolumeSpec> specs, std::string initiator,
                                            InitialContent* content) {
  std::vector<Status> results(specs.size());
  std::vector<Item> items;
  std::unordered_set<std::string_view> names;
  for (std::size_t index = 0; index < specs.size(); ++index) {
    const std::string& name = specs[index].properties.name;
    results[index] = validate_spec(specs[index]);
    if (results[index] && !names.insert(name).second) {
      results[index] = make_error(ErrorCode::exists, "volume name '{}' is requested twice", name);
    }
    if (results[index]) items.push_back({&specs[index], &results[index]});
  }
  const std::size_t batch_size =
      std::clamp(transport.list_nodes().size() * kBatchSizePerNode, kBatchSizePerNode, kMaxBatchSize);
  BatchCreator creator(transport, std::move(initiator), content);
  for (auto item = items.begin(); item != items.end();) {
    Items batch;
    for (std::size_t claim_count = 0; item != items.end() && claim_count < batch_size; ++item) {
      batch.push_back(&*item);
      claim_count += count_requested_shards(*item->spec);
    }
    co_await creator.create_batch(std::move(batch));
  }
  co_return results;
}

}  // namespace

Status validate_spec(const VolumeSpec& spec) {
  if (!spec.owner_name.empty() && spec.owner_name == spec.mirror_name) {
    return make_error(ErrorCode::invalid_argument, "owner and mirror of volume {:?} are both node {:?}",
                      spec.properties.name, spec.owner_name);
  }
  if (!spec.shard_nodes.empty() && !(spec.owner_name.empty() && spec.mirror_name.empty())) {
    return make_error(ErrorCode::invalid_argument, "volume {:?} names nodes both for its shards and for itself",
                      spec.properties.name);
  }
  if (is_displaced_name(spec.properties.name)) {
    return make_error(ErrorCode::invalid_argument,
                      "name {:?} has the prefix '{}', which is reserved for tenants' buckets", spec.properties.name,
                      kDisplacedNamePrefix);
  }
  FHV_TRY(return, validate_properties(spec.properties));
  return check_shard_count(spec.properties, count_requested_shards(spec));
}

Task<std::vector<Status>> create_volumes(Transport& transport, std::vector<VolumeSpec> specs, std::string initiator) {
  return create_in_batches(transport, std::move(specs), std::move(initiator), nullptr);
}

Task<std::vector<Status>> create_filled_volumes(Transport& transport, std::vector<VolumeSpec> specs,
                                                InitialContent& content, std::string initiator) {
  return create_in_batches(transport, std::move(specs), std::move(initiator), &content);
}

Task<Status> create_shards(Transport& transport, const FleetView& view, const Configuration& root,
                           const std::vector<RequestedNodes>& shard_nodes, std::string initiator) {
  Placement placement(view.nodes);
  for (const auto& [id, volume] : view.volumes) {
    if (!is_live(volume) || get_root_id(volume.configuration) != root.volume) continue;
    placement.count_shard_copy(root.volume, volume.configuration.owner.name);
    placement.count_shard_copy(root.volume, volume.configuration.mirror.name);
  }
  NewShards shards(root, shard_nodes, view.nodes, placement);
  FHV_TRY(co_return, shards.result);
  BatchCreator creator(transport, std::move(initiator));
  co_await creator.claim_shards(shards, view.nodes);
  co_await creator.activate_shards(shards);
  co_return shards.result;
}

Task<Status> create_volume(Transport& transport, VolumeSpec spec, std::string initiator) {
  std::vector<VolumeSpec> specs = {std::move(spec)};
  co_return (co_await create_volumes(transport, std::move(specs), std::move(initiator))).front();
}

}  // namespace fhv
