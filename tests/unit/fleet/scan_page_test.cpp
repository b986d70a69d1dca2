#include "../orchestrator/simulated_fleet.h"
#include "node/metadata.h"

namespace fhv {
namespace {

using ScanPages = SimulatedFleet;

TEST_F(ScanPages, BoundEachReplyAndOmitNoRecord) {
  constexpr std::size_t kRecordCount = 20'000;
  start_cluster(3, 3, 0);
  SimulatedHost& host = cluster->get_host("n0");
  {
    const ProcessContext context(host.get_process());
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      save_record(
          host.get_store(),
          {{.volume = draw_id<VolumeId>(), .generation = 2, .properties = {.name = "deleted"}, .is_deleted = true}});
    }
    std::ignore = host.get_store().sync();
  }
  cluster->simulator.run_for(1s);
  host.crash(false);
  cluster->start_hosts();
  std::size_t max_record_count = 0;
  cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
    if (call.method != std::to_underlying(Method::scan) && call.method != std::to_underlying(Method::find_names))
      return nullptr;
    return [&](const Result<Bytes>& reply) {
      max_record_count = std::max(max_record_count, decode<ScanReply>(reply.value()).value().volumes.size());
    };
  });

  for (const ScanOptions& options : {ScanOptions{.includes_archived = true}, ScanOptions{.names = {"deleted"}}})
    EXPECT_EQ(caller->run_task(scan_fleet(get_transport(), options)).volumes.size(), kRecordCount);

  EXPECT_LT(max_record_count, kRecordCount / 2);
  cluster->network.set_call_observer(nullptr);
}

}  // namespace
}  // namespace fhv
