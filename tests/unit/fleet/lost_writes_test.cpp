// A volume whose two copies lose acknowledged writes stops until an operator accepts the loss (R18).

#include "client/shared_positions.h"
#include "fleet/history_choice.h"
#include "lost_disk_fixture.h"
#include "node/roles/position_signer.h"
#include "orchestrator/summary.h"
#include "protocol/peer_messages.h"

namespace fhv {
namespace {

class LostWrites : public LostDiskFixture {
 protected:
  static constexpr std::uint64_t kBlockSize = 4 * kKiB;

  void SetUp() override {
    LostDiskFixture::SetUp();
    write_block(0, 'a');
    cluster->simulator.run_for(10s);
    old_disks = copy_disks();
  }

  void write_block(std::uint64_t index, char fill) {
    const Bytes data = Bytes::copy_from(std::string(kBlockSize, fill));
    ASSERT_TRUE(caller->run_task(execute_command(block::Write{.offset = index * kBlockSize}, data)));
  }

  Result<char> read_block(std::uint64_t index) {
    const Result<IoReply> reply =
        caller->run_task(execute_command(block::Read{.offset = index * kBlockSize, .length = kBlockSize}, {}));
    if (!reply) return std::unexpected(reply.error());
    return Bytes::concatenate(reply->data).view().front();
  }

  // Both copies lose the writes since SetUp.
  void roll_back_copies() {
    for (const Member& copy : {configuration.owner, configuration.mirror}) stop_node(copy);
    for (const Member& copy : {configuration.owner, configuration.mirror})
      restart_with_disk(copy, old_disks[copy.name]);
  }

  void roll_back_all_nodes() {
    for (SimulatedHost& host : cluster->hosts) {
      host.crash(true);
      host.replace_disk(old_disks[host.get_name()]);
    }
    cluster->start_hosts();
  }

  void fail_over_to_mirror(const std::function<bool()>& is_interrupted = [] { return false; }) {
    stop_node(configuration.owner);
    const Target mirror{configuration.volume, configuration.mirror.id, configuration.generation};
    ASSERT_TRUE(caller->call_node(configuration.mirror.name, ReportUnresponsiveRequest{mirror}));
    cluster->simulator.run_until(is_interrupted, 1s);
  }

  Result<VolumeStatus> accept_loss() { return caller->run_task(accept_volume_loss(get_transport(), "v0", "test")); }

  void expect_refusal(std::uint64_t lost_count) {
    cluster->simulator.run_for(120s);
    const Result<char> block = read_block(0);
    ASSERT_FALSE(block);
    EXPECT_TRUE(block.error().message.contains("accept-loss")) << block.error().message;
    const FleetView view = scan();
    EXPECT_EQ(view.volumes.at(configuration.volume).lost_mutation_count, lost_count);
    EXPECT_TRUE(summarize_fleet(view).volumes_at_risk.at(0).cause.contains("accept-loss"));
  }

  void expect_refusal_across_restart(std::uint64_t lost_count) {
    expect_refusal(lost_count);
    for (SimulatedHost& host : cluster->hosts) host.crash(true);
    cluster->start_hosts();
    expect_refusal(lost_count);
  }

  // The first mirror has returned with writes that the history lacks, and keeps them until their loss is accepted
  // (R46).
  void discard_writes_of_mirror() {
    cluster->simulator.run_for(120s);
    EXPECT_FALSE(read_block(0));
    EXPECT_EQ(scan().volumes.at(configuration.volume).conflicting_nodes, std::vector{configuration.mirror.name});
    // A choice rebuilds the other copies regardless of R19, so it is made only if the clocks require it.
    if (accept_loss()) return;
    const std::string owner_name = scan().volumes.at(configuration.volume).configuration.owner.name;
    ASSERT_TRUE(caller->run_task(keep_history(get_transport(), "v0", {owner_name}, /*allows_mix=*/false, "test")));
  }

  void expect_resumption(std::string_view expected_fills) {
    ASSERT_TRUE(accept_loss());
    expect_content(expected_fills);
  }

