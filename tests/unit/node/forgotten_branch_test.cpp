// Every machine is reverted, the volume is revived, and disks of the forgotten branch return (R46).

#include <fmt/ranges.h>

#include "fleet/history_choice.h"
#include "fleet/volumes.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

using Images = std::map<std::string, StoreImage>;

class ForgottenBranch : public VolumeFixture {
 protected:
  void SetUp() override {
    VolumeFixture::SetUp();
    set_wall_clocks();
  }

  // A simulated process starts with a wall clock that is up to half an hour slow.
  void set_wall_clocks() {
    for (SimulatedHost& host : cluster->hosts) {
      if (!host.is_running()) continue;
      const auto time = caller->get_process().get_wall_time() + clock_error;
      host.get_process().step_wall_clock(time - host.get_process().get_wall_time());
    }
  }

  Images take_images() {
    Images images;
    for (SimulatedHost& host : cluster->hosts) images[host.get_name()] = host.get_durable_image();
    return images;
  }

  void restart_hosts(const Images& images = {}) {
    for (SimulatedHost& host : cluster->hosts) {
      host.crash(true);
      if (images.contains(host.get_name())) host.replace_disk(images.at(host.get_name()));
    }
    for (SimulatedHost& host : cluster->hosts) host.start();
    set_wall_clocks();
    run_for(10s);
  }

  void advance_generations(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index)
      ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.iops_limit = 100'000 + index}, "test")));
  }

  // Each branch writes the first sector, and so uses the same sequence for other bytes.
  void write_sector(char byte, std::uint64_t offset = 0) {
    ASSERT_TRUE(caller->run_task(execute_command(block::Write{.offset = offset}, byte)));
  }
  std::optional<char> read_sector() { return caller->run_task(execute_command(block::Read{.length = kSectorSize})); }
  // As a gateway does when a client connects.
  void record_writer() {
    ASSERT_TRUE(caller->run_task(execute_command(block::RecordWriter{{.id = block::WriterId{1}}})));
  }

  // With `starts_with_restart`, the two branches have the same branch point.
  void forget_generations(std::size_t count, bool starts_with_restart = false) {
    const Images old_images = take_images();
    if (starts_with_restart) restart_hosts();
    write_sector('f');
    advance_generations(count);
    run_for(2s);
    forgotten_generation = get_configuration().generation;
    forgotten_images = take_images();
    clock_error = clock_error_after_revert;
    restart_hosts(old_images);
  }

  void return_disk(const std::string& name) {
    stop_node(name);
    cluster->get_host(name).replace_disk(forgotten_images.at(name));
    cluster->get_host(name).start();
    set_wall_clocks();
  }

  Result<VolumeStatus> accept_loss() { return caller->run_task(accept_volume_loss(get_transport(), "v0", "test")); }
  Result<VolumeStatus> keep_history_of(const std::string& name) {
    return caller->run_task(keep_history(get_transport(), "v0", {name}, /*allows_mix=*/false, "test"));
  }

  // The volume serves nothing, and the nodes `names` keep the writes of another history.
  void expect_conflict(const std::vector<std::string>& names) {
    run_for(1min);
    EXPECT_EQ(read_sector(), std::nullopt);
    const VolumeView view = get_view();
    EXPECT_TRUE(std::ranges::is_permutation(view.conflicting_nodes, names))
        << fmt::to_string(fmt::join(view.conflicting_nodes, " "));
    run_for(1min);
    EXPECT_EQ(get_configuration().generation, view.configuration.generation);
  }

  // Only the forgotten witness n2 holds no write, and so needs no decision.
  void discard_history_of(const std::string& name) {
    if (name == "n2") return;
    expect_conflict({name});
    const Result<VolumeStatus> accepted = accept_loss();
    ASSERT_TRUE(accepted) << accepted.error().message;
  }

  // After a power loss, the keepers on the returning disk can show both revived copies to be old. Those then choose no
  // successor (R28), and remain the lower generation.
  void keep_revived_history_against(const std::string& returning_name) {
    const std::string revived_name = returning_name == "n0" ? "n1" : "n0";
    run_for(1min);
    const bool has_overtaken = get_view().lost_mutation_count > 0 && get_configuration().owner.name == revived_name;
    expect_conflict({has_overtaken ? returning_name : revived_name});
    expect_choice(revived_name, 'r');
  }

  void expect_choice(const std::string& name, char byte) {
    const Result<VolumeStatus> kept = keep_history_of(name);
    ASSERT_TRUE(kept) << kept.error().message;
    expect_equal_copies_with(byte);
  }

  void expect_equal_copies_with(char byte) {
    run_for(3min);
    EXPECT_EQ(read_sector(), byte);
    EXPECT_TRUE(get_view().conflicting_nodes.empty());
    const Configuration configuration = get_configuration();
    const Result<VerifyReply> reply = caller->run_task(verify_volume(get_transport(), configuration));
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(reply->difference, "");
    for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness})
      EXPECT_TRUE(caller->call_node(member.name, LocateRequest{.volume = volume_id, .includes_history = true})
                      .value()
                      .configuration.history.back() == get_history().back());
  }

  // Doubles the disk twice, with new shards on n3, n4 and n5, and writes to the first of those. Returns its id.
  VolumeId add_written_shard() {
    for (const char* name : {"n0", "n1", "n2"}) set_node_intent(name, {.is_cordoned = true});
    const std::uint64_t size = get_configuration().properties.size_bytes;
    EXPECT_TRUE(
        caller->run_task(update_volume(get_transport(), "v0", {.size_bytes = 4 * size, .shard_size = size}, "test")));
    for (const char* name : {"n0", "n1", "n2"}) set_node_intent(name, {.is_cordoned = false});
    const VolumeId shard_id = get_shard_id(volume_id, get_configuration().properties, 1);
    EXPECT_TRUE(caller->run_task(execute_command(block::Write{}, 's', shard_id)));
    run_for(2s);
    return shard_id;
  }

  bool has_live_record(VolumeId id) {
    const FleetView view = scan();
    return view.volumes.contains(id) && is_live(view.volumes.at(id));
  }

  Duration clock_error{}, clock_error_after_revert{};
  Generation forgotten_generation = 0;
  Images forgotten_images;

 private:
  std::vector<HistoryEntry> get_history() {
    return caller->run_task(fetch_history(get_transport(), get_view())).value().history;
  }

  // Its client is new, and so presents no position.
  Task<std::optional<char>> execute_command(block::Command command, std::optional<char> byte = std::nullopt,
                                            VolumeId shard_id = {}) {
    const std::shared_ptr<Client> client = create_client(get_transport(), {30s});
    auto volume = co_await (shard_id ? client->open_volume_by_id(shard_id) : client->open_volume("v0"));
    if (!volume) co_return std::nullopt;
    const bool is_mutation = !std::holds_alternative<block::Read>(command);
    const Bytes data = byte ? Bytes::copy_from(std::string(kSectorSize, *byte)) : Bytes();
    const Result<IoReply> reply = co_await (*volume)->execute({encode(command), data, is_mutation});
    if (!reply) co_return std::nullopt;
    co_return is_mutation ? byte.value_or(0) : Bytes::concatenate(reply->data).view().front();
  }
};

