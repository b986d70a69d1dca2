#pragma once

#include <gtest/gtest.h>

#include "client/block_client.h"
#include "fleet/intent.h"
#include "fleet/volumes.h"
#include "protocol/admin_messages.h"
#include "support/simulated_cluster.h"

namespace fhv {

// A client writes continuously to a volume with owner n0, mirror n1 and witness n2.
class ContinuousWriterFixture : public testing::Test {
 protected:
  ContinuousWriterFixture() {
    cluster_.start_hosts();
    const VolumeSpec spec{{.name = "disk", .size_bytes = kMiB}, "n0", "n1"};
    const auto set_cordon = [&](bool is_cordoned) {
      const std::vector<NodeEntry>& nodes = cluster_.network.get_inventory();
      caller_->run_task(
          set_intent(caller_->get_transport(), {nodes.begin() + 3, nodes.end()}, {.is_cordoned = is_cordoned}));
    };
    set_cordon(true);
    EXPECT_TRUE(caller_->run_task(create_volume(caller_->get_transport(), spec, "test")));
    set_cordon(false);
    disk_ = caller_->run_task(block::DiskClient::open_disk(*client_, "disk", "", 1s)).value();
    caller_->spawn(write_continuously());
    cluster_.simulator.run_for(1s);
  }
  ~ContinuousWriterFixture() override { caller_->cancel_tasks(); }

  Task<> write_continuously() {
    while (true) {
      EXPECT_TRUE(co_await disk_->write_range(0, Bytes::copy_from("written")));
      ++write_count_;
      co_await sleep_for(10ms);
    }
  }

  std::uint64_t count_failovers_during(const NetworkOptions& options, Duration duration) {
    cluster_.network.set_options(options);
    cluster_.simulator.run_for(duration);
    cluster_.network.set_options({});
    cluster_.simulator.run_for(options.max_delay);
    std::uint64_t failover_count = 0;
    for (const SimulatedHost& host : cluster_.hosts) {
      failover_count += caller_->call_node(host.get_name(), GetNodeRequest{}, {.timeout = 1h}).value().failover_count;
    }
    return failover_count;
  }

  bool wait_for_writes(Duration timeout) {
    const std::uint64_t expected_count = write_count_ + 2;  // The first may have been acknowledged before the fault.
    return cluster_.simulator.run_until([&] { return write_count_ >= expected_count; }, timeout);
  }

  Configuration get_configuration(const std::string& node_name) {
    return caller_->call_node(node_name, LocateRequest{.name = "disk"}).value().configuration;
  }

  // Half of all messages are delayed, some for longer than the timeouts of a probe and of a ballot.
  NetworkOptions congestion_{.delay_probability = 0.5, .reset_probability = 0.001, .max_delay = 3s};
  SimulatedCluster cluster_{{}};
  std::unique_ptr<SimulatedCaller> caller_ = cluster_.create_caller("gateway");
  std::unique_ptr<Client> client_ = create_client(caller_->get_transport(), {.retry_timeout = 1h});
  std::unique_ptr<block::DiskClient> disk_;
  std::uint64_t write_count_ = 0;
};

}  // namespace fhv
