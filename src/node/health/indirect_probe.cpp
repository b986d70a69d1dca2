#include "node/health/indirect_probe.h"

#include <array>

namespace fhv {
namespace {

constexpr Duration kEchoInterval = 50ms;
constexpr Duration kEchoTimeout = 150ms;
constexpr CallOptions kCountCall{.timeout = 3s};

bool is_path_healthy(std::uint32_t answer_count) { return answer_count + 1 >= kEchoSeriesLength; }

}  // namespace

Task<bool> is_echo_answered(Transport& transport, std::string node_name) {
  constexpr int kRequestCount = 4;
  const Future<Done> echo;
  for (int index = 0; index < kRequestCount && !echo.is_ready(); ++index) {
    transport.send_echo_request(node_name, echo);
    co_await sleep_for(kEchoInterval);
  }
  co_return echo.is_ready();
}

Task<std::uint32_t> count_echoes(Transport& transport, std::string node_name) {
  const std::array<Future<Done>, kEchoSeriesLength> answers;
  for (Instant send_time = get_time(); const Future<Done>& answer : answers) {
    transport.send_echo_request(node_name, answer);
    send_time += kEchoInterval;
    if (send_time > get_time()) co_await sleep_until(send_time);
  }
  co_await sleep_for(kEchoTimeout);
  co_await sleep_for(0s);  // After a late wake-up, the answers may still be in the socket.
  co_return std::ranges::count_if(answers, &Future<Done>::is_ready);
}

Task<IndirectProbe> probe_indirectly(Transport& transport, std::string peer_name, std::string third_name) {
  using Finding = IndirectProbe::Finding;
  Task<Result<CountEchoesReply>> call =
      transport.call(third_name, CountEchoesRequest{std::move(peer_name)}, kCountCall);
  const std::uint32_t own_count = co_await count_echoes(transport, std::move(third_name));
  const Result<CountEchoesReply> reply = co_await call;
  if (!reply && is_connection_failure(reply.error().code)) co_return IndirectProbe{};
  IndirectProbe probe{.finding = Finding::silent, .is_udp_blocked = own_count == 0};
  if (reply && reply->answer_count > 0) {
    const bool are_paths_healthy = is_path_healthy(reply->answer_count) && is_path_healthy(own_count);
    probe.finding = are_paths_healthy ? Finding::partitioned : Finding::congested;
  }
  co_return probe;
}

}  // namespace fhv