// The parameters are the returning node, and the number of forgotten generations.
class ReturningDisk : public ForgottenBranch, public testing::WithParamInterface<std::tuple<std::string, std::size_t>> {
 protected:
  const std::string returning_name = std::get<0>(GetParam());
  const std::size_t generation_count = std::get<1>(GetParam());
};

TEST_P(ReturningDisk, KeepsTheWritesSinceTheRevival) {
  forget_generations(generation_count);
  write_sector('r');
  return_disk(returning_name);
  discard_history_of(returning_name);
  expect_equal_copies_with('r');
  EXPECT_GT(get_configuration().generation, forgotten_generation);
}

TEST_P(ReturningDisk, KeepsThemAcrossAPowerLoss) {
  forget_generations(generation_count);
  write_sector('r');
  restart_hosts({{returning_name, forgotten_images.at(returning_name)}});
  discard_history_of(returning_name);
  expect_equal_copies_with('r');
}

TEST_P(ReturningDisk, KeepsThemIfTheWitnessHasNotHeardOfThem) {
  forget_generations(generation_count);
  filter.is_rejected = [](const ReceivedCall& call) { return is_commit_report(call); };
  write_sector('r');
  return_disk(returning_name);
  discard_history_of(returning_name);
  expect_equal_copies_with('r');
}

TEST_P(ReturningDisk, KeepsThemIfTheClocksWereRevertedToo) {
  clock_error_after_revert = -1h;
  forget_generations(generation_count);
  write_sector('r');
  return_disk(returning_name);
  if (returning_name == "n2") return expect_equal_copies_with('r');
  expect_conflict({returning_name});
  EXPECT_FALSE(accept_loss());  // The returning disk seems to be the later one.
  expect_choice(get_configuration().owner.name, 'r');
}

