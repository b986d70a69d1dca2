#include "fleet/move.h"

#include <algorithm>
#include <charconv>

#include "base/try.h"
#include "fleet/feature_level.h"
#include "fleet/shards.h"
#include "io/partial_effect.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxMoveIdLength = 255;
constexpr CallOptions kVerbCall{.timeout = 30s};
constexpr std::uint32_t kLongPollMs = 500;
constexpr std::size_t kMaxConcurrentMoveCount = 128;  // Half of what a destination queues.

Status check_generation(const VolumeView& volume, std::optional<Generation> requested) {
  const Configuration& configuration = volume.configuration;
  if (!requested || *requested == configuration.generation) return {};
  return make_refusal(*requested < configuration.generation ? ErrorCode::stale_generation : ErrorCode::wrong_state,
                      volume,
                      fmt::format("requested generation {} of volume '{}' differs from current generation {}",
                                  *requested, get_display_name(configuration.properties), configuration.generation));
}

Result<Member> find_source(const VolumeView& volume, const std::string& name) {
  const Configuration& configuration = volume.configuration;
  if (name.empty() || name == configuration.owner.name) return configuration.owner;
  if (name == configuration.mirror.name) return configuration.mirror;
  return make_refusal(
      ErrorCode::wrong_state, volume,
      fmt::format("node {:?} holds no copy of volume '{}': the owner is {} and the mirror is {}", name,
                  get_display_name(configuration.properties), configuration.owner.name, configuration.mirror.name));
}

// Sends the seed, or the swap, after which the move needs no caller. Yields true for a swap, which is then complete.
Task<Result<bool>> start_move(Transport& transport, const LocatedVolume& located, const MoveRequest& request,
                              MoveId id) {
  const Configuration& configuration = located.get_configuration();
  const std::string name = get_display_name(configuration.properties);
  Target target = get_owner_target(configuration);
  FHV_TRY(co_return, check_generation(located.get_volume(), request.generation));
  const Result<Member> source = find_source(located.get_volume(), request.source_name);
  if (!source) co_return std::unexpected(source.error());
  const Result<NodeStatus> destination = located.view.nodes.get_status(request.destination_name);
  if (!destination) co_return std::unexpected(destination.error());
  if (destination->node.id == source->id) {
    co_return make_refusal(ErrorCode::wrong_state, located.get_volume(),
                           fmt::format("node '{}' is already the {} of volume '{}'", source->name,
                                       get_role_name(find_role(configuration, source->id)), name));
  }
  FHV_TRY(co_return, check_member_level(located.view.nodes, *destination));
  const bool is_swap = is_copy(find_role(configuration, destination->node.id));
  // The destination and the owner can both have missed a drain that other nodes store.
  if (!is_swap &&
      (destination->intent.is_cordoned || located.view.nodes.find_node(request.destination_name)->awaits_rebalance)) {
    co_return make_refusal(
        ErrorCode::wrong_state, located.get_volume(),
        fmt::format("destination {0} is cordoned; 'fhv node uncordon {0}' ends that", request.destination_name));
  }
  Result<VolumeStatus> reply;
  if (is_swap) {
    const VerbRequest swap{.target = target,
                           .verb = Verb::handoff,
                           .node_name = configuration.mirror.name,
                           .initiator = request.initiator};
    reply = co_await transport.call(configuration.owner.name, swap, kVerbCall);
  } else {
    target.node = destination->node.id;
    const MovePlan plan{.id = id,
                        .source = source->id,
                        .source_name = source->name,
                        .destination_name = request.destination_name,
                        .hands_off_when_ready = true,
                        .is_offline = request.is_offline,
                        .initiator = request.initiator};
    reply =
        co_await transport.call(request.destination_name, SeedRequest{target, plan, configuration.owner}, kVerbCall);
  }
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  co_return is_swap;
}

Task<> wait_for_generation(Transport& transport, const Configuration& configuration, Generation generation) {
  const LocateRequest request{.volume = configuration.volume, .generation = generation, .wait_ms = kLongPollMs};
  if (!co_await transport.call(configuration.owner.name, request, {.timeout = 2s})) co_await sleep_for(200ms);
}

enum class MoveOutcome : std::uint8_t { pending, absent, completed, aborted };

