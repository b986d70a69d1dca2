// I/O resumes after the failure of one copy, also if that copy answers probes or holds a tail alone.

#include "volume_fixture.h"

namespace fhv {
namespace {

using StalledFailover = VolumeFixture;

TEST_F(StalledFailover, SupersededCopyThatLacksTombstonesMergesTheLaterWrites) {
  StoreImage disk_without_data = cluster->get_host("n2").get_durable_image();
  // n1 keeps its superseded copy, and does not resynchronize it.
  filter.is_rejected = [](const ReceivedCall& call) {
    const auto method = static_cast<Method>(call.method);
    return call.client_name == "n1" && (method == Method::release_copy || method == Method::split_changes);
  };
  move_copy("n1", "n2");
  ASSERT_TRUE(write_data());
  run_for(5s);
  {
    const ProcessContext context(cluster->get_host("n0").get_process());
    Store& store = cluster->get_host("n0").get_store();
    store.raise_tombstone_horizon(volume_id, store.get_copy(volume_id).applied);
    std::ignore = store.sync();
  }
  run_for(1s);
  stop_node("n0");
  data_size *= 2;
  ASSERT_TRUE(write_data());
  stop_node("n2");
  cluster->get_host("n2").replace_disk(std::move(disk_without_data));
  stop_node("n1");
  filter.is_rejected = nullptr;
  cluster->start_hosts();
  run_for(2min);
  expect_redundant_data();
}

}  // namespace
}  // namespace fhv
