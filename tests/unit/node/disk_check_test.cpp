// A node checks its own disk against its position file and its keepers (R28).

#include "fleet/name_index_builder.h"
#include "fleet/volumes.h"
#include "node/metadata.h"
#include "protocol/client_messages.h"
#include "volume_fixture.h"

namespace fhv {
namespace {

using Names = std::vector<std::string>;

constexpr std::size_t kKeeperCount = 9;

class DiskChecks : public VolumeFixture {
 protected:
  void SetUp() override { start_volume({.node_count = 18, .rack_count = 18, .node = {.scrub_period = 0s}}); }

  // has_expected_data then fails without this write.
  bool write_new_data() {
    data_size += kSectorSize;
    return write_data();
  }

  void save_disks(const Names& names) {
    for (const std::string& name : names) disks[name] = cluster->get_host(name).get_durable_image();
  }

  void stop_and_restore_disks(void (SimulatedHost::*replace)(StoreImage)) {
    for (const auto& [name, disk] : std::exchange(disks, {})) {
      stop_node(name);
      (cluster->get_host(name).*replace)(disk);
    }
  }

  void restart_all_except(const std::string& missing_name) {
    for (SimulatedHost& host : cluster->hosts) {
      if (host.is_running()) host.crash(true);
    }
    for (SimulatedHost& host : cluster->hosts) {
      if (host.get_name() != missing_name) host.start();
    }
    run_for(100ms);
  }

  // The other nodes are down until the copies' disks list no earlier boot.
  void run_crash_loop_of_copies() {
    for (std::size_t count = 0; count <= kMaxBootCount; ++count) {
      for (SimulatedHost& host : cluster->hosts) {
        if (host.is_running()) host.crash(true);
      }
      for (const char* name : {"n0", "n1"}) start_node(name);
    }
    cluster->start_hosts();
    run_for(10s);
  }

  KeeperSet get_keeper_set(const std::string& name) {
    MemoryStore store({}, cluster->get_host(name).get_image());
    return load_node_metadata(store).value().disk.keepers;
  }

  Names list_keepers(const std::string& name) {
    Names names;
    for (const Member& keeper : get_keeper_set(name).keepers) names.push_back(keeper.name);
    return names;
  }

  Configuration get_local_configuration(const std::string& name) {
    return caller->call_node(name, LocateRequest{.volume = volume_id}).value().configuration;
  }

