// Requests that wait for a limit or for a mount keep no other mount, and no other tree, from making progress.

#include <sys/stat.h>

#include "client/bucket_client.h"
#include "gateway/fuse/session.h"
#include "shard_fixture.h"

namespace fhv::file {
namespace {

class MountRequestTest : public ShardFixture {
 protected:
  void TearDown() override {
    ShardFixture::TearDown();
    const ProcessContext context(caller->get_process());
    session.reset();
    client_.reset();
  }

  std::shared_ptr<VolumeClient> create_and_open(const VolumeProperties& properties) {
    EXPECT_TRUE(create_disk({properties, "n0", "n1"}));
    if (!client_) client_ = create_client(get_transport(), {});
    return caller->run_task(client_->open_volume(properties.name)).value();
  }
  FileClient create_tree(std::string name, std::uint64_t bandwidth_limit = 0) {
    return FileClient(
        create_and_open({.name = std::move(name), .kind = VolumeKind::file, .bandwidth_limit = bandwidth_limit}));
  }
  InodeNumber create_file(const FileClient& tree, const std::string& name) {
    return caller->run_task(tree.execute({}, Create{{kRootInode, name}, S_IFREG})).value().attributes.inode;
  }
  // Returns a session that holds `capability` of `inode`, and answers no notice.
  Caller open_holder(const FileClient& tree, InodeNumber inode, Capability capability) {
    const Caller holder{.session =
                            caller->run_task(tree.execute({}, OpenSession{kMaxSessionTimeoutMs, 0, true})).value()};
    EXPECT_TRUE(caller->run_task(tree.execute(holder, AcquireCapability{inode, {capability}})));
    return holder;
  }

  template <typename T>
  void start_request(Task<T> request) {
    caller->spawn([](Task<T> started) -> Task<> { std::ignore = co_await started; }(std::move(request)));
  }
  template <typename T>
  bool succeeds_promptly(Task<T> request) {
    cluster->simulator.run_for(1s);
    const std::optional<T> result = caller->run_task(await_with_timeout(std::move(request), 5s));
    return result && result->has_value();
  }

  std::optional<MountSession> session;

 private:
  std::unique_ptr<Client> client_;
};

TEST_F(MountRequestTest, LimitedWritesLeaveSlotsForRenewalsReleasesAndUnlocks) {
  const FileClient tree = create_tree("tree", kKiB);
  const InodeNumber inode = create_file(tree, "file");
  const Caller mount = open_holder(tree, inode, Capability::write);
  ASSERT_TRUE(caller->run_task(tree.execute(mount, Write{inode, 0}, Bytes::allocate_zeroed(kMiB))));
  for (std::size_t index = 0; index < kMaxSlotCount; ++index)
    start_request(tree.execute(mount, Write{inode, index}, Bytes::allocate_zeroed(1)));

  EXPECT_TRUE(succeeds_promptly(tree.execute(mount, RenewSession{})));
  EXPECT_TRUE(succeeds_promptly(tree.execute(mount, ReleaseCapabilities{})));
  EXPECT_TRUE(succeeds_promptly(tree.execute(mount, SetLock{inode})));
}

TEST_F(MountRequestTest, LimitedPutsLeaveSlotsForTheRenewalOfABlob) {
  using namespace bucket;
  const auto volume = create_and_open({.name = "bucket", .kind = VolumeKind::bucket, .bandwidth_limit = kKiB});
  const BlobId blob = caller->run_task(execute_operation(*volume, StageBlob{"key", 2 * kChunkSize})).value().reply.blob;
  ASSERT_TRUE(caller->run_task(execute_operation(*volume, WriteChunk{blob}, Bytes::allocate_zeroed(kChunkSize))));
  for (std::size_t index = 0; index < kMaxSlotCount; ++index)
    start_request(execute_operation(*volume, PutObject{.key = "other"}));

  EXPECT_TRUE(succeeds_promptly(execute_operation(*volume, RenewBlob{blob})));
}

TEST_F(MountRequestTest, WaitingAcquisitionsLeaveSlotsForWritebacks) {
  const FileClient tree = create_tree("tree");
  const InodeNumber held = create_file(tree, "held"), dirty = create_file(tree, "dirty");
  open_holder(tree, held, Capability::write);
  const ProcessContext context(caller->get_process());
  session.emplace(tree, 30s, [] {});
  ASSERT_TRUE(caller->run_task(session->start()));
  for (std::size_t index = 0; index < kMaxSlotCount; ++index)
    start_request(session->execute({}, AcquireCapability{held, {Capability::read}}));

  EXPECT_TRUE(succeeds_promptly(session->execute_in_epoch(0, {}, Write{dirty, 0}, Bytes::allocate_zeroed(1))));
}

TEST_F(MountRequestTest, WritesThatAwaitOneTreesMountLeaveRoomForTheRecallsOfAnother) {
  const Bytes data = Bytes::allocate_zeroed(kMiB);
  const FileClient first = create_tree("first"), second = create_tree("second");
  const InodeNumber blocked = create_file(first, "file"), recalled = create_file(second, "file");
  open_holder(first, blocked, Capability::read);
  const Caller holder = open_holder(second, recalled, Capability::read);
  for (int index = 0; index < 120; ++index) start_request(first.execute({}, Write{blocked, 0}, data));
  cluster->simulator.run_for(10s);
  start_request(second.execute({}, Write{recalled, 0}, data));
  cluster->simulator.run_for(1s);

  EXPECT_EQ(caller->run_task(second.execute(holder, PollNotices{})).value().notices.size(), 1);
}

}  // namespace
}  // namespace fhv::file
