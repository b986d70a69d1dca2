#pragma once

#include <map>

#include "rpc/transport.h"

namespace fhv {

// For this long after its timeout, a connection still waits for the reply to a query that it has sent.
inline constexpr Duration kOverdueQueryTimeout = 30s;

// Bounds the queries that a process has in flight to each node, for each method. One that has timed out stays in the
// window until the node answers it, and takes more of it than before, so a slow node receives fewer queries. One that
// times out while it waits for the window is never sent.
class QueryLimiter {
 public:
  static constexpr int kWindowSize = 32;
  static constexpr int kOverdueQueryCost = 8;

  // Has the parameters of Transport::start_call, and must apply kOverdueQueryTimeout.
  using SendFunction = std::function<Future<Result<Bytes>>(const std::string&, std::uint16_t, ByteChain, CallOptions)>;
  explicit QueryLimiter(SendFunction send_query) : send_query_(std::move(send_query)) {}

  Future<Result<Bytes>> start_query(const std::string& node_name, std::uint16_t method, ByteChain body,
                                    CallOptions options);

 private:
  struct Window {
    int used_size = 0;
    int query_count = 0;  // Sent or waiting.
    Signal released;
  };
  using WindowMap = std::map<std::tuple<std::string, Channel, std::uint16_t>, Window>;

  Task<> run_query(WindowMap::iterator entry, ByteChain body, CallOptions options, Future<Result<Bytes>> result);

  SendFunction send_query_;
  WindowMap windows_;
  TaskScope queries_;
};

}  // namespace fhv