TEST_P(ReturningDisk, KeepsThemIfTheClocksWereRevertedAndEveryMemberRestarts) {
  clock_error_after_revert = -1h;
  forget_generations(generation_count);
  write_sector('r');
  restart_hosts({{returning_name, forgotten_images.at(returning_name)}});
  run_for(1min);
  if (returning_name != "n2") return keep_revived_history_against(returning_name);
  if (get_view().lost_mutation_count > 0) {
    ASSERT_TRUE(accept_loss());
  }
  expect_equal_copies_with('r');
}

INSTANTIATE_TEST_SUITE_P(, ReturningDisk,
                         testing::Combine(testing::Values("n0", "n1", "n2"), testing::Values(1, 2, 5, 80)));

// The parameters are as for ReturningDisk. Without a forgotten generation, the revived branch descends from its record.
class TwoHistories : public ReturningDisk {
 protected:
  void SetUp() override {
    ReturningDisk::SetUp();
    forget_generations(generation_count);
    write_sector('r');
    return_disk(returning_name);
    expect_conflict({returning_name});
  }
};

TEST_P(TwoHistories, OperatorCanKeepTheForgottenOne) { expect_choice(returning_name, 'f'); }

TEST_P(TwoHistories, StopOutlastsAPowerLoss) {
  restart_hosts();
  expect_conflict({returning_name});
  discard_history_of(returning_name);
  expect_equal_copies_with('r');
}

TEST_P(TwoHistories, StopOutlastsTheNodeWithTheOtherHistory) {
  stop_node(returning_name);
  expect_conflict({});
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(read_sector(), 'r');
  start_node(returning_name);
  expect_equal_copies_with('r');
}

TEST_P(TwoHistories, CopyThatWasDownFollowsTheChoice) {
  const std::string revived_name = get_configuration().owner.name;
  stop_node(revived_name);
  ASSERT_TRUE(keep_history_of(returning_name));
  run_for(30s);
  EXPECT_EQ(read_sector(), 'f');
  start_node(revived_name);
  expect_equal_copies_with('f');
}

TEST_P(TwoHistories, ChoiceOutlastsAPowerLoss) {
  ASSERT_TRUE(keep_history_of(returning_name));
  restart_hosts();
  expect_equal_copies_with('f');
}

TEST_P(TwoHistories, ChoiceNeedsANodeWithACopy) {
  EXPECT_FALSE(keep_history_of("n5"));
  expect_conflict({returning_name});
}

INSTANTIATE_TEST_SUITE_P(, TwoHistories, testing::Combine(testing::Values("n0", "n1"), testing::Values(0, 1, 5, 80)));

// The parameter is the number of power losses in the forgotten branch, each before a write.
class ManyRestarts : public ForgottenBranch, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    ForgottenBranch::SetUp();
    const Images old_images = take_images();
    for (std::size_t index = 0; index < GetParam(); ++index) {
      restart_hosts();
      write_sector('f');
    }
    advance_generations(40);
    run_for(2s);
    forgotten_images = take_images();
    restart_hosts(old_images);
    write_sector('r');
  }
};

TEST_P(ManyRestarts, EraseNoWriteOfTheRevivedBranch) {
  return_disk("n0");
  discard_history_of("n0");
  expect_equal_copies_with('r');
}

TEST_P(ManyRestarts, EraseNoneIfEveryMemberRestarts) {
  restart_hosts({{"n0", forgotten_images.at("n0")}});
  keep_revived_history_against("n0");
}

INSTANTIATE_TEST_SUITE_P(, ManyRestarts, testing::Values(5, kHistoryLimit - 1, kHistoryLimit, kHistoryLimit + 1, 130));

// The forgotten branch has moved to n3, n4 and n5, which run throughout. The parameter is the node to keep.
class TwoServingBranches : public ForgottenBranch, public testing::WithParamInterface<std::string> {};

