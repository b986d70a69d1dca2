// A destination with a slow disk delays no write before the handoff, and its move still ends.

#include "protocol/peer_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class SlowDestination : public VolumeFixture {
 protected:
  void restart_destination(Duration sync_latency) {
    stop_node("n3");
    cluster->get_host("n3").store_options.sync_latency = sync_latency;
    start_node("n3");
    run_for(1min);
  }

  std::unique_ptr<SimulatedCaller> start_writer(const std::string& data = "data") {
    auto writer = cluster->create_caller("writer");
    writer->spawn([](Transport& transport, Bytes payload, Duration& longest_latency) -> Task<> {
      const std::unique_ptr<Client> client = create_client(transport, {30s});
      const auto volume = co_await client->open_volume("v0");
      for (const block::Command write = block::Write{.offset = kDataSize};; co_await sleep_for(20ms)) {
        const Instant start_time = get_time();
        co_await (*volume)->execute({encode(write), payload, true});
        longest_latency = std::max(longest_latency, get_time() - start_time);
      }
    }(writer->get_transport(), Bytes::copy_from(data), max_latency));
    return writer;
  }

  // Moves the owner's copy to n3 under a writer. Returns the number of handoffs, the rolled back ones included.
  std::uint64_t move_under_load(Duration sync_latency, const std::string& data = "data") {
    restart_destination(sync_latency);
    const auto writer = start_writer(data);
    const Configuration first = get_configuration();
    const MovePlan plan{.id = parse_move_id("slow"),
                        .source = first.owner.id,
                        .source_name = "n0",
                        .destination_name = "n3",
                        .hands_off_when_ready = true};
    const SeedRequest seed{{volume_id, get_node("n3").id, first.generation}, plan, first.owner};
    std::ignore = caller->call_node("n3", seed);  // The reply can time out.
    run_for(2min);
    writer->cancel_tasks();
    EXPECT_FALSE(get_view().move);
    return get_configuration().generation - first.generation;
  }

  Duration max_latency{};
};

TEST_F(SlowDestination, WritersDoNotWaitForItsDisk) {
  const auto writer = start_writer(std::string(64 * kKiB, 'd'));
  run_for(2s);
  const Duration usual_latency = std::exchange(max_latency, {});
  cluster->get_host("n3").get_store().set_sync_latency(800ms);
  std::ignore = send_verb({.verb = "seed", .node_name = "n3"});
  run_for(15s);
  EXPECT_EQ(get_view().move.value().phase, MovePhase::ready);
  EXPECT_LE(max_latency, 2 * usual_latency);
}

TEST_F(SlowDestination, StalledDiskSuspendsTheStreamAndCatchesUp) {
  const auto writer = start_writer(std::string(256 * kKiB, 'd'));
  ASSERT_TRUE(send_verb({.verb = "seed", .node_name = "n3"}));
  run_for(2s);
  const Duration usual_latency = std::exchange(max_latency, {});
  cluster->get_host("n3").get_store().set_stalled(true);
  run_for(4s);
  cluster->get_host("n3").get_store().set_stalled(false);
  run_for(3s);
  EXPECT_LE(max_latency, 2 * usual_latency);
  EXPECT_TRUE(send_verb({.verb = "handoff", .node_name = "n0"}));
  writer->cancel_tasks();
  run_for(2s);
  expect_redundant_data();
}

TEST_F(SlowDestination, ComparisonAfterASuspensionReadsOnlyTheNewData) {
  const auto writer = start_writer(std::string(256 * kKiB, 'd'));
  ASSERT_TRUE(send_verb({.verb = "seed", .node_name = "n3"}));
  run_for(2s);
  const Sequence compared = cluster->get_host("n3").get_store().get_copy(volume_id).applied;
  std::set<Sequence> stamps;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method == std::to_underlying(Method::compare_index))
      stamps.insert(decode<CompareIndexRequest>(call.body)->data_after.value_or(kHead));
    return {};
  });
  cluster->get_host("n3").get_store().set_stalled(true);
  run_for(4s);
  cluster->get_host("n3").get_store().set_stalled(false);
  run_for(3s);
  cluster->network.set_call_observer({});
  writer->cancel_tasks();
  ASSERT_FALSE(stamps.empty());
  EXPECT_GE(*stamps.begin(), compared);
  EXPECT_LT(*stamps.begin(), kHead);
}