Task<MoveOutcome> get_move_outcome(Transport& transport, const LocatedVolume& located, const MoveRequest& request,
                                   MoveId id, Generation start_generation) {
  const VolumeView& volume = located.get_volume();
  const bool is_listed = volume.move && volume.move->plan.id == id;
  if (volume.configuration.generation > start_generation) {
    const Result<Configuration> configuration = co_await fetch_history(transport, volume);
    if (!configuration) co_return MoveOutcome::pending;
    if (std::ranges::find(configuration->history, id, &HistoryEntry::move) != configuration->history.end()) {
      co_return MoveOutcome::completed;
    }
    if (std::ranges::count(configuration->ended_moves, id) > 0) co_return MoveOutcome::aborted;
  }
  // An abort that keeps the generation leaves no trace in the configuration.
  const bool has_all_answers = located.view.nodes.find_status(volume.configuration.owner) != nullptr &&
                               volume.state != VolumeState::moving && volume.state != VolumeState::unknown;
  if (is_listed || !has_all_answers) co_return MoveOutcome::pending;
  const Result<VolumeStatus> status =
      co_await transport.call(request.destination_name, LocateRequest{.volume = located.id});
  if (status) co_return status->move && status->move->plan.id == id ? MoveOutcome::pending : MoveOutcome::absent;
  if (status.error().code == ErrorCode::not_found) co_return MoveOutcome::absent;
  // The destination may never return. The mirror stores an abort after the owner, which makes it final.
  const Result<VolumeStatus> mirror = co_await transport.call(
      volume.configuration.mirror.name, LocateRequest{.volume = located.id, .includes_history = true});
  const bool is_aborted = mirror && std::ranges::count(mirror->aborted_moves, id) > 0;
  co_return is_aborted ? MoveOutcome::aborted : MoveOutcome::pending;
}

Task<Status> wait_for_move(Transport& transport, LocatedVolume& located, const MoveRequest& request, MoveId id,
                           const MoveObserver& observer) {
  const Generation start_generation = located.get_configuration().generation;
  // One observation is not a snapshot: the move may complete between the two nodes' answers.
  for (int absent_count = 0; absent_count < 2;) {
    co_await wait_for_generation(transport, located.get_configuration(), located.get_configuration().generation + 1);
    if (Status status = co_await refresh_volume(transport, located); !status) co_return status;
    const MoveOutcome outcome = co_await get_move_outcome(transport, located, request, id, start_generation);
    if (outcome == MoveOutcome::completed) co_return Status();
    if (outcome == MoveOutcome::aborted) break;
    absent_count = outcome == MoveOutcome::absent ? absent_count + 1 : 0;
    if (observer) observer(located);
  }
  const Configuration& configuration = located.get_configuration();
  co_return make_error(
      ErrorCode::io_error,
      "move {} of volume '{}' to {} was aborted or rolled back; generation {} has owner {} and mirror {}",
      format_id(id.value), get_display_name(configuration.properties), request.destination_name,
      configuration.generation, configuration.owner.name, configuration.mirror.name);
}

Result<SeedRequest> make_seed_request(const RawVerb& verb, const VolumeView& volume, Target target) {
  const Configuration& configuration = volume.configuration;
  const std::string& destination_name = verb.destination_name.empty() ? verb.node_name : verb.destination_name;
  const bool is_sent_to_source =
      verb.source_name.empty() && destination_name != verb.node_name && is_copy(find_role(configuration, target.node));
  const Result<Member> source = find_source(volume, is_sent_to_source ? verb.node_name : verb.source_name);
  if (!source) return std::unexpected(source.error());
  const MovePlan plan{.id = verb.move_id.empty() ? draw_id<MoveId>() : parse_move_id(verb.move_id),
                      .source = source->id,
                      .source_name = source->name,
                      .destination_name = destination_name,
                      .initiator = verb.initiator,
                      .id_text = verb.move_id};
  return SeedRequest{target, plan, configuration.owner};
}

// Sends `request` to the owner through a member that answered the scan. Yields `owner_error` if there is none, or if
// that member does not relay the request.
Task<Result<VolumeStatus>> send_relayed_verb(Transport& transport, const LocatedVolume& located, VerbRequest request,
                                             Error owner_error) {
  const Configuration& configuration = located.get_configuration();
  const NodeTable& nodes = located.view.nodes;
  const Member& relay =
      nodes.find_status(configuration.mirror) != nullptr ? configuration.mirror : configuration.witness;
  if (nodes.find_status(relay) != nullptr) {
    Result<VolumeStatus> reply = co_await transport.call(relay.name, request, kVerbCall);
    if (reply || reply.error().code != ErrorCode::wrong_node) co_return reply;
  }
  co_return std::unexpected(std::move(owner_error));
}

Task<Status> move_shard(Transport& transport, const LocatedVolume& root, std::uint64_t index, MoveRequest request,
                        const MoveObserver& observer, VolumeView& result) {
  FHV_TRY_VALUE(co_return, located, select_shard(root, index));
  const auto id = draw_id<MoveId>();
  GenerationRetry retry;
  Result<bool> is_swap = co_await start_move(transport, located, request, id);
  while (!is_swap && !request.generation && co_await retry.prepare_retry(transport, located, is_swap.error())) {
    is_swap = co_await start_move(transport, located, request, id);
  }
  if (!is_swap) co_return std::unexpected(std::move(is_swap.error()));
  Status status = *is_swap ? co_await refresh_volume(transport, located)
                           : co_await wait_for_move(transport, located, request, id, observer);
  if (status && located.get_volume().state != VolumeState::attached) {
    co_await wait_for_generation(transport, located.get_configuration(), located.get_configuration().generation);
    status = co_await refresh_volume(transport, located);
  }
  if (!status) co_return status;
  result = located.get_volume();
  co_return Status();
}

}  // namespace

