// Crashes a process after each request that the creation, deletion or restore of a sharded disk's snapshot causes.

#include "snapshot_fixture.h"

namespace fhv::snapshot {
namespace {

enum class Victim : std::uint8_t { command, receiver, command_and_coordinator, everything };

class SnapshotCrash : public SnapshotFixture, public testing::WithParamInterface<Victim> {
 protected:
  static constexpr std::uint64_t kShardCount = 3;
  using Operation = Task<Status> (*)(Transport&);

  // `check` gets the operation's result, which is absent if the command crashed. No orchestrator runs.
  void crash_at_every_step(const std::function<void()>& prepare, Operation operation,
                           const std::function<void(std::optional<Status>)>& check) {
    std::size_t step = 0;
    for (bool has_crashed = true; has_crashed && !HasFailure();) {
      SCOPED_TRACE(fmt::format("crash after request {}", ++step));
      close_clients();
      start_cluster(5, 5, 0);
      ASSERT_TRUE(create_disk(make_sharded_spec(kShardCount * kShardSize)));
      coordinator_name_ = get_shard(0).owner.name;
      stops_writer = false;
      write_interval = {};
      prepare();
      std::optional<Status> result;
      has_crashed = run_with_crash(operation, step, result);
      stops_writer = true;
      cluster->network.set_options({});
      cluster->simulator.run_for(1min);
      check(result);
      expect_no_unused_cuts();
    }
    EXPECT_GT(step, 20);
  }

  // Opens the disk again and again, without a lease. No connection may see both states, nor the old after the new.
  Task<> watch_restore(Transport& transport) {
    const std::unique_ptr<Client> client = create_client(transport, {10s});
    for (; !stops_writer; co_await sleep_for(write_interval)) {
      const auto disk = co_await block::DiskClient::open_disk(*client, "disk", {}, 10s);
      std::string states;
      // The first and the last byte of each shard, which different steps restore.
      for (std::uint64_t index = 0; disk && index < 2 * kShardCount; ++index) {
        const auto data = co_await (*disk)->read_range(index / 2 * kShardSize + index % 2 * (kShardSize - 1), 1);
        if (data) states += data->view();
      }
      has_seen_restored_data |= states.contains('a');
      EXPECT_FALSE(has_seen_restored_data && states.contains('b')) << states;
    }
  }

  bool has_seen_restored_data = false;

 private:
  static Task<> store_result(Task<Status> operation, std::optional<Status>& result) { result = co_await operation; }

  // Returns false if the operation and its background work end before request number `step`.
  bool run_with_crash(Operation operation, std::size_t step, std::optional<Status>& result) {
    std::vector<std::string> receiver_names;
    cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
      const bool is_counted = call.method == std::to_underlying(Method::replicate) || find_snapshot_command(call);
      if (is_counted || call.client_name == "command") receiver_names.push_back(call.server_name);
      return nullptr;
    });
    std::unique_ptr<SimulatedCaller> process = cluster->create_caller("command");
    process->spawn(store_result(operation(process->get_transport()), result));
    const auto has_reached_step = [&] { return receiver_names.size() >= step; };
    cluster->simulator.run_until([&] { return result || has_reached_step(); }, 1min);
    if (result) cluster->simulator.run_until(has_reached_step, 5ms);
    cluster->network.set_call_observer({});
    if (!has_reached_step()) return false;

    const bool loses_power = step % 2 == 0;
    if (GetParam() != Victim::receiver) process.reset();
    for (SimulatedHost& host : cluster->hosts) {
      if (GetParam() == Victim::everything ||
          (GetParam() == Victim::receiver && host.get_name() == receiver_names.back()) ||
          (GetParam() == Victim::command_and_coordinator && host.get_name() == coordinator_name_)) {
        host.crash(loses_power);
      }
    }
    cluster->simulator.run_for(10ms);
    write_interval = 50ms;
    cluster->simulator.run_for(5s);
    cluster->start_hosts();
    cluster->simulator.run_for(15s);
    if (GetParam() == Victim::receiver) cluster->simulator.run_until([&] { return result.has_value(); }, 1min);
    EXPECT_TRUE(result || GetParam() != Victim::receiver);
    return true;
  }