TEST_F(SlowDestination, FailedReturnsBackOff) {
  const auto writer = start_writer();
  stop_node("n1");
  run_for(5s);
  const Generation first_generation = get_configuration().generation;
  cluster->get_host("n1").store_options.sync_latency = 5s;
  start_node("n1");
  run_for(16min);
  // Each attempt costs three rollbacks, and the pauses between them double from 15 s.
  EXPECT_LE(get_configuration().generation - first_generation, 3 * 6 + 1);
  writer->cancel_tasks();
  cluster->get_host("n1").get_store().set_sync_latency(200us);
  run_for(20min);
  EXPECT_EQ(format_members(), "n0 n1 n2");
}

TEST_F(SlowDestination, HandoffSucceedsWithALongerLimit) {
  const std::uint64_t handoff_count = move_under_load(1400ms);
  EXPECT_GE(handoff_count, 2);
  EXPECT_LE(handoff_count, 3);
  EXPECT_EQ(get_configuration().owner.name, "n3");
}

// Syncs of 2 to 4 s straddle the last handoff's limit, so its commit races with its abort.
TEST_F(SlowDestination, MoveNearTheLastLimitCommitsOrAborts) {
  EXPECT_LE(move_under_load(4s), 3);
  const std::string owner_name = get_configuration().owner.name;
  EXPECT_TRUE(owner_name == "n0" || owner_name == "n3") << owner_name;
  expect_redundant_data();
}

TEST_F(SlowDestination, MoveIsAbortedIfNoLimitSuffices) {
  EXPECT_EQ(move_under_load(6s), 3);
  EXPECT_EQ(get_configuration().owner.name, "n0");
  expect_redundant_data();
}

TEST_F(SlowDestination, DrainChoosesAnotherNodeAfterTheAbort) {
  // A sync takes at least half of this, which must exceed the last handoff's limit of 2.4 s.
  restart_destination(5s);
  for (const char* name : {"n2", "n4", "n5"}) set_node_intent(name, {.is_cordoned = true});
  const auto writer = start_writer();
  set_node_intent("n0", make_drain_request({}, false));
  const auto orchestrator = cluster->create_caller("orchestrator");
  orchestrator->spawn([](Transport& transport) -> Task<> {
    Reconciler reconciler(transport, {.is_background = true, .marks_slow_hosts = false});
    co_await run_orchestrator(reconciler);
  }(orchestrator->get_transport()));
  while (!get_view().move) run_for(100ms);
  set_node_intent("n4", {.is_cordoned = false});
  run_for(3min);
  EXPECT_EQ(get_configuration().owner.name, "n4");
  EXPECT_EQ(get_configuration().generation, 5);  // After three rollbacks and one move.
}

TEST_F(SlowDestination, MoveUnderLargeWritesCommits) {
  move_under_load(2s, std::string(256 * kKiB, 'd'));
  EXPECT_EQ(get_configuration().owner.name, "n3");
}

TEST_F(SlowDestination, MoveUnderLargeWritesIsAbortedIfNoLimitSuffices) {
  move_under_load(8s, std::string(256 * kKiB, 'd'));
  EXPECT_EQ(get_configuration().owner.name, "n0");
  expect_redundant_data();
}

TEST_F(SlowDestination, MoveUnderLargeWritesOutlastsACongestedLink) {
  ASSERT_TRUE(send_verb({.verb = "seed", .node_name = "n3"}));
  run_for(10s);
  cluster->network.set_link_rate("n3", 48 * kKiB);
  const auto writer = start_writer(std::string(256 * kKiB, 'd'));
  run_for(30s);
  cluster->network.set_link_rate("n3", kGiB);
  run_for(3min);
  writer->cancel_tasks();
  EXPECT_TRUE(send_verb({.verb = "handoff", .node_name = "n0"}));
  EXPECT_EQ(get_configuration().owner.name, "n3");
}

}  // namespace
}  // namespace fhv
