#include "replication/seed_stream.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

class UnresponsiveTransport final : public Transport {
 public:
  Future<Result<Bytes>> start_call(const std::string&, std::uint16_t, ByteChain, CallOptions) override { return {}; }
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override { return {}; }
};

// Returns the number of bytes that `stream` accepts before writers must wait.
std::size_t fill_backlog(SeedStream& stream) {
  const Mutation mutation{1, {{.type = Operation::Type::write_extent, .data = Bytes::allocate(4 * kKiB)}}};
  std::size_t byte_count = 0;
  for (; !stream.is_congested(); byte_count += 4 * kKiB) stream.forward_mutation(mutation);
  return byte_count;
}

// Otherwise each restart adds megabytes to the connection's queue, behind which the next stream stalls again.
TEST(SeedStreamTest, RestartsWithASmallBacklogAfterAStall) {
  ManualScheduler scheduler;
  UnresponsiveTransport transport;
  PeerLink link(transport, "destination");
  Signal progress;
  SeedStream stalled(link, {}, {}, {}, {}, progress, nullptr);
  EXPECT_GT(fill_backlog(stalled), 4 * kMiB);
  scheduler.advance_time(2s);
  ASSERT_TRUE(stalled.is_broken());

  SeedStream restarted(link, {}, {}, {}, {}, progress, &stalled);
  EXPECT_LT(fill_backlog(restarted), 64 * kKiB);
}

}  // namespace
}  // namespace fhv
