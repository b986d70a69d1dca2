#include "rpc/call_metrics.h"

#include <unordered_map>
#include <utility>

namespace fhv {
namespace {

MethodNameFunction method_name_function = [](std::uint16_t) { return std::string_view("unknown"); };

std::string format_side_label(CallSide side) {
  return format_metric_label("side", side == CallSide::client ? "client" : "server");
}

CallMetrics register_call_metrics(CallSide side, std::uint16_t method) {
  const std::string labels =
      format_metric_label("method", method_name_function(method)) + "," + format_side_label(side);
  const auto get_counter = [&](std::string_view name, std::string_view help) -> Metric& {
    return get_metric(MetricType::counter, name, help, labels);
  };
  return {get_counter("fhv_rpc_calls_total", "Calls that this process started as client or received as server"),
          get_counter("fhv_rpc_failures_total", "Calls that ended with an error, a timeout or a lost connection"),
          get_counter("fhv_rpc_request_bytes_total", "Bytes in the bodies of requests"),
          get_counter("fhv_rpc_reply_bytes_total", "Bytes in the bodies of replies and errors")};
}

}  // namespace

const CallMetrics& get_call_metrics(CallSide side, std::uint16_t method) {
  thread_local std::unordered_map<std::uint32_t, CallMetrics> metrics_by_key;
  const std::uint32_t key = 2U * method + std::to_underlying(side);
  if (const auto entry = metrics_by_key.find(key); entry != metrics_by_key.end()) return entry->second;
  return metrics_by_key.emplace(key, register_call_metrics(side, method)).first->second;
}

void count_dropped_query(CallSide side) {
  ++get_metric(MetricType::counter, "fhv_rpc_dropped_queries_total", "Queries that expired while they were queued",
               format_side_label(side));
}

void set_method_name_function(MethodNameFunction function) { method_name_function = function; }

}  // namespace fhv