  // `expected_fills` has the first byte of each block.
  void expect_content(std::string_view expected_fills) {
    for (std::size_t index = 0; index < expected_fills.size(); ++index) {
      EXPECT_EQ(read_block(index).value(), expected_fills[index]) << "block " << index;
    }
    write_block(9, 'z');
    cluster->simulator.run_for(120s);
    const VolumeView volume = scan().volumes.at(configuration.volume);
    EXPECT_EQ(volume.lost_mutation_count, 0);
    EXPECT_EQ(caller->run_task(verify_volume(get_transport(), volume.configuration)).value().difference, "");
  }

  std::map<std::string, StoreImage> old_disks;  // With block 0 only.
};

TEST_F(LostWrites, HealthyVolumeHasNoLossToAccept) {
  EXPECT_EQ(accept_loss().error().code, ErrorCode::wrong_state);
  roll_back_copies();
  EXPECT_EQ(read_block(0).value(), 'a');
}

TEST_F(LostWrites, WitnessRevealsThatBothCopiesWereRolledBackWithinAGeneration) {
  write_block(1, 'b');
  cluster->simulator.run_for(10s);
  roll_back_copies();
  expect_refusal(1);
  expect_resumption({"a\0", 2});
}

TEST_F(LostWrites, StartSequenceRevealsThatBothCopiesWereRolledBackToAnEarlierGeneration) {
  write_block(1, 'b');
  write_block(0, 'c');
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.iops_limit = 1000}, "test")));
  cluster->simulator.run_for(100ms);
  roll_back_copies();
  expect_refusal(2);
  expect_resumption({"a\0", 2});
}

TEST_F(LostWrites, RefusalSurvivesRestartsAndEndsWhenTheRightDiskReturns) {
  write_block(1, 'b');
  cluster->simulator.run_for(10s);
  const StoreImage current_disk = copy_disks()[configuration.mirror.name];
  roll_back_copies();
  expect_refusal_across_restart(1);
  restart_with_disk(configuration.mirror, current_disk);
  EXPECT_EQ(read_block(1).value(), 'b');
}

TEST_F(LostWrites, ReturningDiskKeepsTheWritesThatTheWitnessHadNotHeardOf) {
  write_block(1, 'b');
  cluster->simulator.run_for(10s);
  drop_commit_reports();
  write_block(1, 'c');
  write_block(2, 'd');
  write_block(3, 'e');
  const StoreImage current_disk = copy_disks()[configuration.mirror.name];
  roll_back_copies();
  expect_refusal_across_restart(1);
  restart_with_disk(configuration.mirror, current_disk);
  expect_content("acde");
}

// The witness had not heard of the lost writes, so later ones have taken their sequences.
class UnnoticedLoss : public LostWrites {
 protected:
  void SetUp() override {
    LostWrites::SetUp();
    drop_commit_reports_and_positions();
    write_block(1, 'b');
    write_block(2, 'c');
  }

  void change_generations(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      write_block(3 + index % 3, 'd');
      ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.iops_limit = 1000 + index}, "test")));
    }
  }

  // Returns the mirror's disk from before the loss.
  StoreImage lose_writes() {
    StoreImage current_disk = copy_disks()[configuration.mirror.name];
    roll_back_copies();
    change_generations(3);
    return current_disk;
  }

  void expect_rebuild(StoreImage diverged_disk) {
    restart_with_disk(configuration.mirror, std::move(diverged_disk));
    discard_writes_of_mirror();
    expect_content({"a\0\0ddd", 6});
  }
};

TEST_F(UnnoticedLoss, ReturningDiskIsRebuilt) { expect_rebuild(lose_writes()); }

TEST_F(UnnoticedLoss, DiskThatReturnsAfterTheHistoryWasTrimmedIsRebuilt) {
  const StoreImage diverged_disk = lose_writes();
  change_generations(2 * kHistoryLimit);
  expect_rebuild(diverged_disk);
}

