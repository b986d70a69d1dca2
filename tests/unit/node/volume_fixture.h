#pragma once

#include "../orchestrator/simulated_fleet.h"
#include "fleet/move.h"
#include "support/function_filter.h"

namespace fhv {

// The volume v0 with data, the owner n0, the mirror n1 and the witness n2.
class VolumeFixture : public SimulatedFleet {
 protected:
  void SetUp() override { start_volume({.node_count = 6, .rack_count = 6}); }

  void start_volume(const SimulatedCluster::Options& options) {
    cluster = std::make_unique<SimulatedCluster>(options);
    cluster->network.set_call_filter(&filter);
    cluster->start_hosts();
    caller = cluster->create_caller("operator");
    std::vector<NodeEntry> others = get_transport().list_nodes();
    others.erase(others.begin(), others.begin() + 3);
    caller->run_task(set_intent(get_transport(), others, {.is_cordoned = true}));
    specs = {{make_spec("v0").properties, "n0", "n1"}};
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), specs.front(), "test")));
    caller->run_task(set_intent(get_transport(), others, {.is_cordoned = false}));
    ASSERT_TRUE(write_data());
    run_for(10s);
    volume_id = scan().volumes.begin()->first;
  }

  void run_for(Duration duration) { cluster->simulator.run_for(duration); }
  bool write_data() { return caller->run_task(access_volumes(true)) == 1; }
  bool has_expected_data() { return caller->run_task(access_volumes(false)) == 1; }
  VolumeView get_view() { return scan().volumes.at(volume_id); }
  Configuration get_configuration() { return get_view().configuration; }
  Member get_node(const std::string& name) { return cluster->get_host(name).get_member().value(); }
  std::vector<NodeEntry> get_entries(const std::string& name) {
    return select_nodes(get_transport(), "", {name}).value();
  }

  // Returns the names of the owner, the mirror and the witness.
  std::string format_members() {
    const Configuration configuration = get_configuration();
    return fmt::format("{} {} {}", configuration.owner.name, configuration.mirror.name, configuration.witness.name);
  }

  void stop_node(const std::string& name) { cluster->get_host(name).crash(false); }
  void start_node(const std::string& name) {
    cluster->get_host(name).start();
    run_for(100ms);
  }

  void set_node_intent(const std::string& name, const SetIntentRequest& request) {
    ASSERT_TRUE(require_answers(caller->run_task(set_intent(get_transport(), get_entries(name), request))));
  }

  // Sends `verb` for v0, by default at the current generation.
  Result<VolumeStatus> send_verb(RawVerb verb) {
    verb.volume_name = "v0";
    if (verb.generation == 0) verb.generation = get_configuration().generation;
    return caller->run_task(send_raw_verb(get_transport(), std::move(verb)));
  }

  static std::optional<ErrorCode> get_error_code(const Result<VolumeStatus>& reply) {
    return reply ? std::nullopt : std::optional(reply.error().code);
  }

  void move_copy(const std::string& source_name, const std::string& destination_name) {
    const Result<VolumeView> moved =
        caller->run_task(move_volume(get_transport(), {"v0", destination_name, source_name}));
    ASSERT_TRUE(moved) << moved.error().message;
  }

  // Starts the move "slow" of the mirror to n3, which copies for about 16 s and then hands off by itself.
  void start_slow_move(bool is_offline = false) {
    const Configuration configuration = get_configuration();
    const MovePlan plan{.id = parse_move_id("slow"),
                        .source = configuration.mirror.id,
                        .source_name = configuration.mirror.name,
                        .destination_name = "n3",
                        .hands_off_when_ready = true,
                        .is_offline = is_offline,
                        .rate_limit = kDataSize / 16};
    const Target target{volume_id, get_node("n3").id, configuration.generation};
    ASSERT_TRUE(caller->call_node("n3", SeedRequest{target, plan, configuration.owner}));
    run_for(1s);
    ASSERT_TRUE(get_view().move);
  }

  FunctionFilter filter;
  VolumeId volume_id;
};

}  // namespace fhv