  std::string coordinator_name_;
};

TEST_P(SnapshotCrash, CreationLeavesAConsistentSnapshotOrNone) {
  std::uint64_t counter_before = 0;
  crash_at_every_step(
      [&] {
        // The delays let writes pass between the cuts of two shards.
        cluster->network.set_options({.delay_probability = 0.05, .max_delay = 10ms});
        acknowledged_counter = 0;
        caller->spawn(write_dependent_counters(open_disk(), 1));
        cluster->simulator.run_until([&] { return acknowledged_counter > 2 * kShardCount; }, 1s);
        counter_before = acknowledged_counter;
      },
      [](Transport& transport) -> Task<Status> {
        FHV_TRY(co_return, co_await create_snapshot(transport, make_path("s")));
        co_return Status();
      },
      [&](std::optional<Status> result) {
        const Catalog catalog = list();
        // One crash does not fail the command.
        EXPECT_TRUE(!result || *result) << result->error().message;
        EXPECT_TRUE(!result || catalog.snapshots.size() == 1);
        if (!catalog.snapshots.empty()) expect_consistent(read_counters("disk@s"), counter_before);
        expect_consistent(read_counters("disk"), acknowledged_counter);
      });
}

TEST_P(SnapshotCrash, DeletionRemovesEveryCutOrNone) {
  crash_at_every_step(
      [&] {
        for (const std::uint64_t value : {1, 2, 3}) {
          write_all_counters(value);
          ASSERT_TRUE(create(fmt::format("s{}", value)));
        }
        write_all_counters(4);
      },
      [](Transport& transport) { return delete_snapshot(transport, make_path("s2")); },
      [&](std::optional<Status> result) {
        const bool is_deleted = list().snapshots.size() == 2;
        EXPECT_TRUE(is_deleted || !result || !*result);
        if (!is_deleted) EXPECT_EQ(read_counters("disk@s2"), Counters(kShardCount, 2));
        EXPECT_EQ(read_counters("disk@s1"), Counters(kShardCount, 1));
        EXPECT_EQ(read_counters("disk@s3"), Counters(kShardCount, 3));
        EXPECT_EQ(read_counters("disk"), Counters(kShardCount, 4));
      });
}

TEST_P(SnapshotCrash, RestoreIsNeverServedInPart) {
  const auto get_state = [&](std::string name) {
    const std::string content = read_text(*try_open_disk({}, std::move(name)).value(), 0, kShardCount * kShardSize);
    return content == std::string(kShardCount * kShardSize, content.front()) ? content.front() : '?';
  };
  crash_at_every_step(
      [&] {
        block::DiskClient& disk = open_disk();
        for (const char state : {'a', 'b'}) {
          ASSERT_TRUE(write_text(disk, 0, std::string(kShardCount * kShardSize, state)));
          ASSERT_TRUE(create({state}));
        }
        // Shard 1 then needs several steps.
        for (std::uint64_t index = 0; index < 200; ++index) ASSERT_TRUE(write_text(disk, kShardSize + 2 * index, "b"));
        has_seen_restored_data = false;
        caller->spawn(watch_restore(get_transport()));
      },
      [](Transport& transport) { return restore_snapshot(transport, make_path("a")); },
      [&](std::optional<Status> result) {
        EXPECT_FALSE(list().state.restore);
        const char state = get_state("disk");
        EXPECT_TRUE(state == 'a' || (state == 'b' && !(result && *result) && !has_seen_restored_data)) << state;
        EXPECT_EQ(get_state("disk@a"), 'a');
        EXPECT_EQ(get_state("disk@b"), 'b');
        write_all_counters(1);
      });
}

INSTANTIATE_TEST_SUITE_P(Victims, SnapshotCrash,
                         testing::Values(Victim::command, Victim::receiver, Victim::command_and_coordinator,
                                         Victim::everything));

}  // namespace
}  // namespace fhv::snapshot
