// Tenants' writes keep a link full. Everything on it is then slow, but nothing fails and every move ends.

#include "../orchestrator/simulated_fleet.h"
#include "fleet/maintenance.h"
#include "fleet/move.h"
#include "io/timeouts.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

class SaturatedLink : public SimulatedFleet {
 protected:
  static constexpr std::uint64_t kLinkRate = 1'250'000;

  struct Writer {
    std::uint64_t write_count = 0;
    std::uint64_t error_count = 0;
    Duration max_latency{};
    std::optional<Instant> pending_since;
  };

  void SetUp() override {
    start_cluster(8, 8, 0);
    gateway = cluster->create_caller("gateway");
  }
  void TearDown() override { gateway->cancel_tasks(); }

  void add_volume(const std::string& name, const std::string& owner_name, const std::string& mirror_name) {
    specs.push_back({make_spec(name).properties, owner_name, mirror_name});
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.back(), "test")));
    ASSERT_EQ(caller->run_task(access_volumes(true)), specs.size());
  }

  // Writes one request at a time, beyond the data that expect_redundant_data checks.
  Writer& start_writer(const std::string& name, std::size_t byte_count, Duration pause = {}) {
    Writer& writer = writers.emplace_back();
    gateway->spawn(run_writer(name, kDataSize + writers.size() * kMiB, byte_count, pause, writer));
    return writer;
  }

  Task<> run_writer(std::string name, std::uint64_t offset, std::size_t byte_count, Duration pause, Writer& writer) {
    const std::unique_ptr<Client> client = create_client(gateway->get_transport(), {60s});
    const auto volume = co_await client->open_volume(name);
    const Bytes data = Bytes::copy_from(std::string(byte_count, 'x'));
    for (const block::Command write = block::Write{.offset = offset};; co_await sleep_for(pause)) {
      writer.pending_since = cluster->simulator.get_time();
      const Result<IoReply> reply = co_await (*volume)->execute({encode(write), data, true});
      ++(reply ? writer.write_count : writer.error_count);
      writer.max_latency = get_max_latency(writer);
      writer.pending_since.reset();
    }
  }

  Duration get_max_latency(const Writer& writer) const {
    const Instant now = cluster->simulator.get_time();
    return std::max(writer.max_latency, now - writer.pending_since.value_or(now));
  }

  // Five owners then keep a second's worth of writes in the queue of n2's link.
  void saturate_destination() {
    for (const char* owner_name : {"n3", "n4", "n5", "n6", "n7"}) add_volume(owner_name, owner_name, "n2");
    cluster->network.set_link_rate("n2", kLinkRate);
    for (const char* name : {"n3", "n4", "n5", "n6", "n7"}) start_writer(name, 256 * kKiB);
    run_for(3s);
  }

  // The other links matter after a failover, where they bound the test's running time.
  void limit_links_except_n1(std::uint64_t rate) {
    for (const SimulatedHost& host : cluster->hosts) {
      if (host.get_name() != "n1") cluster->network.set_link_rate(host.get_name(), rate);
    }
  }

  // 24 volumes with the owner n1 and the mirror n0, whose writes in flight take the mirror's link 80 s.
  void saturate_mirror() {
    for (int index = 0; index < 24; ++index) add_volume(fmt::format("v{}", index), "n1", "n0");
    limit_links_except_n1(kLinkRate);
    for (int index = 0; index < 4 * 24; ++index) start_writer(fmt::format("v{}", index / 4), kMiB);
  }

  Future<bool> start_move(const std::string& name) {
    const Future<bool> is_moved;
    gateway->spawn([](Transport& transport, std::string volume_name, Future<bool> result) -> Task<> {
      const MoveRequest request{volume_name, "n2", "n0"};
      result.set_value((co_await move_volume(transport, request)).has_value());
    }(gateway->get_transport(), name, is_moved));
    return is_moved;
  }

  void run_for(Duration duration) { cluster->simulator.run_for(duration); }

  void expect_move_to_end() {
    add_volume("moved", "n0", "n1");
    saturate_destination();
    cluster->network.set_link_rate("n2", kLinkRate * 2 / 3);
    for (int index = 0; index < 2; ++index) start_writer("moved", 256 * kKiB, 100ms);
    const Future<bool> is_moved = start_move("moved");
    ASSERT_TRUE(cluster->simulator.run_until([&] { return is_moved.is_ready(); }, 150s));
    EXPECT_TRUE(is_moved.get_value());
    expect_no_errors();
  }

  void expect_replaced_mirrors() {
    for (const VolumeSpec& spec : specs) {
      const Result<VolumeStatus> status = caller->call_node("n1", LocateRequest{.name = spec.properties.name});
      EXPECT_NE(status.value().configuration.mirror.name, "n0") << spec.properties.name;
    }
  }

  void expect_no_errors() {
    for (const Writer& writer : writers) EXPECT_EQ(writer.error_count, 0);
    gateway->cancel_tasks();
    for (const SimulatedHost& host : cluster->hosts) cluster->network.set_link_rate(host.get_name(), kGiB);
    run_for(1min);
    expect_redundant_data();
  }

  std::unique_ptr<SimulatedCaller> gateway;
  std::deque<Writer> writers;
};