  std::map<std::string, StoreImage> disks;
};

TEST_F(DiskChecks, CopiesResumeWithoutTheWitnessAfterAPowerLoss) {
  ASSERT_TRUE(write_new_data());
  restart_all_except("n2");
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecks, RestartedCopyResumesWhileTheWitnessIsDown) {
  stop_node("n2");
  stop_node("n0");
  start_node("n0");
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecks, OneOldDataDiskHealsWithoutAnOperator) {
  save_disks({"n0"});
  ASSERT_TRUE(write_new_data());
  stop_and_restore_disks(&SimulatedHost::replace_data_disk);
  restart_all_except("");
  EXPECT_TRUE(has_expected_data());
  // The rollback does not count against a later generation.
  save_disks({"n1"});
  ASSERT_TRUE(write_new_data());
  stop_and_restore_disks(&SimulatedHost::replace_data_disk);
  restart_all_except("");
  EXPECT_TRUE(has_expected_data());
}

// No node knows that the write is committed: the witness has not heard of it, and the owner has restarted.
TEST_F(DiskChecks, OldMirrorAwaitsTheWriteThatItsCatchUpHasReported) {
  save_disks({"n1"});
  filter.is_rejected = [](const ReceivedCall& call) { return call.server_name == "n2"; };
  ASSERT_TRUE(write_new_data());
  save_disks({"n0"});  // As after a power loss, with the write but without its application.
  stop_and_restore_disks(&SimulatedHost::replace_disk);
  filter.is_rejected = [](const ReceivedCall& call) {
    const bool is_catch_up = call.method == std::to_underlying(Method::exchange) &&
                             decode<ExchangeRequest>(call.body).value().action == Action::catch_up;
    return call.client_name == "n0" || (call.server_name == "n0" && !is_catch_up);
  };
  for (const char* name : {"n0", "n1"}) start_node(name);
  run_for(1s);
  stop_node("n0");
  filter.is_rejected = nullptr;
  EXPECT_FALSE(has_expected_data());  // Its request starts a failover.
  run_for(1min);
  start_node("n0");
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecks, RevertedKeeperDoesNotRepeatARollbackThatHasHealed) {
  const std::string keeper_name = list_keepers("n0").back();
  save_disks({"n0"});
  restart_all_except("");
  const StoreImage keeper_disk = cluster->get_host(keeper_name).get_durable_image();
  restart_all_except("");
  stop_and_restore_disks(&SimulatedHost::replace_disk);  // n0 loses two boots, and hears only of the second.
  restart_all_except("");
  ASSERT_TRUE(write_new_data());

  stop_node(keeper_name);
  cluster->get_host(keeper_name).replace_disk(keeper_disk);
  restart_all_except("n2");
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecks, OldDiskWaitsForTheWitnessAcrossRestarts) {
  const Generation generation = get_configuration().generation;
  save_disks({"n0"});
  ASSERT_TRUE(write_new_data());
  stop_and_restore_disks(&SimulatedHost::replace_data_disk);
  for (int restart = 0; restart < 2; ++restart) {
    restart_all_except("n2");
    run_for(1min);
    EXPECT_EQ(get_local_configuration("n0").generation, generation);
  }
  start_node("n2");
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecks, CrashLoopDuringAnOutageOfTheKeepersIsNoRollback) {
  run_crash_loop_of_copies();
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecks, RollbackOutlastsACrashLoop) {
  stop_node("n2");
  save_disks({"n0", "n1"});
  ASSERT_TRUE(write_new_data());
  stop_and_restore_disks(&SimulatedHost::replace_data_disk);
  run_crash_loop_of_copies();
  EXPECT_EQ(get_view().lost_mutation_count, 1);
}

TEST_F(DiskChecks, KeepersShowTheLossOfTwoRevertedMachines) {
  stop_node("n2");
  save_disks({"n0", "n1"});
  ASSERT_TRUE(write_new_data());
  run_for(1100ms);
  const StoreImage current_disk = cluster->get_host("n1").get_durable_image();
  stop_and_restore_disks(&SimulatedHost::replace_disk);
  cluster->start_hosts();
  run_for(10s);
  EXPECT_EQ(get_view().lost_mutation_count, 1);

  stop_node("n1");
  cluster->get_host("n1").replace_data_disk(current_disk);
  start_node("n1");
  EXPECT_TRUE(has_expected_data());
}

// Both copies' data disks are exchanged repeatedly, and the witness has heard of no write since the first images.
class ExchangedDisks : public DiskChecks {
 protected:
  using Images = std::map<std::string, StoreImage>;

  Images take_images() {
    save_disks({"n0", "n1"});
    return std::exchange(disks, {});
  }

  void start_with_images(Images images) {
    disks = std::move(images);
    stop_and_restore_disks(&SimulatedHost::replace_data_disk);
    cluster->start_hosts();
    run_for(10s);
  }

  // Returns the images before and between two writes, and the current ones, after the first have stopped the volume.
  std::array<Images, 3> stop_volume() {
    stop_node("n2");
    std::array<Images, 3> images{take_images()};
    for (Images& later : std::span(images).subspan(1)) {
      EXPECT_TRUE(write_new_data());
      later = take_images();
    }
    start_with_images(images[0]);
    EXPECT_EQ(get_view().lost_mutation_count, 1);
    return images;
  }

  // The witness then answers as one of version 0.5, so the stop has no LossRecord.
  void hide_feature_level_of_witness() {
    filter.rewrite_reply = [](const ReceivedCall& call, const Bytes& body) {
      if (call.server_name != "n2" || call.method != std::to_underlying(Method::exchange)) return body;
      ExchangeReply reply = decode<ExchangeReply>(body).value();
      reply.feature_level = FeatureLevel::base;
      return encode(reply);
    };
  }

  Configuration load_configuration() {
    return load_record(cluster->get_host("n0").get_store(), volume_id).value().configuration;
  }

