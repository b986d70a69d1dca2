#pragma once

// A query's remaining timeout travels in the upper bits of FrameHeader::call_id. They are zero for any other call, and
// for every call of version 0.4, whose servers only repeat the id.

#include "io/scheduler.h"

namespace fhv {

inline constexpr int kQueryTimeoutShift = 48;
inline constexpr Duration kQueryTimeoutUnit = 10ms;
inline constexpr Duration kMaxQueryTimeout = 10min;

// Precondition: `timeout` is between 0 and kMaxQueryTimeout. It is rounded up.
inline std::uint64_t add_query_timeout(std::uint64_t call_id, Duration timeout) {
  return call_id | static_cast<std::uint64_t>(timeout / kQueryTimeoutUnit + 1) << kQueryTimeoutShift;
}

// Returns zero unless the call is a query.
inline Duration get_query_timeout(std::uint64_t call_id) {
  return static_cast<int>(call_id >> kQueryTimeoutShift) * kQueryTimeoutUnit;
}

}  // namespace fhv
