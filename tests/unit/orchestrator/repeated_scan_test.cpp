// Scans that transfer only the records that have changed.

#include "simulated_fleet.h"

namespace fhv {
namespace {

class RepeatedScan : public SimulatedFleet {
 protected:
  // Compares a scan through the caches with one without. Returns the ratio of their bytes.
  double compare_scans() {
    const std::uint64_t initial_bytes = cluster->network.get_byte_count();
    const FleetView view = caller->run_task(scan_fleet(get_transport(), {.caches = &caches}));
    const std::uint64_t cached_bytes = cluster->network.get_byte_count() - initial_bytes;
    const FleetView expected_view = scan();
    EXPECT_EQ(view.volumes.size(), expected_view.volumes.size());
    for (const auto& [id, expected] : expected_view.volumes)
      EXPECT_EQ(encode_volume(view.volumes.at(id)), encode_volume(expected)) << expected.configuration.properties.name;
    return static_cast<double>(cached_bytes) /
           static_cast<double>(cluster->network.get_byte_count() - initial_bytes - cached_bytes);
  }

  static Bytes encode_volume(VolumeView volume) {
    std::ranges::sort(volume.records, {}, [](const RecordSummary& record) { return record.node.id; });
    volume.configuration.start_sequence = 0;  // It depends on which member answers first.
    return encode(volume);
  }

  ScanCaches caches;
};

TEST_F(RepeatedScan, EqualsAFullScanAndCostsATenthWithoutChanges) {
  data_size = 4 * kKiB;
  start_cluster(5, 5, 200);
  cluster->simulator.run_for(60s);
  EXPECT_GT(compare_scans(), 0.9);
  cluster->simulator.run_for(10s);
  EXPECT_LT(compare_scans(), 0.1);

  ASSERT_TRUE(caller->run_task(drain_nodes(get_transport(), get_rack("r0"), {}, {})));
  cluster->simulator.run_for(10s);
  compare_scans();

  SimulatedHost& host = cluster->get_host("n1");
  host.crash(false);
  host.replace_disk({});
  host.start();
  cluster->simulator.run_for(30s);
  compare_scans();
}

}  // namespace
}  // namespace fhv
