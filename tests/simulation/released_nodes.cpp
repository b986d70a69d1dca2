#include "simulation/released_nodes.h"

#include "protocol/admin_messages.h"
#include "protocol/audit_messages.h"
#include "protocol/blob_messages.h"
#include "protocol/claim_messages.h"
#include "protocol/client_messages.h"
#include "protocol/drain_bid_messages.h"
#include "protocol/echo_messages.h"
#include "protocol/entry_messages.h"
#include "protocol/health_messages.h"
#include "protocol/hint_messages.h"
#include "protocol/identity_messages.h"
#include "protocol/inventory_messages.h"
#include "protocol/io_sample_messages.h"
#include "protocol/keeper_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/limit_messages.h"
#include "protocol/name_index_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/poll_messages.h"
#include "protocol/space_messages.h"
#include "rpc/node_directory.h"

namespace fhv::simulation {
namespace {

template <typename T, std::size_t FieldCount>
struct Layout {
  using Type = T;
  static constexpr std::size_t kFieldCount = FieldCount;
};

// The messages of version 0.5.0, which never change. It omits configurations and votes, which no decoder alters.
// clang-format off
using ReleasedLayouts = std::tuple<
    Layout<GetNodeRequest, 0>, Layout<NodeStatus, 27>, Layout<NodeIntent, 16>, Layout<PeerDrain, 6>,
    Layout<Slowness, 3>, Layout<RackShare, 4>, Layout<OutdatedCaller, 3>, Layout<NameIndexStatus, 3>,
    Layout<SetIntentRequest, 19>, Layout<ScanRequest, 10>, Layout<ScanPage, 2>, Layout<ScanReply, 4>,
    Layout<VolumeStatus, 20>, Layout<MoveStatus, 7>, Layout<MovePlan, 15>, Layout<Interruption, 2>,
    Layout<FindNamesRequest, 3>, Layout<ClaimRequest, 3>, Layout<BatchReply, 1>, Layout<Error, 3>,
    Layout<ResolveClaimsRequest, 4>, Layout<SeedRequest, 3>, Layout<Target, 3>, Layout<VerbRequest, 13>,
    Layout<VerifyRequest, 2>, Layout<VerifyReply, 3>, Layout<InformRequest, 3>, Layout<ConfirmRecordsRequest, 2>,
    Layout<EmptyReply, 0>, Layout<GetFileDigestsRequest, 0>, Layout<ClusterFileDigests, 7>,
    Layout<GetMetricsRequest, 1>, Layout<MetricsReply, 1>, Layout<AppendAuditEventRequest, 2>, Layout<AuditEvent, 9>,
    Layout<AuditOutcome, 3>, Layout<EntriesReply, 2>, Layout<AdminEntry, 5>, Layout<SendBlobRequest, 4>,
    Layout<ChangeRange, 5>, Layout<Address, 4>, Layout<SentBlob, 4>, Layout<OffloadedVersion, 2>,
    Layout<RemoteExtent, 2>, Layout<ExtentRange, 3>, Layout<RenewClaimsRequest, 1>, Layout<PullClaimRequest, 3>,
    Layout<ClaimSource, 3>, Layout<PullClaimReply, 3>, Layout<WriteClaimRequest, 4>, Layout<PackedChanges, 3>,
    Layout<ChangeBatch, 3>, Layout<Change, 2>, Layout<Operation, 7>, Layout<SnapshotSet, 2>, Layout<IoRequest, 10>,
    Layout<RequestId, 7>, Layout<HistoryPosition, 2>, Layout<RequestId::UnusedAlias, 0>, Layout<WriteBase, 7>,
    Layout<IoReply, 8>, Layout<LocateRequest, 7>, Layout<RelayIoRequest, 1>, Layout<RelayLocateRequest, 1>,
    Layout<ReportUnresponsiveRequest, 1>, Layout<DrainBidRequest, 1>, Layout<DrainBidReply, 1>,
    Layout<CountEchoesRequest, 1>, Layout<CountEchoesReply, 1>, Layout<CheckRackRequest, 1>,
    Layout<StoreEntriesRequest, 1>, Layout<ReadEntriesRequest, 4>, Layout<HandOverEntriesRequest, 0>,
    Layout<SampleHealthRequest, 0>, Layout<HealthSample, 9>, Layout<PublishHintsRequest, 2>, Layout<LocationHint, 5>,
    Layout<QueryHintsRequest, 2>, Layout<QueryHintsReply, 3>, Layout<ClaimExpiryScanRequest, 1>,
    Layout<ClaimExpiryScanReply, 1>, Layout<ExchangeIdentitiesRequest, 2>, Layout<ExchangeIdentitiesRequest::Reply, 2>,
    Layout<SyncFleetStateRequest, 4>, Layout<PublishedInventory, 4>, Layout<NodeEntry, 4>, Layout<Revocations, 2>,
    Layout<FleetStateReply, 5>, Layout<VoteOnInventoryRequest, 3>, Layout<InventoryEdit, 4>,
    Layout<InventoryVoteReply, 3>, Layout<InventoryVote, 4>, Layout<ApplyInventoryEditRequest, 2>,
    Layout<JoinClusterRequest, 2>, Layout<SampleIoRequest, 1>, Layout<IoSample, 2>, Layout<VolumeIo, 5>,
    Layout<IoCounts, 2>, Layout<LatencyHistogram, 2>, Layout<KeepPositionRequest, 5>, Layout<LogPosition, 3>,
    Layout<KeepPositionReply, 3>, Layout<AnnounceKeeperRequest, 1>, Layout<UpdateLeasesRequest, 4>, Layout<Lease, 6>,
    Layout<LeaseScope, 2>, Layout<LeaseSessionReply, 2>, Layout<WatchLeasesRequest, 1>,
    Layout<RenewOpenLeaseRequest, 5>, Layout<CheckOpenLeasesRequest, 5>, Layout<OpenLeaseReply, 1>,
    Layout<ChargeLimitsRequest, 5>, Layout<ChargeLimitsReply, 4>, Layout<QueryNamesRequest, 7>, Layout<NameRoster, 2>,
    Layout<NameEntry, 6>, Layout<NameIndexReply, 7>, Layout<NameIndexRecord, 4>, Layout<RebuildNamesRequest, 6>,
    Layout<ProbeRequest, 3>, Layout<ProbeReply, 9>, Layout<ExchangeRequest, 12>, Layout<ExchangeReply, 19>,
    Layout<CopyReport, 4>, Layout<Gap, 3>, Layout<Mutation, 3>, Layout<RelayRecordRequest, 2>,
    Layout<ReportCommitRequest, 2>, Layout<ReportCommitReply, 2>, Layout<StartGenerationRequest, 5>,
    Layout<StreamStart, 3>, Layout<CreditRequest, 2>, Layout<ReplicateReply, 8>, Layout<CreditGrant, 3>,
    Layout<ReplicateRequest, 8>, Layout<ConfirmRequest, 3>, Layout<SubscribeRequest, 6>, Layout<SubscribeReply, 4>,
    Layout<ForwardRequest, 8>, Layout<SplitChangesRequest, 4>, Layout<SplitChangesReply, 4>, Layout<ChangeChunk, 2>,
    Layout<PullChangesRequest, 9>, Layout<PullChangesReply, 8>, Layout<FetchFragmentRequest, 3>,
    Layout<FetchFragmentReply, 1>, Layout<GetWindowRequest, 0>, Layout<WindowState, 4>, Layout<DigestRequest, 3>,
    Layout<DigestReply, 3>, Layout<CompareIndexRequest, 4>, Layout<CompareIndexReply, 7>, Layout<AddressRange, 2>,
    Layout<ReleaseCopyRequest, 2>, Layout<ReleaseCopyReply, 1>, Layout<PollVolumesRequest, 2>, Layout<VolumePoll, 6>,
    Layout<PollVolumesReply, 3>, Layout<PollAnswer, 2>, Layout<ReserveSpaceRequest, 2>, Layout<SpaceReservation, 2>,
    Layout<NodeSpace, 3>, Layout<FindNodeRequest, 1>, Layout<ListNodesRequest, 1>, Layout<ListNodesRequest::Reply, 1>,
    Layout<FetchInventoryRequest, 1>>;
// clang-format on

template <typename T, typename... Layouts>
constexpr std::optional<std::size_t> find_field_count(const std::tuple<Layouts...>&) {
  std::optional<std::size_t> count;
  ((count = std::is_same_v<T, typename Layouts::Type> ? std::optional(Layouts::kFieldCount) : count), ...);
  return count;
}

template <typename T>
void remove_later_fields(T& value);

template <typename T>
void remove_later_fields(std::optional<T>& value) {
  if (value) remove_later_fields(*value);
}

template <typename T>
void remove_later_fields(std::vector<T>& elements) {
  for (T& element : elements) remove_later_fields(element);
}

// Decodes a prefix of the fields, so that the others get the defaults that a receiver would give them.
template <typename T>
void remove_later_fields(T& value) {
  constexpr std::optional<std::size_t> kFieldCount = find_field_count<T>(ReleasedLayouts{});
  if constexpr (kFieldCount.has_value()) {
    Encoder encoder;
    std::size_t index = 0;
    for_each_field(value, [&](auto& field) {
      remove_later_fields(field);
      if (index++ < *kFieldCount) encoder.write(field);
    });
    const Bytes fields = std::move(encoder).finish_contiguous();
    const auto length = static_cast<std::uint32_t>(fields.size());
    value = decode<T>(std::string(reinterpret_cast<const char*>(&length), sizeof length).append(fields.view())).value();
    if constexpr (std::is_same_v<T, NodeStatus>) value.feature_level = FeatureLevel::release_0_5;
  }
}

template <typename T>
Bytes convert_message(const Bytes& body) {
  T message = decode<T>(body).value();
  remove_later_fields(message);
  return encode(message);
}

struct Converters {
  Bytes (*convert_request)(const Bytes&);
  Bytes (*convert_reply)(const Bytes&);
};

template <typename... Layouts>
std::map<std::uint16_t, Converters> list_converters(const std::tuple<Layouts...>&) {
  std::map<std::uint16_t, Converters> converters;
  const auto add_method = [&]<typename T>(std::type_identity<T>) {
    if constexpr (requires { T::kMethod; })
      converters[static_cast<std::uint16_t>(T::kMethod)] = {convert_message<T>, convert_message<typename T::Reply>};
  };
  (add_method(std::type_identity<typename Layouts::Type>{}), ...);
  return converters;
}

const Converters* find_converters(std::uint16_t method) {
  static const std::map<std::uint16_t, Converters> converters = list_converters(ReleasedLayouts{});
  const auto entry = converters.find(method);
  return entry == converters.end() ? nullptr : &entry->second;
}

}  // namespace

ReleasedNodes::ReleasedNodes(SimulatedCluster& cluster, const Scenario& scenario, Report& report)
    : cluster_(cluster), report_(report) {
  if (scenario.released_node_probability == 0) return;
  for (const SimulatedHost& host : cluster.hosts) {
    if (!cluster.simulator.draw_chance(scenario.released_node_probability)) continue;
    log_message(LogLevel::info, "{} has the wire format of version 0.5.0", host.get_name());
    upgrade_times_[host.get_name()] =
        cluster.simulator.get_time() + cluster.simulator.draw_duration(1s, scenario.fault_phase_duration);
  }
  cluster.network.set_call_filter(this);
}

bool ReleasedNodes::is_released(const std::string& host_name) {
  const auto upgrade = upgrade_times_.find(host_name);
  if (upgrade == upgrade_times_.end()) return false;
  const std::optional<Member> member = cluster_.get_host(host_name).get_member();
  if (!member) return true;
  BootId& boot = released_boots_[host_name];
  if (boot && boot != member->boot && cluster_.simulator.get_time() >= upgrade->second) {
    upgrade_times_.erase(upgrade);
    report_.increment_counter("upgrades");
    return false;
  }
  boot = member->boot;
  return true;
}

bool ReleasedNodes::involves_released_host(const ReceivedCall& call) {
  return is_released(call.client_name) || is_released(call.server_name);
}

Result<Bytes> ReleasedNodes::filter_request(const ReceivedCall& call) {
  if (!involves_released_host(call)) return call.body;
  const Converters* converters = find_converters(call.method);
  if (converters == nullptr) return make_error(ErrorCode::unsupported, "unknown method {}", call.method);
  return converters->convert_request(call.body);
}

Result<Bytes> ReleasedNodes::filter_reply(const ReceivedCall& call, Result<Bytes> reply) {
  const Converters* converters = find_converters(call.method);
  if (converters == nullptr || !involves_released_host(call)) return reply;
  if (reply) return converters->convert_reply(*reply);
  if (get_refusal_status(reply.error())) reply.error().detail = convert_message<VolumeStatus>(reply.error().detail);
  return reply;
}

}  // namespace fhv::simulation