TEST_F(UnnoticedLoss, DiskThatReturnsAfterTheBranchPointsWereTrimmedIsRebuilt) {
  const StoreImage diverged_disk = lose_writes();
  for (std::size_t index = 0; index < 2 * kHistoryLimit; ++index) {
    for (SimulatedHost& host : cluster->hosts) host.crash(true);
    cluster->start_hosts();
    write_block(3, 'd');
    cluster->simulator.run_for(10s);
  }
  const Configuration latest = caller->run_task(fetch_history(get_transport(), scan().volumes.begin()->second)).value();
  EXPECT_EQ(latest.branch_points.size(), kHistoryLimit);
  expect_rebuild(diverged_disk);
}

// Long downtimes and short uptimes keep the tombstone horizon low. A high one would cause a rebuild too.
TEST_F(UnnoticedLoss, TrimmedBranchPointsRebuildADiskThatMissedNoTombstone) {
  const StoreImage diverged_disk = lose_writes();
  for (std::size_t index = 0; index < kHistoryLimit; ++index) {
    for (SimulatedHost& host : cluster->hosts) host.crash(false);
    cluster->simulator.run_for(1h);
    cluster->start_hosts();
    cluster->simulator.run_for(1s);
    write_block(3, 'd');
  }
  expect_rebuild(diverged_disk);
}

TEST_F(UnnoticedLoss, DiskFromAGenerationThatAllMembersForgotIsRebuilt) {
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.iops_limit = 999}, "test")));
  cluster->simulator.run_for(1s);
  const StoreImage diverged_disk = copy_disks()[configuration.mirror.name];
  roll_back_all_nodes();
  change_generations(3);
  expect_rebuild(diverged_disk);
}

TEST_F(LostWrites, TailFromAGenerationThatAllMembersForgotIsRemoved) {
  const auto change_generation = [&](std::uint64_t iops_limit) {
    ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.iops_limit = iops_limit}, "test")));
  };
  for (const std::uint64_t iops_limit : {1000, 1001, 1002}) change_generation(iops_limit);
  write_block(1, 'b');
  const StoreImage diverged_disk = copy_disks()[configuration.mirror.name];
  ASSERT_EQ(diverged_disk.get_copy(configuration.volume).state.tail.size(), 1);
  roll_back_all_nodes();
  write_block(2, 'c');
  for (const std::uint64_t iops_limit : {2000, 2001, 2002}) change_generation(iops_limit);
  restart_with_disk(configuration.mirror, diverged_disk);
  discard_writes_of_mirror();
  expect_content({"a\0c", 3});
}

// The witness has not heard of the last two writes, but their client still runs.
class SurvivingClient : public LostWrites {
 protected:
  void SetUp() override {
    LostWrites::SetUp();
    drop_commit_reports_and_positions();
    persistent_client = create_client(get_transport(), {10s});
    write_block(1, 'b');
    write_block(2, 'c');
  }

  void TearDown() override {
    const ProcessContext context(caller->get_process());
    persistent_client.reset();
  }

  SharedPositions shared_positions;
};

TEST_F(SurvivingClient, TellsTheWitnessDuringTheOutageSoThatTheRightDiskCanReturn) {
  const StoreImage current_disk = copy_disks()[configuration.mirror.name];
  for (const Member& copy : {configuration.owner, configuration.mirror}) stop_node(copy);
  EXPECT_FALSE(read_block(1));
  const std::shared_ptr<Client> unused_client = std::exchange(persistent_client, nullptr);
  roll_back_copies();
  expect_refusal_across_restart(2);
  restart_with_disk(configuration.mirror, current_disk);
  persistent_client = unused_client;
  expect_content("abc");
}

TEST_F(SurvivingClient, StopsAVolumeThatResumedWithoutItsWrites) {
  const std::shared_ptr<Client> informed_client = std::exchange(persistent_client, nullptr);
  roll_back_copies();
  for (const std::uint64_t index : {3, 4, 5}) write_block(index, 'd');
  persistent_client = informed_client;
  EXPECT_FALSE(read_block(1));
  persistent_client = nullptr;
  expect_refusal_across_restart(2);
  persistent_client = informed_client;
  expect_resumption({"a\0\0ddd", 6});
}