TEST_P(TwoServingBranches, BothStopAndEitherCanBeKept) {
  const Images old_images = take_images();
  move_copy("n0", "n3");
  move_copy("n1", "n4");
  const Target target{volume_id, get_node("n3").id, get_configuration().generation};
  ASSERT_TRUE(caller->call_node("n3", VerbRequest{.target = target, .verb = Verb::replace_witness, .node_name = "n5"}));
  write_sector('f');
  run_for(1min);
  const std::set<std::string> forgotten_names{"n3", "n4", "n5"};
  for (const std::string& name : forgotten_names) cluster->get_host(name).get_process().freeze(/*stops_clock=*/false);
  for (const char* name : {"n0", "n1", "n2"}) {
    cluster->get_host(name).crash(true);
    cluster->get_host(name).replace_disk(old_images.at(name));
  }
  cluster->start_hosts();
  set_wall_clocks();
  run_for(1min);
  write_sector('r');
  for (const std::string& name : forgotten_names) cluster->get_host(name).get_process().resume();
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  run_for(3min);
  const std::vector<std::string> conflicting_names = get_view().conflicting_nodes;
  ASSERT_FALSE(conflicting_names.empty());
  expect_conflict(conflicting_names);
  EXPECT_FALSE(accept_loss());
  expect_choice(GetParam(), forgotten_names.contains(GetParam()) ? 'f' : 'r');
}

INSTANTIATE_TEST_SUITE_P(, TwoServingBranches, testing::Values("n0", "n1", "n3", "n4"));

TEST_F(ForgottenBranch, UnwrittenDiskIsRebuiltWithoutADecision) {
  const Images old_images = take_images();
  record_writer();
  advance_generations(5);
  run_for(2s);
  forgotten_images = take_images();
  restart_hosts(old_images);
  write_sector('r');
  return_disk("n0");
  expect_equal_copies_with('r');
}

TEST_F(ForgottenBranch, WritesOfALowerGenerationSurviveAnUnwrittenRevival) {
  forget_generations(0);
  return_disk("n0");
  expect_conflict({"n0"});
  expect_choice("n0", 'f');
}

TEST_F(ForgottenBranch, ReturnsItsWritesIfNothingWasWrittenSinceTheRevival) {
  forget_generations(5);
  return_disk("n0");
  expect_equal_copies_with('f');
}

TEST_F(ForgottenBranch, ReturnsItsWritesIfAClientHasOnlyConnectedSinceTheRevival) {
  forget_generations(5);
  record_writer();
  return_disk("n0");
  expect_equal_copies_with('f');
}

TEST_F(ForgottenBranch, YieldsToAWriteBetweenTwoConnections) {
  forget_generations(5);
  record_writer();
  write_sector('r');
  record_writer();
  return_disk("n0");
  discard_history_of("n0");
  expect_equal_copies_with('r');
}

TEST_F(ForgottenBranch, ItsWitnessAloneReplacesNoCopyToWhichAClientHasConnected) {
  write_sector('c');
  forget_generations(5);
  record_writer();
  return_disk("n2");
  expect_equal_copies_with('c');
}

// The parameter is the number of forgotten generations. With some, the history starts within the revived branch.
class TrimmedHistory : public ForgottenBranch, public testing::WithParamInterface<std::size_t> {};

TEST_P(TrimmedHistory, ReturnsItsWritesIfNothingWasWrittenSinceTheRevival) {
  write_sector('c');
  forget_generations(GetParam());
  return_disk("n0");
  expect_equal_copies_with('f');
}

TEST_P(TrimmedHistory, KeepsTheWritesSinceTheRevival) {
  write_sector('c');
  forget_generations(GetParam());
  write_sector('r');
  return_disk("n0");
  discard_history_of("n0");
  expect_equal_copies_with('r');
}

INSTANTIATE_TEST_SUITE_P(, TrimmedHistory, testing::Range(kHistoryLimit - 2, kHistoryLimit + 4));

TEST_F(ForgottenBranch, YieldsAlthoughBothBranchesHaveTheSameBranchPoint) {
  forget_generations(5, /*starts_with_restart=*/true);
  write_sector('r');
  return_disk("n0");
  discard_history_of("n0");
  expect_equal_copies_with('r');
}

TEST_F(ForgottenBranch, YieldsWithTheSameBranchPointAndATrimmedHistory) {
  forget_generations(80, /*starts_with_restart=*/true);
  write_sector('r');
  return_disk("n0");
  discard_history_of("n0");
  expect_equal_copies_with('r');
}

// The revived branch's history no longer has the fork, so only its branch point shows it.
TEST_F(ForgottenBranch, LowerGenerationIsRebuiltAfterManyRestarts) {
  forget_generations(10);
  write_sector('r');
  advance_generations(80);
  for (int count = 0; count < 4; ++count) {
    restart_hosts();
    write_sector('r', kSectorSize);  // A write to the first sector would repair a copy that was not rebuilt.
  }
  advance_generations(1);
  return_disk("n0");
  discard_history_of("n0");
  expect_equal_copies_with('r');
}