  void expect_data_after_acceptance() {
    ASSERT_TRUE(caller->run_task(accept_volume_loss(get_transport(), "v0", "test")));
    EXPECT_TRUE(has_expected_data());
  }
};

TEST_F(ExchangedDisks, OnlyACurrentDiskEndsTheStop) {
  for (const char* name : {"n0", "n1"}) {
    SCOPED_TRACE(name);
    const auto [oldest, older, current] = stop_volume();
    for (const Images& images : {older, oldest, Images{{name, older.at(name)}}}) {
      start_with_images(images);
      EXPECT_GT(get_view().lost_mutation_count, 0);
    }
    start_with_images({{name, current.at(name)}});
    EXPECT_EQ(get_view().lost_mutation_count, 0);
    EXPECT_TRUE(has_expected_data());
    run_for(1min);
  }
}

TEST_F(ExchangedDisks, CurrentDisksResumeAVolumeThatWasNotWritten) {
  const Images old_images = take_images();
  restart_all_except("");
  run_for(10s);
  const Images current_images = take_images();
  start_with_images(old_images);
  ASSERT_EQ(get_view().lost_mutation_count, 1);
  start_with_images(current_images);
  EXPECT_EQ(get_view().lost_mutation_count, 0);
  EXPECT_TRUE(has_expected_data());
}

TEST_F(ExchangedDisks, CopyKeepsItsRoleDuringALongExchange) {
  const Images current = stop_volume().back();
  stop_node("n1");
  EXPECT_FALSE(has_expected_data());
  run_for(10min);
  start_node("n1");
  start_with_images({{"n1", current.at("n1")}});
  EXPECT_TRUE(has_expected_data());
}

TEST_F(ExchangedDisks, StopWithoutALossRecordEndsOnlyByAnAcceptance) {
  for (const bool is_upgraded : {false, true}) {
    SCOPED_TRACE(is_upgraded);
    hide_feature_level_of_witness();
    const auto [oldest, older, current] = stop_volume();
    ASSERT_FALSE(load_configuration().loss_record);
    if (is_upgraded) filter.rewrite_reply = nullptr;
    for (const Images& images : {older, current}) {
      start_with_images(images);
      EXPECT_EQ(get_view().lost_mutation_count, 1);
      EXPECT_EQ(load_configuration().loss_record.has_value(), is_upgraded);
    }
    expect_data_after_acceptance();
    run_for(1min);
  }
}

// The limit that docs/reference/guarantees.md states.
TEST_F(DiskChecks, TwoMachinesRevertedBeforeTheNextPublicationLoseAWriteSilently) {
  stop_node("n2");
  ASSERT_TRUE(write_new_data());  // Its position is published at once, and the next one a second later.
  run_for(100ms);
  const auto get_last_sequence = [&] {
    return caller->call_node("n0", LocateRequest{.volume = volume_id}).value().last_sequence;
  };
  const Sequence saved_sequence = get_last_sequence();
  save_disks({"n0", "n1"});
  ASSERT_TRUE(write_new_data());
  ASSERT_GT(get_last_sequence(), saved_sequence);
  stop_and_restore_disks(&SimulatedHost::replace_disk);
  cluster->start_hosts();
  run_for(10s);
  EXPECT_EQ(get_view().state, VolumeState::attached);
  EXPECT_EQ(get_last_sequence(), saved_sequence);
}

TEST_F(DiskChecks, HandoffWithoutTheMirrorWaitsForTheKeepers) {
  const Configuration initial = get_configuration();
  filter.is_rejected = [](const ReceivedCall& call) {
    const bool is_vote = call.server_name == "n1" && call.method == std::to_underlying(Method::exchange);
    return call.client_name == "n0" && (is_keeper_request(call) || is_vote);
  };
  std::ignore = caller->call_node("n0", VerbRequest{get_owner_target(initial), Verb::erase});
  EXPECT_EQ(get_local_configuration("n0").generation, initial.generation);
  stop_node("n1");
  filter.is_rejected = nullptr;
  run_for(1s);
  EXPECT_TRUE(get_local_configuration("n0").is_deleted);
}

TEST_F(DiskChecks, WitnessVotesForAFailoverOnlyAfterItsPublication) {
  const Configuration initial = get_configuration();
  filter.is_rejected = is_keeper_request;
  stop_node("n0");
  ASSERT_TRUE(caller->call_node("n1", ReportUnresponsiveRequest{{volume_id, initial.mirror.id, initial.generation}}));
  run_for(10s);
  const Record record = load_record(cluster->get_host("n2").get_store(), volume_id).value();
  EXPECT_EQ(record.configuration.generation, initial.generation);
  EXPECT_FALSE(record.vote);
  filter.is_rejected = nullptr;
  run_for(1s);
  EXPECT_EQ(get_local_configuration("n1").owner.name, "n1");
}

TEST_F(DiskChecks, SixKeepersConfirmNoDisk) {
  const Generation generation = get_configuration().generation;
  Names reachable_keepers = list_keepers("n0");
  std::erase(reachable_keepers, "n2");
  reachable_keepers.resize(6);
  filter.is_rejected = [&](const ReceivedCall& call) {
    return is_keeper_request(call) && call.client_name == "n0" &&
           std::ranges::count(reachable_keepers, call.server_name) == 0;
  };
  restart_all_except("n2");
  run_for(1min);
  EXPECT_EQ(get_local_configuration("n0").generation, generation);
  filter.is_rejected = nullptr;
  run_for(15s);
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecks, DeadKeepersAreReplacedOneAfterAnother) {
  const Names initial_keepers = list_keepers("n8");
  ASSERT_EQ(initial_keepers.size(), kKeeperCount);
  for (const std::string& name : std::span(initial_keepers).first(7)) {
    cluster->get_host(name).crash(true);
    run_for(70s);
    EXPECT_EQ(std::ranges::count(list_keepers("n8"), name), 0);
    EXPECT_EQ(list_keepers("n8").size(), kKeeperCount);
  }
}

TEST_F(DiskChecks, KeepersThatWereRemovedDuringAnOutageOfTheNodeAreReplaced) {
  Names removed_names = list_keepers("n8");
  removed_names.resize(7);
  stop_node("n8");
  std::vector<NodeEntry> entries = cluster->network.get_inventory();
  for (const std::string& name : removed_names) {
    stop_node(name);
    std::erase_if(entries, [&](const NodeEntry& entry) { return entry.name == name; });
  }
  start_node("n8");
  run_for(10min);
  ASSERT_TRUE(std::ranges::includes(list_keepers("n8"), removed_names));
  cluster->network.set_inventory("n8", entries);
  run_for(1min);
  for (const std::string& name : removed_names) EXPECT_EQ(std::ranges::count(list_keepers("n8"), name), 0);
  EXPECT_EQ(list_keepers("n8").size(), kKeeperCount);
}

TEST_F(DiskChecks, KeeperWithAHungDiskIsReplacedUntilItRecovers) {
  const Names initial_keepers = list_keepers("n8");
  MemoryStore& store = cluster->get_host(initial_keepers.front()).get_store();
  store.set_stalled(true);
  run_for(70s);
  EXPECT_EQ(std::ranges::count(list_keepers("n8"), initial_keepers.front()), 0);
  store.set_stalled(false);
  run_for(3min);
  EXPECT_EQ(list_keepers("n8"), initial_keepers);
}

TEST_F(DiskChecks, DrainedKeeperIsReplacedAtOnce) {
  const std::string name = list_keepers("n8").front();
  set_node_intent(name, {.is_draining = true});
  run_for(100ms);
  EXPECT_EQ(std::ranges::count(list_keepers("n8"), name), 0);
  EXPECT_EQ(list_keepers("n8").size(), kKeeperCount);
}

TEST_F(DiskChecks, FormerKeepersRefuteADiskThatListsThem) {
  const Generation generation = get_configuration().generation;
  save_disks({"n0"});
  for (const std::string& name : list_keepers("n0")) set_node_intent(name, {.is_draining = true});
  run_for(200ms);
  stop_and_restore_disks(&SimulatedHost::replace_disk);
  restart_all_except("n2");
  run_for(1min);
  EXPECT_EQ(get_local_configuration("n0").generation, generation);
}

TEST_F(DiskChecks, IdleNodesOnlyRefreshTheirKeepers) {
  run_for(1min);
  const std::uint64_t log_offset = cluster->get_host("n8").get_image().log_offset;
  std::size_t request_count = 0;
  filter.is_rejected = [&](const ReceivedCall& call) {
    request_count += is_keeper_request(call) && call.client_name == "n8" ? 1 : 0;
    return false;
  };
  run_for(10min);
  filter.is_rejected = nullptr;
  EXPECT_LE(request_count, kKeeperCount * (10min / 15s));
  EXPECT_EQ(cluster->get_host("n8").get_image().log_offset, log_offset);
}

class DiskChecksInFleet : public DiskChecks {
 protected:
  void SetUp() override {}
};

TEST_F(DiskChecksInFleet, RestartedNodeContactsFewOthers) {
  start_volume({.node_count = 150, .rack_count = 10});
  std::map<std::string, std::set<std::string>> servers_by_client;
  filter.is_rejected = [&](const ReceivedCall& call) {
    servers_by_client[call.client_name].insert(call.server_name);
    return false;
  };
  restart_all_except("");
  run_for(10s);
  filter.is_rejected = nullptr;
  for (const auto& [name, servers] : servers_by_client) EXPECT_LT(servers.size(), 60) << name;
  EXPECT_TRUE(has_expected_data());
}

TEST_F(DiskChecksInFleet, ChoiceOfKeepersAsksFewNodesOfADrainedRack) {
  start_volume({.node_count = 120, .rack_count = 3});
  std::set<std::string> server_names;
  filter.is_rejected = [&](const ReceivedCall& call) {
    if (call.client_name == "n1" && is_keeper_request(call)) server_names.insert(call.server_name);
    return false;
  };
  caller->run_task(set_intent(get_transport(), get_rack("r0"), {.is_draining = true}));
  run_for(10min);
  filter.is_rejected = nullptr;
  EXPECT_EQ(list_keepers("n1").size(), kKeeperCount);
  EXPECT_LE(server_names.size(), 25);
}

TEST_F(DiskChecks, FailoverToleratesSixDeadKeepers) {
  Names dead_names = list_keepers("n1");
  std::erase(dead_names, "n2");
  dead_names.resize(6);  // They are sorted, so these include n0 if that is a keeper.
  for (const std::string& name : dead_names) stop_node(name);
  if (dead_names.front() != "n0") stop_node("n0");
  EXPECT_TRUE(write_new_data());
}

TEST_F(DiskChecksInFleet, WriteQuorumOutlastsAnyOtherRack) {
  for (const std::size_t node_count : {3, 4, 5, 6, 18}) {
    caller.reset();
    cluster.reset();
    start_volume({.node_count = node_count, .rack_count = 3});
    for (std::size_t index = 0; index < node_count; ++index) {
      const KeeperSet set = get_keeper_set(fmt::format("n{}", index));
      EXPECT_EQ(set.keepers.size(), std::min(kKeeperCount, node_count - 1));
      EXPECT_GT(set.write_quorum, 0);
      for (const std::size_t rack : {(index + 1) % 3, (index + 2) % 3}) {
        const auto survives = [&](const Member& keeper) { return std::stoul(keeper.name.substr(1)) % 3 != rack; };
        EXPECT_GE(std::ranges::count_if(set.keepers, survives), set.write_quorum) << node_count << " nodes";
      }
    }
  }
}

TEST_F(DiskChecksInFleet, TwoOldRegistrarsDoNotGiveANameTwice) {
  start_volume({.node_count = 4, .rack_count = 1});
  const auto create_disk = [&](const VolumeSpec& spec) {
    return caller->run_task(create_volume(get_transport(), spec, "test"));
  };
  save_disks({"n0", "n1"});
  stop_node("n3");
  ASSERT_TRUE(create_disk({make_spec("disk").properties, "n2", "n0"}));
  stop_node("n2");
  stop_and_restore_disks(&SimulatedHost::replace_data_disk);
  restart_all_except("n2");
  EXPECT_FALSE(create_disk(make_spec("disk")));
  EXPECT_FALSE(caller->run_task(update_name_index(get_transport(), scan().nodes, {.may_shrink = true})));

  start_node("n2");
  run_for(10s);
  EXPECT_FALSE(create_disk(make_spec("disk")));
  EXPECT_TRUE(create_disk(make_spec("other")));
}

TEST_F(DiskChecksInFleet, FailoverDoesNotWaitForADrainedRecorder) {
  start_volume({.node_count = 4, .rack_count = 4});
  set_node_intent("n3", {.is_draining = true});
  run_for(100ms);
  restart_all_except("n3");
  ASSERT_TRUE(has_expected_data());
  run_for(10s);
  stop_node(get_configuration().owner.name);
  EXPECT_TRUE(write_new_data());
}

}  // namespace
}  // namespace fhv
