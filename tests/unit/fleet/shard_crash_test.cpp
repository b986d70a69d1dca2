// Crashes the caller of an operation on a sharded disk, or a node, after each of the operation's requests.

#include "base/try.h"
#include "shard_fixture.h"

namespace fhv {
namespace {

enum class Victim : std::uint8_t { caller, receiver, caller_and_receiver };

class ShardCrash : public ShardFixture, public testing::WithParamInterface<Victim> {
 protected:
  using Operation = Task<Status> (*)(Transport&);

  // `check` gets the operation's result, which is absent if the caller crashed. It runs after an orchestrator has.
  void crash_at_every_step(const std::function<void()>& prepare, Operation operation,
                           const std::function<void(std::optional<Status>)>& check) {
    std::size_t step = 0;
    for (bool has_crashed = true; has_crashed && !HasFailure();) {
      SCOPED_TRACE(fmt::format("crash after request {}", ++step));
      close_clients();
      start_cluster(5, 5, 0);
      prepare();
      std::optional<Status> result;
      has_crashed = run_with_crash(operation, step, result);
      const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
      cluster->simulator.run_for(4min);
      check(result);
    }
    EXPECT_GT(step, 15);
  }

  void create_written_disk() {
    ASSERT_TRUE(create_disk(make_sharded_spec(3 * kShardSize)));
    first_writer = &open_disk("first");
    for (std::uint64_t index = 0; index < 3; ++index) ASSERT_TRUE(write_text(*first_writer, index * kShardSize, "old"));
  }

  // Every shard of the disk is redundant and writable, and no other is left.
  void expect_complete_disk(std::string holder, std::uint64_t written_shard_count) {
    block::DiskClient& disk = open_disk(std::move(holder));
    const std::uint64_t shard_count = disk.get_description().size_bytes / kShardSize;
    const FleetView view = scan();
    EXPECT_EQ(list_live_volumes(view).size(), shard_count);
    for (const VolumeView* shard : list_live_volumes(view)) EXPECT_TRUE(is_redundant(*shard));
    for (std::uint64_t index = 0; index < shard_count; ++index) {
      EXPECT_EQ(read_text(disk, index * kShardSize, 3), index < written_shard_count ? "old" : std::string(3, '\0'));
      EXPECT_TRUE(write_text(disk, index * kShardSize, "new"));
    }
  }

  block::DiskClient* first_writer = nullptr;

 private:
  static Task<> store_result(Task<Status> operation, std::optional<Status>& result) { result = co_await operation; }

  // Returns false if the operation ends before request number `step`.
  bool run_with_crash(Operation operation, std::size_t step, std::optional<Status>& result) {
    std::vector<std::string> receiver_names;
    cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
      receiver_names.push_back(call.server_name);
      return nullptr;
    });
    std::unique_ptr<SimulatedCaller> process = cluster->create_caller("command");
    process->spawn(store_result(operation(process->get_transport()), result));
    cluster->simulator.run_until([&] { return result || receiver_names.size() >= step; }, 1min);
    cluster->network.set_call_observer({});
    if (result) return false;
    if (GetParam() != Victim::receiver) process.reset();
    if (GetParam() != Victim::caller) cluster->get_host(receiver_names.back()).crash(/*loses_power=*/step % 2 == 0);
    cluster->simulator.run_for(5s);
    cluster->start_hosts();
    cluster->simulator.run_for(1min);
    EXPECT_EQ(result.has_value(), GetParam() == Victim::receiver);
    return true;
  }
};

TEST_P(ShardCrash, CreationLeavesAllShardsOrNone) {
  crash_at_every_step(
      [] {}, [](Transport& transport) { return create_volume(transport, make_sharded_spec(3 * kShardSize), "test"); },
      [&](std::optional<Status> result) {
        if ((result && *result) || count_live_shards() > 0) expect_complete_disk({}, 0);
      });
}

TEST_P(ShardCrash, GrowthAddsAllShardsOrNone) {
  crash_at_every_step([&] { create_written_disk(); },
                      [](Transport& transport) -> Task<Status> {
                        const PropertyChange change{.size_bytes = 5 * kShardSize, .iops_limit = 5000};
                        FHV_TRY(co_return, co_await update_volume(transport, "disk", change, "test"));
                        co_return Status();
                      },
                      [&](std::optional<Status> result) {
                        const bool has_grown = count_live_shards() == 5;
                        EXPECT_TRUE(has_grown || !result || !*result);
                        EXPECT_EQ(get_shard(1).properties.iops_limit, has_grown ? 1000 : 0);
                        expect_complete_disk("first", 3);
                      });
}

TEST_P(ShardCrash, DeletionRemovesAllShardsOrNone) {
  crash_at_every_step([&] { create_written_disk(); },
                      [](Transport& transport) { return delete_volume(transport, "disk", "test"); },
                      [&](std::optional<Status> result) {
                        if (count_live_shards() == 0) return;
                        EXPECT_FALSE(result && *result);
                        expect_complete_disk("first", 3);
                      });
}

TEST_P(ShardCrash, TakeoverNeverLeavesTwoWriters) {
  crash_at_every_step(
      [&] { create_written_disk(); },
      [](Transport& transport) -> Task<Status> {
        const std::unique_ptr<Client> client = create_client(transport, {10s});
        FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(*client, "disk", "second", 10s));
        co_return co_await disk->take_volume();
      },
      [&](std::optional<Status> result) {
        // Without a result, the second holder's first write has to complete the takeover.
        const bool is_taken = (result && *result) || write_text(open_disk("second"), 0, "old").has_value();
        // A refusal by any shard informs the first holder, so it asks the last one first.
        EXPECT_EQ(write_text(*first_writer, 2 * kShardSize, "old").has_value(), !is_taken);
        expect_complete_disk(is_taken ? "second" : "first", 3);
      });
}

INSTANTIATE_TEST_SUITE_P(Victims, ShardCrash,
                         testing::Values(Victim::caller, Victim::receiver, Victim::caller_and_receiver));

}  // namespace
}  // namespace fhv
