#include "fleet/usage.h"

#include "protocol/client_messages.h"
#include "protocol/lease_messages.h"

namespace fhv {
namespace {

struct UsageQuery {
  std::vector<LeaseScope> scopes;
  std::string subject;  // For messages.
  std::set<std::string> former_member_names;
};

// Sets `owner_status` if the request fails with `busy`, or is for the owner and fails. Other nodes can be down for
// good.
Task<std::optional<std::string>> query_user(Transport& transport, std::string node_name, CheckOpenLeasesRequest request,
                                            Status& owner_status) {
  Result<OpenLeaseReply> reply = co_await transport.call(node_name, request, {.timeout = kLeaseDuration + 2s});
  if (reply) co_return reply->user_name;
  if (is_outcome_unknown(reply.error().code)) reply.error().code = ErrorCode::unreachable;  // It changes nothing.
  if (reply.error().code == ErrorCode::busy || (request.is_for_owner && owner_status))
    owner_status = std::unexpected(std::move(reply.error()));
  co_return std::nullopt;
}

Task<Status> query_leases(Transport& transport, const VolumeView& volume, const UsageQuery& query) {
  const Configuration& configuration = volume.configuration;
  std::set<std::string> node_names = query.former_member_names;
  node_names.insert(configuration.owner.name);
  for (const RecordSummary& record : volume.records) node_names.insert(record.node.name);
  Status owner_status;
  std::vector<Task<std::optional<std::string>>> queries;
  for (const std::string& name : node_names) {
    for (const LeaseScope& scope : query.scopes) {
      const CheckOpenLeasesRequest request{configuration.volume, scope, name == configuration.owner.name};
      queries.push_back(query_user(transport, name, request, owner_status));
    }
  }
  for (const std::optional<std::string>& user_name : co_await await_all(std::move(queries))) {
    if (!user_name) continue;
    co_return make_error(ErrorCode::busy,
                         "{} is open in a gateway or a mount with the credential '{}'; stop its client", query.subject,
                         *user_name);
  }
  if (!owner_status && owner_status.error().code != ErrorCode::busy) {
    std::string& message = owner_status.error().message;
    message = fmt::format("owner {} has not confirmed that {} is unused: {}; repeat the command once it serves",
                          configuration.owner.name, query.subject, message);
  }
  co_return owner_status;
}

// The search for a volume ends once its copies have answered. But the witness alone knows the clients that it relays,
// and a client that has not followed the moves has its leases at former members. Yields those of them that answer.
Task<std::set<std::string>> list_former_members(Transport& transport, Configuration configuration) {
  constexpr CallOptions kOptions{.timeout = 2500ms};
  std::set<std::string> names{configuration.witness.name};
  LocateRequest request{.volume = configuration.volume, .includes_history = true};
  Result<VolumeStatus> status = co_await transport.call(configuration.owner.name, request, kOptions);
  if (!status) status = co_await transport.call(configuration.mirror.name, request, kOptions);
  if (status) configuration = std::move(status->configuration);
  for (const HistoryEntry& entry : configuration.history) names.insert({entry.owner, entry.mirror, entry.witness});
  request.includes_history = false;
  std::map<std::string, Future<Result<Bytes>>> calls;
  for (const std::string& name : names) calls.emplace(name, transport.start_request(name, request, kOptions));
  for (const auto& [name, call] : calls) {
    if (!co_await call) names.erase(name);
  }
  co_return names;
}

Task<Status> check_unused(Transport& transport, LocatedVolume located, UsageQuery query) {
  query.former_member_names = co_await list_former_members(transport, located.get_configuration());
  Status status = co_await query_leases(transport, located.get_volume(), query);
  for (GenerationRetry retry; !status && co_await retry.prepare_retry(transport, located, status.error());)
    status = co_await query_leases(transport, located.get_volume(), query);
  if (status || status.error().code != ErrorCode::busy) co_return status;
  co_return make_refusal(ErrorCode::busy, located.get_volume(), std::move(status.error().message));
}

UsageQuery make_volume_query(const LocatedVolume& located) {
  return {{{}, {.is_stateless = true}}, fmt::format("volume '{}'", located.get_configuration().properties.name)};
}

Status suggest_force(Status status) {
  if (!status) status.error().message += ", or pass --force";
  return status;
}

}  // namespace

Task<Status> check_volume_unused(Transport& transport, LocatedVolume located) {
  UsageQuery query = make_volume_query(located);
  co_return suggest_force(co_await check_unused(transport, std::move(located), std::move(query)));
}

Task<Status> check_snapshot_unused(Transport& transport, LocatedVolume located, std::uint64_t cut, std::string path) {
  UsageQuery query{{{.cut = cut}}, fmt::format("snapshot '{}'", path)};
  co_return suggest_force(co_await check_unused(transport, std::move(located), std::move(query)));
}

Task<Status> check_content_replaceable(Transport& transport, LocatedVolume located) {
  UsageQuery query = make_volume_query(located);
  // The stored clients of a bucket are its access keys, which stay valid.
  if (located.get_configuration().properties.kind == VolumeKind::bucket) query.scopes = {{.is_stateless = true}};
  return check_unused(transport, std::move(located), std::move(query));
}

}  // namespace fhv
