// Names with many dead hosts (R24).

#include "../orchestrator/simulated_fleet.h"
#include "fleet/name_index_builder.h"
#include "fleet/names.h"
#include "support/partial_inventory.h"

namespace fhv {
namespace {

class NameIndex : public SimulatedFleet {
 protected:
  static VolumeSpec make_bucket_spec(std::string name) { return {{std::move(name), VolumeKind::bucket, 0, "acme"}}; }

  Status create_bucket(std::string name, Transport* transport = nullptr) {
    return caller->run_task(create_volume(transport ? *transport : get_transport(), make_bucket_spec(name), "test"));
  }

  Status delete_bucket(std::string name) { return caller->run_task(delete_volume(get_transport(), name, "test")); }

  std::vector<std::string> list_buckets() {
    const Result<std::vector<NameEntry>> entries = caller->run_task(list_tenant_buckets(get_transport(), "acme"));
    if (!entries) return {entries.error().message};
    std::vector<std::string> names;
    for (const NameEntry& entry : *entries) names.push_back(entry.name);
    return names;
  }

  std::set<std::string> list_members(std::string name) {
    const Configuration members = caller->run_task(find_volume(get_transport(), name)).value().get_configuration();
    return {members.owner.name, members.mirror.name, members.witness.name};
  }

  std::vector<std::string> list_registrars() {
    const NodeTable nodes = scan().nodes;
    std::vector<std::string> names;
    for (const Member& member : caller->run_task(fetch_roster(get_transport(), nodes)).registrars)
      names.push_back(member.name);
    return names;
  }

  template <typename Names>
  void cut_power(const Names& names) {
    for (const std::string& name : names) cluster->get_host(name).crash(true);
  }

  void erase_disk(const std::string& name) {
    cluster->get_host(name).crash(false);
    cluster->get_host(name).replace_disk({});
    cluster->start_hosts();
  }

  Status retire_nodes(std::vector<std::string> names) {
    const Result<Retirement> retirement =
        caller->run_task(prepare_retirement(get_transport(), names, false, {.are_nodes_powered_off = true}));
    return retirement ? caller->run_task(commit_retirement(get_transport(), *retirement))
                      : std::unexpected(retirement.error());
  }

