// The deadlines of a bucket and of its stored results, while the wall clocks of its nodes jump.

#include "../orchestrator/simulated_fleet.h"
#include "client/bucket_client.h"

namespace fhv::bucket {
namespace {

enum class OwnerEvent : std::uint8_t { none, swap, crash, power_loss };

class VolumeClockTest : public SimulatedFleet, public testing::WithParamInterface<OwnerEvent> {
 protected:
  void SetUp() override {
    start_cluster(3, 3, 0);
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), {{"data", VolumeKind::bucket}}, "test")));
  }

  Task<Result<IoReply>> send_call(IoCall call) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {30s});
    const auto volume = co_await client->open_volume("data");
    if (!volume) co_return std::unexpected(volume.error());
    co_return co_await (*volume)->execute(std::move(call));
  }

  template <typename Operation>
  CommandResult<typename Operation::Reply> execute(Operation operation, std::optional<RequestId> id = std::nullopt) {
    const IoCall call{encode(Command{.operation = std::move(operation)}), {}, Operation::kIsMutation, id};
    return decode<CommandResult<typename Operation::Reply>>(caller->run_task(send_call(call)).value().result).value();
  }

  // Afterwards all wall clocks are 30 days fast.
  void cause_event() {
    const Configuration current = scan().volumes.begin()->second.configuration;
    for (SimulatedHost& host : cluster->hosts) {
      if (GetParam() == OwnerEvent::power_loss) {
        host.crash(/*loses_power=*/true);
        host.start();
      }
      host.get_process().step_wall_clock(std::chrono::days(30));
    }
    cluster->simulator.run_for(100ms);  // Restarted nodes listen by then.
    if (GetParam() == OwnerEvent::crash) cluster->get_host(current.owner.name).crash(/*loses_power=*/false);
    if (GetParam() != OwnerEvent::swap) return;
    const VerbRequest request{.target = {current.volume, current.owner.id, current.generation},
                              .verb = Verb::handoff,
                              .node_name = current.mirror.name};
    ASSERT_TRUE(caller->call_node(current.owner.name, request));
  }
};

TEST_P(VolumeClockTest, LeasesEndAfterTheirDurationAndNoEarlier) {
  const BlobId upload = execute(CreateUpload{"key"}).reply.blob;
  cluster->simulator.run_for(40s);
  const BlobId blob = execute(StageBlob{"key", 2 * kChunkSize}).reply.blob;
  const auto is_staged_after = [&](Duration delay) {
    cluster->simulator.run_for(delay);
    execute(ReclaimSpace{});
    return execute(AdmitChunk{blob}).outcome == Outcome::ok;
  };
  cluster->simulator.run_for(30s);
  cause_event();
  EXPECT_TRUE(is_staged_after(20s));
  // If both copies have restarted, the clock resumes from the last mutation.
  EXPECT_FALSE(is_staged_after(GetParam() == OwnerEvent::power_loss ? 61s : 11s));
  EXPECT_EQ(execute(ListParts{"key", upload}).outcome, Outcome::ok);
}

TEST_P(VolumeClockTest, StoredResultAnswersAResend) {
  // Each new slot examines the slots that follow a random key, and this one is the last.
  const RequestId id{ClientId{~std::uint64_t{0}}, 0, 1};
  const BlobId upload = execute(CreateUpload{"key"}, id).reply.blob;
  cause_event();
  for (int index = 0; index < 50; ++index) execute(ReclaimSpace{});
  EXPECT_EQ(execute(CreateUpload{"key"}, id).reply.blob, upload);
}

INSTANTIATE_TEST_SUITE_P(, VolumeClockTest,
                         testing::Values(OwnerEvent::none, OwnerEvent::swap, OwnerEvent::crash,
                                         OwnerEvent::power_loss));

}  // namespace
}  // namespace fhv::bucket
