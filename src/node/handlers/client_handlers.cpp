// Requests from gateways.

#include "base/metrics.h"
#include "base/try.h"
#include "node/generations/lost_tail.h"
#include "node/generations/proposer.h"
#include "node/handlers/client_access.h"
#include "node/health/io_monitor.h"
#include "node/offload/growth_pause.h"
#include "node/ranges/lifecycle_epoch.h"
#include "node/registry/usage_meter.h"
#include "node/roles/background_pacer.h"
#include "node/roles/mirror_role.h"
#include "node/roles/owner_role.h"
#include "node/roles/recall_service.h"
#include "ownership/shards.h"
#include "protocol/poll_messages.h"
#include "store/cached_reads.h"
#include "volume/file/capabilities.h"
#include "volume/file/growth_refusal.h"
#include "volume/tenant_access.h"
#include "volume/tenant_request.h"

namespace fhv {
namespace {

constexpr std::uint32_t kMaxLocateWaitMs = 60'000;

Result<Volume*> find_accessible_volume(HandlerContext& context, const Target& target, const Identity& identity) {
  Result<Volume*> volume = context.volumes.find_target(target);
  if (!volume) return volume;
  FHV_TRY(return, check_access(identity, **volume));
  return volume;
}

// Every IoRequest that a node receives passes through this first.
void record_caller_role(IoRequest& request, const Identity& identity) {
  request.is_from_tenant |= identity.role == Identity::Role::tenant;
  // A tenant could otherwise fill the queue that the backups wait in.
  request.is_background &= !request.is_from_tenant;
}

Status authorize_command(const Volume& volume, const IoRequest& request) {
  return request.is_from_tenant ? check_tenant_command(volume.get_configuration().properties.kind, request) : Status();
}

std::uint64_t count_data_bytes(const IoReply& reply) {
  std::uint64_t byte_count = 0;
  for (const Bytes& data : reply.data) byte_count += data.size();
  return byte_count;
}

Task<Result<IoReply>> handle_io(HandlerContext& context, IoMonitor& monitor, IoRequest request,
                                const Identity& identity) {
  static Metric& request_count = get_metric(MetricType::counter, "fhv_io_requests_total", "I/O requests received.");
  static Metric& failure_count =
      get_metric(MetricType::counter, "fhv_io_failures_total", "I/O requests refused or left with an unknown outcome.");
  request_count.fetch_add(1, std::memory_order_relaxed);
  const Result<Volume*> found = find_accessible_volume(context, request.target, identity);
  if (!found) co_return std::unexpected(found.error());
  Volume& volume = **found;
  FHV_TRY(co_return, authorize_command(volume, request));
  const std::string tenant = volume.get_configuration().properties.tenant;
  const bool is_suspended = volume.get_configuration().properties.is_suspended;
  TenantRequest tenant_request =
      tenant.empty() && !is_suspended
          ? TenantRequest{}
          : inspect_tenant_request(volume.get_configuration().properties, request, !request.is_from_tenant);
  Result<IoReply> reply;
  if (Status checked = volume.check_generation(request.target.generation); !checked) {
    reply = std::unexpected(std::move(checked.error()));
  } else if (volume.get_owner() == nullptr || !volume.get_owner()->is_serving()) {
    reply = volume.refuse_in_state("serve");
  } else if (request.observed.generation < request.target.generation &&
             volume.get_owner()->stop_at_lost_position(request.observed, request.observed_mac)) {
    reply = volume.refuse(ErrorCode::wrong_state,
                          "volume '{}' has lost writes that this client has seen; run `fhv volume accept-loss`, "
                          "or restart this client if that finds no loss",
                          volume.get_name());
  } else if (is_suspended && tenant_request.is_refused_if_suspended) {
    // An owner that was replaced before the end of the suspension must not refuse for good (R8).
    const std::shared_ptr<OwnerPipeline> pipeline = volume.get_owner()->get_pipeline();
    if (co_await pipeline->confirm_generation() && pipeline->is_serving())
      co_return volume.refuse(ErrorCode::permission_denied, "the tenant of volume '{}' is suspended",
                              volume.get_name());
    reply = volume.refuse(ErrorCode::wrong_state, "volume '{}' is changing its generation", volume.get_name());
  } else {
    volume.record_request();
    const bool is_mutation = request.request_id.has_value();
    const std::shared_ptr<OwnerPipeline> pipeline = volume.get_owner()->get_pipeline();
    const std::uint64_t written_bytes = request.data.size();
    const Target target = request.target;
    const HistoryPosition observed = request.observed;
    IoMonitor::Measurement measurement = monitor.start_measurement(volume.get_configuration().properties);
    if (is_mutation && tenant_request.measure_result != nullptr) {
      const OwnerPipeline::LogObserver bill_mutation = [&](Sequence sequence, const Bytes& result) {
        context.usage_meter.add_mutation(volume.get_configuration(), pipeline, sequence,
                                         measure_usage(tenant_request, {result}));
      };
      reply = co_await pipeline->execute(std::move(request), &bill_mutation);
      context.usage_meter.count_committed_mutations(target.volume);
    } else {
      reply = co_await pipeline->execute(std::move(request));
    }
    if (!reply && file::find_capability_conflict(reply.error())) co_return reply;
    measurement.record_completion(is_mutation, reply ? written_bytes + count_data_bytes(*reply) : 0);
    if (reply && !is_mutation) context.usage_meter.add_usage(tenant, measure_usage(tenant_request, *reply));
    // Not at its arrival: a write can wait for a limit longer than the reports continue.
    if (is_mutation && volume.get_owner() != nullptr) volume.get_owner()->schedule_commit_report();
    if (is_mutation && pipeline->is_active()) volume.get_owner()->get_range_work().notify_change();
    if (reply) reply->committed = pipeline->get_committed_sequence();
    if (reply && context.node.signer.needs_mac({target.generation, reply->committed}, observed))
      reply->committed_mac = context.node.signer.sign_position(target.volume, {target.generation, reply->committed});
    if (reply) reply->checks_bases = true;
    if (!reply) reply = volume.attach_status(std::move(reply.error()));
    if (reply && volume.get_owner() != nullptr)
      reply->next_owner_name = volume.get_owner()->get_moves().get_next_owner_name();
  }
  if (!reply && reply.error().code == ErrorCode::conflict) co_return reply;
  if (!reply && reply.error().code == ErrorCode::wrong_state && is_paused_for_growth(volume))
    reply.error().message = file::kGrowthMessage;
  if (!reply) ++failure_count;
  if (!reply && volume.get_owner() != nullptr) volume.get_owner()->record_waiting_client();
  co_return reply;
}

// Returns nullptr if the request must be refused at once (P5).
Volume* find_serving_volume(HandlerContext& context, const Target& target) {
  const Result<Volume*> volume = context.volumes.find_target(target);
  const bool is_serving = volume && (*volume)->get_configuration().generation == target.generation &&
                          (*volume)->get_owner() != nullptr && (*volume)->get_owner()->is_serving();
  return is_serving ? *volume : nullptr;
}

Task<Result<IoReply>> handle_step_without_epoch(HandlerContext& context, IoMonitor& monitor, IoRequest request,
                                                const Identity& identity, Configuration shard) {
  Result<Bytes> step = co_await bucket::add_settings_epoch(context.node.transport, std::move(shard), request.command);
  // Otherwise the shard refuses the step, and the gateway repeats it.
  if (step) request.command = std::move(*step);
  co_return co_await run_pinned(context.volumes.get_pin(), handle_io(context, monitor, std::move(request), identity));
}

// Among records with one name, a live one is preferred, then one of which this node is a member, then the newest.
Volume* find_best_record(HandlerContext& context, const std::string& name, const Identity& identity) {
  std::vector<VolumeStatus> matches = context.volumes.list_by_name(name);
  std::erase_if(matches, [&](const VolumeStatus& status) {
    return has_parent(status.configuration.properties) || status.configuration.properties.name != name ||
           !identity.may_access(name, status.configuration.volume);
  });
  const auto best = std::ranges::max_element(matches, {}, [](const VolumeStatus& status) {
    const Configuration& configuration = status.configuration;
    return std::tuple(!configuration.is_deleted, configuration.generation > 0, status.state != LocalState::superseded,
                      configuration.properties.created_unix_ms);
  });
  return best == matches.end() ? nullptr : context.volumes.find_volume(best->configuration.volume);
}

// request.wait_ms counts from `start_time`.
Task<Result<VolumeStatus>> locate_record(HandlerContext& context, LocateRequest request, const Identity& identity,
                                         Instant start_time) {
  if (!request.volume && !identity.may_access(request.name)) co_return deny_access(identity);
  Volume* volume =
      request.volume ? context.volumes.find_volume(request.volume) : find_best_record(context, request.name, identity);
  if (volume == nullptr) {
    auto absence = make_error(
        ErrorCode::not_found, "node {} has no record of volume {:?}", context.node.self.name,
        request.volume ? fmt::format("{:016x}", request.volume.value) : request.name.substr(0, kMaxVolumeNameLength));
    const VolumeStatus detail{.node = context.node.self,
                              .may_lack_records = !request.volume && context.node.may_lack_records,
                              .banned_nodes = context.node.intent.banned_nodes};
    if (request.volume || detail.may_lack_records || !detail.banned_nodes.empty())
      absence.error().detail = encode(detail);
    co_return absence;
  }
  FHV_TRY(co_return, check_access(identity, *volume));
  store_observed_position(*volume, request.observed, request.observed_mac);
  if (Proposer* proposer = volume->get_proposer()) proposer->expedite_catch_up();
  const auto has_answer = [&] {
    if (volume->get_configuration().is_deleted) return true;
    return volume->get_configuration().generation >= request.generation &&
           (volume->get_role() != Role::owner || volume->get_state() == LocalState::attached);
  };
  if (request.wait_ms > 0 && request.generation <= volume->get_configuration().generation &&
      volume->get_owner() != nullptr) {
    volume->get_owner()->record_waiting_client();
  }
  const Instant deadline = start_time + std::min(request.wait_ms, kMaxLocateWaitMs) * 1ms;
  while (request.wait_ms > 0 && !has_answer() && co_await volume->get_change_signal().wait_until(deadline)) {
  }
  VolumeStatus status = volume->get_status(request.includes_history);
  status.may_lack_records = context.node.may_lack_records;
  status.banned_nodes = context.node.intent.banned_nodes;
  co_return status;
}

Task<Result<VolumeStatus>> handle_locate(HandlerContext& context, LocateRequest request, const Identity& identity) {
  return locate_record(context, std::move(request), identity, get_time());
}

Task<Result<VolumeStatus>> handle_report(HandlerContext& context, ReportUnresponsiveRequest request,
                                         const Identity& identity) {
  const Result<Volume*> volume = find_accessible_volume(context, request.target, identity);
  if (!volume) co_return std::unexpected(volume.error());
  if (is_copy((*volume)->get_role()) && (*volume)->get_configuration().generation == request.target.generation) {
    const bool may_wait = request.is_from_planner && context.node.monitor.is_saturated((*volume)->get_other_copy().id);
    (*volume)->suspect_other_copy(/*has_waiting_client=*/!may_wait);
    if (MirrorRole* mirror = (*volume)->get_mirror()) mirror->check_owner();
  }
  co_return (*volume)->get_status();
}

struct PollBatch {
  Instant start_time = get_time();  // Shared, so that polls with equal timeouts end together.
  std::vector<PollAnswer> answers;
  Signal answered;
};

Task<> run_poll(HandlerContext& context, VolumePoll poll, std::uint32_t index, const Identity& identity,
                PollBatch& batch) {
  if (poll.report) std::ignore = co_await handle_report(context, {*poll.report}, identity);
  Result<VolumeStatus> status = co_await locate_record(context, make_locate_request(poll), identity, batch.start_time);
  batch.answers.push_back({index, status ? std::optional(std::move(*status)) : std::nullopt});
  batch.answered.notify_all();
}

Task<Result<PollVolumesReply>> handle_polls(HandlerContext& context, PollVolumesRequest request,
                                            const Identity& identity) {
  if (request.polls.size() > kMaxPollBatchSize) {
    co_return make_error(ErrorCode::invalid_argument, "a batch has at most {} polls, not {}", kMaxPollBatchSize,
                         request.polls.size());
  }
  PollBatch batch;
  TaskScope polls;
  for (std::uint32_t index = 0; index < request.polls.size(); ++index)
    polls.spawn(run_poll(context, request.polls[index], index, identity, batch));
  if (batch.answers.empty() && !request.polls.empty()) co_await batch.answered.wait();
  co_await defer_until_idle();
  co_return PollVolumesReply{std::move(batch.answers),
                             static_cast<std::uint32_t>((get_time() - batch.start_time) / 1ms),
                             std::move(request.padding)};
}

// The owner sees this node's credential, so the caller's is checked here.
template <typename Request>
Task<Result<typename Request::Reply>> relay_request(HandlerContext& context, VolumeId id, Request request,
                                                    CallOptions options, const Identity& identity) {
  static Metric& relay_count =
      get_metric(MetricType::counter, "fhv_relayed_requests_total", "Requests passed on to an owner for a client.");
  const Volume* volume = context.volumes.find_volume(id);
  if (volume == nullptr) {
    co_return make_error(ErrorCode::unreachable, "node {} does not know the owner of volume {:016x}",
                         context.node.self.name, id.value);
  }
  FHV_TRY(co_return, check_access(identity, *volume));
  // An owner of release 0.5 ignores IoRequest::is_from_tenant.
  if constexpr (std::is_same_v<Request, IoRequest>) FHV_TRY(co_return, authorize_command(*volume, request));
  ++relay_count;
  co_return co_await context.node.transport.call(volume->get_configuration().owner.name, request, options);
}

Task<Result<IoReply>> handle_relay_io(HandlerContext& context, RelayIoRequest relay, const Identity& identity) {
  record_caller_role(relay.request, identity);
  const VolumeId id = relay.request.target.volume;
  co_return co_await relay_request(context, id, std::move(relay.request), {Channel::data, Duration::max()}, identity);
}

Task<Result<VolumeStatus>> handle_relay_locate(HandlerContext& context, RelayLocateRequest relay,
                                               const Identity& identity) {
  const VolumeId id = relay.request.volume;
  return relay_request(context, id, std::move(relay.request), {}, identity);
}

template <typename Request>
void add_tenant_handler(Dispatcher& dispatcher, HandlerContext& context,
                        Task<Result<typename Request::Reply>> (*handler)(HandlerContext&, Request, const Identity&)) {
  dispatcher.add_handler<Request>(
      Identity::Role::tenant, [&context, handler](Request request, const Identity& identity) {
        return run_pinned(context.volumes.get_pin(), handler(context, std::move(request), identity));
      });
}

}  // namespace

void add_client_handlers(Dispatcher& dispatcher, HandlerContext& context) {
  const auto monitor = std::make_shared<IoMonitor>();
  const auto recalls = std::make_shared<RecallService>(context.volumes);
  const auto pacer = std::make_shared<BackgroundPacer>(context.node.neighbours);
  dispatcher.add_handler<IoRequest>(Identity::Role::tenant, [=, &context](IoRequest request, const Identity& identity) {
    record_caller_role(request, identity);
    Volume* const volume = find_serving_volume(context, request.target);
    if (volume != nullptr && bucket::is_lifecycle_step_without_epoch(volume->get_configuration().properties, request) &&
        check_access(identity, *volume))
      return handle_step_without_epoch(context, *monitor, std::move(request), identity, volume->get_configuration());
    const bool is_paced = request.is_background && !request.request_id && volume != nullptr;
    Task<Result<IoReply>> task =
        recalls->serve_request(std::move(request), [&context, &monitor = *monitor, &identity](IoRequest attempt) {
          return run_pinned(context.volumes.get_pin(), handle_io(context, monitor, std::move(attempt), identity));
        });
    return is_paced ? pacer->run_request(std::move(task)) : std::move(task);
  });
  dispatcher.add_handler<SampleIoRequest>(
      Identity::Role::administrator,
      [monitor](SampleIoRequest request, const Identity&) { return monitor->take_sample(request); });
  add_tenant_handler(dispatcher, context, handle_locate);
  add_tenant_handler(dispatcher, context, handle_report);
  add_tenant_handler(dispatcher, context, handle_polls);
  add_tenant_handler(dispatcher, context, handle_relay_io);
  add_tenant_handler(dispatcher, context, handle_relay_locate);
  add_lease_handlers(dispatcher, context);
  add_hint_handlers(dispatcher, context);
}

}  // namespace fhv
