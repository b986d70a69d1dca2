#pragma once

#include "../orchestrator/simulated_fleet.h"
#include "protocol/keeper_messages.h"
#include "support/function_filter.h"

namespace fhv {

// Six nodes in six racks with the volume v0, and the means to replace their disks.
class LostDiskFixture : public SimulatedFleet {
 protected:
  void SetUp() override {
    start_cluster(6, 6, 0);
    initial_disks = copy_disks();
    specs.push_back(make_spec("v0"));
    ASSERT_TRUE(create_first_volume());
    cluster->simulator.run_for(1s);
    configuration = scan().volumes.begin()->second.configuration;
  }

  Status create_first_volume() { return caller->run_task(create_volume(get_transport(), specs.front(), "test")); }

  Task<Result<IoReply>> execute_command(block::Command command, Bytes data) {
    const std::shared_ptr<Client> client =
        persistent_client ? persistent_client : create_client(get_transport(), {10s});
    const auto volume = co_await client->open_volume("v0");
    if (!volume) co_return std::unexpected(volume.error());
    co_return co_await (*volume)->execute({encode(command), data, !data.empty()});
  }

  std::map<std::string, StoreImage> copy_disks() const {
    std::map<std::string, StoreImage> disks;
    for (const SimulatedHost& host : cluster->hosts) disks[host.get_name()] = host.get_durable_image();
    return disks;
  }

  // From now on, a witness learns of writes only from a generation change or a client.
  void drop_commit_reports() {
    report_filter.is_rejected = is_commit_report;
    cluster->network.set_call_filter(&report_filter);
  }

  // The same, and the keepers get no further position of the copies' first boots.
  void drop_commit_reports_and_positions() {
    report_filter.is_rejected = [this](const ReceivedCall& call) {
      if (!is_keeper_request(call)) return is_commit_report(call);
      const Member sender = decode<KeepPositionRequest>(call.body).value().sender;
      return sender == configuration.owner || sender == configuration.mirror;
    };
    cluster->network.set_call_filter(&report_filter);
  }

  void stop_node(const Member& member) {
    if (SimulatedHost& host = cluster->get_host(member.name); host.is_running()) host.crash(false);
  }

  void start_node(const Member& member) {
    cluster->get_host(member.name).start();
    cluster->simulator.run_for(100ms);
  }

  void restart_with_disk(const Member& member, StoreImage disk) {
    stop_node(member);
    cluster->get_host(member.name).replace_disk(std::move(disk));
    start_node(member);
  }

  void retire_members(const std::vector<Member>& members, const RetirementAssertions& assertions = {}) {
    std::vector<std::string> names;
    for (const Member& member : members) {
      stop_node(member);
      names.push_back(member.name);
    }
    const Retirement retirement =
        caller->run_task(prepare_retirement(get_transport(), names, false, assertions)).value();
    ASSERT_TRUE(caller->run_task(commit_retirement(get_transport(), retirement)));
  }

  FunctionFilter report_filter;
  std::map<std::string, StoreImage> initial_disks;  // From before v0.
  Configuration configuration;                      // Generation 1 of v0.
  std::shared_ptr<Client> persistent_client;        // If null, each request uses a new client.
};

}  // namespace fhv
