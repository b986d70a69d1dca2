#include "node/roles/lookup_tracker.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "support/manual_scheduler.h"

namespace fhv {
namespace {

constexpr Target kTarget{.volume = {7}, .generation = 3};
constexpr file::GrantHolder kHolder{.session = 1, .grant = 100};
constexpr file::InodeNumber kInode = 5;

class LookupTrackerTest : public testing::Test {
 protected:
  LookupTrackerTest() { tracker.start_record(kTarget, kHolder.session, {kHolder.grant, 3}); }

  // The owner reads the size first, and then waits for its mirror.
  Task<Result<IoReply>> read_entry(file::InodeNumber inode) const {
    const file::EntryReply entry{.attributes = {.inode = inode, .size = file_size}};
    co_await sleep_for(1ms);
    co_return IoReply{.result = encode(file::FileResponse<file::EntryReply>{.reply = entry})};
  }

  Task<std::uint64_t> look_up_size(file::InodeNumber inode) {
    const Result<IoReply> reply = co_await tracker.serve_lookup(
        {.target = kTarget}, kHolder.session, [this, inode](const IoRequest&) { return read_entry(inode); });
    co_return decode<file::FileResponse<file::EntryReply>>(reply.value().result).value().reply->attributes.size;
  }

  ManualScheduler scheduler;
  LookupTracker tracker;
  std::uint64_t file_size = 0;
};

TEST_F(LookupTrackerTest, OmitsOnlyOtherFilesOfTheRecordedGrantAndGeneration) {
  scheduler.run_task(look_up_size(kInode));
  EXPECT_TRUE(tracker.admit_update(kTarget, kHolder, kInode));
  EXPECT_FALSE(tracker.admit_update(kTarget, kHolder, kInode + 1));
  EXPECT_TRUE(tracker.admit_update(kTarget, {kHolder.session, kHolder.grant - 1}, kInode + 1));
  EXPECT_TRUE(tracker.admit_update({.volume = kTarget.volume, .generation = 4}, kHolder, kInode + 1));
}

TEST_F(LookupTrackerTest, RunningLookupShowsAChangeWhoseUpdateWasOmitted) {
  TaskScope scope;
  const Future<std::uint64_t> size = start_task(scope, look_up_size(kInode));
  scheduler.advance_time(500us);
  file_size = 1;
  ASSERT_FALSE(tracker.admit_update(kTarget, kHolder, kInode));
  scheduler.advance_time(1s);
  EXPECT_EQ(size.get_value(), 1);
}

TEST_F(LookupTrackerTest, RepeatedReplyStartsNoRecord) {
  scheduler.run_task(look_up_size(kInode));
  tracker.drop_record(kTarget, kHolder);
  tracker.start_record(kTarget, kHolder.session, {kHolder.grant, 3});
  EXPECT_TRUE(tracker.admit_update(kTarget, kHolder, kInode));

  LookupTracker next_owner;
  constexpr Target kNextTarget{.volume = kTarget.volume, .generation = 4};
  next_owner.start_record(kNextTarget, kHolder.session, {kHolder.grant, 3});
  EXPECT_TRUE(next_owner.admit_update(kNextTarget, kHolder, kInode));
}

TEST_F(LookupTrackerTest, FullRecordOmitsNothing) {
  constexpr file::InodeNumber kLastInode = 5000;
  for (file::InodeNumber inode = kInode; inode <= kLastInode; ++inode) scheduler.run_task(look_up_size(inode));
  EXPECT_TRUE(tracker.admit_update(kTarget, kHolder, kLastInode));
}

}  // namespace
}  // namespace fhv
