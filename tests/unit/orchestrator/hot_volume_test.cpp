// The drain of a volume that is written at 60% of a link, on a virtual clock.

#include "simulated_fleet.h"

namespace fhv {
namespace {

// The parameter is the link rate in bytes per second.
class HotVolume : public SimulatedFleet, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr std::size_t kWriteSize = 32 * kKiB;
  static constexpr int kWriterCount = 64;

  // Together the writers keep their rate, as far as the volume takes it.
  Task<> run_writer(VolumeClient& volume) {
    const Bytes data = Bytes::copy_from(std::string(kWriteSize, 'x'));
    const auto interval = std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(kWriteSize / (0.6 * static_cast<double>(GetParam()))));
    while (!is_stopped) {
      next_write_time = std::max(next_write_time + interval, get_time());
      co_await sleep_until(next_write_time);
      const block::Write write{.offset = draw_random() % (data_size / kWriteSize) * kWriteSize};
      const Result<IoReply> reply = co_await volume.execute({encode(block::Command(write)), data, true});
      EXPECT_TRUE(reply);
      longest_gap = std::max(longest_gap, get_time() - reply_time.value_or(get_time()));
      reply_time = get_time();
    }
  }

  Task<Status> drain_under_load(std::string node_name) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {60s});
    const auto volume = co_await client->open_volume("v0");
    TaskScope writers;
    for (int index = 0; index < kWriterCount; ++index) writers.spawn(run_writer(**volume));
    Status status =
        co_await drain_nodes(get_transport(), select_nodes(get_transport(), "", {node_name}).value(), {}, {});
    is_stopped = true;
    co_await writers.join();
    co_return status;
  }

  bool is_stopped = false;
  Instant next_write_time;
  std::optional<Instant> reply_time;
  Duration longest_gap{};
};

TEST_P(HotVolume, IsInterruptedForLittleMoreThanItsQueuedWritesTake) {
  data_size = 8 * kMiB;
  for (const Role role : {Role::owner, Role::mirror}) {
    start_cluster(4, 4, 8);
    is_stopped = false;
    next_write_time = {};
    reply_time.reset();
    longest_gap = {};
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), GetParam());
    const Configuration configuration =
        caller->run_task(find_volume(get_transport(), "v0")).value().get_configuration();
    const Instant start_time = cluster->simulator.get_time();
    ASSERT_TRUE(caller->run_task(drain_under_load(get_member(configuration, role).name)));
    fmt::print("{}: {} ms, longest gap {} us\n", get_role_name(role),
               (cluster->simulator.get_time() - start_time) / 1ms, longest_gap / 1us);
    // The refused writes are sent again, and the handoff's messages wait behind them in the links' queues.
    EXPECT_LT(longest_gap / 1us, 3 * kWriterCount * kWriteSize * 1'000'000 / GetParam());
  }
}

INSTANTIATE_TEST_SUITE_P(SlowAndFastLinks, HotVolume, testing::Values(1'250'000, 4'375'000, 125'000'000));

}  // namespace
}  // namespace fhv
