#include "simulation/released_nodes.h"

#include "protocol/admin_messages.h"
#include "protocol/claim_messages.h"
#include "protocol/client_messages.h"
#include "protocol/identity_messages.h"
#include "protocol/io_sample_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/limit_messages.h"
#include "protocol/name_index_messages.h"
#include "protocol/peer_messages.h"
#include "rpc/node_directory.h"

namespace fhv::simulation {
namespace {

template <typename T, std::size_t FieldCount>
struct Layout {
  using Type = T;
  static constexpr std::size_t kFieldCount = FieldCount;
};

// The messages of version 0.4.0, which never change.
// clang-format off
using ReleasedLayouts = std::tuple<
    Layout<GetNodeRequest, 0>, Layout<SetIntentRequest, 17>, Layout<ScanPage, 2>, Layout<ScanReply, 3>,
    Layout<ScanRequest, 7>, Layout<FindNamesRequest, 3>, Layout<BatchReply, 1>, Layout<ClaimRequest, 3>,
    Layout<ResolveClaimsRequest, 4>, Layout<SeedRequest, 3>, Layout<VerbRequest, 9>, Layout<VerifyReply, 3>,
    Layout<VerifyRequest, 2>, Layout<InformRequest, 3>, Layout<ConfirmRecordsRequest, 2>, Layout<MetricsReply, 1>,
    Layout<GetFileDigestsRequest, 0>, Layout<GetMetricsRequest, 0>, Layout<RenewClaimsRequest, 1>,
    Layout<ClaimSource, 3>, Layout<PullClaimReply, 3>, Layout<PullClaimRequest, 3>, Layout<WriteClaimRequest, 4>,
    Layout<RequestId, 7>, Layout<WriteBase, 7>, Layout<IoReply, 6>, Layout<IoRequest, 9>, Layout<LocateRequest, 6>,
    Layout<RelayIoRequest, 1>, Layout<RelayLocateRequest, 1>, Layout<ReportUnresponsiveRequest, 1>,
    Layout<ExchangeIdentitiesRequest, 2>, Layout<IoCounts, 2>, Layout<VolumeIo, 5>, Layout<IoSample, 2>,
    Layout<SampleIoRequest, 1>, Layout<LeaseScope, 2>, Layout<RenewOpenLeaseRequest, 5>, Layout<OpenLeaseReply, 1>,
    Layout<CheckOpenLeasesRequest, 5>, Layout<ChargeLimitsReply, 3>, Layout<ChargeLimitsRequest, 4>, Layout<Target, 3>,
    Layout<EmptyReply, 0>, Layout<NameEntry, 6>, Layout<NameRoster, 2>, Layout<NameIndexRecord, 3>,
    Layout<NameIndexReply, 6>, Layout<QueryNamesRequest, 7>, Layout<RebuildNamesRequest, 6>, Layout<ProbeReply, 9>,
    Layout<ProbeRequest, 3>, Layout<ExchangeReply, 17>, Layout<ExchangeRequest, 12>, Layout<RelayRecordRequest, 2>,
    Layout<ReportCommitReply, 1>, Layout<ReportCommitRequest, 2>, Layout<StreamStart, 3>, Layout<ReplicateReply, 6>,
    Layout<StartGenerationRequest, 3>, Layout<ReplicateRequest, 5>, Layout<ConfirmRequest, 2>,
    Layout<SubscribeReply, 3>, Layout<SubscribeRequest, 6>, Layout<ForwardRequest, 7>, Layout<SplitChangesReply, 4>,
    Layout<SplitChangesRequest, 4>, Layout<PullChangesReply, 7>, Layout<PullChangesRequest, 8>,
    Layout<FetchFragmentReply, 4>, Layout<FetchFragmentRequest, 5>, Layout<WindowState, 4>,
    Layout<GetWindowRequest, 0>, Layout<DigestReply, 3>, Layout<DigestRequest, 3>, Layout<AddressRange, 2>,
    Layout<CompareIndexReply, 6>, Layout<CompareIndexRequest, 3>, Layout<ReleaseCopyRequest, 2>, Layout<MoveStatus, 7>,
    Layout<Interruption, 2>, Layout<VolumeStatus, 19>, Layout<PeerDrain, 6>, Layout<NodeIntent, 14>,
    Layout<RackShare, 4>, Layout<NameIndexStatus, 3>, Layout<NodeStatus, 25>, Layout<MovePlan, 15>,
    Layout<CopyReport, 4>, Layout<Mutation, 3>, Layout<Operation, 6>, Layout<ChangeRange, 5>, Layout<ChangeBatch, 3>,
    Layout<ChangeChunk, 2>, Layout<Change, 2>, Layout<HistoryPosition, 2>, Layout<FindNodeRequest, 1>,
    Layout<ListNodesRequest, 1>, Layout<ReleaseCopyReply, 0>>;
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
    if constexpr (std::is_same_v<T, NodeStatus>) value.feature_level = FeatureLevel::strict_fencing;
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
    log_message(LogLevel::info, "{} has the wire format of version 0.4.0", host.get_name());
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
