#pragma once

#include "base/metrics.h"

namespace fhv {

enum class CallSide : std::uint8_t { client, server };

// The process's counters of one method. The byte counts cover the messages' bodies.
struct CallMetrics {
  Metric& call_count;
  Metric& failure_count;
  Metric& request_bytes;
  Metric& reply_bytes;
};

// The reference is valid for the lifetime of the current thread.
const CallMetrics& get_call_metrics(CallSide side, std::uint16_t method);

// Counts a query that expired before it was sent, or before its handler started.
void count_dropped_query(CallSide side);

// Sets the function that returns the `method` label of a method number. Call it before the first thread starts.
using MethodNameFunction = std::string_view (*)(std::uint16_t method);
void set_method_name_function(MethodNameFunction function);

}  // namespace fhv