TEST_F(SurvivingClient, DoesNotStopAVolumeThatKeptItsWritesThroughAPowerLoss) {
  for (SimulatedHost& host : cluster->hosts) host.crash(true);
  cluster->start_hosts();
  expect_content("abc");
}

TEST_F(SurvivingClient, AnotherThreadOfItsGatewayRevealsTheLoss) {
  persistent_client = create_client(get_transport(), {10s, &shared_positions});
  write_block(3, 'd');
  roll_back_copies();
  cluster->simulator.run_for(10s);
  persistent_client = create_client(get_transport(), {10s, &shared_positions});
  expect_refusal(3);
}

TEST_F(SurvivingClient, RevealsTheLossWithAMacThatWasSignedAgain) {
  persistent_client = create_client(get_transport(), {10s, &shared_positions});
  // The write's reply has the MAC of a key that is then retired, and the read's reply the valid one.
  PositionMac valid_mac;
  report_filter.rewrite_reply = [&](const ReceivedCall& call, const Bytes& body) {
    if (call.method != std::to_underlying(Method::io)) return body;
    IoReply reply = decode<IoReply>(body).value();
    if (reply.committed_mac) valid_mac = reply.committed_mac;
    reply.committed_mac = decode<IoRequest>(call.body).value().request_id ? PositionMac{1} : valid_mac;
    return encode(reply);
  };
  write_block(3, 'd');
  ASSERT_TRUE(read_block(3));
  report_filter.rewrite_reply = nullptr;
  roll_back_copies();
  cluster->simulator.run_for(10s);
  persistent_client = create_client(get_transport(), {10s, &shared_positions});
  expect_refusal(3);
}

TEST(PositionSigner, SignsAnUnchangedPositionOnlyAfterARetirement) {
  const HistoryPosition position{2, 7};
  PositionSigner signer;
  signer.set_root_keys({Block256{1}});
  signer.set_root_keys({Block256{1}, Block256{2}});
  EXPECT_FALSE(signer.needs_mac(position, position));
  signer.set_root_keys({Block256{2}});
  EXPECT_TRUE(signer.needs_mac(position, position));
}

TEST_F(SurvivingClient, StoppedVolumeCanBeDeleted) {
  roll_back_copies();
  expect_refusal(2);
  EXPECT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
}

TEST_F(LostWrites, WitnessAndOwnerIgnoreAPositionWithTheMacOfAnother) {
  const IoReply reply = caller->run_task(execute_command(block::Read{.length = kBlockSize}, {})).value();
  ASSERT_TRUE(reply.committed_mac);
  const HistoryPosition position{configuration.generation, reply.committed + 100};
  const LocateRequest locate{.volume = configuration.volume, .observed = position, .observed_mac = reply.committed_mac};
  ASSERT_TRUE(caller->call_node(configuration.witness.name, locate));
  for (const Member& copy : {configuration.owner, configuration.mirror}) stop_node(copy);
  cluster->start_hosts();
  EXPECT_EQ(read_block(0).value_or('-'), 'a');

  const Configuration next = scan().volumes.at(configuration.volume).configuration;
  const IoRequest read{.target = get_owner_target(next),
                       .command = encode(block::Command(block::Read{.length = kBlockSize})),
                       .observed = position,
                       .observed_mac = reply.committed_mac};
  EXPECT_FALSE(caller->call_node(next.owner.name, read));  // It could be a true position with the MAC of a retired key.
  cluster->simulator.run_for(10s);
  EXPECT_EQ(scan().volumes.at(configuration.volume).configuration.generation, next.generation);
  EXPECT_EQ(read_block(0).value_or('-'), 'a');
}

// A witness of version 0.4 stores a client's position unchecked.
TEST_F(LostWrites, CopyThatHasNotRestartedRefutesAFalsePosition) {
  const Target witness{configuration.volume, configuration.witness.id, configuration.generation};
  ASSERT_TRUE(caller->call_node(configuration.witness.name, ReportCommitRequest{witness, 100}));
  fail_over_to_mirror();
  EXPECT_EQ(read_block(0).value_or('-'), 'a');
}

