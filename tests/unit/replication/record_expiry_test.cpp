#include <gtest/gtest.h>
#include <sys/stat.h>

#include "replication/owner_pipeline.h"
#include "support/acknowledging_transport.h"
#include "support/manual_scheduler.h"
#include "support/memory_store.h"
#include "volume/file/commands.h"

namespace fhv {
namespace {

TEST(RecordExpiry, IdleTreeFreesOnlyTheExpiredRecords) {
  ManualScheduler scheduler;
  MemoryStore store;
  AcknowledgingTransport transport;
  PeerLinks links(transport);
  NeighbourTracker neighbours;
  Configuration configuration{.volume = VolumeId{1}, .generation = 1};
  configuration.properties = {.name = "tree", .kind = VolumeKind::file};
  configuration.history.push_back({.generation = 1});
  OwnerPipeline pipeline(store, links, neighbours, configuration, 10min, {.on_active = [] {}});
  pipeline.start();
  scheduler.advance_time(1s);
  const auto run_request = [&](std::uint32_t slot, std::uint64_t number) {
    return scheduler.run_task(pipeline.execute(
        {.request_id = RequestId{ClientId{1}, slot, number, /*is_ordered=*/false},
         .command = encode(file::FileRequest{{}, file::Create{{file::kRootInode, "file"}, S_IFREG}})}));
  };
  const auto get_allocated_bytes = [&] { return store.get_copy(configuration.volume).allocated_bytes; };
  for (std::uint32_t number = 1; number <= 2000; ++number) ASSERT_TRUE(run_request(1 + number % 600, number));
  const std::uint64_t burst_bytes = get_allocated_bytes();
  scheduler.advance_time(23h);
  EXPECT_EQ(get_allocated_bytes(), burst_bytes);
  for (const std::uint64_t number : {1, 2}) ASSERT_TRUE(run_request(0, number));

  scheduler.advance_time(3h);
  EXPECT_LT(get_allocated_bytes(), burst_bytes / 50);
  const Sequence committed_sequence = pipeline.get_committed_sequence();
  const Result<IoReply> evicted = run_request(0, 1);
  EXPECT_TRUE(!evicted && evicted.error().code == ErrorCode::fenced);
  EXPECT_TRUE(run_request(0, 2));
  EXPECT_EQ(pipeline.get_committed_sequence(), committed_sequence);
}

}  // namespace
}  // namespace fhv
