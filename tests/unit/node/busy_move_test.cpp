// The move of a volume whose writers saturate the owner's link, to a destination whose link is four times slower.

#include "protocol/peer_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class BusyMove : public VolumeFixture {
 protected:
  static constexpr std::uint64_t kRegionSize = kMiB, kWriteSize = 128 * kKiB, kWriterCount = 8;

  void SetUp() override {
    VolumeFixture::SetUp();
    for (const char* name : {"n0", "n1"}) cluster->network.set_link_rate(name, 5'000'000);
    cluster->network.set_link_rate("n3", 1'250'000);
    writer = cluster->create_caller("writer");
    for (std::uint64_t index = 0; index < kWriterCount; ++index) writer->spawn(overwrite_region(index * kRegionSize));
    run_for(5s);
    cluster->network.set_call_observer([this](const ReceivedCall& call) -> ReplyObserver {
      if (call.method == std::to_underlying(Method::fetch_fragment))
        pulled_bytes += decode<FetchFragmentRequest>(call.body)->length;
      if (call.method == std::to_underlying(Method::forward))
        stream_count += decode<ForwardRequest>(call.body)->start.has_value();
      return {};
    });
  }
  void TearDown() override { writer->cancel_tasks(); }

  Task<> overwrite_region(std::uint64_t start) {
    const std::unique_ptr<Client> client = create_client(writer->get_transport(), {60s});
    const auto volume = co_await client->open_volume("v0");
    const Bytes data = Bytes::copy_from(std::string(kWriteSize, 'x'));
    for (std::uint64_t offset = 0;; offset = (offset + kWriteSize) % kRegionSize) {
      const block::Command write = block::Write{.offset = start + offset};
      const Result<IoReply> reply = co_await (*volume)->execute({encode(write), data, true});
      EXPECT_TRUE(reply);
    }
  }

  void complete_seed() {
    ASSERT_TRUE(send_verb({.verb = "seed", .node_name = "n3"}));
    run_for(30s);
    stream_count = 0;
  }

  void pause_node(const std::string& name) {
    cluster->get_host(name).get_process().freeze(/*stops_clock=*/false);
    run_for(1100ms);
    cluster->get_host(name).get_process().resume();
  }

  std::unique_ptr<SimulatedCaller> writer;
  std::uint64_t pulled_bytes = 0;
  int stream_count = 0;
};

TEST_F(BusyMove, OfTheOwnerPullsTheDataOnce) {
  move_copy("n0", "n3");
  EXPECT_LE(pulled_bytes, 1.1 * kWriterCount * kRegionSize);
}

TEST_F(BusyMove, OfTheMirrorPullsTheDataOnce) {
  move_copy("n1", "n3");
  EXPECT_LE(pulled_bytes, 1.1 * kWriterCount * kRegionSize);
}

TEST_F(BusyMove, PauseOfTheOwnerDoesNotBreakTheStream) {
  complete_seed();
  // A real process handles its timers before it has parsed the replies that wait.
  cluster->network.block_link("n3", "n0");
  pause_node("n0");
  run_for(1ms);
  cluster->network.unblock_link("n3", "n0");
  run_for(3s);
  EXPECT_EQ(stream_count, 0);
}

// Whatever is written until then must be pulled.
TEST_F(BusyMove, StreamRestartsAsSoonAsAStalledDestinationAnswers) {
  complete_seed();
  for (int pause_count = 1; pause_count <= 5; ++pause_count) {
    pause_node("n3");
    run_for(300ms);
    EXPECT_EQ(stream_count, pause_count);
    run_for(10s);
  }
}

}  // namespace
}  // namespace fhv
