#include <gtest/gtest.h>
#include <sys/stat.h>

#include <numeric>

#include "gateway/fuse/session.h"
#include "support/local_file_tree.h"

namespace fhv::file {
namespace {

class FileSessionTest : public testing::Test {
 protected:
  void TearDown() override { tree.check_consistency(); }

  InodeNumber create_file(const std::string& name, std::uint32_t mode = S_IFREG | 0644) {
    return tree.execute({}, Create{{kRootInode, name}, mode, 0, "target"}).value().attributes.inode;
  }
  Caller open_session(std::uint32_t timeout_ms = 10'000) {
    return {.session = tree.execute({}, OpenSession{timeout_ms}).value()};
  }
  void renew_for(Duration duration, const Caller& caller, RenewSession command = {}) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2s) {
      tree.scheduler.advance_time(2s);
      command.observed_sequence = tree.execute(caller, command).value().sequence;
    }
  }
  bool has_inode(InodeNumber inode) { return tree.execute({}, GetAttributes{inode}).has_value(); }

  LocalFileTree tree{kMiB};
};

// Each tree starts from the same empty state, as if an accepted loss had removed the previous tree's mutations.
TEST(FileLossTest, InodesAndSessionsOfLostMutationsAreNeverReissued) {
  InodeNumber lost_inode = 0;
  SessionId lost_session = 0;
  for (const Generation loss_generation : {0, 2, 3}) {
    LocalFileTree tree(kMiB, loss_generation);
    const InodeNumber inode = tree.execute({}, Create{{kRootInode, "file"}, S_IFREG | 0644}).value().attributes.inode;
    const SessionId session = tree.execute({}, OpenSession{10'000}).value();
    if (loss_generation != 0) {
      EXPECT_FALSE(tree.execute({}, Write{lost_inode}, "data"));
      EXPECT_FALSE(tree.execute({.session = lost_session}, RenewSession{}));
    }
    lost_inode = inode;
    lost_session = session;
  }
}

TEST_F(FileSessionTest, OutageEndsNoSessionWithAShortTimeout) {
  const Caller first = open_session(kMinSessionTimeoutMs);
  const Caller second = open_session(30'000);
  tree.scheduler.advance_time(5s);
  EXPECT_EQ(tree.execute(second, RenewSession{})->shortest_timeout_ms, kMinSessionTimeoutMs);
  EXPECT_TRUE(tree.execute(first, RenewSession{}));
}

TEST_F(FileSessionTest, RenewsASessionBeyondTheLimitOfOpenFiles) {
  std::vector<InodeNumber> inodes(kMaxOpenInodeCount + 3);
  std::iota(inodes.begin(), inodes.end(), 2);
  EXPECT_TRUE(tree.execute(open_session(), RenewSession{inodes}));
}

TEST_F(FileSessionTest, NextSessionTakesOverTheOpenFilesOfAnExpiredOne) {
  const Caller paused = open_session();
  const Caller active = open_session();
  const std::vector<InodeNumber> open_inodes{create_file("early"), create_file("late")};
  const InodeNumber closed = create_file("closed");
  renew_for(2s, paused, {open_inodes});
  for (const char* name : {"early", "closed"}) ASSERT_TRUE(tree.execute(active, Remove{{kRootInode, name}}));
  renew_for(20s, active);
  ASSERT_EQ(tree.execute(paused, RenewSession{}).error(), kSessionFenced);
  ASSERT_TRUE(tree.execute(active, Remove{{kRootInode, "late"}}));
  renew_for(50min, active);
  EXPECT_FALSE(has_inode(closed));

  const Caller resumed = open_session();
  renew_for(2h, resumed, {.open_inodes = open_inodes, .ended_sessions = {paused.session}});
  for (const InodeNumber inode : open_inodes) EXPECT_TRUE(has_inode(inode));
  renew_for(4s, resumed);
  EXPECT_EQ(tree.count_keys('o') + tree.count_keys('d'), 0);
}

TEST_F(FileSessionTest, FreesTheOpenFilesOfAMountThatNeverReturns) {
  const InodeNumber inode = create_file("file");
  ASSERT_TRUE(tree.execute(open_session(), Remove{{kRootInode, "file"}}));
  const Caller active = open_session();
  renew_for(59min, active);
  EXPECT_TRUE(has_inode(inode));
  renew_for(2min, active);
  EXPECT_EQ(tree.count_keys('o') + tree.count_keys('d'), 0);
}

TEST_F(FileSessionTest, RefusesManyLocksAtTheQuota) {
  const Caller caller = open_session();
  const InodeNumber inode = create_file("file");
  for (const std::size_t size : {64 * kKiB, kKiB, 1UL}) {
    while (tree.execute({}, Write{inode}, std::string(size, 'x'))) continue;
  }
  const auto lock_byte = [&](std::uint64_t byte) {
    return tree.execute(caller, SetLock{inode, {Lock::Type::shared, false, 1, byte, byte}});
  };
  for (std::uint64_t index = 0; index < 16; ++index) ASSERT_TRUE(lock_byte(2 * index));
  const FileResult<LockReply> refused = lock_byte(100);
  EXPECT_EQ(refused ? 0 : refused.error(), ENOLCK);
  EXPECT_TRUE(tree.execute(caller, SetLock{inode, {.owner = 1}}));
}

TEST_F(FileSessionTest, DeletesOnlyTheLockRecordsOfEndedSessions) {
  const Caller killed = open_session();
  const Caller active = open_session();
  for (int index = 0; index < 200; ++index) {
    const SetLock command{create_file(std::to_string(index)), {Lock::Type::shared}};
    ASSERT_TRUE(tree.execute(killed, command));
    if (index % 100 == 0) ASSERT_TRUE(tree.execute(active, command));
  }
  renew_for(30s, active);
  EXPECT_EQ(tree.count_keys('l'), 2);
}

TEST_F(FileSessionTest, RetainsAReplacedSymbolicLinkForCallsThatHaveLookedItUp) {
  const Caller caller = open_session();
  const InodeNumber replaced = create_file("current", S_IFLNK);
  create_file("next", S_IFLNK);
  ASSERT_TRUE(tree.execute(caller, Rename{{kRootInode, "next"}, {kRootInode, "current"}}));
  EXPECT_EQ(tree.execute(caller, ReadLink{replaced}).value_or(""), "target");
  renew_for(4s, caller);
  EXPECT_FALSE(has_inode(replaced));
}

TEST_F(FileSessionTest, RefusesARemovalThatTheKernelWouldApplyToAnotherDirectory) {
  const InodeNumber moved = create_file("moved", S_IFDIR);
  const InodeNumber current = create_file("current", S_IFDIR);
  const EntryName entry{kRootInode, "current"};
  const auto renamed = tree.execute({}, Rename{entry, {kRootInode, "absent"}, Rename::Mode::replace, moved});
  EXPECT_EQ(renamed ? 0 : renamed.error(), ESTALE);
  const auto removed = tree.execute({}, Remove{entry, true, {}, moved});
  EXPECT_EQ(removed ? 0 : removed.error(), ESTALE);
  EXPECT_TRUE(tree.execute({}, Remove{entry, true, {}, current}));
}

// Delays mutations, which reads overtake as they do while a mutation awaits its commit.
class SlowVolume final : public VolumeClient {
 public:
  explicit SlowVolume(LocalFileTree& tree) : volume_(*tree.scheduler.run_task(tree.open_volume("tree"))) {}

  Task<Result<IoReply>> execute(IoCall call) override {
    if (call.is_mutation && is_paused) co_await resumed.wait();
    co_return co_await volume_->execute(std::move(call));
  }
  Task<Status> wait_until_attached(Duration) override { co_return Status{}; }
  const Configuration& get_configuration() const override { return volume_->get_configuration(); }

  bool is_paused = false;
  Signal resumed;

 private:
  std::shared_ptr<VolumeClient> volume_;
};

class MountSessionTest : public FileSessionTest {
 protected:
  void SetUp() override { ASSERT_TRUE(tree.scheduler.run_task(session.start())); }

  std::shared_ptr<SlowVolume> volume = std::make_shared<SlowVolume>(tree);
  MountSession session{FileClient(volume), 30s, [] {}};
  TaskScope scope;
};

TEST_F(MountSessionTest, OpenAwaitsTheRenewalThatReleasesItsFile) {
  const InodeNumber inode = create_file("file");
  ASSERT_TRUE(tree.execute({}, Remove{{kRootInode, "file"}}));
  volume->is_paused = true;
  tree.scheduler.advance_time(3s);
  volume->resumed.notify_all();  // This renewal finds the orphan, and the next one releases it.
  tree.scheduler.advance_time(1s);

  session.add_open_file(inode);
  const auto opened = start_task(scope, session.confirm_open_file(inode));
  tree.scheduler.advance_time(1ms);
  ASSERT_TRUE(has_inode(inode));
  volume->resumed.notify_all();
  tree.scheduler.advance_time(1ms);
  ASSERT_FALSE(has_inode(inode));
  ASSERT_TRUE(opened.is_ready());
  EXPECT_FALSE(opened.get_value());
}

TEST_F(MountSessionTest, CreateInProgressCountsAsAnOpenFile) {
  for (InodeNumber inode = 1; inode < kMaxOpenInodeCount; ++inode) session.add_open_file(1000 + inode);
  ASSERT_TRUE(session.can_open_file());
  volume->is_paused = true;
  const auto created = start_task(scope, session.create_open_file({}, Create{{kRootInode, "file"}, S_IFREG}));
  EXPECT_FALSE(created.is_ready() || session.can_open_file());
}

}  // namespace
}  // namespace fhv::file