Task<Result<VolumeView>> move_volume(Transport& transport, MoveRequest request, MoveObserver observer) {
  FHV_TRY_VALUE(co_return, root, co_await find_volume(transport, request.volume_name, request.destination_name));
  FHV_TRY(co_return, root.view.nodes.get_status(request.destination_name));
  const ShardSet set(root.view, root.get_volume());
  VolumeView result;
  std::vector<Task<Status>> moves;
  if (!request.shard_index && set.get_shards().size() > 1) {
    FHV_TRY(co_return, check_generation(root.get_volume(), request.generation));
    MoveRequest shard_request = request;
    if (request.source_name.empty()) shard_request.source_name = root.get_configuration().owner.name;
    for (std::size_t index = 0; index < set.get_shards().size(); ++index, shard_request.generation.reset()) {
      // The move of a shard that no node reported fails, since it may have a copy there.
      const VolumeView& shard = *set.get_shards()[index];
      if (is_reported(shard) && !has_copy_on(shard.configuration, shard_request.source_name)) continue;
      // Its move would be a swap, which leaves a copy on the source.
      if (!request.source_name.empty() && has_copy_on(shard.configuration, request.destination_name)) {
        co_return make_refusal(
            ErrorCode::wrong_state, shard,
            fmt::format("node '{}' already has a copy of volume '{}': move that shard with --shard {}",
                        request.destination_name, get_display_name(shard.configuration.properties), index));
      }
      if (index > 0 && shard.configuration.owner.name == request.destination_name) continue;
      moves.push_back(move_shard(transport, root, index, shard_request, observer, result));
    }
  }
  if (moves.empty())
    moves.push_back(move_shard(transport, root, request.shard_index.value_or(0), request, observer, result));
  FHV_TRY(co_return,
          co_await await_changes(std::move(moves), kMaxConcurrentMoveCount,
                                 fmt::format("only some shards of volume '{}' have moved", request.volume_name)));
  co_return result;
}

Task<Result<VolumeStatus>> send_raw_verb(Transport& transport, RawVerb verb) {
  static const std::map<std::string_view, Verb> kVerbs = {{"detach", Verb::detach},
                                                          {"attach", Verb::attach},
                                                          {"handoff", Verb::handoff},
                                                          {"abort", Verb::abort},
                                                          {"failover", Verb::failover}};
  if (verb.verb != "seed" && !kVerbs.contains(verb.verb)) {
    co_return make_error(ErrorCode::invalid_argument, "unknown verb {:?}", verb.verb);
  }
  if (verb.move_id.size() > kMaxMoveIdLength) {
    co_return make_error(ErrorCode::invalid_argument, "a move id of {} bytes exceeds the limit of {}",
                         verb.move_id.size(), kMaxMoveIdLength);
  }
  const Result<LocatedVolume> located =
      co_await find_shard(transport, verb.volume_name, verb.shard_index, verb.node_name);
  if (!located) co_return std::unexpected(located.error());
  const Result<NodeStatus> receiver = located->view.nodes.get_status(verb.node_name);
  const Member& owner = located->get_configuration().owner;
  if (!receiver && (verb.node_name != owner.name || verb.verb == "seed")) co_return std::unexpected(receiver.error());
  if (!verb.destination_name.empty() && located->view.nodes.find_node(verb.destination_name) == nullptr) {
    co_return std::unexpected(located->view.nodes.get_status(verb.destination_name).error());
  }
  const Target target{located->id, receiver ? receiver->node.id : owner.id, verb.generation};
  if (verb.verb == "seed") {
    const Result<SeedRequest> request = make_seed_request(verb, located->get_volume(), target);
    if (!request) co_return std::unexpected(request.error());
    co_return co_await transport.call(verb.node_name, *request, kVerbCall);
  }
  const VerbRequest request{.target = target,
                            .verb = kVerbs.at(verb.verb),
                            .move = parse_move_id(verb.move_id),
                            .node_name = verb.destination_name,
                            .initiator = verb.initiator};
  if (!receiver) co_return co_await send_relayed_verb(transport, *located, request, receiver.error());
  co_return co_await transport.call(verb.node_name, request, kVerbCall);
}

std::string format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::string format_move_id(const MovePlan& plan) {
  return plan.id_text.empty() ? format_id(plan.id.value) : plan.id_text;
}

MoveId parse_move_id(std::string_view text) {
  if (text.empty()) return {};
  std::uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, 16);
  if (value != 0 && format_id(value) == text) return {value};
  // FNV-1a, which unlike std::hash is the same in every build.
  value = 0xcbf29ce484222325;
  for (const unsigned char character : text) value = (value ^ character) * 0x100000001b3;
  return {std::max<std::uint64_t>(value, 1)};
}

}  // namespace fhv
