#include "client/path_prober.h"

#include "protocol/poll_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kPaddingSize = 9216;  // The largest common jumbo frame.
constexpr std::size_t kMaxRunningCount = 4;
constexpr Duration kProbeTimeout = 10s;  // A congested link meets it.
constexpr Duration kProbeInterval = 30s;
constexpr Duration kVerdictLifetime = 2 * kProbeInterval;

// A dropped packet blocks its connection, so the probe uses the channel on which a client sends nothing else. The small
// request keeps the authentication out of that packet, and shows that the node is running.
Task<PathProber::Verdict> probe_path(Transport& transport, std::string node_name) {
  using enum PathProber::Verdict;
  constexpr CallOptions kOptions{Channel::bulk, kProbeTimeout};
  Result<PollVolumesReply> reply = co_await transport.call(node_name, PollVolumesRequest{}, kOptions);
  if (!reply) co_return unknown;
  reply = co_await transport.call(node_name, PollVolumesRequest{.padding = std::string(kPaddingSize, '\0')}, kOptions);
  if (reply) co_return passes_large_packets;
  co_return reply.error().code == ErrorCode::timeout ? drops_large_packets : unknown;
}

}  // namespace

void PathProber::start_probe(const std::string& node_name) {
  Path& path = paths_[node_name];
  if (running_count_ < kMaxRunningCount && get_time() >= path.next_probe_time) scope_.spawn(run_probe(node_name, path));
}

PathProber::Verdict PathProber::get_verdict(const std::string& node_name) const {
  const auto entry = paths_.find(node_name);
  return entry != paths_.end() && get_time() < entry->second.expiry_time ? entry->second.verdict : Verdict::unknown;
}

Task<> PathProber::run_probe(std::string node_name, Path& path) {
  ++running_count_;
  path.next_probe_time = Instant::max();
  Verdict verdict = co_await probe_path(transport_, node_name);
  if (verdict == Verdict::unknown) verdict = get_verdict(node_name);  // The last probe may still block the connection.
  --running_count_;
  path = {verdict, get_time() + kVerdictLifetime, get_time() + draw_jitter(kProbeInterval)};
}

}  // namespace fhv
