// Creation in a fleet that is larger than a creator's sample, and after an activation with an unknown outcome.

#include "../orchestrator/simulated_fleet.h"
#include "fleet/name_index_builder.h"
#include "support/function_filter.h"

namespace fhv {
namespace {

class SampledCreation : public SimulatedFleet {
 protected:
  // The sample, the registrars, and those that are asked for their inventories.
  static constexpr std::size_t kMaxContactCount = 16 + 14 + 3;

  void SetUp() override { start_fleet(100, 10); }

  void start_fleet(std::size_t node_count, std::size_t rack_count) {
    start_cluster(node_count, rack_count, 1);
    filter.is_rejected = [this](const ReceivedCall& call) {
      if (call.client_name == "operator") contacted_names.insert(call.server_name);
      return false;
    };
    cluster->network.set_call_filter(&filter);
  }

  Status create_disk(std::string name) {
    contacted_names.clear();
    return caller->run_task(create_volume(get_transport(), make_spec(std::move(name)), "test"));
  }

  Configuration get_configuration(std::string name) {
    return caller->run_task(find_unique_volume(get_transport(), std::move(name))).value().get_configuration();
  }

  NameRoster get_roster() {
    const NodeTable nodes = scan().nodes;
    return caller->run_task(fetch_roster(get_transport(), nodes));
  }

  FunctionFilter filter;
  std::set<std::string> contacted_names;  // Since the start of the last creation.
};

TEST_F(SampledCreation, ContactsABoundedNumberOfNodesEvenWithoutARack) {
  ASSERT_TRUE(create_disk("first"));
  EXPECT_LE(contacted_names.size(), kMaxContactCount);
  for (const NodeEntry& node : get_rack("r0")) cluster->get_host(node.name).crash(true);
  ASSERT_TRUE(create_disk("second"));
  EXPECT_LE(contacted_names.size(), kMaxContactCount);
}

TEST_F(SampledCreation, ResizeAndDeletionContactABoundedNumberOfNodes) {
  constexpr std::size_t kMaxCount = 50;  // The holders, the registrars, the members, and samples for the roster.
  contacted_names.clear();
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "v0", {.size_bytes = 2 * kGiB}, "test")));
  EXPECT_LE(contacted_names.size(), kMaxCount);
  contacted_names.clear();
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  EXPECT_LE(contacted_names.size(), kMaxCount);
  ASSERT_TRUE(create_disk("v0"));
  EXPECT_LE(contacted_names.size(), kMaxContactCount);  // So the name index has recorded the deletion.
}

TEST_F(SampledCreation, DeletionFindsAVolumeWhoseHintIsOutdated) {
  const Configuration initial = get_configuration("v0");
  for (const Member& member : {initial.owner, initial.mirror, initial.witness}) {
    const std::vector<NodeEntry> nodes = select_nodes(get_transport(), "", {member.name}).value();
    ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), nodes, {}, {})));
  }
  ASSERT_TRUE(caller->run_task(delete_volume(get_transport(), "v0", "test")));
  EXPECT_TRUE(list_live_volumes(scan()).empty());
}

TEST_F(SampledCreation, RefusesANameInUseEvenIfAllItsMembersAreDown) {
  EXPECT_EQ(create_disk("v0").error().code, ErrorCode::exists);
  const Configuration configuration = get_configuration("v0");
  for (const Member& member : {configuration.owner, configuration.mirror, configuration.witness})
    cluster->get_host(member.name).crash(true);
  EXPECT_EQ(create_disk("v0").error().code, ErrorCode::unreachable);
}

TEST_F(SampledCreation, RacingCreatorsCreateANameOnce) {
  std::vector<Task<Status>> creations;
  creations.reserve(4);
  for (int index = 0; index < 4; ++index)
    creations.push_back(create_volume(get_transport(), make_spec("disk"), "test"));
  const std::vector<Status> results = caller->run_task(await_all(std::move(creations)));

  EXPECT_EQ(std::ranges::count_if(results, [](const Status& status) { return status.has_value(); }), 1);
  for (const Status& status : results) EXPECT_TRUE(status || status.error().code == ErrorCode::exists);
  EXPECT_EQ(list_live_volumes(scan()).size(), 2);
}