TEST_F(SaturatedLink, MoveOfAWrittenVolumeEnds) { expect_move_to_end(); }

TEST_F(SaturatedLink, MoveEndsWithoutDatagrams) {
  cluster->network.set_options({.carries_datagrams = false});
  expect_move_to_end();
}

TEST_F(SaturatedLink, MovesDoNotStallOtherVolumesOfTheSameNodes) {
  for (int index = 0; index < 8; ++index) add_volume(fmt::format("moved{}", index), "n0", "n1");
  add_volume("bystander", "n0", "n2");
  saturate_destination();
  const Writer& bystander = start_writer("bystander", 4 * kKiB, 500ms);
  std::vector<Future<bool>> moves;
  for (int index = 0; index < 8; ++index) {
    start_writer(fmt::format("moved{}", index), 256 * kKiB, 50ms);
    moves.push_back(start_move(fmt::format("moved{}", index)));
  }
  EXPECT_TRUE(cluster->simulator.run_until([&] { return std::ranges::all_of(moves, &Future<bool>::is_ready); }, 150s));
  EXPECT_LT(get_max_latency(bystander), 6s);
  for (const Writer& writer : writers) EXPECT_LT(get_max_latency(writer), 30s);
  expect_no_errors();
}

TEST_F(SaturatedLink, FrozenDestinationStillReleasesTheWriters) {
  add_volume("moved", "n0", "n1");
  saturate_destination();
  Writer& writer = start_writer("moved", 256 * kKiB, 50ms);
  const RawVerb seed{.verb = "seed", .volume_name = "moved", .node_name = "n2", .generation = 1};
  ASSERT_TRUE(caller->run_task(send_raw_verb(get_transport(), seed)));
  run_for(1min);
  const std::uint64_t initial_count = writer.write_count;
  run_for(10s);
  ASSERT_LT(writer.write_count, initial_count + 20) << "the writer must be waiting for the stream";
  cluster->get_host("n2").get_process().freeze(/*stops_clock=*/false);
  const std::uint64_t expected_count = writer.write_count + 3;
  EXPECT_TRUE(cluster->simulator.run_until([&] { return writer.write_count >= expected_count; }, 1300ms));
}

TEST_F(SaturatedLink, BusyMirrorEndsNoGeneration) {
  add_volume("light", "n1", "n0");
  saturate_mirror();
  run_for(30s);
  const Writer& light = start_writer("light", 4 * kKiB, 500ms);
  run_for(170s);
  EXPECT_LT(get_max_latency(light), 3s);
  std::uint64_t write_count = 0;
  for (const Writer& writer : writers) {
    EXPECT_GT(writer.write_count, 0);
    write_count += &writer != &light ? writer.write_count : 0;
  }
  EXPECT_GT(write_count * kMiB, 0.95 * 200 * kLinkRate);
  expect_no_errors();
  for (const auto& [id, volume] : scan().volumes) EXPECT_EQ(volume.configuration.generation, 1);
}

TEST_F(SaturatedLink, QueueAtTheOwnerDoesNotKeepAHealthyNodeFromItsRole) {
  add_volume("returned", "n2", "n1");
  const std::vector<NodeEntry> nodes = select_nodes(get_transport(), "", {"n1"}).value();
  ASSERT_TRUE(caller->run_task(set_maintenance(get_transport(), nodes, true)));
  for (const char* owner_name : {"n3", "n4", "n5"}) add_volume(owner_name, owner_name, "n2");
  cluster->network.set_link_rate("n2", kLinkRate);
  for (const char* name : {"n3", "n4", "n5"}) start_writer(name, 256 * kKiB);
  run_for(3s);
  caller->run_task(set_intent(get_transport(), nodes, {.is_in_maintenance = false}));
  run_for(1min);
  EXPECT_EQ(caller->call_node("n2", LocateRequest{.name = "returned"}).value().configuration.mirror.name, "n1");
}

