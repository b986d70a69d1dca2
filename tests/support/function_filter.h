#pragma once

#include "protocol/methods.h"
#include "support/simulated_network.h"

namespace fhv {

// A CallFilter that is made of two optional functions.
struct FunctionFilter final : CallFilter {
  Result<Bytes> filter_request(const ReceivedCall& call) override {
    if (is_rejected && is_rejected(call)) return make_error(ErrorCode::unreachable, "the test rejects the call");
    return call.body;
  }
  Result<Bytes> filter_reply(const ReceivedCall& call, Result<Bytes> reply) override {
    return reply && rewrite_reply ? rewrite_reply(call, *reply) : reply;
  }

  std::function<bool(const ReceivedCall&)> is_rejected;
  std::function<Bytes(const ReceivedCall&, const Bytes&)> rewrite_reply;
};

inline bool is_commit_report(const ReceivedCall& call) {
  return call.method == std::to_underlying(Method::report_commit);
}

inline bool is_keeper_request(const ReceivedCall& call) {
  return call.method == std::to_underlying(Method::keep_position);
}

}  // namespace fhv
