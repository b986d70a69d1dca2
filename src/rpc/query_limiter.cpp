#include "rpc/query_limiter.h"

#include "rpc/call_metrics.h"
#include "rpc/query_timeout.h"

namespace fhv {

Future<Result<Bytes>> QueryLimiter::start_query(const std::string& node_name, std::uint16_t method, ByteChain body,
                                                CallOptions options) {
  const Future<Result<Bytes>> result;
  const auto entry = windows_.try_emplace({node_name, options.channel, method}).first;
  queries_.spawn(run_query(entry, std::move(body), options, result));
  return result;
}

Task<> QueryLimiter::run_query(WindowMap::iterator entry, ByteChain body, CallOptions options,
                               Future<Result<Bytes>> result) {
  const auto& [node_name, channel, method] = entry->first;
  Window& window = entry->second;
  const Instant deadline = get_time() + std::min(options.timeout, kMaxQueryTimeout);
  ++window.query_count;
  while (window.used_size >= kWindowSize && co_await window.released.wait_until(deadline)) {
  }
  options.timeout = deadline - get_time();
  if (options.timeout <= 0s) {
    count_dropped_query(CallSide::client);
    result.set_value(make_error(ErrorCode::timeout, "node {} did not answer in time", node_name));
  } else {
    int cost = 1;
    window.used_size += cost;
    const Future<Result<Bytes>> reply = send_query_(node_name, method, std::move(body), options);
    // After a pause of this process, the reply may arrive in the same pass as the timeout.
    if (!co_await reply.wait_until(deadline)) co_await defer_until_idle();
    if (!reply.is_ready()) {
      result.set_value(make_error(ErrorCode::timeout, "node {} did not answer in time", node_name));
      window.used_size += kOverdueQueryCost - std::exchange(cost, kOverdueQueryCost);
    }
    result.set_value(co_await reply);
    window.used_size -= cost;
  }
  for (int size = window.used_size; size < kWindowSize; ++size) window.released.notify_one();
  if (--window.query_count == 0) windows_.erase(entry);
}

}  // namespace fhv
