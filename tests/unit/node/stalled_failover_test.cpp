// I/O resumes after the failure of one copy, also if that copy answers probes or holds a tail alone.

#include "base/try.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

class StalledFailover : public VolumeFixture {
 protected:
  // Leaves n0 stopped, with a write that the current generation starts with and that the mirror has not received.
  void stop_owner_with_unreplicated_tail() {
    bool has_sent_tail = false;
    filter.is_rejected = [&](const ReceivedCall& call) {
      if (call.method != std::to_underlying(Method::replicate)) return false;
      has_sent_tail = true;
      return true;
    };
    SimulatedHost& owner = cluster->get_host("n0");
    const Sequence committed = owner.get_image().get_copy(volume_id).state.get_last_sequence();
    const auto writer = cluster->create_caller("writer");
    writer->spawn([](Transport& transport) -> Task<> {
      const std::unique_ptr<Client> client = create_client(transport, {10s});
      const auto volume = co_await client->open_volume("v0");
      co_await (*volume)->execute({encode(block::Command(block::Write{})), Bytes::copy_from("unacknowledged"), true});
    }(writer->get_transport()));
    cluster->simulator.run_until(
        [&] { return owner.get_durable_image().get_copy(volume_id).state.get_last_sequence() > committed; }, 1s);
    writer->cancel_tasks();
    stop_node("n0");
    run_for(1min);
    has_sent_tail = false;
    owner.start();
    cluster->simulator.run_until([&] { return has_sent_tail; }, 1s);
    stop_node("n0");
    filter.is_rejected = nullptr;
    ASSERT_EQ(get_configuration().start_sequence, committed + 1);
  }

  // Leaves no spare, and the witness n2 can log no data.
  void fill_other_nodes() {
    for (SimulatedHost& host : cluster->hosts) {
      if (host.get_name() != "n0" && host.get_name() != "n1") host.get_store().set_full(true);
    }
    run_for(5s);
    filter.is_rejected = [](const ReceivedCall& call) {
      return call.server_name == "n2" && call.method == std::to_underlying(Method::replicate) &&
             call.body.size() > kTailSize;
    };
  }

  // The mirror n1 logs a write and stops before it answers.
  void fail_over_to_full_witness() {
    fill_other_nodes();
    const auto get_logged_sequence = [&] {
      return cluster->get_host("n1").get_image().get_copy(volume_id).state.get_last_sequence();
    };
    const Sequence committed = get_logged_sequence();
    const auto writer = cluster->create_caller("writer");
    writer->spawn([](Transport& transport) -> Task<> {
      const std::unique_ptr<Client> client = create_client(transport, {10s});
      const auto volume = co_await client->open_volume("v0");
      co_await (*volume)->execute(
          {encode(block::Command(block::Write{})), Bytes::copy_from(std::string(kTailSize, 't')), true});
    }(writer->get_transport()));
    ASSERT_TRUE(cluster->simulator.run_until([&] { return get_logged_sequence() > committed; }, 1s));
    writer->cancel_tasks();
    const StoreImage image = cluster->get_host("n1").get_image();
    stop_node("n1");
    cluster->get_host("n1").replace_disk(image);
    run_for(5s);
  }

  static constexpr std::size_t kTailSize = 4 * kKiB;
};

TEST_F(StalledFailover, OwnerThatCannotCallItsPeersIsReplaced) {
  filter.is_rejected = [](const ReceivedCall& call) { return call.client_name == "n0"; };
  std::ignore = write_data();
  run_for(10s);
  EXPECT_TRUE(write_data());
  EXPECT_EQ(format_members(), "n1 n2 n0");
  filter.is_rejected = nullptr;
  run_for(30s);
  EXPECT_EQ(format_members(), "n0 n1 n2");
  expect_redundant_data();
}