TEST_F(ForgottenBranch, LowerGenerationIsRebuiltAlthoughBothBranchesHaveTheSameBranchPoint) {
  forget_generations(0, /*starts_with_restart=*/true);
  write_sector('r');
  advance_generations(3);
  return_disk("n0");
  discard_history_of("n0");
  expect_equal_copies_with('r');
}

TEST_F(ForgottenBranch, YieldsIfBothItsCopiesReturnOnOtherNodes) {
  const Images old_images = take_images();
  move_copy("n0", "n3");
  move_copy("n1", "n4");
  write_sector('f');
  run_for(1min);
  forgotten_images = take_images();
  restart_hosts(old_images);
  write_sector('r');
  for (const char* name : {"n3", "n4"}) return_disk(name);
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  expect_conflict({"n3", "n4"});
  expect_choice("n0", 'r');
}

TEST_F(ForgottenBranch, ItsDeletionDoesNotEraseTheRevivedVolume) {
  const Images old_images = take_images();
  advance_generations(3);
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test", {}, DeletionMode::forced)));
  run_for(2s);
  forgotten_images = take_images();
  restart_hosts(old_images);
  write_sector('r');
  return_disk("n1");
  expect_equal_copies_with('r');
}

// The remaining copy has no majority, and keeps its data.
TEST_F(ForgottenBranch, TwoReturningDisksStopTheVolumeAndEraseNothing) {
  forget_generations(5);
  write_sector('r');
  const Images revived_images = take_images();
  restart_hosts({{"n0", forgotten_images.at("n0")}, {"n2", forgotten_images.at("n2")}});
  EXPECT_EQ(read_sector(), std::nullopt);
  restart_hosts({{"n2", revived_images.at("n2")}});
  run_for(1min);
  EXPECT_EQ(read_sector(), std::nullopt);
  expect_choice("n1", 'r');
}

TEST_F(ForgottenBranch, WitnessReportsTheWritesOfTwoReplacedDisks) {
  forget_generations(5);
  write_sector('r');
  run_for(1s);
  filter.is_rejected = is_keeper_request;
  for (const char* name : {"n0", "n1"}) stop_node(name);
  for (const char* name : {"n0", "n1"}) cluster->get_host(name).replace_disk(forgotten_images.at(name));
  cluster->start_hosts();
  set_wall_clocks();
  expect_conflict({"n2"});
  filter.is_rejected = [](const ReceivedCall&) { return false; };
  expect_choice("n0", 'f');
}

TEST_F(ForgottenBranch, WrittenShardOutlastsARootThatHasForgottenIt) {
  Images images = take_images();
  const VolumeId shard_id = add_written_shard();
  for (const char* name : {"n3", "n4", "n5"}) images.erase(name);
  restart_hosts(images);
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  run_for(5min);
  advance_generations(get_view().lost_mutation_count > 0 ? 0 : 5);
  run_for(5min);
  EXPECT_TRUE(has_live_record(shard_id));

  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test", {}, DeletionMode::forced)));
  run_for(5min);
  EXPECT_FALSE(has_live_record(shard_id));
}

TEST_F(ForgottenBranch, ItsDeletionDoesNotEraseAShardOfTheRevivedVolume) {
  const VolumeId shard_id = add_written_shard();
  const Images old_images = take_images();
  advance_generations(80);
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test", {}, DeletionMode::forced)));
  run_for(2s);
  forgotten_images = take_images();
  restart_hosts(old_images);
  write_sector('r');
  return_disk("n2");
  const std::unique_ptr<SimulatedCaller> orchestrator = start_orchestrator("orchestrator");
  expect_equal_copies_with('r');
  EXPECT_TRUE(has_live_record(shard_id));
}

TEST_F(ForgottenBranch, OldDataDisksOfAllMembersKeepADeletion) {
  const Images old_images = take_images();
  advance_generations(3);
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test", {}, DeletionMode::forced)));
  run_for(2s);
  for (SimulatedHost& host : cluster->hosts) {
    host.crash(true);
    host.replace_data_disk(old_images.at(host.get_name()));
  }
  cluster->start_hosts();
  run_for(10s);
  const FleetView view = scan();
  EXPECT_TRUE(list_live_volumes(view).empty());
}

}  // namespace
}  // namespace fhv
