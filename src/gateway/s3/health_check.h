#pragma once

#include "http/server.h"
#include "rpc/transport.h"

namespace fhv::s3 {

// No bucket has the name "-".
inline constexpr std::string_view kHealthPath = "/-/health";

// Tells a load balancer whether this gateway reaches the cluster. `transport` must outlive it.
class HealthCheck {
 public:
  explicit HealthCheck(Transport& transport) : transport_(transport) {}

  // Answers 200 if one of a few random nodes has answered within the last second, and otherwise 503.
  Task<> serve_request(HttpExchange& exchange);

 private:
  Task<> probe_nodes();

  Transport& transport_;
  bool is_healthy_ = false;
  bool is_probing_ = false;
  Instant expiry_time_ = Instant::min();
  Signal probed_;
  TaskScope scope_;
};

}  // namespace fhv::s3