TEST_F(SampledCreation, LargeBatchDoesNotPauseForTheClaimOfAKilledCreator) {
  bool has_claimed = false;
  filter.is_rejected = [&](const ReceivedCall& call) {
    has_claimed |= call.method == std::to_underlying(Method::resolve_claims);
    return has_claimed && call.client_name == "killed";
  };
  const std::unique_ptr<SimulatedCaller> killed = cluster->create_caller("killed");
  killed->spawn([](Transport& transport) -> Task<> {
    std::ignore = co_await create_volume(transport, make_spec("disk0"), "test");
  }(killed->get_transport()));
  ASSERT_TRUE(cluster->simulator.run_until([&] { return has_claimed; }, 1min));
  killed->cancel_tasks();

  // As in a fleet of thousands of nodes, an attempt for all names takes much longer than one for a few.
  cluster->network.set_cpu_costs("operator", {.message = 6ms});
  Instant last_call_time = cluster->simulator.get_time();
  Duration longest_pause{};
  filter.is_rejected = [&](const ReceivedCall& call) {
    if (call.client_name != "operator") return false;
    const Instant now = cluster->simulator.get_time();
    longest_pause = std::max(longest_pause, now - std::exchange(last_call_time, now));
    return false;
  };
  specs.clear();
  for (int index = 0; index < 300; ++index) specs.push_back(make_spec(fmt::format("disk{}", index)));
  for (const Status& status : caller->run_task(create_volumes(get_transport(), specs, "test")))
    EXPECT_TRUE(status) << status.error().message;
  EXPECT_LT(longest_pause, 6s);
  filter.is_rejected = {};
}

TEST_F(SampledCreation, SpreadsCopiesEvenly) {
  for (int index = 1; index < 500; ++index) ASSERT_TRUE(create_disk(fmt::format("v{}", index)));
  for (const NodeView& node : scan().nodes)
    EXPECT_NEAR(node.status->owner_count + node.status->mirror_count, 10, 2) << node.entry.name;
}

TEST_F(SampledCreation, FindsTheOnlyUncordonedNodeOfTheThirdRack) {
  start_fleet(120, 3);
  std::vector<NodeEntry> cordoned_nodes = get_rack("r0");
  const std::string expected_name = cordoned_nodes.back().name;
  cordoned_nodes.pop_back();
  caller->run_task(set_intent(get_transport(), cordoned_nodes, {.is_cordoned = true}));
  for (const char* name : {"first", "second", "third"}) {
    ASSERT_TRUE(create_disk(name));
    const Configuration configuration = get_configuration(name);
    EXPECT_TRUE(has_copy_on(configuration, expected_name) || configuration.witness.name == expected_name) << name;
  }
}

TEST_F(SampledCreation, ReplacesDeadRegistrarsBeforeTheyAreAMajority) {
  const NameRoster roster = get_roster();
  for (const Member& registrar : roster.registrars) {
    cluster->get_host(registrar.name).crash(true);
    ASSERT_TRUE(create_disk("after-" + registrar.name)) << registrar.name;
  }
  EXPECT_GT(get_roster().epoch, roster.epoch);
}

// Makes the first activation time out, either before or after it has taken effect.
class ActivationTimeout final : public CallFilter {
 public:
  explicit ActivationTimeout(bool takes_effect) : takes_effect_(takes_effect) {}
  Result<Bytes> filter_request(const ReceivedCall& call) override {
    return takes_effect_ ? call.body : fail_first_activation(call, call.body);
  }
  Result<Bytes> filter_reply(const ReceivedCall& call, Result<Bytes> reply) override {
    return fail_first_activation(call, std::move(reply));
  }

 private:
  Result<Bytes> fail_first_activation(const ReceivedCall& call, Result<Bytes> message) {
    if (call.method != std::to_underlying(Method::resolve_claims) || std::exchange(has_failed_, true)) return message;
    return make_error(ErrorCode::timeout, "the activation timed out");
  }

  bool takes_effect_;
  bool has_failed_ = false;
};

TEST_F(SampledCreation, SucceedsAfterTheTimeoutOfAnActivation) {
  for (const bool takes_effect : {true, false}) {
    ActivationTimeout timeout(takes_effect);
    cluster->network.set_call_filter(&timeout);
    const std::string name = takes_effect ? "lost-reply" : "lost-request";
    EXPECT_TRUE(create_disk(name)) << name;
    EXPECT_EQ(get_configuration(name).generation, 1) << name;
    cluster->simulator.run_for(1s);
    cluster->network.set_call_filter(&filter);
  }
}

}  // namespace
}  // namespace fhv
