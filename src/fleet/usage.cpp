#include "fleet/usage.h"

namespace fhv {
namespace {

Task<std::optional<std::string>> query_user(Transport& transport, std::string node_name,
                                            CheckOpenLeasesRequest request) {
  const Result<OpenLeaseReply> reply = co_await transport.call(node_name, request, {.timeout = kLeaseDuration + 2s});
  co_return reply ? reply->user_name : std::nullopt;
}

}  // namespace

Task<std::optional<std::string>> find_lease_user(Transport& transport, const VolumeView& volume, LeaseScope scope) {
  std::vector<Task<std::optional<std::string>>> queries;
  queries.reserve(volume.records.size());
  for (const RecordSummary& record : volume.records) {
    queries.push_back(query_user(transport, record.node.name, {volume.configuration.volume, scope}));
  }
  for (const std::optional<std::string>& user_name : co_await await_all(std::move(queries))) {
    if (user_name) co_return user_name;
  }
  co_return std::nullopt;
}

Task<Status> check_volume_unused(Transport& transport, const VolumeView& volume) {
  const std::optional<std::string> user_name = co_await find_lease_user(transport, volume, {});
  if (!user_name) co_return Status();
  co_return make_refusal(ErrorCode::busy, volume,
                         fmt::format("volume '{}' is open in a gateway or a mount with the credential '{}'; stop its "
                                     "client, or pass --force",
                                     volume.configuration.properties.name, *user_name));
}

}  // namespace fhv
