#include <gtest/gtest.h>
#include <sys/stat.h>

#include <set>

#include "support/local_file_tree.h"
#include "volume/file/export_rules.h"

namespace fhv::file {
namespace {

template <typename T>
int get_error(const FileResult<T>& result) {
  return result ? 0 : result.error();
}

class FileTreeTest : public testing::Test {
 protected:
  void TearDown() override { tree.check_consistency(); }

  InodeNumber create(const std::string& name, std::uint32_t mode = S_IFREG | 0644, InodeNumber parent = kRootInode) {
    return tree.execute({}, Create{{parent, name}, mode}).value().attributes.inode;
  }
  Caller open_session() { return {.session = tree.execute({}, OpenSession{10'000}).value()}; }
  // Renews twice, since a renewal releases only the files that were unlinked before the previous one.
  void renew(const Caller& caller, const std::vector<InodeNumber>& open_inodes = {}) {
    const std::uint64_t sequence = tree.execute(caller, RenewSession{open_inodes}).value().sequence;
    ASSERT_TRUE(tree.execute(caller, RenewSession{open_inodes, sequence}));
  }
  bool try_lock(const Caller& caller, InodeNumber inode, Lock lock) {
    return !tree.execute(caller, SetLock{inode, lock}).value().conflict;
  }
  bool exists(InodeNumber inode) { return tree.execute({}, GetAttributes{inode}).has_value(); }

  LocalFileTree tree{kMiB};
};

TEST_F(FileTreeTest, RejectsInvalidNames) {
  const std::pair<std::string, int> test_cases[] = {
      {"", EINVAL},  {"a/b", EINVAL}, {std::string("a\0b", 3), EINVAL},     {std::string(256, 'x'), ENAMETOOLONG},
      {".", EEXIST}, {"..", EEXIST},  {"\xff\n" + std::string(253, 'x'), 0}};
  for (const auto& [name, expected_error] : test_cases) {
    EXPECT_EQ(get_error(tree.execute({}, Create{{kRootInode, name}, S_IFREG})), expected_error) << name;
  }
}

TEST_F(FileTreeTest, RefusesMalformedCommandsAndMismatchedRequestKinds) {
  EXPECT_EQ(tree.execute_raw({Bytes::copy_from("\xff")}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(tree.execute_raw({encode(FileRequest{{}, Create{}}), {}, false}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(tree.execute_raw({encode(FileRequest{{}, Read{}}), {}, true}).error().code, ErrorCode::invalid_argument);
}

TEST(FileTreeExtents, AllocatedBytesAreExactAfterAPunchOfMoreExtentsThanOneCommandCounts) {
  constexpr std::uint64_t kRetainedCount = 35;
  constexpr std::uint64_t kPunchedCount = 200;
  LocalFileTree tree;
  tree.store.max_listed_range_count = 10;
  const InodeNumber file = tree.execute({}, Create{{kRootInode, "file"}, S_IFREG})->attributes.inode;
  ASSERT_TRUE(tree.execute({}, SetAttributes{file, {.size = kGiB}}));
  for (std::uint64_t index = 0; index < kRetainedCount + kPunchedCount; ++index) {
    ASSERT_TRUE(tree.execute({}, Write{file, 2 * index}, "x"));
  }
  // This client stops after the first step.
  for (const Command& command : {Command(Allocate{file, 2 * kRetainedCount, 2 * kPunchedCount, /*punches_hole=*/true}),
                                 Command(RecountExtents{file}), Command(Allocate{file, 0, 6, /*punches_hole=*/true})}) {
    ASSERT_TRUE(tree.execute_raw({encode(FileRequest{{}, command}), {}, true}));
  }
  ASSERT_TRUE(tree.execute_raw({encode(FileRequest{{}, Write{file}}), Bytes::copy_from("appended"), true}));
  EXPECT_EQ(tree.execute({}, Write{file, 10}, "xxxx")->allocated_bytes, kRetainedCount - 3 + 8 + 2);
}

TEST(FileTreeFormat, RefusesRecordsOfAnotherVersion) {
  LocalFileTree tree;
  const Operation put{.key = std::string("i\0\0\0\0\0\0\0\1", 9), .data = Bytes::copy_from("\2")};
  tree.store.append(LocalFileTree::kVolume, {1, {put}});
  tree.store.apply(LocalFileTree::kVolume, 1);
  EXPECT_EQ(tree.execute_raw({encode(FileRequest{{}, GetAttributes{kRootInode}})}).error().code,
            ErrorCode::unsupported);
}

// A kernel checks this itself, but two mounts can each pass that check.
TEST_F(FileTreeTest, RefusesRenamesThatWouldDisconnectDirectories) {
  const InodeNumber outer = create("outer", S_IFDIR | 0755);
  const InodeNumber inner = create("inner", S_IFDIR | 0755, outer);
  create("file", S_IFREG, inner);
  EXPECT_EQ(get_error(tree.execute({}, Rename{{kRootInode, "outer"}, {inner, "x"}})), EINVAL);
  EXPECT_EQ(get_error(tree.execute({}, Rename{{inner, "file"}, {kRootInode, "outer"}, Rename::Mode::exchange})),
            EINVAL);
  EXPECT_EQ(get_error(tree.execute({}, Rename{{outer, "inner"}, {kRootInode, "outer"}})), ENOTEMPTY);
  EXPECT_EQ(get_error(tree.execute({}, Remove{{inner, ".."}, true})), EINVAL);
}

TEST_F(FileTreeTest, ListsEachEntryOnceWhileEntriesAreRenamedAndRemoved) {
  for (int index = 0; index < 100; ++index) create(std::to_string(index));
  std::multiset<std::string> names;
  ListDirectory::Reply page;
  while (!page.is_last_page) {
    page =
        tree.execute({}, ListDirectory{kRootInode, page.entries.empty() ? 2 : page.entries.back().cookie, 7}).value();
    ASSERT_LE(page.entries.size(), 7);
    for (const auto& entry : page.entries) {
      names.insert(entry.name);
      ASSERT_TRUE(entry.cookie % 2 == 0
                      ? tree.execute({}, Remove{{kRootInode, entry.name}}).has_value()
                      : tree.execute({}, Rename{{kRootInode, entry.name}, {kRootInode, entry.name + "x"}}).has_value());
    }
  }
  EXPECT_EQ(names.size(), 100);
  for (int index = 0; index < 100; ++index) EXPECT_EQ(names.count(std::to_string(index)), 1);
}

TEST_F(FileTreeTest, PermitsOverwritesAndRemovalsAtTheQuota) {
  const InodeNumber file = create("file");
  const std::string block(64 * kKiB, 'x');
  int block_count = 0;
  while (tree.execute({}, Write{file}, block)) ++block_count;
  EXPECT_EQ(block_count, 15);
  EXPECT_EQ(get_error(tree.execute({}, Write{file}, block)), EDQUOT);
  EXPECT_TRUE(tree.execute({}, Write{file, 0}, block));
  EXPECT_TRUE(tree.execute({}, Remove{{kRootInode, "file"}}));
  EXPECT_GT(tree.execute({}, GetUsage{})->free_bytes, kMiB - kKiB);
}

TEST_F(FileTreeTest, IncreasesChangeTimeWhileTheClockStandsStill) {
  const InodeNumber file = create("file");
  const Timestamp first_time = tree.execute({}, Write{file}, "a")->change_time;
  EXPECT_GT(tree.execute({}, Write{file}, "b")->change_time, first_time);
}

TEST_F(FileTreeTest, ModifyTimeFollowsTheClockAfterThatWasFast) {
  const InodeNumber file = create("file");
  tree.scheduler.wall_clock_offset = 1h;
  const Attributes postdated = tree.execute({}, Write{file}, "a").value();
  tree.scheduler.wall_clock_offset = 0s;
  tree.scheduler.advance_time(2s);
  const Timestamp now = tree.scheduler.get_wall_time().time_since_epoch() / 1ns;
  const Attributes written = tree.execute({}, Write{file}, "b").value();
  EXPECT_EQ(written.modify_time, now);
  EXPECT_GT(written.change_time, postdated.change_time);
  const SetAttributes touch{file, {.modify_time = TimeChange{.uses_current_time = true}}};
  EXPECT_EQ(tree.execute({}, touch)->modify_time, now);
}

TEST_F(FileTreeTest, RetainsUnlinkedFileUntilEverySessionReleasesIt) {
  const Caller remover = open_session();
  const Caller reader = open_session();
  const InodeNumber file = create("file");
  ASSERT_TRUE(tree.execute({}, Write{file}, std::string(10'000, 'x')));
  const std::uint64_t sequence_before_unlink = tree.execute(reader, RenewSession{})->sequence;
  EXPECT_EQ(tree.execute(remover, Remove{{kRootInode, "file"}, false, std::vector<InodeNumber>{}})->orphan, file);

  // This report may have been collected before the reader opened the file.
  EXPECT_TRUE(tree.execute(reader, RenewSession{{}, sequence_before_unlink})->has_recent_orphans);
  renew(reader, {file});
  renew(remover);
  EXPECT_EQ(tree.execute(reader, Read{file, 0, 20'000})->data.size(), 10'000);
  EXPECT_EQ(get_error(tree.execute(remover, GetAttributes{file, true})), ESTALE);
  renew(reader);
  EXPECT_FALSE(exists(file));
  EXPECT_LT(tree.store.get_copy(LocalFileTree::kVolume).allocated_bytes, kKiB);
}

TEST_F(FileTreeTest, FencesExpiredSessionBeforeItsLocksAndOrphansAreReleased) {
  const Caller expired_caller = open_session();
  const Caller active = open_session();
  const InodeNumber file = create("file");
  const InodeNumber orphan = create("orphan");
  ASSERT_TRUE(try_lock(expired_caller, file, {Lock::Type::exclusive}));
  ASSERT_TRUE(tree.execute(active, Remove{{kRootInode, "orphan"}}));

  // An hour in which the volume serves nothing counts as one step.
  tree.scheduler.advance_time(1h);
  renew(active);
  EXPECT_FALSE(try_lock(active, file, {Lock::Type::shared}));
  EXPECT_TRUE(exists(orphan));
  for (int count = 0; count < 4; ++count) {
    tree.scheduler.advance_time(2s);
    renew(active);
  }
  EXPECT_TRUE(try_lock(active, file, {Lock::Type::shared}));
  EXPECT_FALSE(exists(orphan));
  EXPECT_EQ(get_error(tree.execute(expired_caller, Write{file}, "late")), kSessionFenced);
  EXPECT_EQ(get_error(tree.execute(expired_caller, RenewSession{})), kSessionFenced);
}

TEST_F(FileTreeTest, SplitsAndMergesLockRanges) {
  const Caller caller = open_session();
  const InodeNumber file = create("file");
  const auto find_conflict = [&](std::uint64_t byte) {
    const auto held = tree.execute(caller, TestLock{file, {Lock::Type::shared, false, 2, byte, byte}})->conflict;
    return held ? fmt::format("{}-{}", held->first_byte, held->last_byte) : "none";
  };
  ASSERT_TRUE(try_lock(caller, file, {Lock::Type::exclusive, false, 1, 0, 99}));
  ASSERT_TRUE(try_lock(caller, file, {Lock::Type::shared, false, 1, 40, 59}));
  EXPECT_EQ(find_conflict(39), "0-39");
  EXPECT_EQ(find_conflict(40), "none");
  EXPECT_EQ(find_conflict(60), "60-99");
  ASSERT_TRUE(try_lock(caller, file, {Lock::Type::exclusive, false, 1, 40, 59}));
  EXPECT_EQ(find_conflict(50), "0-99");
  EXPECT_TRUE(try_lock(caller, file, {Lock::Type::exclusive, true, 2}));
}

TEST_F(FileTreeTest, AppliesTheFirstMatchingExportRule) {
  const auto create_from = [&](const std::string& address) {
    const Caller caller{.export_address = *parse_export_address(address)};
    const auto reply = tree.execute(caller, Create{{kRootInode, address}, S_IFREG});
    return reply ? static_cast<int>(reply->attributes.uid) : -reply.error();
  };
  EXPECT_EQ(create_from("127.0.0.9"), kAnonymousId);
  EXPECT_EQ(create_from("::1"), kAnonymousId);
  EXPECT_EQ(create_from("10.1.0.1"), -kExportDenied);
  ASSERT_TRUE(tree.execute(
      {}, SetExportRules{{*parse_export_rule("10.1.0.7,ro"), *parse_export_rule("10.1.0.0/21,no_root_squash")}}));
  EXPECT_EQ(create_from("10.1.0.7"), -EROFS);
  EXPECT_EQ(create_from("::ffff:10.1.7.255"), 0);
  EXPECT_EQ(create_from("10.1.8.0"), -kExportDenied);
  EXPECT_EQ(create_from("127.0.0.1"), -kExportDenied);
}

TEST_F(FileTreeTest, ExportRulesDecideWhoMayChangeAMode) {
  ASSERT_TRUE(tree.execute(
      {}, SetExportRules{{*parse_export_rule("10.0.0.1,no_root_squash"),
                          *parse_export_rule("10.0.0.2,ro,no_root_squash"), *parse_export_rule("10.0.0.3")}}));
  const auto may_change_from = [&](const std::string& address) {
    return tree.execute({.export_address = *parse_export_address(address)}, GetAttributes{kRootInode})->may_change_mode;
  };
  EXPECT_TRUE(may_change_from("10.0.0.1"));
  EXPECT_FALSE(may_change_from("10.0.0.2"));
  EXPECT_FALSE(may_change_from("10.0.0.3"));
}

TEST(ExportRule, ParsesAndFormats) {
  EXPECT_EQ(format_export_rule(*parse_export_rule("10.0.0.0/8")), "10.0.0.0/8,rw,root_squash");
  EXPECT_EQ(format_export_rule(*parse_export_rule("fd00::/16,ro,no_root_squash")), "fd00::/16,ro,no_root_squash");
  for (const char* text : {"", "host", "10.0.0.0/33", "10.0.0.0/", "::/129", "10.0.0.1,sync", "10.0.0.0/8x"}) {
    EXPECT_FALSE(parse_export_rule(text)) << text;
  }
}

}  // namespace
}  // namespace fhv::file