  ErrorCode open_volume(std::string name) {
    return caller->run_task([](Transport& transport, std::string volume_name) -> Task<ErrorCode> {
      const auto volume = co_await create_client(transport, {})->open_volume(volume_name);
      co_return volume ? ErrorCode::exists : volume.error().code;
    }(get_transport(), std::move(name)));
  }
};

using Names = std::vector<std::string>;

TEST_F(NameIndex, SixDeadHostsHideNoNameAndBlockNoOther) {
  start_cluster(14, 7, 0);
  ASSERT_TRUE(create_bucket("deleted"));
  ASSERT_TRUE(delete_bucket("deleted"));
  ASSERT_TRUE(create_bucket("hidden"));
  std::set<std::string> dead_names = list_members("hidden");
  for (int index = 0; dead_names.size() < 6; ++index) dead_names.insert(fmt::format("n{}", index));
  cut_power(dead_names);

  EXPECT_EQ(create_bucket("hidden").error().code, ErrorCode::unreachable);
  EXPECT_EQ(delete_bucket("hidden").error().code, ErrorCode::unreachable);
  EXPECT_EQ(open_volume("hidden"), ErrorCode::unreachable);
  EXPECT_EQ(open_volume("deleted"), ErrorCode::not_found);
  EXPECT_EQ(delete_bucket("absent").error().code, ErrorCode::not_found);
  const Instant start_time = cluster->simulator.get_time();
  EXPECT_TRUE(create_bucket("deleted"));
  EXPECT_LT(cluster->simulator.get_time() - start_time, 2s);
  EXPECT_EQ(list_buckets(), (Names{"deleted", "hidden"}));
}

TEST_F(NameIndex, ListingAsksOnlyTheRegistrars) {
  start_cluster(60, 10, 5);
  for (const char* name : {"b", "a", "c"}) ASSERT_TRUE(create_bucket(name));
  ASSERT_TRUE(delete_bucket("b"));
  cluster->simulator.run_for(1s);
  const std::uint64_t request_count = cluster->network.get_request_count();
  EXPECT_EQ(list_buckets(), (Names{"a", "c"}));
  EXPECT_LE(cluster->network.get_request_count() - request_count, 8 + 14);
}

TEST_F(NameIndex, NoSideOfAnEvenPartitionCreatesOrLists) {
  start_cluster(14, 7, 0);
  ASSERT_TRUE(create_bucket("old"));
  cut_power(Names{"n0", "n1", "n2", "n3", "n4", "n5", "n6"});
  EXPECT_EQ(create_bucket("new").error().code, ErrorCode::unreachable);
  EXPECT_FALSE(caller->run_task(list_tenant_buckets(get_transport(), "acme")));
}

TEST_F(NameIndex, CreatorFindsANameOnNodesThatItsInventoryLacks) {
  start_cluster(20, 10, 0);
  ASSERT_TRUE(create_bucket("bucket"));
  PartialInventory inventory(get_transport(), list_members("bucket"));
  EXPECT_EQ(create_bucket("bucket", &inventory).error().code, ErrorCode::exists);
  EXPECT_TRUE(create_bucket("other", &inventory));
}

TEST_F(NameIndex, RegistrarWithAnOldDiskDoesNotCompleteAMajority) {
  start_cluster(9, 9, 1);
  std::map<std::string, StoreImage> old_disks;
  for (const SimulatedHost& host : cluster->hosts) old_disks[host.get_name()] = host.get_durable_image();
  ASSERT_EQ(list_registrars().size(), 9);
  for (const char* name : {"n5", "n6", "n7", "n8"}) cluster->network.block_link("operator", name);
  VolumeSpec spec = make_bucket_spec("bucket");
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
  Names dead_names{"n0", "n1", "n2", "n3", "n4"};
  const std::set<std::string> members = list_members("bucket");
  const std::string restored_name =
      *std::ranges::find_if(dead_names, [&](auto& name) { return !members.contains(name); });
  cut_power(dead_names);
  cluster->get_host(restored_name).replace_disk(old_disks[restored_name]);
  cluster->get_host(restored_name).start();
  caller = cluster->create_caller("other");

  EXPECT_EQ(create_bucket("bucket").error().code, ErrorCode::unreachable);
}

TEST_F(NameIndex, OrchestratorReplacesDeadRegistrars) {
  start_cluster(30, 10, 0);
  ASSERT_TRUE(create_bucket("bucket"));
  const auto orchestrator = start_orchestrator("orchestrator");
  for (int round = 0; round < 3; ++round) {
    Names names = list_registrars();
    ASSERT_EQ(names.size(), 14);
    names.resize(5);
    cut_power(names);
    cluster->simulator.run_for(2min);
  }
  EXPECT_FALSE(create_bucket("bucket"));
  EXPECT_TRUE(create_bucket("other"));
}

TEST_F(NameIndex, AnyNumberOfRetiredNodesLeavesRoomForSixDeadHosts) {
  start_cluster(30, 10, 0);
  ASSERT_TRUE(create_bucket("bucket"));
  const std::set<std::string> members = list_members("bucket");
  Names names = list_registrars();
  std::erase_if(names, [&](const std::string& name) { return members.contains(name); });
  cut_power(names);
  ASSERT_EQ(create_bucket("second").error().code, ErrorCode::unreachable);
  ASSERT_TRUE(retire_nodes(names));
  ASSERT_TRUE(create_bucket("second"));

  std::set<std::string> dead_names = members;
  for (const std::string& name : list_registrars()) {
    if (dead_names.size() < 6) dead_names.insert(name);
  }
  cut_power(dead_names);
  EXPECT_FALSE(create_bucket("bucket"));
  EXPECT_TRUE(create_bucket("third"));
  EXPECT_EQ(list_buckets(), (Names{"bucket", "second", "third"}));
}

TEST_F(NameIndex, RebuildCopiesALargeIndexInSeveralRequests) {
  constexpr std::size_t kBucketCount = 7000;
  start_cluster(28, 7, 0);
  std::vector<VolumeSpec> buckets;
  buckets.reserve(kBucketCount);
  for (std::size_t index = 0; index < kBucketCount; ++index)
    buckets.push_back(make_bucket_spec(fmt::format("b{}", index)));
  for (const Status& status : caller->run_task(create_volumes(get_transport(), buckets, "test"))) ASSERT_TRUE(status);
  for (int round = 0; round < 3; ++round) {
    Names names = list_registrars();
    names.resize(4);
    cut_power(names);
    const NodeTable nodes = scan().nodes;
    ASSERT_TRUE(caller->run_task(update_name_index(get_transport(), nodes, {.may_shrink = true})));
    ASSERT_EQ(std::ranges::count(list_registrars(), names.front()), 0);
  }
  EXPECT_EQ(list_buckets().size(), kBucketCount);
}

TEST_F(NameIndex, OrchestratorRemovesTheEntryOfADeletionThatMissedTheIndex) {
  start_cluster(6, 6, 0);
  ASSERT_TRUE(create_bucket("bucket"));
  const Configuration bucket = scan().volumes.begin()->second.configuration;
  const auto orchestrator = start_orchestrator("orchestrator");
  ASSERT_TRUE(caller->call_node(bucket.owner.name, VerbRequest{get_owner_target(bucket), Verb::erase}));
  cluster->simulator.run_for(62min);
  EXPECT_EQ(list_buckets(), Names{});
}

TEST_F(NameIndex, RebuildAwaitsOnlyRegistrarsThatAreNotRetired) {
  start_cluster(7, 7, 0);
  ASSERT_TRUE(create_bucket("bucket"));
  cut_power(Names{"n0"});
  const NameIndexUpdate update{.may_shrink = true, .awaited_names = {"n0"}};
  ASSERT_TRUE(caller->run_task(update_name_index(get_transport(), scan().nodes, update)));
  EXPECT_EQ(std::ranges::count(list_registrars(), "n0"), 1);
  ASSERT_TRUE(retire_nodes({"n0"}));
  ASSERT_TRUE(caller->run_task(update_name_index(get_transport(), scan().nodes, update)));
  EXPECT_EQ(std::ranges::count(list_registrars(), "n0"), 0);
}

TEST_F(NameIndex, RetiredRegistrarIsReplacedAlthoughItsHostRunsANewNode) {
  start_cluster(7, 7, 0);
  ASSERT_TRUE(create_bucket("bucket"));
  cut_power(Names{"n0"});
  ASSERT_TRUE(retire_nodes({"n0"}));
  cluster->get_host("n0").replace_disk({});
  cluster->start_hosts();
  cluster->simulator.run_for(1s);
  const auto count_absent_registrars = [&] {
    const NodeTable nodes = scan().nodes;
    return std::ranges::count_if(caller->run_task(discover_roster(get_transport())).registrars,
                                 [&](const Member& registrar) { return nodes.find_status(registrar) == nullptr; });
  };
  ASSERT_EQ(count_absent_registrars(), 1);
  ASSERT_TRUE(caller->run_task(replace_retired_registrars(get_transport())));
  EXPECT_EQ(count_absent_registrars(), 0);
}

TEST_F(NameIndex, DrainMovesAMajorityOfRegistrars) {
  start_cluster(8, 8, 0);
  ASSERT_TRUE(create_bucket("bucket"));
  const Names names{"n0", "n1", "n2", "n3", "n4"};
  ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), select_nodes(get_transport(), "", names).value(), {}, {})));
  cut_power(names);
  EXPECT_EQ(create_bucket("bucket").error().code, ErrorCode::exists);
  EXPECT_TRUE(create_bucket("other"));
}

