// The commands that keep, end or clean up a mount's session pass the space check on a full node, within bounds.

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <numeric>

#include "replication/command.h"
#include "replication/space_check.h"
#include "support/local_file_tree.h"

namespace fhv::file {
namespace {

constexpr StoreUsage kFullNode{.overwrite_bytes = kGiB};
constexpr StoreUsage kFullFileSystem{.overwrite_bytes = 0};

class FullNodeTest : public testing::TestWithParam<StoreUsage> {
 protected:
  // Runs `command` as an owner with `usage` does. The error is ENOSPC if the space check refuses it.
  template <typename Request>
  FileResult<typename Request::Reply> execute(const Caller& caller, Request command, StoreUsage usage = GetParam()) {
    const PendingKeys pending_keys;
    OwnerTransaction transaction(tree.store, configuration_, &pending_keys, usage.free_bytes);
    const IoRequest request{.request_id = RequestId{ClientId{1}, 0, ++request_number_},
                            .command = encode(FileRequest{caller, std::move(command)})};
    const Bytes result = run_command(transaction, configuration_, request).value();
    Mutation mutation{transaction.get_sequence(), transaction.take_operations()};
    if (!check_space(tree.store, configuration_, mutation.operations, usage)) return std::unexpected(ENOSPC);
    const Sequence sequence = mutation.sequence;
    tree.store.append(configuration_.volume, std::move(mutation));
    tree.store.apply(configuration_.volume, sequence);
    auto response = decode<FileResponse<typename Request::Reply>>(result).value();
    if (!response.reply) return std::unexpected(static_cast<int>(response.error_number));
    return std::move(*response.reply);
  }

  std::vector<Caller> open_sessions(std::size_t count) {
    std::vector<Caller> callers(count);
    for (Caller& caller : callers) caller.session = tree.execute({}, OpenSession{10'000}).value();
    return callers;
  }
  InodeNumber create_file(const std::string& name) {
    return tree.execute({}, Create{{kRootInode, name}, S_IFREG | 0644}).value().attributes.inode;
  }
  // Each number takes 9 bytes in a record.
  static RenewSession make_largest_renewal() {
    RenewSession command{std::vector<InodeNumber>(1024)};
    std::iota(command.open_inodes.begin(), command.open_inodes.end(), 1ULL << 62);
    return command;
  }

  LocalFileTree tree;

 private:
  const Configuration configuration_{.volume = LocalFileTree::kVolume, .properties = {"tree", VolumeKind::file}};
  std::uint64_t request_number_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, FullNodeTest, testing::Values(kFullNode, kFullFileSystem),
                         [](const auto& info) { return info.param.overwrite_bytes == 0 ? "FileSystem" : "Capacity"; });

TEST_P(FullNodeTest, EverySessionIsRenewedAndTheirRecordsStayBounded) {
  const std::vector<Caller> callers = open_sessions(kMaxSessionCount);
  for (int round = 0; round < 2; ++round) {
    for (const Caller& caller : callers) ASSERT_TRUE(execute(caller, make_largest_renewal()));
  }
  EXPECT_LT(tree.store.get_copy(LocalFileTree::kVolume).allocated_bytes, 192 * kKiB);
  EXPECT_FALSE(execute(callers.front(), make_largest_renewal(), {.overwrite_bytes = 0, .is_reserve_exhausted = true}));
}

TEST_P(FullNodeTest, SessionsWithManyOpenFilesExpire) {
  ExpireSessions command;
  for (const Caller& caller : open_sessions(kMaxSessionCount)) {
    ASSERT_TRUE(tree.execute(caller, make_largest_renewal()));
    command.checked_sessions.push_back(caller.session);
  }
  for (int step = 0; step < 50 && !command.checked_sessions.empty(); ++step) {
    tree.scheduler.advance_time(2s);
    const FileResult<ExpireSessions::Reply> reply = execute({}, command);
    ASSERT_TRUE(reply) << step;
    for (const SessionId session : reply->ended_sessions) std::erase(command.checked_sessions, session);
  }
  EXPECT_TRUE(command.checked_sessions.empty());
  EXPECT_TRUE(execute({}, OpenSession{10'000}));
}

TEST_P(FullNodeTest, RenewalsAndClosesFreeTheFilesThatAllSessionsRetain) {
  std::vector<Caller> callers = open_sessions(kMaxSessionCount);
  for (int index = 0; index < 300; ++index) {
    create_file("file");
    ASSERT_TRUE(tree.execute({}, Remove{{kRootInode, "file"}}));
  }
  ASSERT_TRUE(execute(callers.back(), CloseSession{}));
  callers.pop_back();
  for (const Caller& caller : callers) {
    RenewSession command{.observed_sequence = UINT64_MAX};
    do {
      const FileResult<RenewSession::Reply> reply = execute(caller, command);
      ASSERT_TRUE(reply);
      command.first_orphan = reply->next_orphan;
    } while (command.first_orphan != 0);
  }
  EXPECT_EQ(tree.count_keys('o'), 0);
}

TEST_P(FullNodeTest, LargeRecordsOfLocksAndCapabilitiesShrink) {
  const std::vector<Caller> callers = open_sessions(kMaxSessionCount);
  const InodeNumber inode = create_file("file");
  GrantId last_grant = 0;
  for (const Caller& caller : callers) {
    ASSERT_TRUE(tree.execute(caller, SetLock{inode, {Lock::Type::shared}}));
    last_grant = tree.execute(caller, AcquireCapability{inode, {Capability::read}}).value().grant.id;
  }
  EXPECT_TRUE(execute(callers.back(), SetLock{inode}));
  EXPECT_TRUE(execute(callers.back(), ReleaseCapabilities{{{inode, last_grant}}}));
  EXPECT_TRUE(execute(callers.front(), CloseSession{}));
}

}  // namespace
}  // namespace fhv::file
