#include <gtest/gtest.h>
#include <sys/stat.h>

#include "support/local_file_tree.h"
#include "volume/file/capabilities.h"

namespace fhv::file {
namespace {

using Sessions = std::vector<SessionId>;

class CapabilityTest : public testing::Test {
 protected:
  Caller open_session(bool polls_notices = true) {
    return {.session = tree.execute({}, OpenSession{10'000, 0, polls_notices}).value()};
  }
  InodeNumber create_file(const std::string& name, std::uint32_t type = S_IFREG) {
    return tree.execute({}, Create{{kRootInode, name}, type | 0644}).value().attributes.inode;
  }
  Grant acquire(const Caller& caller, CapabilityRequest request) {
    return tree.execute(caller, AcquireCapability{inode, request}).value().grant;
  }
  Result<IoReply> send_mutation(const Caller& caller, Command command) {
    return tree.execute_raw({encode(FileRequest{caller, std::move(command)}), Bytes::copy_from("data"), true});
  }
  // Returns the sessions whose grants keep `command` from running.
  Sessions list_conflicts(const Caller& caller, Command command) {
    const Result<IoReply> reply = send_mutation(caller, std::move(command));
    if (reply) return {};
    Sessions sessions;
    const CapabilityConflict conflict = find_capability_conflict(reply.error()).value();
    for (const auto& holder : conflict.holders) sessions.push_back(holder.session);
    return sessions;
  }
  template <typename Request>
  Sessions list_updated_sessions(const Caller& caller, Request command) {
    const auto response = decode<FileResponse<typename Request::Reply>>(send_mutation(caller, command).value().result);
    EXPECT_EQ(response.value().error_number, 0);
    return response->pending_updates.empty() ? Sessions{} : response->pending_updates.front().sessions;
  }

  LocalFileTree tree;
  const InodeNumber inode = create_file("file");
  const Caller first = open_session();
  const Caller second = open_session();
};

TEST_F(CapabilityTest, ReadIsSharedAndWriteIsExclusive) {
  acquire(first, {Capability::read});
  EXPECT_EQ(acquire(second, {Capability::read, Capability::write}).capability, Capability::read);
  EXPECT_EQ(list_conflicts(second, AcquireCapability{inode, {Capability::write}}), Sessions{first.session});
}

TEST_F(CapabilityTest, EveryChangeOfTheDataConflictsWithCachedPagesAndHasNoEffect) {
  acquire(first, {Capability::read});
  const Timestamp change_time = tree.execute({}, GetAttributes{inode})->attributes.change_time;
  const std::vector<Command> commands{Write{inode, 0}, SetAttributes{inode, {.size = 1}}, Allocate{inode, 0, 1, true},
                                      Create{{kRootInode, "file"}, S_IFREG, 0, "", {.size = 0}, 0}};
  for (const Command& command : commands) EXPECT_EQ(list_conflicts({}, command), Sessions{first.session});
  EXPECT_EQ(list_conflicts(first, commands.back()), Sessions{first.session});
  EXPECT_EQ(tree.execute({}, GetAttributes{inode})->attributes.change_time, change_time);
  EXPECT_EQ(list_conflicts({}, SetAttributes{inode, {.mode = 0600}}), Sessions{});
}

TEST_F(CapabilityTest, ReleaseOfAReplacedGrantHasNoEffect) {
  const Grant earlier = acquire(first, {Capability::read});
  const Grant later = acquire(first, {Capability::write});
  ASSERT_TRUE(tree.execute(first, ReleaseCapabilities{{{inode, earlier.id}}}));
  EXPECT_EQ(list_conflicts(second, Write{inode, 0}), Sessions{first.session});
  ASSERT_TRUE(tree.execute(first, ReleaseCapabilities{{{inode, later.id}}}));
  EXPECT_EQ(tree.count_keys('k'), 0);
}

TEST_F(CapabilityTest, ChangeLockAdmitsPagesAndWritebacksButNoOtherChange) {
  ASSERT_TRUE(send_mutation(first, Write{inode, 0}));
  ASSERT_TRUE(tree.execute(first, ReleaseCapabilities{{{inode, acquire(first, {Capability::write}).id, true, true}}}));
  EXPECT_EQ(acquire(second, {.preferred = Capability::write}).capability, Capability::attributes);
  EXPECT_TRUE(acquire(second, {.required = Capability::write, .is_for_pages = true}).is_change_locked);
  EXPECT_EQ(list_conflicts(second, Write{.inode = inode, .offset = 0, .writeback_base = INT64_MAX}), Sessions{});
  const std::vector<Command> commands{Write{inode, 0}, SetAttributes{inode, {.size = 1}}, Allocate{inode, 0, 1, true},
                                      AcquireCapability{inode, {Capability::write}}};
  for (const Command& command : commands) EXPECT_EQ(list_conflicts(second, command), Sessions{first.session});

  const Grant later = acquire(first, {});
  EXPECT_EQ(list_conflicts(second, Write{inode, 0}), Sessions{first.session});
  ASSERT_TRUE(tree.execute(first, ReleaseCapabilities{{{inode, later.id, true}}}));
  EXPECT_EQ(list_conflicts(second, Write{inode, 0}), Sessions{});
}

TEST_F(CapabilityTest, GrantForAttributesLeavesNoChangeLock) {
  ASSERT_TRUE(tree.execute(first, ReleaseCapabilities{{{inode, acquire(first, {}).id, true, true}}}));
  EXPECT_EQ(list_conflicts(second, Write{inode, 0}), Sessions{});
}

TEST_F(CapabilityTest, WritebackFailsOnlyAfterAnotherClientsChangeOfTheData) {
  const std::string_view data = "data";
  const Timestamp base = tree.execute(second, Write{inode, 0}, data).value().change_time;
  const Write writeback{.inode = inode, .offset = 0, .writeback_base = base};
  Caller successor = open_session();
  successor.first_session = first.session;
  ASSERT_TRUE(tree.execute(second, SetAttributes{inode, {.mode = 0600}}));
  ASSERT_TRUE(tree.execute(first, Write{inode, 4}, data));
  ASSERT_TRUE(tree.execute(second, SetAttributes{inode, {.mode = 0644}}));
  EXPECT_EQ(tree.execute(open_session(), writeback, data).error(), ECANCELED);
  EXPECT_TRUE(tree.execute(successor, writeback, data));
  EXPECT_TRUE(tree.execute(successor, writeback, data));
  ASSERT_TRUE(tree.execute(second, Write{inode, 8}, data));
  ASSERT_TRUE(tree.execute(successor, Write{inode, 12}, data));
  EXPECT_EQ(tree.execute(successor, writeback, data).error(), ECANCELED);
}

TEST_F(CapabilityTest, OnlyAMountThatCachesAttributesIsUpdatedAfterAnOverwrite) {
  acquire(first, {});
  acquire(second, {.caches_attributes = true});
  EXPECT_EQ(list_updated_sessions({}, Write{inode, 0}), (Sessions{first.session, second.session}));
  EXPECT_EQ(list_updated_sessions({}, Write{inode, 0}), Sessions{second.session});
  EXPECT_EQ(list_updated_sessions(second, SetAttributes{inode, {.uid = 7}}), Sessions{first.session});
}

TEST_F(CapabilityTest, DirectoryRenameUpdatesEveryOtherMountThatPolls) {
  open_session(/*polls_notices=*/false);
  create_file("old", S_IFDIR);
  EXPECT_EQ(list_updated_sessions(first, Rename{{kRootInode, "old"}, {kRootInode, "new"}}), Sessions{second.session});
}

TEST_F(CapabilityTest, GrantsOfAnEndedSessionAreIgnoredAndDeleted) {
  InodeNumber last_inode = 0;
  for (int index = 0; index < 200; ++index) {
    last_inode = create_file(std::to_string(index));
    ASSERT_TRUE(tree.execute(first, AcquireCapability{last_inode, {Capability::write}}));
  }
  ASSERT_TRUE(tree.execute(first, CloseSession{}));
  EXPECT_EQ(list_conflicts(second, Write{last_inode, 0}), Sessions{});
  while (tree.execute(second, RenewSession{}).value().has_obsolete_locks) continue;
  EXPECT_EQ(tree.count_keys('k'), 0);
}

}  // namespace
}  // namespace fhv::file