// The writes that wait for the disk exceed the window.
TEST_F(SaturatedLink, HungDiskBehindALiveConnectionFailsEveryVolumeOver) {
  for (int index = 0; index < 24; ++index) add_volume(fmt::format("v{}", index), "n1", "n0");
  cluster->get_host("n0").get_store().set_stalled(true);
  for (int index = 0; index < 24; ++index) start_writer(fmt::format("v{}", index), kMiB, 1s);
  run_for(kSyncStallLimit + 500ms);
  expect_replaced_mirrors();
}

// An outage is no evidence of a full link, so it must not prolong the writers' wait in the next one.
class EarlierOutageOfDestination : public SaturatedLink {
 protected:
  void expect_write_latency_below(Duration max_latency, const std::function<void()>& inject_earlier_outage) {
    add_volume("moved", "n0", "n1");
    const RawVerb seed{.verb = "seed", .volume_name = "moved", .node_name = "n2", .generation = 1};
    ASSERT_TRUE(caller->run_task(send_raw_verb(get_transport(), seed)));
    Writer& writer = start_writer("moved", 256 * kKiB, 50ms);
    run_for(2s);
    inject_earlier_outage();
    writer.max_latency = {};
    // The data connection then delivers nothing, while echo requests are answered.
    cluster->network.limit_message_size("n0", "n2", 64 * kKiB);
    run_for(30s);
    EXPECT_LT(get_max_latency(writer), max_latency);
    EXPECT_EQ(writer.error_count, 0);
  }
};

TEST_F(EarlierOutageOfDestination, PausesDoNotRaiseTheStallLimit) {
  expect_write_latency_below(1300ms, [&] {
    for (int index = 0; index < 3; ++index) {
      cluster->get_host("n2").get_process().freeze(/*stops_clock=*/false);
      run_for(12s);
      cluster->get_host("n2").get_process().resume();
      run_for(6s);
    }
  });
}

TEST_F(EarlierOutageOfDestination, StalledConnectionRaisesTheStallLimitByOneStep) {
  expect_write_latency_below(3300ms, [&] {
    // A probe between two writes occupies the CPU, which delays all later messages but no echo request.
    ASSERT_TRUE(caller->call_node("n2", ProbeRequest{}));
    const Writer& writer = writers.front();
    const std::uint64_t initial_count = writer.write_count;
    ASSERT_TRUE(cluster->simulator.run_until([&] { return writer.write_count > initial_count; }, 1s));
    run_for(20ms);
    cluster->network.set_cpu_costs("n2", {.message = 12s});
    caller->spawn([](Transport& transport) -> Task<> {
      std::ignore = co_await transport.call("n2", ProbeRequest{});
    }(get_transport()));
    run_for(1ms);
    cluster->network.set_cpu_costs("n2", {});
    run_for(1min);
  });
}

// Most of the volumes have no request at the mirror then.
class FaultOfSaturatedMirror : public SaturatedLink {
 protected:
  void expect_failover(Duration timeout, const std::function<void(SimulatedHost&)>& inject_fault) {
    for (int index = 0; index < 24; ++index) add_volume(fmt::format("v{}", index), "n1", "n0");
    limit_links_except_n1(4 * kLinkRate);
    for (int index = 0; index < 24 * 8; ++index) start_writer(fmt::format("v{}", index / 8), 128 * kKiB);
    run_for(10s);
    inject_fault(cluster->get_host("n0"));
    run_for(timeout);
    expect_replaced_mirrors();
  }
};

TEST_F(FaultOfSaturatedMirror, FreezeFailsEveryVolumeOver) {
  expect_failover(3s, [](SimulatedHost& host) { host.get_process().freeze(/*stops_clock=*/false); });
}

TEST_F(FaultOfSaturatedMirror, CrashFailsEveryVolumeOver) {
  expect_failover(3s, [](SimulatedHost& host) { host.crash(false); });
}

}  // namespace
}  // namespace fhv