TEST_F(LostWrites, WitnessHearsOfAWriteThatWaitedForALimit) {
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.bandwidth_limit = kBlockSize / 8}, "test")));
  write_block(1, 'b');
  old_disks = copy_disks();
  write_block(2, 'c');
  cluster->simulator.run_for(10s);
  roll_back_copies();
  expect_refusal(1);
}

TEST_F(LostWrites, DiskThatReturnsAfterTheAcceptanceDoesNotBringTheWritesBackToOneCopy) {
  write_block(1, 'b');
  cluster->simulator.run_for(10s);
  const StoreImage current_disk = copy_disks()[configuration.mirror.name];
  roll_back_copies();
  expect_refusal(1);
  ASSERT_TRUE(accept_loss());
  restart_with_disk(configuration.mirror, current_disk);
  expect_content({"a\0", 2});
  const Configuration latest = caller->run_task(fetch_history(get_transport(), scan().volumes.begin()->second)).value();
  EXPECT_EQ(std::ranges::count(latest.history, Cause::discard, &HistoryEntry::cause), 1);
}

TEST_F(LostWrites, RetirementOfOneCopyDoesNotHideTheOldDiskOfTheOther) {
  write_block(1, 'b');
  cluster->simulator.run_for(10s);
  stop_node(configuration.owner);
  restart_with_disk(configuration.mirror, old_disks[configuration.mirror.name]);
  retire_members({configuration.owner}, {.are_nodes_powered_off = true});
  expect_refusal(1);
  expect_resumption({"a\0", 2});
}

// Neither the mirror nor the witness learned that the write was committed, so the mirror reports it as a tail.
TEST_F(LostWrites, TailIsKeptIfBothCopiesThatMayHaveHeldItAreLost) {
  drop_commit_reports();
  write_block(1, 'b');
  bool has_witness_voted = false;
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    has_witness_voted |= call.method == std::to_underlying(Method::exchange) &&
                         decode<ExchangeRequest>(call.body).value().action == Action::accept;
    return ReplyObserver();
  });
  fail_over_to_mirror([&] { return has_witness_voted; });
  ASSERT_TRUE(has_witness_voted);
  cluster->network.set_call_observer({});
  restart_with_disk(configuration.mirror, old_disks[configuration.mirror.name]);
  retire_members({configuration.owner}, {.are_nodes_powered_off = true});
  expect_refusal(1);
  expect_resumption({"a\0", 2});
}

// The last write is in the tail of the incomplete mirror, and the replaced copy becomes owner.
TEST_F(LostWrites, NewOwnerReceivesATailAsWholeMutations) {
  SimulatedHost& new_owner = cluster->get_host(configuration.owner.name);
  new_owner.get_process().freeze(false);
  write_block(1, 'b');
  stop_node(configuration.mirror);
  ASSERT_EQ(cluster->get_host(configuration.witness.name).get_store().get_copy(configuration.volume).tail.size(), 1);
  bool has_pulled = false;
  cluster->network.set_call_observer([&](const ReceivedCall& call) {
    has_pulled |= call.client_name == new_owner.get_name() && call.method == std::to_underlying(Method::pull_changes);
    return ReplyObserver();
  });
  new_owner.get_process().resume();
  EXPECT_EQ(read_block(1).value(), 'b');
  EXPECT_EQ(scan().volumes.at(configuration.volume).configuration.owner.name, new_owner.get_name());
  EXPECT_FALSE(has_pulled);
  cluster->network.set_call_observer({});
}

TEST_F(LostWrites, NewerWritesSurviveTheAcceptedLossOfOlderOnes) {
  write_block(1, 'b');
  cluster->simulator.run_for(1s);
  fail_over_to_mirror();
  write_block(2, 'c');
  stop_node(configuration.mirror);
  restart_with_disk(configuration.owner, old_disks[configuration.owner.name]);
  retire_members({configuration.mirror}, {.are_nodes_powered_off = true});
  expect_refusal(1);
  expect_resumption({"a\0c", 3});
}

}  // namespace
}  // namespace fhv
