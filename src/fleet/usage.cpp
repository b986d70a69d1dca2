#include "fleet/usage.h"

#include "protocol/lease_messages.h"

namespace fhv {
namespace {

Task<std::optional<std::string>> query_user(Transport& transport, std::string node_name, VolumeId volume) {
  const Result<OpenLeaseReply> reply =
      co_await transport.call(node_name, CheckOpenLeasesRequest{volume}, {.timeout = kLeaseDuration + 2s});
  co_return reply ? reply->user_name : std::nullopt;
}

}  // namespace

Task<Status> check_volume_unused(Transport& transport, const VolumeView& volume) {
  const Configuration& configuration = volume.configuration;
  std::vector<Task<std::optional<std::string>>> queries;
  queries.reserve(volume.records.size());
  for (const RecordSummary& record : volume.records) {
    queries.push_back(query_user(transport, record.node.name, configuration.volume));
  }
  for (const std::optional<std::string>& user_name : co_await await_all(std::move(queries))) {
    if (!user_name) continue;
    co_return make_refusal(ErrorCode::busy, volume,
                           fmt::format("volume '{}' is open in a gateway or a mount with the credential '{}'; stop its "
                                       "client, or pass --force",
                                       configuration.properties.name, *user_name));
  }
  co_return Status();
}

}  // namespace fhv
