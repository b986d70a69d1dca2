// Requests from the other members of a volume, and between an owner and a destination.

#include "base/try.h"
#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "node/handlers/handlers.h"
#include "node/health/indirect_probe.h"
#include "node/moves/destination.h"
#include "node/roles/mirror_role.h"
#include "node/roles/owner_role.h"
#include "replication/copy.h"
#include "replication/index_comparison.h"
#include "replication/quarantine.h"
#include "replication/verify.h"
#include "store/cached_reads.h"

namespace fhv {
namespace {

constexpr Duration kActiveMoveLifetime = 4s;
constexpr Duration kLateHandoffDelay = 400ms;
constexpr Duration kRelayedProbeTimeout = 1s;

Status check_peers(HandlerContext& context, NodeId receiver, const Member& sender) {
  const Status checked = context.node.check_peer(sender);
  return checked ? context.volumes.check_receiver(receiver) : checked;
}

// A node that has just started may lack a ban, and so must not become the third node of a retired pair (R21).
bool must_await_bans(HandlerContext& context, VolumeId id) {
  if (context.node.ban_fetcher.get_initial_fetch().is_ready()) return false;
  const Volume* volume = context.volumes.find_volume(id);
  return volume == nullptr || volume->get_role() == Role::none;
}

// The check and the logging of a write happen in one step, with no suspension between them.
Result<Volume*> find_mirror(HandlerContext& context, const Target& target) {
  Result<Volume*> volume = find_current_volume(context, target);
  if (volume && ((*volume)->get_mirror() == nullptr || !(*volume)->is_active_copy())) {
    return (*volume)->refuse_in_state("mirror");
  }
  return volume;
}

ProbeReply make_probe_reply(HandlerContext& context, const ProbeRequest& request) {
  NodeContext& node = context.node;
  ProbeReply reply{.node = node.self,
                   .sync_stall_ms = node.get_disk_stall_ms(),
                   .can_host_copy = node.can_host_copy(),
                   .is_cordoned = node.is_cordoned(),
                   .is_drain_paused = node.intent.is_drain_paused};
  if (node.intent.drain_rate_limit > 0) {
    std::erase_if(context.active_moves,
                  [](const auto& entry) { return get_time() - entry.second > kActiveMoveLifetime; });
    if (request.active_move) context.active_moves[request.active_move] = get_time();
    const std::size_t share_count = context.active_moves.size() + (request.active_move ? 0 : 1);
    reply.move_rate_limit = std::max<std::uint64_t>(node.intent.drain_rate_limit / share_count, 1);
  }
  return reply;
}

Task<Result<ProbeReply>> handle_probe(HandlerContext& context, ProbeRequest request) {
  std::vector<Task<Result<ProbeReply>>> probes;
  probes.reserve(request.relayed_names.size());
  const Instant start_time = get_time();
  for (const std::string& name : request.relayed_names)
    probes.push_back(context.node.transport.call(name, ProbeRequest{}, {.timeout = kRelayedProbeTimeout}));
  ProbeReply reply = make_probe_reply(context, request);
  reply.padding = std::move(request.padding);
  for (Task<Result<ProbeReply>>& probe : probes) {
    if (const Result<ProbeReply> relayed = co_await probe) reply.reached_nodes.push_back(relayed->node);
    reply.relay_duration_us = (get_time() - start_time) / 1us;
  }
  co_return reply;
}

Task<Result<CountEchoesReply>> handle_count_echoes(HandlerContext& context, CountEchoesRequest request) {
  co_return CountEchoesReply{co_await count_echoes(context.node.transport, std::move(request.node_name))};
}

Task<Result<ExchangeReply>> handle_exchange(HandlerContext& context, ExchangeRequest request) {
  if (request.action == Action::catch_up) co_await context.node.disk_check.get_initial_check();
  if (must_await_bans(context, request.configuration.volume)) co_await context.node.ban_fetcher.get_initial_fetch();
  if (Status checked = check_peers(context, request.receiver, request.sender); !checked) {
    co_return std::unexpected(std::move(checked.error()));
  }
  Volume& volume = context.volumes.install(request.configuration);
  co_return co_await volume.get_peers().handle_exchange(std::move(request));
}

// The recorder checks its bans against the owner, exactly as for a direct request.
Task<Result<ExchangeReply>> handle_relay_record(HandlerContext& context, RelayRecordRequest relay) {
  NodeContext& node = context.node;
  FHV_TRY(co_return, node.check_peer(relay.configuration.owner));
  const std::optional<Member> recorder = co_await node.probe_node(relay.recorder_name, kRelayedProbeTimeout);
  if (!recorder) co_return make_error(ErrorCode::unreachable, "recorder {} is unresponsive", relay.recorder_name);
  FHV_TRY(co_return, node.check_peer(*recorder));
  const ExchangeRequest request{.receiver = recorder->id,
                                .sender = relay.configuration.owner,
                                .configuration = relay.configuration,
                                .sends_release_requests = true};
  co_return co_await node.transport.call(recorder->name, request);
}

Task<Result<ReportCommitReply>> handle_report_commit(HandlerContext& context, ReportCommitRequest request) {
  const Result<Volume*> volume = find_current_volume(context, request.target);
  if (!volume) co_return std::unexpected(volume.error());
  (*volume)->get_commit_receiver().handle_report(request.committed);
  co_return ReportCommitReply{.defers_saves = true, .is_full = !context.node.has_space_for_copy()};
}

Task<Result<ReplicateReply>> handle_start_generation(HandlerContext& context, StartGenerationRequest request) {
  const Configuration& configuration = request.configuration;
  if (must_await_bans(context, configuration.volume)) co_await context.node.ban_fetcher.get_initial_fetch();
  if (Status checked = check_peers(context, request.receiver, configuration.owner); !checked) {
    co_return std::unexpected(std::move(checked.error()));
  }
  context.volumes.install(configuration);
  const Result<Volume*> volume =
      find_mirror(context, {configuration.volume, request.receiver, configuration.generation});
  if (!volume) co_return std::unexpected(volume.error());
  const Result<ReplicateReply> reply = (*volume)->get_mirror()->handle_start(request);
  const bool completes_move = static_cast<bool>(configuration.history.back().move);
  const Future<Done> synced = context.node.store.sync();
  if (!follows_handoff(configuration)) co_await synced;
  if (completes_move) context.node.observe_step("mirror_activate");
  co_return reply;
}

std::uint64_t get_payload_size(const std::vector<Mutation>& mutations) {
  std::uint64_t size = 0;
  for (const Mutation& mutation : mutations) size += fhv::get_payload_size(mutation.operations);
  return size;
}

Task<Result<ReplicateReply>> handle_replicate(HandlerContext& context, ReplicateRequest request) {
  NodeContext& node = context.node;
  const WriteQueue::Write write{request.target.volume, get_payload_size(request.mutations), WriteQueue::Overflow::wait};
  const bool is_delayed = !node.write_queue.try_admit(node.store, write);
  if (is_delayed) {
    // Until the committed mutations are applied, the data that they overwrite is not garbage.
    FHV_TRY_VALUE(co_return, waiting_volume, find_mirror(context, request.target));
    FHV_TRY(co_return, waiting_volume->get_mirror()->handle_replicate({request.target, request.committed}));
    co_await node.write_queue.wait_for_admission(node.store, write,
                                                 [&] { return !find_mirror(context, request.target); });
  }
  const Result<Volume*> volume = find_mirror(context, request.target);
  if (!volume) co_return std::unexpected(volume.error());
  const bool is_commit_notice = request.mutations.empty();
  if (!is_commit_notice) (*volume)->record_request();
  Result<ReplicateReply> reply = (*volume)->get_mirror()->handle_replicate(std::move(request));
  // The owner then keeps few mutations in flight, so that a handoff need not wait for many.
  if (reply && is_delayed) reply->has_active_neighbour = true;
  if (reply && is_commit_notice) {
    // It acknowledges nothing, so it needs no disk write. The reply must then claim nothing that may not be durable.
    reply->is_complete = false;
    co_return reply;
  }
  if (!reply) co_return reply;
  // The owner commits only after this reply, so the apply that follows finds its index entries in memory.
  const Future<Done> synced = node.store.sync(), prefetched = node.store.prefetch_tail(write.volume);
  const Instant start_time = get_time();
  co_await synced;
  co_await prefetched;
  node.health.record_latency(get_time() - start_time);
  co_return reply;
}

Task<Result<EmptyReply>> handle_confirm(HandlerContext& context, ConfirmRequest request) {
  const Result<Volume*> volume = find_mirror(context, request.target);
  if (!volume) co_return std::unexpected(volume.error());
  (*volume)->get_limit_debt().merge_debt(LimitDebt::convert_microseconds(request.limit_debt_us));
  (*volume)->record_request();
  (*volume)->get_mirror()->confirm_sequence(request.logged_sequence);
  co_return EmptyReply{};
}

Task<Result<SentBlob>> handle_send_blob(HandlerContext& context, SendBlobRequest request) {
  FHV_TRY_VALUE(co_return, volume, find_mirror(context, request.target));
  apply_committed(context.node.store, request.target.volume, request.range.through);
  co_return co_await volume->get_mirror()->get_blob_sender().serve_request(std::move(request));
}

Task<Result<DigestReply>> handle_digest(HandlerContext& context, DigestRequest request) {
  const Result<Volume*> volume = find_mirror(context, request.target);
  if (!volume) co_return std::unexpected(volume.error());
  apply_committed(context.node.store, request.target.volume, request.range.through);
  Result<DigestReply> reply = co_await compute_digest(context.node.store, request.target.volume, request.range,
                                                      request.is_scrub ? IoClass::scrub : IoClass::drain);
  if (!reply && reply.error().code == ErrorCode::corrupt) {
    const Address end = request.is_scrub ? request.range.end : Address{.space = Address::Space::end};
    context.scrubber.report_damage(request.target.volume, request.range.start, end);
  }
  co_return reply;
}

// A displaced node that receives only small packets could complete its return, and would then stop I/O again.
Task<Status> check_returning_node(HandlerContext& context, const SubscribeRequest& request) {
  const Volume* volume = context.volumes.find_volume(request.target.volume);
  if (volume == nullptr || !is_displaced(volume->get_configuration(), request.destination.id) ||
      is_move_unfinished(volume->get_record(), request.move.plan.id)) {
    co_return Status();
  }
  const Result<ProbeReply> reply = co_await context.node.monitor.probe_with_padding(request.destination.name);
  if (!reply && reply.error().code == ErrorCode::timeout) co_return std::unexpected(reply.error());
  co_return Status();
}

Task<Result<SubscribeReply>> handle_subscribe(HandlerContext& context, SubscribeRequest request) {
  FHV_TRY(co_return, co_await check_returning_node(context, request));
  if (Status checked = check_peers(context, request.target.node, request.destination); !checked) {
    co_return std::unexpected(std::move(checked.error()));
  }
  const Result<Volume*> volume = find_current_volume(context, request.target);
  if (!volume) co_return std::unexpected(volume.error());
  if ((*volume)->get_owner() == nullptr) co_return (*volume)->refuse_in_state("seed");
  const bool is_known_move = is_move_unfinished((*volume)->get_record(), request.move.plan.id);
  Result<SubscribeReply> reply = (*volume)->get_owner()->get_moves().handle_subscribe(request);
  if (const MovePlan& plan = request.move.plan; reply && !plan.is_repair && plan.source == context.node.self.id) {
    reply->source = make_probe_reply(context, {request.move.phase == MovePhase::seeding ? plan.id : MoveId{}});
  }
  // A destination acts only on a durable admission or abort (R4).
  if (!reply || !is_known_move) co_await context.node.store.sync();
  co_return reply;
}

// If the owner fails after its vote, the old mirror's verdict only completes the move. The new one then needs its own.
Task<> watch_prepared_handoff(Volume& volume) {
  co_await sleep_for(kLateHandoffDelay);
  co_await volume.get_node().monitor.anticipate_verdict(volume.get_configuration().owner,
                                                        volume.get_configuration().witness);
}

Task<Result<EmptyReply>> handle_forward(HandlerContext& context, ForwardRequest request) {
  NodeContext& node = context.node;
  const WriteQueue::Write write{request.target.volume, get_payload_size(request.mutations)};
  if (!node.write_queue.try_admit(node.store, write)) {
    co_await node.write_queue.wait_for_admission(node.store, write,
                                                 [&] { return !find_current_volume(context, request.target); });
  }
  const Result<Volume*> volume = find_current_volume(context, request.target);
  if (!volume) co_return std::unexpected(volume.error());
  const bool is_prepare = request.final_sequence.has_value();
  const MoveId move = request.move;
  const Result<bool> needs_sync = (*volume)->get_destination().handle_forward(std::move(request));
  if (!needs_sync) co_return std::unexpected(needs_sync.error());
  if (*needs_sync) co_await context.node.store.sync();
  if (!is_prepare) co_return EmptyReply{};
  // During a slow sync the move can end and its data be dropped.
  const std::optional<MovePlan>& plan = (*volume)->get_record().incoming_move;
  if (!plan || plan->id != move) co_return (*volume)->refuse_in_state("prepare");
  (*volume)->spawn(watch_prepared_handoff(**volume));
  context.node.observe_step("prepare");
  co_return EmptyReply{};
}

// A transfer's range ends at a committed sequence. A node that knows the requester's generation has cut its tail to the
// true history, so it may apply that far (R17). An owner applies only through its pipeline.
Status prepare_source(HandlerContext& context, const Target& target, Sequence through) {
  const Result<Volume*> volume = context.volumes.find_target(target);
  if (!volume) return std::unexpected(volume.error());
  if ((*volume)->get_configuration().generation < target.generation)
    return (*volume)->check_generation(target.generation);
  // Until it has caught up, the later generation of a restarted member can be of a forgotten branch (R46).
  const Proposer* proposer = (*volume)->get_proposer();
  if (proposer != nullptr && !proposer->can_vote()) FHV_TRY(return, (*volume)->check_generation(target.generation));
  if ((*volume)->get_branch_guard().may_differ_from(target.generation)) return (*volume)->refuse_in_state("pull from");
  // Such a copy hides the data that its later mutations overwrote, so the history must include those first (R18).
  const Configuration& configuration = (*volume)->get_configuration();
  if (configuration.stopped_since != 0 && (*volume)->get_copy().applied > configuration.start_sequence)
    return (*volume)->refuse_in_state("pull from");
  if ((*volume)->get_owner() == nullptr) apply_committed(context.node.store, target.volume, through);
  return {};
}

Task<Result<SplitChangesReply>> handle_split(HandlerContext& context, SplitChangesRequest request) {
  FHV_TRY(co_return, prepare_source(context, request.target, request.range.through));
  Result<SplitChangesReply> reply = co_await context.node.transfers.get_source().serve_split(request);
  if (!reply && reply.error().code == ErrorCode::corrupt)
    context.scrubber.report_damage(request.target.volume, request.range.start);
  if (reply) reply->is_backfilling = context.node.transfers.is_backfilling(request.target.volume);
  co_return reply;
}

// Returns the volume of which `id` is a quarantined copy on this node, or nullptr.
Volume* find_quarantined_volume(HandlerContext& context, VolumeId id) {
  if (context.volumes.find_volume(id) != nullptr || context.node.store.get_copy(id).applied == 0) return nullptr;
  for (const VolumeId candidate : get_quarantine_ids(id)) {
    if (Volume* volume = context.volumes.find_volume(candidate)) return volume;
  }
  return nullptr;
}

// After an accepted loss, a copy may hold discarded mutations under stamps that are in use again.
Status check_repair_stamps(const Volume& volume, Sequence through) {
  if (!volume.get_record().needs_rebuild || through <= find_discard_limit(0, volume.get_configuration())) return {};
  return make_error(ErrorCode::wrong_state, "sequence {} follows discarded mutations", through);
}

// The copy's stamps are valid only for the generation that has restricted them.
Task<Result<PullChangesReply>> pull_quarantined_copy(HandlerContext& context, Volume& volume,
                                                     PullChangesRequest request) {
  FHV_TRY(co_return, context.volumes.check_receiver(request.target.node));
  FHV_TRY(co_return, volume.check_generation(request.target.generation));
  FHV_TRY(co_return, check_repair_stamps(volume, request.range.through));
  co_return co_await context.node.transfers.get_source().serve_pull(request, [](const AddressRange&) {});
}

Task<Result<PullChangesReply>> handle_pull(HandlerContext& context, PullChangesRequest request) {
  if (Volume* volume = request.may_stage ? nullptr : find_quarantined_volume(context, request.target.volume))
    co_return co_await pull_quarantined_copy(context, *volume, std::move(request));
  if (Status prepared = prepare_source(context, request.target, request.range.through); !prepared) {
    co_return std::unexpected(std::move(prepared.error()));
  }
  const VolumeId id = request.target.volume;
  if (!request.may_stage)
    FHV_TRY(co_return, check_repair_stamps(*context.volumes.find_volume(id), request.range.through));
  // The writes of a later generation hide data that the copies of the requested one hold, and a transfer is compared
  // with one of those. Its receiver resumes once it knows the later generation.
  if (request.may_stage && context.node.store.get_copy(id).applied > request.range.through)
    FHV_TRY(co_return, context.volumes.find_volume(id)->check_generation(request.target.generation));
  const auto report_damage = [&](const AddressRange& range) {
    context.scrubber.report_damage(id, range.start, range.end);
  };
  Result<PullChangesReply> reply = co_await context.node.transfers.get_source().serve_pull(request, report_damage);
  if (!reply && reply.error().code == ErrorCode::wrong_state) {
    // Only repairs are not staged. The other copy's damage cannot be repaired until this one is complete.
    if (!request.may_stage) context.volumes.find_volume(id)->get_backfill().get_schedule().end_grace();
    if (context.node.transfers.is_backfilling(id)) reply.error().code = ErrorCode::busy;
  }
  co_return reply;
}

Task<Result<CompareIndexReply>> handle_compare_index(HandlerContext& context, CompareIndexRequest request) {
  const std::function<Status()> prepare = [&] {
    return prepare_source(context, request.target, request.range.through);
  };
  Result<CompareIndexReply> reply = co_await serve_comparison(context.node.store, request, prepare);
  if (reply) {
    for (const auto& [start, end] : reply->lost) context.scrubber.report_damage(request.target.volume, start, end);
  }
  if (!reply && reply.error().code == ErrorCode::corrupt)
    context.scrubber.report_damage(request.target.volume, request.range.start, request.range.end);
  co_return reply;
}

Task<Result<ReleaseCopyReply>> handle_release_copy(HandlerContext& context, ReleaseCopyRequest request) {
  FHV_TRY(co_return, check_peers(context, request.target.node, request.sender));
  FHV_TRY_VALUE(co_return, volume, find_current_volume(context, request.target));
  if (!volume->is_active_copy() || !volume->is_complete()) co_return volume->refuse_in_state("release a copy of");
  FHV_TRY(co_return, co_await context.scrubber.release_superseded_copy(*volume, request.sender));
  co_await context.node.store.sync();
  co_return ReleaseCopyReply{.is_synced = true};
}

template <typename Reply>
Task<Result<Reply>> refuse_request(Error error) {
  co_return std::unexpected(std::move(error));
}

// For a request by which a node takes a role in a volume, or acts in one.
template <typename Request>
void add_member_handler(Dispatcher& dispatcher, HandlerContext& context, RequestHandler<Request> handler) {
  const auto run_handler = [&context, handler](Request request, const Identity& caller) {
    Status status = check_node_level(caller.feature_level, context.node.intent.common_node_level);
    if (!status) return refuse_request<typename Request::Reply>(std::move(status.error()));
    return run_pinned(context.volumes.get_pin(), handler(context, std::move(request)));
  };
  dispatcher.add_handler<Request>(Identity::Role::administrator, run_handler);
}

}  // namespace

void add_peer_handlers(Dispatcher& dispatcher, HandlerContext& context) {
  add_administrator_handler<ProbeRequest>(dispatcher, context, handle_probe);
  add_administrator_handler<CountEchoesRequest>(dispatcher, context, handle_count_echoes);
  add_member_handler<ExchangeRequest>(dispatcher, context, handle_exchange);
  add_administrator_handler<RelayRecordRequest>(dispatcher, context, handle_relay_record);
  add_administrator_handler<ReportCommitRequest>(dispatcher, context, handle_report_commit);
  add_member_handler<StartGenerationRequest>(dispatcher, context, handle_start_generation);
  add_member_handler<ReplicateRequest>(dispatcher, context, handle_replicate);
  add_administrator_handler<ConfirmRequest>(dispatcher, context, handle_confirm);
  add_administrator_handler<DigestRequest>(dispatcher, context, handle_digest);
  add_member_handler<SendBlobRequest>(dispatcher, context, handle_send_blob);
  add_member_handler<SubscribeRequest>(dispatcher, context, handle_subscribe);
  add_member_handler<ForwardRequest>(dispatcher, context, handle_forward);
  add_member_handler<SplitChangesRequest>(dispatcher, context, handle_split);
  add_member_handler<PullChangesRequest>(dispatcher, context, handle_pull);
  add_administrator_handler<CompareIndexRequest>(dispatcher, context, handle_compare_index);
  add_administrator_handler<ReleaseCopyRequest>(dispatcher, context, handle_release_copy);
}

}  // namespace fhv
