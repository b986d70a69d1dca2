#pragma once

#include "protocol/peer_messages.h"
#include "rpc/transport.h"

namespace fhv {

// A mirror with unlimited space, which acknowledges everything at once.
class AcknowledgingTransport final : public Transport {
 public:
  Future<Result<Bytes>> start_call(const std::string&, std::uint16_t, ByteChain, CallOptions) override {
    return Future<Result<Bytes>>::make_ready(encode(ReplicateReply{.is_complete = true, .free_bytes = kTiB}));
  }
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override { return {}; }
};

}  // namespace fhv