TEST_F(NameIndex, NameOfAVolumeWithoutRecordsIsFreedByItsDeletion) {
  start_cluster(9, 9, 0);
  ASSERT_TRUE(create_bucket("lost"));
  for (const std::string& name : list_members("lost")) erase_disk(name);
  EXPECT_EQ(create_bucket("lost").error().code, ErrorCode::exists);
  EXPECT_TRUE(delete_bucket("lost"));
  EXPECT_EQ(list_buckets(), Names{});
  EXPECT_TRUE(create_bucket("lost"));
}

TEST_F(NameIndex, ClusterThatGrewFromOneRackKeepsItsNamesWhileThatRackIsDown) {
  start_cluster(12, 4, 0);
  std::set<std::string> first_rack, later_racks;
  for (const NodeEntry& entry : cluster->network.get_inventory())
    (entry.rack == "r0" ? first_rack : later_racks).insert(entry.name);
  PartialInventory first_inventory(get_transport(), later_racks);
  ASSERT_TRUE(create_bucket("bucket", &first_inventory));
  cut_power(first_rack);

  EXPECT_EQ(create_bucket("bucket").error().code, ErrorCode::unreachable);
  EXPECT_FALSE(caller->run_task(list_tenant_buckets(get_transport(), "acme")));
}

}  // namespace
}  // namespace fhv