TEST_F(StalledFailover, IdleOwnerThatCannotCallItsPeersIsDrained) {
  filter.is_rejected = [](const ReceivedCall& call) { return call.client_name == "n0"; };
  ASSERT_FALSE(send_verb({.verb = "handoff", .node_name = "n0", .destination_name = "n1"}));
  set_node_intent("n0", {.is_draining = true});
  const auto orchestrator = start_orchestrator("orchestrator");
  run_for(1min);
  EXPECT_EQ(count_roles(get_entries("n0")), 0);
}

TEST_F(StalledFailover, MirrorThatRejectsEveryStreamIsReplaced) {
  filter.is_rejected = [](const ReceivedCall& call) {
    const auto method = static_cast<Method>(call.method);
    return call.server_name == "n1" &&
           (method == Method::start_generation || method == Method::replicate || method == Method::forward);
  };
  std::ignore = write_data();
  run_for(20s);
  EXPECT_TRUE(write_data());
  EXPECT_EQ(format_members(), "n0 n2 n1");
}

TEST_F(StalledFailover, MirrorTakesOverWithoutATailThatItNeverReceived) {
  stop_owner_with_unreplicated_tail();
  EXPECT_TRUE(has_expected_data());
  start_node("n0");
  run_for(30s);
  EXPECT_EQ(format_members(), "n0 n1 n2");
  expect_redundant_data();
}

TEST_F(StalledFailover, OwnerDiscardsAnUncommittedTailThatAFullWitnessCannotLog) {
  fail_over_to_full_witness();
  EXPECT_TRUE(has_expected_data());
  EXPECT_EQ(format_members(), "n0 n2 n1");
  start_node("n1");
  run_for(1min);
  EXPECT_EQ(format_members(), "n0 n1 n2");
  expect_redundant_data();
}

TEST_F(StalledFailover, MirrorServesACommittedTailThatAFullWitnessCannotLog) {
  const auto execute_request = [](Transport& transport, block::Command command, Bytes payload) -> Task<Bytes> {
    const std::unique_ptr<Client> client = create_client(transport, {10s});
    const auto volume = co_await client->open_volume("v0");
    if (!volume) co_return Bytes();
    const auto reply = co_await (*volume)->execute({encode(command), payload, !payload.empty()});
    co_return reply ? Bytes::concatenate(reply->data) : Bytes();
  };
  const std::string tail(kTailSize, 't');
  const auto has_tail = [&] {
    const block::Read read{.length = kTailSize};
    return caller->run_task(execute_request(get_transport(), read, {})).view() == tail;
  };
  fill_other_nodes();
  std::ignore = caller->run_task(execute_request(get_transport(), block::Write{}, Bytes::copy_from(tail)));
  run_for(100ms);  // The witness has the owner's report, but the mirror has no commit notice yet.
  stop_node("n0");
  ASSERT_TRUE(has_tail());
  EXPECT_EQ(format_members(), "n1 n2 n0");

  // The former owner still holds the tail, so the loss of the new one does not take it back.
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::subscribe); };
  start_node("n0");
  run_for(5s);
  ASSERT_EQ(format_members(), "n1 n2 n0");
  stop_node("n1");
  EXPECT_TRUE(has_tail());
}

// The owner n0 cannot tell the full witness of its commits, and stops at the given step of a large write.
class OwnerCrashWithFullWitness : public StalledFailover {
 protected:
  static constexpr std::size_t kWriteSize = 256 * kKiB;

  static Task<Result<IoReply>> execute_request(Transport& transport, block::Command command, Bytes payload) {
    const std::unique_ptr<Client> client = create_client(transport, {10s});
    FHV_TRY_VALUE(co_return, volume, co_await client->open_volume("v0"));
    co_return co_await volume->execute({encode(command), payload, !payload.empty()});
  }
  static Task<> write_tail(Transport& transport, bool& is_acknowledged) {
    const Bytes payload = Bytes::copy_from(std::string(kWriteSize, 't'));
    is_acknowledged = (co_await execute_request(transport, block::Write{}, payload)).has_value();
  }

