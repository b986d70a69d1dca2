// The owner repeats the check for clients, since one can arrive between the caller's check and the deletion.

#include "../orchestrator/simulated_fleet.h"
#include "client/bucket_client.h"
#include "client/file_client.h"

namespace fhv {
namespace {

class LateClient : public SimulatedFleet {
 protected:
  void SetUp() override {
    start_cluster(4, 4, 0);
    const ProcessContext context(caller->get_process());
    client = create_client(get_transport(), {10s});
  }
  void TearDown() override {
    {
      const ProcessContext context(caller->get_process());
      volume.reset();
      client.reset();
    }
    SimulatedFleet::TearDown();
  }

  void create_and_open(const VolumeSpec& spec) {
    ASSERT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
    volume = caller->run_task(client->open_volume("data")).value();
  }

  // The step that follows the caller's check.
  std::string_view send_deletion(bool is_forced = false) {
    const Status status = caller->run_task(
        delete_volume(get_transport(), "data", "test", {}, is_forced ? DeletionMode::forced : DeletionMode::plain));
    return status ? "success" : get_error_name(status.error().code);
  }

  std::unique_ptr<Client> client;
  std::shared_ptr<VolumeClient> volume;
};

TEST_F(LateClient, FirstPutStopsTheDeletionOfABucket) {
  create_and_open({{.name = "data", .kind = VolumeKind::bucket, .tenant = "acme"}});
  ASSERT_EQ(caller->run_task(bucket::execute_operation(*volume, bucket::PutObject{.key = "first"})).value().outcome,
            bucket::Outcome::ok);
  EXPECT_EQ(send_deletion(), "busy");
  EXPECT_EQ(send_deletion(/*is_forced=*/true), "success");
}

TEST_F(LateClient, SessionStopsTheDeletionOfATreeUntilItExpires) {
  create_and_open({{.name = "data", .kind = VolumeKind::file}});
  const ProcessContext context(caller->get_process());
  file::FileClient tree(volume);
  ASSERT_TRUE(caller->run_task(tree.execute({}, file::OpenSession{10'000})));
  ASSERT_EQ(send_deletion(), "busy");
  cluster->simulator.run_for(11s);
  EXPECT_EQ(send_deletion(), "success");
}

}  // namespace
}  // namespace fhv
