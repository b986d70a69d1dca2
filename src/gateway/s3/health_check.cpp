#include "gateway/s3/health_check.h"

#include "fleet/scan.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kProbedNodeCount = 8;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kResultLifetime = 1s;

}  // namespace

Task<> HealthCheck::probe_nodes() {
  std::vector<NodeEntry> entries = transport_.list_nodes();
  const std::size_t count = std::min(entries.size(), kProbedNodeCount);
  for (std::size_t index = 0; index < count; ++index)
    std::swap(entries[index], entries[index + draw_random() % (entries.size() - index)]);
  entries.resize(count);
  const NodeTable nodes = co_await query_nodes(transport_, std::move(entries), kProbeTimeout);
  is_healthy_ = nodes.require_any_answer().has_value();
  expiry_time_ = get_time() + kResultLifetime;
  is_probing_ = false;
  probed_.notify_all();
}

Task<> HealthCheck::serve_request(HttpExchange& exchange) {
  if (get_time() >= expiry_time_ && !std::exchange(is_probing_, true)) scope_.spawn(probe_nodes());
  if (is_probing_) co_await probed_.wait();
  std::ignore = co_await exchange.send_text(is_healthy_ ? 200 : 503, "text/plain",
                                            is_healthy_ ? "ok\n" : "no storage node answers\n");
}

}  // namespace fhv::s3