  void stop_owner_during_write(const std::function<bool()>& has_reached_step) {
    fill_other_nodes();
    cluster->network.block_link("n0", "n2");
    const auto writer = cluster->create_caller("writer");
    writer->spawn(write_tail(writer->get_transport(), is_acknowledged));
    ASSERT_TRUE(cluster->simulator.run_until(has_reached_step, 1s));
    writer->cancel_tasks();
    stop_node("n0");
    cluster->network.unblock_link("n0", "n2");
  }

  bool has_tail() {
    const auto reply = caller->run_task(execute_request(get_transport(), block::Read{.length = kWriteSize}, {}));
    EXPECT_TRUE(reply) << reply.error().message;
    return reply && Bytes::concatenate(reply->data).view() == std::string(kWriteSize, 't');
  }

  // The former owner returns, and then the new one fails.
  void expect_tail_through_second_failover(bool expects_tail) {
    ASSERT_EQ(has_tail(), expects_tail);
    filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::subscribe); };
    start_node("n0");
    run_for(5s);
    ASSERT_EQ(format_members(), "n1 n2 n0");
    stop_node("n1");
    EXPECT_EQ(has_tail(), expects_tail);
  }

  bool is_acknowledged = false;
};

TEST_F(OwnerCrashWithFullWitness, MirrorServesAnAcknowledgedWrite) {
  ASSERT_NO_FATAL_FAILURE(stop_owner_during_write([&] { return is_acknowledged; }));
  expect_tail_through_second_failover(true);
}

TEST_F(OwnerCrashWithFullWitness, MirrorDiscardsAWriteThatItHasNotConfirmed) {
  const auto has_logged_write = [&] {
    const std::deque<Mutation>& tail = cluster->get_host("n1").get_durable_image().get_copy(volume_id).state.tail;
    return !tail.empty() && get_payload_size(tail.back().operations) >= kWriteSize;
  };
  ASSERT_NO_FATAL_FAILURE(stop_owner_during_write(has_logged_write));
  expect_tail_through_second_failover(false);
}

TEST_F(StalledFailover, FormerMirrorDoesNotReviveTheTailThatItsOwnerDiscarded) {
  fail_over_to_full_witness();
  ASSERT_TRUE(has_expected_data());
  filter.is_rejected = [](const ReceivedCall& call) { return call.method == std::to_underlying(Method::subscribe); };
  start_node("n1");
  run_for(5s);
  ASSERT_EQ(format_members(), "n0 n2 n1");
  stop_node("n0");
  EXPECT_TRUE(has_expected_data());
  EXPECT_EQ(get_configuration().owner.name, "n1");
  filter.is_rejected = nullptr;
  cluster->get_host("n2").get_store().set_full(false);
  start_node("n0");
  run_for(5min);
  expect_redundant_data();
}

TEST_F(StalledFailover, SupersededCopyThatLacksTombstonesMergesTheLaterWrites) {
  StoreImage disk_without_data = cluster->get_host("n2").get_durable_image();
  // n1 keeps its superseded copy, and does not resynchronize it.
  filter.is_rejected = [](const ReceivedCall& call) {
    const auto method = static_cast<Method>(call.method);
    return call.client_name == "n1" && (method == Method::release_copy || method == Method::split_changes);
  };
  move_copy("n1", "n2");
  ASSERT_TRUE(write_data());
  run_for(5s);
  {
    const ProcessContext context(cluster->get_host("n0").get_process());
    Store& store = cluster->get_host("n0").get_store();
    store.raise_tombstone_horizon(volume_id, store.get_copy(volume_id).applied);
    std::ignore = store.sync();
  }
  run_for(1s);
  stop_node("n0");
  data_size *= 2;
  ASSERT_TRUE(write_data());
  stop_node("n2");
  cluster->get_host("n2").replace_disk(std::move(disk_without_data));
  stop_node("n1");
  filter.is_rejected = nullptr;
  cluster->start_hosts();
  run_for(2min);
  expect_redundant_data();
}

}  // namespace
}  // namespace fhv
